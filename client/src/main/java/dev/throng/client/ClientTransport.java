package dev.throng.client;

/** How a session's data travels. */
public enum ClientTransport {
    /** Over the WebSocket only. */
    WEBSOCKET,

    /** Over encrypted UDP while that works, and otherwise over the WebSocket. */
    UDP;

    public static final ClientTransport DEFAULT = UDP;
}
