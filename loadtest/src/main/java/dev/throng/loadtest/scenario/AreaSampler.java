package dev.throng.loadtest.scenario;

import dev.throng.protocol.game.Position;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.random.RandomGenerator;

/** Draws points from the areas of one scenario. */
final class AreaSampler {
    private static final double TOWN_MARGIN_METRES = 1_000;

    private record TownLayout(List<Area.Gaussian> towns, WeightedSampler sampler) {}

    private final long seed;
    private final Map<Area.Towns, TownLayout> layouts = new HashMap<>();

    AreaSampler(long seed) {
        this.seed = seed;
    }

    /** Draws a point on the ground. The parts of {@code area} outside the world are reflected into it. */
    Position drawPosition(Area area, RandomGenerator random) {
        return switch (area) {
            case Area.Rectangle(double x, double y, double width, double height) ->
                toPosition(x + (random.nextDouble() - 0.5) * width, y + (random.nextDouble() - 0.5) * height);
            case Area.Gaussian(double x, double y, double sigma) ->
                toPosition(x + random.nextGaussian() * sigma, y + random.nextGaussian() * sigma);
            case Area.Towns towns -> {
                TownLayout layout = layouts.computeIfAbsent(towns, this::createLayout);
                yield drawPosition(layout.towns.get(layout.sampler.drawIndex(random)), random);
            }
        };
    }

    private TownLayout createLayout(Area.Towns area) {
        RandomGenerator random = Plan.createRandom(
                seed,
                area.count(),
                Double.doubleToLongBits(area.sigma()),
                Double.doubleToLongBits(area.zipfExponent()));
        double max = Scenario.WORLD_SIZE_METRES - TOWN_MARGIN_METRES;
        List<Area.Gaussian> towns = new ArrayList<>();
        while (towns.size() < area.count()) {
            towns.add(new Area.Gaussian(
                    random.nextDouble(TOWN_MARGIN_METRES, max),
                    random.nextDouble(TOWN_MARGIN_METRES, max),
                    area.sigma()));
        }
        return new TownLayout(towns, WeightedSampler.createZipf(area.count(), area.zipfExponent()));
    }

    private static Position toPosition(double x, double y) {
        return new Position(toCoordinate(x), toCoordinate(y), 0);
    }

    private static int toCoordinate(double metres) {
        return (int) Math.round(100 * Math.abs(Math.IEEEremainder(metres, 2 * Scenario.WORLD_SIZE_METRES)));
    }
}
