package dev.throng.protocol.node;

/**
 * What placement remembers of a leaf's demand. It follows the leaf to its next region, and to its region's next leader.
 *
 * @param slowGrowth logins and teleports in, less those out, in thousandths of an avatar and decaying slowly
 * @param fastGrowth the same, decaying within seconds
 * @param burstGrowth the same, decaying within a few ticks
 * @param walkingPeak the greatest demand, less what has since left by teleport or logout
 * @param ageMs the time since the leaf was last split off
 * @param lightMs for how long the demand has been low enough for a merge
 * @param vacantMs for how long the leaf has been all but empty
 * @param routeMs for how much longer a crowd that has left on foot is expected back
 * @param dormant whether the leaf waits for that crowd in a region other than its last owner
 */
public record LeafHistory(
        int demand,
        int slowGrowth,
        int fastGrowth,
        int burstGrowth,
        int walkingPeak,
        int ageMs,
        int lightMs,
        int vacantMs,
        int routeMs,
        boolean dormant) {
    public static final LeafHistory NONE = new LeafHistory(0, 0, 0, 0, 0, 0, 0, 0, 0, false);

    /** Returns the history of a part that has {@code fraction} of the demand and {@code growthFraction} of its growth. */
    public LeafHistory scaleDemand(double fraction, double growthFraction) {
        return new LeafHistory(
                (int) Math.round(demand * fraction),
                (int) (slowGrowth * growthFraction),
                (int) (fastGrowth * growthFraction),
                (int) (burstGrowth * growthFraction),
                (int) (walkingPeak * fraction),
                ageMs,
                lightMs,
                vacantMs,
                routeMs,
                dormant);
    }

    public LeafHistory restartTimers() {
        return new LeafHistory(demand, slowGrowth, fastGrowth, burstGrowth, walkingPeak, 0, 0, 0, routeMs, false);
    }

    public LeafHistory withDormant(boolean newDormant) {
        return new LeafHistory(
                demand,
                slowGrowth,
                fastGrowth,
                burstGrowth,
                walkingPeak,
                ageMs,
                lightMs,
                vacantMs,
                routeMs,
                newDormant);
    }
}
