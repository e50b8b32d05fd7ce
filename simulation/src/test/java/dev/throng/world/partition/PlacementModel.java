package dev.throng.world.partition;

import dev.throng.loadtest.scenario.AreaShards;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeState;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.shard.ChannelMessage;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.IntSummaryStatistics;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.ToIntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Plays a scenario's logins and teleports against the {@link Planner} alone. Handoffs are instant, nobody walks or is refused, and each
 * gateway serves one k-d area of spawn positions. The main job takes seconds at full size.
 */
final class PlacementModel {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(Partitioner.INTERVAL_MS);
    private static final int INTERVALS_PER_SECOND = 1_000 / Partitioner.INTERVAL_MS;

    /** The field of the main job. */
    static final Rectangle FIELD = new Rectangle(2_700_000, 3_625_000, 2_730_000, 3_656_000);

    private static final class Group {
        final int size;
        final int gatewayIndex;
        Position position;

        @Nullable
        Cell cell;

        Group(PlannedGroup planned, int gatewayIndex) {
            this.size = planned.size();
            this.gatewayIndex = gatewayIndex;
            this.position = planned.spawn();
        }
    }

    private record Entry(long timeNs, Group group, Position destination) {}

    /** A leaf with its groups. */
    private static final class Cell {
        final Set<Group> groups = new LinkedHashSet<>();
        final Set<Group> enteringGroups = new LinkedHashSet<>();
        LeafLoad load;
        int exitCount;
        boolean changed = true;

        Cell(LeafLoad load) {
            this.load = load;
        }

        int countAvatars(Rectangle bounds) {
            return groups.stream()
                    .filter(group -> bounds.contains(group.position.x(), group.position.y()))
                    .mapToInt(group -> group.size)
                    .sum();
        }
    }

    private final class Node {
        final NodeDescriptor descriptor;
        final int regionId;
        final int usableCapacity;
        final List<Cell> cells = new ArrayList<>();
        final TrendMeter trend = new TrendMeter();

        Node(NodeDescriptor descriptor) {
            this.descriptor = descriptor;
            boolean slow = random.nextInt(100) < Integer.getInteger("slowPercent", 0);
            this.usableCapacity = (int) (descriptor.capacity() * (slow ? random.nextDouble(0.5, 1) : 1));
            this.regionId = ShardIds.of(descriptor.nodeId(), ShardIds.INITIAL_REGION_SLOT);
        }

        List<LeafLoad> listLoads() {
            return cells.stream().map(cell -> cell.load).toList();
        }

        int sumLoads(ToIntFunction<LeafLoad> measure) {
            return listLoads().stream().mapToInt(measure).sum();
        }

        int countAvatars(Rectangle bounds) {
            return cells.stream().mapToInt(cell -> cell.countAvatars(bounds)).sum();
        }

        Advertisement.Node describeNode() {
            int load = sumLoads(LeafLoad::getDemand);
            return new Advertisement.Node(
                    descriptor,
                    ++sequence,
                    NodeState.ACTIVE,
                    load,
                    regionId,
                    sumLoads(leaf -> leaf.points().size()),
                    load,
                    sumLoads(LeafLoad::getForecast),
                    sumLoads(LeafLoad::fanOut),
                    usableCapacity,
                    false);
        }

        void advertiseState() {
            directory.update(describeNode());
            List<LeafLoad> loads = listLoads();
            directory.update(new Advertisement.Shard(
                    regionId,
                    1,
                    ++sequence,
                    descriptor.nodeId(),
                    loads.stream()
                            .map(load -> new Leaf(load.getBounds(), load.leaf().epoch()))
                            .toList(),
                    List.of(),
                    List.of(),
                    0,
                    loads.stream().map(LeafLoad::history).toList(),
                    List.of(),
                    Advertisement.Replication.UNKNOWN));
        }
    }

    long moveCount;
    long fieldMoveCount;

    private final List<Node> nodes = new ArrayList<>();
    private final PriorityQueue<Entry> entries = new PriorityQueue<>(Comparator.comparingLong(Entry::timeNs));
    private final SubscriptionModel subscriptions = new SubscriptionModel();
    private final Directory directory;
    private final SplittableRandom random;
    private long avatarCount;
    private long sequence;
    private long intervalIndex;

    PlacementModel(Scenario scenario, int nodeCount, int nodeCapacity, int gatewayCount) {
        random = new SplittableRandom(scenario.seed());
        var definition = new ClusterDefinition(
                1,
                IntStream.rangeClosed(1, nodeCount)
                        .mapToObj(nodeId -> new NodeDescriptor(nodeId, 1, "domain" + nodeId, "", "", "", nodeCapacity))
                        .toList());
        directory = new Directory(definition, () -> 0);
        var layout = new InitialLayout(definition);
        definition.founders().forEach(founder -> nodes.add(new Node(founder)));
        for (Node node : nodes) {
            layout.listLeaves(node.regionId)
                    .forEach(leaf ->
                            node.cells.add(new Cell(new LeafLoad(node.regionId, leaf, LeafHistory.NONE, List.of()))));
            node.advertiseState();
        }
        scheduleEntries(Plan.create(scenario).getGroups(), 0, gatewayCount);
    }

