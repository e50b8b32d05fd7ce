package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.ObjectMapper;
import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.loadtest.cluster.Polling;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.Restore;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Opens a world that an earlier release stored, in checkpoints and in the log after them, until its nodes were killed. */
class UpgradeTest {
    private static final Path FIXTURES_DIRECTORY = Path.of("src/test/fixtures");

    private record GroundObject(long id, long itemId, Position position) {}

    private record Region(int shardId, int parentId) {}

    /** {@code busyAvatars} traded and teleported until the kill, so their clients may have missed the last versions. */
    private record StoredWorld(
            List<AvatarState> avatars,
            @Nullable List<AvatarState> busyAvatars,
            List<GroundObject> objects,
            List<Region> regions) {}

    @TempDir
    Path directory;

    private final Map<Long, TestPlayers.Player> players = new HashMap<>();

    /** The script {@code check-release} sets {@code upgrade.worlds} to a directory of worlds that a release has just stored. */
    static List<Arguments> listWorlds() throws IOException {
        String worldsDirectory = System.getProperty("upgrade.worlds");
        if (worldsDirectory != null) {
            try (Stream<Path> worlds = Files.list(Path.of(worldsDirectory))) {
                return worlds.sorted().map(world -> Arguments.of(world, false)).toList();
            }
        }
        return List.of(
                Arguments.of(FIXTURES_DIRECTORY.resolve("world-0.1.0"), false),
                Arguments.of(FIXTURES_DIRECTORY.resolve("world-0.1.0"), true),
                Arguments.of(FIXTURES_DIRECTORY.resolve("world-0.2.0"), false),
                Arguments.of(FIXTURES_DIRECTORY.resolve("world-0.2.0"), true),
                Arguments.of(FIXTURES_DIRECTORY.resolve("world-0.3.0"), false));
    }

    @ParameterizedTest
    @MethodSource("listWorlds")
    void opensWorldOfPreviousReleaseWhole(Path fixtureDirectory, boolean homeShardSplits) throws IOException {
        String release = fixtureDirectory.getFileName().toString().replaceFirst(".*-", "");
        Path rulesJar = release.equals("0.1.0") ? null : fixtureDirectory.resolve("rules.jar");
        StoredWorld expected = new ObjectMapper()
                .readValue(fixtureDirectory.resolve("expected.json").toFile(), StoredWorld.class);
        Path stateDirectory = fixtureDirectory.resolve("state");
        if (!Files.exists(stateDirectory)) {
            stateDirectory = directory.resolve("world");
            Restore.restoreCluster(fixtureDirectory.resolve("world.zip"), stateDirectory);
        }
        var options = new ClusterOptions(stateDirectory, 5, 50, null, false, rulesJar, 0, true, null);
        AvatarState collector;
        try (LocalCluster cluster =
                        LocalCluster.start(options, homeShardSplits ? List.of("--home-split-bytes=1") : List.of());
                var clients = new TestPlayers(cluster)) {
            waitUntil(
                    "the home shard's split",
                    () -> !homeShardSplits
                            || listShardIds(cluster).stream()
                                            .filter(ShardIds::isHome)
                                            .count()
                                    > 2);
            waitUntil(
                    "the regions of the split",
                    () -> listShardIds(cluster)
                            .containsAll(expected.regions.stream()
                                    .map(Region::shardId)
                                    .toList()));
            for (long granteeId : List.of(4L, 8L)) {
                // A forgotten grant would duplicate its item.
                cluster.getAdminClient()
                        .grantItem(cluster.getAdminAddress(1), granteeId, Ids.MIN_GRANTED_ITEM_ID + granteeId);
            }
            for (AvatarState avatar : expected.avatars) {
                TestPlayers.Player player = clients.logInAtSavedPosition(avatar.avatarId(), getParty(avatar));
                players.put(avatar.avatarId(), player);
                // The tokens of the later members would rebuild a lost party.
                waitUntil("the stored roster", () -> player.getState().roster().equals(avatar.roster()));
            }
            for (AvatarState avatar : expected.avatars) {
                assertAvatar(avatar);
            }
            assertGroups(expected.avatars);
            if (rulesJar != null) {
                assertRulesContinue(players.get(10L));
            }
            if (release.equals("0.2.0")) {
                assertFaultyPartyRecovers(clients);
            }
            if (expected.busyAvatars != null) {
                assertBusyAvatars(clients, expected.busyAvatars);
            }
            collector = collectObjects(players.get(7L), expected.objects);
            assertNoDivergence(cluster);
        }

        // The logs now hold entries of both formats.
        try (LocalCluster cluster = LocalCluster.start(options);
                var clients = new TestPlayers(cluster)) {
            assertThat(clients.logInAtSavedPosition(7).getState().itemIds()).isEqualTo(collector.itemIds());
            assertNoDivergence(cluster);
        }
    }

    private static Roster getParty(AvatarState avatar) {
        return avatar.roster().groupId() <= Ids.MAX_STUDIO_ID ? avatar.roster() : Roster.NONE;
    }

