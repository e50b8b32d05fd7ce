package dev.throng.simulation.crowd;

import dev.throng.loadtest.bots.RunPlans;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.runtime.EventLoop;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.DoubleSummaryStatistics;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A scenario on world components alone, sampled once a second: an instrument for placement policy that is about a hundred
 * times as fast as the whole simulator. {@link CrowdFaults} injects the faults.
 */
final class CrowdRun {
    /** The cluster at one second of the scenario. {@code avatarCounts} has one element for each running node. */
    record Sample(
            int second,
            List<Integer> avatarCounts,
            int regionCount,
            int misplacedCount,
            Map<Rectangle, Integer> avatarCountByVenue,
            Map<String, Long> counters,
            long maxSkewMicros,
            List<WorldStatus> statuses) {
        int getAvatarCount() {
            return avatarCounts.stream().mapToInt(Integer::intValue).sum();
        }

        int getMaxAvatarCount() {
            return Collections.max(avatarCounts);
        }

        long countBusyNodes() {
            return avatarCounts.stream().filter(count -> count > 0).count();
        }

        /** Returns the regions with avatars, each of which commits an entry in every tick. */
        long countPopulatedRegions() {
            return statuses.stream()
                    .flatMap(status -> status.shards().stream())
                    .filter(shard -> shard.avatarCount() > 0)
                    .count();
        }

        double getRegionsPerBusyNode() {
            return (double) countPopulatedRegions() / Math.max(1, countBusyNodes());
        }

        long countLeaves() {
            return statuses.stream()
                    .flatMap(status -> status.shards().stream())
                    .mapToLong(shard -> shard.area().size())
                    .sum();
        }

        long getCounter(String name) {
            return counters.getOrDefault(name, 0L);
        }

        /** Returns the nodes that lead an area which intersects {@code bounds}. */
        long countNodes(Rectangle bounds) {
            return statuses.stream()
                    .filter(status -> status.shards().stream()
                            .anyMatch(shard -> shard.area().stream().anyMatch(bounds::intersects)))
                    .count();
        }
    }

    final EventLoop loop = new EventLoop();
    final SyntheticCrowd crowd;
    final WorldCluster cluster;
    final List<Sample> samples = new ArrayList<>();
    private final RunPlan plan;

    CrowdRun(Scenario scenario, int nodeCount, int nodeCapacity) {
        plan = RunPlans.create(scenario, 0, 1, 0, true);
        crowd = new SyntheticCrowd(loop, Plan.create(scenario));
        cluster = new WorldCluster(
                loop, nodeCount, nodeCapacity, scenario.seed(), crowd.createStreams(), crowd::onNotice);
        SyntheticGateways.startGateways(
                cluster,
                Integer.getInteger("gateways", 0),
                () -> samples.isEmpty() ? 0 : samples.getLast().getAvatarCount());
        loop.runFor(TimeUnit.SECONDS.toNanos(4));
        if (!cluster.listStatuses().stream().allMatch(WorldStatus::ready)) {
            throw new IllegalStateException(
                    "the cluster with nodeCount=%d is not ready after 4 s".formatted(nodeCount));
        }
        crowd.start(cluster);
        scenario.faults().forEach(new CrowdFaults(cluster, scenario.seed())::scheduleFault);
        samples.add(takeSample(0));
    }

    /** Runs {@code FILE NODES SCALE CAPACITY [SEED [SECONDS]]}, and prints the progress and a summary. */
    static void main(String[] arguments) {
        Long seed = arguments.length > 4 ? Long.valueOf(arguments[4]) : null;
        Scenario scenario = ScenarioSource.read(Path.of(arguments[0]), Double.parseDouble(arguments[2]), seed)
                .load();
        var run = new CrowdRun(scenario, Integer.parseInt(arguments[1]), Integer.parseInt(arguments[3]));
        run.crowd.minStep = Integer.getInteger("minStep", 1);
        run.cluster.frameCostNs = TimeUnit.MICROSECONDS.toNanos(Integer.getInteger("frameCostMicros", 0));
        List<Rectangle> venues = run.listVenues();
        int venueSubscriberCount = Integer.getInteger("venueSubscribers", 0);
        run.cluster.subscriberCounts =
                (x, y) -> venues.stream().anyMatch(venue -> venue.contains(x, y)) ? venueSubscriberCount : 0;
        int endSecond = arguments.length > 5 ? Integer.parseInt(arguments[5]) : (int) scenario.durationSeconds();

        int intervalSeconds = Integer.getInteger("intervalSeconds", 10);
        for (int second = intervalSeconds; second <= endSecond; second += intervalSeconds) {
            run.resetMeters();
            System.out.println(run.formatProgress(run.runUntil(second), intervalSeconds)
                    + run.formatControlTraffic(intervalSeconds)
                    + run.formatStoredState());
        }
        System.out.println(run.formatSummary());
    }

