package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.ViewFilled;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.MutableInteger;

/** Records how a sampled client's view fills after its login or its own teleport, and times its reconnects. */
final class ArrivalSampler {
    private static final long OBSERVED_US = 4_000_000;
    private static final int VIEW_RADIUS = 10_000;
    private static final long NONE = Long.MIN_VALUE;

    private final Session session;
    private final boolean sampled;
    private final List<ViewFilled.Step> steps = new ArrayList<>();
    private boolean teleport;
    private long dueUs;
    private long arrivedUs = NONE;
    private long reconnectDueUs = NONE;

    ArrivalSampler(Session session, long loginDueUs) {
        this.session = session;
        dueUs = loginDueUs;
        sampled = !session.slowReader && session.history.sampling.isArrivalSampled(session.avatarId);
    }

    void onTeleportSent(long teleportDueUs) {
        if (arrivedUs != NONE) {
            writeArrival();
        }
        teleport = true;
        dueUs = teleportDueUs;
    }

    void onOwnUpdate(List<EntityEvent> events, long nowUs) {
        for (int index = 0; index < events.size(); index++) {
            if (events.get(index) instanceof EntityEvent.Teleported event) {
                // The due time of another member's teleport is unknown here.
                arrivedUs = NONE;
                if (event.actorId() == session.avatarId) {
                    onArrival(nowUs);
                }
            }
        }
    }

    void onArrival(long nowUs) {
        steps.clear();
        arrivedUs = sampled ? nowUs : NONE;
    }

    void onFrameEnd(long nowUs) {
        if (arrivedUs == NONE) {
            return;
        }
        var nearCount = new MutableInteger();
        session.getView().forEachEntity(entity -> {
            boolean near = Position.isWithin(entity.x() - session.x, entity.y() - session.y, VIEW_RADIUS);
            nearCount.value += near && Ids.isAvatar(entity.id()) && entity.id() != session.avatarId ? 1 : 0;
        });
        int count = nearCount.get();
        if (steps.isEmpty() || count > steps.getLast().avatarCount()) {
            steps.add(new ViewFilled.Step(nowUs - dueUs, count));
        }
        if (nowUs - arrivedUs >= OBSERVED_US) {
            writeArrival();
        }
    }

    void onReconnect(long resumeUs) {
        reconnectDueUs = resumeUs;
        arrivedUs = NONE;
    }

    /** Notes an acknowledgement that arrived while the client was connected. */
    void onAcknowledged(long nowUs) {
        if (reconnectDueUs != NONE) {
            session.history.append(new HistoryRecord.Reconnected(session.avatarId, nowUs - reconnectDueUs));
            reconnectDueUs = NONE;
        }
    }

    private void writeArrival() {
        session.history.append(new ViewFilled(session.avatarId, teleport, dueUs, arrivedUs, List.copyOf(steps)));
        arrivedUs = NONE;
    }
}
