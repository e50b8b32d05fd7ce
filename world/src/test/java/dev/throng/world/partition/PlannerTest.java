package dev.throng.world.partition;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.shard.ChannelMessage;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Node 1 plans. It owns the west half of a venue, and every node has a capacity of 1,000. */
class PlannerTest {
    private static final int CAPACITY = 1_000;
    private static final int NODE_COUNT = 12;
    private static final TreeLeaf VENUE =
            createLeaf(TreeLeaf.ROOT, new Cut(true, 6_380_000), new Cut(false, 6_390_000));
    private static final TreeLeaf EAST = createLeaf(VENUE, new Cut(true, 6_390_000));
    private static final TreeLeaf WEST = VENUE.subtractLeaf(EAST).getFirst();

    private final Directory directory = new Directory(new ClusterDefinition(1, List.of()), () -> 0);
    private long sequence;
    private int earlierPeak;
    private int highMs;
    private int onRouteMs;
    private int waitingCount;
    private int usableCapacity = CAPACITY;
    private NodeState state = NodeState.ACTIVE;
    private boolean avoided;

    PlannerTest() {
        setOtherLoads(0);
    }

    @Test
    void splitsAboveTheThresholdIntoEqualParts() {
        assertThat(planTransfers(createLoad(WEST, 700))).isEmpty();
        Transfer transfer = assertSingleTransfer(Transfer.Reason.SPLIT, createLoad(WEST, 720));
        assertThat(transfer.sumDemand()).isBetween(320, 400);
        assertThat(transfer.leaves()).allMatch(part -> WEST.containsLeaf(part.leaf()));
    }

    @Test
    void splitsByUsableCapacity() {
        usableCapacity = 500;
        assertThat(assertSingleTransfer(Transfer.Reason.SPLIT, createLoad(WEST, 450))
                        .sumDemand())
                .isBetween(260, 340);
    }

    @Test
    void burstIsSplitOverMoreNodesThanItFillsYet() {
        assertThat(planTransfers(addEntries(createLoad(WEST, 520), WEST, 200, 1)))
                .hasSizeGreaterThan(5);
    }

    @Test
    void burstIsCutWhereItsRequestsAre() {
        LeafLoad town = createLoad(WEST, 600);
        LeafLoad load = addEntries(new LeafLoad(town.regionId(), VENUE, town.history(), town.points()), EAST, 120, 1);

        List<Transfer> transfers = planTransfers(load);

        assertThat(transfers)
                .hasSizeGreaterThan(5)
                .allSatisfy(transfer -> assertThat(transfer.leaves().stream()
                                .flatMap(part -> part.points().stream())
                                .filter(CutPlanner.Point::entering))
                        .hasSizeBetween(3, 20));
    }

    @Test
    void twoLargeGroupsAreNoBurst() {
        assertThat(planTransfers(addEntries(createLoad(WEST, 620), WEST, 2, 50)))
                .hasSize(1);
    }

    @Test
    void busyAvatarsMoveBeforeOrdinaryOnes() {
        LeafLoad traders = createLoad(EAST, 200);
        List<CutPlanner.Point> points = traders.points().stream()
                .map(point -> new CutPlanner.Point(point.x(), point.y(), 3))
                .toList();

        List<Transfer> transfers = planTransfers(
                createLoad(WEST, 400), traders.addSample(new LeafLoad.Sample(points, 600, 0, 0), 0, CAPACITY));

        assertThat(transfers)
                .flatExtracting(Transfer::leaves)
                .isNotEmpty()
                .allMatch(part -> EAST.containsLeaf(part.leaf()));
    }

    @Test
    void settledRouteStaysWhileAnotherLeafOverloadsItsNode() {
        onRouteMs = PlacementConstants.ROUTE_SETTLING_MS;

        List<Transfer> transfers = planTransfers(createRouteLoad(WEST, 650), createLoad(EAST, 250));

        assertThat(transfers)
                .flatExtracting(Transfer::leaves)
                .extracting(LeafLoad::leaf)
                .containsExactly(EAST);
    }

