package dev.throng.replication.raft;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.log.WriteAheadLog;
import dev.throng.replication.storage.Storage;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.random.RandomGenerator;

/** What the replicas of one node share. */
final class HostContext {
    final int nodeId;
    final String failureDomain;
    final Storage storage;
    final RandomGenerator random;
    final Directory directory;
    final ReplicationLimits limits;
    final FailureTimeouts timeouts;
    final WriteAheadLog wal;
    final Outbox outbox;
    final Map<Integer, RaftReplica> replicas = new LinkedHashMap<>();

    /** The earliest protocol time at which a replica needs a poll. */
    long replicaPollNs;

    private final Clock clock;
    private final long bootNonce;
    private final boolean zoned;
    private final Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    private long clockNs;
    private long nowNs;
    private long recentStallNs;
    private long wakeUpNs = Long.MAX_VALUE;
    private long nextSnapshotPartNs;
    private long lastRepairNs;
    private boolean checkpointing;

    /** See {@link RaftHost#setDiskCopied}. */
    boolean diskCopied;

    HostContext(
            NodeEnvironment environment,
            NodeDescriptor node,
            Directory directory,
            Storage storage,
            ReplicationLimits limits,
            Duration failureTimeout) {
        this.nodeId = environment.nodeId();
        this.random = environment.random();
        this.clock = environment.clock();
        this.bootNonce = node.bootNonce();
        this.failureDomain = node.failureDomain();
        this.zoned = node.hasZone();
        this.storage = storage;
        this.directory = directory;
        this.limits = limits;
        this.timeouts = new FailureTimeouts(failureTimeout.toNanos());
        this.wal = new WriteAheadLog(storage, limits, random, environment.clock(), environment.stages());
        this.outbox = new Outbox(environment.transport(), failureDomain);
        this.clockNs = clock.nanoTime();
    }

    /** Advances protocol time, which starts at 0 and omits the stalls of this node. */
    void advanceTime() {
        long previousNs = clockNs;
        clockNs = clock.nanoTime();
        long stepNs = Math.clamp(clockNs - previousNs, 0, Timing.MAX_CLOCK_STEP_NS);
        nowNs += stepNs;
        // Running time is subtracted from the stalls, so only a long one or several in a row reach the limit.
        recentStallNs = Math.max(0, recentStallNs + (clockNs - previousNs) - 2 * stepNs);
        if (recentStallNs >= Timing.MAX_LEADER_STALL_NS) {
            recentStallNs = 0;
            replicas.values().stream().filter(RaftReplica::isLeader).forEach(RaftReplica::resignLeadership);
        }
    }

    long getNowNs() {
        return nowNs;
    }

    /** Returns the node's clock, stalls included. */
    long getClockNs() {
        return clockNs;
    }

    /** Returns whether protocol time has reached {@code deadlineNs}, and otherwise requests a poll of the current replica. */
    boolean isDue(long deadlineNs) {
        if (nowNs < deadlineNs) {
            wakeUpNs = Math.min(wakeUpNs, deadlineNs);
        }
        return nowNs >= deadlineNs;
    }

    /** Returns the earliest requested poll, and forgets the requests. */
    long takeWakeUpTime() {
        long requestedNs = wakeUpNs;
        wakeUpNs = Long.MAX_VALUE;
        return requestedNs;
    }

    long toClockTime(long protocolTimeNs) {
        return clockNs + protocolTimeNs - nowNs;
    }

    /** Returns a value that no other run of the process draws, even from an equally seeded random source. */
    long drawNonce() {
        return (random.nextLong() ^ bootNonce) | 1;
    }

    boolean tryAcquireSnapshotPermit() {
        boolean due = isDue(nextSnapshotPartNs);
        if (due) {
            nextSnapshotPartNs = nowNs + Timing.SNAPSHOT_PART_INTERVAL_NS;
        }
        return due;
    }

    /**
     * Returns when a shard may start its next repair. In a cluster with zones the intervals are random, since all leaders notice a
     * zone's loss together, and would otherwise send their snapshots together.
     */
    long reserveRepairTime() {
        lastRepairNs =
                Math.max(lastRepairNs, nowNs) + (zoned ? random.nextLong(2 * Timing.MEAN_REPAIR_INTERVAL_NS) : 0);
        return lastRepairNs;
    }

    /** Admits one periodic checkpoint at a time, so that no tick pays for several snapshots. */
    boolean tryAcquireCheckpointPermit() {
        boolean available = !checkpointing;
        checkpointing = true;
        return available;
    }

    void releaseCheckpointPermit() {
        checkpointing = false;
    }

    boolean isDiskSlow() {
        return wal.getSyncLatencyNs(clockNs) >= timeouts.getSlowSyncNs();
    }

    boolean isDraining(int otherNodeId) {
        Advertisement.Node node = directory.findNode(otherNodeId);
        return node != null && node.draining();
    }

    boolean isLeaving(int otherNodeId) {
        Advertisement.Node node = directory.findNode(otherNodeId);
        return node != null && node.state().isLeaving();
    }

    void countEvent(Counter counter) {
        counters.merge(counter, 1L, Long::sum);
    }

    long getCount(Counter counter) {
        return counters.getOrDefault(counter, 0L);
    }
}
