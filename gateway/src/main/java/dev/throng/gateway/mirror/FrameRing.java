package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.RegionFrame;
import dev.throng.gateway.stream.StreamRequest;
import java.util.concurrent.atomic.AtomicReferenceArray;
import org.jspecify.annotations.Nullable;

/** A gateway's recent frames of one region and layout. It can have gaps, and a frame can be a part. The mirror's thread writes, and any thread reads. */
final class FrameRing {
    private static final int CAPACITY = StreamRequest.RETAINED_FRAME_COUNT;

    final long layoutId;

    private final AtomicReferenceArray<RegionFrame> frames = new AtomicReferenceArray<>(CAPACITY);
    private volatile long latestFrameNumber;

    /** The leader retains no earlier frame. */
    private volatile long oldestFrameNumber = 1;

    FrameRing(long layoutId, long latestFrameNumber) {
        this.layoutId = layoutId;
        this.latestFrameNumber = latestFrameNumber;
    }

    long getLatestFrameNumber() {
        return latestFrameNumber;
    }

    /** Call it before a row refers to the frame. */
    void setLatestFrameNumber(long frameNumber) {
        latestFrameNumber = frameNumber;
    }

    void setOldestFrameNumber(long frameNumber) {
        oldestFrameNumber = frameNumber;
    }

    /** Returns whether a frame that the ring lacks cannot be fetched. */
    boolean isExpired(long frameNumber) {
        return frameNumber < oldestFrameNumber || frameNumber <= latestFrameNumber - CAPACITY;
    }

    void storeFrame(RegionFrame frame) {
        if (frame.frameNumber <= latestFrameNumber && frame.frameNumber > latestFrameNumber - CAPACITY) {
            frames.setRelease((int) (frame.frameNumber % CAPACITY), frame);
        }
    }

    boolean hasWholeFrame(long frameNumber) {
        RegionFrame frame = findFrame(frameNumber);
        return frame != null && frame.isWhole();
    }

    @Nullable
    RegionFrame findFrame(long frameNumber) {
        RegionFrame frame = frames.getAcquire((int) (frameNumber % CAPACITY));
        return frame != null && frame.frameNumber == frameNumber ? frame : null;
    }
}
