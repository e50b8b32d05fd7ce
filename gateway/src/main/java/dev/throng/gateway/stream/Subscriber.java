package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import org.agrona.collections.LongHashSet;

/**
 * A leader's record of one attempt of one gateway: its filter, and the slots whose versions it gets. A slot becomes covered only
 * together with its entity's state, which is either the arrival or an entry of {@link #takeStates}.
 */
final class Subscriber {
    /**
     * An entity stays covered for one to two of these intervals after it has stopped matching. A view thus gets the version that takes
     * it out of reach, and has time for a selection.
     */
    private static final int REVIEW_INTERVAL_FRAMES = 25;

    /** Ground objects have no limit, and encoding all at once would stall the leader. */
    private static final int MAX_STATE_BYTES_PER_UPDATE = 320 << 10;

    private record Departure(RegionFrame frame, int slot) {}

    final int nodeId;
    final long attemptId;
    final BitSet coveredSlots;
    long renewedNs;

    /** The latest frame that the gateway has had whole without a fetch, together with those just before it. */
    long historyFrameNumber;

    /** Whether nearly all covered slots are in a crowd. {@link SendOrder} sets it. */
    boolean crowdOnly;

    private final SlotTable slots;
    private final CellTracker tracker;

    /** The slots that match the filter, and whose state has not been sent. */
    private final BitSet pendingSlots = new BitSet();

    /** The covered slots that did not match at the latest review. */
    private final BitSet expiringSlots = new BitSet();

    /** The covered slots of the previous update. */
    private final BitSet announcedSlots = new BitSet();

    private final ArrayDeque<Departure> pendingDepartures = new ArrayDeque<>();
    private StreamFilter filter = StreamFilter.NONE;
    private long filterVersion = StreamReply.Update.NO_FILTER_VERSION;
    private long sequence;
    private boolean addedUncoveredEntity;
    private long uncoveredArrivalFrameNumber;

    /** The gateway has the latest version of each of {@code coveredSlots} once it has applied the frames of the first update. */
    Subscriber(
            int nodeId, long attemptId, long firstSequence, BitSet coveredSlots, SlotTable slots, CellTracker tracker) {
        this.nodeId = nodeId;
        this.attemptId = attemptId;
        this.coveredSlots = coveredSlots;
        this.slots = slots;
        this.tracker = tracker;
        sequence = firstSequence;
    }

    CellSet getCells() {
        return filter.cells();
    }

    /** Returns how the covered slots differ from those of the previous call. */
    byte[] takeToggles() {
        announcedSlots.xor(coveredSlots);
        byte[] toggles = PartialFrames.encodeToggles(announcedSlots);
        announcedSlots.clear();
        announcedSlots.or(coveredSlots);
        return toggles;
    }

    long takeSequence() {
        return sequence++;
    }

    /** Returns the filter's version if every matching entity has been sent. */
    long getConfirmedVersion() {
        return pendingSlots.isEmpty() && pendingDepartures.isEmpty()
                ? filterVersion
                : StreamReply.Update.NO_FILTER_VERSION;
    }

    /**
     * Returns whether the latest {@link #setFilter} has added the identifier of an entity that is here and not covered, or that may have arrived
     * uncovered and left again since {@code minFrameNumber}. Call it before {@link #takeStates}.
     */
    boolean hasAddedUncoveredEntity(long minFrameNumber) {
        return addedUncoveredEntity
                || (!pendingDepartures.isEmpty()
                        && Math.min(pendingDepartures.getLast().frame.frameNumber, uncoveredArrivalFrameNumber)
                                >= minFrameNumber);
    }