    /** Runs {@code FILE NODES SCALE CAPACITY GATEWAYS SEED SECOND...}, and prints the state at each of those seconds. */
    static void main(String[] arguments) {
        Scenario scenario = ScenarioSource.read(
                        Path.of(arguments[0]), Double.parseDouble(arguments[2]), Long.valueOf(arguments[5]))
                .load();
        var model = new PlacementModel(
                scenario,
                Integer.parseInt(arguments[1]),
                Integer.parseInt(arguments[3]),
                Integer.parseInt(arguments[4]));
        Stream.of(arguments).skip(6).mapToInt(Integer::parseInt).forEach(second -> {
            model.runUntil(second);
            System.out.println(model.formatState());
        });
    }

    void runUntil(int second) {
        while (intervalIndex < (long) second * INTERVALS_PER_SECOND) {
            intervalIndex++;
            while (!entries.isEmpty() && entries.peek().timeNs <= intervalIndex * INTERVAL_NS) {
                applyEntry(entries.remove());
            }
            nodes.forEach(node -> node.cells.forEach(cell -> measureCell(cell, node.usableCapacity)));
            nodes.stream()
                    .filter(node -> (intervalIndex + node.descriptor.nodeId()) % 3 == 0)
                    .forEach(node -> directory.update(node.describeNode()));
            if (intervalIndex % INTERVALS_PER_SECOND == 0) {
                nodes.forEach(Node::advertiseState);
            }
            double meanLoad = (double) streamCells()
                            .mapToInt(cell -> cell.load.getDemand())
                            .sum()
                    / nodes.stream().mapToInt(node -> node.usableCapacity).sum();
            nodes.forEach(node -> planNode(node, meanLoad));
        }
    }

    /** Returns the avatars within {@code bounds} of each node that has any. */
    IntSummaryStatistics summarizeOwners(Rectangle bounds) {
        return nodes.stream()
                .mapToInt(node -> node.countAvatars(bounds))
                .filter(count -> count > 0)
                .summaryStatistics();
    }

    /** Returns the number of (gateway, region) pairs in which a viewer is within {@code range} of the region. */
    int countPairs(int range) {
        return nodes.stream()
                .mapToInt(node -> subscriptions.countGateways(
                        node.listLoads().stream().map(LeafLoad::getBounds).toList(), range))
                .sum();
    }

    private String formatState() {
        IntSummaryStatistics world = summarizeOwners(Rectangle.WORLD);
        IntSummaryStatistics field = summarizeOwners(FIELD);
        List<Node> fieldNodes =
                nodes.stream().filter(node -> node.countAvatars(FIELD) > 0).toList();
        return "%3d s: moves=%d pairs=%d/%d nodes=%d maxAvatars=%d maxLoad=%d leaves=%d | field: moves=%d nodes=%d maxAvatars=%d leaves=%d meanLoad=%.0f"
                .formatted(
                        intervalIndex / INTERVALS_PER_SECOND,
                        moveCount,
                        countPairs(SubscriptionModel.CROWD_RANGE),
                        countPairs(SubscriptionModel.AVATAR_RANGE),
                        world.getCount(),
                        world.getMax(),
                        nodes.stream()
                                .mapToInt(node -> node.sumLoads(LeafLoad::getDemand))
                                .max()
                                .orElseThrow(),
                        streamCells().count(),
                        fieldMoveCount,
                        field.getCount(),
                        Math.max(0, field.getMax()),
                        streamCells()
                                .filter(cell -> cell.countAvatars(FIELD) > 0)
                                .count(),
                        fieldNodes.stream()
                                .mapToInt(node -> node.sumLoads(LeafLoad::getDemand))
                                .average()
                                .orElse(0));
    }

    private Stream<Cell> streamCells() {
        return nodes.stream().flatMap(node -> node.cells.stream());
    }

    private void scheduleEntries(List<PlannedGroup> groups, int firstGatewayIndex, int gatewayCount) {
        if (gatewayCount > 1) {
            int lowerCount = gatewayCount / 2;
            List<Double> weights = List.of((double) lowerCount, (double) gatewayCount - lowerCount);
            scheduleEntries(AreaShards.selectShard(groups, weights, 0), firstGatewayIndex, lowerCount);
            scheduleEntries(
                    AreaShards.selectShard(groups, weights, 1),
                    firstGatewayIndex + lowerCount,
                    gatewayCount - lowerCount);
            return;
        }
        for (PlannedGroup planned : groups) {
            var group = new Group(planned, firstGatewayIndex);
            entries.add(new Entry(planned.joinNs(), group, planned.spawn()));
            planned.steps().stream()
                    .filter(step -> step.step().command() instanceof Step.Teleport)
                    .forEach(step ->
                            entries.add(new Entry(step.startNs(), group, Objects.requireNonNull(step.destination()))));
        }
    }

