package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityAttributes;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.SpatialIndex;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.protocol.node.MembershipChange;
import dev.throng.protocol.node.WorldNotice;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** The avatars that one view has in its first tier whatever their rank: its group, trade partners, pins and performers. */
final class Interests {
    /** A former member's versions are checked for their range for this long, which exceeds the retained frames. */
    private static final long FORMER_MEMBER_RETENTION_MS = 60_000;

    final GroupMembers members;
    final MembershipHistory membership;
    final ClosedTrades closedTrades = new ClosedTrades();

    private final ViewContext context;
    private final long avatarId;
    private final ViewOwner owner;

    /** The version as of which the initial roster and trades are current. */
    private final long attachedVersion;

    /** The open trades. One that precedes the view has {@link Mirror#NEVER_MS}. */
    private final Map<Trade, Long> openingTimesMsByTrade = new LinkedHashMap<>(0);

    private final Set<Long> pinnedIds = new LinkedHashSet<>(0);

    /** The pins that were offline or out of range at the latest selection. */
    private final Set<Long> distantPinIds = new HashSet<>(0);

    /** The members and trade partners that were not in the world at the latest selection, or have left it since. */
    private final LongHashSet absentIds = new LongHashSet();

    /** By former member, when the view learned that its roster has dropped that avatar. */
    private final Map<Long, Long> membershipEndTimesMsById = new HashMap<>(0);

    /** The members that {@link #endMemberships} has turned into former members. */
    private final Set<Long> lastMemberIds = new HashSet<>(0);

    /** The time of {@link #endMemberships}, or {@link Mirror#NEVER_MS}. */
    private long logoutMs = Mirror.NEVER_MS;

    /** The online members by the group's stream, or null before its first update. */
    private @Nullable List<Long> onlineMemberIds;

    private long appliedVersion;
    private long viewerPosition;
    private boolean rosterChanged = true;
    private boolean blocksChanged;
    private int startedSessionEpoch;
    private boolean changed = true;

    /** Whether one of the {@link #absentIds} may be online. */
    private boolean searchingAvatar;

    /** {@code owner} gets each roster in the own versions that are sent. */
    Interests(ViewContext context, WorldNotice.Attached attached, boolean resumed, ViewOwner owner) {
        this.context = context;
        this.owner = owner;
        AvatarState state = attached.state();
        avatarId = state.avatarId();
        attachedVersion = state.version();
        members = new GroupMembers(context, avatarId, state.roster());
        state.openTrades().forEach(trade -> openingTimesMsByTrade.put(trade, Mirror.NEVER_MS));
        List<MembershipChange> changes = resumed ? attached.membershipChanges() : List.of();
        membership = new MembershipHistory(state.roster(), changes);
        changes.forEach(change -> addFormerMember(change.memberId()));
    }

    long getAvatarId() {
        return avatarId;
    }

    Roster getRoster() {
        return membership.getRoster();
    }

    private void addFormerMember(long entityId) {
        if (!members.contains(entityId)) {
            membershipEndTimesMsById.put(entityId, context.mirror.getNowMs());
        }
    }

    /** Ends each membership that {@code currentRoster} lacks.   */
    void retainMembers(Roster currentRoster) {
        Roster roster = getRoster();
        List<Long> retainedIds = roster.memberIds().stream()
                .filter(memberId ->
                        memberId == avatarId || currentRoster.memberIds().contains(memberId))
                .toList();
        members.setRoster(new Roster(roster.groupId(), roster.version(), retainedIds));
        roster.memberIds().forEach(this::addFormerMember);
    }

    /**
     * Treats every member as a former member, whose versions are owed up to {@code newLogoutMs}. No own version shows a removal that
     * follows the logout.
     */
    void endMemberships(long newLogoutMs) {
        logoutMs = newLogoutMs;
        lastMemberIds.clear();
        for (int index = 0; index < members.size(); index++) {
            lastMemberIds.add(members.getId(index));
        }
        retainMembers(Roster.NONE);
        changed = true;
    }

    boolean hasEndedMemberships() {
        return logoutMs != Mirror.NEVER_MS;
    }

    /** Returns how many of the {@code gap} found versions, oldest first, are of a member and precede {@link #endMemberships}. */
    int countVersionsBeforeLogout(int gap) {
        if (!hasEndedMemberships() || !lastMemberIds.contains(context.history.getEntityId())) {
            return 0;
        }
        int count = 0;
        while (count < gap && context.history.getTimeMs(gap - 1 - count) <= logoutMs) {
            count++;
        }
        return count;
    }

