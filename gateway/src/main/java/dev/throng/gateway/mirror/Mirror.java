package dev.throng.gateway.mirror;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.RegionFrame;
import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.RunningClock;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.protocol.telemetry.StageRecorder;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's copy of the entities that its sessions can see. One thread writes it: a frame passes from its {@link Subscription}
 * through the {@link MirrorWriter} into the {@link EntityTable}. Session threads read it without a lock, through the methods that
 * say so, and ask for more through a {@link DemandCollector}. Neither side ever waits for the other.
 */
public final class Mirror {
    /** A time before any other, from which differences do not overflow. */
    public static final long NEVER_MS = Long.MIN_VALUE / 2;

    private static final int INDEX_INTERVAL_TICKS = 4;

    /** The index is built this long after a tick, when most frames have been sent and before inputs leave. */
    private static final long INDEX_PHASE_NS = TimeUnit.MILLISECONDS.toNanos(36);

    /** Lets the keyframes of one new area share an index. */
    private static final long KEYFRAME_INDEX_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(20);

    private static final long SWEEP_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** Any thread may read it. */
    public final EntityTable table = new EntityTable();

    /** Any thread may read it. */
    public final LogoutTable logouts;

    /** Any thread may read it. */
    public final ProgressLog progressLog = new ProgressLog();

    final Counters counters;
    final RunningClock runningClock;
    final MirrorWriter writer;

    private final NodeEnvironment environment;
    private final Directory directory;
    private final Runnable wakeWriter;
    private final long originNs;
    private final RegionTable regions = new RegionTable();
    private final Queue<Demand> demands = new ConcurrentLinkedQueue<>();
    private final List<DemandCollector> readers = new CopyOnWriteArrayList<>();
    private final HandleAllocator allocator = new HandleAllocator();
    private final AtomicLong repairCount = new AtomicLong();
    private final Subscriptions subscriptions;
    private final AreaPlanner planner;
    private final IndexBuilder indexBuilder = new IndexBuilder();
    private volatile SpatialIndex index = IndexBuilder.buildIndex(new long[0]);
    private long keyframeCount;
    private long tickTimeNs;
    private long indexDueNs;
    private long sweepDueNs;

    /** Any thread may run {@code wakeWriter}, which makes the mirror's thread call {@link #poll}. */
    public Mirror(NodeEnvironment environment, Directory directory, Counters counters, Runnable wakeWriter) {
        this.environment = environment;
        this.directory = directory;
        this.counters = counters;
        this.wakeWriter = wakeWriter;
        originNs = nanoTime();
        indexDueNs = originNs;
        sweepDueNs = originNs;
        runningClock = new RunningClock(environment.clock());
        logouts = new LogoutTable(regions);
        writer = new MirrorWriter(table, logouts, allocator, regions, runningClock, counters);
        subscriptions = new Subscriptions(environment, directory, this);
        planner = new AreaPlanner(directory, subscriptions);
    }

    /** Registers a session thread. The mirror's thread runs {@code wakeReader} after each change. Any thread may call it. */
    public DemandCollector addReader(Runnable wakeReader) {
        var reader = new DemandCollector(this, wakeReader);
        readers.add(reader);
        return reader;
    }

    /** Returns the milliseconds since the mirror was created, stalls included since staleness counts them. Any thread may call it. */
    public long getNowMs() {
        return toMs(nanoTime());
    }

    /** Converts a time of {@link #getNowMs} to the gateway's clock. Any thread may call it. */
    public long toNs(long timeMs) {
        return originNs + TimeUnit.MILLISECONDS.toNanos(Math.max(0, timeMs));
    }

    /** Any thread may call it. */
    public SpatialIndex getIndex() {
        return index;
    }

    /** Returns the subscribed regions. Any thread may call it. */
    public List<RegionMirror> getRegions() {
        return regions.getAll();
    }

