package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import org.agrona.collections.Int2IntHashMap;
import org.agrona.collections.IntIntConsumer;

/** The number of avatars in each square of the crowd's density grid. The encoding is a list of varint square and varint count. */
public final class CrowdCounts {
    /** The side of a square. The grid's origin is the world's. */
    public static final int SQUARE_SIZE = 5_000;

    private final Int2IntHashMap countsBySquare;

    public CrowdCounts() {
        countsBySquare = new Int2IntHashMap(0);
    }

    public CrowdCounts(CrowdCounts other) {
        countsBySquare = new Int2IntHashMap(other.countsBySquare);
    }

    public static int getSquare(int column, int row) {
        return (row << 16) + column;
    }

    /** Returns the square of a {@link PackedPosition}. */
    public static int findSquare(long position) {
        return getSquare(PackedPosition.getX(position) / SQUARE_SIZE, PackedPosition.getY(position) / SQUARE_SIZE);
    }

    /** Passes each square and its count to {@code consumer}. */
    public static void decode(byte[] bytes, IntIntConsumer consumer) {
        var reader = new ByteReader(bytes);
        while (reader.hasRemaining()) {
            consumer.accept(reader.readBounded(Integer.MAX_VALUE), reader.readBounded(Integer.MAX_VALUE));
        }
    }

    /** Returns 0 for a square outside the world. */
    public int getCount(int square) {
        return countsBySquare.get(square);
    }

    public void addCount(int square, int difference) {
        int count = getCount(square) + difference;
        if (count == 0) {
            countsBySquare.remove(square);
        } else {
            countsBySquare.put(square, count);
        }
    }

    public void subtractAll(CrowdCounts other) {
        other.countsBySquare.forEachInt((square, count) -> addCount(square, -count));
    }

    void writeCount(ByteWriter writer, int square) {
        writer.writeVarint(square);
        writer.writeVarint(getCount(square));
    }

    byte[] encode() {
        var writer = new ByteWriter();
        countsBySquare.forEachInt((square, _) -> writeCount(writer, square));
        return writer.toByteArray();
    }
}
