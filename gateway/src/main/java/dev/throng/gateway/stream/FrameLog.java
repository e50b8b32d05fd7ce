package dev.throng.gateway.stream;

import java.util.ArrayDeque;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The recent frames of one region replica, without a gap. */
final class FrameLog {
    private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(10);

    private record RetainedFrame(RegionFrame frame, long timeNs) {}

    private final ArrayDeque<RetainedFrame> frames = new ArrayDeque<>();
    private final ArrayDeque<RegionFrame> framesWithDepartures = new ArrayDeque<>();

    int size() {
        return frames.size();
    }

    void clear() {
        frames.clear();
        framesWithDepartures.clear();
    }

    void appendFrame(RegionFrame frame, long nowNs) {
        frames.add(new RetainedFrame(frame, nowNs));
        if (frame.departureCount > 0) {
            framesWithDepartures.add(frame);
        }
        if (frames.size() > StreamRequest.RETAINED_FRAME_COUNT) {
            removeOldestFrame();
        }
    }

    /** Frees the frames of a region that has stopped ticking. */
    void expireFrames(long nowNs) {
        while (!frames.isEmpty() && nowNs - frames.getFirst().timeNs > RETENTION_NS) {
            removeOldestFrame();
        }
    }

    /** Returns the retained frames in the inclusive range, oldest first. */
    List<RegionFrame> listFrames(long firstFrameNumber, long lastFrameNumber) {
        return frames.stream()
                .map(RetainedFrame::frame)
                .filter(frame -> frame.frameNumber >= firstFrameNumber && frame.frameNumber <= lastFrameNumber)
                .toList();
    }

    /** Returns the retained frames that have a departure, oldest first. */
    Iterable<RegionFrame> getFramesWithDepartures() {
        return framesWithDepartures;
    }

    List<byte[]> listEncodedFrames(long firstFrameNumber, long lastFrameNumber) {
        return listFrames(firstFrameNumber, lastFrameNumber).stream()
                .map(frame -> frame.bytes)
                .toList();
    }

    /** Returns the newest frames of the inclusive range, oldest first, up to the one that reaches {@code maxBytes}. */
    List<StreamReply.TimedFrame> listNewestFrames(
            long firstFrameNumber, long lastFrameNumber, int maxBytes, Function<RegionFrame, byte[]> getBytes) {
        var newest = new ArrayDeque<StreamReply.TimedFrame>();
        int byteCount = 0;
        for (RegionFrame frame : listFrames(firstFrameNumber, lastFrameNumber).reversed()) {
            if (byteCount >= maxBytes) {
                break;
            }
            newest.addFirst(new StreamReply.TimedFrame(frame.publishTimeNs, getBytes.apply(frame)));
            byteCount += newest.getFirst().bytes().length;
        }
        return List.copyOf(newest);
    }

    private void removeOldestFrame() {
        if (frames.remove().frame.departureCount > 0) {
            framesWithDepartures.remove();
        }
    }
}
