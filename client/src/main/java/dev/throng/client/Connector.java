package dev.throng.client;

import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.node.Prefetchable;

/** Opens WebSocket connections for the clients of one {@link ClientLoop}. Every call is made on that loop's thread. */
public interface Connector {
    /** Starts connecting to the URL {@code address}. No method calls {@code listener} before it returns. */
    Connection connect(String address, Listener listener);

    /** Returns whether {@link #connectWithTicket} is available, which needs UDP. */
    default boolean supportsTickets() {
        return false;
    }

    /** Starts a connection without a WebSocket. It opens, already authenticated, only if the gateway can serve a resume. */
    default Connection connectWithTicket(TicketMessage.Target target, TicketMessage.Grant grant, Listener listener) {
        throw new UnsupportedOperationException("a connector without UDP cannot present a ticket");
    }

    /** The client's end of one connection. */
    interface Connection extends Prefetchable {
        /** Sends and flushes one binary message, after {@link Listener#onOpen}. The bytes are valid during the call. */
        void send(byte[] bytes, int offset, int length);

        void setReading(boolean reading);

        /** Reports whether the connection carries the session, or is a standby. */
        default void setActive(boolean active) {}

        /** Returns whether messages travel over UDP, where a lost packet does not silence the connection. */
        default boolean isUdpActive() {
            return false;
        }

        /** Sends a ping over the WebSocket if the gateway has not acknowledged what was sent over UDP. */
        default void probeWebSocket() {}

        /** Returns whether such a ping is unanswered, so that a fallback from UDP may not help. */
        default boolean isPongAwaited() {
            return false;
        }

        /** Reports that the gateway is late, so that missing datagrams are no sign of a failed path for a time. */
        default void onGatewayLate() {}

        /** As {@link DatagramSockets.Socket#requestRead}. */
        default void requestRead() {}

        /** Delivers the datagrams that wait in a polled socket. */
        default void readSocket() {}

        /** As {@link ClientTimer#onVisit}. */
        default void onVisit(long nowNs) {}

        /** As {@link ClientLoop#getReadDelayNs}. */
        default long getReadDelayNs() {
            return 0;
        }

        /** Closes the connection, or abandons the attempt. The client ignores later calls to the listener. */
        void close();
    }

    /** Receives a connection's events. */
    interface Listener {
        /** The WebSocket close code of a connection that failed, or ended without a close frame. */
        int ABNORMAL_CLOSURE = 1006;

        void onOpen();

        /** Receives one complete binary message. The bytes are valid during the call. */
        void onMessage(byte[] bytes, int offset, int length);

        /** Reports that the gateway has been heard, although no message is complete. */
        default void onProgress() {}

        void onClosed(int code, String reason);
    }
}
