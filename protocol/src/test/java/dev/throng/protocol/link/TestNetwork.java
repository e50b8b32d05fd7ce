package dev.throng.protocol.link;

import dev.throng.protocol.node.Service;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Random;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;

/** Routers on FIFO connections, in steps of 1 ms. A server above {@code nodeCount} is a dedicated gateway. */
final class TestNetwork implements Topology {
    private record InFlight(long arrivalMs, Packet packet) {}

    private record Direction(int sourceNodeId, int targetNodeId) {}

    /** One direction between two servers. */
    static final class Connection {
        private final ArrayDeque<InFlight> packets = new ArrayDeque<>();
        boolean dropping;
        boolean holding;
        int delayMs = 1;
    }

    /** The numbered messages of one direction. */
    static final class Flow {
        final List<Integer> receivedIndexes = new ArrayList<>();
        int periodMs;
        int sentCount;
        long maxDelayMs;
    }

    final class Server {
        final int componentId;
        LinkRouter router;
        boolean paused;
        long dueNs;

        Server(int nodeId) {
            componentId = ComponentIds.of(nodeId, nodeId > nodeCount);
            router = createRouter(componentId);
        }

        void restart() {
            router = createRouter(componentId);
        }
    }

    private final int nodeCount;
    private final Random random;
    private final Map<Integer, Server> servers = new LinkedHashMap<>();
    private final Map<Direction, Connection> connections = new LinkedHashMap<>();
    private final Map<Direction, Flow> flows = new LinkedHashMap<>();
    private long nowMs;

    TestNetwork(int nodeCount, long seed) {
        this.nodeCount = nodeCount;
        random = new Random(seed);
    }

    @Override
    public List<Integer> listReplicaNodeIds(int nodeId) {
        return IntStream.range(0, nodeId > nodeCount ? 0 : 5)
                .mapToObj(offset -> (nodeId - 1 + offset) % nodeCount + 1)
                .toList();
    }

    Server getServer(int nodeId) {
        return servers.computeIfAbsent(nodeId, Server::new);
    }

    Connection getConnection(int sourceNodeId, int targetNodeId) {
        return connections.computeIfAbsent(new Direction(sourceNodeId, targetNodeId), _ -> new Connection());
    }

    /** Returns the servers to which {@code sourceNodeId} has sent a packet. */
    List<Integer> listTargetNodeIds(int sourceNodeId) {
        return connections.keySet().stream()
                .filter(direction -> direction.sourceNodeId == sourceNodeId)
                .map(Direction::targetNodeId)
                .toList();
    }

    void setCut(int firstNodeId, int secondNodeId, boolean cut) {
        getConnection(firstNodeId, secondNodeId).dropping = cut;
        getConnection(secondNodeId, firstNodeId).dropping = cut;
    }

    Flow startFlow(int sourceNodeId, int targetNodeId, int periodMs) {
        Flow flow = flows.computeIfAbsent(new Direction(sourceNodeId, targetNodeId), _ -> new Flow());
        flow.periodMs = periodMs;
        return flow;
    }

    /** Stops all flows, and lets their last messages arrive. */
    void drainFlows() {
        flows.values().forEach(flow -> flow.periodMs = 0);
        runFor(1_000);
    }

    long sumCounter(String name) {
        return servers.values().stream()
                .mapToLong(server ->
                        Objects.requireNonNull(server.router.getCounters().get(name)))
                .sum();
    }

    void runFor(int durationMs) {
        for (long endMs = nowMs + durationMs; nowMs < endMs; nowMs++) {
            flows.forEach(this::sendIfDue);
            List<Direction> directions = new ArrayList<>();
            connections.forEach((direction, connection) -> {
                if (!connection.packets.isEmpty()) {
                    directions.add(direction);
                }
            });
            Collections.shuffle(directions, random);
            directions.forEach(this::deliverPackets);
            for (Server server : servers.values()) {
                if (!server.paused && server.dueNs <= getTimeNs()) {
                    server.dueNs = server.router.poll();
                }
            }
        }
    }

    private long getTimeNs() {
        return TimeUnit.MILLISECONDS.toNanos(nowMs);
    }

    private LinkRouter createRouter(int componentId) {
        var router = new LinkRouter(componentId, this::getTimeNs, random, (nextHopId, packet) -> {
            Connection connection =
                    getConnection(ComponentIds.getNodeId(componentId), ComponentIds.getNodeId(nextHopId));
            if (!connection.dropping) {
                connection.packets.add(new InFlight(nowMs + connection.delayMs, packet));
            }
        });
        router.setTopology(this);
        return router;
    }

    private void sendIfDue(Direction direction, Flow flow) {
        Server source = getServer(direction.sourceNodeId);
        if (flow.periodMs > 0 && (nowMs + 7L * direction.sourceNodeId) % flow.periodMs == 0 && !source.paused) {
            byte[] message = ByteBuffer.allocate(12)
                    .putInt(flow.sentCount++)
                    .putLong(nowMs)
                    .array();
            source.router.send(
                    direction.targetNodeId,
                    direction.targetNodeId > nodeCount ? Service.MIRROR : Service.GATEWAY_REQUEST,
                    message);
            source.dueNs = 0;
        }
    }

    private void deliverPackets(Direction direction) {
        Connection connection = getConnection(direction.sourceNodeId, direction.targetNodeId);
        Server target = getServer(direction.targetNodeId);
        while (!target.paused
                && !connection.holding
                && !connection.packets.isEmpty()
                && connection.packets.getFirst().arrivalMs <= nowMs) {
            Packet packet = connection.packets.removeFirst().packet;
            target.dueNs = 0;
            if (target.router.receivePacket(getServer(direction.sourceNodeId).componentId, packet)) {
                Flow flow = Objects.requireNonNull(
                        flows.get(new Direction(ComponentIds.getNodeId(packet.sourceId()), direction.targetNodeId)));
                var message = ByteBuffer.wrap(packet.payload());
                flow.receivedIndexes.add(message.getInt());
                flow.maxDelayMs = Math.max(flow.maxDelayMs, nowMs - message.getLong());
            }
        }
    }
}
