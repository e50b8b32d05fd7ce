package dev.throng.protocol.node;

/**
 * Sends messages between nodes. Messages from one component to another arrive in order and at most once, but any may
 * be lost without notice. A message to the sender's own node is delivered too, never within the call to {@link #send}.
 * A broken link between two nodes delays messages by about 170 ms, after which they pass through a third node.
 * At most once holds for each run of the receiver: one that restarts just after such a change of path may get a copy.
 */
public interface Transport {
    /** A longer message is dropped and counted, so senders divide whatever grows with the state. */
    int MAX_MESSAGE_BYTES = 16 << 20;

    long NO_JITTER = -1;

    /** Queues {@code message}, which nobody mutates afterwards, so one array may go to many nodes. */
    void send(int nodeId, Service service, byte[] message);

    /** Lets the queued messages leave now, and not only after the current poll. It does not wait for them. */
    default void flush() {}

    /**
     * Returns the most by which a {@link Service#GATEWAY_REQUEST} to {@code nodeId} has exceeded that link's least one-way delay, among those on which
     * the node has reported since the previous call, or {@link #NO_JITTER}.
     */
    default long takeJitterNs(int nodeId) {
        return NO_JITTER;
    }
}
