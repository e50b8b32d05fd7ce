package dev.throng.loadtest.history;

import org.agrona.collections.Hashing;

/**
 * How much of a run is checked. Small runs are checked in full. Every choice depends only on identifiers, versions and
 * time, never on owners or on what arrived.
 *
 * @param auditedGroupInterval the bots of one in this many groups audit their whole views
 * @param secondTierMask one in {@code secondTierMask + 1} second-tier pairs is followed
 * @param compareMask observers compare one in {@code compareMask + 1} versions within their process
 * @param publishMask one in {@code publishMask + 1} versions is compared between processes in full
 * @param batching whether one in {@link #BATCHED_VERSION_INTERVAL} others is compared by owner and an 8-bit digest
 * @param viewIntervalUs the mean time between two samples of one view; none is over 1.5 times as long
 * @param viewMask a view sample covers one in {@code viewMask + 1} entities
 * @param crowdSampleInterval one in this many view samples includes the crowd summary
 */
record Sampling(
        int auditedGroupInterval,
        int secondTierMask,
        int compareMask,
        int publishMask,
        boolean batching,
        long latencyIntervalUs,
        long viewIntervalUs,
        int viewMask,
        int crowdSampleInterval,
        int voiceFrameInterval,
        int arrivalInterval) {
    static final int BATCHED_VERSION_INTERVAL = 64;

    private static final int MAX_FULLY_CHECKED_AVATARS = 1_000;
    private static final int MIN_AVATARS_WITH_UNAUDITED_VIEWS = 20_000;
    private static final int LARGE_AUDITED_GROUP_INTERVAL = 10;
    private static final int LATENCY_SAMPLES_PER_SECOND = 5_000;
    private static final int VIEW_SAMPLES_PER_SECOND = 50;
    private static final long MAX_VIEW_INTERVAL_US = 40_000_000;
    private static final int MAX_VIEW_SLICE_COUNT = 16;
    private static final int WHOLE_VIEWS_PER_CROWD_SAMPLE = 10;
    private static final int AVATARS_WITH_SAMPLED_VOICE = 10_000;
    private static final int AVATARS_WITH_SAMPLED_ARRIVALS = 300;

    static Sampling create(int avatarCount) {
        long latencyIntervalUs = Math.max(200_000, avatarCount * 1_000_000L / LATENCY_SAMPLES_PER_SECOND);
        int groupInterval = avatarCount < MIN_AVATARS_WITH_UNAUDITED_VIEWS ? 1 : LARGE_AUDITED_GROUP_INTERVAL;
        // Where whole views would be too far apart, each sample covers a slice, so the cost per avatar stays bounded.
        long wholeViewIntervalUs =
                Math.max(1_000_000, avatarCount / groupInterval * 1_000_000L / VIEW_SAMPLES_PER_SECOND);
        long viewIntervalUs = Math.min(MAX_VIEW_INTERVAL_US, wholeViewIntervalUs);
        int samplesPerWholeView = (int) (wholeViewIntervalUs / viewIntervalUs);
        int viewMask = Integer.highestOneBit(Math.min(MAX_VIEW_SLICE_COUNT, samplesPerWholeView)) - 1;
        int crowdInterval = WHOLE_VIEWS_PER_CROWD_SAMPLE * samplesPerWholeView;
        int arrivalInterval = Math.max(1, avatarCount / AVATARS_WITH_SAMPLED_ARRIVALS);
        return avatarCount <= MAX_FULLY_CHECKED_AVATARS
                ? new Sampling(
                        groupInterval,
                        0,
                        0,
                        3,
                        false,
                        latencyIntervalUs,
                        viewIntervalUs,
                        viewMask,
                        crowdInterval,
                        4,
                        arrivalInterval)
                : new Sampling(
                        groupInterval,
                        7,
                        15,
                        4095,
                        true,
                        latencyIntervalUs,
                        viewIntervalUs,
                        viewMask,
                        crowdInterval,
                        20 * Math.max(1, avatarCount / AVATARS_WITH_SAMPLED_VOICE),
                        arrivalInterval);
    }

    /** {@code groupId} is the avatar's identifier for an avatar without a party. */
    boolean isViewAudited(long seed, long groupId) {
        return Math.floorMod(hashPair(seed, groupId), auditedGroupInterval) == 0;
    }

    boolean isPairFollowed(long observerId, long entityId) {
        return (hashPair(observerId, entityId) & secondTierMask) == 0;
    }

    boolean isArrivalSampled(long avatarId) {
        return Math.floorMod(hashPair(avatarId, 0), arrivalInterval) == 0;
    }

    boolean isCompared(long entityId, long version) {
        return ((entityId + version) & compareMask) == 0;
    }

    boolean isPublished(long entityId, long version) {
        // The offset selects compared versions that are not batched.
        return ((entityId + version + compareMask + 1) & publishMask) == 0;
    }

    boolean isBatched(long entityId, long version) {
        return batching && (entityId + version) % BATCHED_VERSION_INTERVAL == 0;
    }

    private static int hashPair(long first, long second) {
        return Hashing.hash(first * 0x9E3779B97F4A7C15L + second);
    }
}
