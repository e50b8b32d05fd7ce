package dev.throng.loadtest.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.within;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Set;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class PlanTest {
    private static final Scenario FIELD =
            ScenarioSource.read(Path.of("../scenarios/field.json"), 1, null).load();

    @Test
    void dependsOnlyOnScenarioAndSeed() {
        List<PlannedGroup> groups = Plan.create(FIELD).getGroups();

        assertThat(Plan.create(FIELD).getGroups()).isEqualTo(groups);
        assertThat(Plan.create(FIELD.withSeed(13)).getGroups().getFirst()).isNotEqualTo(groups.getFirst());
    }

    @Test
    void assignsEveryAvatarToOneShardInProportionToWeights() {
        List<PlannedGroup> groups = Plan.create(ScenarioReader.parse("""
                {"name": "a", "seed": 1, "durationSeconds": 9, "populations": [{"name": "a", "count": 70005,
                  "spawn": {"shape": "rectangle", "x": 32000, "y": 32000, "width": 60000, "height": 60000},
                  "groupSizes": [{"size": 5, "weight": 1}]}]}
                """)).getGroups();
        List<Double> weights = List.of(1.0, 0.5, 1.0, 2.0, 1.0, 0.25, 1.25);
        List<Long> avatarIds = new ArrayList<>();
        for (int shardIndex = 0; shardIndex < weights.size(); shardIndex++) {
            List<PlannedGroup> shard = AreaShards.selectShard(groups, weights, shardIndex);
            for (PlannedGroup group : shard) {
                LongStream.range(0, group.size()).forEach(index -> avatarIds.add(group.firstAvatarId() + index));
            }
            assertThat(PlannedGroup.countAvatars(shard))
                    .isCloseTo((int) (10_000 * weights.get(shardIndex)), within(Limits.MAX_GROUP_SIZE));
        }

        avatarIds.sort(null);
        assertThat(avatarIds)
                .isEqualTo(LongStream.rangeClosed(1, 70_005).boxed().toList());
    }

    @Test
    void givesShardInCrowdFewerAvatars() {
        List<PlannedGroup> groups = Plan.create(ScenarioReader.parse("""
                {"name": "a", "seed": 1, "durationSeconds": 9, "populations": [
                  {"name": "crowd", "count": 5000, "spawn": {"shape": "rectangle", "x": 100, "y": 32000, "width": 20, "height": 20}},
                  {"name": "sparse", "count": 7000,
                    "spawn": {"shape": "rectangle", "x": 44000, "y": 32000, "width": 40000, "height": 40000}}]}
                """)).getGroups();

        assertThat(PlannedGroup.countAvatars(AreaShards.selectShard(groups, List.of(1.0, 1.0), 0)))
                .isCloseTo(5_000, within(Limits.MAX_GROUP_SIZE));
    }

    @Test
    void givesShardsDisjointAreas() {
        List<PlannedGroup> groups = Plan.create(FIELD).getGroups();
        for (int shardIndex = 0; shardIndex < 11; shardIndex++) {
            List<PlannedGroup> shard = AreaShards.selectShard(groups, Collections.nCopies(11, 1.0), shardIndex);
            IntSummaryStatistics xs =
                    shard.stream().mapToInt(group -> group.spawn().x()).summaryStatistics();
            IntSummaryStatistics ys =
                    shard.stream().mapToInt(group -> group.spawn().y()).summaryStatistics();
            var interior = new Rectangle(xs.getMin() + 1, ys.getMin() + 1, xs.getMax(), ys.getMax());

            assertThat(groups.stream()
                            .filter(group -> interior.contains(
                                    group.spawn().x(), group.spawn().y())))
                    .isNotEmpty()
                    .allMatch(Set.copyOf(shard)::contains);
        }
    }

    @Test
    void addsOfflineAndDistantMembersInProportion() {
        Plan plan = Plan.create(ScenarioReader.parse("""
                {"name": "a", "seed": 1, "durationSeconds": 9, "populations": [{"name": "a", "count": 10000,
                  "spawn": {"shape": "gaussian", "x": 9000, "y": 9000, "sigma": 900}, "groupSizes": [{"size": 5, "weight": 1}],
                  "offlineMemberFraction": 0.3, "distantMemberFraction": 0.1,
                  "steps": [{"atSeconds": 1, "spreadSeconds": 5, "action": "teleport",
                    "area": {"shape": "gaussian", "x": 30000, "y": 9000, "sigma": 900}}]}]}
                """));

        List<Long> memberIds = plan.getGroups().stream()
                .flatMap(group -> group.createParty().memberIds().stream())
                .toList();
        assertThat(Set.copyOf(memberIds)).hasSize(memberIds.size()).hasSizeBetween(12_900, 13_100);
        assertThat(plan.getGroups().stream()
                        .mapToInt(group -> group.distantMembers().size())
                        .sum())
                .isBetween(720, 880);
        for (PlannedGroup group : plan.getGroups()) {
            for (PlannedGroup member : group.distantMembers()) {
                assertThat(member.firstAvatarId()).isEqualTo(group.firstAvatarId() + 4);
                assertThat(member.spawn()).isNotEqualTo(group.spawn());
                assertThat(member.steps().getFirst().startNs())
                        .isEqualTo(group.steps().getFirst().startNs());
                assertThat(member.steps().getFirst().destination())
                        .isNotEqualTo(group.steps().getFirst().destination());
            }
        }
    }

    @Test
    void treatsWeightAsShareOfGroups() {
        List<PlannedGroup> groups = Plan.create(FIELD).getGroups();

        double pairCount = groups.stream().filter(group -> group.size() == 2).count();
        assertThat(pairCount / groups.size()).isCloseTo(3 / 11.05, within(0.02));
    }

    @Test
    void dividesSizeOverFiftyAndKeepsPointsInWorld() {
        Plan plan = Plan.create(ScenarioReader.parse("""
                {"name": "corner", "seed": 1, "durationSeconds": 9, "populations": [{"name": "a", "count": 130,
                  "spawn": {"shape": "gaussian", "x": 0, "y": 64000, "sigma": 10},
                  "groupSizes": [{"size": 120, "weight": 1}]}]}"""));

        assertThat(plan.getGroups()).extracting(PlannedGroup::size).containsExactly(50, 50, 20, 10);
        assertThat(plan.getGroups()).allSatisfy(group -> {
            assertThat(group.spawn().x()).isBetween(1, 5_000);
            assertThat(group.spawn().y()).isBetween(Limits.WORLD_SIZE - 5_000, Limits.WORLD_SIZE - 1);
        });
    }

    @Test
    void drawsEqualTownsForEqualParameters() {
        Plan plan = Plan.create(ScenarioReader.parse("""
                {"name": "towns", "seed": 1, "durationSeconds": 9, "populations": [
                  {"name": "a", "count": 300, "spawn": {"shape": "towns", "count": 3, "sigma": 0, "zipfExponent": 1}},
                  {"name": "b", "count": 300, "spawn": {"shape": "towns", "count": 3, "sigma": 0, "zipfExponent": 1}}]}
                """));

        assertThat(plan.getGroups().stream().map(PlannedGroup::spawn).distinct())
                .hasSize(3);
    }

    @Test
    void scalingKeepsDensityAndOneGroup() {
        List<Population> populations = ScenarioScaler.scale(FIELD, 0.25).populations();

        assertThat(populations).extracting(Population::count).containsExactly(2_500, 12_000, 3_000, 5);
        assertThat(populations.get(0).spawn()).isEqualTo(new Area.Towns(15, 250, 0.9));
        assertThat(populations.get(1).steps().get(1).command())
                .isEqualTo(new Step.Teleport(new Area.Rectangle(27_150, 36_400, 150, 150)));
        assertThat(populations.get(2).steps().get(1).command())
                .isEqualTo(new Step.Teleport(new Area.Rectangle(27_150, 36_455, 100, 40)));
        assertThat(populations.get(3).spawn()).isEqualTo(new Area.Rectangle(27_150, 36_478, 5, 3));
    }

    @Test
    void scalingKeepsDistantVenuesApart() {
        Scenario scaled = ScenarioSource.read(Path.of("../scenarios/flash-mob.json"), 0.25, null)
                .load();

        assertThat(scaled.populations().get(1).steps().get(2).command())
                .isEqualTo(new Step.Teleport(new Area.Rectangle(55_000, 7_000, 75, 75)));
    }

    @Test
    void rejectsScaleOutsideItsRange() {
        for (double scale : new double[] {0, -1, Double.NaN, 1e9}) {
            assertThatThrownBy(() -> ScenarioScaler.scale(FIELD, scale)).hasMessageContaining("--scale");
        }
    }
}
