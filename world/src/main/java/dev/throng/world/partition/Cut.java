package dev.throng.world.partition;

import dev.throng.protocol.node.Rectangle;

/** An axis-aligned line: {@code x = coordinate} if {@code alongX}, otherwise {@code y = coordinate}. */
public record Cut(boolean alongX, int coordinate) {
    public Rectangle getLower(Rectangle bounds) {
        return new Rectangle(
                bounds.minX(), bounds.minY(), alongX ? coordinate : bounds.maxX(), alongX ? bounds.maxY() : coordinate);
    }

    public Rectangle getUpper(Rectangle bounds) {
        return new Rectangle(
                alongX ? coordinate : bounds.minX(), alongX ? bounds.minY() : coordinate, bounds.maxX(), bounds.maxY());
    }
}
