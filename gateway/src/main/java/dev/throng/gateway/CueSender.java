package dev.throng.gateway;

import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.view.ClientView;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.settings.Cue;
import java.util.List;
import java.util.OptionalLong;
import org.agrona.collections.Int2ObjectHashMap;

/**
 * Keeps the clients of one thread's sessions supplied with the cues at their positions. It compares a part of the sessions in each tick,
 * so a new cue, a login, a resume and a walk into the area need no event of their own.
 */
final class CueSender {
    private static final int TICKS_PER_SWEEP = 5;
    private static final int MAX_BYTES_PER_TICK = 192 << 10;

    /** The cost of a message, as bytes. */
    private static final int MESSAGE_OVERHEAD_BYTES = 1 << 10;

    private record Delivery(Session session, List<Cue> cues) {}

    private final SharedState shared;
    private final SessionTable sessions;
    private final Int2ObjectHashMap<Delivery> deliveriesBySessionIndex = new Int2ObjectHashMap<>();
    private int nextIndex;

    /** One more sweep follows the removal of the last cue. */
    private int remainingVisitCount;

    private long dueNs = Long.MIN_VALUE;

    CueSender(SharedState shared, SessionTable sessions) {
        this.shared = shared;
        this.sessions = sessions;
    }

    /** Call it at least once a tick while the thread has sessions. */
    void sendCues(long nowNs) {
        List<Cue> stored = shared.settings.cues();
        if (!stored.isEmpty()) {
            remainingVisitCount = sessions.getIndexCount();
        }
        if (remainingVisitCount <= 0 || nowNs < dueNs) {
            return;
        }
        dueNs = nowNs + Limits.TICK_NS;
        OptionalLong timeMs = shared.clusterClock.findTimeMs(nowNs);
        if (stored.isEmpty() || timeMs.isPresent()) {
            sweepSessions(stored.stream()
                    .filter(cue -> !cue.hasEnded(timeMs.orElseThrow()))
                    .toList());
        }
        if (stored.isEmpty() && remainingVisitCount <= 0) {
            deliveriesBySessionIndex.clear();
        }
    }

    /** Follows the reply to a clock request, while the cluster has cues. */
    void sendClusterTime(ClientChannel channel, long clientTimeMs, long nowNs) {
        shared.clusterClock
                .findTimeMs(nowNs)
                .ifPresent(timeMs -> channel.sendMessage(new GatewayMessage.ClusterTime(clientTimeMs, timeMs)));
    }

    /** A session that has been sent nothing gets even an empty list, since a resumed client can have a cancelled cue. */
    private void sweepSessions(List<Cue> liveCues) {
        int remainingBytes = MAX_BYTES_PER_TICK;
        int indexCount = sessions.getIndexCount();
        for (int remaining = Math.ceilDiv(indexCount, TICKS_PER_SWEEP);
                remaining > 0 && remainingBytes > 0;
                remaining--) {
            remainingVisitCount--;
            int index = nextIndex;
            nextIndex = (nextIndex + 1) % indexCount;
            Session session = sessions.findSession(index);
            ClientView view = session == null ? null : session.findView();
            if (session == null) {
                deliveriesBySessionIndex.remove(index);
            } else if (view != null
                    && (liveCues.isEmpty() || session.getChannel().isWritable())) {
                List<Cue> cues = selectCues(liveCues, view.getPosition());
                var delivery = new Delivery(session, cues);
                if (!delivery.equals(deliveriesBySessionIndex.get(index))) {
                    byte[] message = GatewayMessage.CODEC.encode(new GatewayMessage.Cues(cues));
                    deliveriesBySessionIndex.put(index, delivery);
                    session.getChannel().sendBytes(message, 0, message.length);
                    remainingBytes -= message.length + MESSAGE_OVERHEAD_BYTES;
                }
            }
        }
    }

    private static List<Cue> selectCues(List<Cue> cues, long position) {
        return cues.isEmpty()
                ? cues
                : cues.stream()
                        .filter(cue -> cue.contains(PackedPosition.getX(position), PackedPosition.getY(position)))
                        .toList();
    }
}
