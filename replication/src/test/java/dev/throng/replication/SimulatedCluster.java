package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.Transport;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeSet;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;

/** Hosts, a network and a workload on one thread under a seed. */
final class SimulatedCluster {
    static final long MS = 1_000_000;
    private static final int TICK_MS = 50;
    private static final int GOSSIP_INTERVAL_MS = 500;

    private record Event(long timeNs, long sequence, Runnable action) {}

    final SplittableRandom random;
    final Ledger ledger = new Ledger();
    final List<SimulatedNode> nodes = new ArrayList<>();
    final List<Integer> shardIds = new ArrayList<>();
    final Set<Integer> busyShardIds = new TreeSet<>();
    final ReplicationLimits limits;
    /** The number of faults that block each link, by sender and receiver. */
    private final int[][] blockCounts;

    private final long[][] lastDeliveryNs;
    private final Map<List<Integer>, SimulatedNode> routes = new HashMap<>();
    private final int domainCount;
    private final PriorityQueue<Event> events =
            new PriorityQueue<>(Comparator.comparingLong(Event::timeNs).thenComparingLong(Event::sequence));
    private long eventCount;
    long nowNs;
    long traceHash;
    int failureTimeoutMs = ShardHosts.DEFAULT_FAILURE_TIMEOUT_MS;
    double lossProbability;
    long minDelayNs = MS / 10;
    long maxDelayNs = MS / 2;
    int entryPaddingBytes = 200;
    int maxEntriesInFlight = 1;
    int snapshotChunkCount = 40;

    SimulatedCluster(long seed, int nodeCount) {
        this(seed, nodeCount, nodeCount, ReplicationLimits.SMALL);
    }

    SimulatedCluster(long seed, int nodeCount, int domainCount, ReplicationLimits limits) {
        this.random = new SplittableRandom(seed);
        this.limits = limits;
        this.domainCount = domainCount;
        blockCounts = new int[nodeCount + 1][nodeCount + 1];
        lastDeliveryNs = new long[nodeCount + 1][nodeCount + 1];
        for (int nodeId = 1; nodeId <= nodeCount; nodeId++) {
            var node = new SimulatedNode(this, nodeId);
            nodes.add(node);
            scheduleAt(random.nextLong(TICK_MS * MS), () -> {
                node.startProcess();
                scheduleRepeating(TICK_MS, () -> proposeEntries(node));
            });
        }
        runFor(TICK_MS);
        scheduleRepeating(GOSSIP_INTERVAL_MS, this::gossipAdvertisements);
    }

    SimulatedNode getNode(int nodeId) {
        return nodes.get(nodeId - 1);
    }

    String getFailureDomain(int nodeId) {
        return "domain" + nodeId % domainCount;
    }

    /** Defines a shard on five consecutive nodes, starting with its first leader. */
    ShardDefinition defineShard(int firstNodeId) {
        int shardId = ShardIds.of(firstNodeId, shardIds.size());
        shardIds.add(shardId);
        return new ShardDefinition(
                shardId,
                IntStream.range(0, 5)
                        .mapToObj(index -> nodes.get((firstNodeId - 1 + index) % nodes.size()).descriptor)
                        .map(node -> new ShardDefinition.Member(node.nodeId(), node.bootNonce()))
                        .toList());
    }

    /** Creates a shard by telling only its first member, and waits until all five are healthy. */
    int createShard(int firstNodeId, boolean busy) {
        ShardDefinition definition = defineShard(firstNodeId);
        getNode(firstNodeId).host.createShard(definition);
        getNode(firstNodeId).pollHost();
        if (busy) {
            busyShardIds.add(definition.shardId());
        }
        waitUntil("the new shard is healthy", 5000, () -> isHealthy(definition.shardId()));
        return definition.shardId();
    }

    /** Returns the running node that leads the shard in the greatest term, or null. */
    SimulatedNode findLeader(int shardId) {
        SimulatedNode leader = null;
        long term = 0;
        for (SimulatedNode node : nodes) {
            CheckedStateMachine machine = node.machines.get(shardId);
            if (node.isRunning() && machine != null && machine.leaderTerm > term) {
                leader = node;
                term = machine.leaderTerm;
            }
        }
        return leader;
    }

    CheckedStateMachine getLeaderMachine(int shardId) {
        return findLeader(shardId).machines.get(shardId);
    }

    boolean isHealthy(int shardId) {
        if (findLeader(shardId) == null) {
            return false;
        }
        Replica replica = getLeaderMachine(shardId).replica;
        return replica.getMemberNodeIds().size() == 5
                && replica.getHealthyNodeIds().size() == 5
                && replica.getMemberNodeIds().stream()
                        .allMatch(nodeId -> getNode(nodeId).machines.containsKey(shardId));
    }

    long sumCounter(String name) {
        return nodes.stream()
                .filter(node -> node.host != null)
                .mapToLong(node -> node.getCounter(name))
                .sum();
    }

