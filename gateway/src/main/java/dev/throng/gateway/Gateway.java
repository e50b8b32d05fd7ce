package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.DIRECTORY_REFRESH_INTERVAL_NS;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.AdvertisementDelta;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DutyCycle;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.protocol.telemetry.StageRecorder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.stream.IntStream;
import org.agrona.collections.IntHashSet;

/**
 * The cluster thread of a gateway: it receives all messages from other servers and writes the {@link Mirror}.
 * Clients belong to {@link SessionWorker}s, which can each have a thread. Call every method on the cluster thread.
 */
public final class Gateway implements Component {

    private final NodeEnvironment environment;
    private final Directory directory;
    private final Counters counters = new Counters();
    private final SharedState shared;
    private final ClusterContext context;
    private final GatewayAdvertiser advertiser;
    private final DirectoryFeed feed;
    private final SessionBalancer balancer;
    private final SessionCapacityMeter capacityMeter;
    private final List<SessionWorker> workers = new ArrayList<>();
    private IntHashSet shardIdsWithNewLeader = new IntHashSet();
    private long refreshDueNs = Long.MIN_VALUE;

    /**
     * Creates a dedicated gateway. Session threads run {@code wake} to make the cluster thread call {@link #poll}.
     *
     * @throws IllegalArgumentException if a founder has the identifier of {@code descriptor}
     */
    public Gateway(
            NodeEnvironment environment,
            NodeDescriptor descriptor,
            ClusterDefinition cluster,
            TokenVerifier verifier,
            GatewayOptions options,
            Runnable wake) {
        this(environment, descriptor, cluster, verifier, options, wake, false);
        if (directory.findNode(descriptor.nodeId()) != null) {
            throw new IllegalArgumentException(
                    "gatewayId=%d is the identifier of a node".formatted(descriptor.nodeId()));
        }
    }

    Gateway(
            NodeEnvironment environment,
            NodeDescriptor descriptor,
            ClusterDefinition cluster,
            TokenVerifier verifier,
            GatewayOptions options,
            Runnable wake,
            boolean embedded) {
        this.environment = environment;
        directory = new Directory(cluster, environment.clock());
        shared = new SharedState(cluster, options, verifier);
        context = ClusterContext.create(environment, descriptor, directory, counters, wake);
        advertiser = new GatewayAdvertiser(descriptor, directory, shared);
        feed = new DirectoryFeed(environment, directory, advertiser, embedded);
        balancer = new SessionBalancer(descriptor.nodeId(), options.sessionCapacity(), environment.random());
        capacityMeter = new SessionCapacityMeter(options.sessionCapacity());
        counters.set(Counter.MEASURED_CAPACITY, options.sessionCapacity());
        cluster.founders().forEach(this::addPeer);
    }

    /** Adds a node that the registry lists, unless it has advertised itself. */
    public void addPeer(NodeDescriptor node) {
        directory.update(new Advertisement.Node(node, 0, false, 0, 0));
    }

    /** Returns since when this gateway has heard some node without an interruption of 3 s, unless it hears none. */
    public OptionalLong findConnectedSinceNs() {
        return feed.findConnectedSinceNs();
    }

    /** Returns whether the directory's advertisement of the shard is from before a restart of all nodes. */
    public boolean isShardForgotten(int shardId) {
        return feed.isShardForgotten(shardId);
    }

    /** Returns whether this gateway is not draining, hears some node and knows a leader of each home shard. */
    public boolean isReady() {
        ClusterDefinition cluster = directory.getCluster();
        return !context.migrations().isDraining()
                && findConnectedSinceNs().isPresent()
                && IntStream.range(0, cluster.getHomeCount())
                        .allMatch(index -> directory.findShard(cluster.getHomeShardId(index)) != null);
    }

