package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.util.BitSet;

/**
 * The wire format of a gateway's part of a frame, and of its covered slots. Neither grows with the slots that the gateway does not cover.
 *
 * <pre>
 * part:     varint frameNumber, varint departureCount,
 *           for each block of 64 slots: one bit for each covered slot, set if it has a version, padded to whole bytes,
 *           the words, departures and records of a {@link RegionFrame}
 * toggles:  for each slot that starts or stops being covered: varint distance from the previous one
 * </pre>
 */
public final class PartialFrames {
    private PartialFrames() {}

    static void writeHeader(
            ByteWriter writer, long frameNumber, int departureCount, long[] changedMasks, BitSet coveredSlots) {
        writer.writeVarint(frameNumber);
        writer.writeVarint(departureCount);
        long[] coveredMasks = coveredSlots.toLongArray();
        for (int block = 0; block < coveredMasks.length; block++) {
            long changed = block < changedMasks.length ? changedMasks[block] : 0;
            writer.writePacked(Long.compress(changed, coveredMasks[block]), countBytes(coveredMasks[block]));
        }
    }

    /** Returns the bytes of a {@link RegionFrame} with the part's versions. */
    public static byte[] expandPart(byte[] part, BitSet coveredSlots) {
        var reader = new ByteReader(part);
        long frameNumber = reader.readVarint();
        int departureCount = reader.readLength();
        long[] masks = coveredSlots.toLongArray();
        for (int block = 0; block < masks.length; block++) {
            int byteCount = countBytes(masks[block]);
            int lowByteCount = byteCount / 2;
            long bits = reader.readPacked(lowByteCount)
                    | reader.readPacked(byteCount - lowByteCount) << lowByteCount * Byte.SIZE;
            masks[block] = Long.expand(bits, masks[block]);
        }
        var writer =
                new ByteWriter(RegionFrame.getHeaderBytes(masks.length) + Math.max(Long.BYTES, reader.remaining()));
        RegionFrame.writeHeader(writer, frameNumber, departureCount, masks);
        writer.writeRaw(part, reader.position(), reader.remaining());
        return writer.size() == writer.array().length ? writer.array() : writer.toByteArray();
    }

    static byte[] encodeToggles(BitSet toggledSlots) {
        var writer = new ByteWriter(0);
        for (int previous = 0, slot = -1; (slot = toggledSlots.nextSetBit(slot + 1)) >= 0; previous = slot) {
            writer.writeVarint(slot - previous);
        }
        return writer.toByteArray();
    }

    /** Returns the slots after the toggles, without changing {@code previousSlots}. */
    public static BitSet applyToggles(BitSet previousSlots, byte[] toggles) {
        BitSet slots = toggles.length == 0 ? previousSlots : BitSet.valueOf(previousSlots.toLongArray());
        var reader = new ByteReader(toggles);
        for (int slot = 0; reader.hasRemaining(); ) {
            slot += reader.readBounded(Integer.MAX_VALUE - slot);
            slots.flip(slot);
        }
        return slots;
    }

    private static int countBytes(long coveredMask) {
        return Math.ceilDiv(Long.bitCount(coveredMask), Byte.SIZE);
    }
}
