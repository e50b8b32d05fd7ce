package dev.throng.gateway.mirror;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.stream.CrowdCounts;
import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.RegionFrame;
import dev.throng.gateway.stream.StateEntries;
import dev.throng.gateway.stream.Step;
import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.stream.VersionRecord;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.ShardIds;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.agrona.collections.IntArrayList;

/**
 * Applies the regions' updates to the {@link EntityTable}. An entity's greatest version wins, whichever region sends it, so no
 * region waits for another. A view that lacks the versions in between takes them from the frames.
 */
final class MirrorWriter {
    /** An entity that has left outlasts the frames that lead to it. */
    private static final long RETIREMENT_DELAY_NS = TimeUnit.SECONDS.toNanos(12);

    /** A handoff that a view awaits can last as long as an outage of either side. */
    private static final long MAX_TRANSIT_NS = TimeUnit.MINUTES.toNanos(5);

    /** An entity in handoff counts at its last position for this long, which covers a failover. */
    private static final long INDEXED_TRANSIT_NS = TimeUnit.SECONDS.toNanos(3);

    /** A leader retains the departures of at least this long, even if it has just installed a snapshot. */
    private static final long MIN_DEPARTURE_RETENTION_NS = TimeUnit.SECONDS.toNanos(6);

    /** The demand for an entity that has left a region, which passes to the handoff's target. */
    record ForwardedDemand(long entityId, int regionId, long runningNs) {}

    /** The caller of {@link #applyUpdate} drains it. */
    final List<ForwardedDemand> forwardedDemands = new ArrayList<>();

    private final EntityTable table;
    private final LogoutTable logouts;
    private final HandleAllocator allocator;
    private final RegionTable regions;
    private final Clock runningClock;
    private final Counters counters;
    private final VersionRecord record = new VersionRecord();
    private final EntitySnapshot known = new EntitySnapshot();
    private final BitSet entityHandles = new BitSet();
    /** The departures that {@link #keepIndexedInTransit} has dropped. */
    private final BitSet unindexedHandles = new BitSet();

    private final CrowdCounter crowd = new CrowdCounter();

    /** By handle, when an entity that is not live ceased to be. */
    private long[] leftTimesNs = new long[0];

    MirrorWriter(
            EntityTable table,
            LogoutTable logouts,
            HandleAllocator allocator,
            RegionTable regions,
            Clock runningClock,
            Counters counters) {
        this.table = table;
        this.logouts = logouts;
        this.allocator = allocator;
        this.regions = regions;
        this.runningClock = runningClock;
        this.counters = counters;
    }

    /** Applies an update that continues the region, or a keyframe. {@code coveredSlots} and {@code frames} are the update's. */
    void applyUpdate(
            RegionMirror region,
            long layoutId,
            StreamReply.Update update,
            BitSet coveredSlots,
            List<RegionFrame> frames) {
        if (update.kind() == StreamReply.Kind.KEYFRAME) {
            applyKeyframe(region, layoutId, update, frames);
        } else {
            unbindSlots(region, coveredSlots);
            frames.forEach(frame -> applyFrame(region, frame));
            applyStates(region, layoutId, update);
        }
        region.coveredSlots = coveredSlots;
        crowd.applyChanges(
                region.regionId,
                update.crowdChanges(),
                update.kind() != StreamReply.Kind.NEXT,
                runningClock.nanoTime());
    }

    void removeRegion(RegionMirror region) {
        unbindSlots(region, new BitSet());
        crowd.removeRegion(region.regionId);
    }

    /**
     * Call it when the region has started to cover the entity. If its handoff to that region is old, it may have arrived, and left
     * again before the oldest retained departure.
     */
    void markUntracedHandoff(int regionId, long entityId) {
        int handle = table.findHandle(entityId);
        table.readEntity(handle, known);
        if (known.status == EntityStatus.IN_TRANSIT
                && known.base.targetShardId == regionId
                && runningClock.nanoTime() - leftTimesNs[handle] > MIN_DEPARTURE_RETENTION_NS) {
            table.markUnknown(handle);
        }
    }

