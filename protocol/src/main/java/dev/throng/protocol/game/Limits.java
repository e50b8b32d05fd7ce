package dev.throng.protocol.game;

/** The limits of the game. Distances are centimetres. */
public final class Limits {
    public static final int TICK_MS = 50;
    public static final long TICK_NS = TICK_MS * 1_000_000L;

    /** x and y lie in 0..WORLD_SIZE, z in 0..WORLD_HEIGHT; movement is clamped at the bounds. */
    public static final int WORLD_SIZE = 6_400_000;

    public static final int WORLD_HEIGHT = 30_000;

    /** The longest displacement of one input: 25 m/s at 20 inputs a second. */
    public static final int MAX_STEP = 125;

    /** An avatar earns 21 inputs a second and saves up to this many, so that a stalled client can catch up. */
    public static final int MAX_INPUT_BURST = 200;

    /** A client keeps at most this many actions without a final result; an avatar retains this many results. */
    public static final int MAX_UNRESOLVED_ACTIONS = 64;

    public static final int MAX_GROUP_SIZE = 50;

    /** Members within this distance of the lowest-id online member stand together. */
    public static final int GROUP_RADIUS = 3_000;

    /** The horizontal range of a trade offer, a push and a pickup. */
    public static final int TRADE_REACH = 10_000;

    public static final int PUSH_REACH = 1_000;
    public static final int PICKUP_REACH = 1_000;
    public static final int MAX_PUSH = 200;

    /** The horizontal range of a use of a shared object. Its rules can demand less. */
    public static final int USE_REACH = 10_000;

    public static final int TRADE_TIMEOUT_MS = 10_000;

    /** The most offers that one avatar holds in escrow. */
    public static final int MAX_OPEN_OFFERS = 32;

    /** At this size an inventory refuses pickups and gifts; returned and granted items fit beyond it. */
    public static final int MAX_INVENTORY_SIZE = 256;

    /** At this size an inventory refuses grants too, since an avatar travels in one message. Returned items always fit. */
    public static final int MAX_GRANTED_INVENTORY_SIZE = 65_536;

    public static final int MAX_BLOCKED_COUNT = 256;

    public static final int MAX_CHAT_BYTES = 256;
    public static final int MAX_CUSTOM_BYTES = 256;

    /** An avatar without inputs for this long is logged out. */
    public static final int LOGOUT_TIMEOUT_MS = 60_000;

    private Limits() {}

    /** Throws {@link IllegalArgumentException} unless {@code value} lies in {@code min..max}. */
    public static void requireRange(String name, long value, long min, long max) {
        if (value < min || value > max) {
            throw new IllegalArgumentException("%s=%d must be in %d..%d".formatted(name, value, min, max));
        }
    }

    /** Returns whether a JavaScript number holds {@code value} exactly, as it must every integer of the client protocol. */
    public static boolean isSafeInteger(long value) {
        return value >= -Ids.MAX_ID && value <= Ids.MAX_ID;
    }

    /** Throws {@link IllegalArgumentException} unless {@link #isSafeInteger} holds for {@code value}. */
    public static void requireSafeInteger(String name, long value) {
        requireRange(name, value, -Ids.MAX_ID, Ids.MAX_ID);
    }
}