    /** Returns whether the cells have changed. */
    boolean setFilter(long version, byte[] encodedFilter, FrameLog log) {
        addedUncoveredEntity = false;
        if (version == filterVersion) {
            return false;
        }
        StreamFilter previous = filter;
        filter = StreamFilter.decode(encodedFilter);
        boolean cellsChanged = !filter.cells().equals(previous.cells());
        boolean first = filterVersion == StreamReply.Update.NO_FILTER_VERSION;
        CellSet addedCells = filter.cells().subtract(previous.cells());
        if (first || !addedCells.isEmpty()) {
            tracker.forEachSlotInCells(addedCells, first, this::addSlot);
        }
        filterVersion = version;
        var addedIds = new LongHashSet();
        filter.entityIds().forEachLong(entityId -> {
            if (!previous.entityIds().contains(entityId)) {
                addedIds.add(entityId);
                int slot = slots.findSlot(entityId);
                addedUncoveredEntity |= slot != SlotTable.NO_SLOT && !coveredSlots.get(slot);
                addSlot(slot);
            }
        });
        addDepartures(addedIds.isEmpty() ? List.of() : log.getFramesWithDepartures(), addedIds);
        return cellsChanged;
    }

    /** Call it before the frame is cut, and before the slots of its departures are released. */
    void updateCoveredSlots(RegionFrame frame, FrameEncoder encoder) {
        // A state can change the role.
        for (int slot = -1; (slot = encoder.stateSlots.nextSetBit(slot + 1)) >= 0; ) {
            if (encoder.arrivalSlots.get(slot)) {
                coveredSlots.set(slot, tracker.matchesFilter(slot, filter));
                expiringSlots.clear(slot);
                uncoveredArrivalFrameNumber = coveredSlots.get(slot) ? uncoveredArrivalFrameNumber : frame.frameNumber;
            } else {
                addSlotIfMatching(slot);
            }
        }
        for (int index = 0; index < frame.departureCount; index++) {
            int slot = frame.getDepartureSlot(index);
            if (pendingSlots.get(slot)) {
                pendingSlots.clear(slot);
                coveredSlots.set(slot);
            }
        }
    }

    /** Call it for each slot that may have started to match. */
    void addSlotIfMatching(int slot) {
        if ((!coveredSlots.get(slot) || expiringSlots.get(slot)) && tracker.matchesFilter(slot, filter)) {
            addSlot(slot);
        }
    }

    /** Call it after each frame. The next update announces the result. */
    void reviewSlotsIfDue(long frameNumber) {
        if ((frameNumber + nodeId) % REVIEW_INTERVAL_FRAMES == 0) {
            removeExpiredSlots();
        }
    }

    /** Returns the encoded {@link StateEntries} that fit one update, and covers their slots. */
    byte[] takeStates(long frameNumber) {
        var writer = new ByteWriter(0);
        while (!pendingDepartures.isEmpty() && writer.size() < MAX_STATE_BYTES_PER_UPDATE) {
            Departure departure = pendingDepartures.remove();
            StateEntries.writeEntry(
                    writer,
                    frameNumber - departure.frame.frameNumber,
                    Objects.requireNonNull(departure.frame.readRecord(departure.slot).state));
        }
        for (int slot = -1;
                writer.size() < MAX_STATE_BYTES_PER_UPDATE && (slot = pendingSlots.nextSetBit(slot + 1)) >= 0; ) {
            StateEntries.writeEntry(writer, 0, slots.getState(slot));
            pendingSlots.clear(slot);
            coveredSlots.set(slot);
        }
        return writer.toByteArray();
    }

    private void addSlot(int slot) {
        if (slot != SlotTable.NO_SLOT) {
            expiringSlots.clear(slot);
            pendingSlots.set(slot, !coveredSlots.get(slot));
        }
    }

    /** The retained departures lead a gateway to an entity that has left, and to its earlier sessions. */
    private void addDepartures(Iterable<RegionFrame> frames, LongHashSet entityIds) {
        for (RegionFrame frame : frames) {
            for (int index = 0; index < frame.departureCount; index++) {
                if (entityIds.contains(frame.getDepartedId(index))) {
                    pendingDepartures.add(new Departure(frame, frame.getDepartureSlot(index)));
                }
            }
        }
    }

    private void removeExpiredSlots() {
        coveredSlots.and(slots.usedSlots);
        for (int slot = -1; (slot = coveredSlots.nextSetBit(slot + 1)) >= 0; ) {
            boolean matches = tracker.matchesFilter(slot, filter);
            if (!matches && expiringSlots.get(slot)) {
                coveredSlots.clear(slot);
            }
            expiringSlots.set(slot, !matches);
        }
    }
}