    boolean isInTransit(long entityId) {
        table.readEntity(table.findHandle(entityId), known);
        return known.status == EntityStatus.IN_TRANSIT;
    }

    CrowdCounts copyCrowd() {
        return crowd.copyCounts(runningClock.nanoTime());
    }

    /** Returns, by handle, the position and flags of each entity that views may select, and else {@link SpatialIndex#NO_POSITION}. */
    long[] copyPositions(LongPredicate isInViewerCells) {
        long[] rows = table.getRows();
        long[] heads = table.getHeads();
        long nowNs = runningClock.nanoTime();
        var positions = new long[entityHandles.length()];
        for (int handle = 0; handle < positions.length; handle++) {
            long head = Heads.getHead(heads, handle);
            boolean selectable = Heads.isLive(head)
                    || (Heads.getStatus(head) == EntityStatus.IN_TRANSIT
                            && keepIndexedInTransit(handle, isInViewerCells, nowNs));
            positions[handle] = selectable ? EntityRows.getPosition(rows, handle) : SpatialIndex.NO_POSITION;
        }
        return positions;
    }

    /**
     * Visits each avatar whose indexed row is still its departure although the target has reported the arrival, which the target's filter
     * therefore did not cover. The snapshot is valid during the call only.
     */
    void forEachUncoveredArrival(Consumer<EntitySnapshot> consumer) {
        long[] heads = table.getHeads();
        for (int handle = 0; (handle = entityHandles.nextSetBit(handle + 1)) > 0; ) {
            if (Heads.getStatus(Heads.getHead(heads, handle)) == EntityStatus.IN_TRANSIT
                    && !unindexedHandles.get(handle)) {
                table.readEntity(handle, known);
                if (crowd.hasArrived(known.base.id, known.version)) {
                    consumer.accept(known);
                }
            }
        }
    }

    /** Removes the entities that left long ago, and ends the allocator's epoch. */
    void retireEntities(long minReaderEpoch) {
        long[] heads = table.getHeads();
        long nowNs = runningClock.nanoTime();
        var retiredHandles = new IntArrayList();
        for (int handle = 0; (handle = entityHandles.nextSetBit(handle + 1)) > 0; ) {
            long head = Heads.getHead(heads, handle);
            if (!Heads.isLive(head) && nowNs - leftTimesNs[handle] >= getRetirementDelayNs(handle, head)) {
                table.removeEntity(handle, readAttributes(handle).id);
                entityHandles.clear(handle);
                unindexedHandles.clear(handle);
                retiredHandles.addInt(handle);
            }
        }
        logouts.removeLogoutsBefore(nowNs - RETIREMENT_DELAY_NS);
        allocator.endEpoch(retiredHandles, minReaderEpoch);
        counters.set(Counter.MIRROR_HANDLES, allocator.getUsedCount());
    }

    /**
     * Outside the viewers' cells, nothing replaces a departure with the entity's later versions. Such a row leaves the index for good,
     * and a viewer that comes there gets the entity from the region that has it.
     */
    private boolean keepIndexedInTransit(int handle, LongPredicate isInViewerCells, long nowNs) {
        EntityAttributes entity = readAttributes(handle);
        long position = EntityRows.getPosition(table.getRows(), handle);
        if ((position & EntityRows.PROMINENT) == 0 && !isInViewerCells.test(position)) {
            unindexedHandles.set(handle);
        }
        return !unindexedHandles.get(handle)
                && nowNs - leftTimesNs[handle] < INDEXED_TRANSIT_NS
                && (regions.contains(entity.regionId) || regions.contains(entity.targetShardId));
    }

