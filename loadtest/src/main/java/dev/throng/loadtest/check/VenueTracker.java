package dev.throng.loadtest.check;

import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;

/** Follows one venue's crowd and servers, and checks that 80% of the servers are given back within 120 s (P7). */
final class VenueTracker {
    private static final double MAX_EMPTY_FRACTION = 0.02;
    private static final double MAX_KEPT_FRACTION = 0.2;
    private static final int MAX_RELEASE_SECONDS = 120;

    /** Leaves serve another crowd if they hold this fraction of the mean load that the venue gave a node at its peak. */
    private static final double MIN_OTHER_CROWD_FRACTION = 0.25;

    private final Run run;
    private final RunPlan.Venue venue;
    private int peakAvatarCount;
    private int peakNodeCount;
    private int nodeCount;

    /** By owner, as their clients knew it, the avatars inside when the crowd first reached its peak. */
    private Map<Integer, Long> peakOwnedCounts = Map.of();

    private List<Report.Leaf> peakLeaves = List.of();

    /** The fewest nodes seen before any split, or 0: a venue that lies on a cut of the initial partition cannot have fewer. */
    private int baselineNodeCount;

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
        long maxOwnedCount = peakOwnedCounts.values().stream().reduce(0L, Math::max);
        double maxOwnerShare = TimeSeries.round(maxOwnedCount / (double) Math.max(1, peakAvatarCount));
        return new Report.Venue(
                venue.name(),
                peakAvatarCount,
                peakOwnedCounts.size(),
                maxOwnerShare,
                peakNodeCount,
                nodeCount,
                peakLeaves);
    }

    double getPeakDensity() {
        Rectangle bounds = getBounds();
        return peakAvatarCount / ((double) (bounds.maxX() - bounds.minX()) * (bounds.maxY() - bounds.minY()));
    }

    /** {@code leavesByNode} has the leaves that overlap the venue. */
    void onSecond(Snapshot snapshot, Map<Integer, List<Rectangle>> leavesByNode, boolean initialPartition) {
        long timeUs = snapshot.getTimeUs();
        int second = Run.toSecond(timeUs);
        int avatarCount = snapshot.countInside(getBounds());
        nodeCount = leavesByNode.size();
        // The first peak can precede the servers' first reports.
        if (avatarCount > peakAvatarCount || (avatarCount == peakAvatarCount && peakLeaves.isEmpty())) {
            peakLeaves = leavesByNode.entrySet().stream()
                    .flatMap(node -> node.getValue().stream()
                            .map(leaf -> new Report.Leaf(node.getKey(), leaf, snapshot.countInside(leaf))))
                    .toList();
        }
        if (avatarCount > peakAvatarCount) {
            peakAvatarCount = avatarCount;
            peakOwnedCounts = countByOwner(snapshot);
        }
        peakNodeCount = Math.max(peakNodeCount, nodeCount);
        visitAvatarCount = Math.max(visitAvatarCount, avatarCount);
        visitNodeCount = Math.max(visitNodeCount, nodeCount);
        if (initialPartition && nodeCount > 0 && (baselineNodeCount == 0 || nodeCount < baselineNodeCount)) {
            baselineNodeCount = nodeCount;
        }
        run.series.set("venue." + venue.name() + ".avatars", second, avatarCount);
        run.series.set("venue." + venue.name() + ".nodes", second, nodeCount);
        if (visitAvatarCount == 0 || avatarCount > MAX_EMPTY_FRACTION * visitAvatarCount) {
            emptySecondCount = 0;
            return;
        }

        boolean overdue = !run.exemptions.isSuspended(Interval.at(timeUs))
                && emptySecondCount++ >= MAX_RELEASE_SECONDS
                && run.exemptions.isTimed(Interval.at(timeUs));
        if (overdue) {
            checkRelease(timeUs, countReusedNodes(snapshot, leavesByNode));
        }
        if (overdue || nodeCount <= getAllowedNodeCount(visitNodeCount)) {
            visitAvatarCount = 0;
            visitNodeCount = 0;
        }
    }

    /** A node that has passed to another crowd counts neither as kept nor as given back. */
    private void checkRelease(long timeUs, int reusedNodeCount) {
        int allowedNodeCount = getAllowedNodeCount(visitNodeCount - reusedNodeCount);
        if (nodeCount - reusedNodeCount > allowedNodeCount) {
            run.findings.reportTiming(
                    Promise.P7,
                    timeUs,
                    "venue %s has been empty for 120 s, but %d of its %d nodes still serve it; the limit is %d",
                    venue.name(),
                    nodeCount - reusedNodeCount,
                    visitNodeCount - reusedNodeCount,
                    allowedNodeCount);
        }
    }

    private int getAllowedNodeCount(int formerNodeCount) {
        return Math.max(Math.max(1, baselineNodeCount), (int) (MAX_KEPT_FRACTION * formerNodeCount));
    }

    /** Counts the nodes that serve another crowd, up to as many as that crowd would fill at the venue's mean peak load. */
    private int countReusedNodes(Snapshot snapshot, Map<Integer, List<Rectangle>> leavesByNode) {
        double meanPeakLoad = (double) visitAvatarCount / visitNodeCount;
        var loads = leavesByNode.values().stream()
                .mapToInt(leaves -> countOutsideVenue(snapshot, leaves))
                .filter(load -> load >= MIN_OTHER_CROWD_FRACTION * meanPeakLoad)
                .summaryStatistics();
        return Math.min((int) loads.getCount(), (int) Math.ceil(loads.getSum() / meanPeakLoad));
    }

    private int countOutsideVenue(Snapshot snapshot, List<Rectangle> leaves) {
        var outsideCount = new int[1];
        leaves.forEach(leaf -> snapshot.forEachInside(
                leaf, (x, y) -> outsideCount[0] += getBounds().contains(x, y) ? 0 : 1));
        return outsideCount[0];
    }

    /** A snapshot holds an avatar from the start of the second of its login, so that one counts with its first owner. */
    private Map<Integer, Long> countByOwner(Snapshot snapshot) {
        return run.avatars.getAll().stream()
                .filter(avatar ->
                        snapshot.contains(avatar) && getBounds().contains(snapshot.getX(avatar), snapshot.getY(avatar)))
                .map(avatar -> {
                    int nodeId = avatar.findOwnerNodeId(snapshot.getTimeUs());
                    return nodeId >= 0 ? nodeId : avatar.findOwnerNodeId(snapshot.getTimeUs() + Run.SECOND_US);
                })
                .filter(nodeId -> nodeId >= 0)
                .collect(Collectors.groupingBy(Function.identity(), Collectors.counting()));
    }
}
