package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.RegionArea;
import dev.throng.loadtest.history.HistoryRecord.ServerSample;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.telemetry.CpuAllocation;
import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.protocol.telemetry.Telemetry;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLongArray;
import org.jspecify.annotations.Nullable;

/** Records the history of one process. It is thread-safe, and deterministic when used from one thread. */
public final class HistoryRecorder implements AutoCloseable {
    final RunPlan plan;
    final Sampling sampling;
    final StrangerWeights strangerWeights = new StrangerWeights();
    final ProgressCounters counters = new ProgressCounters();
    private final Clock clock;
    private final long startNs;
    private final HistoryWriter writer;
    private final TelemetryLog telemetryLog = new TelemetryLog(this::append);
    private final StageRecorder botStages = new StageRecorder();
    private final Map<Long, SharedEntity> entities = new ConcurrentHashMap<>();

    /** A bit for each planned avatar that has had a session in this process. A latency probe tests a hundred. */
    private final AtomicLongArray sessionBits;

    private final AtomicInteger sessionCount = new AtomicInteger();
    private final AtomicInteger faultCount = new AtomicInteger();
    private final ViolationLog violationLog = new ViolationLog(this::append);

    /** Starts a history. {@code startNs} is the start of the scenario on {@code clock}, the clock of all due times. */
    public HistoryRecorder(Clock clock, long startNs, RunPlan plan, HistorySink sink) {
        this.clock = clock;
        this.startNs = startNs;
        this.plan = plan;
        sampling = Sampling.create(plan.avatarCount());
        sessionBits = new AtomicLongArray(plan.avatarCount() / Long.SIZE + 1);
        writer = new HistoryWriter(sink, this::getTimeUs);
        writer.append(new HistoryRecord.RunStarted(plan));
        writer.flush();
    }

    /** Records the wall-clock time of the scenario's start. Call it before any other method. */
    public void recordStart(Instant start) {
        append(new HistoryRecord.StartScheduled(start.toEpochMilli()));
        writer.flush();
    }

    /** Records that the scenario ends at {@code endNs}, which has not passed, instead of after its duration. */
    public void recordStop(long endNs) {
        append(new HistoryRecord.StopScheduled(toTimeUs(endNs)));
    }

    /** Records that the bots date their datagrams by the kernel's timestamps. */
    public void recordPolledSockets() {
        append(new HistoryRecord.SocketsPolled());
    }

    /** Records that a server exited by itself or did not return after a fault. */
    public void recordServerFailure(String message) {
        append(new HistoryRecord.ServerFailed(message));
    }

    /** Records that a fault could not be injected as its scenario lists it. */
    public void recordInjectionFailure(String message) {
        append(new HistoryRecord.InjectionFailed(message));
    }

    /** Makes the report list {@code names}, which are promises or other keys of {@code unchecked}, with {@code reason}. */
    public void recordMissingEvidence(List<String> names, String reason) {
        append(new HistoryRecord.EvidenceMissing(names, reason));
    }

    /** Returns the recorder of one login attempt. Call it on the bot's thread, directly before the login. */
    public BotRecorder startSession(Identity identity, String population, boolean slowReader, long loginDueNs) {
        int sessionId = sessionCount.incrementAndGet();
        append(new HistoryRecord.LoginStarted(sessionId, identity, population, slowReader, toTimeUs(loginDueNs)));
        long groupId = identity.party().groupId();
        boolean viewAudited = sampling.isViewAudited(plan.seed(), groupId != 0 ? groupId : identity.avatarId());
        if (!viewAudited) {
            append(new HistoryRecord.ViewUnaudited(identity.avatarId()));
        }
        return new BotRecorder(
                new Session(this, sessionId, identity.avatarId(), slowReader), viewAudited, toTimeUs(loginDueNs));
    }

    /** Records a fault directly before it is injected, and returns its identifier. */
    public int recordFaultStart(FaultKind kind, List<Integer> nodeIds) {
        int faultId = faultCount.incrementAndGet();
        append(new HistoryRecord.FaultStarted(faultId, kind, nodeIds));
        return faultId;
    }

    /** Records that the nodes of {@code faultId} were restarted, resumed or reconnected. */
    public void recordFaultEnd(int faultId) {
        append(new HistoryRecord.FaultEnded(faultId));
    }