    /** Returns whether the next {@link #getIndex} has everything around a {@link PackedPosition}. Any thread may call it. */
    public boolean isCovered(long position) {
        return planner.isCovered(position);
    }

    /** Returns when the frame of the entity's latest version was committed, or {@link #NEVER_MS} if that is not certain. Any thread may call it. */
    public long findCommitTimeMs(EntitySnapshot entity) {
        FrameRing ring = findRing(entity.base.regionId);
        RegionFrame frame = ring == null || ring.layoutId != entity.base.layoutId
                ? null
                : ring.findFrame(entity.findFrameNumber(ring));
        return frame == null || !frame.live ? NEVER_MS : toMs(frame.publishTimeNs);
    }

    /** Returns a number that grows after each change of a filter and each fetch of old frames. Any thread may call it. */
    public long getRepairCount() {
        return repairCount.get();
    }

    /** Returns the epoch for {@link DemandCollector#setEpoch}. Any thread may call it. */
    public long getEpoch() {
        return allocator.getEpoch();
    }

    /** An unknown region is taken to tick with the others. */
    public RegionClock findClock(int regionId) {
        Subscription subscription = subscriptions.find(regionId);
        return subscription != null && subscription.isOpen()
                ? subscription.getClock()
                : RegionClock.ofUnknownLeader(tickTimeNs);
    }

    /** Returns {@link RegionClock#tickTimeNs} of the region that was heard last. */
    public long getTickTimeNs() {
        return tickTimeNs;
    }

    public void onStreamMessage(int senderNodeId, byte[] message) {
        counters.add(Counter.STREAM_BYTES, message.length);
        subscriptions.replies.addReply(new ReplyQueue.Received(senderNodeId, StreamReply.CODEC.decode(message)));
    }

    /** Takes an advertisement that the directory has accepted. */
    public void onAdvertisement(Advertisement.Shard shard) {
        Subscription subscription = subscriptions.find(shard.shardId());
        if (subscription != null) {
            subscription.setTerm(shard.term());
        }
        planner.planRegion(shard);
    }

    /** The answer may be older than the mirror, so it only adds to a filter; versions decide. */
    public void onLocated(WorldNotice.Located located) {
        subscriptions.demandEntity(located.avatarId(), located.regionId(), runningClock.nanoTime());
    }

    /** Asks for a logout that the mirror has not seen. */
    public void onLoggedOut(WorldNotice.LoggedOut logout) {
        long runningNs = runningClock.nanoTime();
        if (logouts.addReport(logout, getNowMs(), runningNs)) {
            subscriptions.demandEntity(logout.avatarId(), logout.regionId(), runningNs);
        }
    }

    /** Does the work that is due, and returns when to call again. */
    public long poll() {
        boolean repliesWaiting = subscriptions.replies.handleSlice();
        long nowNs = nanoTime();
        long runningNs = runningClock.nanoTime();
        for (Demand demand; (demand = demands.poll()) != null; ) {
            applyDemand(demand, runningNs);
        }
        if (indexBuilder.isBuilding()) {
            continueIndex();
        } else if (nowNs >= indexDueNs) {
            startIndex(nowNs, runningNs);
        }
        return Math.min(repliesWaiting || indexBuilder.isBuilding() ? nowNs : indexDueNs, subscriptions.poll(nowNs));
    }

    /** Returns the recorder of the mirror's thread. */
    public StageRecorder getStages() {
        return environment.stages();
    }

    /** Any thread may call it. */
    public long nanoTime() {
        return environment.clock().nanoTime();
    }

    public long toMs(long timeNs) {
        return Math.floorDiv(timeNs - originNs, 1_000_000);
    }

    @Nullable
    FrameRing findRing(int regionId) {
        RegionMirror region = regions.find(regionId);
        return region == null ? null : region.ring;
    }

    @Nullable
    RegionMirror findRegion(int regionId) {
        return regions.find(regionId);
    }

    boolean isSubscribed(int regionId) {
        return regions.contains(regionId);
    }

