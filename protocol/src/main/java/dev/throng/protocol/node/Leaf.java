package dev.throng.protocol.node;

/** A leaf of the split tree. Each transfer raises {@code epoch}, so of two leaves that contain a point, the greater is newer. */
public record Leaf(Rectangle bounds, long epoch) {}
