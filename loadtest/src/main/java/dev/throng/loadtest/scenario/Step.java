package dev.throng.loadtest.scenario;

/** A change of behaviour, which each group makes at a random time within {@code spreadSeconds} of {@code atSeconds}. */
public record Step(double atSeconds, double spreadSeconds, Command command) {
    /** The step's action with its parameters. Speeds are metres per second. */
    public sealed interface Command {}

    /** A movement that continues until the next one. */
    public sealed interface Movement extends Command {}

    /** A movement that resumes after a teleport or a walk. */
    public sealed interface Stationary extends Movement {}

    public record Teleport(Area area) implements Command {}

    public record Walk(Area area, double speed) implements Movement {}

    public record Dance() implements Stationary {}

    public record Wander(double speed) implements Stationary {
        public static final Wander DEFAULT = new Wander(1.4);
    }

    public record Idle() implements Stationary {}

    /** A sine with amplitude ({@code dx}, {@code dy}), whose phase is 0 at the step's {@code atSeconds}. */
    public record Oscillate(double dx, double dy, double periodSeconds) implements Movement {}

    /** An anticlockwise circle around ({@code x}, {@code y}). */
    public record Orbit(double x, double y, double speed) implements Movement {}

    public record Reconnect() implements Command {}

    public record Regroup() implements Command {}

    public record SetRates(ActionRates actionsPerMinute) implements Command {}

    public record Leave() implements Command {}
}
