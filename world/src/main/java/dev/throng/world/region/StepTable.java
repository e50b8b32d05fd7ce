package dev.throng.world.region;

import static dev.throng.world.shard.PackedSteps.COUNT_BITS;
import static dev.throng.world.shard.PackedSteps.MAX_STEPS_PER_ROW;
import static dev.throng.world.shard.PackedSteps.ROWS_PER_BLOCK;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Input;
import dev.throng.world.entity.EntityRow;
import dev.throng.world.entity.Movements;
import dev.throng.world.shard.PackedSteps;
import java.util.Arrays;

/** Collects the {@link PackedSteps} of a leader's next entry by row. It is valid until the state changes. */
final class StepTable {
    /** A row has the sum of its steps' costs, and the steps. */
    private static final int CELLS_PER_ROW = 1 + MAX_STEPS_PER_ROW;

    private final ByteWriter writer = new ByteWriter();
    private long[] countsByBlock = new long[0];
    private int[] cells = new int[0];

    /** Adds an input without an action if the next entry would apply it, and returns whether it did. */
    boolean tryAddStep(EntityRow avatar, long sequence, Input input) {
        int count = countSteps(avatar);
        int cost = Movements.computeCost(input) + getCost(avatar);
        if (count == MAX_STEPS_PER_ROW
                || sequence != avatar.lastInputSequence() + count + 1
                || cost > Movements.getBudget(avatar)) {
            return false;
        }
        int rowIndex = avatar.getRowIndex();
        int blockIndex = rowIndex / ROWS_PER_BLOCK;
        if (blockIndex >= countsByBlock.length) {
            countsByBlock = Arrays.copyOf(countsByBlock, blockIndex + blockIndex / 2 + 1);
            cells = Arrays.copyOf(cells, countsByBlock.length * ROWS_PER_BLOCK * CELLS_PER_ROW);
        }
        countsByBlock[blockIndex] += 1L << rowIndex % ROWS_PER_BLOCK * COUNT_BITS;
        cells[rowIndex * CELLS_PER_ROW] = cost;
        cells[rowIndex * CELLS_PER_ROW + 1 + count] = PackedSteps.encodeStep(input);
        return true;
    }

    int countSteps(EntityRow avatar) {
        int rowIndex = avatar.getRowIndex();
        int blockIndex = rowIndex / ROWS_PER_BLOCK;
        return blockIndex < countsByBlock.length ? getCount(countsByBlock[blockIndex], rowIndex % ROWS_PER_BLOCK) : 0;
    }

    /** Returns the movement budget that the avatar's steps use. */
    int getCost(EntityRow avatar) {
        return countSteps(avatar) == 0 ? 0 : cells[avatar.getRowIndex() * CELLS_PER_ROW];
    }

    byte[] encodeSteps() {
        writer.clear();
        for (int blockIndex = 0, previousIndex = 0; blockIndex < countsByBlock.length; blockIndex++) {
            if (countsByBlock[blockIndex] != 0) {
                PackedSteps.writeBlockHeader(writer, blockIndex - previousIndex, countsByBlock[blockIndex]);
                writeSteps(blockIndex);
                previousIndex = blockIndex;
            }
        }
        return writer.toByteArray();
    }

    void clear() {
        Arrays.fill(countsByBlock, 0);
    }

    private void writeSteps(int blockIndex) {
        for (int indexInBlock = 0; indexInBlock < ROWS_PER_BLOCK; indexInBlock++) {
            int offset = (blockIndex * ROWS_PER_BLOCK + indexInBlock) * CELLS_PER_ROW + 1;
            int count = getCount(countsByBlock[blockIndex], indexInBlock);
            for (int index = 0; index < count; index++) {
                writer.writePacked(cells[offset + index], Integer.BYTES);
            }
        }
    }

    private static int getCount(long counts, int indexInBlock) {
        return (int) (counts >>> indexInBlock * COUNT_BITS) & MAX_STEPS_PER_ROW;
    }
}
