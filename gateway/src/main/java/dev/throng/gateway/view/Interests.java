package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.HistoryReader;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.SpatialIndex;
import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongHashSet;

/** The avatars that one view has in its first tier whatever their rank: its group, trade partners, pins and performers. */
final class Interests {
    private static final int PIN_RANGE = 50_000;

    /** The promised 1 km, and the distance that two avatars cover between selections. */
    private static final int PERFORMER_RANGE = 105_000;

    /** What two avatars can add to their distance during an absence of 5 s. */
    private static final int RESUME_MARGIN = 25_000;

    /** An offer opens before its receiver's region has checked the reach. One that is open after this long has passed that check. */
    private static final long OFFER_VALIDATION_MS = 600;

    private record OpenTrade(Trade trade, long partnerId, long validatedMs) {}

    final GroupMembers members;

    private final ViewContext context;
    private final long avatarId;

    /** The version as of which the initial roster and trades are current. */
    private final long attachedVersion;

    private final List<OpenTrade> openTrades = new ArrayList<>(0);
    private final Set<Long> pinnedIds = new LinkedHashSet<>(0);

    /** The members and trade partners that were not in the world at the latest selection, or have left it since. */
    private final LongHashSet absentIds = new LongHashSet();

    private Roster roster;
    private long viewerPosition;
    private boolean hasOfferOfUnknownAge;
    private boolean rosterChanged;
    private boolean changed = true;

    Interests(ViewContext context, AvatarState state) {
        this.context = context;
        avatarId = state.avatarId();
        attachedVersion = state.version();
        roster = state.roster();
        members = new GroupMembers(context, avatarId, roster);
        state.openTrades().forEach(this::addTrade);
        hasOfferOfUnknownAge = state.openTrades().stream().anyMatch(trade -> trade.offererId() == avatarId);
    }

    Roster getRoster() {
        return roster;
    }

    boolean takeRosterChanged() {
        boolean wasChanged = rosterChanged;
        rosterChanged = false;
        return wasChanged;
    }

    /** Returns whether a selection is due. */
    boolean isChanged() {
        return changed;
    }

    void onOwnEvent(long version, EntityEvent event) {
        if (version <= attachedVersion) {
            return;
        }
        switch (event) {
            case EntityEvent.GroupChanged groupChanged -> {
                roster = groupChanged.roster();
                members.setRoster(roster);
                rosterChanged = true;
                changed = true;
            }
            case EntityEvent.TradeOpened opened -> addTrade(opened.trade());
            case EntityEvent.TradeClosed closed ->
                openTrades.removeIf(open -> open.trade.offererId() == closed.offererId()
                        && open.trade.offerSequence() == closed.offerSequence());
            default -> {}
        }
    }

    void setPinned(long pinnedId, boolean pinned) {
        if (!pinned) {
            changed |= pinnedIds.remove(pinnedId);
        } else if (pinnedIds.size() < SessionLimits.MAX_PIN_COUNT && Ids.isAvatar(pinnedId)) {
            changed |= pinnedIds.add(pinnedId);
        }
    }

    boolean isTradePartner(long entityId) {
        return openTrades.stream().anyMatch(open -> open.partnerId == entityId);
    }

    void onEntryEnded(long entityId) {
        changed |= members.contains(entityId) || isTradePartner(entityId);
    }

    /** Takes the age of the offers that the view started with from the own avatar's recent versions, once the mirror has them. */
    void resolveOfferAges(EntitySnapshot own, long nowMs) {
        if (!hasOfferOfUnknownAge || !own.isInWorld() || own.version < attachedVersion) {
            return;
        }
        int versionCount = (int) (OFFER_VALIDATION_MS / Limits.TICK_MS);
        HistoryReader.Result result = context.history.findVersions(own, versionCount);
        hasOfferOfUnknownAge = result == HistoryReader.Result.PENDING;
        if (result == HistoryReader.Result.COMPLETE) {
            openTrades.replaceAll(open -> {
                long openedMs = nowMs - (long) findOfferAge(open.trade, versionCount) * Limits.TICK_MS;
                return new OpenTrade(
                        open.trade, open.partnerId, Math.min(open.validatedMs, openedMs + OFFER_VALIDATION_MS));
            });
        }
    }