    /** Adds a worker, which one thread drives from then on. Other threads run {@code wake} to make that thread poll it. */
    public SessionWorker addWorker(Runnable wake) {
        var random = new SplittableRandom(environment.random().nextLong());
        var work = new WorkMeter();
        Runnable timedWake = () -> {
            work.onWake(environment.clock());
            wake.run();
        };
        var worker =
                new SessionWorker(SessionContext.create(shared, context, environment.clock(), random, timedWake), work);
        workers.add(worker);
        return worker;
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {
        switch (service) {
            case WORLD_NOTICE -> onNotice(senderNodeId, WorldNotice.CODEC.decode(message));
            case SESSION -> context.voice().onBatch(message);
            case MIRROR -> context.mirror().onStreamMessage(senderNodeId, message);
            default -> throw new IllegalArgumentException("service=%s is not for the gateway".formatted(service));
        }
    }

    @Override
    public long poll() {
        long nowNs = environment.clock().nanoTime();
        context.tasks().runTasks();
        if (context.lateness().pollSample(nowNs, this::sampleWork)) {
            context.health().probeRoundTrip(nowNs);
            balanceSessions();
        }
        long dueNs = context.lateness().getDueNs();
        dueNs = Math.min(dueNs, feed.poll(nowNs));
        dueNs = Math.min(dueNs, shared.clusterClock.poll(environment, directory));
        if (!shardIdsWithNewLeader.isEmpty()) {
            context.groups().onLeaderChange(shardIdsWithNewLeader);
            workers.forEach(worker -> worker.notifyLeaderChange(shardIdsWithNewLeader));
            shardIdsWithNewLeader = new IntHashSet();
            shared.directoryComplete = shared.directoryComplete || isDirectoryComplete();
        }
        if (nowNs >= refreshDueNs) {
            refreshDueNs = nowNs + DIRECTORY_REFRESH_INTERVAL_NS;
            directory.removeExpiredGateways();
            // A disconnected gateway takes the others for failed, when its clients need them most.
            if (!context.health().isDisconnected(nowNs)) {
                context.standbys().refresh();
                advertiser.setAreaKeys(context.areas().describeSessions());
                context.areas()
                        .refresh(selectPool(directory.listGateways()), selectPool(directory.listAvailableGateways()));
            }
            context.voice().refresh();
        }
        context.link().flush();
        dueNs = Math.min(dueNs, context.groups().poll(nowNs));
        dueNs = Math.min(dueNs, context.voice().poll(nowNs, context.mirror().getTickTimeNs()));
        dueNs = Math.min(dueNs, context.mirror().poll());
        context.batcher().getTargets().refresh(nowNs);
        dueNs = Math.min(dueNs, context.health().poll(nowNs, getSessionCount() > 0));
        dueNs = Math.min(
                dueNs, context.arrivals().poll(nowNs, context.health(), context.lateness(), context.migrations()));
        return Math.min(dueNs, refreshDueNs);
    }

    /** Returns what sends the sessions' inputs. One thread must poll it, which can be any if the transport is thread-safe. */
    public DutyCycle getInputSender() {
        return context.batcher();
    }

    public Directory getDirectory() {
        return directory;
    }

    /** While draining, the gateway refuses connections and moves its sessions away. It is done at 0 sessions. */
    public void setDraining(boolean draining) {
        context.migrations().setDraining(draining, getSessionCount());
        advertiser.setDraining(draining);
    }

    public int getSessionCount() {
        return shared.sessionCount.get();
    }

    /** Returns how many sessions this gateway can serve within the latency goal, at most its configured capacity. */
    public int getMeasuredCapacity() {
        return capacityMeter.getCapacity();
    }

    /** Returns the open client connections, standbys included. */
    public int getConnectionCount() {
        return shared.connectionCount.get();
    }

    /** Returns the counters, summed over all threads. */
    public Map<String, Long> getCounters() {
        Map<String, Long> totals = new TreeMap<>();
        counters.addToTotals(totals);
        workers.forEach(worker -> worker.getCounters().addToTotals(totals));
        return totals;
    }

    /** Returns the latency histograms of all threads. Any thread may call it. */
    public StageRecorder getStages() {
        return environment.stages();
    }

    private boolean isDirectoryComplete() {
        return shared.shardIds.containsAll(directory.getCluster().listInitialRegionIds())
                && directory.getShards().stream()
                        .allMatch(shard -> shared.shardIds.containsAll(shard.addedTargetIds()));
    }

    /** Returns the session threads' mean work per tick. */
    private long sampleWork(long elapsedNs) {
        List<WorkMeter> meters =
                workers.stream().map(SessionWorker::getWorkMeter).toList();
        List<WorkMeter.TickWork> works =
                meters.stream().map(meter -> meter.takeTickWork(elapsedNs)).toList();
        int threadCount = Math.max(1, works.size());
        var mean = new WorkMeter.TickWork(
                works.stream().mapToLong(WorkMeter.TickWork::totalNs).sum() / threadCount,
                works.stream().mapToLong(WorkMeter.TickWork::burstNs).sum() / threadCount);
        capacityMeter.addSample(
                mean,
                context.lateness().getMaxStallNs(),
                meters.stream().mapToInt(WorkMeter::getViewCount).sum());
        return mean.totalNs();
    }

    private void balanceSessions() {
        Advertisement.Lateness lateness = context.lateness().getLateness();
        advertiser.setLateness(lateness);
        advertiser.setMeasuredCapacity(capacityMeter.getCapacity());
        balancer.planRedirects(
                        advertiser.describeCurrentState(),
                        directory.listAvailableGateways(),
                        shared.options.poolExitAllowed() && context.lateness().isFailing())
                .map(plan -> plan.isShedding() || !context.areas().isActive() ? plan : RedirectPlan.EMPTY)
                .ifPresent(plan -> context.migrations().setPlan(plan, getSessionCount()));
        advertiser.setUsableCapacity(balancer.getUsableCapacity());
        counters.set(Counter.DELAY_MS, lateness.delayMs());
        counters.set(Counter.WORK_MS, lateness.workMs());
        counters.set(Counter.MEASURED_CAPACITY, capacityMeter.getCapacity());
        counters.set(Counter.USABLE_CAPACITY, balancer.getUsableCapacity());
        counters.set(Counter.SHEDDING_SUSPENDED, balancer.isSuspended() ? 1 : 0);
    }

    private List<Advertisement.Gateway> selectPool(List<Advertisement.Gateway> gateways) {
        return gateways.stream()
                .filter(gateway -> gateway.pool().equals(shared.options.pool()))
                .toList();
    }

    private void onNotice(int senderNodeId, WorldNotice notice) {
        AvatarConnections avatars = shared.avatars;
        switch (notice) {
            case WorldNotice.Advertised advertised -> {
                boolean decoded = AdvertisementDelta.decodeUpdates(
                        advertised.updates(), directory, (advertisement, _) -> onAdvertisement(advertisement));
                feed.onBatch(senderNodeId, advertised, decoded);
            }
            case WorldNotice.EchoReply reply -> {
                long nowNs = environment.clock().nanoTime();
                context.health().onEchoReply(senderNodeId, nowNs);
                context.lateness().recordRoundTrip(nowNs - reply.sentNs());
            }
            case WorldNotice.ClockReading reading ->
                shared.clusterClock.onReading(
                        senderNodeId, reading, environment.clock().nanoTime());
            case WorldNotice.Located located -> {
                context.mirror().onLocated(located);
                if (located.regionId() == 0 && ShardIds.isHome(located.senderShardId())) {
                    context.arrivals().onOffline(located.avatarId());
                }
                avatars.notifySessions(located.avatarId(), session -> session.onLocated(located));
            }
            case WorldNotice.GroupUpdates batch -> {
                if (context.groups().onUpdates(batch)) {
                    batch.gateways().forEach(context.voice()::setGateways);
                }
            }
            case WorldNotice.LoggedOut logout -> context.mirror().onLoggedOut(logout);
            case WorldNotice.LoginChallenged challenged ->
                avatars.notifyLogins(challenged.avatarId(), login -> login.onChallenged(challenged));
            case WorldNotice.LoginBanned banned ->
                avatars.notifyLogins(banned.avatarId(), login -> login.onBanned(banned));
            case WorldNotice.QueuePosition position ->
                avatars.notifySessions(position.avatarId(), session -> session.onQueuePosition(position));
            case WorldNotice.LoginRefused refused ->
                avatars.notifyLogins(refused.avatarId(), login -> login.onRefused(refused.sessionId()));
            case WorldNotice.LoginSuperseded superseded ->
                avatars.notifyLogins(superseded.avatarId(), login -> login.onSuperseded(superseded.sessionId()));
            case WorldNotice.Offline offline ->
                avatars.notifySessions(offline.avatarId(), session -> session.onOffline(offline));
            case WorldNotice.LogoutApplied logout ->
                avatars.notifySessions(logout.state().avatarId(), session -> session.onLogoutApplied(logout));
            case WorldNotice.Attached attached ->
                avatars.notifySessions(attached.state().avatarId(), session -> session.onAttached(attached));
            case WorldNotice.Fenced fenced ->
                avatars.notifySessions(fenced.avatarId(), session -> session.onFenced(fenced));
        }
    }

    private void onAdvertisement(Advertisement advertisement) {
        if (advertisement instanceof Advertisement.CommittedSettings && directory.update(advertisement)) {
            shared.settings = directory.getSettings();
        }
        if (advertisement instanceof Advertisement.Shard shard) {
            Advertisement.Shard previous = directory.findShard(shard.shardId());
            if (directory.update(shard)) {
                context.batcher().getTargets().onAdvertisement(shard);
                context.mirror().onAdvertisement(shard);
                if (ShardIds.isHome(shard.shardId())) {
                    shared.homeMap = directory.getHomeMap();
                    // A request that met a split was dropped, by the parent or by a child without a range.
                    shard.addedTargetIds().stream()
                            .filter(homeId -> previous == null
                                    || !previous.addedTargetIds().contains(homeId))
                            .forEach(shardIdsWithNewLeader::add);
                }
                if (previous == null || previous.term() != shard.term()) {
                    shared.shardIds.add(shard.shardId());
                    shardIdsWithNewLeader.add(shard.shardId());
                }
            }
        } else if (advertisement instanceof Advertisement.Gateway gateway) {
            boolean known = directory.isGatewayLive(gateway.getGatewayId());
            if (gateway.getGatewayId() == environment.nodeId()) {
                advertiser.onOwnAdvertisement(gateway);
            } else if (directory.update(gateway) && !known) {
                // After a start, the first sessions should not wait a second for their standbys.
                refreshDueNs = Math.min(refreshDueNs, environment.clock().nanoTime());
            }
        } else {
            directory.update(advertisement);
        }
    }
}