    /** Records a node's status; {@code cpuSeconds} is the total of its current process. Call it about every second. */
    public void recordServerStatus(WorldStatus status, double cpuSeconds, long residentBytes) {
        if (status.node().hasZone()) {
            append(new HistoryRecord.NodeZone(
                    status.node().nodeId(), status.node().zone()));
        }
        Map<String, Long> totals = status.counters();
        append(new ServerSample(
                status.node().nodeId(),
                status.node().bootNonce(),
                status.node().capacity(),
                status.draining(),
                status.shards().stream()
                        .filter(shard -> !shard.home())
                        .map(shard -> new RegionArea(shard.shardId(), shard.area()))
                        .toList(),
                totals.getOrDefault(WorldStatus.REPARTITION_MOVES, 0L),
                totals.getOrDefault(WorldStatus.SPLITS, 0L),
                totals.getOrDefault(WorldStatus.MERGES, 0L),
                totals.getOrDefault(WorldStatus.TICK_OVERRUNS, 0L),
                totals.getOrDefault(WorldStatus.STATE_DIVERGENCES, 0L),
                status.maxTickMicros(),
                status.maxNeighbourSkewMicros(),
                status.recentChanges(),
                status.recentRefusals(),
                Math.round(cpuSeconds * 1000),
                residentBytes));
        append(new HistoryRecord.ReplicaSample(
                status.node().nodeId(),
                status.shards().stream()
                        .map(shard -> new HistoryRecord.ReplicaSet(
                                shard.shardId(), shard.memberNodeIds(), shard.healthyNodeIds()))
                        .toList()));
    }

    /** Records the status of a dedicated gateway: a server with no capacity for avatars. Call it about every second. */
    public void recordGatewayStatus(int gatewayId, long bootNonce, double cpuSeconds, long residentBytes) {
        long cpuMs = Math.round(cpuSeconds * 1000);
        append(new ServerSample(
                gatewayId,
                bootNonce,
                0,
                false,
                List.of(),
                0,
                0,
                0,
                0,
                0,
                0,
                0,
                List.of(),
                List.of(),
                cpuMs,
                residentBytes));
    }

    /** Records the session capacity of a server, or 0 if it takes no sessions. Call it about every second. */
    public void recordGatewayCapacity(int serverId, int sessionCapacity) {
        append(new HistoryRecord.GatewayCapacity(serverId, sessionCapacity));
    }

    /** Records the fields of {@link HistoryRecord.ServerFanOut}. Call it about every second. */
    public void recordServerFanOut(int serverId, long mirroredAvatarCount, long bytesAcrossZones) {
        append(new HistoryRecord.ServerFanOut(serverId, mirroredAvatarCount, bytesAcrossZones));
    }

    /** Records the CPUs of a server. Call it about every second. */
    public void recordServerCpus(int serverId, String peerAddress, CpuAllocation cpus) {
        append(new HistoryRecord.ServerCpus(serverId, peerAddress.replaceFirst(":\\d+$", ""), cpus));
    }

    /** Records the cumulative telemetry of a node or a dedicated gateway. Call it about every second. */
    public void recordTelemetry(int serverId, long bootNonce, Telemetry totals) {
        telemetryLog.recordReading("server " + serverId, bootNonce, totals);
    }

    /** Records the cumulative telemetry of this process. Call it about every second. */
    public void recordBotTelemetry(Telemetry totals) {
        telemetryLog.recordReading("bots " + plan.shardIndex(), 0, totals);
    }

    /** Returns the parent of the bot threads' recorders. */
    public StageRecorder getBotStages() {
        return botStages;
    }

    /** Returns the totals, and the latency samples since the previous call. */
    public Progress takeProgress(double cpuSeconds) {
        return counters.takeSummary(cpuSeconds);
    }

    /** Completes the history. Later records are ignored. */
    @Override
    public void close() {
        violationLog.flush();
        writer.close();
    }

    long getTimeUs() {
        return toTimeUs(clock.nanoTime());
    }

    long toTimeUs(long timeNs) {
        return (timeNs - startNs) / 1000;
    }

    void append(HistoryRecord record) {
        writer.append(record);
    }

    void appendBatched(HistoryRecord.VersionSeen version) {
        writer.appendBatched(version);
    }

    void reportViolation(Promise promise, String message) {
        counters.violationCount.increment();
        violationLog.addViolation(promise, message, getTimeUs());
    }

    SharedEntity getEntity(long entityId) {
        SharedEntity entity = entities.get(entityId);
        return entity != null ? entity : entities.computeIfAbsent(entityId, id -> new SharedEntity(this, id));
    }

    /** Returns whether every bot of a run with {@code avatarCount} avatars audits its whole view. */
    public static boolean auditsAllViews(int avatarCount) {
        return Sampling.create(avatarCount).auditedGroupInterval() == 1;
    }

    void addSession(Session session) {
        getEntity(session.avatarId).addSession(session);
        if (session.avatarId <= plan.avatarCount()) {
            sessionBits.updateAndGet((int) (session.avatarId / Long.SIZE), bits -> bits | 1L << session.avatarId);
        }
    }

    /** Returns whether {@link #findSession} finds one. */
    boolean hasSession(long avatarId) {
        return avatarId <= plan.avatarCount()
                ? (sessionBits.get((int) (avatarId / Long.SIZE)) & 1L << avatarId) != 0
                : findSession(avatarId) != null;
    }

    /** Returns the latest session of an avatar whose bot runs in this process. */
    @Nullable
    Session findSession(long avatarId) {
        SharedEntity entity = entities.get(avatarId);
        return entity == null ? null : entity.session;
    }
}