    void submitDemand(Demand demand, boolean urgent) {
        demands.add(demand);
        if (urgent) {
            wakeWriter.run();
        }
    }

    RegionMirror addRegion(int regionId) {
        var region = new RegionMirror(regionId);
        regions.add(region);
        counters.increment(Counter.STREAM_SUBSCRIPTIONS);
        return region;
    }

    void removeRegion(RegionMirror region) {
        regions.remove(region);
        writer.removeRegion(region);
        counters.add(Counter.STREAM_SUBSCRIPTIONS, -1);
    }

    /** Schedules an early index, since a viewer can be waiting for what the mirror has just got. */
    void onAreaLoaded() {
        keyframeCount++;
        indexDueNs = Math.min(indexDueNs, nanoTime() + KEYFRAME_INDEX_DELAY_NS);
    }

    void onProgress(RegionMirror region, long regionTickTimeNs) {
        tickTimeNs = regionTickTimeNs;
        progressLog.appendRegion(region);
        readers.forEach(DemandCollector::wakeReader);
    }

    void onRepair() {
        repairCount.incrementAndGet();
        readers.forEach(DemandCollector::wakeReader);
    }

    private void applyDemand(Demand demand, long runningNs) {
        planner.addViewers(demand.viewerCells, runningNs);
        demand.entityIdsByRegionId.forEachInt((regionId, entityIds) ->
                entityIds.forEachLong(entityId -> subscriptions.demandEntity(entityId, regionId, runningNs)));
        demand.historyRegionIds.forEachInt(regionId -> {
            if (subscriptions.find(regionId) instanceof Subscription subscription) {
                subscription.filters.requestHistory();
            }
        });
        demand.nearbyAvatarIdsByTile.forEachInt(
                (tile, avatarIds) -> planner.demandNearbyAvatars(tile, avatarIds, runningNs));
        demand.regionIds.forEachInt(regionId -> subscriptions.demandRegion(regionId, runningNs));
        for (StreamRequest.Fetch fetch : demand.fetchesByRegionId.values()) {
            Subscription subscription = subscriptions.find(fetch.regionId());
            if (subscription != null) {
                subscription.fetchFrames(fetch);
            }
        }
        demand.requests.forEach(request -> request.sendToLeader(environment.transport(), directory));
        GatewayRequest.Locate.sendToHomes(demand.absentAvatarIds, environment.transport(), directory);
    }

    private void startIndex(long nowNs, long runningNs) {
        if (nowNs >= sweepDueNs) {
            sweepDueNs = nowNs + SWEEP_INTERVAL_NS;
            sweep(runningNs);
        }
        indexBuilder.startIndex(new IndexBuilder.Input(
                writer.copyPositions(planner::isInViewerCells),
                writer.copyCrowd(),
                keyframeCount,
                index.keyframeCount != keyframeCount));
        writer.forEachUncoveredArrival(departure -> planner.demandUncoveredArrival(departure, runningNs));
        planner.prepareCoverage();
        indexDueNs = TickPhase.findNextTimeNs(
                tickTimeNs + INDEX_PHASE_NS, nowNs + INDEX_INTERVAL_TICKS * Limits.TICK_NS - Limits.TICK_NS / 2);
    }

    private void continueIndex() {
        SpatialIndex built = indexBuilder.runSteps();
        if (built != null) {
            index = built;
            planner.publishCoverage();
            counters.set(Counter.MIRRORED_AVATARS, built.avatars.size());
            counters.set(
                    Counter.MIRROR_ENTITIES,
                    (long) built.avatars.size() + built.objects.size() + built.sharedObjects.size());
        }
    }

    private void sweep(long runningNs) {
        planner.expireViewers(runningNs);
        subscriptions.expireDemands(runningNs);
        table.recentEvents.removeOldEntries();
        table.expireWatches();
        writer.retireEntities(
                readers.stream().mapToLong(DemandCollector::getEpoch).min().orElse(Long.MAX_VALUE));
    }
}
