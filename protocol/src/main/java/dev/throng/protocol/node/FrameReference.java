package dev.throng.protocol.node;

/** A frame of a region's stream. */
public record FrameReference(int shardId, long frameNumber) {}
