package dev.throng.simulation.crowd;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.ShardHosts;
import dev.throng.replication.storage.BlobStore;
import dev.throng.replication.storage.MemoryStorage;
import dev.throng.rules.GameRules;
import dev.throng.simulation.network.PeerNetwork;
import dev.throng.simulation.runtime.DriftingClock;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.simulation.runtime.Latency;
import dev.throng.simulation.runtime.SimulatedThread;
import dev.throng.world.WorldNode;
import dev.throng.world.shard.RulesEvaluator;
import dev.throng.world.shard.VersionedRules;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldTiming;
import java.lang.management.ManagementFactory;
import java.lang.reflect.Proxy;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Queue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.IntBinaryOperator;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** World components with real replication and no gateways, in virtual time. */
final class WorldCluster {
    private static final long MAX_CLOCK_ORIGIN_NS = TimeUnit.DAYS.toNanos(30);

    /** The thread's CPU time leaves out garbage collection and other processes, but each reading is a system call. */
    private static final LongSupplier COMPUTE_CLOCK = Boolean.getBoolean("cpuTime")
            ? ManagementFactory.getThreadMXBean()::getCurrentThreadCpuTime
            : System::nanoTime;

    /** One node. It meters what its world component sends to other nodes, and the real time that it computes. */
    final class Node implements Component, Clock {
        final int nodeId;
        final DriftingClock clock;
        final IntHashSet peerIds = new IntHashSet();
        long sentMessageCount;
        long sentBytes;

        /** Gossip, clock samples and the directory feed to gateways, with the packet header. */
        long sentControlBytes;

        long sentControlMessageCount;
        long computeNs;
        /** The most real time that the node has computed between two of its ticks. */
        long maxTickComputeNs;

        private long tickComputeNs;
        /** When the node last ticked, in the time of the event loop. */
        long lastTickNs;

        boolean running;

        /** The virtual time that the game rules take for one action on this node. */
        long actionCostNs;

        /** For how long the thread loses its CPU within the next action, or with a {@link #computeCostFactor} after the next poll. */
        long pendingStallNs;

        private long cpuTimeNs;

        private final Queue<Runnable> delayedSends = new ArrayDeque<>();
        private long busyUntilNs = Long.MIN_VALUE;
        final MemoryStorage storage;
        private final Transport transport;
        private @Nullable WorldNode world;
        private @Nullable SimulatedThread thread;

        /** Null unless {@link #computeCostFactor} is set. */
        private @Nullable SimulatedThread ioThread;

        private @Nullable Component replicationIo;
        private long pollStartNs;
        private long chargedComputeNs;

        private Node(int nodeId) {
            this.nodeId = nodeId;
            clock = new DriftingClock(loop, random.nextLong(MAX_CLOCK_ORIGIN_NS));
            clock.setDriftPpm(random.nextDouble(-50, 50));
            storage = new MemoryStorage(clock, random.split());
            storage.setLatency(200_000, 2_000_000);
            network.attachNode(
                    nodeId,
                    (hopId, _, packet) -> receiveMessage(
                            ComponentIds.getNodeId(hopId), Objects.requireNonNull(packet.service()), packet.payload()));
            int sourceId = ComponentIds.of(nodeId, false);
            Packet.Sender sender = network.createSender(sourceId);
            // No link router, since no gateway component would acknowledge its messages.
            transport = (targetNodeId, service, message) -> {
                Limits.requireRange("messageBytes", message.length, 0, Transport.MAX_MESSAGE_BYTES);
                int targetId = ComponentIds.of(targetNodeId, service.isGatewayService());
                sender.sendPacket(targetId, Packet.createUnsequenced(sourceId, targetId, service, message));
            };
        }

        WorldNode getWorld() {
            return Objects.requireNonNull(world);
        }

        SimulatedThread getThread() {
            return Objects.requireNonNull(thread);
        }

        /** Sends {@code login} with the latest challenge of its session, as a gateway's repeat has it. */
        void repeatLogin(GatewayRequest.Login login) {
            GatewayRequest.Login latest =
                    latestLogins.get(new SessionKey(login.identity().avatarId(), login.sessionId()));
            sendRequest(latest == null ? login : login.withChallenge(latest.challenge()));
        }

