package dev.throng.world.region;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.LeafHistory;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityCursor;
import dev.throng.world.entity.EntityRow;
import dev.throng.world.partition.CutPlanner;
import dev.throng.world.partition.FanOutPolicy;
import dev.throng.world.partition.LeafLoad;
import dev.throng.world.partition.Partitioner;
import dev.throng.world.partition.TreeLeaf;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Measures the demand in each leaf of one region: its avatars, weighted by their actions and subscribers, and the requests for reservations. */
final class LeafMeters {
    /** This many actions a second cost as much as one more avatar. */
    private static final float ACTIONS_PER_AVATAR_LOAD = 3;

    /** A region that returns after a stall applies the stall's actions at once. This is twice the time constant of their rate. */
    private static final long BACKLOG_DECAY_NS = TimeUnit.SECONDS.toNanos(10);

    /** The samples for which a new leaf keeps its source's demand, while its avatars ask for reservations. */
    private static final int ARRIVAL_SAMPLE_COUNT = 4;

    /** A dormant leaf that its last owner has not taken back after this many samples stays here. */
    private static final int RETURN_SAMPLE_COUNT = 10;

    /** A drifting avatar counts in the dormant leaf that it will reach in this time. */
    private static final int APPROACH_SECONDS = 2;

    /** An avatar that is this far outside the leaf of its last sample has teleported. */
    private static final int TELEPORT_DISTANCE = 5_000;

    private static final class Meter {
        final Rectangle bounds;
        final List<Entity> avatars = new ArrayList<>();

        /** The identifiers of {@link #avatars}, by which their rows are found without loading them. */
        final LongArrayList avatarIds = new LongArrayList();

        List<CutPlanner.Point> points = new ArrayList<>();
        LeafLoad load;
        int entryCount;
        int exitCount;
        int arrivalSampleCount;
        int returnSampleCount;

        Meter(LeafLoad load) {
            this.bounds = load.getBounds();
            this.load = load;
        }

        void addPoint(int x, int y, float weight, float fanOut) {
            points.add(new CutPlanner.Point(
                    Math.clamp(x, bounds.minX(), bounds.maxX() - 1),
                    Math.clamp(y, bounds.minY(), bounds.maxY() - 1),
                    weight + fanOut,
                    fanOut,
                    false));
        }
    }

    private final NodeContext context;
    private final RegionState state;
    private final MovePlanner moves;

    /** Actions count as demand from this time on. */
    private final long actionsCountedNs;

    private List<Meter> meters = new ArrayList<>();

    /** Continues the histories that the region's former leader advertised. */
    LeafMeters(NodeContext context, RegionState state, MovePlanner moves) {
        this.context = context;
        this.state = state;
        this.moves = moves;
        Advertisement.Shard previous = context.getDirectory().findShard(state.getRegionId());
        boolean returned = ShardIds.getOriginNodeId(state.getRegionId()) == context.getNodeId()
                && previous != null
                && previous.leaderNodeId() != context.getNodeId()
                && previous.avatarCount() > 0;
        actionsCountedNs = returned ? context.nanoTime() + BACKLOG_DECAY_NS : Long.MIN_VALUE;
        for (TreeLeaf leaf : state.getTerritory().getLeaves()) {
            int index = previous == null ? -1 : previous.leaves().indexOf(new Leaf(leaf.getBounds(), leaf.epoch()));
            addMeter(
                    leaf,
                    previous == null || index < 0
                            ? LeafHistory.NONE
                            : previous.histories().get(index),
                    0);
        }
    }

    List<LeafLoad> listLoads() {
        return meters.stream().map(meter -> meter.load).toList();
    }

    /** Counts each avatar in the leaf by which its group is kept. One that waits for a handoff is in none. */
    List<WorldStatus.LeafStatus> listStatuses() {
        int[] avatarCounts = new int[meters.size()];
        for (Entity entity : state.getEntities().listAvatars()) {
            Entity anchor = moves.findAnchor(entity);
            Meter meter = findMeter(anchor.x(), anchor.y(), MovePlanner.BORDER_MARGIN);
            if (meter != null) {
                avatarCounts[meters.indexOf(meter)]++;
            }
        }
        return IntStream.range(0, meters.size())
                .mapToObj(index -> {
                    TreeLeaf leaf = meters.get(index).load.leaf();
                    return new WorldStatus.LeafStatus(
                            leaf.getBounds(), leaf.epoch(), leaf.lastRegionId(), avatarCounts[index]);
                })
                .toList();
    }

    /** Returns the demand of the leaves whose avatars have had no time yet to ask for reservations. */
    int sumArrivingDemand() {
        return meters.stream()
                .filter(meter -> meter.arrivalSampleCount == ARRIVAL_SAMPLE_COUNT)
                .mapToInt(meter -> meter.load.getDemand())
                .sum();
    }

    boolean isDormant(int x, int y) {
        Meter meter = findMeter(x, y, 0);
        return meter != null && meter.load.history().dormant();
    }

    void recordEntries(int x, int y, int count) {
        Meter meter = findMeter(x, y, 0);
        if (meter != null) {
            meter.entryCount += count;
        }
    }

    void onLeavesInstalled(List<ChannelMessage.MovedLeaf> leaves) {
        leaves.forEach(moved -> addMeter(moved.leaf(), moved.history(), ARRIVAL_SAMPLE_COUNT));
    }

