package dev.throng.protocol.client;

/** The constants of the view frame format, which {@code docs/view-protocol.md} specifies. */
public final class ViewFormat {
    public static final int VERSION = 2;
    /** The first byte of a view frame. */
    public static final int MESSAGE_TYPE = 0;
    /** The age of a frame that says nothing about the freshness of the first tier. */
    public static final int UNKNOWN_AGE = 255;

    /** List 0 holds the first tier, with the own avatar at index 0; the other lists hold the second tier. */
    public static final int FIRST_TIER_LIST = 0;

    public static final int SECOND_TIER_LIST_COUNT = 9;

    /** A command's first byte has the command in this many low bits, and a list above them. */
    public static final int COMMAND_BITS = 4;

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

    // The headers of a first-tier entry, other than those of a step.
    public static final int UNCHANGED = 0;
    public static final int EVENT = 1;
    public static final int STATE = 2;
    public static final int RUN = 3;
    public static final int SKIP = 4;
    public static final int MIN_STEP_HEADER = 8;

    /** After {@link #SKIP}, this many bits count the further unchanged entries. */
    public static final int SKIP_BITS = 6;

    /** A second-tier entry starts with a gap in versions: a set bit for this one, or a clear bit and {@link #GAP_BITS} bits. */
    public static final int DEFAULT_GAP = 8;

    public static final int GAP_BITS = 4;
    public static final int MAX_GAP = 14;

    /** In the field of a gap, announces a snapshot. */
    public static final int SNAPSHOT = 15;

    public static final int POSITION_WIDTH_BITS = 5;

    private ViewFormat() {}
}
