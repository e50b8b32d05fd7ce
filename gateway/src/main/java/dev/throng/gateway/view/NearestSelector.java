package dev.throng.gateway.view;

import dev.throng.gateway.mirror.PointRows;
import dev.throng.gateway.mirror.SpatialIndex;
import java.util.Arrays;
import org.agrona.collections.IntArrayList;

/**
 * Ranks the entities around one viewer into bands, in time linear in their number. An entity enters a tier at a lower rank
 * than it leaves, so jitter changes no tier. The result is valid until the next call, and one instance serves all views.
 */
@SuppressWarnings("EnumOrdinal") // A band is stored in a byte, so that those of all handles stay in the cache.
final class NearestSelector {
    enum Band {
        NONE,
        ENTER_FIRST,
        KEEP_FIRST,
        ENTER_SECOND,
        KEEP_SECOND
    }

    static final int MAX_RADIUS = 10_800;

    private static final int ENTER_RADIUS = 10_300;
    private static final int ENTER_FIRST_RANK = 109;
    private static final int KEEP_FIRST_RANK = 122;
    private static final int ENTER_SECOND_RANK = 1_025;
    private static final int KEEP_SECOND_RANK = 1_075;
    /** With the avatars, they fit a resume's cursor. A field that 10,000 have left had 642 within 100 m. */
    private static final int MAX_OBJECT_COUNT = 2_000;

    private static final int MAX_SHARED_OBJECT_COUNT = 256;

    /** A threshold may admit this many more entities than its rank, which saves sorting a histogram bucket. */
    private static final int RANK_TOLERANCE = 7;

    private static final int BUCKET_BITS = 9;
    private static final Band[] BANDS = Band.values();
    private static final byte NO_BAND = (byte) Band.NONE.ordinal();
    private static final byte ENTER_FIRST_BAND = (byte) Band.ENTER_FIRST.ordinal();

    /** In {@link #bandsByBucket}, a bucket that contains a threshold. */
    private static final byte MIXED_BANDS = -1;

    /** The result of {@link #findMovingEntries}. */
    int[] movingIndexes = new int[0];

    private final int[] histogram = new int[1 << BUCKET_BITS];
    private final byte[] bandsByBucket = new byte[1 << BUCKET_BITS];

    /** The band of each candidate that has not been taken, and otherwise {@link Band#NONE}. */
    private byte[] bandsByHandle = new byte[0];