        /** Sends {@code request} as this node's gateway would. */
        void sendRequest(GatewayRequest request) {
            if (request instanceof GatewayRequest.Login login) {
                latestLogins.put(new SessionKey(login.identity().avatarId(), login.sessionId()), login);
            }

            int leaderNodeId = getWorld().getDirectory().findLeaderNodeId(request.shardId());
            if (leaderNodeId != 0) {
                transport.send(leaderNodeId, Service.GATEWAY_REQUEST, GatewayRequest.CODEC.encode(request));
            }
        }

        void kill() {
            running = false;
            getThread().stop();
            if (ioThread != null) {
                ioThread.stop();
            }
            storage.crashProcess();
            getWorld().getCounters().forEach((name, value) -> stoppedCounters.merge(name, value, Long::sum));
        }

        void restart() {
            start(createDescriptor(nodeId));
        }

        void setDecommissioning(boolean decommissioning) {
            getThread().execute(() -> getWorld().getLifecycle().setDecommissioning(decommissioning));
        }

        void setDraining(boolean draining) {
            getThread().execute(() -> getWorld().setDraining(draining));
        }

        @Override
        public void onMessage(int senderNodeId, Service service, byte[] message) {
            long startNs = COMPUTE_CLOCK.getAsLong();
            getWorld().onMessage(senderNodeId, service, message);
            recordComputation(startNs);
        }

        @Override
        public long poll() {
            pollStartNs = COMPUTE_CLOCK.getAsLong();
            long dueNs = getWorld().poll();
            recordComputation(pollStartNs);
            if (computeCostFactor > 0) {
                getThread().pause();
                loop.scheduleAfter(nanoTime() - clock.nanoTime() + pendingStallNs, getThread()::continueCycle);
                pendingStallNs = 0;
                // The I/O thread shares the clock.
                busyUntilNs = Long.MIN_VALUE;
            }
            return dueNs;
        }

        /** Advances the clock by the work since the previous poll. It happens within the poll, so that the node does not take it for a stall. */
        private void chargeComputation() {
            long totalNs = computeNs + COMPUTE_CLOCK.getAsLong() - pollStartNs;
            long costNs = (long) ((totalNs - chargedComputeNs) * computeCostFactor);
            chargedComputeNs = totalNs;
            cpuTimeNs += costNs;
            busyUntilNs = nanoTime() + costNs;
        }

        private void recordComputation(long startNs) {
            long durationNs = COMPUTE_CLOCK.getAsLong() - startNs;
            computeNs += durationNs;
            tickComputeNs += durationNs;
            maxTickComputeNs = Math.max(maxTickComputeNs, tickComputeNs);
        }

        /** The node's own work advances its clock, but not the event loop. */
        @Override
        public long nanoTime() {
            return Math.max(clock.nanoTime(), busyUntilNs);
        }

        @Override
        public long getThreadCpuTimeNs() {
            return cpuTimeNs;
        }

        private Optional<byte[]> applyAction(GameRules.Actor actor, byte[] payload) {
            busyUntilNs = nanoTime() + actionCostNs + pendingStallNs;
            cpuTimeNs += actionCostNs;
            pendingStallNs = 0;
            return Optional.of(payload);
        }

        private void start(NodeDescriptor descriptor) {
            var environment = new NodeEnvironment(nodeId, this, random.split(), this::sendMessage);
            world = new WorldNode(
                    environment,
                    descriptor,
                    definition,
                    ShardHosts.createFactory(storage, REPLICATION_LIMITS),
                    new TickObserver(),
                    new VersionedRules(1, RulesEvaluator.createSynchronous(this::applyAction), _ -> GameRules.NONE),
                    timing,
                    BlobStore.HEAP);
            thread = new SimulatedThread("nodeId=" + nodeId, loop, clock, this, () -> Long.MAX_VALUE);
            if (computeCostFactor > 0) {
                replicationIo = world.createReplicationIo(() -> getThread().requestPoll(0), () -> {});
                ioThread = new SimulatedThread("I/O thread", loop, clock, replicationIo, () -> Long.MAX_VALUE);
            }
            running = true;
        }

