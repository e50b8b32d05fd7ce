package dev.throng.protocol.datagram;

/** Limits the unacknowledged bytes: slow start, then additive increase and multiplicative decrease. */
final class CongestionWindow {
    /** Carries a dense view at a round trip of 200 ms. A path that cannot carry this much falls back to TCP. */
    static final int MIN_BYTES = 8 * DatagramFormat.MAX_SEGMENT_BYTES;

    private static final int MAX_BYTES = DatagramFormat.WINDOW_SEGMENT_COUNT * DatagramFormat.MAX_SEGMENT_BYTES;
    private static final long NEVER = Long.MIN_VALUE;

    private int limitBytes = 2 * MIN_BYTES;
    private long lastDecreaseNs = NEVER;

    int getLimitBytes() {
        return limitBytes;
    }

    /** Call it only while the window limits the sender, since an unused window proves nothing about the path. */
    void increaseLimit(int acknowledgedBytes) {
        int increase = lastDecreaseNs == NEVER
                ? acknowledgedBytes
                : DatagramFormat.MAX_SEGMENT_BYTES * acknowledgedBytes / limitBytes;
        limitBytes = Math.min(MAX_BYTES, limitBytes + increase);
    }

    /** Halves the window for the loss of a segment that was sent at {@code sentNs}, at most once per round trip. */
    void onLoss(long sentNs, long nowNs) {
        if (sentNs > lastDecreaseNs) {
            lastDecreaseNs = nowNs;
            limitBytes = Math.max(MIN_BYTES, limitBytes / 2);
        }
    }
}