    static Scenario loadScenario(String name, double scale, long seed) {
        return ScenarioSource.read(Path.of("..", "scenarios", name + ".json"), scale, seed)
                .load();
    }

    /** Runs until {@code second} of the scenario, and returns its sample. */
    Sample runUntil(int second) {
        while (samples.size() <= second) {
            loop.runFor(TimeUnit.SECONDS.toNanos(1));
            samples.add(takeSample(samples.size()));
        }
        return samples.get(second);
    }

    Sample runToEnd() {
        return runUntil((int) (plan.durationMs() / 1000));
    }

    List<Rectangle> listVenues() {
        return plan.venues().stream().map(RunPlan.Venue::bounds).toList();
    }

    /** Returns {@link Stability#findMaxMovedFraction} for each oscillation. */
    List<Double> listMovedFractions() {
        return plan.oscillations().stream()
                .map(oscillation -> Stability.findMaxMovedFraction(samples, oscillation))
                .toList();
    }

    /** Returns {@link Stability#findMaxReleaseSeconds} for each venue that has emptied. */
    List<Integer> listReleaseSeconds() {
        return listVenues().stream()
                .flatMapToInt(venue -> Stability.findMaxReleaseSeconds(samples, venue).stream())
                .boxed()
                .toList();
    }

    int findMaxAvatarsOnNode() {
        return samples.stream().mapToInt(Sample::getMaxAvatarCount).max().orElseThrow();
    }

    void resetMeters() {
        for (WorldCluster.Node node : cluster.listRunningNodes()) {
            node.peerIds.clear();
            node.sentMessageCount = 0;
            node.sentBytes = 0;
            node.sentControlBytes = 0;
            node.sentControlMessageCount = 0;
            node.computeNs = 0;
            node.maxTickComputeNs = 0;
        }
    }

    private Sample takeSample(int second) {
        List<WorldStatus> statuses = cluster.listStatuses();
        Map<Integer, List<Rectangle>> nodeAreaByRegionId = new HashMap<>();
        for (WorldStatus status : statuses) {
            List<Rectangle> nodeArea = status.shards().stream()
                    .flatMap(shard -> shard.area().stream())
                    .toList();
            status.shards().forEach(shard -> nodeAreaByRegionId.put(shard.shardId(), nodeArea));
        }
        return new Sample(
                second,
                statuses.stream()
                        .map(status -> status.shards().stream()
                                .mapToInt(WorldStatus.ShardStatus::avatarCount)
                                .sum())
                        .toList(),
                (int) statuses.stream()
                        .flatMap(status -> status.shards().stream())
                        .filter(shard -> !shard.area().isEmpty())
                        .count(),
                crowd.countMisplaced(nodeAreaByRegionId),
                listVenues().stream().collect(Collectors.toMap(Function.identity(), crowd::countInside)),
                cluster.sumCounters(),
                statuses.stream()
                        .mapToLong(WorldStatus::maxNeighbourSkewMicros)
                        .max()
                        .orElseThrow(),
                statuses);
    }

    private String formatProgress(Sample sample, int intervalSeconds) {
        List<WorldCluster.Node> nodes = cluster.listRunningNodes();
        double nodeSeconds = (double) nodes.size() * intervalSeconds;
        return "%3d s: avatars=%d misplaced=%d leaves=%d viewRegions=%.2f populated=%d nodes=%d max=%d handoffs=%d moves=%d splits=%d merges=%d refused=%d venueNodes=%s | per node: messages/s=%.0f kB/s=%.1f peers=%.0f maxPeers=%d ms/s=%.1f maxTickMs=%.1f"
                .formatted(
                        sample.second,
                        sample.getAvatarCount(),
                        sample.misplacedCount,
                        sample.countLeaves(),
                        crowd.measureRegionsPerView(),
                        sample.countPopulatedRegions(),
                        sample.countBusyNodes(),
                        sample.getMaxAvatarCount(),
                        crowd.handoffCount,
                        sample.getCounter(WorldStatus.REPARTITION_MOVES),
                        sample.getCounter(WorldStatus.SPLITS),
                        sample.getCounter(WorldStatus.MERGES),
                        crowd.refusedGroupCount,
                        listVenues().stream().map(sample::countNodes).toList(),
                        nodes.stream().mapToLong(node -> node.sentMessageCount).sum() / nodeSeconds,
                        nodes.stream().mapToLong(node -> node.sentBytes).sum() / nodeSeconds / 1e3,
                        nodes.stream()
                                .mapToInt(node -> node.peerIds.size())
                                .average()
                                .orElseThrow(),
                        nodes.stream()
                                .mapToInt(node -> node.peerIds.size())
                                .max()
                                .orElseThrow(),
                        nodes.stream().mapToLong(node -> node.computeNs).sum() / nodeSeconds / 1e6,
                        nodes.stream()
                                        .mapToLong(node -> node.maxTickComputeNs)
                                        .max()
                                        .orElseThrow()
                                / 1e6);
    }

