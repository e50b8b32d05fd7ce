package dev.throng.world.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.AdvertisementDelta;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DirectoryUpdate;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Rectangle;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Gossip components alone, on links with a delay of 1 ms. Each node leads the shard with its own identifier. */
class DisseminationTest {
    private static final int NODE_COUNT = 100;
    private static final List<Integer> FAULTY_NODE_IDS = List.of(7, 23);

    private record Message(int senderId, int targetId, byte[] bytes, long sentNs) {}

    private record Node(Gossip gossip, Directory directory) {}

    private final Map<Integer, Node> nodes = new TreeMap<>();
    private final SplittableRandom random = new SplittableRandom(1);
    private final List<DirectoryUpdate> deliveredUpdates = new ArrayList<>();
    private List<Message> messages = new ArrayList<>();
    private ToIntFunction<Message> inboundDelayMs = _ -> 0;
    private double lossFraction;
    private int batchCount;
    private long nowNs;

    @BeforeEach
    void startCluster() {
        var cluster = new ClusterDefinition(
                1,
                IntStream.rangeClosed(1, NODE_COUNT)
                        .mapToObj(nodeId -> new NodeDescriptor(nodeId, nodeId, "domain" + nodeId, "", "", "", 100))
                        .toList());
        for (NodeDescriptor descriptor : cluster.founders()) {
            var environment = new NodeEnvironment(
                    descriptor.nodeId(),
                    () -> nowNs,
                    random,
                    (targetId, _, bytes) -> messages.add(new Message(descriptor.nodeId(), targetId, bytes, nowNs)));
            var context = new NodeContext(environment, descriptor, cluster, WorldTiming.DEFAULT);
            var gossip = new Gossip(context, new LogicalClock(environment.clock()));
            cluster.founders().forEach(gossip::addPeer);
            gossip.advertiseNode(new Advertisement.Node(descriptor, 0, false, 0, 0));
            nodes.put(descriptor.nodeId(), new Node(gossip, context.getDirectory()));
            nowNs += 1_000_000;
        }
        advertiseShards(1, 1);
        runFor(2_000);
        deliveredUpdates.clear();
    }

    @Test
    void coverageReachesEachNodeOnceAsDeltaWithin200Ms() {
        advertiseShards(1, 2);
        runFor(1);
        advertiseShards(1, 3);
        runFor(200);

        assertShardsKnown(1, 3);
        assertThat(deliveredUpdates)
                .hasSize(2 * NODE_COUNT * (NODE_COUNT - 1))
                .hasOnlyElementsOfType(AdvertisementDelta.class);
    }

    @Test
    void failedRelaysDelayNoLeaderChange() {
        nodes.keySet().removeAll(FAULTY_NODE_IDS);
        advertiseShards(2, 1);
        runFor(25);

        assertShardsKnown(2, 1);
    }

    @Test
    void coverageBypassesFailedRelaysLongBeforeTheirSuspicion() {
        nodes.keySet().removeAll(FAULTY_NODE_IDS);
        advertiseShards(1, 2);
        runFor(450);

        assertShardsKnown(1, 2);
    }

    @Test
    void coverageBypassesRelaysThatSendButReceiveNothing() {
        inboundDelayMs = message -> FAULTY_NODE_IDS.contains(message.targetId) ? Integer.MAX_VALUE : 0;

        assertCoverageBypassesFaultyNodes();
    }

    @Test
    void coverageBypassesRelaysThatReceiveFromOnePeerOnly() {
        inboundDelayMs =
                message -> FAULTY_NODE_IDS.contains(message.targetId) && message.senderId != message.targetId + 1
                        ? Integer.MAX_VALUE
                        : 0;

        assertCoverageBypassesFaultyNodes();
    }

    @Test
    void coverageBypassesRelaysThatReceiveEverythingLate() {
        inboundDelayMs = message -> FAULTY_NODE_IDS.contains(message.targetId) ? 2_000 : 0;
        runFor(4_000);

        assertCoverageBypassesFaultyNodes();
    }

    @Test
    void continuousElectionsShareBatches() {
        for (int term = 2; term <= 300; term++) {
            batchCount = term == 200 ? 0 : batchCount;
            nodes.get(1).gossip.advertiseShard(createShard(1, term, 1));
            runFor(10);
        }

        assertThat(batchCount)
                .as("batches in 1 s, with 10 heartbeats and 10 floods to each of 10 peers")
                .isLessThan(NODE_COUNT * 10 * 22);
        runFor(400);
        assertThat(nodes.values()).allMatch(node -> createShard(1, 300, 1).equals(node.directory.findShard(1)));
    }

    @Test
    void directoriesConvergeAfterLossAndFailures() {
        lossFraction = 0.1;
        for (int sequence = 2; sequence <= 10; sequence++) {
            nodes.remove(random.nextInt(1, NODE_COUNT));
            advertiseShards(1, sequence);
            runFor(150);
        }
        lossFraction = 0;
        runFor(5_000);

        assertShardsKnown(1, 10);
    }

    @Test
    void deltaOfAnotherPredecessorIsDetectedAndRepaired() {
        Advertisement.Shard other = createShard(50, 1, 2);
        nodes.get(50).directory.update(new Advertisement.Shard(1, 1, 2, 1, List.of(), other.coverage(), List.of(), 0));
        advertiseShards(1, 2);
        advertiseShards(1, 3);
        runFor(500);

        assertShardsKnown(1, 3);
    }

    private void assertCoverageBypassesFaultyNodes() {
        advertiseShards(1, 2);
        runFor(650);
        nodes.keySet().removeAll(FAULTY_NODE_IDS);
        assertShardsKnown(1, 2);
    }

    private void advertiseShards(int term, int sequence) {
        nodes.forEach((nodeId, node) -> node.gossip.advertiseShard(createShard(nodeId, term, sequence)));
    }

    private void assertShardsKnown(int term, int sequence) {
        nodes.forEach((nodeId, node) -> nodes.keySet()
                .forEach(shardId -> assertThat(node.directory.findShard(shardId))
                        .as("nodeId=%d", nodeId)
                        .isEqualTo(createShard(shardId, term, sequence))));
    }

    private static Advertisement.Shard createShard(int nodeId, int term, int sequence) {
        List<Rectangle> coverage = IntStream.range(0, 3 + sequence)
                .mapToObj(index -> Rectangle.ofPoint(10_000 * nodeId, 10_000 * index))
                .toList();
        return new Advertisement.Shard(nodeId, term, sequence, nodeId, List.of(), coverage, List.of(), 0);
    }

    private void runFor(int durationMs) {
        for (int step = 0; step < durationMs; step++) {
            nowNs += 1_000_000;
            List<Message> arriving = messages;
            messages = new ArrayList<>();
            arriving.forEach(this::deliverMessage);
            nodes.values().forEach(node -> node.gossip.poll(nowNs));
        }
    }

    private void deliverMessage(Message message) {
        Node target = nodes.get(message.targetId);
        if (nowNs - message.sentNs < inboundDelayMs.applyAsInt(message) * 1_000_000L) {
            messages.add(message);
        } else if (target != null && random.nextDouble() >= lossFraction) {
            var decoded = (WorldMessage.ForGossip) WorldMessage.CODEC.decode(message.bytes);
            if (decoded instanceof WorldMessage.GossipBatch batch) {
                batchCount++;
                deliveredUpdates.addAll(batch.updates());
            }
            target.gossip.onMessage(message.senderId, decoded);
        }
    }
}
