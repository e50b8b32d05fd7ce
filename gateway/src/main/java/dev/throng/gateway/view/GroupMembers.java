package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GatewayRequest;
import java.util.Arrays;

/** The members of one view's group, in order of identifier, as the mirror has them. */
final class GroupMembers {
    private final ViewContext context;
    private final EntitySnapshot member;
    private final long ownId;
    private long[] ids = {};
    private int[] handles = {};

    GroupMembers(ViewContext context, long ownId, Roster roster) {
        this.context = context;
        this.ownId = ownId;
        member = context.snapshot;
        setRoster(roster);
    }

    void setRoster(Roster roster) {
        ids = roster.memberIds().stream().mapToLong(Long::longValue).sorted().toArray();
        handles = new int[ids.length];
    }

    int size() {
        return ids.length;
    }

    long getId(int index) {
        return ids[index];
    }

    boolean contains(long entityId) {
        return Arrays.binarySearch(ids, entityId) >= 0;
    }

    /** Reads the member into the context's snapshot, and returns its handle. */
    int readMember(int index) {
        handles[index] = context.table.readEntity(ids[index], handles[index], member);
        return handles[index];
    }

    boolean isOtherMemberWithin(long position, int distance) {
        for (int index = 0; index < ids.length; index++) {
            readMember(index);
            if (ids[index] != ownId
                    && member.isInWorld()
                    && PackedPosition.isWithin(member.position, position, distance)) {
                return true;
            }
        }
        return false;
    }

    /**
     * Sends one request to each other region with a member that stands with the group's anchor, the online member with the lowest
     * identifier. It speaks for all the members, since a disconnected one has no view.
     *
     * @return whether one region has all members that are in the world
     */
    boolean requestGathering() {
        int index = 0;
        do {
            if (index >= ids.length - 1) {
                return true;
            }
            readMember(index++);
        } while (!member.isInWorld());
        if (member.status != EntityStatus.LIVE) {
            return false;
        }
        long anchorPosition = member.position;
        int anchorRegionId = member.base.regionId;
        int requestedRegionId = anchorRegionId;
        boolean gathered = true;
        for (; index < ids.length; index++) {
            readMember(index);
            int regionId = member.base.regionId;
            gathered &= !member.isInWorld() || (regionId == anchorRegionId && member.status == EntityStatus.LIVE);
            if (regionId != anchorRegionId
                    && regionId != requestedRegionId
                    && member.status == EntityStatus.LIVE
                    && PackedPosition.isWithin(anchorPosition, member.position, Limits.GROUP_RADIUS)) {
                requestedRegionId = regionId;
                context.demand.addRequest(new GatewayRequest.Gather(regionId, ids[index], anchorRegionId));
            }
        }
        return gathered;
    }
}
