package dev.throng.world.admin;

import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.WorldMessage;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * This node's calls to avatars. Each is repeated until its result is done, so a caller that stops waiting must cancel it. The callers
 * bound their number.
 */
public final class AvatarClient {
    private static final int FIRST_REPEAT_TICKS = 5;

    /** Each copy waits in a channel while the avatar's region is unavailable, so the interval doubles up to this. */
    private static final int MAX_REPEAT_TICKS = 40;

    private static final class PendingCall {
        final AvatarCall call;
        final CompletableFuture<AvatarReport> result;
        int intervalTicks = FIRST_REPEAT_TICKS;
        int remainingTicks = FIRST_REPEAT_TICKS;

        PendingCall(AvatarCall call, CompletableFuture<AvatarReport> result) {
            this.call = call;
            this.result = result;
        }
    }

    private final NodeContext context;
    private final Map<Long, PendingCall> callsById = new LinkedHashMap<>();

    public AvatarClient(NodeContext context) {
        this.context = context;
    }

    public void describeAvatar(long avatarId, CompletableFuture<AvatarReport> result) {
        startCall(avatarId, List.of(), result);
    }

    /**
     * Applies {@code command} unless the avatar remembers {@code requestKey}, and completes {@code result} with the first outcome. That
     * is {@link CommandStatus#UNKNOWN} if the avatar has meanwhile applied more commands than it remembers.
     */
    public void applyCommand(
            long avatarId, long requestKey, AvatarCommand command, CompletableFuture<AvatarReport> result) {
        startCall(avatarId, List.of(new AvatarCall.Submission(requestKey, AvatarCall.QUERY, command)), result);
    }

    public void onReply(WorldMessage.AvatarReply reply) {
        PendingCall pending = callsById.remove(reply.callId());
        if (pending == null || pending.result.isDone()) {
            return;
        }
        AvatarCall call = pending.call;
        AvatarReport report = reply.report();
        if (report.status() == CommandStatus.UNKNOWN && !call.submissions().isEmpty() && !call.isMutating()) {
            AvatarCall.Submission query = call.submissions().getFirst();
            var submission = new AvatarCall.Submission(query.requestKey(), report.commandCount(), query.command());
            startCall(call.avatarId(), List.of(submission), pending.result);
        } else {
            pending.result.complete(report);
        }
    }

    public void onTick() {
        callsById.values().removeIf(pending -> pending.result.isDone());
        for (PendingCall pending : callsById.values()) {
            if (--pending.remainingTicks == 0) {
                pending.intervalTicks = Math.min(MAX_REPEAT_TICKS, 2 * pending.intervalTicks);
                pending.remainingTicks = pending.intervalTicks;
                sendCall(pending.call);
            }
        }
    }

    private void startCall(
            long avatarId, List<AvatarCall.Submission> submissions, CompletableFuture<AvatarReport> result) {
        var call = new AvatarCall(context.getNodeId(), context.getRandom().nextLong(), avatarId, submissions);
        callsById.put(call.callId(), new PendingCall(call, result));
        sendCall(call);
    }

    private void sendCall(AvatarCall call) {
        context.sendToShard(new WorldMessage.AvatarRequest(
                context.getDirectory().getHomeMap().findShardId(call.avatarId()), call));
    }
}
