package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.util.BitSet;

/**
 * The wire format of a gateway's part of a frame, and of its covered slots. Neither grows with the slots that the gateway does not cover.
 * A block's bytes depend only on its covered slots, so gateways that cover the same ones share them.
 *
 * <pre>
 * part:     varint frameNumber, wordCount, recordBytes and departureCount, the departures of a {@link RegionFrame},
 *           for each block of 64 slots: one bit for each covered slot, set if it has a version, padded to whole bytes; then those versions
 * version:  one input that moves by -16 to 15 on each axis: u24 with 1 in bit 0, five bits each for dx, dy and dz, and the heading;
 *           another {@link Step}: u8 0, u32 step;
 *           a {@link VersionRecord}: varint with twice its length, the record
 * toggles:  for each slot that starts or stops being covered: varint distance from the previous one
 * </pre>
 *
 * <p>For example, {@code C3 07 40} is the step (1, -1, 0) with the heading 64.
 */
public final class PartialFrames {
    private static final int SHORT_STEP_BYTES = 3;
    private static final int SHORT_STEP_FLAG = 1;
    private static final int AXIS_BITS = 5;
    private static final int AXIS_MASK = (1 << AXIS_BITS) - 1;
    private static final int DX_SHIFT = 1;
    private static final int DY_SHIFT = DX_SHIFT + AXIS_BITS;
    private static final int DZ_SHIFT = DY_SHIFT + AXIS_BITS;
    private static final int HEADING_SHIFT = DZ_SHIFT + AXIS_BITS;

    private PartialFrames() {}

    static void writeHeader(
            ByteWriter writer, long frameNumber, int wordCount, int recordBytes, ByteWriter departures) {
        writer.writeVarint(frameNumber);
        writer.writeVarint(wordCount);
        writer.writeVarint(recordBytes);
        writer.writeVarint(RegionFrame.countDepartures(departures));
        writer.writeRaw(departures.array(), 0, departures.size());
    }

    static void writeBlockHeader(ByteWriter writer, long changedMask, long coveredMask) {
        writer.writePacked(Long.compress(changedMask, coveredMask), countBytes(coveredMask));
    }

    static void writeStep(ByteWriter writer, int step) {
        int bits = SHORT_STEP_FLAG
                | (Step.getDx(step) & AXIS_MASK) << DX_SHIFT
                | (Step.getDy(step) & AXIS_MASK) << DY_SHIFT
                | (Step.getDz(step) & AXIS_MASK) << DZ_SHIFT
                | Step.getHeading(step) << HEADING_SHIFT;
        if (expandShortStep(bits) == step) {
            writer.writePacked(bits, SHORT_STEP_BYTES);
        } else {
            writer.writePacked(Integer.toUnsignedLong(step) << Byte.SIZE, 1 + Integer.BYTES);
        }
    }

    static void writeRecord(ByteWriter writer, byte[] source, int offset, int length) {
        writer.writeVarint(2L * length);
        writer.writeRaw(source, offset, length);
    }

    /** Returns the bytes of a {@link RegionFrame} with the part's versions. */
    public static byte[] expandPart(byte[] part, BitSet coveredSlots) {
        var reader = new ByteReader(part);
        long frameNumber = reader.readVarint();
        int wordCount = reader.readLength();
        int recordBytes = reader.readLength();
        int departureCount = reader.readLength();
        long[] masks = coveredSlots.toLongArray();
        int wordOffset = RegionFrame.getHeaderBytes(masks.length);
        int departuresOffset = wordOffset + wordCount * Integer.BYTES;
        int recordsOffset = departuresOffset + departureCount * RegionFrame.DEPARTURE_BYTES;
        var frame = new byte[recordsOffset + recordBytes];
        copyBytes(reader, frame, departuresOffset, recordsOffset - departuresOffset);
        int recordOffset = 0;
        for (int block = 0; block < masks.length; block++) {
            long changedBits = readChangedBits(reader, masks[block]);
            masks[block] = Long.expand(changedBits, masks[block]);
            int endOffset = wordOffset + Long.bitCount(changedBits) * Integer.BYTES;
            while ((wordOffset = expandShortSteps(reader, frame, wordOffset, endOffset)) < endOffset) {
                int length = reader.readBounded(Integer.MAX_VALUE) / 2;
                RegionFrame.putInt(
                        frame, wordOffset, length == 0 ? (int) reader.readPacked(Integer.BYTES) : recordOffset << 2);
                copyBytes(reader, frame, recordsOffset + recordOffset, length);
                recordOffset += length;
                wordOffset += Integer.BYTES;
            }
        }
        reader.requireEnd();
        RegionFrame.putHeader(frame, frameNumber, departureCount, masks);
        return frame;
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

    private static long readChangedBits(ByteReader reader, long coveredMask) {
        int byteCount = countBytes(coveredMask);
        int lowByteCount = byteCount / 2;
        return reader.readPacked(lowByteCount)
                | reader.readPacked(byteCount - lowByteCount) << lowByteCount * Byte.SIZE;
    }

    /** Stops at {@code endOffset} or before another kind of version, and returns the offset of the next word. */
    private static int expandShortSteps(ByteReader reader, byte[] frame, int startOffset, int endOffset) {
        byte[] part = reader.array();
        int position = reader.position();
        int offset = startOffset;
        // The part's header precedes each step, so a load that ends with the step stays within the array.
        for (; offset < endOffset && (part[position] & SHORT_STEP_FLAG) != 0; offset += Integer.BYTES) {
            RegionFrame.putInt(frame, offset, expandShortStep(RegionFrame.getInt(part, position - 1) >>> Byte.SIZE));
            position += SHORT_STEP_BYTES;
        }
        reader.skip(position - reader.position());
        return offset;
    }

    private static int expandShortStep(int bits) {
        return Step.encode(
                        getAxis(bits, DX_SHIFT),
                        getAxis(bits, DY_SHIFT),
                        getAxis(bits, DZ_SHIFT),
                        bits >>> HEADING_SHIFT)
                | 1;
    }

    private static int getAxis(int bits, int shift) {
        return bits << (Integer.SIZE - AXIS_BITS - shift) >> (Integer.SIZE - AXIS_BITS);
    }

    private static void copyBytes(ByteReader reader, byte[] target, int offset, int length) {
        reader.skip(length);
        System.arraycopy(reader.array(), reader.position() - length, target, offset, length);
    }

    private static int countBytes(long coveredMask) {
        return Math.ceilDiv(Long.bitCount(coveredMask), Byte.SIZE);
    }
}
