package dev.throng.protocol.node;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;

/** The points with {@code minX <= x < maxX} and {@code minY <= y < maxY}, in centimetres. */
public record Rectangle(int minX, int minY, int maxX, int maxY) {
    public static final Rectangle WORLD = new Rectangle(0, 0, Limits.WORLD_SIZE + 1, Limits.WORLD_SIZE + 1);

    public static final Rectangle EMPTY = new Rectangle(0, 0, 0, 0);

    /** Returns the rectangle that contains only this point. */
    public static Rectangle ofPoint(int x, int y) {
        return new Rectangle(x, y, x + 1, y + 1);
    }

    public boolean contains(int x, int y) {
        return x >= minX && x < maxX && y >= minY && y < maxY;
    }

    public boolean contains(Rectangle other) {
        return union(other).equals(this);
    }

    public boolean isEmpty() {
        return minX >= maxX || minY >= maxY;
    }

    public boolean intersects(Rectangle other) {
        return minX < other.maxX && other.minX < maxX && minY < other.maxY && other.minY < maxY;
    }

    /** Returns whether the point lies within {@code distance} of this rectangle. */
    public boolean isWithin(int x, int y, int distance) {
        return Position.isWithin(
                Math.max(0, Math.max(minX - x, x - maxX)), Math.max(0, Math.max(minY - y, y - maxY)), distance);
    }

    public Rectangle expand(int margin) {
        return new Rectangle(minX - margin, minY - margin, maxX + margin, maxY + margin);
    }

    /** Returns the smallest rectangle that contains both. */
    public Rectangle union(Rectangle other) {
        return new Rectangle(
                Math.min(minX, other.minX),
                Math.min(minY, other.minY),
                Math.max(maxX, other.maxX),
                Math.max(maxY, other.maxY));
    }

    /** Returns the size of the intersection, in square centimetres. */
    public long measureOverlap(Rectangle other) {
        return intersects(other)
                ? (long) (Math.min(maxX, other.maxX) - Math.max(minX, other.minX))
                        * (Math.min(maxY, other.maxY) - Math.max(minY, other.minY))
                : 0;
    }
}
