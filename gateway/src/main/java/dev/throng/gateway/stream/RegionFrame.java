package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.BitSet;
import org.jspecify.annotations.Nullable;

/**
 * One committed tick of a region, or the part of it that a gateway has asked for. It is immutable, and gives the version of any slot
 * that it covers in constant time, so the retained frames are the history of every entity. A slot is an entity's index in its region.
 *
 * <pre>
 * u64 frameNumber, u32 blockCount, u32 wordCount, u32 departureCount
 * for each block of 64 slots: u64 mask of the changed slots, u32 count of the changed slots before the block
 * for each changed slot, in order: u32 {@link Step}
 * for each entity that leaves the region: u64 entityId, u32 slot
 * {@link VersionRecord}s
 * </pre>
 */
public final class RegionFrame {
    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.LITTLE_ENDIAN);
    private static final int HEADER_BYTES = 20;
    private static final int BLOCK_BYTES = 12;
    private static final int DEPARTURE_BYTES = 12;

    public final int regionId;
    public final long layoutId;
    public final long frameNumber;

    /** When the frame was committed, on the clock of the process that holds this object. */
    public final long publishTimeNs;

    /** Whether the frame came straight from its commit. Otherwise {@link #publishTimeNs} can be far too late. */
    public final boolean live;

    public final int blockCount;
    public final int wordCount;

    final byte[] bytes;
    final int departureCount;

    /** It is null if the frame is whole. */
    private final @Nullable BitSet coveredSlots;

    private final int wordsOffset;

    public RegionFrame(
            int regionId,
            long layoutId,
            long publishTimeNs,
            boolean live,
            @Nullable BitSet coveredSlots,
            byte[] bytes) {
        this.coveredSlots = coveredSlots;
        this.live = live;
        this.regionId = regionId;
        this.layoutId = layoutId;
        this.publishTimeNs = publishTimeNs;
        this.bytes = bytes;
        frameNumber = ByteReader.getLong(bytes, 0);
        blockCount = getInt(8);
        wordCount = getInt(12);
        departureCount = getInt(16);
        wordsOffset = getHeaderBytes(blockCount);
    }

    static void writeDeparture(ByteWriter departures, long entityId, int slot) {
        departures.writePacked(entityId, Long.BYTES);
        departures.writePacked(slot, Integer.BYTES);
    }

    static int countDepartures(ByteWriter departures) {
        return departures.size() / DEPARTURE_BYTES;
    }

    static int getHeaderBytes(int blockCount) {
        return HEADER_BYTES + blockCount * BLOCK_BYTES;
    }

    /** Writes what precedes the words. {@code masks} has the changed slots. */
    static void writeHeader(ByteWriter writer, long frameNumber, int departureCount, long[] masks) {
        writer.writePacked(frameNumber, Long.BYTES);
        writer.writePacked(masks.length, Integer.BYTES);
        writer.writePacked(countSlots(masks), Integer.BYTES);
        writer.writePacked(departureCount, Integer.BYTES);
        int precedingCount = 0;
        for (long mask : masks) {
            writer.writePacked(mask, Long.BYTES);
            writer.writePacked(precedingCount, Integer.BYTES);
            precedingCount += Long.bitCount(mask);
        }
    }

    /** Writes what follows the header. */
    static void writeVersions(
            ByteWriter writer, long[] masks, int[] wordsBySlot, ByteWriter departures, ByteWriter records) {
        writer.reserve(countSlots(masks) * Integer.BYTES);
        byte[] output = writer.array();
        int offset = writer.size();
        for (int block = 0; block < masks.length; block++) {
            for (long mask = masks[block]; mask != 0; mask &= mask - 1) {
                INTS.set(output, offset, wordsBySlot[block * Long.SIZE + Long.numberOfTrailingZeros(mask)]);
                offset += Integer.BYTES;
            }
        }
        writer.setSize(offset);
        writer.writeRaw(departures.array(), 0, departures.size());
        writer.writeRaw(records.array(), 0, records.size());
    }

    public long getMask(int block) {
        return ByteReader.getLong(bytes, HEADER_BYTES + block * BLOCK_BYTES);
    }

    public int getWord(int wordIndex) {
        return getInt(wordsOffset + wordIndex * Integer.BYTES);
    }

    /** Returns the index of the slot's word, or -1 if the slot has no version in this frame. */
    public int findWordIndex(int slot) {
        int block = slot / Long.SIZE;
        long mask = block < blockCount ? getMask(block) : 0;
        long bit = 1L << slot;
        return (mask & bit) == 0
                ? -1
                : getInt(HEADER_BYTES + block * BLOCK_BYTES + Long.BYTES) + Long.bitCount(mask & (bit - 1));
    }

    public boolean isWhole() {
        return coveredSlots == null;
    }

    /** Returns whether the frame tells if the slot has a version. A frame that is not whole does not cover a negative slot. */
    public boolean coversSlot(int slot) {
        return coveredSlots == null || (slot >= 0 && coveredSlots.get(slot));
    }

    /** Returns the slot of an entity that leaves the region in this frame, or -1 if the frame does not cover it. */
    public int findDepartureSlot(long entityId) {
        for (int index = 0; index < departureCount; index++) {
            if (getDepartedId(index) == entityId) {
                return getDepartureSlot(index);
            }
        }
        if (isWhole()) {
            throw new IllegalStateException("frameNumber=%d of regionId=%d has no departure of entityId=%d"
                    .formatted(frameNumber, regionId, entityId));
        }
        return -1;
    }

    long getDepartedId(int index) {
        return ByteReader.getLong(bytes, getDepartureOffset(index));
    }

    int getDepartureSlot(int index) {
        return getInt(getDepartureOffset(index) + Long.BYTES);
    }

    /** Decodes the version of a slot that has a record. */
    VersionRecord readRecord(int slot) {
        var record = new VersionRecord();
        record.read(this, slot, getWord(findWordIndex(slot)));
        return record;
    }

    int getRecordOffset(int word) {
        return getDepartureOffset(departureCount) + (word >>> 2);
    }

    void wrapRecord(ByteReader reader, int word) {
        int offset = getRecordOffset(word);
        reader.wrap(bytes, offset, bytes.length - offset);
    }

    private static int countSlots(long[] masks) {
        int count = 0;
        for (long mask : masks) {
            count += Long.bitCount(mask);
        }
        return count;
    }

    private int getDepartureOffset(int index) {
        return wordsOffset + wordCount * Integer.BYTES + index * DEPARTURE_BYTES;
    }

    private int getInt(int offset) {
        return (int) INTS.get(bytes, offset);
    }
}
