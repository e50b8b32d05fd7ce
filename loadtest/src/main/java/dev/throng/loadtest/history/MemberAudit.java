package dev.throng.loadtest.history;

import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.ArrayList;
import java.util.List;

/** Checks that one client gets each version of a member's session before that member leaves its view (P3). */
final class MemberAudit {

    /** How long after an exit the client's roster may still list a former member, a failover included. */
    private static final long ROSTER_LAG_US = 4_000_000;

    /** {@code distant} is whether the member's last version in the view was beyond the view's radius. */
    private record Exit(Session member, long version, long timeUs, boolean distant) {}

    private final Session session;
    private final Relations relations;
    private final List<Exit> exits = new ArrayList<>();
    private long viewStartUs;

    MemberAudit(Session session, Relations relations) {
        this.session = session;
        this.relations = relations;
    }

    /** A login or a reset starts a view, which is owed nothing earlier. */
    void startView(long nowUs) {
        viewStartUs = nowUs;
    }

    void onLeave(EntityView entity, long nowUs) {
        if (entity.tier() == Tier.FIRST && session.roster.memberIds().contains(entity.id())) {
            boolean distant = !Position.isWithin(entity.x() - session.x, entity.y() - session.y, ViewAudit.VIEW_RADIUS);
            for (Session member : session.history.getEntity(entity.id()).recentSessions) {
                if (member.firstVersion <= entity.version()) {
                    exits.add(new Exit(member, entity.version(), nowUs, distant));
                }
            }
        }
    }

    void poll(long nowUs) {
        if (!exits.isEmpty() && !session.wasAbsentSince(nowUs)) {
            exits.removeIf(exit -> checkExit(exit, nowUs));
        }
    }

    /** Returns whether the exit has been judged. */
    private boolean checkExit(Exit exit, long nowUs) {
        if (exit.timeUs <= viewStartUs || !relations.isRelatedSince(exit.member.avatarId, exit.timeUs)) {
            return true;
        }
        if (nowUs - exit.timeUs < ROSTER_LAG_US) {
            return false;
        }
        // A view that is behind must not show a later member's versions as a stranger out of range.
        boolean nextVersionIsStranger =
                exit.member.joinVersionsById.getOrDefault(session.avatarId, 0L) > exit.version + 1;
        boolean mayBeOutOfRange =
                exit.distant || exit.member.teleportedUs >= exit.timeUs - Limits.LOGOUT_TIMEOUT_MS * 1000L;
        if (exit.member.version > exit.version && !(nextVersionIsStranger && mayBeOutOfRange)) {
            session.reportViolation(
                    Promise.P3,
                    "saw member %d leave at version %d, although its session reached version %d",
                    exit.member.avatarId,
                    exit.version,
                    exit.member.version);
        }
        return true;
    }
}
