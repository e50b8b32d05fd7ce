package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.CellSet;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.protocol.node.GatewayRequest;
import org.agrona.collections.LongHashSet;

/**
 * One session thread's requests to the mirror. Each is a lease or is repeated until the mirror shows its effect. Renewals travel
 * in batches, and a request for something that the mirror lacks goes at the end of the poll.
 */
public final class DemandCollector {
    private static final long INTERVAL_MS = 200;

    private final Mirror mirror;
    private final Runnable wakeReader;
    private Demand demand = new Demand();
    private boolean urgent;
    private long dueMs;
    private volatile long epoch;

    DemandCollector(Mirror mirror, Runnable wakeReader) {
        this.mirror = mirror;
        this.wakeReader = wakeReader;
    }

    /** Asks for the entities and the crowd that a viewer at the {@link PackedPosition} can see. */
    public void addViewer(long position) {
        urgent |= demand.viewerCells.add(CellSet.findCell(position)) && !mirror.isCovered(position);
    }

    /** Like {@link #addViewer}, for a viewer that was at {@code previousPosition} in its previous request. */
    public void renewViewer(long position, long previousPosition) {
        if (CellSet.findCell(position) == CellSet.findCell(previousPosition)) {
            demand.viewerCells.add(CellSet.findCell(position));
        } else {
            addViewer(position);
        }
    }

    /** Like {@link #renewViewer}, but it asks only if the viewer has changed its cell. */
    public void moveViewer(long position, long previousPosition) {
        if (CellSet.findCell(position) != CellSet.findCell(previousPosition)) {
            addViewer(position);
        }
    }

    /** Asks the region for the entity wherever it stands, for its arrival there, and for its retained departures from there. */
    public void addEntity(long entityId, int regionId) {
        if (demand.entityIdsByRegionId
                .computeIfAbsent(regionId, _ -> new LongHashSet())
                .add(entityId)) {
            RegionMirror region = mirror.findRegion(regionId);
            urgent |= region == null || !region.progress.filter().entityIds().contains(entityId);
        }
    }

    /** Like {@link #addEntity}, for an entity whose latest versions the client lacks too. */
    public void addEntityWithHistory(long entityId, int regionId) {
        addEntity(entityId, regionId);
        demand.historyRegionIds.add(regionId);
    }

    /** Asks for the region's progress and retained frames, and for none of its entities. */
    public void addRegion(int regionId) {
        urgent |= demand.regionIds.add(regionId) && mirror.findRing(regionId) == null;
    }

    /** Extends the region's subscription, and returns false if there is none. */
    public boolean renewRegion(int regionId) {
        boolean subscribed = mirror.isSubscribed(regionId);
        if (subscribed) {
            demand.regionIds.add(regionId);
        }
        return subscribed;
    }

    /** Asks for the region of an avatar that is not in the mirror, if it is online. */
    public void addAbsentAvatar(long avatarId, boolean firstRequest) {
        demand.absentAvatarIds.add(avatarId);
        urgent |= firstRequest;
    }

    /** Asks each region whose crowd a viewer at {@code viewerPosition} can see for the avatar, in case it has or gets it. */
    public void addNearbyAvatar(long avatarId, long viewerPosition, boolean firstRequest) {
        demand.nearbyAvatarIdsByTile
                .computeIfAbsent(Tiles.findTile(viewerPosition), _ -> new LongHashSet())
                .add(avatarId);
        urgent |= firstRequest;
    }

    public void addRequest(GatewayRequest request) {
        urgent |= demand.requests.add(request);
    }

    /** Declares that no view of this thread holds a handle that was retired before {@link Mirror#getEpoch} was {@code newEpoch}. */
    public void setEpoch(long newEpoch) {
        epoch = newEpoch;
    }

    public void flush(long nowMs) {
        if (urgent || nowMs >= dueMs) {
            mirror.submitDemand(demand, urgent);
            demand = new Demand();
            urgent = false;
            dueMs = nowMs + INTERVAL_MS;
        }
    }

    void addFetch(StreamRequest.Fetch fetch) {
        demand.fetchesByRegionId.merge(fetch.regionId(), fetch, StreamRequest.Fetch::union);
        urgent = true;
    }

    long getEpoch() {
        return epoch;
    }

    void wakeReader() {
        wakeReader.run();
    }
}
