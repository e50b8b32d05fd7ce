package dev.throng.protocol.link;

/**
 * A timeout that grows while lateness is common, since a reaction to one late peer then only adds load. It has its minimum while
 * no sample is late. See journal/late-clusters.md.
 */
public final class AdaptiveTimeout {
    /** Most samples are timely even on a starved machine, so the mean lateness is a small part of the longest. */
    private static final int LATENESS_FACTOR = 32;

    /** The mean is exponentially weighted, over about this many samples. */
    private static final int WINDOW_SAMPLE_COUNT = 64;

    private final long minNs;
    private final long maxNs;
    private long meanLatenessNs;

    public AdaptiveTimeout(long minNs, long maxNs) {
        this.minNs = minNs;
        this.maxNs = maxNs;
    }

    /** Records by how much one event missed its expected time. One sample adds at most an eighth of the range. */
    public void addSample(long latenessNs) {
        meanLatenessNs += (Math.clamp(latenessNs, 0, (maxNs - minNs) / 4) - meanLatenessNs) / WINDOW_SAMPLE_COUNT;
    }

    public long getTimeoutNs() {
        return Math.min(maxNs, minNs + LATENESS_FACTOR * meanLatenessNs);
    }
}