    /** An open trade shows by its expiry, which takes the stored state of both sides and returns the item from escrow. */
    private void assertAvatar(AvatarState expected) throws IOException {
        TestPlayers.Player player = players.get(expected.avatarId());
        waitUntil("the trades to expire", () -> player.getState().openTrades().isEmpty());
        AvatarState actual = player.getState();
        List<Trade> offers = expected.openTrades().stream()
                .filter(trade -> trade.offererId() == expected.avatarId())
                .toList();
        assertThat(actual.position()).isEqualTo(expected.position());
        assertThat(actual.roster()).isEqualTo(expected.roster());
        assertThat(actual.customState()).isEqualTo(expected.customState());
        assertThat(actual.version()).isGreaterThan(expected.version());
        assertThat(actual.lastInputSequence()).isGreaterThanOrEqualTo(expected.lastInputSequence());
        assertThat(actual.itemIds())
                .isEqualTo(Stream.concat(
                                expected.itemIds().stream(), offers.stream().map(Trade::itemId))
                        .toList());
        assertThat(actual.recentResults())
                .isEqualTo(Stream.concat(
                                expected.recentResults().stream(),
                                offers.stream()
                                        .map(offer -> new EntityEvent.ActionResult(
                                                offer.offerSequence(), ActionStatus.EXPIRED)))
                        .toList());
    }

    private static void assertBusyAvatars(TestPlayers clients, List<AvatarState> avatars) throws IOException {
        List<TestPlayers.Player> busyPlayers = new ArrayList<>();
        for (AvatarState expected : avatars) {
            TestPlayers.Player player = clients.logInAtSavedPosition(expected.avatarId(), expected.roster());
            assertThat(player.getState().roster()).isEqualTo(expected.roster());
            assertThat(player.getState().version()).isGreaterThan(expected.version());
            assertThat(player.getState().lastInputSequence()).isGreaterThanOrEqualTo(expected.lastInputSequence());
            busyPlayers.add(player);
        }
        List<Long> issuedIds = avatars.stream()
                .flatMap(avatar -> IntStream.range(0, Ids.STARTER_ITEM_COUNT)
                        .mapToObj(index -> Ids.getStarterItemId(avatar.avatarId(), index)))
                .sorted()
                .toList();
        waitUntil(
                "each item to be in one inventory",
                () -> busyPlayers.stream()
                        .flatMap(player -> player.getState().itemIds().stream())
                        .sorted()
                        .toList()
                        .equals(issuedIds));
    }

    /** A member's departure makes the home shard send its own copy of the roster. */
    private void assertGroups(List<AvatarState> avatars) throws IOException {
        List<List<Long>> groups = avatars.stream()
                .map(avatar -> avatar.roster().memberIds())
                .filter(memberIds -> !memberIds.isEmpty())
                .distinct()
                .toList();
        assertThat(groups).hasSize(3);
        for (List<Long> memberIds : groups) {
            assertThat(players.get(memberIds.getFirst()).performAction(new Action.LeaveGroup()))
                    .isEqualTo(ActionStatus.OK);
            TestPlayers.Player remaining = players.get(memberIds.getLast());
            waitUntil(
                    "the new roster",
                    () -> remaining.getState().roster().memberIds().equals(memberIds.subList(1, 3)));
        }
    }

    /** The stored log has one wave of this avatar's glow stick. */
    private static void assertRulesContinue(TestPlayers.Player player) {
        assertThat(player.performAction(new Action.Custom(new byte[] {3}))).isEqualTo(ActionStatus.OK);
        assertThat(player.getState().customState()).containsExactly(3, 0, 0, 0, 2);
    }

    /** The party lists avatar 22, which has not joined, and avatar 20 has logged in with times in milliseconds. */
    private static void assertFaultyPartyRecovers(TestPlayers clients) throws IOException {
        TestPlayers.Player member = clients.logInAtSavedPosition(21, new Roster(200, 0, List.of(20L, 21L, 22L)));
        waitUntil(
                "a roster of joined members",
                () -> member.getState().roster().memberIds().equals(List.of(20L, 21L)));
        clients.logInAtSavedPosition(20, new Roster(200, 0, List.of(20L)));
        waitUntil("the member's removal", () -> member.getState().roster().equals(Roster.NONE));
    }

    private static AvatarState collectObjects(TestPlayers.Player player, List<GroundObject> objects) {
        for (GroundObject object : objects) {
            assertThat(player.performAction(new Action.Teleport(object.position, false)))
                    .isEqualTo(ActionStatus.OK);
            assertThat(player.performAction(new Action.Pickup(object.id))).isEqualTo(ActionStatus.OK);
            assertThat(player.getState().itemIds()).contains(object.itemId);
        }
        return player.getState();
    }

    private static List<Integer> listShardIds(LocalCluster cluster) {
        return cluster.fetchStatuses().stream()
                .flatMap(status -> status.world().shards().stream())
                .map(WorldStatus.ShardStatus::shardId)
                .toList();
    }

    /** The replay compares every state hash that the log stores. */
    private static void assertNoDivergence(LocalCluster cluster) {
        assertThat(cluster.fetchStatuses())
                .map(status -> status.world().counters().getOrDefault(WorldStatus.STATE_DIVERGENCES, 0L))
                .containsExactly(0L, 0L, 0L, 0L, 0L);
    }

    private static void waitUntil(String description, Polling.Condition condition) throws IOException {
        Polling.waitUntil(description, TestPlayers.TIMEOUT, Duration.ofMillis(50), condition);
    }
}
