package dev.throng.loadtest.bots;

import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The trajectory of a group's centre, in centimetres. It depends on the server only through teleports. */
public final class GroupPath {
    private static final double WANDER_RADIUS = 1_000;

    /** Below the step limit, so that a member can still correct its position. */
    private static final double MAX_STEP = Limits.MAX_STEP - 3;

    private final RandomGenerator random;
    private Step.Stationary stationary = Step.Wander.DEFAULT;
    private Step.Movement movement = stationary;
    private double phaseOriginSeconds;
    private long tick;
    private double x;
    private double y;
    private double velocityX;
    private double velocityY;
    private int heading;

    /** The centre of a wander or an oscillation. */
    private double originX;

    private double originY;

    /** The end of a walk or of one leg of a wander. */
    private double waypointX;

    private double waypointY;

    public GroupPath(Position start, RandomGenerator random) {
        this.random = random;
        relocate(start);
    }

    public double getX() {
        return x;
    }

    public double getY() {
        return y;
    }

    double getVelocityX() {
        return velocityX;
    }

    double getVelocityY() {
        return velocityY;
    }

    int getHeading() {
        return heading;
    }

    boolean isDancing() {
        return movement instanceof Step.Dance;
    }

    /** Replaces the movement. {@code destination} is that of a walk. */
    public void startMovement(Step.Movement newMovement, double atSeconds, @Nullable Position destination) {
        movement = newMovement;
        phaseOriginSeconds = atSeconds;
        if (newMovement instanceof Step.Stationary newStationary) {
            stationary = newStationary;
        }
        if (destination != null) {
            waypointX = destination.x();
            waypointY = destination.y();
        }
        resetOrigin();
    }

    public void resumeStationary() {
        movement = stationary;
        resetOrigin();
    }

    /** Continues the movement from {@code position}. */
    public void relocate(Position position) {
        x = position.x();
        y = position.y();
        resetOrigin();
    }

    /** Moves by one tick, which is {@code newTick}. */
    public void advance(long newTick) {
        tick = newTick;
        velocityX = 0;
        velocityY = 0;
        switch (movement) {
            case Step.Dance _, Step.Idle _ -> {}
            case Step.Walk walk -> {
                if (moveToward(waypointX, waypointY, toStep(walk.speed()))) {
                    resumeStationary();
                }
            }
            case Step.Wander wander -> {
                if (moveToward(waypointX, waypointY, toStep(wander.speed()))) {
                    drawWaypoint();
                }
            }
            case Step.Oscillate oscillate -> {
                double factor = getOscillationFactor(oscillate);
                moveToward(originX + oscillate.dx() * factor, originY + oscillate.dy() * factor, MAX_STEP);
            }
            case Step.Orbit orbit -> advanceOrbit(orbit);
        }
    }

    private void advanceOrbit(Step.Orbit orbit) {
        double centreX = orbit.x() * 100;
        double centreY = orbit.y() * 100;
        double radius = StrictMath.hypot(originX - centreX, originY - centreY);
        if (radius > 0) {
            double angle = StrictMath.atan2(y - centreY, x - centreX) + toStep(orbit.speed()) / radius;
            moveToward(centreX + radius * StrictMath.cos(angle), centreY + radius * StrictMath.sin(angle), MAX_STEP);
        }
    }

    private void resetOrigin() {
        originX = x;
        originY = y;
        if (movement instanceof Step.Oscillate oscillate) {
            double factor = getOscillationFactor(oscillate);
            originX -= oscillate.dx() * factor;
            originY -= oscillate.dy() * factor;
        } else if (movement instanceof Step.Wander) {
            drawWaypoint();
        }
    }

    /** Returns the factor from the amplitude in metres to the current displacement in centimetres. */
    private double getOscillationFactor(Step.Oscillate oscillate) {
        double elapsedSeconds = (double) tick / Ticks.PER_SECOND - phaseOriginSeconds;
        return 100 * StrictMath.sin(Math.TAU * elapsedSeconds / oscillate.periodSeconds());
    }

    private void drawWaypoint() {
        double distance = WANDER_RADIUS * Math.sqrt(random.nextDouble());
        double angle = random.nextDouble(Math.TAU);
        waypointX = originX + distance * StrictMath.cos(angle);
        waypointY = originY + distance * StrictMath.sin(angle);
    }

    /** Moves at most {@code maxStep} toward the world's nearest point to the target, and returns whether it arrived. */
    private boolean moveToward(double targetX, double targetY, double maxStep) {
        double dx = Math.clamp(targetX, 0, Limits.WORLD_SIZE) - x;
        double dy = Math.clamp(targetY, 0, Limits.WORLD_SIZE) - y;
        double distance = Math.sqrt(dx * dx + dy * dy);
        if (distance > 0) {
            double fraction = Math.min(1, maxStep / distance);
            velocityX = dx * fraction;
            velocityY = dy * fraction;
            x += velocityX;
            y += velocityY;
            heading = (int) Math.round(StrictMath.atan2(dy, dx) * 256 / Math.TAU) & 255;
        }
        return distance <= maxStep;
    }

    private static double toStep(double metresPerSecond) {
        return Math.min(MAX_STEP, metresPerSecond * 100 / Ticks.PER_SECOND);
    }
}
