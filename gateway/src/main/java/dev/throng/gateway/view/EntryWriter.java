package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityRows;
import dev.throng.gateway.mirror.StepCodes;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;

/**
 * Copies the usual entries of an {@code UPDATE} from the mirror's rows into a frame. It collects their bit fields before it writes
 * them, so that no write waits for a row's cache miss.
 */
final class EntryWriter {
    private static final int GAP_LENGTH = 1 + ViewFormat.GAP_BITS;

    private final BitWriter bits;
    private long[] fields = new long[0];

    EntryWriter(BitWriter bits) {
        this.bits = bits;
    }

    /**
     * Writes the first-tier entries from {@code fromIndex} on that are live, and whose row has all the steps that the client lacks.
     *
     * @return the index of the first other entry, or the list's size
     */
    int writeSteps(long[] rows, FirstTierList list, int fromIndex) {
        int size = list.size;
        long[] output = reserveFields(size * (1 + EntityRows.HEAD_COUNT));
        int[] handles = list.handles;
        int[] sentVersions = list.sentVersions;
        int count = 0;
        int index = fromIndex;
        for (; index < size; index++) {
            long head = EntityRows.getHead(rows, handles[index]);
            int gap = EntityRows.getHeadGap(head, sentVersions[index]);
            if (gap == 1 && EntityRows.hasStep(head) && list.hasFlag(index, FirstTierList.PREDICTED)) {
                output[count++] = createStepField(EntityRows.getStepCode(head));
            } else if (gap == 0 && EntityRows.isLive(head)) {
                output[count++] = BitWriter.createField(ViewFormat.UNCHANGED, PoseCode.HEADER_BITS);
            } else if (gap == 1 && EntityRows.hasStep(head) && tryAddFirstStep(rows, list, index, count)) {
                count++;
            } else if (gap > 1 && gap <= EntityRows.HEAD_COUNT && tryAddRun(rows, list, index, gap, count)) {
                count += 1 + gap;
            } else {
                break;
            }
            sentVersions[index] += gap;
        }
        bits.writeFields(output, count);
        return index;
    }

    /** Like {@link #writeSteps}, for the second-tier entries that are unchanged or within a sample's range. */
    int writeSamples(long[] rows, EntryList list, int fromIndex) {
        int size = list.size;
        long[] output = reserveFields(size);
        int[] handles = list.handles;
        int[] sentVersions = list.sentVersions;
        int index = fromIndex;
        for (; index < size; index++) {
            long sample = EntityRows.getSample(rows, handles[index]);
            int gap = EntityRows.getSampleGap(sample, sentVersions[index]);
            if (gap > EntityRows.getMaxSampleGap(sample)) {
                break;
            }
            sentVersions[index] += gap;
            output[index - fromIndex] = createSampleField(gap, EntityRows.getSampleCode(sample));
        }
        bits.writeFields(output, index - fromIndex);
        return index;
    }

    void writeHeader(int header) {
        bits.writeBits(header, PoseCode.HEADER_BITS);
    }

    void writeStep(long code) {
        bits.writeBits(code, PoseCode.STEP.getLength(code));
    }

    void writeGap(int gap) {
        bits.writeBits((long) gap << 1, GAP_LENGTH);
    }

    private boolean tryAddFirstStep(long[] rows, FirstTierList list, int index, int fieldIndex) {
        long latestStep = EntityRows.getLatestStep(rows, list.handles[index]);
        if (!EntityRows.isStepTo(latestStep, list.sentVersions[index] + 1)) {
            return false;
        }
        list.setFlag(index, FirstTierList.PREDICTED, true);
        fields[fieldIndex] = createStepField(StepCodes.encodeUnpredicted((int) latestStep));
        return true;
    }

    private boolean tryAddRun(long[] rows, FirstTierList list, int index, int gap, int fieldIndex) {
        for (int offset = 1; offset <= gap; offset++) {
            long head = EntityRows.getEarlierHead(rows, list.handles[index], gap - offset);
            if (!EntityRows.hasStep(head) || EntityRows.getHeadGap(head, list.sentVersions[index]) != offset) {
                return false;
            }
            fields[fieldIndex + offset] = createStepField(EntityRows.getStepCode(head));
        }
        fields[fieldIndex] = BitWriter.createField(
                BitWriter.encodeNumber(gap) << PoseCode.HEADER_BITS | ViewFormat.RUN,
                PoseCode.HEADER_BITS + BitWriter.getNumberLength(gap));
        return list.hasFlag(index, FirstTierList.PREDICTED);
    }

    private long[] reserveFields(int count) {
        if (fields.length < count) {
            fields = new long[2 * count];
        }
        return fields;
    }

    private static long createStepField(long code) {
        return BitWriter.createField(code, PoseCode.STEP.getLength(code));
    }

    private static long createSampleField(int gap, long code) {
        int length = PoseCode.SAMPLE.getLength(code);
        return switch (gap) {
            case ViewFormat.DEFAULT_GAP -> BitWriter.createField(code << 1 | 1, 1 + length);
            case 0 -> BitWriter.createField(0, GAP_LENGTH);
            default -> BitWriter.createField(code << GAP_LENGTH | (long) gap << 1, GAP_LENGTH + length);
        };
    }
}
