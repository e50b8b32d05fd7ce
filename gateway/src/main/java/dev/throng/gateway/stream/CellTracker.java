package dev.throng.gateway.stream;

import static dev.throng.gateway.stream.CrowdChanges.NO_SQUARE;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.function.IntConsumer;
import org.agrona.collections.IntHashSet;

/** Tracks the cell of each slot and the region's crowd, once for all subscribers. Only a leader has one. */
final class CellTracker {
    static final int RECENT_FRAME_COUNT = (int) (2 * CrowdChanges.REPEATED_NS / Limits.TICK_NS);

    private record FrameHandoffs(boolean live, long publishTimeNs, List<CrowdChanges.Handoff> handoffs) {}

    /** The slots that a step of the latest frame has taken to another cell. */
    final BitSet movedSlots = new BitSet();

    private final SlotTable slots;
    private final CrowdCounts crowd = new CrowdCounts();
    private final IntHashSet changedSquares = new IntHashSet();

    private final ArrayDeque<FrameHandoffs> handoffsByFrame = new ArrayDeque<>();
    private int[] cellsBySlot = new int[0];

    /** The square in which each slot is counted. */
    private int[] squaresBySlot = new int[0];

    CellTracker(SlotTable slots, List<RegionFrame> recentFrames) {
        recentFrames.forEach(this::retainHandoffs);
        this.slots = slots;
        updateSlots(slots.usedSlots);
    }

    int getCell(int slot) {
        return cellsBySlot[slot];
    }

    boolean matchesFilter(int slot, StreamFilter filter) {
        return filter.cells().contains(cellsBySlot[slot])
                || slots.isPerformer(slot)
                || filter.entityIds().contains(slots.getEntityId(slot));
    }

    /** Visits the slots in {@code cells}, and {@code withPerformers} also all performers. A crowd's gateways all ask at once. */
    void forEachSlotInCells(CellSet cells, boolean withPerformers, IntConsumer action) {
        // Members of a group have consecutive slots and mostly one cell.
        int previousCell = -1;
        boolean contained = false;
        for (int slot = 0, endSlot = slots.usedSlots.length(); slot < endSlot; slot++) {
            if (cellsBySlot[slot] != previousCell) {
                previousCell = cellsBySlot[slot];
                contained = cells.contains(previousCell);
            }
            if ((contained || (withPerformers && slots.isPerformer(slot))) && slots.usedSlots.get(slot)) {
                action.accept(slot);
            }
        }
    }

    /**
     * Returns the encoded {@link CrowdChanges} of an attempt's first update. Only a frame that this replica has published as leader
     * is certainly recent, since a restart or a snapshot dates old frames anew.
     */
    byte[] encodeCrowd(long nowNs) {
        List<CrowdChanges.Handoff> repeated = handoffsByFrame.stream()
                .flatMap(frame -> frame.handoffs.stream()
                        .filter(end -> end.arrival() || nowNs - frame.publishTimeNs <= CrowdChanges.REPEATED_NS)
                        .map(end -> end.arrival() || frame.live ? end : end.withoutSquare()))
                .toList();
        return CrowdChanges.CODEC.encode(new CrowdChanges(crowd.encode(), repeated));
    }

    /** Call it before the slots of the frame's departures are released. Returns the encoded {@link CrowdChanges}. */
    byte[] applyFrame(RegionFrame frame, FrameEncoder encoder) {
        movedSlots.clear();
        changedSquares.clear();
        updateSlots(encoder.changedSlots);
        movedSlots.andNot(encoder.stateSlots);
        for (int index = 0; index < frame.departureCount; index++) {
            setSquare(frame.getDepartureSlot(index), NO_SQUARE);
        }
        retainHandoffs(frame);
        var writer = new ByteWriter();
        changedSquares.forEachInt(square -> crowd.writeCount(writer, square));
        return CrowdChanges.CODEC.encode(new CrowdChanges(writer.toByteArray(), handoffsByFrame.getLast().handoffs));
    }

    private void retainHandoffs(RegionFrame frame) {
        handoffsByFrame.add(new FrameHandoffs(frame.live, frame.publishTimeNs, CrowdChanges.listHandoffs(frame)));
        if (handoffsByFrame.size() > RECENT_FRAME_COUNT) {
            handoffsByFrame.remove();
        }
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
