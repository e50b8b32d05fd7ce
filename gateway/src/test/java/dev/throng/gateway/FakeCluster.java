package dev.throng.gateway;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.Connector;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.client.ThrongClients;
import dev.throng.gateway.stream.StreamPublisher;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** Real gateways, views and clients around a {@link FakeWorld}, on one thread in virtual time. */
final class FakeCluster implements ClientLoop, Connector {
    static final int NODE_COUNT = 8;
    static final String ROUND_ROBIN_ADDRESS = "any";
    static final long MS = 1_000_000;

    enum Health {
        UP,
        KILLED,
        PAUSED,
        /** Reaches clients, but no other node. */
        PARTITIONED
    }

    private record Event(long timeNs, long index, Runnable task) {}

    final SplittableRandom random;
    final List<Node> nodes = new ArrayList<>();
    final List<FakeSocket> sockets = new ArrayList<>();

    /** Nothing reaches a client before this time. */
    long downlinkStallEndNs = Long.MIN_VALUE;

    /** The rate of each connection towards its client, or 0 for no limit. */
    int downlinkBytesPerSecond;

    /** The time by which each reading advances the clock, so that a poll takes time. */
    long clockStepNs;

    int echoCount;
    int loginRequestCount;
    long readBacklogNs;
    long clientRecoveryEndNs = Long.MIN_VALUE;
    final FakeWorld world;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::index));
    private long eventCount;
    private int roundRobinCount;

    /** Clocks have an arbitrary origin, so this one crosses zero. */
    private long nowNs = -3000 * MS;

    int requestLossPercent;

    final class Node {
        final int nodeId;
        final EmbeddedGateway embedded;
        final Gateway gateway;
        final StreamPublisher publisher;
        final List<Runnable> pausedTasks = new ArrayList<>();
        Health health = Health.UP;
        /** Added to all that this node sends to other nodes. */
        long sendDelayNs;

        private long pollDueNs = Long.MAX_VALUE;

        Node(int nodeId, ClusterDefinition definition, GatewayOptions options) {
            this.nodeId = nodeId;
            var environment = new NodeEnvironment(
                    nodeId,
                    FakeCluster.this,
                    random.split(),
                    (target, service, bytes) -> send(nodeId, target, service, bytes));
            embedded = new EmbeddedGateway(
                    environment, definition.founders().get(nodeId - 1), definition, FakeCluster::verifyToken, options);
            gateway = embedded.getGateway();
            publisher = new StreamPublisher(environment);
        }

        void execute(Runnable task) {
            if (health == Health.PAUSED) {
                pausedTasks.add(task);
            } else if (health != Health.KILLED) {
                task.run();
                long dueNs = Math.max(nowNs + 1, Math.min(embedded.poll(), publisher.poll()));
                if (dueNs < pollDueNs || pollDueNs <= nowNs) {
                    pollDueNs = dueNs;
                    schedule(dueNs, () -> {
                        if (pollDueNs == dueNs) {
                            execute(() -> {});
                        }
                    });
                }
            }
        }

        void setHealth(Health newHealth) {
            health = newHealth;
            if (health == Health.KILLED) {
                sockets.stream().filter(socket -> socket.nodeId == nodeId).forEach(FakeSocket::reset);
            } else if (health == Health.UP) {
                execute(() -> pausedTasks.forEach(Runnable::run));
                pausedTasks.clear();
            }
        }
    }

    @Override
    public long deferTimeout(long deadlineNs) {
        return Math.max(deadlineNs, clientRecoveryEndNs);
    }

    @Override
    public long getReadBacklogNs() {
        return readBacklogNs;
    }

    FakeCluster(long seed) {
        this(seed, GatewayOptions.DEFAULTS);
    }

    FakeCluster(long seed, GatewayOptions options) {
        this(seed, _ -> options);
    }

    FakeCluster(long seed, IntFunction<GatewayOptions> getNodeOptions) {
        random = new SplittableRandom(seed);
        var definition = new ClusterDefinition(
                1,
                IntStream.rangeClosed(1, NODE_COUNT)
                        .mapToObj(nodeId -> new NodeDescriptor(nodeId, 0, "domain" + nodeId, "", "" + nodeId, "", 1000))
                        .toList());
        definition
                .founders()
                .forEach(founder ->
                        nodes.add(new Node(founder.nodeId(), definition, getNodeOptions.apply(founder.nodeId()))));
        world = new FakeWorld(this, definition);
        runFor(200);
    }

    /** A token is an avatar and a group identifier, as in {@code 7:0}. A group has the ten avatars from its identifier. */
    private static Identity verifyToken(String token) throws TokenVerifier.InvalidTokenException {
        if (!token.matches("[1-9]\\d{0,5}:\\d{1,5}")) {
            throw new TokenVerifier.InvalidTokenException("token is forged");
        }
        long avatarId = Long.parseLong(token.substring(0, token.indexOf(':')));
        long groupId = Long.parseLong(token.substring(token.indexOf(':') + 1));
        List<Long> memberIds = LongStream.concat(LongStream.of(avatarId), LongStream.range(groupId, groupId + 10))
                .distinct()
                .sorted()
                .boxed()
                .toList();
        return new Identity(avatarId, false, groupId == 0 ? Roster.NONE : new Roster(groupId, 0, memberIds));
    }

    Node getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    long sumCounter(String name) {
        return nodes.stream()
                .mapToLong(node -> node.gateway.getCounters().get(name))
                .sum();
    }

    void runFor(long durationMs) {
        long endNs = nowNs + durationMs * MS;
        while (!events.isEmpty() && events.peek().timeNs() <= endNs) {
            Event event = events.remove();
            nowNs = event.timeNs();
            event.task().run();
        }
        nowNs = endNs;
    }

    void send(int senderId, int targetId, Service service, byte[] message) {
        if (service == Service.DIRECTORY && DirectoryRequest.CODEC.decode(message) instanceof DirectoryRequest.Echo) {
            echoCount++;
        } else if (service == Service.GATEWAY_REQUEST
                && GatewayRequest.CODEC.decode(message) instanceof GatewayRequest.Login) {
            loginRequestCount++;
        }
        Node target = getNode(targetId);
        Health sender = getNode(senderId).health;
        boolean cut = senderId != targetId && (sender == Health.PARTITIONED || target.health == Health.PARTITIONED);
        boolean lost = service == Service.GATEWAY_REQUEST && random.nextInt(100) < requestLossPercent;
        if (cut || lost || sender == Health.KILLED || sender == Health.PAUSED) {
            return;
        }
        schedule(
                nowNs + MS / 4 + (senderId == targetId ? 0 : getNode(senderId).sendDelayNs),
                () -> target.execute(() -> {
                    switch (service) {
                        case GATEWAY_REQUEST ->
                            world.onRequest(senderId, targetId, GatewayRequest.CODEC.decode(message));
                        case DIRECTORY ->
                            world.onDirectoryRequest(senderId, targetId, DirectoryRequest.CODEC.decode(message));
                        case STREAM -> target.publisher.onMessage(senderId, service, message);
                        default -> target.gateway.onMessage(senderId, service, message);
                    }
                }));
    }

    @Override
    public long nanoTime() {
        nowNs += clockStepNs;
        return nowNs;
    }

    @Override
    public void schedule(long timeNs, Runnable task) {
        events.add(new Event(Math.max(nowNs, timeNs), eventCount++, task));
    }

    @Override
    public ThrongClient login(LoginOptions options, ClientListener listener) {
        return ThrongClients.login(this, this, random.split(), options, listener);
    }

    @Override
    public FakeSocket connect(String address, Listener listener) {
        var socket = new FakeSocket(
                this,
                address.equals(ROUND_ROBIN_ADDRESS) ? roundRobinCount++ % NODE_COUNT + 1 : Integer.parseInt(address),
                listener);
        sockets.add(socket);
        return socket;
    }
}
