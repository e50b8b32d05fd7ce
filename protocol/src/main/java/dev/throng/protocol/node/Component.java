package dev.throng.protocol.node;

/**
 * A {@link DutyCycle} that exchanges messages with other servers: a node's world, or a gateway. The driver flushes the
 * transport after each poll.
 */
public interface Component extends DutyCycle {
    void onMessage(int senderNodeId, Service service, byte[] message);
}
