package dev.throng.protocol.client;

/** The version and limits of the session protocol, which {@code docs/protocol.md} specifies. */
public final class SessionLimits {
    public static final int PROTOCOL_VERSION = 4;

    /** The longest WebSocket message from a client: a resume with the longest cursor, or a full batch of inputs. */
    public static final int MAX_CLIENT_MESSAGE_BYTES = 40 << 10;

    public static final int MAX_GATEWAY_MESSAGE_BYTES = 4 << 20;
    public static final int MAX_TOKEN_BYTES = 4096;
    public static final int MAX_VOICE_BYTES = 512;
    public static final int MAX_PIN_COUNT = 64;
    public static final int MAX_GROUP_CURSOR_COUNT = 32;
    public static final int MAX_INPUTS_PER_MESSAGE = 128;
    public static final int MAX_UNACKNOWLEDGED_INPUTS = 4096;
    public static final int MAX_STANDBY_CANDIDATE_COUNT = 64;

    private SessionLimits() {}
}
