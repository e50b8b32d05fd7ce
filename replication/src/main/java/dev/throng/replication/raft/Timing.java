package dev.throng.replication.raft;

import static dev.throng.protocol.game.Limits.requireRange;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import dev.throng.replication.ShardHosts;

/** The protocol's fixed intervals and timeouts. {@link FailureTimeouts} has the configurable ones. */
final class Timing {
    static final long HEARTBEAT_INTERVAL_NS = MILLISECONDS.toNanos(50);

    /** A heartbeat skips a follower that was sent an append within this time. */
    static final long MIN_HEARTBEAT_GAP_NS = MILLISECONDS.toNanos(20);

    /** The I/O thread sends a heartbeat that the world thread has not sent this long after its time. */
    static final long LATE_HEARTBEAT_DELAY_NS = MILLISECONDS.toNanos(15);

    /**
     * The I/O thread acts for a world thread that has polled or applied an entry within this time. A hung one is replaced after this time
     * and the election timeout.
     */
    static final long PROGRESS_TIMEOUT_NS = MILLISECONDS.toNanos(150);

    /**
     * The I/O thread stops after one poll has lasted this long, since only a poll checks a leader's quorum and stalls. With the longest
     * quorum timeout, it fits between {@link #MAX_LEADER_STALL_NS} and {@link #RECOVERY_GRACE_NS}.
     */
    static final long POLL_TIMEOUT_NS = MILLISECONDS.toNanos(350);

    /**
     * A follower applies entries after the first heartbeat that is this long after it last caught up, so that the entries
     * of three ticks share their cache misses. See journal/tick-schedule.md.
     */
    static final long FOLLOWER_APPLY_INTERVAL_NS = MILLISECONDS.toNanos(110);

    /** After this much of a poll, each follower that is behind applies only one entry, so that a tick or a commit waits for little. */
    static final long CATCH_UP_SLICE_NS = MILLISECONDS.toNanos(2);

    /** A node is given no leadership for this long after one of its replicas was far behind. */
    static final long CATCH_UP_SETTLING_NS = SECONDS.toNanos(1);

    /** A punctual world thread's own work delays a poll by less than this. */
    static final long MIN_LATENESS_NS = MILLISECONDS.toNanos(20);

    /** A later poll counts only this much. */
    static final long MAX_LATENESS_NS = MILLISECONDS.toNanos(50);

    /** Lateness extends the {@link FailureTimeouts} by this multiple, so they grow on a node that is late for a ninth of the time. */
    static final int LATENESS_WEIGHT = 8;

    /** A starved node waits this much longer for a leader, and its I/O thread sends heartbeats for this much longer. */
    static final long MAX_STARVATION_EXTENSION_NS = SECONDS.toNanos(1);

    static final long RANK_DELAY_NS = MILLISECONDS.toNanos(20);

    /** The longest time by which a slow disk's latency adds to the rank delay. */
    static final long MAX_SLOW_DISK_DELAY_NS = MILLISECONDS.toNanos(500);

    /** The extra time that the members of a new shard have to create their replicas. */
    static final long CREATION_GRACE_NS = SECONDS.toNanos(1);

    /** How long restarted replicas wait for the other members before they elect without them. */
    static final long RECOVERY_GRACE_NS = SECONDS.toNanos(5);

    /** The longest time for which a leadership transfer refuses proposals. */
    static final long TRANSFER_TIMEOUT_NS = MILLISECONDS.toNanos(50);

    static final long TRANSFER_RETRY_NS = MILLISECONDS.toNanos(500);

    /** A replica that has stored nothing that it lacks for this long is not healthy. */
    static final long MAX_HEALTHY_STALL_NS = SECONDS.toNanos(2);

    static final long REPLACEMENT_TIMEOUT_NS = SECONDS.toNanos(20);
    static final long LEARNER_TIMEOUT_NS = SECONDS.toNanos(5);

    /** Between the repairs that one node starts in a cluster with zones. See journal/zones.md. */
    static final long MEAN_REPAIR_INTERVAL_NS = SECONDS.toNanos(1);

    /** A leader compares the nodes' replica counts after once to twice this interval. */
    static final long LEVELLING_INTERVAL_NS = SECONDS.toNanos(2);

    /** The gap between two snapshot parts that one node sends. */
    static final long SNAPSHOT_PART_INTERVAL_NS = MILLISECONDS.toNanos(4);

    static final long SNAPSHOT_RETRY_NS = MILLISECONDS.toNanos(200);
    static final long SNAPSHOT_TIMEOUT_NS = SECONDS.toNanos(3);

    /** A longer gap between calls is a stall of this node, and does not count as the silence of another. */
    static final long MAX_CLOCK_STEP_NS = MILLISECONDS.toNanos(60);

    /**
     * A leader that stalls this long resigns. Otherwise it could outlast {@link #RECOVERY_GRACE_NS}, and then commit with
     * the acknowledgement of a replica that was rolled back and has joined a recovery election.
     */
    static final long MAX_LEADER_STALL_NS = RECOVERY_GRACE_NS - SECONDS.toNanos(1);

    /** The greatest configured election timeout. Lateness extends a leader's own timeouts no further. */
    static final long MAX_ELECTION_TIMEOUT_NS = MILLISECONDS.toNanos(ShardHosts.MAX_FAILURE_TIMEOUT_MS);

    static {
        long minElectionNs = MILLISECONDS.toNanos(ShardHosts.DEFAULT_FAILURE_TIMEOUT_MS);
        long maxQuorumNs = MAX_ELECTION_TIMEOUT_NS + HEARTBEAT_INTERVAL_NS;
        // A follower hears a leader whose world thread is late before it grants pre-votes.
        requireRange(
                "longest heartbeat gap",
                HEARTBEAT_INTERVAL_NS + Math.max(MIN_HEARTBEAT_GAP_NS, LATE_HEARTBEAT_DELAY_NS),
                0,
                minElectionNs - HEARTBEAT_INTERVAL_NS);
        // A punctual poll is no stall, and a single stall causes no election.
        requireRange("MAX_CLOCK_STEP_NS", MAX_CLOCK_STEP_NS, HEARTBEAT_INTERVAL_NS, minElectionNs / 2);
        requireRange("PROGRESS_TIMEOUT_NS", PROGRESS_TIMEOUT_NS, MAX_CLOCK_STEP_NS, POLL_TIMEOUT_NS);
        requireRange("TRANSFER_TIMEOUT_NS", TRANSFER_TIMEOUT_NS, 0, minElectionNs);
        // The restart rule: a leader without a quorum resigns before restarted replicas elect without it.
        requireRange(
                "longest leadership without a quorum",
                MAX_LEADER_STALL_NS + POLL_TIMEOUT_NS + maxQuorumNs,
                0,
                RECOVERY_GRACE_NS);
        requireRange("MAX_HEALTHY_STALL_NS", MAX_HEALTHY_STALL_NS, maxQuorumNs, REPLACEMENT_TIMEOUT_NS);
        requireRange("SNAPSHOT_TIMEOUT_NS", SNAPSHOT_TIMEOUT_NS, SNAPSHOT_RETRY_NS, LEARNER_TIMEOUT_NS);
    }

    private Timing() {}
}
