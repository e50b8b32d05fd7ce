package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.WorldNotice;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Nodes 1 to 8 share a failure domain; nodes 9 and 10 have one each. */
class DirectoryFeedTest {
    private static final int GATEWAY_ID = 100;
    private static final List<Advertisement> ADVERTISEMENTS =
            List.of(new Advertisement.Node(createDescriptor(1), 1, false, 0, 0));

    private final Map<Integer, Long> leaseIdsByNodeId = new TreeMap<>();
    private long nowNs;
    private final Gateway gateway = createGateway(GATEWAY_ID);

    @Test
    void holdsThreeLeasesInDifferentFailureDomains() {
        gateway.poll();

        assertThat(leaseIdsByNodeId).hasSize(3).containsKeys(9, 10);
    }

    /** The node sends batches 0 to 2, so {@code lostNumber} 3 loses none. */
    @ParameterizedTest
    @CsvSource({"0,true", "1,true", "2,true", "3,false"})
    void requestsWholeDirectoryOnlyAfterLostBatch(int lostNumber, boolean expectedRequest) {
        gateway.poll();
        Map<Integer, Long> initialLeaseIds = Map.copyOf(leaseIdsByNodeId);
        IntStream.rangeClosed(0, 2)
                .filter(number -> number != lostNumber)
                .forEach(number -> deliverBatch(initialLeaseIds, number, ADVERTISEMENTS));

        for (int renewal = 0; renewal < 4; renewal++) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(250);
            gateway.poll();
            deliverBatch(initialLeaseIds, 2, List.of());
        }

        assertThat(leaseIdsByNodeId).containsOnlyKeys(initialLeaseIds.keySet());
        assertThat(leaseIdsByNodeId.values())
                .allMatch(leaseId -> initialLeaseIds.containsValue(leaseId) != expectedRequest);
    }

    @Test
    void movesLeaseFromNodeWithManyButKeepsThreeFailureDomains() {
        gateway.poll();
        List<Integer> initialNodeIds = List.copyOf(leaseIdsByNodeId.keySet());
        List<Advertisement> others = IntStream.range(101, 105)
                .<Advertisement>mapToObj(gatewayId ->
                        new Advertisement.Gateway(createDescriptor(gatewayId), 1, false, initialNodeIds, false, 0, 100))
                .toList();
        for (int renewal = 0; renewal < 200; renewal++) {
            deliverBatch(Map.copyOf(leaseIdsByNodeId), 0, others);
            leaseIdsByNodeId.clear();
            nowNs += TimeUnit.MILLISECONDS.toNanos(250);
            gateway.poll();
        }

        assertThat(leaseIdsByNodeId).hasSize(3).containsKeys(9, 10).doesNotContainKey(initialNodeIds.getFirst());
    }

    @Test
    void refusesIdentifierOfFounder() {
        assertThatIllegalArgumentException().isThrownBy(() -> createGateway(3)).withMessageContaining("gatewayId=3");
    }

    private void deliverBatch(Map<Integer, Long> leaseIds, long batchNumber, List<Advertisement> advertisements) {
        leaseIds.forEach((nodeId, leaseId) -> gateway.onMessage(
                nodeId,
                Service.WORLD_NOTICE,
                WorldNotice.CODEC.encode(
                        new WorldNotice.Advertised(leaseId, batchNumber, List.copyOf(advertisements)))));
    }

    private Gateway createGateway(int gatewayId) {
        var environment = new NodeEnvironment(gatewayId, () -> nowNs, new SplittableRandom(1), (nodeId, _, message) -> {
            if (DirectoryRequest.CODEC.decode(message) instanceof DirectoryRequest.RenewLease renewal) {
                leaseIdsByNodeId.put(nodeId, renewal.leaseId());
            }
        });
        var cluster = new ClusterDefinition(
                1,
                IntStream.rangeClosed(1, 10)
                        .mapToObj(DirectoryFeedTest::createDescriptor)
                        .toList());
        return new Gateway(
                environment,
                createDescriptor(gatewayId),
                cluster,
                _ -> new Identity(1, false, Roster.NONE),
                GatewayOptions.DEFAULTS,
                () -> {});
    }

    private static NodeDescriptor createDescriptor(int serverId) {
        return new NodeDescriptor(serverId, 0, "domain" + Math.max(8, serverId), "", "", "", 100);
    }
}
