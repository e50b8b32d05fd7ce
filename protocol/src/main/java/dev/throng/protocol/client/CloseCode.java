package dev.throng.protocol.client;

/** The WebSocket close codes of a gateway. A client reconnects after {@link #UNAVAILABLE} and any unlisted code. */
public final class CloseCode {
    public static final int LOGGED_OUT = 4000;
    public static final int REFUSED = 4001;
    public static final int FENCED = 4002;
    public static final int EXPIRED = 4003;
    public static final int UNAUTHORIZED = 4004;
    public static final int PROTOCOL_ERROR = 4005;
    public static final int UNSUPPORTED_VERSION = 4006;
    public static final int RATE_LIMITED = 4007;

    /** The gateway is starting, draining or full, or the connection has timed out. The session is unaffected. */
    public static final int UNAVAILABLE = 4008;

    public static final int BANNED = 4009;

    private CloseCode() {}

    /** Returns whether {@code code} ends the session if it closes the active connection. */
    public static boolean isFinal(int code) {
        return code >= LOGGED_OUT && code <= BANNED && code != UNAVAILABLE;
    }
}
