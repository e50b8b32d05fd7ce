package dev.throng.protocol.link;

import dev.throng.protocol.node.Service;
import org.jspecify.annotations.Nullable;

/**
 * A message with its end-to-end header. A relay forwards it unchanged.
 *
 * @param sourceId see {@link ComponentIds}
 * @param sourceIncarnation random, not 0, and new on each start of the source
 * @param targetIncarnation the incarnation to which {@code acknowledgedSequence} refers, or 0
 * @param sequence counts the source's messages to the target from 1; 0 in a control packet
 * @param acknowledgedSequence the highest {@code sequence} that the source has received from the target
 * @param sendTimeUs the source's clock when it sent the packet, modulo 2^32
 * @param jitterUs the {@link JitterMeter}'s result for the target's messages since the previous packet, or {@link #NO_JITTER}
 * @param minDifferenceUs the least difference between the two clocks, from which {@code jitterUs} counts
 * @param service null in a control packet, whose payload is a {@link ControlMessage}
 */
public record Packet(
        int sourceId,
        int targetId,
        int sourceIncarnation,
        int targetIncarnation,
        long sequence,
        long acknowledgedSequence,
        int sendTimeUs,
        int jitterUs,
        int minDifferenceUs,
        @Nullable Service service,
        byte[] payload) {
    public static final int NO_JITTER = -1;
    public static final int MAX_JITTER_US = Short.MAX_VALUE;

    /** The direct connections of one component. Each delivers in order and at most once, and may lose packets. */
    public interface Sender {
        /** Sends {@code packet} to the component {@code nextHopId}, which is its target or a relay. */
        void sendPacket(int nextHopId, Packet packet);
    }

    /** Creates a packet that is never acknowledged or relayed, such as one within a node. */
    public static Packet createUnsequenced(int sourceId, int targetId, Service service, byte[] message) {
        return new Packet(sourceId, targetId, 0, 0, 0, 0, 0, NO_JITTER, 0, service, message);
    }
}
