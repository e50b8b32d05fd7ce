package dev.throng.loadtest.scenario;

import java.util.Comparator;
import java.util.List;
import java.util.function.ToIntFunction;

/**
 * Divides groups among load machines by spawn position, as the leaves of a k-d tree. A machine's bots then start in one
 * compact area, so a gateway that serves only them mirrors little of the world.
 */
public final class AreaShards {
    private static final ToIntFunction<PlannedGroup> SPAWN_X =
            group -> group.spawn().x();
    private static final ToIntFunction<PlannedGroup> SPAWN_Y =
            group -> group.spawn().y();

    private AreaShards() {}

    /** Returns the groups of {@code shardIndex}, by identifier. The shards' avatar counts are in proportion to {@code weights}. */
    public static List<PlannedGroup> selectShard(List<PlannedGroup> groups, List<Double> weights, int shardIndex) {
        if (weights.size() == 1) {
            return groups.stream()
                    .sorted(Comparator.comparingLong(PlannedGroup::firstAvatarId))
                    .toList();
        }
        int lowerShardCount = weights.size() / 2;
        List<Double> lowerWeights = weights.subList(0, lowerShardCount);
        ToIntFunction<PlannedGroup> axis =
                computeVariance(groups, SPAWN_X) >= computeVariance(groups, SPAWN_Y) ? SPAWN_X : SPAWN_Y;
        List<PlannedGroup> sorted =
                groups.stream().sorted(Comparator.comparingInt(axis)).toList();
        int cutIndex = findCutIndex(sorted, sumWeights(lowerWeights) / sumWeights(weights));
        return shardIndex < lowerShardCount
                ? selectShard(sorted.subList(0, cutIndex), lowerWeights, shardIndex)
                : selectShard(
                        sorted.subList(cutIndex, sorted.size()),
                        weights.subList(lowerShardCount, weights.size()),
                        shardIndex - lowerShardCount);
    }

    /** Returns the number of leading groups whose share of the avatars is nearest to {@code fraction}. */
    private static int findCutIndex(List<PlannedGroup> groups, double fraction) {
        double remainingCount = fraction * PlannedGroup.countAvatars(groups);
        int index = 0;
        while (index < groups.size() && remainingCount >= groups.get(index).size() / 2.0) {
            remainingCount -= groups.get(index++).size();
        }
        return index;
    }

    private static double computeVariance(List<PlannedGroup> groups, ToIntFunction<PlannedGroup> axis) {
        double mean = groups.stream().mapToInt(axis).average().orElse(0);
        return groups.stream()
                .mapToDouble(group -> axis.applyAsInt(group) - mean)
                .map(deviation -> deviation * deviation)
                .average()
                .orElse(0);
    }

    private static double sumWeights(List<Double> weights) {
        return weights.stream().mapToDouble(Double::doubleValue).sum();
    }
}
