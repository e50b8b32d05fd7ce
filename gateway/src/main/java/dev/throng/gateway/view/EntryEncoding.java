package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityRows;
import dev.throng.gateway.mirror.StepCodes;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;

/** Copies the usual entries of an {@code UPDATE} from the mirror's rows into a frame. */
final class EntryEncoding {
    private EntryEncoding() {}

    /** Writes the first-tier entry at {@code index} if the entity is live and its row has all the steps that the client lacks. */
    static boolean tryWriteSteps(BitWriter bits, long[] rows, FirstTierList list, int index) {
        long head = EntityRows.getHead(rows, list.handles[index]);
        int gap = EntityRows.getHeadGap(head, list.sentVersions[index]);
        if (gap == 0 && EntityRows.isLive(head)) {
            writeHeader(bits, ViewFormat.UNCHANGED);
            return true;
        }
        if (!EntityRows.hasStep(head)) {
            return false;
        }
        if (!list.hasFlag(index, FirstTierList.PREDICTED)) {
            return gap == 1 && tryWriteFirstStep(bits, rows, list, index);
        }
        if (gap != 1 && !tryWriteEarlierSteps(bits, rows, list, index, gap)) {
            return false;
        }
        list.sentVersions[index] += gap;
        writeStep(bits, EntityRows.getStepCode(head));
        return true;
    }

    /**
     * Writes the second-tier entries from {@code fromIndex} on that are unchanged or within a sample's range.
     *
     * @return the index of the first other entry, or the list's size
     */
    static int writeSamples(BitWriter bits, long[] rows, EntryList list, int fromIndex) {
        int[] handles = list.handles;
        int[] sentVersions = list.sentVersions;
        int index = fromIndex;
        for (int size = list.size; index < size; index++) {
            long sample = EntityRows.getSample(rows, handles[index]);
            int gap = EntityRows.getSampleGap(sample, sentVersions[index]);
            if (gap == 0) {
                writeGap(bits, 0);
            } else if (gap <= EntityRows.getMaxSampleGap(sample)) {
                sentVersions[index] += gap;
                long code = EntityRows.getSampleCode(sample);
                int prefix = gap == ViewFormat.DEFAULT_GAP ? 1 : gap << 1;
                int prefixLength = ViewFormat.getGapLength(prefix);
                bits.writeBits(code << prefixLength | prefix, prefixLength + PoseCode.SAMPLE.getLength(code));
            } else {
                break;
            }
        }
        return index;
    }

    static void writeHeader(BitWriter bits, int header) {
        bits.writeBits(header, PoseCode.HEADER_BITS);
    }

    static void writeRunHeader(BitWriter bits, int versionCount) {
        writeHeader(bits, ViewFormat.RUN);
        bits.writeNumber(versionCount);
    }

    static void writeStep(BitWriter bits, long code) {
        bits.writeBits(code, PoseCode.STEP.getLength(code));
    }

    static void writeGap(BitWriter bits, int gap) {
        bits.writeBits((long) gap << 1, 1 + ViewFormat.GAP_BITS);
    }

    private static boolean tryWriteFirstStep(BitWriter bits, long[] rows, FirstTierList list, int index) {
        long latestStep = EntityRows.getLatestStep(rows, list.handles[index]);
        if (!EntityRows.isStepTo(latestStep, list.sentVersions[index] + 1)) {
            return false;
        }
        list.sentVersions[index]++;
        list.setFlag(index, FirstTierList.PREDICTED, true);
        writeStep(bits, StepCodes.encodeUnpredicted((int) latestStep));
        return true;
    }

    /** Writes a run of {@code gap} versions without its last one. */
    private static boolean tryWriteEarlierSteps(BitWriter bits, long[] rows, FirstTierList list, int index, int gap) {
        if (gap > EntityRows.HEAD_COUNT) {
            return false;
        }
        int sentVersion = list.sentVersions[index];
        long oldest = EntityRows.getEarlierHead(rows, list.handles[index], gap - 1);
        long previous = EntityRows.getEarlierHead(rows, list.handles[index], 1);
        if (!hasStepAt(oldest, sentVersion, 1) || !hasStepAt(previous, sentVersion, gap - 1)) {
            return false;
        }
        writeRunHeader(bits, gap);
        if (gap > 2) {
            writeStep(bits, EntityRows.getStepCode(oldest));
        }
        writeStep(bits, EntityRows.getStepCode(previous));
        return true;
    }

    private static boolean hasStepAt(long head, int sentVersion, int gap) {
        return EntityRows.hasStep(head) && EntityRows.getHeadGap(head, sentVersion) == gap;
    }
}
