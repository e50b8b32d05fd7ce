package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Copies the versions of some slots from a frame into one of the {@link PartialFrames}. It indexes a frame once for consecutive calls, so each subscriber
 * costs a copy of its own words and records. One instance serves all regions of a thread.
 */
final class FrameCutter {
    private final BitSet keptSlots = new BitSet();
    private final ByteWriter departures = new ByteWriter();
    private final ByteWriter records = new ByteWriter();
    private final ByteWriter output = new ByteWriter();

    private @Nullable RegionFrame indexedFrame;
    private BitSet changedSlots = new BitSet();
    private int[] wordsBySlot = new int[0];

    /** Each record's offset above its slot, in order of offset, so that a record ends where the next starts. */
    private long[] recordKeys = new long[0];

    @SuppressWarnings("ReferenceEquality") // A frame is immutable.
    byte[] cutFrame(RegionFrame frame, BitSet coveredSlots) {
        if (frame != indexedFrame) {
            indexFrame(frame);
        }
        keptSlots.clear();
        keptSlots.or(coveredSlots);
        keptSlots.and(changedSlots);
        departures.clear();
        for (int index = 0; index < frame.departureCount; index++) {
            if (keptSlots.get(frame.getDepartureSlot(index))) {
                RegionFrame.writeDeparture(departures, frame.getDepartedId(index), frame.getDepartureSlot(index));
            }
        }
        records.clear();
        for (int index = 0; index < recordKeys.length; index++) {
            int slot = (int) recordKeys[index];
            if (keptSlots.get(slot)) {
                int offset = getRecordOffset(frame, index);
                wordsBySlot[slot] = records.size() << 2;
                records.writeRaw(frame.bytes, offset, getRecordOffset(frame, index + 1) - offset);
            }
        }
        output.clear();
        long[] masks = keptSlots.toLongArray();
        PartialFrames.writeHeader(
                output, frame.frameNumber, RegionFrame.countDepartures(departures), masks, coveredSlots);
        RegionFrame.writeVersions(output, masks, wordsBySlot, departures, records);
        return output.toByteArray();
    }

    private int getRecordOffset(RegionFrame frame, int index) {
        return index == recordKeys.length ? frame.bytes.length : (int) (recordKeys[index] >> Integer.SIZE);
    }

    private void indexFrame(RegionFrame frame) {
        indexedFrame = frame;
        if (wordsBySlot.length < frame.blockCount * Long.SIZE) {
            wordsBySlot = new int[2 * frame.blockCount * Long.SIZE];
        }
        var masks = new long[frame.blockCount];
        var keys = new LongArrayList();
        int wordIndex = 0;
        for (int block = 0; block < masks.length; block++) {
            masks[block] = frame.getMask(block);
            for (long mask = masks[block]; mask != 0; mask &= mask - 1) {
                int slot = block * Long.SIZE + Long.numberOfTrailingZeros(mask);
                int word = frame.getWord(wordIndex++);
                wordsBySlot[slot] = word;
                if (Step.isRecordOffset(word)) {
                    keys.addLong((long) frame.getRecordOffset(word) << Integer.SIZE | slot);
                }
            }
        }
        changedSlots = BitSet.valueOf(masks);
        recordKeys = keys.toLongArray();
        Arrays.sort(recordKeys);
    }
}
