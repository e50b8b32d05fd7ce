package dev.throng.gateway.view;

import dev.throng.protocol.telemetry.EventSampler;
import dev.throng.protocol.telemetry.Stage;
import java.util.concurrent.TimeUnit;

/** Times one sampled frame of a view, from when the mirror applied the own region's tick until the frame is sent. */
final class FrameTimer {
    private final ViewContext context;
    private final long appliedNs;
    private long dueNs = Long.MAX_VALUE;
    private long blockedNs = Long.MAX_VALUE;

    FrameTimer(ViewContext context, ObservedRegion ownRegion) {
        this.context = context;
        appliedNs = ownRegion.appliedNs;
    }

    /** The view is due {@code waitMs} after {@code region} advanced, unless it is due earlier. */
    void onRegionAdvanced(ObservedRegion region, long waitMs) {
        dueNs = Math.min(dueNs, region.appliedNs + TimeUnit.MILLISECONDS.toNanos(waitMs));
    }

    void onUnwritable() {
        blockedNs = Math.min(blockedNs, context.mirror.nanoTime());
    }

    /** Sends the frame in the context's writer, and records its stages. */
    void sendFrame(ViewOwner owner) {
        long builtNs = context.mirror.nanoTime();
        owner.sendFrame(context.writer.array(), 0, context.writer.size());
        recordDuration(Stage.SEND, context.mirror.nanoTime() - builtNs);
        if (blockedNs <= builtNs) {
            recordDuration(Stage.SEND_BLOCKED, builtNs - blockedNs);
        } else {
            recordDuration(Stage.BUILD, builtNs - appliedNs);
            recordDuration(Stage.REGION_WAIT, Math.min(dueNs, builtNs) - appliedNs);
        }
    }

    private void recordDuration(Stage stage, long durationNs) {
        context.stages.recordDuration(stage, durationNs, EventSampler.INTERVAL);
    }
}
