package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedBackup;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.WorldNode;
import dev.throng.world.admin.AvatarReport;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Takes one backup after another during the campaign's workloads and faults. {@link dev.throng.world.backup.CutAssembly} checks the
 * channels of each, and the one with the most messages in flight is restored on another node count.
 */
class BackupTest {
    private static final long POLL_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(130);
    private static final long BACKUP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);

    /** {@code avatarIds} had been online before the backup started. */
    private record Attempt(SimulatedBackup backup, List<Long> avatarIds) {
        long countUnacknowledgedMessages() {
            return backup.listHeaders().stream()
                    .flatMap(header -> header.channels().stream())
                    .mapToLong(channel -> channel.sentSequence() - channel.acknowledgedSequence())
                    .sum();
        }
    }

    private final List<Attempt> wholeBackups = new ArrayList<>();
    private @Nullable SimulatedCluster original;
    private CompletableFuture<Attempt> attempt = new CompletableFuture<>();
    private long deadlineNs;

    /** {@code -DfirstSeed} and {@code -DseedCount} select others. */
    static LongStream listSeeds() {
        long firstSeed = Long.getLong("firstSeed", 1);
        return LongStream.range(firstSeed, firstSeed + Long.getLong("seedCount", 1));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void restoredWorldHasEachAvatarAndItemOnce(long seed) {
        SimulationSpec spec = SpecGenerator.generateSpec(seed, List.of(Workload.values()));

        SeedResult result = Simulation.runSpec(spec, cluster -> {
            if (original == null) {
                original = cluster;
                cluster.getLoop().schedulePeriodically(POLL_INTERVAL_NS, () -> advanceBackup(cluster));
            }
        });

        assertThat(result.failures()).isEmpty();
        Attempt busiest = Collections.max(wholeBackups, Comparator.comparingLong(Attempt::countUnacknowledgedMessages));
        assertThat(busiest.countUnacknowledgedMessages()).isPositive();
        int nodeCount = spec.cluster().nodeCount() > 6 ? 5 : 8;
        var restored = new SimulatedCluster(
                new EventLoop(),
                ClusterProfile.createDataCentre(nodeCount, spec.cluster().nodeCapacity())
                        .withWorldTiming(spec.cluster().worldTiming()),
                new SplittableRandom(seed),
                busiest.backup);
        settleWorld(restored);
        assertEachOnce(restored, busiest.avatarIds);
        System.out.printf(
                "seed=%d backupCount=%d shardCount=%d unacknowledgedMessages=%d messagesAheadOfSettings=%d homeSplits=%d%n",
                seed,
                wholeBackups.size(),
                busiest.backup.listHeaders().size(),
                busiest.countUnacknowledgedMessages(),
                result.counters().getOrDefault("messagesAheadOfSettings", 0L),
                result.counters().getOrDefault("homeSplits", 0L));
    }

    private void advanceBackup(SimulatedCluster cluster) {
        if (attempt.isDone() && attempt.join().backup.tryCollectShards()) {
            wholeBackups.add(attempt.join());
        } else if (cluster.getLoop().nanoTime() < deadlineNs) {
            return;
        }
        attempt = new CompletableFuture<>();
        List<WorldNode> worlds = listWorlds(cluster);
        if (!worlds.isEmpty()) {
            WorldNode world = worlds.get(wholeBackups.size() % worlds.size());
            VersionedSettings marker = world.getDirectory().getSettings().createBackupMarker(1);
            List<Long> avatarIds = cluster.getSingleOwnership().listAvatarIds();
            var committed = new CompletableFuture<VersionedSettings>();
            world.getSettingsClient().proposeSettings(marker, committed);
            // A node with outdated settings proposes a version that exists, whose backup can precede avatarIds.
            boolean current = worlds.stream()
                    .noneMatch(other -> other.getDirectory().getSettings().version() >= marker.version());
            attempt = committed.thenApply(
                    _ -> new Attempt(new SimulatedBackup(cluster, marker.version()), current ? avatarIds : List.of()));
            deadlineNs = cluster.getLoop().nanoTime() + BACKUP_TIMEOUT_NS;
        }
    }

    /** Returns every item to an inventory and every avatar to its home shard, through the loss of two disks. */
    private static void settleWorld(SimulatedCluster cluster) {
        runForSeconds(cluster, 3);
        for (SimulatedNode node : cluster.getNodes().subList(0, 2)) {
            node.stop(true);
            node.getStorage().wipe();
            node.start();
        }
        runForSeconds(cluster, 3);
        WorldNode world = listWorlds(cluster).getLast();
        VersionedSettings settings = world.getDirectory().getSettings();
        world.getSettingsClient()
                .proposeSettings(
                        settings.createSuccessor(2, settings.values().withGroundObjectLifetimeSeconds(1)),
                        new CompletableFuture<>());
        runForSeconds(cluster, 65);

        assertThat(cluster.listDegradedShards()).isEmpty();
        assertThat(cluster.sumCounters().getOrDefault(WorldStatus.STATE_DIVERGENCES, 0L))
                .isZero();
    }

    private void assertEachOnce(SimulatedCluster cluster, List<Long> requiredAvatarIds) {
        List<CompletableFuture<AvatarReport>> reports = new ArrayList<>();
        for (long avatarId :
                Objects.requireNonNull(original).getSingleOwnership().listAvatarIds()) {
            reports.add(new CompletableFuture<>());
            listWorlds(cluster).getFirst().getAvatarClient().describeAvatar(avatarId, reports.getLast());
        }
        runForSeconds(cluster, 3);

        assertThat(reports).allMatch(CompletableFuture::isDone);
        List<AvatarReport.Description> avatars = reports.stream()
                .flatMap(report -> report.join().avatars().stream())
                .toList();
        assertThat(avatars).isNotEmpty().noneMatch(AvatarReport.Description::online);
        assertThat(avatars).map(AvatarReport.Description::avatarId).containsAll(requiredAvatarIds);
        assertThat(cluster.listStatuses().stream().flatMap(status -> status.shards().stream()))
                .as("a second copy of an avatar would remain in a region")
                .allMatch(shard -> shard.avatarCount() == 0);
        assertThat(avatars.stream().flatMap(avatar -> avatar.itemIds().stream()).sorted())
                .containsExactlyElementsOf(avatars.stream()
                        .flatMap(avatar -> IntStream.range(0, Ids.STARTER_ITEM_COUNT)
                                .mapToObj(index -> Ids.getStarterItemId(avatar.avatarId(), index)))
                        .sorted()
                        .toList());
    }

    private static List<WorldNode> listWorlds(SimulatedCluster cluster) {
        return cluster.getNodes().stream()
                .flatMap(node -> node.findProcess().stream())
                .map(SimulatedProcess::getWorld)
                .toList();
    }

    private static void runForSeconds(SimulatedCluster cluster, int seconds) {
        cluster.getLoop().runFor(TimeUnit.SECONDS.toNanos(seconds));
    }
}