    private long[] keys = new long[0];
    private long[] otherKeys = new long[0];
    private long[] sharedObjectKeys = new long[0];
    private int keyCount;
    private int objectCount;
    private int sharedObjectCount;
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
            bandsByHandle = new byte[capacity];
        }
        int radius = Math.min(MAX_RADIUS, previousRadius + previousRadius / 32 + 1);
        keyCount = index.avatars.collectWithin(x, y, radius, keys);
        while (keyCount < KEEP_SECOND_RANK && radius < MAX_RADIUS) {
            radius = Math.min(MAX_RADIUS, radius + radius / 4 + 100);
            keyCount = index.avatars.collectWithin(x, y, radius, keys);
        }
        countKeys(getMaxKey(radius));
        enterFirst = findThreshold(ENTER_FIRST_RANK, ENTER_RADIUS);
        keepFirst = findThreshold(KEEP_FIRST_RANK, MAX_RADIUS);
        // Where the radius is the limit, keepFirst exceeds the second tier's threshold.
        enterSecond = Math.max(keepFirst, findThreshold(ENTER_SECOND_RANK, ENTER_RADIUS));
        keepSecond = findThreshold(KEEP_SECOND_RANK, MAX_RADIUS);
        assignBands();
        objectCount = rankObjects(index.objects, x, y, enterFirst, keepFirst, MAX_OBJECT_COUNT, otherKeys);
        if (sharedObjectKeys.length <= index.sharedObjects.size()) {
            sharedObjectKeys = new long[2 * index.sharedObjects.size() + 1];
        }
        sharedObjectCount = rankObjects(
                index.sharedObjects,
                x,
                y,
                getMaxKey(ENTER_RADIUS),
                getMaxKey(MAX_RADIUS),
                MAX_SHARED_OBJECT_COUNT,
                sharedObjectKeys);
        return getRadius(keepSecond);
    }

    /** Puts an entity in the first tier whatever its rank. The caller must take its band. */
    void requireFirstTier(int handle) {
        bandsByHandle[handle] = ENTER_FIRST_BAND;
    }

    /** Returns the entity's band, and {@link Band#NONE} from then on. */
    Band takeBand(int handle) {
        Band band = BANDS[bandsByHandle[handle]];
        bandsByHandle[handle] = NO_BAND;
        return band;
    }

    /** Takes the bands of the entities that stay in a second-tier list, stores the indexes of the others in order, and returns their count. */
    int findMovingEntries(long[] entries, int size) {
        if (movingIndexes.length < size) {
            movingIndexes = new int[2 * size];
        }
        int[] indexes = movingIndexes;
        int count = 0;
        byte[] bands = bandsByHandle;

        for (int index = 0; index < size; index++) {
            int handle = Entries.getHandle(entries[index]);
            if (bands[handle] > ENTER_FIRST_BAND) {
                bands[handle] = NO_BAND;
            } else {
                indexes[count++] = index;
            }
        }
        return count;
    }

    /** Takes all remaining bands, and adds the handles that enter each tier to its list. */
    void drainEntering(IntArrayList firstTierHandles, IntArrayList secondTierHandles) {
        for (int keyIndex = 0, count = removeTakenKeys(); keyIndex < count; keyIndex++) {
            int handle = PointRows.getHandle(keys[keyIndex]);
            Band band = takeBand(handle);
            if (band != Band.KEEP_SECOND) {
                (band == Band.ENTER_FIRST ? firstTierHandles : secondTierHandles).addInt(handle);
            }
        }
        drainObjects(sharedObjectKeys, sharedObjectCount, firstTierHandles);
        drainObjects(otherKeys, objectCount, firstTierHandles);
    }

    private void drainObjects(long[] objectKeys, int count, IntArrayList firstTierHandles) {
        for (int objectIndex = 0; objectIndex < count; objectIndex++) {
            int handle = PointRows.getHandle(objectKeys[objectIndex]);
            if (takeBand(handle) == Band.ENTER_FIRST) {
                firstTierHandles.addInt(handle);
            }
        }
    }

    /** An object has no second tier, so it gets one of the first tier's bands. Returns how many {@code objectKeys} it has stored. */
    private int rankObjects(
            PointRows objects, int x, int y, long enterKey, long keepKey, int maxCount, long[] objectKeys) {
        int count = objects.size() == 0 ? 0 : objects.collectWithin(x, y, getRadius(keepKey), objectKeys);
        if (count > maxCount) {
            Arrays.sort(objectKeys, 0, count);
            count = maxCount;
        }
        for (int objectIndex = 0; objectIndex < count; objectIndex++) {
            long key = objectKeys[objectIndex];
            boolean enters = key >> PointRows.HANDLE_BITS <= enterKey >> PointRows.HANDLE_BITS;
            bandsByHandle[PointRows.getHandle(key)] = (byte) (enters ? Band.ENTER_FIRST : Band.KEEP_FIRST).ordinal();
        }
        return count;
    }

    /** Moves the keys whose band has not been taken to the front, and returns their count. */
    private int removeTakenKeys() {
        byte[] bands = bandsByHandle;
        long[] candidates = keys;
        int remainingCount = 0;
        for (int keyIndex = 0, count = keyCount; keyIndex < count; keyIndex++) {
            long key = candidates[keyIndex];
            candidates[remainingCount] = key;
            remainingCount += -bands[PointRows.getHandle(key)] >>> 31;
        }
        return remainingCount;
    }

    private void assignBands() {
        byte[] bucketBands = bandsByBucket;
        Arrays.fill(bucketBands, NO_BAND);
        for (long threshold : new long[] {keepSecond, enterSecond, keepFirst, enterFirst}) {
            int lastBucket = (int) Math.min(threshold >> bucketShift, bucketBands.length - 1);
            Arrays.fill(bucketBands, 0, lastBucket, findBand(threshold));
            bucketBands[lastBucket] = MIXED_BANDS;
        }
        byte[] bands = bandsByHandle;
        long[] candidates = keys;
        for (int keyIndex = 0, count = keyCount, shift = bucketShift; keyIndex < count; keyIndex++) {
            long key = candidates[keyIndex];
            byte band = bucketBands[(int) (key >> shift)];
            bands[PointRows.getHandle(key)] = band == MIXED_BANDS ? findBand(key) : band;
        }
    }

    private byte findBand(long key) {
        if (key <= keepFirst) {
            return (byte) (key <= enterFirst ? Band.ENTER_FIRST : Band.KEEP_FIRST).ordinal();
        }
        return (byte)
                (key <= enterSecond ? Band.ENTER_SECOND : key <= keepSecond ? Band.KEEP_SECOND : Band.NONE).ordinal();
    }

    private void countKeys(long maxKey) {
        bucket = 0;
        rankBeforeBucket = 0;
        bucketShift = Long.SIZE - Long.numberOfLeadingZeros(maxKey) - BUCKET_BITS;
        int[] counts = histogram;
        long[] candidates = keys;
        Arrays.fill(counts, 0);
        for (int keyIndex = 0, count = keyCount, shift = bucketShift; keyIndex < count; keyIndex++) {
            counts[(int) (candidates[keyIndex] >> shift)]++;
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
