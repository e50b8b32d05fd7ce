package dev.throng.replication.raft;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Transport;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.log.WriteAheadLog;
import dev.throng.replication.storage.Storage;
import java.time.Duration;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** What the replicas of one node share. {@link #lock} guards it. */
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
    final HostLock lock = new HostLock();
    final Map<Integer, RaftReplica> replicas = new LinkedHashMap<>();

    /** The earliest protocol time at which a replica needs a poll. */
    long replicaPollNs;

    /** The clock time of the latest heartbeat. */
    long heartbeatClockNs;

    /** The clock time that the latest poll has returned. */
    long pollDueClockNs;

    private final Clock clock;
    private final Transport transport;
    private final long bootNonce;
    private final boolean zoned;
    private final Map<Counter, Long> counters = new EnumMap<>(Counter.class);
    private long clockNs;
    private long nowNs;
    /** The values of {@link #clockNs} and {@link #nowNs} at the latest {@link #advanceTime}. */
    private long advancedClockNs;

    private long advancedNowNs;
    /** The clock time until which the I/O thread acts for the world thread. */
    private volatile long progressExpiryNs = Long.MIN_VALUE;

    /** The clock time until which it still sends heartbeats. */
    private volatile long heartbeatExpiryNs = Long.MIN_VALUE;

    private long catchUpEndNs;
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
        // Both threads draw from it, while the environment's belongs to the world thread.
        this.random = new SplittableRandom(environment.random().nextLong());
        this.transport = environment.transport();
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
        this.advancedClockNs = clockNs;
        this.heartbeatClockNs = clockNs;
        this.pollDueClockNs = clockNs;
    }

    /** Advances protocol time, which starts at 0 and omits the stalls of the world thread. Only that thread calls it. */
    void advanceTime() {
        previewTime();
        timeouts.recordCall(clockNs - advancedClockNs, clockNs - Math.max(pollDueClockNs, advancedClockNs));
        // Running time is subtracted from the stalls, so only a long one or several in a row reach the limit.
        recentStallNs = Math.max(0, recentStallNs + (clockNs - advancedClockNs) - 2 * (nowNs - advancedNowNs));
        advancedClockNs = clockNs;
        advancedNowNs = nowNs;
        if (recentStallNs >= Timing.MAX_LEADER_STALL_NS) {
            recentStallNs = 0;
            replicas.values().stream().filter(RaftReplica::isLeader).forEach(RaftReplica::resignLeadership);
        }
    }

    /** Sets the time that {@link #advanceTime} would set now, without ending the world thread's stall. */
    void previewTime() {
        clockNs = clock.nanoTime();
        nowNs = advancedNowNs + Math.clamp(clockNs - advancedClockNs, 0, Timing.MAX_CLOCK_STEP_NS);
    }

    /** It needs no lock. */
    long readClock() {
        return clock.nanoTime();
    }

    void recordWorldProgress() {
        progressExpiryNs =
                Math.min(clock.nanoTime() + Timing.PROGRESS_TIMEOUT_NS, advancedClockNs + Timing.POLL_TIMEOUT_NS);
        heartbeatExpiryNs = progressExpiryNs + timeouts.getStarvationExtensionNs();
    }

    /** It needs no lock. */
    boolean isWorldProgressing(long clockTimeNs) {
        return clockTimeNs < progressExpiryNs;
    }

    /** Returns whether the world thread has been silent for too long even for a starved node. It needs no lock. */
    boolean isWorldHung(long clockTimeNs) {
        return clockTimeNs >= heartbeatExpiryNs;
    }

    /** Runs a state machine's work without the lock, after starting the writes and messages that would otherwise wait for it. */
    void runStateMachine(Runnable work) {
        wal.flushRecords();
        outbox.flushBatches(false);
        lock.runUnlocked(() -> {
            transport.flush();
            work.run();
        });
        recordWorldProgress();
    }

    /** Lets the batches leave before the world thread's other work. Call it without the lock, which the I/O thread then needs. */
    void flushTransport() {
        transport.flush();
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

    boolean isZoned() {
        return zoned;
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

    /** Returns the clock time of the next write or completion that no event announces. */
    long getStorageDueNs() {
        return Math.min(wal.getWriteDueNs(), storage.getNextCompletionNs());
    }

    /** Reports that some replica has far more to apply than a follower postpones, as after the node's return. */
    void recordCatchUp() {
        catchUpEndNs = nowNs + Timing.CATCH_UP_SETTLING_NS;
    }

    /** Returns whether a shard's players would wait for this node if it took the leadership now. */
    boolean isSlow() {
        return isDiskSlow() || nowNs < catchUpEndNs;
    }

    /** Returns whether the world thread's current call has had its time for followers' entries. */
    boolean isCatchUpSliceOver() {
        return clock.nanoTime() - advancedClockNs >= Timing.CATCH_UP_SLICE_NS;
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
