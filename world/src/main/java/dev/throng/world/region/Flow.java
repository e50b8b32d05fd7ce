package dev.throng.world.region;

import dev.throng.protocol.game.Limits;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The mean speed of a region's avatars along each axis, from the displacement of a sample in the last second. */
public final class Flow {
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final int SAMPLE_SIZE = 32;

    /** A longer displacement is a teleport. */
    private static final int MAX_DISTANCE = 20 * Limits.MAX_STEP;

    private record Sample(Avatar avatar, int x, int y) {}

    private final List<Sample> samples = new ArrayList<>();
    private long sampledNs;
    private double speedX;
    private double speedY;

    /** Returns centimetres a second. */
    public double getSpeedX() {
        return speedX;
    }

    public double getSpeedY() {
        return speedY;
    }

    void measure(List<Entity> entities, long nowNs) {
        if (!samples.isEmpty() && nowNs - sampledNs < INTERVAL_NS) {
            return;
        }
        double distanceX = 0;
        double distanceY = 0;
        int count = 0;
        for (Sample sample : samples) {
            Avatar avatar = sample.avatar;
            if (avatar.departure() == null && avatar.isWithin(sample.x, sample.y, MAX_DISTANCE)) {
                distanceX += Math.abs(avatar.x() - sample.x);
                distanceY += Math.abs(avatar.y() - sample.y);
                count++;
            }
        }
        speedX = distanceX / Math.max(1, count);
        speedY = distanceY / Math.max(1, count);
        sampledNs = nowNs;
        samples.clear();
        for (int index = 0; index < entities.size(); index += Math.ceilDiv(entities.size(), SAMPLE_SIZE)) {
            if (entities.get(index) instanceof Avatar avatar) {
                samples.add(new Sample(avatar, avatar.x(), avatar.y()));
            }
        }
    }
}
