package dev.throng.gateway.view;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.telemetry.EventSampler;
import dev.throng.protocol.telemetry.Stage;
import dev.throng.protocol.telemetry.StageRecorder;
import java.util.Arrays;
import java.util.BitSet;
import java.util.concurrent.TimeUnit;

/** Gives a finished frame to its session. It times a sample of the frames, from when the mirror applied the own region's tick. */
final class FrameSender {
    private static final long NO_TIME_NS = Long.MAX_VALUE;

    private final Mirror mirror;
    private final ByteWriter frame;
    private final Counters counters;
    private final StageRecorder stages;

    private final BitSet timedIndexes = new BitSet();

    // By view index: when the own region's tick was applied, when the frame was due, and when the client was first
    // unwritable.
    private long[] appliedTimesNs = {};
    private long[] dueTimesNs = {};
    private long[] blockedTimesNs = {};

    FrameSender(Mirror mirror, FrameBuffer frame, Counters counters) {
        this.mirror = mirror;
        this.frame = frame.writer;
        this.counters = counters;
        stages = mirror.getStages().createChild();
    }

    /** Times the view's next frame, unless it is already timed. It stands for {@link EventSampler#INTERVAL} frames. */
    void startTiming(int index, long appliedNs) {
        if (index >= appliedTimesNs.length) {
            appliedTimesNs = Arrays.copyOf(appliedTimesNs, 2 * index + 1);
            dueTimesNs = Arrays.copyOf(dueTimesNs, appliedTimesNs.length);
            blockedTimesNs = Arrays.copyOf(blockedTimesNs, appliedTimesNs.length);
        }
        if (!timedIndexes.get(index)) {
            timedIndexes.set(index);
            appliedTimesNs[index] = appliedNs;
            dueTimesNs[index] = NO_TIME_NS;
            blockedTimesNs[index] = NO_TIME_NS;
        }
    }

    /** The view is due {@code waitMs} after {@code appliedNs}, unless it is due earlier. */
    void onFrameScheduled(int index, long appliedNs, long waitMs) {
        if (timedIndexes.get(index)) {
            dueTimesNs[index] = Math.min(dueTimesNs[index], appliedNs + TimeUnit.MILLISECONDS.toNanos(waitMs));
        }
    }

    void onUnwritable(int index) {
        counters.increment(Counter.VIEW_UNWRITABLE_FRAMES);
        if (timedIndexes.get(index)) {
            blockedTimesNs[index] = Math.min(blockedTimesNs[index], mirror.nanoTime());
        }
    }

    void removeView(int index) {
        timedIndexes.clear(index);
    }

    /** Returns the size of the frame. */
    int sendFrame(ViewRecord view) {
        int frameBytes = frame.size();
        counters.increment(Counter.VIEW_FRAMES);
        counters.add(Counter.VIEW_FRAME_BYTES, frameBytes);
        boolean timed = timedIndexes.get(view.index);
        long builtNs = timed ? mirror.nanoTime() : 0;
        view.owner.sendFrame(frame.array(), 0, frameBytes);
        if (timed) {
            recordStages(view.index, builtNs);
        }
        return frameBytes;
    }

    private void recordStages(int index, long builtNs) {
        timedIndexes.clear(index);
        recordDuration(Stage.SEND, mirror.nanoTime() - builtNs);
        if (blockedTimesNs[index] <= builtNs) {
            recordDuration(Stage.SEND_BLOCKED, builtNs - blockedTimesNs[index]);
        } else {
            recordDuration(Stage.BUILD, builtNs - appliedTimesNs[index]);
            recordDuration(Stage.REGION_WAIT, Math.min(dueTimesNs[index], builtNs) - appliedTimesNs[index]);
        }
    }

    private void recordDuration(Stage stage, long durationNs) {
        stages.recordDuration(stage, durationNs, EventSampler.INTERVAL);
    }
}
