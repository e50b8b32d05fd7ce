package dev.throng.loadtest.check;

import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.node.Rectangle;

/** Follows one venue's crowd and servers, and checks that 80% of the servers are given back within 120 s (P7). */
final class VenueTracker {
    private static final double MAX_EMPTY_FRACTION = 0.02;
    private static final double MAX_KEPT_FRACTION = 0.2;
    private static final int MAX_RELEASE_SECONDS = 120;

    private final Run run;
    private final RunPlan.Venue venue;
    private int peakAvatarCount;
    private int peakNodeCount;
    private int nodeCount;

    /** The fewest nodes seen: a venue that lies on a cut of the initial partition cannot have fewer. */
    private int baselineNodeCount = Integer.MAX_VALUE;

    /** The peaks since the venue last gave its servers back. */
    private int visitAvatarCount;

    private int visitNodeCount;
    private int emptySecondCount;

    VenueTracker(Run run, RunPlan.Venue venue) {
        this.run = run;
        this.venue = venue;
    }

    Rectangle getBounds() {
        return venue.bounds();
    }

    Report.Venue toReport() {
        return new Report.Venue(venue.name(), peakAvatarCount, peakNodeCount, nodeCount);
    }

    void onSecond(int second, int avatarCount, int servingNodeCount) {
        nodeCount = servingNodeCount;
        peakAvatarCount = Math.max(peakAvatarCount, avatarCount);
        peakNodeCount = Math.max(peakNodeCount, nodeCount);
        visitAvatarCount = Math.max(visitAvatarCount, avatarCount);
        visitNodeCount = Math.max(visitNodeCount, nodeCount);
        baselineNodeCount = nodeCount == 0 ? baselineNodeCount : Math.min(baselineNodeCount, nodeCount);
        run.series.set("venue." + venue.name() + ".avatars", second, avatarCount);
        run.series.set("venue." + venue.name() + ".nodes", second, nodeCount);
        if (visitAvatarCount == 0 || avatarCount > MAX_EMPTY_FRACTION * visitAvatarCount) {
            emptySecondCount = 0;
            return;
        }
        int allowedNodeCount = Math.max(baselineNodeCount, (int) (MAX_KEPT_FRACTION * visitNodeCount));
        boolean overdue = emptySecondCount++ >= MAX_RELEASE_SECONDS;
        long timeUs = second * Run.SECOND_US;
        if (overdue
                && nodeCount > allowedNodeCount
                && run.isTimed(timeUs - MAX_RELEASE_SECONDS * Run.SECOND_US, timeUs)) {
            run.findings.reportTiming(
                    Promise.P7,
                    timeUs,
                    "venue %s has been empty for 120 s, but %d of its %d nodes still serve it; the limit is %d",
                    venue.name(),
                    nodeCount,
                    visitNodeCount,
                    allowedNodeCount);
        }
        if (overdue || nodeCount <= allowedNodeCount) {
            visitAvatarCount = 0;
            visitNodeCount = 0;
        }
    }
}