    private void applyEntry(Entry entry) {
        Group group = entry.group;
        if (group.cell == null) {
            avatarCount += group.size;
        } else {
            subscriptions.addViewers(group.gatewayIndex, group.position, -1);
            group.cell.groups.remove(group);
            group.cell.exitCount += group.size;
            group.cell.changed = true;
        }
        group.position = entry.destination;
        subscriptions.addViewers(group.gatewayIndex, group.position, 1);
        addGroup(findNode(directory.findRegionId(group.position.x(), group.position.y())).cells, group)
                .enteringGroups
                .add(group);
    }

    private static Cell addGroup(List<Cell> cells, Group group) {
        Cell cell = cells.stream()
                .filter(other -> other.load.getBounds().contains(group.position.x(), group.position.y()))
                .findFirst()
                .orElseThrow();
        cell.groups.add(group);
        cell.changed = true;
        group.cell = cell;
        return cell;
    }

    private Node findNode(int regionId) {
        return nodes.get(ShardIds.getOriginNodeId(regionId) - 1);
    }

    private void measureCell(Cell cell, int capacity) {
        List<CutPlanner.Point> points = cell.load.points();
        int demand = cell.load.getDemand();
        if (cell.changed || intervalIndex % INTERVALS_PER_SECOND == 0) {
            points = new ArrayList<>(points.size());
            double weight = 0;
            for (Group group : cell.groups) {
                int x = group.position.x();
                int y = group.position.y();
                float fanOut = FanOutPolicy.computeFanOut(subscriptions.countSubscribers(group.position));
                boolean entering = !cell.enteringGroups.isEmpty() && cell.enteringGroups.contains(group);
                var point = entering
                        ? new CutPlanner.Point(x, y, group.size, true)
                        : new CutPlanner.Point(x, y, 1 + fanOut, fanOut, false);
                for (int index = 0; index < (entering ? 1 : group.size); index++) {
                    points.add(point);
                    weight += point.weight();
                }
            }
            demand = (int) weight;
        }
        int entryCount =
                cell.enteringGroups.stream().mapToInt(group -> group.size).sum();
        cell.load = cell.load.addSample(
                new LeafLoad.Sample(points, demand, entryCount, cell.exitCount), Partitioner.INTERVAL_MS, capacity);
        cell.changed = entryCount > 0;
        cell.enteringGroups.clear();
        cell.exitCount = 0;
    }

    private void planNode(Node node, double meanLoad) {
        long nowNs = intervalIndex * INTERVAL_NS;
        int capacity = node.usableCapacity;
        double filledFraction = (double) avatarCount / nodes.size() / node.descriptor.capacity();
        List<LeafLoad> loads = node.listLoads();
        node.trend.addSample(nowNs, loads, capacity, filledFraction, meanLoad, false);
        var snapshot = new LoadSnapshot(
                node.describeNode(),
                loads,
                node.trend.getTrend(nowNs, PlacementConstants.MIN_TENURE_MS, 1, 0),
                directory,
                Set.of(),
                filledFraction,
                meanLoad,
                random.nextLong());
        for (Transfer transfer :
                random.nextInt(5) == 0 ? Planner.planTransfers(snapshot) : Planner.planRelief(snapshot)) {
            Node target = findNode(transfer.target().regionId());
            if (target.sumLoads(LeafLoad::getDemand)
                    <= transfer.target().load() + capacity * PlacementConstants.NOISE) {
                transfer.createCommand(0).leaves().forEach(moved -> moveLeaf(node, target, moved));
                target.advertiseState();
                node.advertiseState();
            }
        }
    }

    private void moveLeaf(Node source, Node target, ChannelMessage.MovedLeaf moved) {
        TreeLeaf leaf = moved.leaf();
        Cell parent = source.cells.stream()
                .filter(cell -> cell.load.leaf().containsLeaf(leaf))
                .findFirst()
                .orElseThrow();
        var arrived = new Cell(new LeafLoad(
                target.regionId,
                new TreeLeaf(leaf.path(), leaf.epoch() + 1, leaf.lastRegionId()),
                moved.history(),
                parent.load.getPart(leaf).points()));
        List<Cell> parts = new ArrayList<>();
        parent.load.leaf().subtractLeaf(leaf).forEach(side -> parts.add(new Cell(parent.load.getPart(side))));
        source.cells.remove(parent);
        source.cells.addAll(parts);
        target.cells.add(arrived);
        parts.add(arrived);
        parent.groups.forEach(group -> addGroup(parts, group));
        moveCount += arrived.countAvatars(Rectangle.WORLD);
        fieldMoveCount += arrived.countAvatars(FIELD);
    }
}