    private long getRetirementDelayNs(int handle, long head) {
        if (Heads.getStatus(head) != EntityStatus.IN_TRANSIT) {
            return RETIREMENT_DELAY_NS;
        }
        EntityAttributes entity = readAttributes(handle);
        RegionMirror target = regions.find(entity.targetShardId);
        return target != null && target.demandTimesNsById.containsKey(entity.id) ? MAX_TRANSIT_NS : RETIREMENT_DELAY_NS;
    }

    private void applyKeyframe(
            RegionMirror region, long layoutId, StreamReply.Update update, List<RegionFrame> history) {
        FrameRing ring = region.ring;
        if (ring == null || ring.layoutId != layoutId) {
            ring = new FrameRing(layoutId, update.frameNumber());
            region.ring = ring;
        } else {
            ring.setLatestFrameNumber(update.frameNumber());
        }
        history.forEach(ring::storeFrame);
        int[] previousHandles = region.handlesBySlot;
        region.handlesBySlot = new int[previousHandles.length];
        applyStates(region, layoutId, update);
        for (int handle : previousHandles) {
            if (Heads.isLive(Heads.getHead(table.getHeads(), handle))
                    && !isBound(region, handle, readAttributes(handle))) {
                markUnknown(handle);
            }
        }
        counters.increment(Counter.STREAM_KEYFRAMES);
    }

    private void applyFrame(RegionMirror region, RegionFrame frame) {
        FrameRing ring = Objects.requireNonNull(region.ring);
        if (frame.frameNumber != ring.getLatestFrameNumber() + 1) {
            throw new IllegalStateException("frameNumber=%d of regionId=%d does not follow latestFrameNumber=%d"
                    .formatted(frame.frameNumber, region.regionId, ring.getLatestFrameNumber()));
        }
        ring.setLatestFrameNumber(frame.frameNumber);
        ring.storeFrame(frame);
        region.reserveSlots(frame.blockCount * Long.SIZE);
        int wordIndex = 0;
        for (int block = 0; block < frame.blockCount; block++) {
            wordIndex = applyBlock(region, frame, block, wordIndex);
        }
        counters.add(Counter.STREAM_UPDATES, frame.wordCount);
    }

    private void applyStates(RegionMirror region, long layoutId, StreamReply.Update update) {
        StateEntries.decode(
                update.states(),
                region.regionId,
                layoutId,
                (state, ageInFrames) -> applyStateEntry(
                        region, state, update.frameNumber() - ageInFrames, ageInFrames * Limits.TICK_NS));
    }

    /** Stops following the entities outside {@code remainingSlots}, so that no view takes them for unchanged. */
    private void unbindSlots(RegionMirror region, BitSet remainingSlots) {
        if (region.coveredSlots.equals(remainingSlots)) {
            return;
        }
        var droppedSlots = (BitSet) region.coveredSlots.clone();
        droppedSlots.andNot(remainingSlots);
        region.reserveSlots(droppedSlots.length());
        for (int slot = -1; (slot = droppedSlots.nextSetBit(slot + 1)) >= 0; ) {
            if (region.handlesBySlot[slot] != EntityTable.NO_HANDLE) {
                markUnknown(region.handlesBySlot[slot]);
                region.handlesBySlot[slot] = EntityTable.NO_HANDLE;
            }
        }
    }

    private void markUnknown(int handle) {
        table.markUnknown(handle);
        leftTimesNs[handle] = runningClock.nanoTime();
    }

    /** Returns the index of the next block's first word. */
    private int applyBlock(RegionMirror region, RegionFrame frame, int block, int firstWordIndex) {
        int[] handles = region.handlesBySlot;
        table.prefetchSlots(handles, block * Long.SIZE, frame.getMask(block));
        int wordIndex = firstWordIndex;
        for (long mask = frame.getMask(block); mask != 0; mask &= mask - 1) {
            int slot = block * Long.SIZE + Long.numberOfTrailingZeros(mask);
            int word = frame.getWord(wordIndex++);
            if (Step.isRecordOffset(word)) {
                applyRecord(region, frame, slot, word);
            } else if (handles[slot] != EntityTable.NO_HANDLE) {
                table.applyStep(handles[slot], word, Step.getInputCount(word), frame.frameNumber, null);
            }
        }
        return wordIndex;
    }

