package dev.throng.client;

/** Opens UDP sockets for the clients of one {@link ClientLoop}. Every call is made on that loop's thread. */
public interface DatagramSockets {
    /** Opens a socket that exchanges datagrams with one address. If that fails, the socket drops what it is given. */
    Socket openSocket(String host, int port, Receiver receiver);

    /** One socket. No method calls its receiver. */
    interface Socket {
        /** Sends or drops a datagram. The bytes are valid during the call. */
        void sendDatagram(byte[] datagram, int length);

        void close();
    }

    /** Receives a socket's events. */
    interface Receiver {
        /** The bytes are valid during the call. */
        void onDatagram(byte[] datagram, int length);

        /** Reports that a datagram was processed only in part, so the connection cannot continue. */
        void onProtocolError(String reason);
    }
}
