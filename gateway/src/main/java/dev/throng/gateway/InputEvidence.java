package dev.throng.gateway;

import dev.throng.gateway.PeerMessage.SessionKey;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.game.Limits;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/**
 * The sessions whose clients have kept sending to this gateway while their owners were silent. Since one of its inputs was acknowledged,
 * such a client has never paused for the logout timeout, so its expiry is the cluster's fault. Any thread may call it.
 */
final class InputEvidence {
    static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long LOGOUT_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(Limits.LOGOUT_TIMEOUT_MS);

    /** The client's queue can be longer than this gateway's, which also drops the inputs that an answer of the owner acknowledges. */
    private static final int FULL_QUEUE_SIZE = SessionLimits.MAX_UNACKNOWLEDGED_INPUTS - InputRelay.WINDOW_SIZE;

    /** Samples the inputs of one {@link Session}, on its thread. It can overstate a pause of the client, but not understate it. */
    final class Sampler {
        private final SessionKey key;
        private long sampleNs;
        private long sampledSequence;
        private long sampledMessageNs;

        /** The earliest time at which an input after {@code sampledSequence}, or a message after {@code sampledMessageNs}, can have arrived. */
        private long earliestArrivalNs;

        private long lastInputNs;

        /** The first input after the client's last pause of the logout timeout, or 0 if an earlier connection's evidence continues. */
        private long firstSequence;

        private Sampler(SessionKey key, long acknowledgedSequence, long nowNs) {
            this.key = key;
            sampleNs = nowNs;
            sampledSequence = acknowledgedSequence;
            sampledMessageNs = nowNs;
            earliestArrivalNs = nowNs;
            lastInputNs = lastInputNsBySession.getOrDefault(key, nowNs - LOGOUT_TIMEOUT_NS);
        }

        /** Call it every {@link #SAMPLE_INTERVAL_NS}. A client with a full queue can send no input, so any message counts as one. */
        void sampleInputs(
                long lastSequence, long acknowledgedSequence, long lastMessageNs, boolean ownerSilent, long nowNs) {
            boolean queueFull = lastSequence - acknowledgedSequence >= FULL_QUEUE_SIZE;
            if (lastSequence > sampledSequence || (queueFull && lastMessageNs > sampledMessageNs)) {
                if (nowNs - lastInputNs >= LOGOUT_TIMEOUT_NS) {
                    firstSequence = sampledSequence + 1;
                }
                sampledSequence = lastSequence;
                lastInputNs = earliestArrivalNs;
                if (acknowledgedSequence >= firstSequence) {
                    lastInputNsBySession.merge(key, lastInputNs, Math::max);
                    if (ownerSilent) {
                        lastOutageInputNsBySession.merge(key, lastInputNs, Math::max);
                    }
                }
            }
            sampledMessageNs = lastMessageNs;

            // After a pause of this gateway, the inputs that have waited in the socket can follow the first sample.
            if (nowNs - sampleNs < 2 * SAMPLE_INTERVAL_NS) {
                earliestArrivalNs = nowNs;
            }
            sampleNs = nowNs;
        }
    }

    /** Includes sessions whose owners are not silent, since a client can reconnect before an outage is detected. */
    private final Map<SessionKey, Long> lastInputNsBySession = new ConcurrentHashMap<>();

    /** The same for the inputs that arrived while the owner was silent. Only these are evidence. */
    private final Map<SessionKey, Long> lastOutageInputNsBySession = new ConcurrentHashMap<>();

    /** {@code acknowledgedSequence} is what the client claims in its resume, or 0 for a login. */
    Sampler createSampler(SessionKey key, long acknowledgedSequence, long nowNs) {
        return new Sampler(key, acknowledgedSequence, nowNs);
    }

    boolean containsSession(SessionKey key, long nowNs) {
        Long lastInputNs = lastOutageInputNsBySession.get(key);
        return lastInputNs != null && nowNs - lastInputNs < LOGOUT_TIMEOUT_NS;
    }

    void removeExpired(long nowNs) {
        lastInputNsBySession.values().removeIf(lastInputNs -> nowNs - lastInputNs >= LOGOUT_TIMEOUT_NS);
        lastOutageInputNsBySession.values().removeIf(lastInputNs -> nowNs - lastInputNs >= LOGOUT_TIMEOUT_NS);
    }
}