    boolean isFormerMember(long entityId) {
        return !membershipEndTimesMsById.isEmpty()
                && membershipEndTimesMsById.getOrDefault(entityId, Mirror.NEVER_MS)
                        > context.mirror.getNowMs() - FORMER_MEMBER_RETENTION_MS;
    }

    boolean takeRosterChanged() {
        boolean wasChanged = rosterChanged;
        rosterChanged = false;
        return wasChanged;
    }

    boolean takeBlocksChanged() {
        boolean wasChanged = blocksChanged;
        blocksChanged = false;
        return wasChanged;
    }

    /** Returns the epoch of the latest session that has started since the previous call, or 0. */
    int takeStartedSessionEpoch() {
        int sessionEpoch = startedSessionEpoch;
        startedSessionEpoch = 0;
        return sessionEpoch;
    }

    /** Returns whether a selection is due. */
    boolean isChanged() {
        return changed;
    }

    /** Applies the events of the own avatar's {@code count} oldest found versions, of {@code gap} that end with {@code latestVersion}. */
    void applyOwnVersions(long latestVersion, int gap, int count) {
        for (int age = (int) Math.min(gap, latestVersion - appliedVersion) - 1; age >= gap - count; age--) {
            appliedVersion = latestVersion - age;
            VersionRecord record = context.history.findRecord(age);
            if (record != null) {
                for (EntityEvent event : record.readEvents(EntityEvent.Private.class)) {
                    onOwnEvent(appliedVersion, event, context.history.getTimeMs(age));
                }
            }
        }
    }

    private void onOwnEvent(long version, EntityEvent event, long committedMs) {
        if (event instanceof EntityEvent.GroupChanged groupChanged) {
            membership.setChangeTime(version, committedMs);
            owner.onRosterEvent(groupChanged.roster());
            rosterChanged = true;
        } else if (event instanceof EntityEvent.TradeOpened opened) {
            openingTimesMsByTrade.replace(opened.trade(), committedMs);
        } else if (event instanceof EntityEvent.TradeClosed closed) {
            closedTrades.addTrade(closed, committedMs);
        }
        if (version <= attachedVersion) {
            return;
        }
        switch (event) {
            case EntityEvent.GroupChanged groupChanged -> {
                recordFormerMembers(groupChanged.roster());
                Roster roster = groupChanged.roster();
                membership.setRoster(roster, version);
                members.setRoster(roster);
                if (hasEndedMemberships()) {
                    endMemberships(logoutMs);
                }
                changed = true;
            }
            case EntityEvent.MuteChanged changed -> owner.onMuteChanged(changed.muted());
            case EntityEvent.BlockChanged(long otherId, boolean blocked) -> {
                owner.onBlockChanged(otherId, blocked);
                blocksChanged = true;
            }
            case EntityEvent.SessionStarted started -> startedSessionEpoch = started.sessionEpoch();
            case EntityEvent.TradeOpened opened ->
                changed |= openingTimesMsByTrade.put(opened.trade(), committedMs) == null;
            case EntityEvent.TradeClosed closed ->
                openingTimesMsByTrade
                        .keySet()
                        .removeIf(trade -> trade.offererId() == closed.offererId()
                                && trade.offerSequence() == closed.offerSequence());
            default -> {}
        }
    }

    private void recordFormerMembers(Roster nextRoster) {
        long nowMs = context.mirror.getNowMs();
        membershipEndTimesMsById.values().removeIf(endMs -> endMs <= nowMs - FORMER_MEMBER_RETENTION_MS);
        getRoster().memberIds().forEach(memberId -> membershipEndTimesMsById.put(memberId, nowMs));
        nextRoster.memberIds().forEach(membershipEndTimesMsById::remove);
    }

    void setPinned(long pinnedId, boolean pinned) {
        if (!pinned) {
            changed |= pinnedIds.remove(pinnedId);
            distantPinIds.remove(pinnedId);
        } else if (pinnedIds.size() < SessionLimits.MAX_PIN_COUNT && Ids.isAvatar(pinnedId)) {
            changed |= pinnedIds.add(pinnedId);
        }
    }

    /** Returns whether the entity is a member or a trade partner, which the client sees at any distance. */
    boolean isRelated(long entityId) {
        return members.contains(entityId) || findTradeStartMs(entityId) != Long.MAX_VALUE;
    }

    /** Returns when the oldest open trade with the entity was opened, or {@link Long#MAX_VALUE} if there is none. */
    long findTradeStartMs(long entityId) {
        long startMs = Long.MAX_VALUE;
        for (Map.Entry<Trade, Long> open : openingTimesMsByTrade.entrySet()) {
            startMs = getPartnerId(open.getKey()) == entityId ? Math.min(startMs, open.getValue()) : startMs;
        }
        return startMs;
    }

