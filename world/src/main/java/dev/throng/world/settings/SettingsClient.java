package dev.throng.world.settings;

import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * This node's requests to the shard that owns the settings. Each is repeated until its result is done, so a caller that stops waiting
 * must cancel it. The callers bound their number.
 */
public final class SettingsClient {
    private static final int REPEAT_INTERVAL_TICKS = 5;

    private record Request(WorldMessage.SettingsRequest message, CompletableFuture<VersionedSettings> result) {}

    private final NodeContext context;
    private final Map<Long, Request> requestsById = new LinkedHashMap<>();
    private long tickCount;

    public SettingsClient(NodeContext context) {
        this.context = context;
    }

    /** Completes {@code result} with settings that include every change that was confirmed before this call. */
    public void readSettings(CompletableFuture<VersionedSettings> result) {
        startRequest(List.of(), result);
    }

    /**
     * Commits {@code proposal} if its predecessor is still the newest version, and completes {@code result} with the settings after that.
     * {@link VersionedSettings#includesChange} tells whether it was committed.
     */
    public void proposeSettings(VersionedSettings proposal, CompletableFuture<VersionedSettings> result) {
        startRequest(List.of(proposal), result);
    }

    public void onReply(WorldMessage.SettingsReply reply) {
        Request request = requestsById.remove(reply.requestId());
        if (request != null) {
            request.result.complete(reply.settings());
        }
    }

    public void onTick() {
        if (++tickCount % REPEAT_INTERVAL_TICKS == 0) {
            requestsById.values().removeIf(request -> request.result.isDone());
            requestsById.values().forEach(request -> context.sendToShard(request.message));
        }
    }

    private void startRequest(List<VersionedSettings> proposals, CompletableFuture<VersionedSettings> result) {
        var message = new WorldMessage.SettingsRequest(
                context.getCluster().getHomeShardId(0), context.getRandom().nextLong(), proposals);
        requestsById.put(message.requestId(), new Request(message, result));
        context.sendToShard(message);
    }
}
