package dev.throng.loadtest.bots;

import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.loadtest.scenario.Area;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Population;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/** Tells the checker what it needs to know of a scenario. */
public final class RunPlans {
    private RunPlans() {}

    /** The parameters after {@code scenario} are those of {@link RunPlan}. */
    public static RunPlan create(
            Scenario scenario, int shardIndex, int shardCount, int clientRoundTripMs, boolean timingChecked) {
        return new RunPlan(
                scenario.name(),
                scenario.seed(),
                toMillis(scenario.warmupSeconds()),
                toMillis(scenario.durationSeconds()),
                scenario.getAvatarCount(),
                shardIndex,
                shardCount,
                clientRoundTripMs,
                timingChecked,
                findVenues(scenario),
                findOscillations(scenario),
                scenario.faults().stream().map(RunPlans::toListedFault).toList());
    }

    public static FaultKind toFaultKind(Fault.Kind action) {
        return FaultKind.valueOf(action.name());
    }

    private static RunPlan.Fault toListedFault(Fault fault) {
        return new RunPlan.Fault(
                toMillis(fault.atSeconds()),
                toFaultKind(fault.action()),
                switch (fault.target()) {
                    case ALL -> RunPlan.Fault.ALL_NODES;
                    case ZONE -> RunPlan.Fault.WHOLE_ZONE;
                    default -> fault.count();
                },
                toMillis(fault.durationSeconds()));
    }

    private static List<RunPlan.Venue> findVenues(Scenario scenario) {
        Set<Area> areas = new LinkedHashSet<>();
        for (Population population : scenario.populations()) {
            areas.add(population.spawn());
            for (Step step : population.steps()) {
                switch (step.command()) {
                    case Step.Teleport teleport -> areas.add(teleport.area());
                    case Step.Walk walk -> areas.add(walk.area());
                    default -> {}
                }
            }
        }
        List<RunPlan.Venue> venues = new ArrayList<>();
        for (Area area : areas) {
            if (area instanceof Area.Rectangle(double x, double y, double width, double height)) {
                venues.add(new RunPlan.Venue(
                        "%.0f m x %.0f m at (%.0f, %.0f)".formatted(width, height, x, y),
                        new Rectangle(
                                toCoordinate(x - width / 2),
                                toCoordinate(y - height / 2),
                                toCoordinate(x + width / 2) + 1,
                                toCoordinate(y + height / 2) + 1)));
            }
        }
        return venues;
    }

    /** An oscillation lasts from when every group has begun it until the first group may have ended it. */
    private static List<RunPlan.Oscillation> findOscillations(Scenario scenario) {
        List<RunPlan.Oscillation> oscillations = new ArrayList<>();
        for (Population population : scenario.populations()) {
            double endSeconds = scenario.durationSeconds();
            for (Step step : population.steps().reversed()) {
                double startSeconds = Math.max(
                        step.atSeconds() + step.spreadSeconds(),
                        population.joinStartSeconds() + population.joinDurationSeconds());
                if (step.command() instanceof Step.Oscillate oscillate && startSeconds < endSeconds) {
                    oscillations.add(new RunPlan.Oscillation(
                            population.name(),
                            toMillis(startSeconds),
                            toMillis(endSeconds),
                            toMillis(oscillate.periodSeconds()),
                            population.count()));
                }
                if (step.command() instanceof Step.Movement
                        || step.command() instanceof Step.Teleport
                        || step.command() instanceof Step.Leave) {
                    endSeconds = step.atSeconds();
                }
            }
        }
        return oscillations;
    }

    private static long toMillis(double seconds) {
        return Math.round(seconds * 1000);
    }

    private static int toCoordinate(double metres) {
        return Math.clamp(Math.round(metres * 100), 0, Limits.WORLD_SIZE);
    }
}
