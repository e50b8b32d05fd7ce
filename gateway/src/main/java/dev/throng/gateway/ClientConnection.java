package dev.throng.gateway;

/** The server's end of one WebSocket connection. Every call is made on the gateway thread. */
public interface ClientConnection {
    /** Sends and flushes one binary message. The bytes are valid during the call. It never calls the handler. */
    void send(byte[] bytes, int offset, int length);

    /** Queues one binary message, which must not change, until the next {@link #send} or {@link #close}. */
    void enqueue(byte[] message);

    /** Returns whether the unsent bytes are below the connection's high-water mark. */
    boolean isWritable();

    /** Sends a close frame and releases the socket within a bounded time, even if the client does not read. */
    void close(int code, String reason);

    /** The gateway's side of a connection. Calls after either side has closed it are ignored. */
    interface Handler {
        /** Receives one complete binary message. The bytes are valid during the call. */
        void onMessage(byte[] bytes, int offset, int length);

        void onClosed();
    }
}
