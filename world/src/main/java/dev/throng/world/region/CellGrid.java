package dev.throng.world.region;

import java.util.stream.IntStream;

/** Numbers the square cells of 2^{@code bits} centimetres. {@code bits} is at least 13. */
public record CellGrid(int bits) {
    private static final int ROW_LENGTH = 1 << 10;

    public int getCell(int x, int y) {
        return (y >> bits) * ROW_LENGTH + (x >> bits);
    }

    /** Returns {@code cell} and the eight cells around it. */
    public IntStream listNeighbourhood(int cell) {
        return IntStream.range(0, 9).map(index -> cell + (index / 3 - 1) * ROW_LENGTH + index % 3 - 1);
    }
}
