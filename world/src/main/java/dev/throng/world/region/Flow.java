package dev.throng.world.region;

import dev.throng.protocol.game.Limits;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** The direction in which a region's avatars move, from the displacement of a sample in the last interval. */
final class Flow {
    private static final int SAMPLE_SIZE = 32;

    /** A longer displacement in one second is a teleport. */
    private static final int MAX_DISTANCE = 20 * Limits.MAX_STEP;

    /** Movement at this speed, in centimetres a second, causes as many crossings as a crowd that stands. */
    private static final double BASE_SPEED = 50;

    /** Limits the aspect ratio of the strips into which a marching crowd is cut. */
    private static final double MAX_SPEED_RATIO = 6;

    /** Avatars move as one crowd if their net displacement is this fraction of the distance that they have walked. */
    private static final double MIN_COHERENCE = 0.7;

    /** Spans the time for which an oscillating crowd stands at a turning point. */
    private static final long DRIFT_RETENTION_NS = TimeUnit.SECONDS.toNanos(60);

    private record Sample(Avatar avatar, int x, int y) {}

    private final List<Sample> samples = new ArrayList<>();
    private final int intervalSeconds;
    private final double minMovedFraction;
    private long sampledNs;
    private double speedRatio = 1;
    private long driftEndNs = Long.MIN_VALUE;
    private int velocityX;
    private int velocityY;

    /** A drift needs {@code minMovedFraction} of the sample to have moved within {@code intervalSeconds}. */
    Flow(int intervalSeconds, double minMovedFraction) {
        this.intervalSeconds = intervalSeconds;
        this.minMovedFraction = minMovedFraction;
    }

    /** Returns the mean velocity along x, in centimetres a second. */
    int getVelocityX() {
        return velocityX;
    }

    int getVelocityY() {
        return velocityY;
    }

    /** Returns whether the avatars have recently moved in one direction. */
    boolean isDrifting(long nowNs) {
        return nowNs < driftEndNs;
    }

    /** Returns the mean speed along x, relative to that along y. */
    double getSpeedRatio() {
        return speedRatio;
    }

    void measure(Supplier<List<Entity>> listAvatars, long nowNs) {
        if (!samples.isEmpty() && nowNs - sampledNs < TimeUnit.SECONDS.toNanos(intervalSeconds)) {
            return;
        }
        double distanceX = 0;
        double distanceY = 0;
        double netX = 0;
        double netY = 0;
        int count = 0;
        int movedCount = 0;
        for (Sample sample : samples) {
            Avatar avatar = sample.avatar;
            if (avatar.departure() == null && avatar.isWithin(sample.x, sample.y, MAX_DISTANCE * intervalSeconds)) {
                distanceX += Math.abs(avatar.x() - sample.x);
                distanceY += Math.abs(avatar.y() - sample.y);
                netX += avatar.x() - sample.x;
                netY += avatar.y() - sample.y;
                count++;
                movedCount += avatar.x() != sample.x || avatar.y() != sample.y ? 1 : 0;
            }
        }
        if (movedCount >= count * minMovedFraction
                && Math.hypot(netX, netY)
                        > MIN_COHERENCE * Math.max(Math.hypot(distanceX, distanceY), SAMPLE_SIZE * BASE_SPEED)) {
            driftEndNs = nowNs + DRIFT_RETENTION_NS;
        }
        velocityX = (int) (netX / Math.max(1, count) / intervalSeconds);
        velocityY = (int) (netY / Math.max(1, count) / intervalSeconds);
        double ratio = (distanceX / Math.max(1, count) / intervalSeconds + BASE_SPEED)
                / (distanceY / Math.max(1, count) / intervalSeconds + BASE_SPEED);
        speedRatio = Math.clamp(ratio, 1 / MAX_SPEED_RATIO, MAX_SPEED_RATIO);
        sampledNs = nowNs;
        samples.clear();
        List<Entity> entities = listAvatars.get();
        for (int index = 0; index < entities.size(); index += Math.ceilDiv(entities.size(), SAMPLE_SIZE)) {
            if (entities.get(index) instanceof Avatar avatar) {
                samples.add(new Sample(avatar, avatar.x(), avatar.y()));
            }
        }
    }
}
