package dev.throng.loadtest.bots;

import dev.throng.client.ThrongClient;
import dev.throng.loadtest.scenario.WeightedSampler;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.agrona.collections.Hashing;

/**
 * Chooses targets in a bot's view. All bots order avatars by the same seeded hash and draw an index in that order
 * from a Zipf distribution, so neighbours agree on who is popular. Not thread-safe.
 */
final class TargetSelector {
    private static final int MAX_RANK = 2_048;

    /** The share of an action's reach within which targets are chosen, since both sides move meanwhile. */
    private static final double REACH_FRACTION = 0.8;

    private final long seed;
    private final WeightedSampler ranks;

    /** The hash in the high bits and the avatar identifier in the low ones. */
    private long[] sortKeys = new long[64];

    TargetSelector(long seed, double zipfExponent) {
        this.seed = seed;
        ranks = WeightedSampler.createZipf(MAX_RANK, zipfExponent);
    }

    /** Returns another avatar within {@code reach} of the avatar {@code ownId}, or 0 if there is none. */
    long drawAvatar(ThrongClient client, long ownId, int reach, RandomGenerator random) {
        EntityView own = client.findEntity(ownId);
        if (own == null) {
            return 0;
        }
        int count = 0;
        for (EntityView entity : client.getEntities()) {
            if (Ids.isAvatar(entity.id()) && entity.id() != ownId && isInReach(own, entity, reach)) {
                if (count == sortKeys.length) {
                    sortKeys = Arrays.copyOf(sortKeys, 2 * count);
                }
                sortKeys[count++] = (long) Hashing.hash(entity.id() ^ seed) << 40 | entity.id();
            }
        }
        if (count == 0) {
            return 0;
        }
        Arrays.sort(sortKeys, 0, count);
        return sortKeys[ranks.drawIndex(random, count)] & Ids.MAX_STUDIO_ID;
    }

    /** Returns the lowest-id ground object in reach, for which neighbours therefore compete, or 0 if there is none. */
    long findObject(ThrongClient client, long ownId) {
        EntityView own = client.findEntity(ownId);
        if (own == null) {
            return 0;
        }
        long objectId = 0;
        for (EntityView entity : client.getEntities()) {
            if (entity.itemId() != 0
                    && (objectId == 0 || entity.id() < objectId)
                    && isInReach(own, entity, Limits.PICKUP_REACH)) {
                objectId = entity.id();
            }
        }
        return objectId;
    }

    private static boolean isInReach(EntityView own, EntityView entity, int reach) {
        return Position.isWithin(entity.x() - own.x(), entity.y() - own.y(), (long) (reach * REACH_FRACTION));
    }
}
