package dev.throng.gateway.view;

/**
 * Renews what one view needs from the mirror, and asks to gather its group. While the view waits for neither an avatar nor a gathering,
 * the frames of its selections are frequent enough for the mirror's leases.
 */
final class ViewDemand {
    private static final long INTERVAL_MS = 200;

    private final ViewContext context;
    private final ViewRecord view;
    private final Interests interests;
    private final OwnAvatar own;
    private long demandedPosition;
    private long nextRenewalMs;
    private boolean mayNeedGathering;

    ViewDemand(ViewContext context, ViewRecord view, Interests interests, OwnAvatar own) {
        this.context = context;
        this.view = view;
        this.interests = interests;
        this.own = own;
    }

    /** Call it when a first-tier entity has changed its region, or the group has changed. */
    void onRegionChange() {
        mayNeedGathering = true;
    }

    /** Returns when the next renewal needs a frame outside the fast path. */
    long getDueMs() {
        return mayNeedGathering || interests.isSearchingAvatar() ? nextRenewalMs : Long.MAX_VALUE;
    }

    void renewIfDue(long nowMs) {
        if (nowMs + SendScheduler.HALF_TICK_MS < nextRenewalMs) {
            return;
        }
        nextRenewalMs = nowMs + INTERVAL_MS;
        context.demand.renewViewer(view.ownPosition, demandedPosition);
        demandedPosition = view.ownPosition;
        if (own.isMirrored() && context.ownSnapshot.isInWorld()) {
            context.regions.followEntity(context.ownSnapshot);
        } else {
            context.demand.addEntity(interests.getAvatarId(), own.getRegionId());
        }
        ObservedRegion[] regions = view.regionSet.regions;
        for (ObservedRegion region : regions) {
            context.demand.renewRegion(region.regionId);
        }
        interests.searchAbsentAvatars(false);
        mayNeedGathering = (regions.length > 1 || !view.owner.isWritable()) && !interests.members.requestGathering();
    }
}
