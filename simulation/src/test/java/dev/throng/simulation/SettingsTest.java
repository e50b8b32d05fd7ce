package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.Settings;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.WorldNode;
import dev.throng.world.shard.WorldTiming;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each version of the settings has one value, and reaches every shard, node and gateway. */
class SettingsTest {
    private static final int NODE_COUNT = 6;
    private static final int HOME_SPLIT_BYTES = 2_000;

    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster = new SimulatedCluster(
            loop,
            ClusterProfile.createDataCentre(NODE_COUNT, 40)
                    .withGatewayCount(2)
                    .withWorldTiming(WorldTiming.DEFAULT.withHomeSplits(HOME_SPLIT_BYTES, 5)),
            new SplittableRandom(1));

    @BeforeEach
    void startCluster() {
        runForMs(5_000);
    }

    @AfterEach
    void requireNoDivergence() {
        assertThat(cluster.sumCounters().getOrDefault(WorldStatus.STATE_DIVERGENCES, 0L))
                .isZero();
    }

    @Test
    void idleShardsAndGatewaysAdoptChangeAndThenStayIdle() {
        VersionedSettings changed = createSuccessor(VersionedSettings.INITIAL, 30);

        CompletableFuture<VersionedSettings> result = proposeSettings(0, changed);
        runForMs(200);

        assertThat(result).isCompletedWithValue(changed);
        assertAdoptedEverywhere(changed);
        long tickCount = cluster.sumCounters().getOrDefault(WorldStatus.TICKS, 0L);
        runForMs(2_000);
        assertThat(cluster.sumCounters()).containsEntry(WorldStatus.TICKS, tickCount);
    }

    @Test
    void exactlyOneRivalWinsEachVersionWhileOwnerFails() {
        VersionedSettings current = VersionedSettings.INITIAL;
        for (int round = 0; round < 12; round++) {
            VersionedSettings base = current;
            SimulatedNode owner = findOwner();
            List<Integer> rivalIndexes = IntStream.range(0, NODE_COUNT)
                    .filter(index -> index + 1 != owner.getNodeId())
                    .boxed()
                    .toList();
            List<CompletableFuture<VersionedSettings>> results = rivalIndexes.stream()
                    .map(index -> proposeSettings(index, createSuccessor(base, 100 + index)))
                    .toList();
            // The failure moves through the proposal, the commit and the reply.
            loop.runFor(TimeUnit.MICROSECONDS.toNanos(300L * round));
            owner.stop(true);
            runForMs(1_000);

            assertThat(results).allMatch(CompletableFuture::isDone);
            current = results.getFirst().join();
            assertThat(results.stream().map(CompletableFuture::join)).containsOnly(current);
            assertThat(current.version()).isEqualTo(base.version() + 1);
            assertThat(current.includesChange(
                            current.version(), current.values().groundObjectLifetimeSeconds()))
                    .isTrue();
            owner.start();
            runForMs(3_000);
            assertAdoptedEverywhere(current);
        }
    }

    @Test
    void newShardsAdoptSettingsWhichSurvivePowerCut() {
        VersionedSettings changed = createSuccessor(VersionedSettings.INITIAL, 30);
        var _ = proposeSettings(0, changed);
        SimulatedNode addedNode = cluster.addNode();
        addedNode.start();
        runForMs(2_000);
        for (int index = 0; index < 150; index++) {
            var _ = new SendingPlayer(
                    cluster, index + 1, new Position(100_000 + 900 * (index % 15), 100_000 + 900 * (index / 15), 0));
            runForMs(50);
        }
        runForMs(5_000);
        assertThat(cluster.sumCounters().get(WorldStatus.SPLITS)).isPositive();
        assertThat(cluster.sumCounters().get("homeSplits")).isPositive();
        assertAdoptedEverywhere(changed);

        cluster.getServers().forEach(server -> server.stop(true));
        cluster.getServers().forEach(SimulatedNode::start);
        var result = new CompletableFuture<VersionedSettings>();
        getWorld(0).getSettingsClient().readSettings(result);
        runForMs(5_000);

        assertThat(result).isCompletedWithValue(changed);
        assertAdoptedEverywhere(changed);
    }

    /** The area constrains nothing, so the checker's model of movement still holds. */
    @Test
    void changeInEverySecondKeepsEveryPromiseAndDeadlineUnderFaults() {
        long[] version = {0};
        SeedResult result = Simulation.runSpec(
                SpecGenerator.generateSpec(1, List.of(Workload.RECOVERY)),
                running -> running.getNodes().stream()
                        .flatMap(node -> node.findProcess().stream())
                        .findFirst()
                        .map(SimulatedProcess::getWorld)
                        .ifPresent(world -> {
                            VersionedSettings current = world.getDirectory().getSettings();
                            version[0] = Math.max(version[0], current.version());
                            var area = new AccessArea(
                                    "version " + current.version(),
                                    0,
                                    0,
                                    Limits.WORLD_SIZE,
                                    Limits.WORLD_SIZE,
                                    false,
                                    List.of(),
                                    List.of(),
                                    List.of(),
                                    0,
                                    Limits.WORLD_HEIGHT);
                            world.getSettingsClient()
                                    .proposeSettings(
                                            current.createSuccessor(
                                                    1, current.values().withAccessAreas(List.of(area))),
                                            new CompletableFuture<>());
                        }));

        assertThat(result.failures()).isEmpty();
        assertThat(version[0]).isGreaterThan(20);
    }

    private static VersionedSettings createSuccessor(VersionedSettings base, int lifetimeSeconds) {
        return base.createSuccessor(lifetimeSeconds, Settings.DEFAULT.withGroundObjectLifetimeSeconds(lifetimeSeconds));
    }

    private void assertAdoptedEverywhere(VersionedSettings expected) {
        for (SimulatedNode node : cluster.getNodes()) {
            WorldNode world = node.findProcess().orElseThrow().getWorld();
            assertThat(world.getDirectory().getSettings()).isEqualTo(expected);
            assertThat(world.getCounters()).containsEntry("settingsVersion", expected.version());
        }
        for (SimulatedNode gateway : cluster.getGateways()) {
            SimulatedProcess process = gateway.findProcess().orElseThrow();
            assertThat(process.getGateway().getDirectory().getSettings()).isEqualTo(expected);
        }
    }

    private SimulatedNode findOwner() {
        var directory = getWorld(0).getDirectory();
        return cluster.getNodes()
                .get(directory.findLeaderNodeId(directory.getCluster().getHomeShardId(0)) - 1);
    }

    private CompletableFuture<VersionedSettings> proposeSettings(int nodeIndex, VersionedSettings proposal) {
        var result = new CompletableFuture<VersionedSettings>();
        getWorld(nodeIndex).getSettingsClient().proposeSettings(proposal, result);
        return result;
    }

    private WorldNode getWorld(int nodeIndex) {
        return cluster.getNodes().get(nodeIndex).findProcess().orElseThrow().getWorld();
    }

    private void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
