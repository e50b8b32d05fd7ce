package dev.throng.protocol.node;

import org.jspecify.annotations.Nullable;

/**
 * Sends messages between nodes. Messages from one component to another arrive in order and at most once, but any may
 * be lost without notice. A message to the sender's own node is delivered too, never within the call to {@link #send}.
 * A broken link between two nodes delays messages by about 170 ms, after which they pass through a third node.
 * At most once holds for each run of the receiver: one that restarts just after such a change of path may get a copy.
 */
public interface Transport {
    /** A longer message is dropped and counted, so senders divide whatever grows with the state. */
    int MAX_MESSAGE_BYTES = 16 << 20;

    /**
     * How {@link Service#GATEWAY_REQUEST}s have travelled to a node.
     *
     * @param minDifferenceUs the least recent value of the node's clock at an arrival minus the sender's at the departure, modulo 2^32
     * @param jitterNs the most by which a tick's last request has exceeded that
     */
    record Transit(int minDifferenceUs, long jitterNs) {
        /** Returns by how much a request that leaves at {@code sendTimeNs} arrives before the node's {@code remoteTimeNs}, without jitter. */
        public long computeSlackNs(long sendTimeNs, long remoteTimeNs) {
            return 1_000L * ((int) ((remoteTimeNs - sendTimeNs) / 1_000) - minDifferenceUs);
        }
    }

    /** Queues {@code message}, which nobody mutates afterwards, so one array may go to many nodes. */
    void send(int nodeId, Service service, byte[] message);

    /** Lets the queued messages leave now, and not only after the current poll. It does not wait for them. */
    default void flush() {}

    /** Returns what {@code nodeId} has reported since the previous call, if anything. */
    default @Nullable Transit takeTransit(int nodeId) {
        return null;
    }
}
