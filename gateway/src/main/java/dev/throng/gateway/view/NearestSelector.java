package dev.throng.gateway.view;

import dev.throng.gateway.mirror.PointRows;
import dev.throng.gateway.mirror.SpatialIndex;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Ranks the entities around one viewer into bands, in time linear in their number. An entity enters a tier at a lower rank
 * than it leaves, so jitter changes no tier. The result is valid until the next call, and one instance serves all views.
 */
final class NearestSelector {
    enum Band {
        ENTER_FIRST,
        KEEP_FIRST,
        ENTER_SECOND,
        KEEP_SECOND,
        NONE
    }

    static final int MAX_RADIUS = 10_800;

    private static final int ENTER_RADIUS = 10_300;
    private static final int ENTER_FIRST_RANK = 109;
    private static final int KEEP_FIRST_RANK = 122;
    private static final int ENTER_SECOND_RANK = 1_025;
    private static final int KEEP_SECOND_RANK = 1_075;
    /** With the avatars, they fit a resume's cursor. A field that 10,000 have left had 642 within 100 m. */
    private static final int MAX_OBJECT_COUNT = 2_000;

    /** A threshold may admit this many more entities than its rank, which saves sorting a histogram bucket. */
    private static final int RANK_TOLERANCE = 7;

    private static final int BUCKET_BITS = 9;
    private static final long NO_KEY = Long.MAX_VALUE;

    private final int[] histogram = new int[1 << BUCKET_BITS];

    /** The distance key of each candidate that has not been taken, and otherwise {@link #NO_KEY}. */
    private long[] keysByHandle = new long[0];

    private long[] keys = new long[0];
    private long[] otherKeys = new long[0];
    private int keyCount;
    private int objectCount;
    private int bucketShift;

    /** The first histogram bucket that {@link #findThreshold} has not passed, and the number of keys before it. */
    private int bucket;

    private int rankBeforeBucket;

    // The greatest key of each band.
    private long enterFirst;
    private long keepFirst;
    private long enterSecond;
    private long keepSecond;

    /**
     * Assigns bands around the point. The caller takes those of the entities that it has, and then must call {@link
     * #drainEntering}.
     *
     * @param previousRadius the viewer's last result, which bounds the search
     * @return the radius that contains the second tier
     */
    int rankEntities(SpatialIndex index, int handleCount, int x, int y, int previousRadius) {
        if (keys.length <= handleCount) {
            int capacity = handleCount + 1;
            keys = new long[capacity];
            otherKeys = new long[capacity];
            keysByHandle = new long[capacity];
            Arrays.fill(keysByHandle, NO_KEY);
        }
        int radius = Math.min(MAX_RADIUS, previousRadius + previousRadius / 32 + 1);
        keyCount = index.avatars.collectWithin(x, y, radius, keys);
        while (keyCount < KEEP_SECOND_RANK && radius < MAX_RADIUS) {
            radius = Math.min(MAX_RADIUS, radius + radius / 4 + 100);
            keyCount = index.avatars.collectWithin(x, y, radius, keys);
        }
        distributeKeys(getMaxKey(radius));
        enterFirst = findThreshold(ENTER_FIRST_RANK, ENTER_RADIUS);
        keepFirst = findThreshold(KEEP_FIRST_RANK, MAX_RADIUS);
        // Where the radius is the limit, keepFirst exceeds the second tier's threshold.
        enterSecond = Math.max(keepFirst, findThreshold(ENTER_SECOND_RANK, ENTER_RADIUS));
        keepSecond = findThreshold(KEEP_SECOND_RANK, MAX_RADIUS);
        rankObjects(index, x, y);
        return getRadius(keepSecond);
    }

    /** Puts an entity in the first tier whatever its rank. The caller must take its band. */
    void requireFirstTier(int handle) {
        keysByHandle[handle] = 0;
    }

    /** Returns the entity's band, and {@link Band#NONE} from then on. */
    Band takeBand(int handle) {
        long key = keysByHandle[handle];
        keysByHandle[handle] = NO_KEY;
        if (key <= keepFirst) {
            return key <= enterFirst ? Band.ENTER_FIRST : Band.KEEP_FIRST;
        }
        return key <= enterSecond ? Band.ENTER_SECOND : key <= keepSecond ? Band.KEEP_SECOND : Band.NONE;
    }

    /**
     * Takes the bands of the entities that stay in the second tier, from {@code fromIndex} downward.
     *
     * @return the index in {@code handles} of the first one that does not, or -1
     */
    int skipSecondTier(int[] handles, int fromIndex) {
        long[] handleKeys = keysByHandle;
        long minKey = enterFirst + 1;
        long maxKey = keepSecond;
        int handleIndex = fromIndex;
        for (; handleIndex >= 0; handleIndex--) {
            int handle = handles[handleIndex];
            long key = handleKeys[handle];
            if (((key - minKey) | (maxKey - key)) < 0) {
                break;
            }
            handleKeys[handle] = NO_KEY;
        }
        return handleIndex;
    }

    /** Takes all remaining bands, and adds the handles that enter each tier to its list. */
    void drainEntering(IntArrayList firstTierHandles, IntArrayList secondTierHandles) {
        long[] handleKeys = keysByHandle;
        long[] candidates = keys;
        long maxKey = enterSecond;
        for (int keyIndex = 0, count = keyCount; keyIndex < count; keyIndex++) {
            int handle = PointRows.getHandle(candidates[keyIndex]);
            long key = handleKeys[handle];
            handleKeys[handle] = NO_KEY;
            if (key <= maxKey) {
                (key <= enterFirst ? firstTierHandles : secondTierHandles).addInt(handle);
            }
        }
        for (int objectIndex = 0; objectIndex < objectCount; objectIndex++) {
            int handle = PointRows.getHandle(otherKeys[objectIndex]);
            if (takeBand(handle) == Band.ENTER_FIRST) {
                firstTierHandles.addInt(handle);
            }
        }
    }

    /** An object has no second tier, so its key is moved into one of the first tier's bands. */
    private void rankObjects(SpatialIndex index, int x, int y) {
        objectCount = index.objects.collectWithin(x, y, getRadius(keepFirst), otherKeys);
        if (objectCount > MAX_OBJECT_COUNT) {
            Arrays.sort(otherKeys, 0, objectCount);
            objectCount = MAX_OBJECT_COUNT;
        }
        for (int objectIndex = 0; objectIndex < objectCount; objectIndex++) {
            long key = otherKeys[objectIndex];
            boolean enters = key >> PointRows.HANDLE_BITS <= enterFirst >> PointRows.HANDLE_BITS;
            keysByHandle[PointRows.getHandle(key)] = enters ? enterFirst : keepFirst;
        }
    }

    /** Stores each key by its handle, and counts it in the histogram. */
    private void distributeKeys(long maxKey) {
        bucket = 0;
        rankBeforeBucket = 0;
        bucketShift = Long.SIZE - Long.numberOfLeadingZeros(maxKey) - BUCKET_BITS;
        int[] counts = histogram;
        long[] handleKeys = keysByHandle;
        long[] candidates = keys;
        Arrays.fill(counts, 0);
        for (int keyIndex = 0, count = keyCount, shift = bucketShift; keyIndex < count; keyIndex++) {
            long key = candidates[keyIndex];
            handleKeys[PointRows.getHandle(key)] = key;
            counts[(int) (key >> shift)]++;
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
        return (((long) radius * radius + 1) << PointRows.HANDLE_BITS) - 1;
    }

    private static int getRadius(long key) {
        return (int) Math.ceil(Math.sqrt((double) (key >> PointRows.HANDLE_BITS)));
    }
}
