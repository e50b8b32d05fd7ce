package dev.throng.gateway;

import dev.throng.gateway.PeerMessage.SessionKey;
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

    /** Samples the inputs of one {@link Session}, on its thread. It can overstate a pause of the client, but not understate it. */
    final class Sampler {
        private final SessionKey key;
        private long sampleNs;
        private long sampledSequence;

        /** The earliest time at which an input after {@code sampledSequence} can have arrived. */
        private long earliestArrivalNs;

        private long lastInputNs;

        /** The first input after the client's last pause of the logout timeout, or 0 if an earlier connection's evidence continues. */
        private long firstSequence;

        private Sampler(SessionKey key, long acknowledgedSequence, long nowNs) {
            this.key = key;
            sampleNs = nowNs;
            sampledSequence = acknowledgedSequence;
            earliestArrivalNs = nowNs;
            lastInputNs = lastInputNsBySession.getOrDefault(key, nowNs - LOGOUT_TIMEOUT_NS);
        }

        /** Call it every {@link #SAMPLE_INTERVAL_NS}. */
        void sampleInputs(long lastSequence, long acknowledgedSequence, boolean ownerSilent, long nowNs) {
            if (lastSequence > sampledSequence) {
                if (nowNs - lastInputNs >= LOGOUT_TIMEOUT_NS) {
                    firstSequence = sampledSequence + 1;
                }
                sampledSequence = lastSequence;
                lastInputNs = earliestArrivalNs;
                if (ownerSilent && acknowledgedSequence >= firstSequence) {
                    lastInputNsBySession.merge(key, lastInputNs, Math::max);
                }
            }

            // After a pause of this gateway, the inputs that have waited in the socket can follow the first sample.
            if (nowNs - sampleNs < 2 * SAMPLE_INTERVAL_NS) {
                earliestArrivalNs = nowNs;
            }
            sampleNs = nowNs;
        }
    }

    private final Map<SessionKey, Long> lastInputNsBySession = new ConcurrentHashMap<>();

    /** {@code acknowledgedSequence} is what the client claims in its resume, or 0 for a login. */
    Sampler createSampler(SessionKey key, long acknowledgedSequence, long nowNs) {
        return new Sampler(key, acknowledgedSequence, nowNs);
    }

    boolean containsSession(SessionKey key, long nowNs) {
        Long lastInputNs = lastInputNsBySession.get(key);
        return lastInputNs != null && nowNs - lastInputNs < LOGOUT_TIMEOUT_NS;
    }

    void removeExpired(long nowNs) {
        lastInputNsBySession.values().removeIf(lastInputNs -> nowNs - lastInputNs >= LOGOUT_TIMEOUT_NS);
    }
}
