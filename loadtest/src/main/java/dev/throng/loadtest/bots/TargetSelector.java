package dev.throng.loadtest.bots;

import dev.throng.client.ThrongClient;
import dev.throng.loadtest.scenario.WeightedSampler;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.Arrays;
import java.util.function.LongConsumer;
import java.util.random.RandomGenerator;
import org.agrona.collections.Hashing;
import org.agrona.collections.MutableLong;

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

    private int keyCount;

    TargetSelector(long seed, double zipfExponent) {
        this.seed = seed;
        ranks = WeightedSampler.createZipf(MAX_RANK, zipfExponent);
    }

    /** Returns another avatar within {@code reach} of the avatar {@code ownId}, or 0 if there is none. */
    long drawAvatar(ThrongClient client, long ownId, int reach, RandomGenerator random) {
        keyCount = 0;
        forEachInReach(client, ownId, reach, entityId -> {
            if (Ids.isAvatar(entityId) && entityId != ownId) {
                if (keyCount == sortKeys.length) {
                    sortKeys = Arrays.copyOf(sortKeys, 2 * keyCount);
                }
                sortKeys[keyCount++] = (long) Hashing.hash(entityId ^ seed) << 40 | entityId;
            }
        });
        if (keyCount == 0) {
            return 0;
        }
        Arrays.sort(sortKeys, 0, keyCount);
        return sortKeys[ranks.drawIndex(random, keyCount)] & Ids.MAX_STUDIO_ID;
    }

    /** Returns the lowest-id ground object in reach, for which neighbours therefore compete, or 0 if there is none. */
    long findObject(ThrongClient client, long ownId) {
        var objectId = new MutableLong();
        forEachInReach(client, ownId, Limits.PICKUP_REACH, entityId -> {
            if (!Ids.isAvatar(entityId) && (objectId.get() == 0 || entityId < objectId.get())) {
                objectId.set(entityId);
            }
        });
        return objectId.get();
    }

    private static void forEachInReach(ThrongClient client, long ownId, int reach, LongConsumer idConsumer) {
        EntityView own = client.findEntity(ownId);
        if (own != null) {
            int x = own.x();
            int y = own.y();
            long distance = (long) (reach * REACH_FRACTION);
            client.forEachEntity(entity -> {
                if (Position.isWithin(entity.x() - x, entity.y() - y, distance)) {
                    idConsumer.accept(entity.id());
                }
            });
        }
    }
}
