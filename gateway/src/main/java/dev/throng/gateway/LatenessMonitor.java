package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.DELAY_RISE_MS;
import static dev.throng.gateway.GatewayTiming.SAMPLES_PER_SECOND;
import static dev.throng.gateway.GatewayTiming.STALL_TIMER_INTERVAL_NS;

import dev.throng.protocol.node.Advertisement.Lateness;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;

/** Measures this gateway's {@link Lateness} as the median of five samples. A single stall, however long, affects one or two. */
final class LatenessMonitor {

    private static final long SAMPLE_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1) / SAMPLES_PER_SECOND;

    /** The lateness of a saturated gateway has no bound, and must not change the advertisement without end. */
    static final int MAX_LATENESS_MS = 200;

    private final ArrayDeque<Lateness> samples =
            new ArrayDeque<>(Collections.nCopies(SAMPLES_PER_SECOND, Lateness.NONE));

    /** Spans the time until a slow gateway sheds. */
    private final ArrayDeque<Integer> recentDelaysMs = new ArrayDeque<>(Collections.nCopies(2 * SAMPLES_PER_SECOND, 0));

    private long maxStallNs;
    private long minRoundTripNs = Long.MAX_VALUE;
    private long baseRoundTripNs = Long.MAX_VALUE;
    private long timerDueNs;
    private long sampleDueNs;
    private long sampledNs;

    LatenessMonitor(long nowNs) {
        timerDueNs = nowNs;
        sampledNs = nowNs;
        sampleDueNs = nowNs + SAMPLE_INTERVAL_NS;
    }

    /** Only the shortest round trip of a sample counts, so a slow node does not make this gateway late. */
    void recordRoundTrip(long roundTripNs) {
        minRoundTripNs = Math.min(minRoundTripNs, roundTripNs);
        baseRoundTripNs = Math.min(baseRoundTripNs, roundTripNs);
    }

    /**
     * Returns whether it has completed a sample. Call it again at {@link #getDueNs}.
     *
     * @param takeTickWorkNs maps a sample's duration to the session threads' work per tick in it
     */
    boolean pollSample(long nowNs, LongUnaryOperator takeTickWorkNs) {
        if (nowNs < timerDueNs) {
            return false;
        }
        maxStallNs = Math.max(maxStallNs, nowNs - timerDueNs);
        timerDueNs = nowNs + STALL_TIMER_INTERVAL_NS;
        if (nowNs < sampleDueNs) {
            return false;
        }
        sampleDueNs = Math.max(sampleDueNs + SAMPLE_INTERVAL_NS, nowNs + SAMPLE_INTERVAL_NS / 2);
        long delayNs = Math.max(maxStallNs, minRoundTripNs == Long.MAX_VALUE ? 0 : minRoundTripNs);
        samples.removeFirst();
        samples.addLast(new Lateness(toBoundedMs(delayNs), toBoundedMs(takeTickWorkNs.applyAsLong(nowNs - sampledNs))));
        sampledNs = nowNs;
        recentDelaysMs.removeFirst();
        recentDelaysMs.addLast(samples.getLast().delayMs());
        maxStallNs = 0;
        minRoundTripNs = Long.MAX_VALUE;
        return true;
    }

    /** Returns the cluster thread's longest stall in the current sample. */
    long getMaxStallNs() {
        return maxStallNs;
    }

    long getDueNs() {
        return timerDueNs;
    }

    /** Returns whether the latest sample's delay has risen, before the median and the balancer can show that. */
    boolean isDelayRising() {
        return recentDelaysMs.getLast() - Collections.min(recentDelaysMs) >= DELAY_RISE_MS;
    }

    /** Returns whether every sample of the latest second exceeds this gateway's shortest round trip by {@link GatewayTiming#FAILURE_DELAY_MS}. */
    boolean isFailing() {
        int limitMs = toBoundedMs(baseRoundTripNs) + GatewayTiming.FAILURE_DELAY_MS;
        return samples.stream().allMatch(sample -> sample.delayMs() >= limitMs);
    }

    Lateness getLateness() {
        return Lateness.computeMedian(samples);
    }

    private static int toBoundedMs(long durationNs) {
        return Math.clamp(TimeUnit.NANOSECONDS.toMillis(durationNs), 0, MAX_LATENESS_MS);
    }
}