        private final class TickObserver implements RegionStreams {
            @Override
            public RegionStreams.Stream openStream(int regionId, Collection<? extends PublishedEntity> entities) {
                RegionStreams.Stream stream = streams.openStream(regionId, entities);
                return (RegionStreams.Stream) Proxy.newProxyInstance(
                        getClass().getClassLoader(),
                        new Class<?>[] {RegionStreams.Stream.class},
                        (_, method, arguments) -> {
                            cpuTimeNs += method.getName().equals("publishFrame") ? frameCostNs : 0;
                            return method.getName().equals("countSubscribers")
                                    ? subscriberCounts.applyAsInt((int) arguments[0], (int) arguments[1])
                                    : method.invoke(stream, arguments);
                        });
            }

            @Override
            public void onTick(long tickTimeNs) {
                lastTickNs = loop.nanoTime();
                tickComputeNs = 0;
            }

            @Override
            public void onMessage(int senderNodeId, Service service, byte[] message) {
                streams.onMessage(senderNodeId, service, message);
            }

            @Override
            public long poll() {
                if (computeCostFactor > 0) {
                    chargeComputation();
                }
                return streams.poll();
            }
        }

        /** A message leaves once the work before it is done. */
        private void sendMessage(int targetNodeId, Service service, byte[] message) {
            long busyNs = nanoTime() - clock.nanoTime();
            if (busyNs == 0 && delayedSends.isEmpty()) {
                transmitMessage(targetNodeId, service, message);
            } else {
                delayedSends.add(() -> transmitMessage(targetNodeId, service, message));
                loop.scheduleAfter(busyNs, () -> delayedSends.remove().run());
            }
        }

        private void transmitMessage(int targetNodeId, Service service, byte[] message) {
            if (service == Service.WORLD && dropsShardCreations && message[0] == CREATE_SHARD_TAG) {
                return;
            }
            boolean toSyntheticGateway = targetNodeId >= SyntheticGateways.FIRST_ID;
            if (toSyntheticGateway || (service == Service.WORLD && GOSSIP_TAGS.contains((int) message[0]))) {
                sentControlBytes += PACKET_HEADER_BYTES + message.length;
                sentControlMessageCount++;
            }
            if (toSyntheticGateway) {
                return;
            }
            if (targetNodeId != nodeId && !service.isGatewayService()) {
                peerIds.add(targetNodeId);
                sentMessageCount++;
                sentBytes += message.length;
            }
            boolean ownNotice = service == Service.WORLD_NOTICE && targetNodeId == nodeId;
            if (!ownNotice || message[0] == LOGIN_REFUSED_TAG || message[0] == LOGIN_CHALLENGED_TAG) {
                transport.send(targetNodeId, service, message);
            }
        }

        void receiveMessage(int senderNodeId, Service service, byte[] message) {
            if (running && service == Service.WORLD_NOTICE) {
                WorldNotice notice = WorldNotice.CODEC.decode(message);
                if (notice instanceof WorldNotice.LoginChallenged challenged) {
                    sendRequest(Objects.requireNonNull(
                                    latestLogins.get(new SessionKey(challenged.avatarId(), challenged.sessionId())))
                            .withChallenge(challenged.challenge()));
                } else {
                    noticeListener.accept(notice);
                }
            } else if (running && service == Service.REPLICATION && replicationIo instanceof Component io) {
                Objects.requireNonNull(ioThread).execute(() -> io.onMessage(senderNodeId, service, message));
            } else if (running) {
                getThread().execute(() -> onMessage(senderNodeId, service, message));
            }
        }
    }

    private record SessionKey(long avatarId, long sessionId) {}

    private static final ReplicationLimits REPLICATION_LIMITS = new ReplicationLimits(1 << 20, 256 << 10, 256 << 10);
    private static final byte LOGIN_REFUSED_TAG = WorldNotice.CODEC.encode(new WorldNotice.LoginRefused(1, 1))[0];
    private static final byte LOGIN_CHALLENGED_TAG =
            WorldNotice.CODEC.encode(new WorldNotice.LoginChallenged(1, 1, GatewayRequest.LoginChallenge.NONE))[0];

