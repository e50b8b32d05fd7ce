package dev.throng.loadtest.scenario;

import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.function.ToDoubleFunction;
import java.util.function.ToIntFunction;
import java.util.stream.Collectors;

/**
 * Divides groups among load machines by spawn position, as the leaves of a k-d tree. A machine's bots then start in one
 * compact area, so a gateway that serves only them mirrors little of the world.
 */
public final class AreaShards {
    private record Cell(int column, int row) {}

    private static final ToIntFunction<PlannedGroup> SPAWN_X =
            group -> group.spawn().x();
    private static final ToIntFunction<PlannedGroup> SPAWN_Y =
            group -> group.spawn().y();

    /** A square with the area of a view's range. */
    private static final int CELL_SIZE = 17_700;

    /** What a full first tier and a full second tier each add to the cost of a bot and of its session. See journal/full-size/attempts.md. */
    private static final double FULL_TIER_COST = 0.2;

    private AreaShards() {}

    /**
     * Returns the groups of {@code shardIndex}, by identifier. The shards' costs are in proportion to {@code weights}. An avatar that
     * spawns in a crowd costs more.
     */
    public static List<PlannedGroup> selectShard(List<PlannedGroup> groups, List<Double> weights, int shardIndex) {
        Map<Cell, Integer> countsByCell =
                groups.stream().collect(Collectors.toMap(AreaShards::findCell, PlannedGroup::size, Integer::sum));
        return selectShard(
                groups,
                weights,
                shardIndex,
                group -> group.size() * estimateCost(countsByCell.getOrDefault(findCell(group), 0)));
    }

    private static Cell findCell(PlannedGroup group) {
        return new Cell(group.spawn().x() / CELL_SIZE, group.spawn().y() / CELL_SIZE);
    }

    private static double estimateCost(int neighbourCount) {
        return 1 + FULL_TIER_COST * (Math.min(1, neighbourCount / 100.0) + Math.min(1, neighbourCount / 1000.0));
    }

    private static List<PlannedGroup> selectShard(
            List<PlannedGroup> groups, List<Double> weights, int shardIndex, ToDoubleFunction<PlannedGroup> cost) {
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
        int cutIndex = findCutIndex(sorted, sumWeights(lowerWeights) / sumWeights(weights), cost);
        return shardIndex < lowerShardCount
                ? selectShard(sorted.subList(0, cutIndex), lowerWeights, shardIndex, cost)
                : selectShard(
                        sorted.subList(cutIndex, sorted.size()),
                        weights.subList(lowerShardCount, weights.size()),
                        shardIndex - lowerShardCount,
                        cost);
    }

    /** Returns the number of leading groups whose share of the cost is nearest to {@code fraction}. */
    private static int findCutIndex(List<PlannedGroup> groups, double fraction, ToDoubleFunction<PlannedGroup> cost) {
        double remainingCost = fraction * groups.stream().mapToDouble(cost).sum();
        int index = 0;
        while (index < groups.size() && remainingCost >= cost.applyAsDouble(groups.get(index)) / 2) {
            remainingCost -= cost.applyAsDouble(groups.get(index++));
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
