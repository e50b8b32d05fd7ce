package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.node.PublishedEntity;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;

/** Encodes a tick against the versions in a {@link SlotTable}. One instance serves all regions of a thread. */
final class FrameEncoder {
    // The latest frame's slots with a version, with an entity's first version in the region, and with a state.
    final BitSet changedSlots = new BitSet();
    final BitSet arrivalSlots = new BitSet();
    final BitSet stateSlots = new BitSet();

    private final ByteWriter departures = new ByteWriter();
    private final ByteWriter records = new ByteWriter();
    private int[] wordsBySlot = new int[0];

    /** Stores the new versions in {@code slots}. The caller releases the slots of the frame's departures. */
    byte[] encodeFrame(long frameNumber, Iterable<? extends PublishedEntity> changedEntities, SlotTable slots) {
        changedSlots.clear();
        arrivalSlots.clear();
        stateSlots.clear();
        departures.clear();
        records.clear();
        slots.prefetchFields();
        for (PublishedEntity entity : changedEntities) {
            encodeEntity(entity, slots);
        }
        return RegionFrame.encodeFrame(frameNumber, changedSlots.toLongArray(), wordsBySlot, departures, records);
    }

    private void encodeEntity(PublishedEntity entity, SlotTable slots) {
        int slot = slots.findCachedSlot(entity);
        boolean first = slot == SlotTable.NO_SLOT;
        if (first) {
            slot = slots.addEntity(entity);
            arrivalSlots.set(slot);
        }
        changedSlots.set(slot);
        if (slot >= wordsBySlot.length) {
            wordsBySlot = Arrays.copyOf(wordsBySlot, slots.getCapacity());
        }
        wordsBySlot[slot] = encodeVersion(entity, slots, slot, first);
        if (entity.departure() != null) {
            RegionFrame.writeDeparture(departures, entity.id(), slot);
        }
    }

    private int encodeVersion(PublishedEntity entity, SlotTable slots, int slot, boolean first) {
        long position = slots.getPosition(slot);
        int dx = entity.x() - PackedPosition.getX(position);
        int dy = entity.y() - PackedPosition.getY(position);
        int dz = entity.z() - PackedPosition.getZ(position);
        long inputCount = entity.lastInputSequence() - slots.getInputSequence(slot);
        List<EntityEvent> events = entity.events();
        int recordWord = records.size() << 2;
        if (first
                || entity.departure() != null
                || !Step.canEncode(dx, dy, dz)
                || !slots.hasSameAttributes(slot, entity)
                || changesCustomState(events)) {
            VersionRecord.writeState(records, entity, inputCount, first);
            slots.storeState(slot, entity);
            stateSlots.set(slot);
            return recordWord;
        }
        slots.storeStep(slot, entity);
        int step = Step.encode(dx, dy, dz, entity.heading());
        if (inputCount >= 1 && inputCount <= Step.MAX_INPUT_COUNT && events.isEmpty()) {
            return step | (int) inputCount;
        }
        VersionRecord.writeStep(records, entity, step, inputCount);
        return recordWord;
    }

    private static boolean changesCustomState(List<EntityEvent> events) {
        for (int index = 0; index < events.size(); index++) {
            if (events.get(index) instanceof EntityEvent.CustomStateChanged) {
                return true;
            }
        }
        return false;
    }
}
