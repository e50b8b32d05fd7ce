package dev.throng.gateway.view;

import java.util.Arrays;

/**
 * Ranks the entities around one viewer into bands, in time linear in their number. An entity enters a tier at a lower
 * rank than it leaves, so jitter changes no tier. The result is valid until the next call, and one instance serves
 * all views.
 */
final class NearestSelector {
    static final byte NONE = 0;
    static final byte ENTER_FIRST = 1;
    static final byte KEEP_FIRST = 2;
    static final byte ENTER_SECOND = 3;
    static final byte KEEP_SECOND = 4;
    /** An object has no second tier: in this band it stays in the first, but does not enter. */
    static final byte KEEP_OBJECT = 5;

    static final int MAX_RADIUS = 10_800;

    private static final int ENTER_RADIUS = 10_300;
    private static final int ENTER_FIRST_RANK = 109;
    private static final int KEEP_FIRST_RANK = 126;
    private static final int ENTER_SECOND_RANK = 1_030;
    private static final int KEEP_SECOND_RANK = 1_100;
    private static final int MAX_OBJECT_COUNT = 512;
    /** A threshold may admit this many more entities than its rank, which saves sorting a histogram bucket. */
    private static final int RANK_TOLERANCE = 6;

    private static final int BUCKET_BITS = 11;

    private final Mirror mirror;
    private final SpatialIndex index;
    private final int[] histogram = new int[1 << BUCKET_BITS];
    private byte[] bandsBySlot = new byte[0];
    private long[] keys = new long[0];
    private long[] otherKeys = new long[0];
    private int keyCount;
    private int bucketShift;
    /** The first histogram bucket that {@link #findThreshold} has not passed, and the number of keys before it. */
    private int bucket;

    private int rankBeforeBucket;

    NearestSelector(Mirror mirror, SpatialIndex index) {
        this.mirror = mirror;
        this.index = index;
    }

    /**
     * Assigns bands around the point. The caller must then take the band of every candidate.
     *
     * @param previousRadius the viewer's last result, which bounds the search
     * @return the radius that contains the second tier
     */
    int rankEntities(int x, int y, int previousRadius) {
        if (keys.length <= mirror.getSlotCount()) {
            int capacity = 2 * mirror.getSlotCount() + 1;
            keys = new long[capacity];
            otherKeys = new long[capacity];
            bandsBySlot = new byte[capacity];
        }
        int radius = Math.min(MAX_RADIUS, previousRadius + previousRadius / 32 + 1);
        keyCount = index.avatars.collectWithin(x, y, radius, keys);
        while (keyCount < KEEP_SECOND_RANK && radius < MAX_RADIUS) {
            radius = Math.min(MAX_RADIUS, radius + radius / 4 + 100);
            keyCount = index.avatars.collectWithin(x, y, radius, keys);
        }
        buildHistogram(getMaxKey(radius));
        long enterFirst = findThreshold(ENTER_FIRST_RANK, ENTER_RADIUS);
        long keepFirst = findThreshold(KEEP_FIRST_RANK, MAX_RADIUS);
        long enterSecond = findThreshold(ENTER_SECOND_RANK, ENTER_RADIUS);
        long keepSecond = findThreshold(KEEP_SECOND_RANK, MAX_RADIUS);
        // Where the radius is the limit, keepFirst exceeds enterSecond.
        long enterAny = Math.max(keepFirst, enterSecond);
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            long key = keys[keyIndex];
            long band =
                    ENTER_FIRST + ((enterFirst - key) >>> 63) + ((keepFirst - key) >>> 63) + ((enterAny - key) >>> 63);
            bandsBySlot[PointRows.getSlot(key)] = (byte) (band & ~((keepSecond - key) >> 63));
        }
        rankObjects(x, y, enterFirst, keepFirst);
        return getRadius(keepSecond);
    }

    /** Puts an entity in the first tier whatever its rank. The caller must take its band too. */
    void requireFirstTier(int slot) {
        bandsBySlot[slot] = ENTER_FIRST;
    }

    /** Returns the entity's band, and {@link #NONE} from then on. */
    byte takeBand(int slot) {
        byte band = bandsBySlot[slot];
        bandsBySlot[slot] = NONE;
        return band;
    }

    int getCandidateCount() {
        return keyCount;
    }

    int getCandidateSlot(int candidateIndex) {
        return PointRows.getSlot(keys[candidateIndex]);
    }

    private void rankObjects(int x, int y, long enterFirst, long keepFirst) {
        int objectCount = index.objects.collectWithin(x, y, getRadius(keepFirst), otherKeys);
        if (objectCount > MAX_OBJECT_COUNT) {
            Arrays.sort(otherKeys, 0, objectCount);
            objectCount = MAX_OBJECT_COUNT;
        }
        for (int objectIndex = 0; objectIndex < objectCount; objectIndex++) {
            long key = otherKeys[objectIndex];
            boolean enters = key >> PointRows.SLOT_BITS <= enterFirst >> PointRows.SLOT_BITS;
            bandsBySlot[PointRows.getSlot(key)] = enters ? ENTER_FIRST : KEEP_OBJECT;
            keys[keyCount++] = key;
        }
    }

    private void buildHistogram(long maxKey) {
        bucket = 0;
        rankBeforeBucket = 0;
        if (keyCount >= ENTER_FIRST_RANK) {
            bucketShift = Long.SIZE - Long.numberOfLeadingZeros(maxKey) - BUCKET_BITS;
            Arrays.fill(histogram, 0);
            for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
                histogram[(int) (keys[keyIndex] >> bucketShift)]++;
            }
        }
    }

    /** Returns the greatest key that is within {@code rank} and {@code radius}. Ranks must be asked in order. */
    private long findThreshold(int rank, int radius) {
        if (keyCount < rank) {
            return getMaxKey(radius);
        }
        while (rankBeforeBucket + histogram[bucket] < rank) {
            rankBeforeBucket += histogram[bucket++];
        }
        if (rankBeforeBucket + histogram[bucket] <= rank + RANK_TOLERANCE) {
            return Math.min(getMaxKey(radius), ((bucket + 1L) << bucketShift) - 1);
        }
        int count = 0;
        for (int keyIndex = 0; keyIndex < keyCount; keyIndex++) {
            if (keys[keyIndex] >> bucketShift == bucket) {
                otherKeys[count++] = keys[keyIndex];
            }
        }
        Arrays.sort(otherKeys, 0, count);
        return Math.min(getMaxKey(radius), otherKeys[rank - rankBeforeBucket - 1]);
    }

    private static long getMaxKey(int radius) {
        return (((long) radius * radius + 1) << PointRows.SLOT_BITS) - 1;
    }

    private static int getRadius(long key) {
        return (int) Math.ceil(Math.sqrt((double) (key >> PointRows.SLOT_BITS)));
    }
}
