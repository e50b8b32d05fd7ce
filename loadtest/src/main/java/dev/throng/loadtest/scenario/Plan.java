package dev.throng.loadtest.scenario;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * The groups of a scenario, with every random choice that does not depend on the cluster. Equal scenarios give equal
 * plans in every process. Avatar identifiers run from 1, by population and then by group; those of offline members follow.
 */
public final class Plan {
    private final Scenario scenario;
    private final List<PlannedGroup> groups;

    private Plan(Scenario scenario, List<PlannedGroup> groups) {
        this.scenario = scenario;
        this.groups = List.copyOf(groups);
    }

    public static Plan create(Scenario scenario) {
        var areas = new AreaSampler(scenario.seed());
        List<PlannedGroup> groups = new ArrayList<>();
        long nextAvatarId = 1;
        long nextOfflineId = scenario.getAvatarCount() + 1L;
        for (int populationIndex = 0; populationIndex < scenario.populations().size(); populationIndex++) {
            Population population = scenario.populations().get(populationIndex);
            RandomGenerator random = createRandom(scenario.seed(), populationIndex);
            for (int size : drawGroupSizes(population, random)) {
                long joinNs = drawTimeNs(population.joinStartSeconds(), population.joinDurationSeconds(), random);
                Position spawn = areas.drawPosition(population.spawn(), random);
                List<PlannedStep> steps = drawSteps(population, areas, random);
                // The members have a generator of their own, so that the two fractions change no other choice.
                RandomGenerator memberRandom = createRandom(scenario.seed(), populationIndex, nextAvatarId, -1);
                List<PlannedGroup> distantMembers = new ArrayList<>();
                int distantCount = drawCount((size - 1) * population.distantMemberFraction(), memberRandom);
                for (long id = nextAvatarId + size - distantCount; id < nextAvatarId + size; id++) {
                    distantMembers.add(new PlannedGroup(
                            populationIndex,
                            id,
                            1,
                            joinNs,
                            areas.drawPosition(population.spawn(), memberRandom),
                            steps.stream()
                                    .map(step -> new PlannedStep(
                                            step.startNs(),
                                            step.step(),
                                            drawDestination(step.step(), areas, memberRandom)))
                                    .toList(),
                            List.of(),
                            List.of()));
                }
                int offlineCount = Math.min(
                        Limits.MAX_GROUP_SIZE - size,
                        drawCount(size * population.offlineMemberFraction(), memberRandom));
                groups.add(new PlannedGroup(
                        populationIndex,
                        nextAvatarId,
                        size,
                        joinNs,
                        spawn,
                        steps,
                        List.copyOf(distantMembers),
                        LongStream.range(nextOfflineId, nextOfflineId + offlineCount)
                                .boxed()
                                .toList()));
                nextOfflineId += offlineCount;
                nextAvatarId += size;
            }
        }
        return new Plan(scenario, groups);
    }

    /** Returns a generator that depends only on {@code seed} and {@code keys}. */
    public static SplittableRandom createRandom(long seed, long... keys) {
        long state = seed;
        for (long key : keys) {
            state = new SplittableRandom(state).nextLong() ^ key;
        }
        return new SplittableRandom(new SplittableRandom(state).nextLong());
    }

    /**
     * Divides {@code groups} into {@code partCount} parts with nearly equal avatar counts. Positions play no part, so
     * each part is a sample of every crowd.
     */
    public static List<List<PlannedGroup>> partition(List<PlannedGroup> groups, int partCount) {
        List<List<PlannedGroup>> parts = new ArrayList<>();
        int[] avatarCounts = new int[partCount];
        PriorityQueue<Integer> smallestFirst = new PriorityQueue<>(
                Comparator.<Integer>comparingInt(index -> avatarCounts[index]).thenComparingInt(index -> index));
        for (int index = 0; index < partCount; index++) {
            parts.add(new ArrayList<>());
            smallestFirst.add(index);
        }
        for (PlannedGroup group : groups) {
            int index = smallestFirst.remove();
            parts.get(index).add(group);
            avatarCounts[index] += group.size();
            smallestFirst.add(index);
        }
        return parts;
    }

    public Scenario getScenario() {
        return scenario;
    }

    public int getAvatarCount() {
        return scenario.getAvatarCount();
    }

    public List<PlannedGroup> getGroups() {
        return groups;
    }

    private static List<Integer> drawGroupSizes(Population population, RandomGenerator random) {
        var sampler = new WeightedSampler(population.groupSizes().stream()
                .mapToDouble(Population.GroupSize::weight)
                .toArray());
        List<Integer> sizes = new ArrayList<>();
        int remainingCount = population.count();
        while (remainingCount > 0) {
            int drawnSize =
                    population.groupSizes().get(sampler.drawIndex(random)).size();
            int memberCount = Math.min(remainingCount, drawnSize);
            remainingCount -= memberCount;
            for (; memberCount > 0; memberCount -= Limits.MAX_GROUP_SIZE) {
                sizes.add(Math.min(memberCount, Limits.MAX_GROUP_SIZE));
            }
        }
        return sizes;
    }

    private static List<PlannedStep> drawSteps(Population population, AreaSampler areas, RandomGenerator random) {
        List<PlannedStep> steps = new ArrayList<>();
        for (Step step : population.steps()) {
            Position destination = drawDestination(step, areas, random);
            steps.add(new PlannedStep(drawTimeNs(step.atSeconds(), step.spreadSeconds(), random), step, destination));
        }
        steps.sort(Comparator.comparingLong(PlannedStep::startNs));
        return List.copyOf(steps);
    }

    private static @Nullable Position drawDestination(Step step, AreaSampler areas, RandomGenerator random) {
        return switch (step.command()) {
            case Step.Teleport teleport -> areas.drawPosition(teleport.area(), random);
            case Step.Walk walk -> areas.drawPosition(walk.area(), random);
            default -> null;
        };
    }

    /** Rounds {@code mean} up or down at random, so that it is the result's mean. */
    private static int drawCount(double mean, RandomGenerator random) {
        return (int) mean + (random.nextDouble() < mean % 1 ? 1 : 0);
    }

    private static long drawTimeNs(double startSeconds, double spreadSeconds, RandomGenerator random) {
        return Scenario.toNanos(startSeconds + random.nextDouble() * spreadSeconds);
    }
}
