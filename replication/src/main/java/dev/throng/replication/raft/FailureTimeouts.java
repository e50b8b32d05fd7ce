package dev.throng.replication.raft;


/**
 * The timeouts that detect a failed node. They grow while this node's own polls are late, since the peers' messages then wait here
 * too, and an election would only add work. A punctual follower still replaces a leader in the configured time. See
 * journal/starved-nodes.md.
 */
final class FailureTimeouts {
    private final long configuredNs;

    /** The lateness beyond {@link Timing#MIN_LATENESS_NS}, as a decaying maximum. */
    private long latenessNs;

    /** @param configuredNs the silence of a leader after which the first-ranked follower starts a pre-vote */
    FailureTimeouts(long configuredNs) {
        this.configuredNs = configuredNs;
    }

    /** Takes a call of the world thread, {@code elapsedNs} after the previous one and {@code overdueNs} after its poll was due. */
    void recordCall(long elapsedNs, long overdueNs) {
        latenessNs = Math.max(
                latenessNs - elapsedNs / Timing.LATENESS_DECAY_DIVISOR,
                Math.clamp(overdueNs - Timing.MIN_LATENESS_NS, 0, Timing.MAX_ELECTION_TIMEOUT_NS / Timing.ROUND_TRIP_HOP_COUNT));
    }

    boolean isLate() {
        return latenessNs > 0;
    }

    long getConfiguredNs() {
        return configuredNs;
    }

    /** Returns what lateness adds to the configured timeout. The sum stays within the range that the restart rule allows. */
    long getExtensionNs() {
        return Math.min(Timing.ROUND_TRIP_HOP_COUNT * latenessNs, Timing.MAX_ELECTION_TIMEOUT_NS - configuredNs);
    }

    /** A follower that has heard its leader within this time denies pre-votes. */
    long getLeaderContactNs() {
        return configuredNs - Timing.HEARTBEAT_INTERVAL_NS;
    }

    /** A candidate waits for the fsync in progress and for that of its vote, so a slower disk cannot win before the timeout. */
    long getSlowSyncNs() {
        return (configuredNs + getExtensionNs()) / 2;
    }

    /** A leader without responses from a quorum steps down. A response may wait one interval for a shared batch. */
    long getQuorumNs() {
        return configuredNs + getExtensionNs() + Timing.HEARTBEAT_INTERVAL_NS;
    }
}
