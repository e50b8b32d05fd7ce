package dev.throng.protocol.client;

/** The constants of the view frame format, which {@code docs/view-protocol.md} specifies. */
public final class ViewFormat {
    public static final int VERSION = 1;
    /** The first byte of a view frame. */
    public static final int MESSAGE_TYPE = 0;
    /** The age of a frame that says nothing about the freshness of the first tier. */
    public static final int UNKNOWN_AGE = 255;

    /** List 0 holds the first tier, with the own avatar at index 0; the other lists hold the second tier. */
    public static final int FIRST_TIER_LIST = 0;

    public static final int SECOND_TIER_LIST_COUNT = 9;

    // Commands.
    public static final int START = 1;
    public static final int ENTER = 2;
    public static final int LEAVE = 3;
    public static final int PROMOTE = 4;
    public static final int DEMOTE = 5;
    public static final int MARK_STALE = 6;
    public static final int MARK_FRESH = 7;
    public static final int UPDATE = 8;
    public static final int CROWD = 9;
    public static final int END_RESUME = 10;

    // The first byte of an entry of an UPDATE command, in both tiers.
    public static final int UNCHANGED = 0x00;

    // The first byte of an entry in the first tier.
    public static final int EVENT = 0x01;
    public static final int STATE = 0x02;
    public static final int RUN = 0x03;
    public static final int LONG_STEP = 0x40;
    public static final int SHORT_STEP = 0x80;

    // The first byte of an entry in the second tier.
    public static final int SNAPSHOT = 0x04;
    public static final int SAMPLE = 0x80;
    public static final int SAMPLE_WITH_Z = 0xC0;

    /** A sample carries this many low bits of the version, and of x and y. */
    public static final int SAMPLE_VERSION_BITS = 6;

    public static final int SAMPLE_POSITION_BITS = 12;

    /** A sample with z carries this many low bits of the version and of z. */
    public static final int Z_SAMPLE_VERSION_BITS = 4;

    public static final int SAMPLE_Z_BITS = 10;

    private ViewFormat() {}

    /** Returns the low {@code bitCount} bits of {@code value} as a two's complement number. */
    public static int extendSign(int value, int bitCount) {
        return value << (Integer.SIZE - bitCount) >> (Integer.SIZE - bitCount);
    }
}