    private String formatControlTraffic(int intervalSeconds) {
        List<WorldCluster.Node> nodes = cluster.listRunningNodes();
        DoubleSummaryStatistics rates = nodes.stream()
                .mapToDouble(node -> node.sentControlBytes / 1e3 / intervalSeconds)
                .summaryStatistics();
        return " | control: kB/s=%.1f maxKB/s=%.1f messages/s=%.0f"
                .formatted(
                        rates.getAverage(),
                        rates.getMax(),
                        nodes.stream()
                                        .mapToLong(node -> node.sentControlMessageCount)
                                        .average()
                                        .orElseThrow()
                                / intervalSeconds);
    }

    /** Formats what could accumulate over hours. */
    private String formatStoredState() {
        List<WorldCluster.Node> nodes = cluster.listRunningNodes();
        Collection<Advertisement.Shard> shards =
                nodes.getFirst().getWorld().getDirectory().getShards();
        return " | state: shards=%d routeLeaves=%d occupiedLeaves=%d diskKB=%d regionCheckpointKB=%d homeCheckpointKB=%d"
                .formatted(
                        shards.size(),
                        countLeaves(shards, history -> history.routeMs() > 0),
                        countLeaves(shards, history -> history.demand() > 0),
                        nodes.stream()
                                        .mapToLong(node -> node.storage.getUsedBytes())
                                        .sum()
                                / nodes.size()
                                / 1_000,
                        measureMeanCheckpointBytes(nodes, false) / 1_000,
                        measureMeanCheckpointBytes(nodes, true) / 1_000);
    }

    private static long measureMeanCheckpointBytes(List<WorldCluster.Node> nodes, boolean home) {
        return nodes.stream()
                        .flatMap(node -> node.storage.listCheckpoints().stream()
                                .filter(shardId -> ShardIds.isHome(shardId) == home)
                                .map(node.storage::readCheckpoint))
                        .mapToLong(checkpoint -> checkpoint.length)
                        .sum()
                / nodes.size();
    }

    private static long countLeaves(Collection<Advertisement.Shard> shards, Predicate<LeafHistory> condition) {
        return shards.stream()
                .flatMap(shard -> shard.histories().stream())
                .filter(condition)
                .count();
    }

    private String formatSummary() {
        Sample last = samples.getLast();
        return ("summary: handoffs=%d moves=%d splits=%d merges=%d meanNodes=%.1f maxOnNode=%d maxMisplaced=%d refused=%d partlyRefused=%d"
                        + " loginMs=%.0f/%d teleportMs=%.0f/%d/%d secondHops=%d/%d maxInputDelayMs=%d leaves=%d shards=%d regionsPerNode=%.1f/%.1f movedFractions=%s releaseSeconds=%s%n%s%n%s")
                .formatted(
                        crowd.handoffCount,
                        last.getCounter(WorldStatus.REPARTITION_MOVES),
                        last.getCounter(WorldStatus.SPLITS),
                        last.getCounter(WorldStatus.MERGES),
                        samples.stream()
                                .mapToLong(Sample::countBusyNodes)
                                .average()
                                .orElseThrow(),
                        findMaxAvatarsOnNode(),
                        samples.stream().mapToInt(Sample::misplacedCount).max().orElseThrow(),
                        crowd.refusedGroupCount,
                        crowd.countPartlyRefusedGroups(),
                        crowd.loginNs.getAverage() / 1e6,
                        crowd.loginNs.getMax() / 1_000_000,
                        crowd.teleportNs.getAverage() / 1e6,
                        crowd.findTeleportP99Ns() / 1_000_000,
                        Math.max(0, crowd.teleportNs.getMax()) / 1_000_000,
                        crowd.secondHopCount,
                        crowd.teleportedAvatarCount,
                        crowd.maxInputDelayNs / 1_000_000,
                        last.countLeaves(),
                        cluster.findRunningNode(1)
                                .getWorld()
                                .getDirectory()
                                .getShards()
                                .size(),
                        samples.stream()
                                .mapToDouble(Sample::getRegionsPerBusyNode)
                                .max()
                                .orElseThrow(),
                        last.getRegionsPerBusyNode(),
                        listMovedFractions(),
                        listReleaseSeconds(),
                        last.avatarCounts.subList(0, Math.min(64, last.avatarCounts.size())),
                        last.counters);
    }
}
