package dev.throng.loadtest.history;

import org.agrona.collections.Hashing;

/**
 * How much of a run is checked. Small runs are checked in full. Every choice depends only on identifiers, versions and
 * time, never on owners or on what arrived.
 *
 * @param secondTierMask one in {@code secondTierMask + 1} second-tier pairs is followed
 * @param compareMask observers compare one in {@code compareMask + 1} versions within their process
 * @param publishMask one in {@code publishMask + 1} versions is compared between processes
 */
record Sampling(
        int secondTierMask,
        int compareMask,
        int publishMask,
        long latencyIntervalUs,
        long viewIntervalUs,

        int voiceFrameInterval) {
    private static final int MAX_FULLY_CHECKED_AVATARS = 1_000;
    private static final int LATENCY_SAMPLES_PER_SECOND = 5_000;
    private static final int VIEW_SAMPLES_PER_SECOND = 50;

    static Sampling create(int avatarCount) {
        long latencyIntervalUs = Math.max(200_000, avatarCount * 1_000_000L / LATENCY_SAMPLES_PER_SECOND);
        long viewIntervalUs = Math.max(1_000_000, avatarCount * 1_000_000L / VIEW_SAMPLES_PER_SECOND);
        return avatarCount <= MAX_FULLY_CHECKED_AVATARS
                ? new Sampling(0, 0, 3, latencyIntervalUs, viewIntervalUs, 4)
                : new Sampling(7, 15, 63, latencyIntervalUs, viewIntervalUs, 20);
    }

    boolean isPairFollowed(long observerId, long entityId) {
        return (hashPair(observerId, entityId) & secondTierMask) == 0;
    }

    boolean isCompared(long entityId, long version) {
        return ((entityId + version) & compareMask) == 0;
    }

    boolean isPublished(long entityId, long version) {
        return ((entityId + version) & publishMask) == 0;
    }

    private static int hashPair(long first, long second) {
        return Hashing.hash(first * 0x9E3779B97F4A7C15L + second);
    }
}
