package dev.throng.loadtest.bots;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.function.DoubleUnaryOperator;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.agrona.collections.IntArrayQueue;
import org.jspecify.annotations.Nullable;

/**
 * Turns a group's path into one member's displacements. The member's position is predicted by dead reckoning: the
 * acknowledged position, which includes pushes and teleports, plus the inputs that are still unacknowledged.
 */
final class Steering {
    /** The members stand on a sunflower spiral, which puts 50 of them within 3.2 m of the centre. */
    private static final double SPIRAL_SPACING = 45;

    private static final double GOLDEN_ANGLE = Math.PI * (3 - Math.sqrt(5));

    /** From this far the member does not walk back: the group, or the member alone, has teleported. */
    private static final double SEPARATION_DISTANCE = 2_000;

    private static final double MIN_CORRECTION = 10;
    private static final double CORRECTION_FRACTION = 0.2;

    /** A dance is one circle and two jumps a second. */
    private static final int POSE_COUNT = Ticks.PER_SECOND;

    private static final int[] POSE_X = createPoses(angle -> 30 * StrictMath.cos(angle));
    private static final int[] POSE_Y = createPoses(angle -> 30 * StrictMath.sin(angle));
    private static final int[] POSE_Z = createPoses(angle -> 25 * Math.abs(StrictMath.sin(angle)));

    private final GroupPath path;
    private final double offsetX;
    private final double offsetY;

    /** One element per unacknowledged input, with dx, dy and dz in its low three bytes. */
    private final IntArrayQueue unacknowledgedSteps = new IntArrayQueue();

    private long acknowledgedSequence;
    private int unacknowledgedX;
    private int unacknowledgedY;
    private int unacknowledgedZ;
    private int acknowledgedX;
    private int acknowledgedY;
    private int acknowledgedZ;
    private int poseIndex;
    private boolean separated;

    Steering(GroupPath path, int memberIndex, RandomGenerator random) {
        this.path = path;
        double radius = SPIRAL_SPACING * Math.sqrt(memberIndex);
        offsetX = radius * StrictMath.cos(memberIndex * GOLDEN_ANGLE);
        offsetY = radius * StrictMath.sin(memberIndex * GOLDEN_ANGLE);
        poseIndex = random.nextInt(POSE_COUNT);
    }

    long prefetchState() {
        return (unacknowledgedSteps.isEmpty() ? 0 : unacknowledgedSteps.peekInt())
                + path.getHeading()
                + (long) path.getX();
    }

    /** Returns where the member belongs in its group. */
    Position getAssignedPosition() {
        return getAssignedPosition(path.getX(), path.getY());
    }

    /** Returns where the member belongs in a group with the given centre. */
    Position getAssignedPosition(double centreX, double centreY) {
        return new Position(toCoordinate(centreX + offsetX), toCoordinate(centreY + offsetY), 0);
    }

    boolean isSeparated() {
        return separated;
    }

    int getUnacknowledgedCount() {
        return unacknowledgedSteps.size();
    }

    void onAcknowledged(int x, int y, int z, long lastInputSequence) {
        for (; acknowledgedSequence < lastInputSequence && !unacknowledgedSteps.isEmpty(); acknowledgedSequence++) {
            int step = unacknowledgedSteps.pollInt();
            unacknowledgedX -= (byte) (step >> 16);
            unacknowledgedY -= (byte) (step >> 8);
            unacknowledgedZ -= (byte) step;
        }
        acknowledgedSequence = lastInputSequence;
        acknowledgedX = x;
        acknowledgedY = y;
        acknowledgedZ = z;
    }

    /** Returns the next input, which the caller must send. */
    Input createInput(@Nullable Action action) {
        int predictedX = Math.clamp((long) acknowledgedX + unacknowledgedX, 0, Limits.WORLD_SIZE);
        int predictedY = Math.clamp((long) acknowledgedY + unacknowledgedY, 0, Limits.WORLD_SIZE);
        double targetX = path.getX() + offsetX;
        double targetY = path.getY() + offsetY;
        double stepX = path.getVelocityX();
        double stepY = path.getVelocityY();
        int targetZ = 0;
        int heading = path.getHeading();
        if (path.isDancing()) {
            int previousIndex = poseIndex;
            poseIndex = (poseIndex + 1) % POSE_COUNT;
            targetX += POSE_X[poseIndex];
            targetY += POSE_Y[poseIndex];
            stepX += POSE_X[poseIndex] - POSE_X[previousIndex];
            stepY += POSE_Y[poseIndex] - POSE_Y[previousIndex];
            targetZ = POSE_Z[poseIndex];
            heading = poseIndex * 256 / POSE_COUNT;
        }

        double errorX = toCoordinate(targetX) - predictedX - stepX;
        double errorY = toCoordinate(targetY) - predictedY - stepY;
        double error = Math.sqrt(errorX * errorX + errorY * errorY);
        separated = error > SEPARATION_DISTANCE;
        if (!separated && error > 0) {
            double fraction = Math.clamp(MIN_CORRECTION / error, CORRECTION_FRACTION, 1);
            stepX += errorX * fraction;
            stepY += errorY * fraction;
        }

        double stepZ = Math.clamp((long) targetZ - acknowledgedZ - unacknowledgedZ, -10, 10);
        // Rounding three components lengthens a step by less than 1.
        double length = Math.sqrt(stepX * stepX + stepY * stepY + stepZ * stepZ);
        double factor = length > Limits.MAX_STEP - 1 ? (Limits.MAX_STEP - 1) / length : 1;
        int dx = toCoordinate(predictedX + stepX * factor) - predictedX;
        int dy = toCoordinate(predictedY + stepY * factor) - predictedY;
        int dz = (int) Math.round(stepZ * factor);
        unacknowledgedSteps.addInt((dx & 255) << 16 | (dy & 255) << 8 | (dz & 255));
        unacknowledgedX += dx;
        unacknowledgedY += dy;
        unacknowledgedZ += dz;
        return new Input(dx, dy, dz, heading, action);
    }

    private static int toCoordinate(double value) {
        return Math.clamp(Math.round(value), 0, Limits.WORLD_SIZE);
    }

    private static int[] createPoses(DoubleUnaryOperator coordinateByAngle) {
        return IntStream.range(0, POSE_COUNT)
                .map(index -> (int) Math.round(coordinateByAngle.applyAsDouble(Math.TAU * index / POSE_COUNT)))
                .toArray();
    }
}
