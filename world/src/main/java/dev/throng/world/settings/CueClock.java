package dev.throng.world.settings;

import dev.throng.protocol.settings.Cue;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.world.cluster.LogicalClock;
import dev.throng.world.shard.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;

/** Reads the cluster's time for this node's callers, and removes old cues from the settings, which ends their cost at the gateways. */
public final class CueClock {
    /** For this long after its end, a repeated request finds its cue. */
    private static final long RETENTION_MS = TimeUnit.MINUTES.toMillis(1);

    private final NodeContext context;
    private final LogicalClock clock;
    private final SettingsClient settingsClient;
    private final List<CompletableFuture<Long>> timeRequests = new ArrayList<>();
    private CompletableFuture<VersionedSettings> removal = CompletableFuture.completedFuture(VersionedSettings.INITIAL);

    public CueClock(NodeContext context, LogicalClock clock, SettingsClient settingsClient) {
        this.context = context;
        this.clock = clock;
        this.settingsClient = settingsClient;
    }

    /** Completes {@code result} once this node's clock is settled, in milliseconds. */
    public void readClusterTime(CompletableFuture<Long> result) {
        timeRequests.add(result);
    }

    public void onTick() {
        timeRequests.removeIf(CompletableFuture::isDone);
        VersionedSettings settings = context.getDirectory().getSettings();
        if ((timeRequests.isEmpty() && settings.cues().isEmpty()) || !clock.isSettled()) {
            return;
        }
        long nowMs = TimeUnit.NANOSECONDS.toMillis(clock.getTimeNs());
        timeRequests.forEach(result -> result.complete(nowMs));
        if (removal.isDone()
                && context.getDirectory().findLeaderNodeId(context.getCluster().getHomeShardId(0))
                        == context.getNodeId()) {
            List<Cue> retained = settings.cues().stream()
                    .filter(cue -> nowMs - cue.endTimeMs() < RETENTION_MS && !cue.isFromEarlierClock(nowMs))
                    .toList();
            if (retained.size() < settings.cues().size()) {
                removal = new CompletableFuture<>();
                settingsClient.proposeSettings(
                        settings.createWithCues(context.getRandom().nextLong(), retained), removal);
            }
        }
    }
}
