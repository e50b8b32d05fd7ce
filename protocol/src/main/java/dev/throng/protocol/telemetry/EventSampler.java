package dev.throng.protocol.telemetry;

/** Selects one event in {@link #INTERVAL}. A Weyl sequence keeps it from always selecting the same clients of a cycle. */
public final class EventSampler {
    public static final int INTERVAL = 16;

    private static final int GOLDEN_RATIO_INCREMENT = 0x9E3779B9;

    private int state;

    public boolean sampleEvent() {
        state += GOLDEN_RATIO_INCREMENT;
        return Integer.toUnsignedLong(state) < (1L << Integer.SIZE) / INTERVAL;
    }
}