    void onEntryEnded(long entityId) {
        changed |= isRelated(entityId);
    }

    void setOnlineMembers(List<Long> memberIds) {
        onlineMemberIds = memberIds;
        searchAbsentAvatars(true);
    }

    void setViewerPosition(long position) {
        viewerPosition = position;
    }

    /** Returns whether the client may learn that the entity is at {@code position}. */
    boolean isVisible(EntityAttributes entity, long position) {
        return StrangerRange.contains(entity, position, viewerPosition) || isRelated(entity.id);
    }

    /** Returns the handles of the avatars that the first tier needs now, the own one among them. */
    IntArrayList listRequiredHandles(SpatialIndex index, int ownHandle, long ownPosition) {
        boolean firstRequest = changed;
        changed = false;
        searchingAvatar = false;
        absentIds.clear();
        var handles = new IntArrayList();
        handles.addInt(ownHandle);
        for (int memberIndex = 0; memberIndex < members.size(); memberIndex++) {
            addIfInWorld(handles, members.getId(memberIndex), members.readMember(memberIndex), firstRequest);
        }
        for (Trade trade : openingTimesMsByTrade.keySet()) {
            addIfInWorld(handles, getPartnerId(trade), readAvatar(getPartnerId(trade)), firstRequest);
        }
        pinnedIds.forEach(pinnedId -> addIfInPinRange(handles, pinnedId, ownPosition, firstRequest));
        for (int handle : index.performerHandles) {
            if (PackedPosition.isWithin(index.findPosition(handle), ownPosition, StrangerRange.PERFORMER_DISTANCE)) {
                handles.addInt(handle);
            }
        }
        return handles;
    }

    /** Returns whether {@link #searchAbsentAvatars} has anything to do. */
    boolean isSearchingAvatar() {
        return searchingAvatar || !distantPinIds.isEmpty();
    }

    /** Asks where the absent avatars are, and makes a selection due once one has appeared. */
    void searchAbsentAvatars(boolean urgent) {
        if (!distantPinIds.isEmpty()) {
            distantPinIds.forEach(pinnedId -> searchPin(pinnedId, urgent));
        }
        if (!absentIds.isEmpty()) {
            absentIds.forEachLong(absentId -> {
                if (mayBeOnline(absentId)) {
                    searchingAvatar = true;
                    readAvatar(absentId);
                    changed |= context.snapshot.isInWorld();
                    context.demand.addAbsentAvatar(absentId, urgent);
                }
            });
        }
    }

    private boolean mayBeOnline(long entityId) {
        return onlineMemberIds == null
                || onlineMemberIds.contains(entityId)
                || findTradeStartMs(entityId) != Long.MAX_VALUE;
    }

    private long getPartnerId(Trade trade) {
        return trade.offererId() == avatarId ? trade.receiverId() : trade.offererId();
    }

    private int readAvatar(long entityId) {
        return context.table.readEntity(entityId, EntityTable.NO_HANDLE, context.snapshot);
    }

    /** The context's snapshot holds the avatar. */
    private void addIfInWorld(IntArrayList handles, long entityId, int handle, boolean firstRequest) {
        if (context.snapshot.isInWorld()) {
            handles.addInt(handle);
            context.regions.followEntity(context.snapshot);
        } else {
            absentIds.add(entityId);
            if (mayBeOnline(entityId)) {
                searchingAvatar = true;
                context.demand.addAbsentAvatar(entityId, firstRequest);
            }
        }
    }

    private void addIfInPinRange(IntArrayList handles, long entityId, long ownPosition, boolean firstRequest) {
        int handle = readAvatar(entityId);
        if (isInPinRange(ownPosition)) {
            handles.addInt(handle);
            context.regions.followEntity(context.snapshot);
            distantPinIds.remove(entityId);
        } else {
            distantPinIds.add(entityId);
            context.demand.addNearbyAvatar(entityId, ownPosition, firstRequest);
        }
    }

    /** Only the regions around the viewer are asked, so a pin elsewhere in the world costs no subscription and no lookup. */
    private void searchPin(long entityId, boolean urgent) {
        readAvatar(entityId);
        changed |= isInPinRange(viewerPosition);
        context.demand.addNearbyAvatar(entityId, viewerPosition, urgent);
    }

    /** The context's snapshot holds the avatar. */
    private boolean isInPinRange(long ownPosition) {
        return context.snapshot.isInWorld()
                && PackedPosition.isWithin(context.snapshot.position, ownPosition, StrangerRange.DISTANCE);
    }
}
