package dev.throng.simulation.runtime;

import dev.throng.protocol.node.Clock;

/** A machine's monotonic clock, with its own origin and rate. */
public final class DriftingClock implements Clock {
    private static final double PARTS_PER_MILLION = 1e-6;

    private final Clock reference;
    private long anchorReferenceNs;
    private long anchorLocalNs;
    private double rate = 1;

    public DriftingClock(Clock reference, long originNs) {
        this.reference = reference;
        anchorReferenceNs = reference.nanoTime();
        anchorLocalNs = originNs;
    }

    @Override
    public long nanoTime() {
        return anchorLocalNs + (long) ((reference.nanoTime() - anchorReferenceNs) * rate);
    }

    /** Changes the rate from now on, without a jump. */
    public void setDriftPpm(double driftPpm) {
        anchorLocalNs = nanoTime();
        anchorReferenceNs = reference.nanoTime();
        rate = 1 + driftPpm * PARTS_PER_MILLION;
    }

    /** Steps the clock forward, as when a virtual machine resumes from a snapshot. */
    public void stepForward(long stepNs) {
        anchorLocalNs += stepNs;
    }

    /** Returns the reference time that passes while this clock advances by at least {@code localDurationNs}. */
    public long toReferenceDuration(long localDurationNs) {
        return (long) (localDurationNs / rate) + 2;
    }
}