    @Test
    void edgeOfSettledRouteStaysWithIt() {
        onRouteMs = PlacementConstants.ROUTE_SETTLING_MS;
        setOtherLoads(200);
        assertThat(planTransfers(createRouteLoad(WEST, 970), createLoad(EAST, 30)))
                .isEmpty();
    }

    @Test
    void recurringPeakSplitsOnlyIfItLasts() {
        earlierPeak = 800;
        assertThat(planTransfers(createLoad(WEST, 900))).isEmpty();
        highMs = PlacementConstants.SUSTAINED_MS;
        assertSingleTransfer(Transfer.Reason.SPLIT, createLoad(WEST, 900));
    }

    @Test
    void settledRouteMovesOnlyToIdleNodesOrUnderLastingLoad() {
        LeafLoad returned = createRouteLoad(WEST, 980);
        setOtherLoads(200);
        assertSingleTransfer(Transfer.Reason.SPLIT, returned);

        onRouteMs = PlacementConstants.ROUTE_SETTLING_MS;
        assertThat(planTransfers(returned)).isEmpty();

        highMs = PlacementConstants.PIN_TIMEOUT_MS;
        assertSingleTransfer(Transfer.Reason.SPLIT, returned);

        highMs = 0;
        setOtherLoads(0);
        assertSingleTransfer(Transfer.Reason.SPLIT, returned);
    }

    @Test
    void waitingCrossingsDoNotMoveSettledRoute() {
        onRouteMs = PlacementConstants.ROUTE_SETTLING_MS;
        waitingCount = 350;
        setOtherLoads(200);
        assertThat(planTransfers(createRouteLoad(WEST, 1_300))).isEmpty();
    }

    @Test
    void doesNotSplitOntoNodesThatAreNearlyAsFull() {
        setOtherLoads(600);
        assertThat(planTransfers(createLoad(WEST, 800))).isEmpty();
    }

    @Test
    void returningCrowdUsesTheOldCutAndItsLastOwner() {
        var east = new TreeLeaf(EAST.path(), 2, getRegionId(7));
        Transfer transfer = assertSingleTransfer(Transfer.Reason.SPLIT, createLoad(WEST, 400), createLoad(east, 340));
        assertThat(transfer.leaves()).extracting(LeafLoad::leaf).containsExactly(east);
        assertThat(transfer.target().getNodeId()).isEqualTo(7);
    }

    @Test
    void lightLeafMergesWithItsSiblingAfterTheDelay() {
        advertiseLeaf(3, EAST);
        assertThat(planTransfers(advanceTime(createLoad(WEST, 20), 60_000))).isEmpty();
        LeafLoad light = advanceTime(createLoad(WEST, 20), PlacementConstants.MERGE_DELAY_MS);
        assertThat(assertSingleTransfer(Transfer.Reason.MERGE, light).target().getNodeId())
                .isEqualTo(3);
        setOtherLoads(850);
        assertThat(planTransfers(light)).isEmpty();
    }

    @Test
    void leafThatCrowdLeftOnFootBecomesDormantInTheSurroundingRegion() {
        advertiseLeaf(3, EAST);
        advertiseLeaf(4, TreeLeaf.ROOT.subtractLeaf(VENUE).getFirst());
        LeafLoad vacant = createLoad(WEST, 500)
                .addSample(new LeafLoad.Sample(List.of(), 0, 0, 0), PlacementConstants.MERGE_DELAY_MS, CAPACITY);

        Transfer transfer = assertSingleTransfer(Transfer.Reason.VACATE, vacant);

        assertThat(transfer.target().getNodeId()).isEqualTo(4);
        ChannelMessage.MovedLeaf moved = transfer.createCommand(1).leaves().getFirst();
        assertThat(moved.history().dormant()).isTrue();
        assertThat(moved.leaf().lastRegionId()).isEqualTo(getRegionId(1));
    }

