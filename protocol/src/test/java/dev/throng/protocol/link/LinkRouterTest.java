package dev.throng.protocol.link;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.link.TestNetwork.Connection;
import dev.throng.protocol.link.TestNetwork.Flow;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class LinkRouterTest {
    private static final String CONTROL_PACKETS = "linkControlPackets";
    private static final String RELAYS_CHOSEN = "linkRelaysChosen";
    private static final String RELAYED_LINKS = "relayedLinks";

    private final TestNetwork network = new TestNetwork(7, 1);

    @ParameterizedTest
    @ValueSource(ints = {50, 100})
    void addsNoPacketToTrafficInBothDirections(int periodMs) {
        List<Flow> flows = List.of(network.startFlow(1, 2, periodMs), network.startFlow(2, 1, periodMs));
        network.runFor(5_000);

        assertThat(network.sumCounter(CONTROL_PACKETS)).isZero();
        network.drainFlows();
        flows.forEach(flow -> assertComplete(flow, 1));
    }

    @Test
    void idleLinkHasNoPacketAndNoTimer() {
        network.startFlow(1, 2, 50);
        network.runFor(1_500);
        network.drainFlows();
        assertThat(network.sumCounter(CONTROL_PACKETS)).isEqualTo(10);

        network.runFor(5_000);

        assertThat(network.sumCounter(CONTROL_PACKETS)).isEqualTo(10);
        assertThat(network.getServer(1).dueNs).isEqualTo(Long.MAX_VALUE);
        assertThat(network.getServer(2).dueNs).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void reportsDelayAboveTheLeastRecentOneToTheSender() {
        Connection connection = network.getConnection(1, 2);
        LinkRouter sender = network.getServer(1).router;
        network.startFlow(1, 2, 50);
        network.startFlow(2, 1, 50);
        network.runFor(1_000);
        int baseUs = connection.delayMs * 1_000;
        assertThat(sender.takeTransit(2)).isEqualTo(new Transport.Transit(baseUs, 0));
        assertThat(sender.takeTransit(2)).isNull();

        connection.delayMs += 7;
        network.runFor(200);
        assertThat(sender.takeTransit(2)).isEqualTo(new Transport.Transit(baseUs, 7_000_000));
        assertThat(network.getServer(2).router.takeTransit(1)).isEqualTo(new Transport.Transit(1_000, 0));

        network.runFor(2_200);
        var _ = sender.takeTransit(2);
        network.runFor(200);
        assertThat(sender.takeTransit(2)).isEqualTo(new Transport.Transit(baseUs + 7_000, 0));
    }

    @Test
    void reportsJitterOfEachTicksLastRequest() {
        var meter = new JitterMeter();
        receiveRequest(meter, 0, 0);
        receiveRequest(meter, 25, 9);
        receiveRequest(meter, 47, 2);
        assertThat(meter.takeReportUs()).isEqualTo(2_000);

        // The first of these has arrived after the tick's report.
        receiveRequest(meter, 97, 12);
        receiveRequest(meter, 125, 0);
        receiveRequest(meter, 147, 1);
        assertThat(meter.takeReportUs()).isEqualTo(12_000);
    }

    private static void receiveRequest(JitterMeter meter, int sendTimeMs, int delayMs) {
        meter.onPacket(
                new Packet(
                        3,
                        4,
                        1,
                        1,
                        1,
                        0,
                        sendTimeMs * 1_000,
                        Packet.NO_JITTER,
                        0,
                        Service.GATEWAY_REQUEST,
                        new byte[0]),
                (sendTimeMs + delayMs) * 1_000_000L);
    }

    @Test
    void dropsAndCountsOversizedMessage() {
        List<Packet> packets = new ArrayList<>();
        var router =
                new LinkRouter(ComponentIds.of(1, false), () -> 0, new Random(1), (_, packet) -> packets.add(packet));

        router.send(2, Service.MIRROR, new byte[LinkRouter.MAX_MESSAGE_BYTES + 1]);

        assertThat(packets).isEmpty();
        assertThat(router.getCounters()).containsEntry("linkOversizedMessages", 1L);
    }

    @Test
    void doesNotCopyMessage() {
        List<Packet> packets = new ArrayList<>();
        var router =
                new LinkRouter(ComponentIds.of(1, false), () -> 0, new Random(1), (_, packet) -> packets.add(packet));
        var frame = new byte[1 << 20];

        router.send(2, Service.MIRROR, frame);
        router.send(3, Service.MIRROR, frame);

        assertThat(packets)
                .hasSize(2)
                .allSatisfy(packet -> assertThat(packet.payload()).isSameAs(frame));
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void relaysOnlyBrokenDirectionsAndReturnsWithoutLossOrDelay(boolean oneWay, boolean holding) {
        List<Flow> flows = List.of(network.startFlow(1, 2, 1), network.startFlow(2, 1, 50));
        List<Connection> broken = List.of(network.getConnection(1, 2), network.getConnection(2, 1))
                .subList(0, oneWay ? 1 : 2);
        network.runFor(1_000);

        broken.forEach(connection -> setObstruction(connection, holding, !holding));
        network.runFor(3_000);
        assertThat(network.sumCounter(RELAYED_LINKS)).isEqualTo(broken.size());
        for (Flow flow : flows) {
            assertThat(flow.maxDelayMs).isLessThanOrEqualTo(230);
            flow.maxDelayMs = 0;
        }

        broken.forEach(connection -> setObstruction(connection, false, false));
        network.runFor(250);
        assertThat(network.sumCounter(RELAYED_LINKS)).isZero();
        network.drainFlows();
        assertThat(network.sumCounter(RELAYS_CHOSEN)).isEqualTo(broken.size());
        flows.forEach(flow -> assertComplete(flow, 2));
    }

    /** Server 1,001 is a dedicated gateway. Only the flow's source searches, so each end's candidates are tested. */
    @ParameterizedTest
    @CsvSource({"500,1001", "1001,500", "500,7", "7,500"})
    void findsRelayForNodeThatReachesOnlyTwoReplicas(int sourceNodeId, int targetNodeId) {
        var large = new TestNetwork(1_000, 1);
        for (int nodeId : List.of(20, 30, 501, 502, 503, 504)) {
            int peerNodeId = nodeId < 500 ? sourceNodeId : 500;
            large.startFlow(nodeId, peerNodeId, 50);
            large.startFlow(peerNodeId, nodeId, 50);
        }
        Flow flow = large.startFlow(sourceNodeId, targetNodeId, 50);
        large.runFor(500);

        IntStream.rangeClosed(1, 1_001)
                .filter(nodeId -> nodeId != 502 && nodeId != 503)
                .forEach(nodeId -> large.setCut(500, nodeId, true));
        large.runFor(1_000);
        large.drainFlows();

        assertComplete(flow, 230);
    }

    @Test
    void replacesFailedRelay() {
        Flow flow = network.startFlow(1, 2, 50);
        IntStream.of(2, 4, 5, 6, 7).forEach(nodeId -> network.setCut(1, nodeId, true));
        network.runFor(2_000);
        flow.maxDelayMs = 0;

        IntStream.of(4, 5, 6, 7).forEach(nodeId -> network.setCut(1, nodeId, false));
        network.getServer(3).paused = true;
        network.runFor(2_000);
        network.getServer(3).paused = false;
        network.drainFlows();

        assertComplete(flow, 230);
        assertThat(network.sumCounter(RELAYS_CHOSEN)).isEqualTo(2);
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 2})
    void reachesPeerThatRestartsWhileLinkIsCut(int restartedNodeId) {
        Flow flow = network.startFlow(1, 2, 50);
        network.runFor(500);
        network.setCut(1, 2, true);
        network.runFor(1_000);

        network.getServer(restartedNodeId).restart();
        network.runFor(300);

        assertThat(flow.receivedIndexes).isSorted().doesNotHaveDuplicates().endsWith(flow.sentCount - 1);
    }

    @ParameterizedTest
    @ValueSource(ints = {60, 160, 175, 400, 3_000})
    void neitherRelaysNorLosesMessagesOfPausedPeer(int pauseMs) {
        List<Flow> flows = List.of(network.startFlow(1, 2, 50), network.startFlow(2, 1, 50));
        for (int index = 0; index < 20; index++) {
            network.runFor(43);
            network.getServer(2).paused = true;
            network.runFor(pauseMs);
            network.getServer(2).paused = false;
        }
        network.drainFlows();

        assertThat(network.sumCounter(RELAYS_CHOSEN)).isZero();
        flows.forEach(flow -> assertComplete(flow, pauseMs + 1));
    }

    @ParameterizedTest
    @ValueSource(ints = {80, 300})
    void doesNotRelayPeerThatIsLateOnEveryPath(int delayMs) {
        List<Flow> flows = List.of(network.startFlow(1, 2, 50), network.startFlow(2, 1, 400));
        network.runFor(500);

        IntStream.rangeClosed(1, 7).forEach(nodeId -> network.getConnection(2, nodeId).delayMs = delayMs);
        network.runFor(5_000);
        network.drainFlows();

        assertThat(network.sumCounter(RELAYS_CHOSEN)).isZero();
        flows.forEach(flow -> assertComplete(flow, delayMs));
    }

    @Test
    void probesRepeatedlyLatePeerLessAndStillRelaysAroundBrokenLink() {
        Flow flow = network.startFlow(1, 2, 50);
        network.startFlow(2, 1, 50);
        network.runFor(500);
        List<Long> packetCounts = new ArrayList<>();
        for (int index = 0; index < 2; index++) {
            long startCount = network.sumCounter(CONTROL_PACKETS);
            network.getServer(2).paused = true;
            network.runFor(300);
            network.getServer(2).paused = false;
            network.runFor(200);
            packetCounts.add(network.sumCounter(CONTROL_PACKETS) - startCount);
        }
        assertThat(packetCounts.getLast()).isLessThan(packetCounts.getFirst() / 2);

        network.setCut(1, 2, true);
        network.runFor(1_000);
        network.drainFlows();
        assertComplete(flow, 301);
        assertThat(network.sumCounter(RELAYS_CHOSEN)).isEqualTo(2);
    }

    @Test
    void searchesForDeadPeerOnlyThroughOwnPeersAndItsReplicas() {
        var large = new TestNetwork(1_000, 1);
        List.of(2, 3, 500).forEach(nodeId -> large.startFlow(1, nodeId, 50));
        large.getServer(500).paused = true;
        large.runFor(20_000);

        assertThat(large.listTargetNodeIds(1)).containsExactlyInAnyOrder(2, 3, 500, 501, 502, 503, 504);
    }

    @Test
    void stopsProbingWhileAllPeersAreLateAndThenRelaysInTime() {
        List<Flow> flows = IntStream.rangeClosed(2, 7)
                .mapToObj(nodeId -> network.startFlow(1, nodeId, 50))
                .toList();
        pausePeersRepeatedly(10);
        long startCount = network.sumCounter("linkPacketsForwarded");
        pausePeersRepeatedly(10);
        assertThat(network.sumCounter("linkPacketsForwarded")).isEqualTo(startCount);

        network.runFor(10_000);
        flows.getFirst().maxDelayMs = 0;
        network.setCut(1, 2, true);
        network.runFor(1_000);
        network.drainFlows();
        assertComplete(flows.getFirst(), 230);
    }

    private void pausePeersRepeatedly(int pauseCount) {
        for (int index = 0; index < pauseCount; index++) {
            IntStream.rangeClosed(2, 7).forEach(nodeId -> network.getServer(nodeId).paused = true);
            network.runFor(250);
            IntStream.rangeClosed(2, 7).forEach(nodeId -> network.getServer(nodeId).paused = false);
            network.runFor(150);
        }
    }

    @Test
    void backsOffFromDeadPeerAndStopsWithTheMessages() {
        Flow flow = network.startFlow(1, 2, 50);
        network.getServer(2).paused = true;
        network.runFor(20_000);
        network.drainFlows();
        network.runFor(500);

        assertThat(network.sumCounter(CONTROL_PACKETS)).isBetween(1L, flow.sentCount / 3L);
        assertThat(network.getServer(1).dueNs).isEqualTo(Long.MAX_VALUE);
    }

    @Test
    void deliversInOrderAndAtMostOnceUnderRandomFaults() {
        for (int seed = 0; seed < 100; seed++) {
            var random = new Random(seed);
            var faulty = new TestNetwork(4, seed);
            List<Flow> flows =
                    List.of(faulty.startFlow(1, 2, 10), faulty.startFlow(3, 2, 50), faulty.startFlow(2, 3, 130));
            faulty.startFlow(2, 1, 50);
            for (int index = 0; index < 60; index++) {
                injectRandomFault(faulty, random);
                faulty.runFor(random.nextInt(300));
            }
            for (int index = 0; index < 16; index++) {
                faulty.getServer(index / 4 + 1).paused = false;
                Connection connection = faulty.getConnection(index / 4 + 1, index % 4 + 1);
                setObstruction(connection, false, false);
                connection.delayMs = 1;
            }
            faulty.runFor(1_500);
            faulty.drainFlows();

            assertThat(faulty.sumCounter(RELAYED_LINKS)).as("seed=%d", seed).isZero();
            for (Flow flow : flows) {
                assertThat(flow.receivedIndexes)
                        .as("seed=%d", seed)
                        .isSorted()
                        .doesNotHaveDuplicates()
                        .endsWith(flow.sentCount - 1);
            }
        }
    }

    private static void injectRandomFault(TestNetwork faulty, Random random) {
        Connection connection = random.nextBoolean()
                ? faulty.getConnection(1, 2)
                : faulty.getConnection(random.nextInt(1, 5), random.nextInt(1, 5));
        switch (random.nextInt(7)) {
            case 0 -> faulty.getServer(1).restart();
            case 1 -> faulty.getServer(random.nextInt(1, 5)).paused = random.nextInt(3) == 0;
            case 2 -> connection.delayMs = 1 << random.nextInt(9);
            case 3, 4 -> setObstruction(connection, random.nextBoolean(), random.nextBoolean());
            default -> setObstruction(connection, false, false);
        }
    }

    private static void setObstruction(Connection connection, boolean holding, boolean dropping) {
        connection.holding = holding;
        connection.dropping = dropping;
    }

    private static void assertComplete(Flow flow, long maxDelayMs) {
        assertThat(flow.receivedIndexes)
                .isNotEmpty()
                .isEqualTo(IntStream.range(0, flow.sentCount).boxed().toList());
        assertThat(flow.maxDelayMs).isLessThanOrEqualTo(maxDelayMs);
    }
}
