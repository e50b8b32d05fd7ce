package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityRows;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.HeadHistory;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import java.util.stream.IntStream;

/**
 * Copies the usual entries of an {@code UPDATE} from the mirror's rows into a frame. It first encodes a whole list, and defers the
 * other entries. The caller writes each of those after {@link #writeUntilDeferred}.
 */
final class EntryWriter {
    /** A field's low bits are its length, so a shift by the field makes room for it. */
    private static final int[] GAP_FIELDS = IntStream.rangeClosed(0, ViewFormat.SNAPSHOT)
            .map(EntryWriter::createGapField)
            .toArray();

    /** A run of this many versions is no catch-up, and is sent whatever the size of the frame. */
    private static final int SHORT_RUN_LENGTH = 3;

    /** The handles of the deferred entries, in order. */
    int[] deferredHandles = new int[0];

    int deferredCount;

    private final EntityTable table;
    private final BitWriter bits;
    private long[] heads = new long[0];
    private long[] fields = new long[0];

    // For each deferred entry, its index in the list and the number of fields before it.
    private int[] deferredIndexes = new int[0];
    private int[] deferredOffsets = new int[0];

    private int fieldCount;
    private int writtenFieldCount;
    private int writtenDeferredCount;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    EntryWriter(EntityTable table, BitWriter bits) {
        this.table = table;
        this.bits = bits;
    }

    static int getMaxRunLength(int remainingBytes) {
        return remainingBytes > 0 ? HeadHistory.HEAD_COUNT : SHORT_RUN_LENGTH;
    }

    /** Loads each entry's next {@code gap} heads into the cache. */
    void prefetchEarlierHeads(EntryList list, int gap) {
        long[] history = table.getHeadHistory();
        long checksum = 0;
        for (int index = 0; index < list.size; index++) {
            int handle = list.getHandle(index);
            int version = list.getSentVersion(index);
            checksum += HeadHistory.getHead(history, handle, version + 1)
                    + HeadHistory.getHead(history, handle, version + gap);
        }
        prefetchChecksum = checksum;
    }

    /** Encodes the entries after the own avatar's that are live and lack only predicted steps, and counts them as sent. */
    void encodeSteps(FirstTierList list, int maxRunBytes) {
        long[] output = beginList(list);
        long[] latestHeads = loadHeads(list);
        long[] entries = list.entries;
        int remainingBytes = maxRunBytes;
        int count = 0;
        for (int index = 1, size = list.size; index < size; index++) {
            long entry = entries[index];
            long head = latestHeads[index];
            int gap = EntityRows.getHeadGap(head, EntryList.decodeVersion(entry));
            if (gap == 1 && EntityRows.hasStep(head) && (entry & FirstTierList.PREDICTED) != 0) {
                output[count++] = createStepField(head);
                entries[index] = entry + EntryList.ONE_VERSION;
            } else if (gap == 0 && EntityRows.isLive(head)) {
                output[count++] = BitWriter.createField(ViewFormat.UNCHANGED, PoseCode.HEADER_BITS);
            } else {
                boolean run = gap > 1 && gap <= getMaxRunLength(remainingBytes) && EntityRows.hasStep(head);
                int runBytes = run ? encodeRun(entry, gap, count) : 0;
                if (runBytes > 0) {
                    remainingBytes -= runBytes;
                    count += 1 + gap;
                    entries[index] = entry + gap * EntryList.ONE_VERSION;
                } else {
                    deferEntry(index, entry, count);
                }
            }
        }
        fieldCount = count;
    }

    /** Like {@link #encodeSteps}, for the second-tier entries that are unchanged or within a sample's range. */
    void encodeSamples(EntryList list) {
        long[] rows = table.getRows();
        long[] output = beginList(list);
        long[] entries = list.entries;
        int size = list.size;
        for (int index = 0; index < size; index++) {
            output[index] = EntityRows.getSample(rows, EntryList.decodeHandle(entries[index]));
        }
        for (int index = 0; index < size; index++) {
            long entry = entries[index];
            long sample = output[index];
            int gap = EntityRows.getSampleGap(sample, EntryList.decodeVersion(entry));
            if (gap > 0 && gap <= ViewFormat.MAX_GAP && gap <= EntityRows.getStepCount(sample)) {
                int gapField = GAP_FIELDS[gap];
                output[index] = gapField
                        + BitWriter.createField(
                                EntityRows.getSampleCode(sample) << gapField, PoseCode.SAMPLE.getLength(sample));
                entries[index] = entry + gap * EntryList.ONE_VERSION;
            } else if (gap == 0) {
                output[index] = GAP_FIELDS[0];
            } else {
                output[index] = BitWriter.createField(0, 0);
                deferEntry(index, entry, index);
            }
        }
        fieldCount = size;
    }

