package dev.throng.simulation.crowd;

import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldStatus;
import java.util.List;
import java.util.OptionalInt;
import java.util.stream.IntStream;

/** The figures of P7, from the samples of a {@link CrowdRun}, with the definitions in loadtest/README.md. */
final class Stability {
    private static final int MINUTE_SECONDS = 60;
    private static final double MAX_EMPTY_FRACTION = 0.02;

    private Stability() {}

    /** Returns the greatest fraction of the crowd that repartitioning moved in one minute, once it had settled. */
    static double findMaxMovedFraction(List<CrowdRun.Sample> samples, RunPlan.Oscillation oscillation) {
        int settledSecond = (int)
                Math.ceilDiv(oscillation.startMs() + Math.max(MINUTE_SECONDS * 1000, 2 * oscillation.periodMs()), 1000);
        int endSecond = (int) Math.min(samples.size() - 1, oscillation.endMs() / 1000);
        return IntStream.rangeClosed(settledSecond + MINUTE_SECONDS, endSecond)
                        .mapToDouble(second -> samples.get(second).getCounter(WorldStatus.REPARTITION_MOVES)
                                - samples.get(second - MINUTE_SECONDS).getCounter(WorldStatus.REPARTITION_MOVES))
                        .max()
                        .orElse(Double.NaN)
                / oscillation.avatarCount();
    }

    /** Returns the longest time for which a venue was empty and had not given back 80% of its nodes, if it emptied. */
    static OptionalInt findMaxReleaseSeconds(List<CrowdRun.Sample> samples, Rectangle venue) {
        IntStream.Builder emptySeconds = IntStream.builder();
        long baselineNodeCount = samples.getFirst().countNodes(venue);
        long peakNodeCount = 0;
        int peakAvatarCount = 0;
        int emptySecondCount = 0;
        for (CrowdRun.Sample sample : samples) {
            long nodeCount = sample.countNodes(venue);
            int avatarCount = sample.avatarCountByVenue().getOrDefault(venue, 0);
            peakNodeCount = Math.max(peakNodeCount, nodeCount);
            peakAvatarCount = Math.max(peakAvatarCount, avatarCount);
            if (peakAvatarCount == 0 || avatarCount > MAX_EMPTY_FRACTION * peakAvatarCount) {
                emptySecondCount = 0;
                continue;
            }
            emptySeconds.add(emptySecondCount++);
            if (nodeCount <= Math.max(baselineNodeCount, peakNodeCount / 5)) {
                peakNodeCount = 0;
                peakAvatarCount = 0;
            }
        }
        return emptySeconds.build().max();
    }
}