    private static final int CREATE_SHARD_TAG =
            WorldMessage.CreateShard.class.getAnnotation(Tag.class).value();

    /** The requests with which nodes answer login challenges. */
    private final Map<SessionKey, GatewayRequest.Login> latestLogins = new HashMap<>();

    private static final int PACKET_HEADER_BYTES = 28;
    private static final Set<Integer> GOSSIP_TAGS = Stream.of(WorldMessage.ForGossip.class.getPermittedSubclasses())
            .map(type -> type.getAnnotation(Tag.class).value())
            .collect(Collectors.toSet());

    final EventLoop loop;
    final PeerNetwork network;
    final ClusterDefinition definition;

    /** It applies to the nodes that start later. */
    WorldTiming timing = WorldTiming.DEFAULT;

    boolean dropsShardCreations;

    /** Above 0, a world thread is busy for this multiple of the real time that it computes, so the run is not deterministic. Set it before the nodes start. */
    double computeCostFactor;

    /** The CPU time that a node measures for each frame, whatever its load. It lowers the usable capacity, and delays nothing. */
    long frameCostNs;

    private final SplittableRandom random;
    private final int nodeCapacity;
    private final RegionStreams streams;

    /** The gateways that subscribe to each position. */
    IntBinaryOperator subscriberCounts = (_, _) -> 0;

    private final Consumer<WorldNotice> noticeListener;
    private final List<Node> nodes = new ArrayList<>();
    private final Map<String, Long> stoppedCounters = new TreeMap<>();

    WorldCluster(
            EventLoop loop,
            int nodeCount,
            int nodeCapacity,
            long seed,
            RegionStreams streams,
            Consumer<WorldNotice> noticeListener) {
        this(
                loop,
                nodeCount,
                ClusterDefinition.computeMinHomeCount(nodeCount),
                nodeCapacity,
                seed,
                streams,
                noticeListener);
    }

    WorldCluster(
            EventLoop loop,
            int nodeCount,
            int homeCount,
            int nodeCapacity,
            long seed,
            RegionStreams streams,
            Consumer<WorldNotice> noticeListener) {
        this.loop = loop;
        this.random = new SplittableRandom(seed);
        this.nodeCapacity = nodeCapacity;
        this.streams = streams;
        this.noticeListener = noticeListener;
        network = new PeerNetwork(loop, random.split(), Latency.ofMicros(100, 100));
        definition = new ClusterDefinition(
                seed,
                IntStream.rangeClosed(1, nodeCount)
                        .mapToObj(this::createDescriptor)
                        .toList(),
                List.of(),
                0,
                homeCount,
                List.of());
        for (NodeDescriptor founder : definition.founders()) {
            var node = new Node(founder.nodeId());
            nodes.add(node);
            loop.scheduleAfter(random.nextLong(200_000_000), () -> node.start(founder));
        }
    }

    /** Starts a node that is not a founder. */
    Node addNode() {
        var node = new Node(nodes.size() + 1);
        nodes.add(node);
        node.restart();
        return node;
    }

    Node getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    List<Node> listRunningNodes() {
        return nodes.stream().filter(node -> node.running).toList();
    }

    /** Returns the node {@code nodeId}, or the next one that is running. */
    Node findRunningNode(long nodeId) {
        Node node = nodes.get(Math.floorMod(nodeId - 1, nodes.size()));
        return node.running ? node : findRunningNode(nodeId + 1);
    }

    List<WorldStatus> listStatuses() {
        return listRunningNodes().stream()
                .map(node -> node.getWorld().getStatus())
                .toList();
    }

    Map<String, Long> sumCounters() {
        Map<String, Long> totals = new TreeMap<>(stoppedCounters);
        listRunningNodes()
                .forEach(node ->
                        node.getWorld().getCounters().forEach((name, value) -> totals.merge(name, value, Long::sum)));
        return totals;
    }

    NodeDescriptor createDescriptor(int nodeId) {
        String host = "node-%d.invalid".formatted(nodeId);
        return new NodeDescriptor(
                nodeId,
                random.nextLong(),
                host,
                host + ":7001",
                "ws://%s:7002/".formatted(host),
                "http://%s:7003".formatted(host),
                nodeCapacity);
    }
}
