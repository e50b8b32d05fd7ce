package dev.throng.gateway.view;

import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.protocol.node.GatewayRequest;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The entities that one view needs wherever they are: its avatar, group, trade partners, pins and performers. */
final class Interests implements VersionHistory.Reader {
    private static final int PIN_RADIUS = 50_000;

    private final Mirror mirror;
    private final long avatarId;
    /** The version as of which the initial roster and trades are current. */
    private final long attachedVersion;

    private final List<Trade> openTrades;
    private final Set<Long> pinnedIds = new LinkedHashSet<>();
    private List<Long> onlyPinnedIds = List.of();
    private List<Long> performerIds = List.of();
    private Roster roster;
    private int rosterChangeCount;
    private List<MirrorEntity> entities = List.of();
    /** The group's members in order of identifier. */
    private List<MirrorEntity> members = List.of();

    /** Those of {@link #entities} that could not enter the first tier, or have left it, since they were not in the world. */
    private final List<MirrorEntity> absentEntities = new ArrayList<>();

    private boolean changed = true;

    Interests(Mirror mirror, AvatarState state) {
        this.mirror = mirror;
        this.avatarId = state.avatarId();
        this.attachedVersion = state.version();
        this.roster = state.roster();
        this.openTrades = new ArrayList<>(state.openTrades());
    }

    @Override
    public long getGroupId() {
        return roster.groupId();
    }

    @Override
    public void onOwnEvent(long version, EntityEvent event) {
        if (version <= attachedVersion) {
            return;
        }
        switch (event) {
            case EntityEvent.GroupChanged groupChanged -> {
                roster = groupChanged.roster();
                rosterChangeCount++;
                changed = true;
            }
            case EntityEvent.TradeOpened opened -> changed |= openTrades.add(opened.trade());
            case EntityEvent.TradeClosed closed ->
                changed |= openTrades.removeIf(trade ->
                        trade.offererId() == closed.offererId() && trade.offerSequence() == closed.offerSequence());
            default -> {}
        }
    }

    int getRosterChangeCount() {
        return rosterChangeCount;
    }

    Roster getRoster() {
        return roster;
    }

    /** Returns the entities for a view at ({@code x}, {@code y}). A pin counts only within {@link #PIN_RADIUS}. */
    List<MirrorEntity> getEntities(int x, int y) {
        return onlyPinnedIds.isEmpty()
                ? entities
                : entities.stream()
                        .filter(entity -> !entity.isVisible()
                                || !onlyPinnedIds.contains(entity.getId())
                                || Position.isWithin(entity.head.x - x, entity.head.y - y, PIN_RADIUS))
                        .toList();
    }

    boolean isChanged() {
        return changed;
    }

    /** Notes which entities a selection has just had to omit. */
    void onSelected() {
        absentEntities.clear();
        for (MirrorEntity entity : entities) {
            if (!entity.isVisible()) {
                absentEntities.add(entity);
            }
        }
    }

    void onLeftWorld(MirrorEntity entity) {
        if (entity.interestCount > 0 && entities.contains(entity)) {
            absentEntities.add(entity);
        }
    }

    /** Returns whether an entity that the view lacks can now enter it. */
    boolean hasAppearedEntity() {
        for (int index = 0; index < absentEntities.size(); index++) {
            if (absentEntities.get(index).isVisible()) {
                return true;
            }
        }
        return false;
    }

    void setPinned(long pinnedId, boolean pinned) {
        if (!pinned) {
            changed |= pinnedIds.remove(pinnedId);
        } else if (pinnedIds.size() < SessionLimits.MAX_PIN_COUNT && Ids.isAvatar(pinnedId)) {
            changed |= pinnedIds.add(pinnedId);
        }
    }

    void setPerformerIds(List<Long> newPerformerIds) {
        if (!performerIds.equals(newPerformerIds)) {
            performerIds = newPerformerIds;
            changed = true;
        }
    }

    /** Makes {@link #getEntities} reflect the changes, which starts the search for entities that are not mirrored. */
    void applyChanges() {
        if (!changed) {
            return;
        }
        changed = false;
        var entityIds = new LinkedHashSet<>(List.of(avatarId));
        entityIds.addAll(roster.memberIds());
        openTrades.forEach(
                trade -> entityIds.add(trade.offererId() == avatarId ? trade.receiverId() : trade.offererId()));
        entityIds.addAll(performerIds);
        onlyPinnedIds = pinnedIds.stream().filter(id -> !entityIds.contains(id)).toList();
        entityIds.addAll(onlyPinnedIds);
        List<MirrorEntity> added = entityIds.stream()
                .map(entityId -> mirror.getOrCreateEntity(entityId))
                .toList();
        added.forEach(mirror::addInterest);
        releaseEntities();
        entities = added;
        members = roster.memberIds().stream()
                .sorted()
                .map(memberId -> mirror.getOrCreateEntity(memberId))
                .toList();
    }

    void releaseEntities() {
        entities.forEach(mirror::removeInterest);
        entities = List.of();
        members = List.of();
    }

    /**
     * Returns one request for each other region with a member that stands with the group's anchor. It speaks for all the
     * members, since a disconnected one has no view.
     */
    Collection<GatewayRequest.Gather> listGatherRequests() {
        MirrorEntity anchor = findGroupAnchor();
        if (anchor == null || !anchor.isTracked()) {
            return List.of();
        }
        Map<Integer, GatewayRequest.Gather> requestsByRegionId = new TreeMap<>();
        for (MirrorEntity member : members) {
            if (member.shardId != anchor.shardId
                    && member.isTracked()
                    && Position.isWithin(
                            anchor.head.x - member.head.x, anchor.head.y - member.head.y, Limits.GROUP_RADIUS)) {
                requestsByRegionId.putIfAbsent(
                        member.shardId, new GatewayRequest.Gather(member.shardId, member.getId(), anchor.shardId));
            }
        }
        return requestsByRegionId.values();
    }

    /** Returns the online member with the lowest identifier, or null. */
    private @Nullable MirrorEntity findGroupAnchor() {
        for (MirrorEntity member : members) {
            if (member.isVisible()) {
                return member;
            }
        }
        return null;
    }

    boolean isNearGroupMember(int x, int y, int distance) {
        return members.stream()
                .anyMatch(member -> member.getId() != avatarId
                        && member.isVisible()
                        && Position.isWithin(member.head.x - x, member.head.y - y, distance));
    }
}
