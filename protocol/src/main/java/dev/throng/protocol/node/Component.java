package dev.throng.protocol.node;

/**
 * Protocol code that one thread drives and that does no I/O. A node has two: the world and the gateway. An exception
 * from either method is a violated invariant and stops the node.
 */
public interface Component {
    void onMessage(int senderNodeId, Service service, byte[] message);

    /**
     * Does the work that is due, and returns the {@link Clock} time by which to call it again. The driver also calls it
     * after each batch of other calls, so it is cheap when nothing is due, and flushes the transport after it.
     */
    long poll();
}
