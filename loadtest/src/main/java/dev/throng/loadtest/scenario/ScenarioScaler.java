package dev.throng.loadtest.scenario;

import dev.throng.protocol.game.Limits;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** Multiplies a scenario's counts, and keeps its densities. */
public final class ScenarioScaler {
    private static final double VENUE_RADIUS_METRES = 2_000;

    private record Point(double x, double y) {}

    private final double scale;
    private final double lengthScale;

    /** For each centre, the first centre of its venue: the set of centres that links of at most 2 km connect. */
    private final Map<Point, Point> origins = new HashMap<>();

    private ScenarioScaler(Scenario scenario, double scale) {
        this.scale = scale;
        this.lengthScale = Math.sqrt(scale);
        List<Point> centres = findCentres(scenario);
        for (Point origin : centres) {
            ArrayDeque<Point> unvisited = new ArrayDeque<>();
            if (origins.putIfAbsent(origin, origin) == null) {
                unvisited.add(origin);
            }
            while (!unvisited.isEmpty()) {
                Point visited = unvisited.remove();
                for (Point centre : centres) {
                    if (Math.hypot(centre.x - visited.x, centre.y - visited.y) <= VENUE_RADIUS_METRES
                            && origins.putIfAbsent(centre, origin) == null) {
                        unvisited.add(centre);
                    }
                }
            }
        }
    }

    /** Returns {@code scenario} with {@code scale} times its avatars and towns. */
    public static Scenario scale(Scenario scenario, double scale) {
        if (!(scale > 0 && scale * scenario.getAvatarCount() <= Scenario.MAX_AVATAR_COUNT)) {
            throw new ScenarioException(
                    "--scale",
                    "scale=%s must be above 0 and give at most %d avatars".formatted(scale, Scenario.MAX_AVATAR_COUNT));
        }
        var scaler = new ScenarioScaler(scenario, scale);
        return new Scenario(
                scenario.name(),
                scenario.seed(),
                scenario.durationSeconds(),
                scenario.warmupSeconds(),
                scenario.populations().stream().map(scaler::scalePopulation).toList(),
                scenario.faults());
    }

    private static List<Point> findCentres(Scenario scenario) {
        Set<Point> centres = new LinkedHashSet<>();
        for (Population population : scenario.populations()) {
            addCentre(centres, population.spawn());
            for (Step step : population.steps()) {
                switch (step.command()) {
                    case Step.Teleport teleport -> addCentre(centres, teleport.area());
                    case Step.Walk walk -> addCentre(centres, walk.area());
                    case Step.Orbit orbit -> centres.add(new Point(orbit.x(), orbit.y()));
                    default -> {}
                }
            }
        }
        return List.copyOf(centres);
    }

    private static void addCentre(Set<Point> centres, Area area) {
        switch (area) {
            case Area.Rectangle rectangle -> centres.add(new Point(rectangle.x(), rectangle.y()));
            case Area.Gaussian gaussian -> centres.add(new Point(gaussian.x(), gaussian.y()));
            case Area.Towns _ -> {}
        }
    }

    private Population scalePopulation(Population population) {
        int minCount = Math.min(population.count(), Limits.MAX_GROUP_SIZE);
        for (Population.GroupSize groupSize : population.groupSizes()) {
            minCount = Math.min(minCount, groupSize.size());
        }
        return new Population(
                population.name(),
                (int) Math.max(minCount, Math.round(population.count() * scale)),
                scaleArea(population.spawn()),
                population.joinStartSeconds(),
                population.joinDurationSeconds(),
                population.groupSizes(),
                population.actionsPerMinute(),
                population.targetZipfExponent(),
                population.voiceFraction(),
                population.reconnectsPerHour(),
                population.slowReaderFraction(),
                population.offlineMemberFraction(),
                population.distantMemberFraction(),
                population.performer(),
                population.roles(),
                population.steps().stream()
                        .map(step -> new Step(step.atSeconds(), step.spreadSeconds(), scaleCommand(step.command())))
                        .toList());
    }

    private Step.Command scaleCommand(Step.Command command) {
        return switch (command) {
            case Step.Teleport teleport -> new Step.Teleport(scaleArea(teleport.area()));
            case Step.Walk walk -> new Step.Walk(scaleArea(walk.area()), walk.speed());
            case Step.Orbit orbit -> {
                Point centre = scaleCentre(orbit.x(), orbit.y());
                yield new Step.Orbit(centre.x, centre.y, orbit.speed());
            }
            default -> command;
        };
    }

    private Area scaleArea(Area area) {
        return switch (area) {
            case Area.Rectangle(double x, double y, double width, double height) -> {
                Point centre = scaleCentre(x, y);
                yield new Area.Rectangle(centre.x, centre.y, width * lengthScale, height * lengthScale);
            }
            case Area.Gaussian(double x, double y, double sigma) -> {
                Point centre = scaleCentre(x, y);
                yield new Area.Gaussian(centre.x, centre.y, sigma * lengthScale);
            }
            case Area.Towns(int count, double sigma, double zipfExponent) ->
                new Area.Towns(
                        Math.clamp(Math.round(count * scale), 1, ScenarioReader.MAX_TOWN_COUNT), sigma, zipfExponent);
        };
    }

    private Point scaleCentre(double x, double y) {
        Point origin = Objects.requireNonNull(origins.get(new Point(x, y)));
        return new Point(
                Math.clamp(origin.x + (x - origin.x) * lengthScale, 0, Scenario.WORLD_SIZE_METRES),
                Math.clamp(origin.y + (y - origin.y) * lengthScale, 0, Scenario.WORLD_SIZE_METRES));
    }
}
