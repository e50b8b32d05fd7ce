package dev.throng.gateway;

import dev.throng.protocol.node.Prefetchable;

/** The server's end of one WebSocket connection. Every call is made on the gateway thread. */
public interface ClientConnection extends Prefetchable {
    /** Sends and flushes one binary message. The bytes are valid during the call. It never calls the handler. */
    void send(byte[] bytes, int offset, int length);

    /** Queues one binary message, which must not change, until the next {@link #send} or {@link #close}. */
    void enqueue(byte[] message);

    /** Returns whether the client keeps up: the data in transit to it is bounded in size and in age. */
    boolean isWritable();

    /** Sends a close frame and releases the socket within a bounded time, even if the client does not read. */
    void close(int code, String reason);

    /** The gateway's side of a connection. Calls after either side has closed it are ignored. */
    interface Handler {
        /** As {@link Prefetchable#prefetchState}, for {@link #onMessage}. */
        default long prefetchMessageState() {
            return 0;
        }

        /** Receives one complete binary message. The bytes are valid during the call. */
        void onMessage(byte[] bytes, int offset, int length);

        /** Charges a message that the transport has handled itself, such as a WebSocket ping, to the rate limits. */
        default void onControlMessage(int length) {}

        /** Charges an authentic datagram, a segment or a WebSocket fragment to the rate limits. */
        default void onPacket() {}

        /** Reports that the connection is writable again, but that its backlog was read more slowly than it was written. */
        default void onDownlinkOverloaded() {}

        /** As {@link dev.throng.protocol.datagram.DatagramEndpoint.Owner#tryReplaceAcknowledgement}. */
        default boolean tryReplaceAcknowledgement(long nowNs) {
            return false;
        }

        void onClosed();
    }
}