    @Test
    void dormantLeafReturnsToItsLastOwner() {
        advertiseLeaf(7, EAST);
        LeafLoad load = createLoad(new TreeLeaf(WEST.path(), 2, getRegionId(7)), 30);
        assertThat(assertSingleTransfer(
                                Transfer.Reason.RETURN,
                                load.withHistory(load.history().withDormant(true)))
                        .target()
                        .getNodeId())
                .isEqualTo(7);
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void drainingOrAvoidedNodeSpreadsAllItsLoad(boolean draining) {
        state = draining ? NodeState.DRAINING : NodeState.ACTIVE;
        avoided = !draining;
        setOtherLoads(450);
        List<Transfer> transfers = planTransfers(createLoad(WEST, 600));
        assertThat(transfers)
                .allMatch(transfer -> transfer.reason() == Transfer.Reason.EVACUATE && transfer.sumDemand() <= 300);
        assertThat(transfers.stream().mapToInt(Transfer::sumDemand).sum()).isEqualTo(600);
    }

    @Test
    void secondRegionIsEmptiedIntoTheFirst() {
        LeafLoad load = createLoad(EAST, 200);
        Transfer transfer = assertSingleTransfer(
                Transfer.Reason.CONSOLIDATE,
                createLoad(WEST, 100),
                new LeafLoad(getRegionId(2), EAST, load.history(), load.points()));
        assertThat(transfer.getSourceRegionId()).isEqualTo(getRegionId(2));
        assertThat(transfer.target().regionId()).isEqualTo(getRegionId(1));
    }

    @Test
    void siblingsCoalesceOnceBothHaveOutlivedTheirSplit() {
        LeafLoad west = advanceTime(createLoad(WEST, 10), PlacementConstants.CUT_RETENTION_MS);
        assertThat(Planner.planCoalescing(List.of(west, createLoad(EAST, 10)), directory))
                .isEmpty();
        assertThat(Planner.planCoalescing(
                        List.of(west, advanceTime(createLoad(EAST, 10), PlacementConstants.CUT_RETENTION_MS)),
                        directory))
                .containsExactly(VENUE.getBounds());
    }

    @Test
    void vacantRouteKeepsItsCutOnlyWhileTheTreeHasRoom() {
        LeafLoad west = createVacatedLoad(WEST, PlacementConstants.MERGE_DELAY_MS);
        List<LeafLoad> vacant = List.of(west, createVacatedLoad(EAST, PlacementConstants.MERGE_DELAY_MS));
        int maxLeafCount = PlacementConstants.MAX_RETAINED_LEAVES_PER_NODE
                * directory.listNodes().size();
        assertThat(vacant).allMatch(LeafLoad::isOnRoute);

        advertiseLeaves(2, Collections.nCopies(maxLeafCount, EAST));
        assertThat(Planner.planCoalescing(vacant, directory)).isEmpty();

        advertiseLeaf(3, WEST);
        assertThat(Planner.planCoalescing(vacant, directory)).containsExactly(VENUE.getBounds());
        assertThat(Planner.planCoalescing(
                        List.of(west, createVacatedLoad(EAST, PlacementConstants.MERGE_DELAY_MS - 1)), directory))
                .isEmpty();
    }

    private Transfer assertSingleTransfer(Transfer.Reason expectedReason, LeafLoad... leaves) {
        List<Transfer> transfers = planTransfers(leaves);
        assertThat(transfers).extracting(Transfer::reason).containsExactly(expectedReason);
        return transfers.getFirst();
    }

    private List<Transfer> planTransfers(LeafLoad... leaves) {
        int load = Stream.of(leaves).mapToInt(LeafLoad::getDemand).sum();
        var node = new Advertisement.Node(
                createDescriptor(1),
                1,
                state,
                load,
                getRegionId(1),
                load - waitingCount,
                load,
                load,
                Stream.of(leaves).mapToInt(LeafLoad::fanOut).sum(),
                usableCapacity,
                avoided);
        return Planner.planTransfers(new LoadSnapshot(
                node,
                List.of(leaves),
                new LoadSnapshot.Trend(
                        earlierPeak, highMs, onRouteMs, PlacementConstants.MIN_TENURE_MS, 1, waitingCount, 0),
                directory,
                Set.of(),
                0,
                0,
                1));
    }

    private void setOtherLoads(int load) {
        for (int nodeId = 2; nodeId <= NODE_COUNT; nodeId++) {
            directory.update(
                    new Advertisement.Node(createDescriptor(nodeId), ++sequence, false, load, getRegionId(nodeId)));
        }
    }

    private void advertiseLeaf(int nodeId, TreeLeaf leaf) {
        advertiseLeaves(nodeId, List.of(leaf));
    }

    private void advertiseLeaves(int nodeId, List<TreeLeaf> leaves) {
        directory.update(new Advertisement.Shard(
                getRegionId(nodeId),
                1,
                ++sequence,
                nodeId,
                leaves.stream().map(leaf -> new Leaf(leaf.getBounds(), 0)).toList(),
                List.of(),
                List.of(),
                0));
    }

    private static LeafLoad createLoad(TreeLeaf leaf, int demand) {
        var random = new SplittableRandom(demand);
        Rectangle bounds = leaf.getBounds();
        List<CutPlanner.Point> points = IntStream.range(0, demand)
                .mapToObj(_ -> new CutPlanner.Point(
                        random.nextInt(bounds.minX(), bounds.maxX()), random.nextInt(bounds.minY(), bounds.maxY()), 1))
                .toList();
        return new LeafLoad(getRegionId(1), leaf, LeafHistory.NONE, List.of())
                .addSample(new LeafLoad.Sample(points, demand, 0, 0), 0, CAPACITY);
    }

    private static LeafLoad createRouteLoad(TreeLeaf leaf, int demand) {
        LeafLoad peak = createLoad(leaf, demand);
        return peak.addSample(new LeafLoad.Sample(List.of(), 0, 0, 0), 100, CAPACITY)
                .addSample(new LeafLoad.Sample(peak.points(), demand, 0, 0), 100, CAPACITY);
    }

    private static LeafLoad createVacatedLoad(TreeLeaf leaf, int vacantMs) {
        return createLoad(leaf, 200).addSample(new LeafLoad.Sample(List.of(), 0, 0, 0), vacantMs, CAPACITY);
    }

    private static LeafLoad addEntries(LeafLoad load, TreeLeaf destination, int groupCount, int groupSize) {
        Stream<CutPlanner.Point> requests = createLoad(destination, groupCount).points().stream()
                .map(point -> new CutPlanner.Point(point.x(), point.y(), groupSize, true));
        List<CutPlanner.Point> points =
                Stream.concat(load.points().stream(), requests).toList();
        int entryCount = groupCount * groupSize;
        return load.addSample(new LeafLoad.Sample(points, load.getDemand() + entryCount, entryCount, 0), 100, CAPACITY);
    }

    private static LeafLoad advanceTime(LeafLoad load, int elapsedMs) {
        return load.addSample(new LeafLoad.Sample(load.points(), load.getDemand(), 0, 0), elapsedMs, CAPACITY);
    }

    private static TreeLeaf createLeaf(TreeLeaf parent, Cut... cuts) {
        TreeLeaf leaf = parent;
        for (Cut cut : cuts) {
            leaf = leaf.getChild(cut.getUpper(leaf.getBounds()));
        }
        return leaf;
    }

    private static NodeDescriptor createDescriptor(int nodeId) {
        return new NodeDescriptor(nodeId, 1, "domain", "", "", "", CAPACITY);
    }

    private static int getRegionId(int nodeId) {
        return ShardIds.of(nodeId, ShardIds.INITIAL_REGION_SLOT);
    }
}
