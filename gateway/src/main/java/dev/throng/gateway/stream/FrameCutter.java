package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/**
 * Copies the versions of some slots from a frame into one of the {@link PartialFrames}. Consecutive calls for one frame share its versions'
 * encoding, and each block in which they cover the same slots. One instance serves all regions of a thread.
 */
final class FrameCutter {
    /** A block of the indexed frame, and its latest cut. */
    private static final class Block {
        final ByteWriter bytes = new ByteWriter();
        long coveredMask;
        int wordCount;
        int recordBytes;

        void clear() {
            bytes.clear();
            coveredMask = 0;
            wordCount = 0;
            recordBytes = 0;
        }
    }

    private final ByteWriter departures = new ByteWriter();
    private final ByteWriter versions = new ByteWriter();
    private final ByteWriter output = new ByteWriter();
    private @Nullable RegionFrame indexedFrame;
    private Block[] blocks = {};

    // By word index, where a version starts in versions, and the bytes of the records before it. One more element has
    // the totals.
    private int[] versionOffsets = {};
    private int[] precedingRecordBytes = {};

    @SuppressWarnings("ReferenceEquality") // A frame is immutable.
    byte[] cutFrame(RegionFrame frame, BitSet coveredSlots) {
        if (frame != indexedFrame) {
            indexFrame(frame);
        }
        long[] coveredMasks = coveredSlots.toLongArray();
        reserveBlocks(coveredMasks.length);
        int wordCount = 0;
        int recordBytes = 0;
        for (int index = 0; index < coveredMasks.length; index++) {
            Block block = blocks[index];
            if (coveredMasks[index] != 0) {
                if (coveredMasks[index] != block.coveredMask) {
                    cutBlock(frame, index, coveredMasks[index]);
                }
                wordCount += block.wordCount;
                recordBytes += block.recordBytes;
            }
        }
        departures.clear();
        for (int index = 0; index < frame.departureCount; index++) {
            if (coveredSlots.get(frame.getDepartureSlot(index))) {
                RegionFrame.writeDeparture(departures, frame.getDepartedId(index), frame.getDepartureSlot(index));
            }
        }
        output.clear();
        PartialFrames.writeHeader(output, frame.frameNumber, wordCount, recordBytes, departures);
        for (int index = 0; index < coveredMasks.length; index++) {
            if (coveredMasks[index] != 0) {
                output.writeRaw(blocks[index].bytes.array(), 0, blocks[index].bytes.size());
            }
        }
        return output.toByteArray();
    }

    private void cutBlock(RegionFrame frame, int index, long coveredMask) {
        Block block = blocks[index];
        block.clear();
        block.coveredMask = coveredMask;
        long changedMask = index < frame.blockCount ? frame.getMask(index) : 0;
        PartialFrames.writeBlockHeader(block.bytes, changedMask, coveredMask);
        // Bit i stands for the block's word i, and each run of set bits is one copy.
        long keptWords = Long.compress(coveredMask, changedMask);
        block.wordCount = Long.bitCount(keptWords);
        while (keptWords != 0) {
            long remainingWords = keptWords & (keptWords + Long.lowestOneBit(keptWords));
            int start = frame.countWordsBefore(index) + Long.numberOfTrailingZeros(keptWords);
            int end = start + Long.bitCount(keptWords ^ remainingWords);
            block.bytes.writeRaw(versions.array(), versionOffsets[start], versionOffsets[end] - versionOffsets[start]);
            block.recordBytes += precedingRecordBytes[end] - precedingRecordBytes[start];
            keptWords = remainingWords;
        }
    }

    private void indexFrame(RegionFrame frame) {
        indexedFrame = frame;
        for (Block block : blocks) {
            block.coveredMask = 0;
        }
        if (versionOffsets.length <= frame.wordCount) {
            versionOffsets = new int[2 * frame.wordCount + 1];
            precedingRecordBytes = new int[versionOffsets.length];
        }
        int[] recordOffsets = listRecordOffsets(frame);
        versions.clear();
        int recordBytes = 0;
        for (int index = 0; index < frame.wordCount; index++) {
            int word = frame.getWord(index);
            if (Step.isRecordOffset(word)) {
                int offset = frame.getRecordOffset(word);
                int length = recordOffsets[Arrays.binarySearch(recordOffsets, offset) + 1] - offset;
                PartialFrames.writeRecord(versions, frame.bytes, offset, length);
                recordBytes += length;
            } else {
                PartialFrames.writeStep(versions, word);
            }
            versionOffsets[index + 1] = versions.size();
            precedingRecordBytes[index + 1] = recordBytes;
        }
    }

    /** Returns the records' offsets in ascending order and the frame's end, so that each record ends at the next element. */
    private static int[] listRecordOffsets(RegionFrame frame) {
        var offsets = new IntArrayList();
        for (int index = 0; index < frame.wordCount; index++) {
            if (Step.isRecordOffset(frame.getWord(index))) {
                offsets.addInt(frame.getRecordOffset(frame.getWord(index)));
            }
        }
        offsets.addInt(frame.bytes.length);
        int[] sorted = offsets.toIntArray();
        Arrays.sort(sorted);
        return sorted;
    }

    private void reserveBlocks(int count) {
        int oldCount = blocks.length;
        if (oldCount < count) {
            blocks = Arrays.copyOf(blocks, count);
            for (int index = oldCount; index < count; index++) {
                blocks[index] = new Block();
            }
        }
    }
}
