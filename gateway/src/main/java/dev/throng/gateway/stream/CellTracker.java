package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.IntHashSet;

/** Tracks the cell of each slot and the region's crowd, once for all subscribers. Only a leader has one. */
final class CellTracker {
    private static final int NO_SQUARE = -1;

    final CrowdCounts crowd = new CrowdCounts();

    /** The slots that can have started to match a filter in the latest frame. */
    final BitSet movedSlots = new BitSet();

    private final SlotTable slots;
    private final IntHashSet changedSquares = new IntHashSet();

    /** The squares of the latest frame's departures. They count for one more frame, until the target counts their arrival. A teleport counts only from its arrival. */
    private final IntArrayList departureSquares = new IntArrayList();

    private int[] cellsBySlot = new int[0];

    /** The square in which each slot is counted. */
    private int[] squaresBySlot = new int[0];

    CellTracker(SlotTable slots) {
        this.slots = slots;
        updateSlots(slots.usedSlots);
    }

    boolean matchesFilter(int slot, StreamFilter filter) {
        return filter.cells().contains(cellsBySlot[slot])
                || slots.isPerformer(slot)
                || filter.entityIds().contains(slots.getEntityId(slot));
    }

    /** Call it before the slots of the frame's departures are released. Returns the encoding of the changed {@link CrowdCounts}. */
    byte[] applyFrame(RegionFrame frame, FrameEncoder encoder) {
        movedSlots.clear();
        changedSquares.clear();
        removeDepartures();
        updateSlots(encoder.changedSlots);
        // A state can change the role.
        movedSlots.or(encoder.stateSlots);
        for (int index = 0; index < frame.departureCount; index++) {
            int slot = frame.getDepartureSlot(index);
            if (frame.readRecord(slot).readEvents(EntityEvent.Teleported.class).isEmpty()) {
                departureSquares.addInt(squaresBySlot[slot]);
                squaresBySlot[slot] = NO_SQUARE;
            } else {
                setSquare(slot, NO_SQUARE);
            }
        }
        // An empty region has no next frame.
        if (frame.departureCount == slots.usedSlots.cardinality()) {
            removeDepartures();
        }
        var writer = new ByteWriter();
        changedSquares.forEachInt(square -> crowd.writeCount(writer, square));
        return writer.toByteArray();
    }

    private void removeDepartures() {
        departureSquares.forEachInt(square -> addCount(square, -1));
        departureSquares.clear();
    }

    private void updateSlots(BitSet changedSlots) {
        int oldCapacity = cellsBySlot.length;
        if (oldCapacity < slots.getCapacity()) {
            cellsBySlot = Arrays.copyOf(cellsBySlot, slots.getCapacity());
            squaresBySlot = Arrays.copyOf(squaresBySlot, slots.getCapacity());
            Arrays.fill(squaresBySlot, oldCapacity, squaresBySlot.length, NO_SQUARE);
        }
        for (int slot = -1; (slot = changedSlots.nextSetBit(slot + 1)) >= 0; ) {
            long position = slots.getPosition(slot);
            int cell = CellSet.findCell(position);
            if (cell != cellsBySlot[slot]) {
                cellsBySlot[slot] = cell;
                movedSlots.set(slot);
            }
            if (Ids.isAvatar(slots.getEntityId(slot))) {
                setSquare(slot, CrowdCounts.findSquare(position));
            }
        }
    }

    private void setSquare(int slot, int square) {
        if (square != squaresBySlot[slot]) {
            addCount(squaresBySlot[slot], -1);
            addCount(square, 1);
            squaresBySlot[slot] = square;
        }
    }

    private void addCount(int square, int difference) {
        if (square != NO_SQUARE) {
            crowd.addCount(square, difference);
            changedSquares.add(square);
        }
    }
}
