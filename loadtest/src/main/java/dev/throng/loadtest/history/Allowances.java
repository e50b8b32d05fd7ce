package dev.throng.loadtest.history;

/**
 * The exemptions that a bot applies as it records, all for its own behaviour. It knows of no fault: only the checker's
 * {@code DeadlineExemptions} does.
 */
public final class Allowances {
    /** How long a client that was absent may take to catch up. */
    public static final long CATCH_UP_US = 1_000_000;

    /** A client that has tried to reconnect for as long as a login may take is no longer absent. */
    static final long MAX_RECONNECT_US = 5_000_000;

    /** A client that has had no frame for longer than this may be reset (P3). */
    static final long MAX_RESUME_US = 5_000_000;

    /** A client that has resumed reading may find a reset behind this much buffered data. */
    static final long SLOW_READER_RESET_US = 10_000_000;

    private Allowances() {}

    /** Returns by how much a bot whose own thread ran {@code lagUs} late extends the deadlines of its view. */
    static long getStallAllowanceUs(long lagUs) {
        return lagUs > 0 ? lagUs + Math.min(lagUs, Session.TICK_US) : 0;
    }
}
