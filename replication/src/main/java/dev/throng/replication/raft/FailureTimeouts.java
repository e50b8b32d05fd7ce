package dev.throng.replication.raft;

/**
 * The timeouts that detect a failed node. They grow while this node's own polls are late, since an election among starved nodes only
 * adds work. A punctual majority still replaces a leader in the configured time. See journal/starved-nodes.md.
 */
final class FailureTimeouts {
    /** One stall adds at most this much, so only repeated ones exceed it. */
    private static final long MAX_EXTENSION_PER_STALL_NS = Timing.LATENESS_WEIGHT * Timing.MAX_LATENESS_NS;

    private final long configuredNs;

    /** A leaky bucket, which late polls fill and punctual time drains. */
    private long extensionNs;

    /** @param configuredNs the silence of a leader after which the first-ranked follower starts a pre-vote */
    FailureTimeouts(long configuredNs) {
        this.configuredNs = configuredNs;
    }

    /** Takes a call of the world thread, {@code elapsedNs} after the previous one and {@code overdueNs} after its poll was due. */
    void recordCall(long elapsedNs, long overdueNs) {
        long latenessNs = overdueNs >= Timing.MIN_LATENESS_NS ? overdueNs : 0;
        extensionNs = Math.min(
                Math.max(0, extensionNs - (elapsedNs - latenessNs))
                        + Timing.LATENESS_WEIGHT * Math.min(latenessNs, Timing.MAX_LATENESS_NS),
                MAX_EXTENSION_PER_STALL_NS + Timing.MAX_STARVATION_EXTENSION_NS);
    }

    boolean isLate() {
        return extensionNs > 0;
    }

    long getConfiguredNs() {
        return configuredNs;
    }

    /** Returns by how much this node postpones its own campaigns. */
    long getExtensionNs() {
        return extensionNs;
    }

    /** Returns the part of the extension that repeated stalls have caused. Only that may delay another node's campaign. */
    long getStarvationExtensionNs() {
        return Math.max(0, extensionNs - MAX_EXTENSION_PER_STALL_NS);
    }

    /** A follower that has heard its leader within this time, plus {@link #getStarvationExtensionNs}, denies pre-votes. */
    long getLeaderContactNs() {
        return configuredNs - Timing.HEARTBEAT_INTERVAL_NS;
    }

    /** A candidate waits for the fsync in progress and for that of its vote, so a slower disk cannot win before the timeout. */
    long getSlowSyncNs() {
        return getBoundedElectionNs() / 2;
    }

    /** A leader without responses from a quorum steps down. A response may wait one interval for a shared batch. */
    long getQuorumNs() {
        return getBoundedElectionNs() + Timing.HEARTBEAT_INTERVAL_NS;
    }

    /** The restart rule limits how long a leader may lack a quorum. */
    private long getBoundedElectionNs() {
        return Math.min(configuredNs + extensionNs, Timing.MAX_ELECTION_TIMEOUT_NS);
    }
}
