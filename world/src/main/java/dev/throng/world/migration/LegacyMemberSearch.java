package dev.throng.world.migration;

import dev.throng.protocol.game.Position;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The search for a member at the destination of a refused teleport, in formats 4 and 5. */
record LegacyMemberSearch(int awaitedReplyCount, boolean found) {
    private static final int STRAGGLER_DISTANCE = 10_000;

    static LegacyMemberSearch startSearch(
            LegacyAvatar actor, LegacyAvatar.PendingTeleport teleport, List<Long> memberIds, LegacyOutbox sender) {
        Position destination = teleport.action().destination();
        var query = new LegacyEntityMessage.ProximityQuery(
                new LegacyEntityMessage.Origin(actor.id(), teleport.sequence(), destination.x(), destination.y()),
                actor.groupId());
        memberIds.forEach(memberId -> sender.sendToEntity(memberId, 0, query));
        return new LegacyMemberSearch(memberIds.size(), false);
    }

    static LegacyEntityMessage.ProximityReply answerQuery(
            @Nullable LegacyAvatar onlineMember, LegacyEntityMessage.ProximityQuery query) {
        LegacyEntityMessage.Origin origin = query.origin();
        return new LegacyEntityMessage.ProximityReply(
                origin.sequence(),
                onlineMember != null
                        && onlineMember.groupId() == query.groupId()
                        && onlineMember.isWithin(origin.x(), origin.y(), STRAGGLER_DISTANCE));
    }

    static void applyReply(LegacyAvatar actor, LegacyEntityMessage.ProximityReply reply) {
        LegacyMemberSearch search = actor.memberSearch;
        if (search != null && actor.pendingTeleport != null && actor.pendingTeleport.sequence() == reply.sequence()) {
            actor.memberSearch = new LegacyMemberSearch(search.awaitedReplyCount - 1, search.found || reply.near());
        }
    }

    boolean isComplete() {
        return found || awaitedReplyCount == 0;
    }
}
