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
    static final int DEPARTURE_BYTES = 12;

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

    /** Returns a frame with the versions of the slots in {@code masks}. */
    static byte[] encodeFrame(
            long frameNumber, long[] masks, int[] wordsBySlot, ByteWriter departures, ByteWriter records) {
        int offset = getHeaderBytes(masks.length);
        var frame = new byte[offset + countSlots(masks) * Integer.BYTES + departures.size() + records.size()];
        putHeader(frame, frameNumber, countDepartures(departures), masks);
        for (int block = 0; block < masks.length; block++) {
            for (long mask = masks[block]; mask != 0; mask &= mask - 1) {
                putInt(frame, offset, wordsBySlot[block * Long.SIZE + Long.numberOfTrailingZeros(mask)]);
                offset += Integer.BYTES;
            }
        }
        System.arraycopy(departures.array(), 0, frame, offset, departures.size());
        System.arraycopy(records.array(), 0, frame, offset + departures.size(), records.size());
        return frame;
    }

    /** Stores what precedes the words. {@code masks} has the changed slots. */
    static void putHeader(byte[] frame, long frameNumber, int departureCount, long[] masks) {
        int wordCount = 0;
        for (int block = 0; block < masks.length; block++) {
            ByteWriter.putLong(frame, getHeaderBytes(block), masks[block]);
            putInt(frame, getHeaderBytes(block) + Long.BYTES, wordCount);
            wordCount += Long.bitCount(masks[block]);
        }
        ByteWriter.putLong(frame, 0, frameNumber);
        putInt(frame, 8, masks.length);
        putInt(frame, 12, wordCount);
        putInt(frame, 16, departureCount);
    }

    static void putInt(byte[] array, int offset, int value) {
        INTS.set(array, offset, value);
    }

    static int getInt(byte[] array, int offset) {
        return (int) INTS.get(array, offset);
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
        return (mask & bit) == 0 ? -1 : countWordsBefore(block) + Long.bitCount(mask & (bit - 1));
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

    int countWordsBefore(int block) {
        return getInt(HEADER_BYTES + block * BLOCK_BYTES + Long.BYTES);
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
        return getInt(bytes, offset);
    }
}
