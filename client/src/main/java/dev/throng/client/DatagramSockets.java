package dev.throng.client;

/** Opens UDP sockets for the clients of one {@link ClientLoop}. Every call is made on that loop's thread. */
public interface DatagramSockets {
    /** Opens a socket that exchanges datagrams with one address. If that fails, the socket drops what it is given. */
    Socket openSocket(String host, int port, Receiver receiver);

    /** Delivers what waits in the sockets that have had a {@link Socket#requestRead}. Do not call it during a delivery. */
    default void readRequestedSockets() {}

    /** One socket. No method calls its receiver. */
    interface Socket {
        /** Sends or drops a datagram. The bytes are valid during the call. */
        void sendDatagram(byte[] datagram, int length);

        /** A polled socket delivers datagrams only after this request. Any other socket ignores it. */
        default void requestRead() {}

        /** Makes this a polled socket, if its loop has those. */
        default void startPolling() {}

        void close();
    }

    /** Receives a socket's events. */
    interface Receiver {
        /** Returns whether a loop with polled sockets may wait for {@link Socket#requestRead}, even before {@link Socket#startPolling}. */
        default boolean isPollable() {
            return true;
        }

        /** The bytes are valid during the call. */
        void onDatagram(byte[] datagram, int length);

        /** Reports that a datagram was processed only in part, so the connection cannot continue. */
        void onProtocolError(String reason);
    }
}