    void setLinkBlocked(int senderNodeId, int receiverNodeId, boolean blocked) {
        blockCounts[senderNodeId][receiverNodeId] += blocked ? 1 : -1;
    }

    /** Makes {@code senderNodeId} reach {@code receiver} instead of the other process with its identifier. */
    void routeMessages(int senderNodeId, SimulatedNode receiver) {
        routes.put(List.of(senderNodeId, receiver.nodeId), receiver);
    }

    void setIsolated(int nodeId, boolean isolated) {
        for (SimulatedNode other : nodes) {
            setLinkBlocked(nodeId, other.nodeId, isolated);
            setLinkBlocked(other.nodeId, nodeId, isolated);
        }
    }

    void sendMessage(int senderNodeId, int receiverNodeId, byte[] message) {
        assertThat(message.length).isLessThanOrEqualTo(Transport.MAX_MESSAGE_BYTES);
        traceHash = traceHash * 31 + nowNs + message.length;
        if (blockCounts[senderNodeId][receiverNodeId] > 0 || random.nextDouble() < lossProbability) {
            return;
        }
        long timeNs = Math.max(
                lastDeliveryNs[senderNodeId][receiverNodeId], nowNs + random.nextLong(minDelayNs, maxDelayNs + 1));
        lastDeliveryNs[senderNodeId][receiverNodeId] = timeNs;
        scheduleAt(
                timeNs,
                () -> routes.getOrDefault(List.of(senderNodeId, receiverNodeId), getNode(receiverNodeId))
                        .receiveMessage(senderNodeId, message));
    }

    void scheduleAt(long timeNs, Runnable action) {
        events.add(new Event(timeNs, eventCount++, action));
    }

    void runFor(long durationMs) {
        long endNs = nowNs + durationMs * MS;
        while (!events.isEmpty() && events.element().timeNs <= endNs) {
            runNextEvent();
        }
        nowNs = endNs;
    }

    /** Returns the simulated milliseconds until {@code condition} held. */
    long waitUntil(String description, long timeoutMs, BooleanSupplier condition) {
        long elapsedMs = 0;
        for (; !condition.getAsBoolean(); elapsedMs++) {
            if (elapsedMs == timeoutMs) {
                throw new AssertionError("timeoutMs=%d passed before %s".formatted(timeoutMs, description));
            }
            runFor(1);
        }
        return elapsedMs;
    }

    /** Waits until the shard commits a further entry, and all five voters have applied everything before it. */
    void waitForProgress(int shardId, long timeoutMs) {
        boolean idle = busyShardIds.add(shardId);
        int expectedCount = ledger.getEntryCount(shardId) + 1;
        waitUntil(
                "five voters of shardId=" + shardId + " applied a new entry",
                timeoutMs,
                () -> isHealthy(shardId)
                        && getLeaderMachine(shardId).replica.getMemberNodeIds().stream()
                                .allMatch(nodeId -> getNode(nodeId).machines.get(shardId).entryCount >= expectedCount));
        if (idle) {
            busyShardIds.remove(shardId);
        }
    }

    private void runNextEvent() {
        Event event = events.remove();
        nowNs = event.timeNs;
        event.action.run();
    }

    private void scheduleRepeating(long intervalMs, Runnable action) {
        action.run();
        scheduleAt(nowNs + intervalMs * MS, () -> scheduleRepeating(intervalMs, action));
    }

    private void proposeEntries(SimulatedNode node) {
        if (node.isRunning() && !node.worldStalled) {
            for (int shardId : busyShardIds) {
                CheckedStateMachine machine = node.machines.get(shardId);
                if (machine != null && machine.leaderTerm != 0) {
                    machine.proposeEntry(entryPaddingBytes, maxEntriesInFlight);
                }
            }
            node.pollHost();
        }
    }

    void gossipAdvertisements() {
        for (SimulatedNode sender : nodes) {
            for (SimulatedNode receiver : nodes) {
                Advertisement.Node known = receiver.isRunning() ? receiver.directory.findNode(sender.nodeId) : null;
                if (known != null) {
                    // A sender that is reachable refutes this at once.
                    receiver.directory.update(new Advertisement.Suspicion(known));
                }
                if (sender.isRunning() && receiver.isRunning() && blockCounts[sender.nodeId][receiver.nodeId] == 0) {
                    receiver.directory.update(
                            new Advertisement.Node(sender.descriptor, eventCount++, sender.draining, 0, 0));
                    sender.machines.forEach((shardId, machine) -> {
                        if (machine.leaderTerm != 0) {
                            receiver.directory.update(new Advertisement.Shard(
                                    shardId, machine.leaderTerm, 0, sender.nodeId, List.of(), List.of(), List.of(), 0));
                        }
                    });
                }
            }
        }
    }
}