    void setViewerPosition(long position) {
        viewerPosition = position;
    }

    /** Returns whether the client may learn that the entity is at {@code position}. */
    boolean isVisible(EntityState entity, long position) {
        return PackedPosition.isWithin(viewerPosition, position, getRange(entity))
                || members.contains(entity.id())
                || isTradePartner(entity.id());
    }

    /** Returns whether the client can have had the entity in its first tier, when that stood at {@code entityPosition}. */
    boolean isEntitled(EntityState entity, long[] ownPositions, long entityPosition, long nowMs) {
        for (long position : ownPositions) {
            if (PackedPosition.isWithin(position, entityPosition, getRange(entity) + RESUME_MARGIN)) {
                return true;
            }
        }
        return members.contains(entity.id())
                || openTrades.stream().anyMatch(open -> open.partnerId == entity.id() && nowMs >= open.validatedMs);
    }

    /** Returns the handles of the avatars that the first tier needs now, the own one among them. */
    IntArrayList listRequiredHandles(SpatialIndex index, int ownHandle, long ownPosition, long nowMs) {
        boolean firstRequest = changed;
        changed = false;
        absentIds.clear();
        var handles = new IntArrayList();
        handles.addInt(ownHandle);
        for (int memberIndex = 0; memberIndex < members.size(); memberIndex++) {
            addIfInWorld(handles, members.getId(memberIndex), members.readMember(memberIndex), firstRequest);
        }
        for (OpenTrade open : openTrades) {
            if (nowMs >= open.validatedMs) {
                addIfInWorld(handles, open.partnerId, readAvatar(open.partnerId), firstRequest);
            } else {
                changed |= !addIfInPinRange(handles, open.partnerId, ownPosition);
            }
        }
        pinnedIds.forEach(pinnedId -> addIfInPinRange(handles, pinnedId, ownPosition));
        for (int handle : index.performerHandles) {
            if (PackedPosition.isWithin(index.findPosition(handle), ownPosition, PERFORMER_RANGE)) {
                handles.addInt(handle);
            }
        }
        return handles;
    }

    /** Asks where the absent avatars are, and makes a selection due once one has appeared. */
    void searchAbsentAvatars() {
        if (!absentIds.isEmpty()) {
            absentIds.forEachLong(absentId -> {
                readAvatar(absentId);
                changed |= context.snapshot.isInWorld();
                context.demand.addAbsentAvatar(absentId, false);
            });
        }
    }

    private static int getRange(EntityState entity) {
        return entity.performer() ? PERFORMER_RANGE : PIN_RANGE;
    }

    /** Returns the age of the found version that opened the trade, or {@code versionCount} if none did. */
    private int findOfferAge(Trade trade, int versionCount) {
        var opened = new EntityEvent.TradeOpened(trade);
        for (int age = 0; age < versionCount; age++) {
            VersionRecord record = context.history.findRecord(age);
            if (record != null
                    && record.readEvents(EntityEvent.TradeOpened.class).contains(opened)) {
                return age;
            }
        }
        return versionCount;
    }

    private void addTrade(Trade trade) {
        openTrades.add(
                trade.offererId() == avatarId
                        ? new OpenTrade(trade, trade.receiverId(), context.mirror.getNowMs() + OFFER_VALIDATION_MS)
                        : new OpenTrade(trade, trade.offererId(), Mirror.NEVER_MS));
        changed = true;
    }

    private int readAvatar(long entityId) {
        return context.table.readEntity(entityId, EntityTable.NO_HANDLE, context.snapshot);
    }

    /** The context's snapshot holds the avatar. */
    private void addIfInWorld(IntArrayList handles, long entityId, int handle, boolean firstRequest) {
        if (context.snapshot.isInWorld()) {
            handles.addInt(handle);
            context.demand.addRegion(context.snapshot.getNextShardId());
        } else {
            absentIds.add(entityId);
            context.demand.addAbsentAvatar(entityId, firstRequest);
        }
    }

    private boolean addIfInPinRange(IntArrayList handles, long entityId, long ownPosition) {
        int handle = readAvatar(entityId);
        return context.snapshot.isInWorld()
                && PackedPosition.isWithin(context.snapshot.position, ownPosition, PIN_RANGE)
                && handles.addInt(handle);
    }
}
