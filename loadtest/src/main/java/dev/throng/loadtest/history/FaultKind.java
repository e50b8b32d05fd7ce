package dev.throng.loadtest.history;

/** An injected fault. The ordinal is the value on disk: append only. */
public enum FaultKind {
    KILL,
    WIPE,
    ROLLBACK,
    POWER_CUT,
    PAUSE,
    PARTITION,
    PARTITION_ONE_WAY,
    CLOCK_SKEW,
    /** The listed servers cannot reach each other. The list names both ends, also if one is a gateway. */
    CUT_LINK,
    SLOW_CPU,
    SLOW_NETWORK,
    /** An operation that clients must not notice. Like {@code RESTART} and {@code CLOCK_SKEW}, it exempts nothing. */
    DRAIN,
    RESTART,
    /** Some links or messages of the servers are lost or delayed, so they may keep working. Only the simulator injects it. */
    PARTIAL_PARTITION
}
