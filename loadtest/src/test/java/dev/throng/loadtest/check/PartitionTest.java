package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.node.WorldStatus.TreeChange;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PartitionTest extends SyntheticRunTestBase {
    private static final Rectangle VENUE = new Rectangle(990_000, 990_000, 1_010_000, 1_010_000);
    private static final List<Report.Leaf> WORLD_LEAVES = List.of(new Report.Leaf(1, Rectangle.WORLD, 4));

    @Test
    void rejectsTickOverrunDuringMove() {
        run.ownerByAvatarAndTick = (_, tick) -> tick < 190 ? 1 : 2;
        run.statusDoctorBySecond = (second, status) ->
                status.counters.put(WorldStatus.TICK_OVERRUNS, status.nodeId == 2 ? second / 10L : 0);
        assertThat(assertViolates(Promise.P7, "node 2 overran 1 ticks").tickOverruns())
                .isEqualTo(1);
    }

    @Test
    void rejectsSplitMergeSplitWithinMinute() {
        changeTree(5, 30, 64);
        assertViolates(Promise.P7, "split at 5.0 s, merged at 30.0 s and split again");
    }

    @Test
    void acceptsSplitMergeSplitOverMinute() {
        changeTree(5, 30, 66);
        assertThat(assertPasses().formatSummary()).doesNotContain("unchecked");
    }

    @Test
    void rejectsRepartitionMovesOfSettledCrowd() {
        repartitionAt(100, 2);
        assertViolates(Promise.P7, "repartitioning moved 5 avatars");
    }

    @Test
    void acceptsRepartitionMovesBeforeCrowdSettles() {
        repartitionAt(50, 2);
        assertThat(assertPasses().repartitionMoves()).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"200, 100, false", "200, 94, true", "100, 100, true", "50, 100, true", "100, 200, true"})
    void exemptsOnlyMovesOfNodeThatHasJustLostDistantLeavesAlone(
            int nearLossSecond, int distantLossSecond, boolean violated) {
        repartitionAt(100, 2);
        loseLeaves(nearLossSecond, distantLossSecond);
        assertFinding(violated, Promise.P7, "repartitioning moved 5 avatars");
    }

    @ParameterizedTest
    @CsvSource({"70, 100, false", "40, 100, true", "99, 100, true", "70, 200, true"})
    void exemptsOnlyAvatarsThatLeftTheNodeBetweenItsNearAndDistantLoss(
            int absenceSecond, int distantLossSecond, boolean violated) {
        repartitionAt(100, 2);
        loseLeaves(50, distantLossSecond);
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId <= 2 || tick / 20 == absenceSecond ? 1 : 2;
        assertFinding(violated, Promise.P7, "repartitioning moved 5 avatars");
    }

    @Test
    void acceptsRepartitionMovesOfAnotherCrowd() {
        repartitionAt(100, 1);
        assertThat(assertPasses().repartitionMoves()).isEqualTo(5);
    }

    @ParameterizedTest
    @CsvSource({"true, 4 of its 4 nodes", "false, 5 of its 5 nodes"})
    void exemptsOnlyNodeWhoseLeafAtTheVenueServesAnotherCrowd(boolean sameLeaf, String expectedText) {
        emptyVenue(135);
        var otherLeaf = new Rectangle(sameLeaf ? VENUE.minX() : VENUE.maxX(), VENUE.minY(), 2_100_000, VENUE.maxY());
        run.statusDoctorBySecond = run.statusDoctorBySecond.andThen((second, status) -> {
            if (second >= 3 && status.nodeId == 2) {
                status.area = sameLeaf ? List.of(otherLeaf) : List.of(VENUE, otherLeaf);
            }
        });
        assertViolates(Promise.P7, expectedText);
    }

    @Test
    void exemptsOnlyAsManyNodesAsAnotherCrowdNeeds() {
        run.avatarCount = 12;
        run.durationSeconds = 135;
        run.venues = List.of(new RunPlan.Venue("field", VENUE));
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + (avatarId <= 2 ? avatarId * 1_000_000 : 0);
        for (int avatarId = 3; avatarId <= run.avatarCount; avatarId++) {
            run.send(
                    avatarId,
                    200,
                    new Action.Teleport(new Position(0, 0, 0), false),
                    ActionStatus.OK,
                    new EntityEvent.Teleported(avatarId, 200, -500_000, 0, 0));
        }
        // Each node had a mean of two avatars at the peak, and reports a leaf with one afterwards.
        var leaf = new Rectangle(VENUE.minX(), VENUE.minY(), 2_100_000, VENUE.maxY());
        run.statusDoctorBySecond = (second, status) -> status.area = second >= 3 ? List.of(leaf) : status.area;
        assertViolates(Promise.P7, "2 of its 2 nodes still serve it");
    }

    @Test
    void rejectsEmptyVenueThatKeepsItsServers() {
        emptyVenue(135);
        assertViolates(Promise.P7, "5 of its 5 nodes still serve it");
    }

    @ParameterizedTest
    @CsvSource({"0, false", "1, true"})
    void exemptsNodesThatVenueAlwaysHadOnlyInInitialPartition(long splitCount, boolean violated) {
        emptyVenue(135);
        run.statusDoctorBySecond = (_, status) -> {
            status.area = List.of(VENUE);
            status.counters.put(WorldStatus.SPLITS, splitCount);
        };
        assertFinding(violated, Promise.P7, "5 of its 5 nodes still serve it");
    }

    @Test
    void acceptsEmptyVenueThatReleasesItsServers() {
        emptyVenue(125);
        assertThat(assertPasses().venues()).containsExactly(new Report.Venue("field", 1, 1, 1, 5, 1, WORLD_LEAVES));
    }

    @ParameterizedTest
    @CsvSource({"141, false", "145, true"})
    void outagePostponesReleaseOfVenueByItsDuration(int releaseSecond, boolean violated) {
        emptyVenue(releaseSecond);
        run.durationSeconds = 150;
        run.injectFault(FaultKind.PAUSE, 50_000, 51_000, 3, 4, 5);
        assertFinding(violated, Promise.P7, "still serve it");
    }

    @Test
    void reportsOwnersOfDensestVenueFirst() {
        run.venues = List.of(new RunPlan.Venue("world", Rectangle.WORLD), new RunPlan.Venue("field", VENUE));
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId == 4 && tick < 100 ? 2 : 1;
        Report report = assertPasses();
        assertThat(report.venues().getFirst()).isEqualTo(new Report.Venue("field", 4, 2, 0.75, 1, 1, WORLD_LEAVES));
        assertThat(report.formatSummary()).contains("field: 4 avatars at peak on 2 nodes, the busiest with 75.0%");
    }

    @Test
    void rejectsNeighbourSkewAlsoWithWrongWallClock() {
        run.injectFault(FaultKind.CLOCK_SKEW, 5_000, 12_000, 2);
        run.statusDoctorBySecond =
                (second, status) -> status.skewMicros = second == 8 && status.nodeId == 2 ? 5_100 : 5_000;
        assertThat(assertViolates(Promise.P8, "node 2 ticks 5.1 ms apart").violations())
                .containsEntry(Promise.P8, 1L);
    }

    private void changeTree(int... seconds) {
        run.durationSeconds = 70;
        run.statusDoctorBySecond = (second, status) -> {
            for (int index = 0; status.nodeId == 1 && index < seconds.length && seconds[index] <= second; index++) {
                status.changes.add(new TreeChange(
                        index, (second - seconds[index]) * 1000L, index == 1, 65, 129 + 64 * index, VENUE, "load"));
            }
        };
    }

    /** Node 2 owns five avatars of the drifting crowd, and node 1 none. */
    private void repartitionAt(int moveSecond, int nodeId) {
        run.avatarCount = 7;
        run.durationSeconds = 130;
        run.oscillations = List.of(new RunPlan.Oscillation("strangers", 0, 130_000, 10_000, 100));
        run.statusDoctorBySecond = (second, status) -> status.counters.put(
                WorldStatus.REPARTITION_MOVES, second >= moveSecond && status.nodeId == nodeId ? 5L : 0);
    }

    private void loseLeaves(int nearLossSecond, int distantLossSecond) {
        run.statusDoctorBySecond = run.statusDoctorBySecond.andThen((second, status) -> {
            if (status.nodeId == 2) {
                status.area = Stream.of(VENUE, new Rectangle(0, 0, 10_000, 10_000))
                        .filter(leaf -> second < (leaf.equals(VENUE) ? nearLossSecond : distantLossSecond))
                        .toList();
            }
        });
    }

    /** The only visitor leaves after 10 s; all five nodes serve the venue from 3 s until {@code releaseSecond}. */
    private void emptyVenue(int releaseSecond) {
        run.durationSeconds = 140;
        run.venues = List.of(new RunPlan.Venue("field", VENUE));
        run.spawnX = avatarId -> avatarId == 3 ? SyntheticRun.ORIGIN : 2_000_000;
        run.send(
                3,
                200,
                new Action.Teleport(new Position(0, 0, 0), false),
                ActionStatus.OK,
                new EntityEvent.Teleported(3, 200, 500_000, 0, 0));
        run.statusDoctorBySecond =
                (second, status) -> status.area = second >= 3 && second < releaseSecond ? List.of(VENUE) : status.area;
    }
}
