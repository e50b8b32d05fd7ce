package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Input;

/**
 * Reads the inputs of a log entry that have no action, and that its leader has matched with the state before the entry. Each names only a
 * row of that state, and is the next input of that row's avatar and session.
 *
 * <pre>
 * for each block of 32 rows that has a step:
 *   varint distance from the previous block, u64 with each row's number of steps in two bits,
 *   for each step, in the order of rows: u8 dx, dy, dz and heading
 * </pre>
 */
public final class PackedSteps {
    public static final int ROWS_PER_BLOCK = 32;
    public static final int MAX_STEPS_PER_ROW = 3;
    public static final int COUNT_BITS = 2;

    private final ByteReader reader;
    private int blockIndex;

    /** The counts of the block's steps that have not been read. */
    private long remainingCounts;

    private int rowIndex;

    public PackedSteps(byte[] bytes) {
        reader = new ByteReader(bytes);
    }

    /** Returns the step of {@code input}, without its action. */
    public static int encodeStep(Input input) {
        return input.dx() & 0xFF | (input.dy() & 0xFF) << 8 | (input.dz() & 0xFF) << 16 | input.heading() << 24;
    }

    public static Input decodeStep(int step) {
        return new Input(getDx(step), getDy(step), getDz(step), getHeading(step), null);
    }

    public static int getDx(int step) {
        return (byte) step;
    }

    public static int getDy(int step) {
        return (byte) (step >> 8);
    }

    public static int getDz(int step) {
        return (byte) (step >> 16);
    }

    public static int getHeading(int step) {
        return step >>> 24;
    }

    /** Writes what precedes a block's steps. */
    public static void writeBlockHeader(ByteWriter writer, int blockDistance, long counts) {
        writer.writeVarint(blockDistance);
        writer.writePacked(counts, Long.BYTES);
    }

    public boolean hasNextStep() {
        return reader.hasRemaining();
    }

    /** Returns the next step. {@link #getRowIndex} then returns its row. */
    public int readStep() {
        if (remainingCounts == 0) {
            readBlockHeader();
        }
        int indexInBlock = Long.numberOfTrailingZeros(remainingCounts) / COUNT_BITS;
        remainingCounts -= 1L << indexInBlock * COUNT_BITS;
        rowIndex = blockIndex * ROWS_PER_BLOCK + indexInBlock;
        return (int) reader.readPacked(Integer.BYTES);
    }

    public int getRowIndex() {
        return rowIndex;
    }

    private void readBlockHeader() {
        blockIndex += reader.readBounded(Integer.MAX_VALUE);
        remainingCounts = reader.readPacked(Integer.BYTES) | reader.readPacked(Integer.BYTES) << Integer.SIZE;
    }
}