    void deferAllEntries(EntryList list) {
        beginList(list);
        for (int index = 0; index < list.size; index++) {
            deferEntry(index, list.entries[index], 0);
        }
    }

    /** Writes the encoded entries before the next deferred one, and returns its index, or -1 at the end of the list. */
    int writeUntilDeferred() {
        boolean atEnd = writtenDeferredCount == deferredCount;
        int endOffset = atEnd ? fieldCount : deferredOffsets[writtenDeferredCount];
        bits.writeFields(fields, writtenFieldCount, endOffset);
        writtenFieldCount = endOffset;
        return atEnd ? -1 : deferredIndexes[writtenDeferredCount++];
    }

    /** Starts a first-tier entry of {@code count} versions, at least one. */
    void writeVersionCount(int count) {
        if (count > 1) {
            writeField(createRunField(count));
        }
    }

    void writeHeader(int header) {
        bits.writeBits(header, PoseCode.HEADER_BITS);
    }

    void writeStep(long code) {
        bits.writeBits(code, PoseCode.STEP.getLength(code));
    }

    void writeGap(int gap) {
        writeField(GAP_FIELDS[gap]);
    }

    private void writeField(long field) {
        bits.writeBits(field >>> Byte.SIZE, (byte) field);
    }

    /** In this short loop the cache misses overlap. */
    private long[] loadHeads(EntryList list) {
        long[] rows = table.getRows();
        long[] entries = list.entries;
        long[] output = heads;
        for (int index = 1, size = list.size; index < size; index++) {
            output[index] = EntityRows.getHead(rows, EntryList.decodeHandle(entries[index]));
        }
        return output;
    }

    /** Stores the fields of {@code gap} predicted steps from {@code offset} on, and returns their bytes, or 0 for any other versions. */
    private int encodeRun(long entry, int gap, int offset) {
        long[] history = table.getHeadHistory();
        long[] output = fields;
        output[offset] = createRunField(gap);
        int bitCount = (byte) output[offset];
        for (int count = 1; count <= gap; count++) {
            int version = EntryList.decodeVersion(entry) + count;
            long head = HeadHistory.getHead(history, EntryList.decodeHandle(entry), version);
            if (!EntityRows.hasStep(head) || EntityRows.getHeadGap(head, version) != 0) {
                return 0;
            }
            output[offset + count] = createStepField(head);
            bitCount += PoseCode.STEP.getLength(head);
        }
        return (entry & FirstTierList.PREDICTED) == 0 ? 0 : bitCount / Byte.SIZE;
    }

    private long[] beginList(EntryList list) {
        if (heads.length < list.size) {
            heads = new long[2 * list.size];
            fields = new long[heads.length * (1 + HeadHistory.HEAD_COUNT)];
            deferredIndexes = new int[heads.length];
            deferredOffsets = new int[heads.length];
            deferredHandles = new int[heads.length];
        }
        fieldCount = 0;
        writtenFieldCount = 0;
        deferredCount = 0;
        writtenDeferredCount = 0;
        return fields;
    }

    private void deferEntry(int index, long entry, int offset) {
        deferredOffsets[deferredCount] = offset;
        deferredIndexes[deferredCount] = index;
        deferredHandles[deferredCount++] = EntryList.decodeHandle(entry);
    }

    private static long createStepField(long head) {
        return BitWriter.createField(EntityRows.getStepCode(head), PoseCode.STEP.getLength(head));
    }

    private static long createRunField(int count) {
        return BitWriter.createField(
                BitWriter.encodeNumber(count) << PoseCode.HEADER_BITS | ViewFormat.RUN,
                PoseCode.HEADER_BITS + BitWriter.getNumberLength(count));
    }

    private static int createGapField(int gap) {
        return (int)
                (gap == ViewFormat.DEFAULT_GAP
                        ? BitWriter.createField(1, 1)
                        : BitWriter.createField((long) gap << 1, 1 + ViewFormat.GAP_BITS));
    }
}
