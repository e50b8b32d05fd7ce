package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityRows;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import java.util.stream.IntStream;

/**
 * Copies the usual entries of an {@code UPDATE} from the mirror's rows into a frame. It first encodes a whole list, and defers the
 * entries that need more than one load. The caller prefetches those together, and writes each after {@link #writeUntilDeferred}.
 */
final class EntryWriter {
    /** A field's low bits are its length, so a shift by the field makes room for it. */
    private static final int[] GAP_FIELDS = IntStream.rangeClosed(0, ViewFormat.SNAPSHOT)
            .map(EntryWriter::createGapField)
            .toArray();

    /** The handles of the deferred entries, in order. */
    int[] deferredHandles = new int[0];

    int deferredCount;

    private final BitWriter bits;
    private long[] fields = new long[0];
    private int[] deferredIndexes = new int[0];
    private int fieldCount;
    private int nextFieldIndex;
    private int writtenDeferredCount;

    EntryWriter(BitWriter bits) {
        this.bits = bits;
    }

    /** Encodes the entries after the own avatar's that are live and lack at most one predicted step, and counts them as sent. */
    void encodeSteps(long[] rows, FirstTierList list) {
        long[] output = beginList(list, 1);
        long[] entries = list.entries;
        int size = list.size;
        // In this short loop the cache misses overlap.
        for (int index = 1; index < size; index++) {
            output[index] = EntityRows.getHead(rows, EntryList.decodeHandle(entries[index]));
        }
        for (int index = 1; index < size; index++) {
            long entry = entries[index];
            long head = output[index];
            int gap = EntityRows.getHeadGap(head, EntryList.decodeVersion(entry));
            if (gap == 1 && EntityRows.hasStep(head) && (entry & FirstTierList.PREDICTED) != 0) {
                output[index] = BitWriter.createField(EntityRows.getStepCode(head), PoseCode.STEP.getLength(head));
                entries[index] = entry + EntryList.ONE_VERSION;
            } else if (gap == 0 && EntityRows.isLive(head)) {
                output[index] = BitWriter.createField(ViewFormat.UNCHANGED, PoseCode.HEADER_BITS);
            } else {
                deferEntry(index, entry);
            }
        }
    }

    /** Like {@link #encodeSteps}, for the second-tier entries that are unchanged or within a sample's range. */
    void encodeSamples(long[] rows, EntryList list) {
        long[] output = beginList(list, 0);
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
                deferEntry(index, entry);
            }
        }
    }

    void deferAllEntries(EntryList list) {
        beginList(list, 0);
        for (int index = 0; index < list.size; index++) {
            deferEntry(index, list.entries[index]);
        }
    }

    /** Writes the encoded entries before the next deferred one, and returns its index, or -1 at the end of the list. */
    int writeUntilDeferred() {
        int endIndex = writtenDeferredCount < deferredCount ? deferredIndexes[writtenDeferredCount++] : fieldCount;
        bits.writeFields(fields, nextFieldIndex, endIndex);
        nextFieldIndex = endIndex + 1;
        return endIndex < fieldCount ? endIndex : -1;
    }

    /** Starts a first-tier entry of {@code count} versions, at least one. */
    void writeVersionCount(int count) {
        if (count > 1) {
            writeHeader(ViewFormat.RUN);
            bits.writeNumber(count);
        }
    }

    void writeHeader(int header) {
        bits.writeBits(header, PoseCode.HEADER_BITS);
    }

    void writeStep(long code) {
        bits.writeBits(code, PoseCode.STEP.getLength(code));
    }

    void writeGap(int gap) {
        bits.writeBits(GAP_FIELDS[gap] >> Byte.SIZE, (byte) GAP_FIELDS[gap]);
    }

    private long[] beginList(EntryList list, int firstIndex) {
        if (fields.length < list.size) {
            fields = new long[2 * list.size];
            deferredIndexes = new int[fields.length];
            deferredHandles = new int[fields.length];
        }
        fieldCount = list.size;
        nextFieldIndex = firstIndex;
        deferredCount = 0;
        writtenDeferredCount = 0;
        return fields;
    }

    private void deferEntry(int index, long entry) {
        deferredIndexes[deferredCount] = index;
        deferredHandles[deferredCount++] = EntryList.decodeHandle(entry);
    }

    private static int createGapField(int gap) {
        return (int)
                (gap == ViewFormat.DEFAULT_GAP
                        ? BitWriter.createField(1, 1)
                        : BitWriter.createField((long) gap << 1, 1 + ViewFormat.GAP_BITS));
    }
}