    private void applyRecord(RegionMirror region, RegionFrame frame, int slot, int word) {
        record.read(frame, slot, word);
        int handle = region.handlesBySlot[slot];
        if (record.state != null) {
            boolean hasEvents = record.reader.readLength() > 0;
            applyState(region, record.state, getStatus(record.state), frame.frameNumber, 0, hasEvents);
        } else if (handle != EntityTable.NO_HANDLE) {
            table.applyStep(handle, record.step, record.inputCount, frame.frameNumber, record.reader);
        }
    }

    /**
     * A retained departure can be of any age, since a region may stop ticking and a restart replays its log. Unless the mirror was
     * following the entity, the departure is only a hint of where to look for it.
     */
    private void applyStateEntry(RegionMirror region, EntityState state, long frameNumber, long ageNs) {
        table.readEntity(table.findHandle(state.id()), known);
        boolean hint =
                !known.isInWorld() && state.version() >= known.version && getStatus(state) == EntityStatus.IN_TRANSIT;
        applyState(region, state, hint ? EntityStatus.UNKNOWN : getStatus(state), frameNumber, ageNs, true);
    }

    private static EntityStatus getStatus(EntityState state) {
        if (state.targetShardId() == EntityState.NO_TARGET) {
            return EntityStatus.LIVE;
        }
        return ShardIds.isHome(state.targetShardId()) ? EntityStatus.GONE : EntityStatus.IN_TRANSIT;
    }

    private void applyState(
            RegionMirror region,
            EntityState state,
            EntityStatus status,
            long frameNumber,
            long ageNs,
            boolean mayHaveEvents) {
        if (status == EntityStatus.GONE && Ids.isAvatar(state.id())) {
            logouts.addLogout(state, frameNumber, runningClock.nanoTime() - ageNs);
        }
        int handle = table.findHandle(state.id());
        if (handle != EntityTable.NO_HANDLE) {
            table.readEntity(handle, known);
            if (state.version() < known.version) {
                return;
            }
            if (state.version() > known.version) {
                unindexedHandles.clear(handle);
            }
            unbindSlot(handle, known.base);
            boolean keepsAttributes = state.version() == known.version + 1 && known.base.isUnchangedIn(state);
            table.setState(
                    handle, state, status, frameNumber, keepsAttributes ? known.attributeAge + 1 : 0, mayHaveEvents);
        } else {
            handle = allocator.allocateHandle();
            table.addEntity(handle, state, status, frameNumber);
            entityHandles.set(handle);
            if (leftTimesNs.length <= handle) {
                leftTimesNs = Arrays.copyOf(leftTimesNs, table.getCapacity());
            }
        }
        if (status == EntityStatus.LIVE) {
            region.reserveSlots(state.slot() + 1);
            region.handlesBySlot[state.slot()] = handle;
        } else {
            leftTimesNs[handle] = runningClock.nanoTime() - ageNs;
            if (status != EntityStatus.GONE && region.demandTimesNsById.containsKey(state.id())) {
                forwardedDemands.add(new ForwardedDemand(
                        state.id(), state.targetShardId(), region.demandTimesNsById.get(state.id())));
            }
        }
    }

    /** The result is valid until the next read. */
    private EntityAttributes readAttributes(int handle) {
        table.readEntity(handle, known);
        return known.base;
    }

    private void unbindSlot(int handle, EntityAttributes entity) {
        RegionMirror region = regions.find(entity.regionId);
        if (region != null && isBound(region, handle, entity)) {
            region.handlesBySlot[entity.slot] = EntityTable.NO_HANDLE;
        }
    }

    private static boolean isBound(RegionMirror region, int handle, EntityAttributes entity) {
        return entity.slot < region.handlesBySlot.length && region.handlesBySlot[entity.slot] == handle;
    }
}
