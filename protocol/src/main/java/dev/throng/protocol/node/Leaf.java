package dev.throng.protocol.node;

/** A leaf of one region's cuts: {@code regionId} is that region itself or one of its children. */
public record Leaf(Rectangle bounds, int regionId) {}