    /** Follows a release or a coalescing. A new leaf continues the history of one that it overlaps. */
    void onLeavesReplaced() {
        List<Meter> former = meters;
        meters = new ArrayList<>();
        for (TreeLeaf leaf : state.getTerritory().getLeaves()) {
            Meter meter = former.stream()
                    .filter(other -> other.bounds.intersects(leaf.getBounds()))
                    .findFirst()
                    .orElseThrow();
            meters.add(meter.bounds.equals(leaf.getBounds()) ? meter : new Meter(meter.load.getPart(leaf)));
        }
    }

    /** Takes a sample. Call it every {@link Partitioner#INTERVAL_MS}. */
    void measureLeaves(List<CutPlanner.Point> requests, Flow flow) {
        boolean countsActions = context.nanoTime() >= actionsCountedNs;
        for (Meter meter : meters) {
            meter.exitCount = countExits(meter);
            meter.points = new ArrayList<>(meter.points.size());
            meter.avatars.clear();
            meter.avatarIds.clear();
        }
        var anchors = new AnchorRows(state.getEntities());
        for (EntityCursor row = state.getEntities().createCursor(); row.moveToNextAvatar(); ) {
            EntityRow anchor = anchors.findAnchor(row);
            Meter meter = findMeter(anchor.x(), anchor.y(), anchor.isDisplaced() ? 0 : MovePlanner.BORDER_MARGIN);
            if (meter != null && !moves.isLeaving(row.id())) {
                meter.avatars.add(row.peekEntity());
                meter.avatarIds.addLong(row.id());
                meter.addPoint(
                        anchor.x(),
                        anchor.y(),
                        countsActions ? 1 + Math.max(0, row.getActionRate() - 1) / ACTIONS_PER_AVATAR_LOAD : 1,
                        FanOutPolicy.computeFanOut(state.countSubscribers(anchor.x(), anchor.y())));
            }
        }
        for (CutPlanner.Point request : requests) {
            Meter meter = findMeter(request.x(), request.y(), 0);
            if (meter != null) {
                meter.points.add(request);
            }
        }
        if (flow.isDrifting(context.nanoTime())
                && meters.stream().anyMatch(meter -> meter.load.history().dormant())) {
            addApproachingAvatars(flow);
        }
        meters.forEach(this::finishSample);
    }

    /** The region's own avatars enter a dormant leaf without a reservation, so it must return before they reach it. */
    private void addApproachingAvatars(Flow flow) {
        for (Meter meter : meters) {
            for (Entity avatar : meter.load.history().dormant() ? List.<Entity>of() : meter.avatars) {
                Meter next = findMeter(
                        avatar.x() + flow.getVelocityX() * APPROACH_SECONDS,
                        avatar.y() + flow.getVelocityY() * APPROACH_SECONDS,
                        0);
                if (next != null && next.load.history().dormant()) {
                    next.addPoint(avatar.x(), avatar.y(), 1, 0);
                }
            }
        }
    }

    private void finishSample(Meter meter) {
        int demand = (int) Math.round(CutPlanner.sumWeights(meter.points));
        if (meter.arrivalSampleCount > 0) {
            meter.arrivalSampleCount--;
            demand = Math.max(demand, meter.load.getDemand());
            // The source has counted the entries that waited there.
            meter.entryCount = Math.min(meter.entryCount, demand - meter.load.getDemand());
        }
        int capacity = context.getUsableCapacity();
        meter.load = meter.load.addSample(
                new LeafLoad.Sample(meter.points, demand, meter.entryCount, meter.exitCount),
                Partitioner.INTERVAL_MS * context.getTiming().demandTimeSpeedup(),
                capacity);
        meter.entryCount = 0;
        meter.returnSampleCount = meter.load.isReturnDue(capacity) ? meter.returnSampleCount + 1 : 0;
        if (meter.returnSampleCount > RETURN_SAMPLE_COUNT) {
            meter.load = meter.load.withHistory(meter.load.history().withDormant(false));
        }
    }

    /** Returns the avatars of the last sample that have logged out or teleported away. */
    private int countExits(Meter meter) {
        EntityCursor row = state.getEntities().createCursor();
        int exitCount = 0;
        for (int index = 0; index < meter.avatarIds.size(); index++) {
            EntityRow avatar = row.moveToEntity(meter.avatarIds.getLong(index)) ? row : meter.avatars.get(index);
            FrameReference departure = avatar.departure();
            if (moves.isLeaving(avatar.id())
                    || (departure != null && ShardIds.isHome(departure.shardId()))
                    || !meter.bounds.isWithin(avatar.x(), avatar.y(), TELEPORT_DISTANCE)) {
                exitCount++;
            }
        }
        return exitCount;
    }

    private void addMeter(TreeLeaf leaf, LeafHistory history, int arrivalSampleCount) {
        var meter = new Meter(new LeafLoad(state.getRegionId(), leaf, history, List.of()));
        meter.arrivalSampleCount = arrivalSampleCount;
        meters.add(meter);
    }

    /** Returns the leaf that contains the point, or else one within {@code margin} of it. */
    private @Nullable Meter findMeter(int x, int y, int margin) {
        for (Meter meter : meters) {
            if (meter.bounds.contains(x, y)) {
                return meter;
            }
        }
        return margin == 0
                ? null
                : meters.stream()
                        .filter(meter -> meter.bounds.isWithin(x, y, margin))
                        .findFirst()
                        .orElse(null);
    }
}
