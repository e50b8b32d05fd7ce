package dev.throng.world.admin;

import dev.throng.world.entity.EntityMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.ShardRules;
import dev.throng.world.shard.WorldMessage;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * This node's calls to shared objects. Each is repeated until its result is done, so a caller that stops waiting must cancel it. The
 * callers bound their number.
 */
public final class ObjectClient {
    private static final int REPEAT_INTERVAL_TICKS = 20;

    private record Call(long objectId, ObjectCommand command, CompletableFuture<ObjectReport> result) {}

    private final NodeContext context;
    private final Map<Long, Call> callsById = new LinkedHashMap<>();
    private long tickCount;

    public ObjectClient(NodeContext context) {
        this.context = context;
    }

    /** {@code objectId} must be that of a shared object. A creation gets its {@code regionId} here. */
    public void applyCommand(long objectId, ObjectCommand command, CompletableFuture<ObjectReport> result) {
        long callId = context.getRandom().nextLong();
        var call = new Call(objectId, command, result);
        callsById.put(callId, call);
        sendCall(callId, call);
    }

    public void onReply(WorldMessage.ObjectReply reply) {
        Call call = callsById.remove(reply.callId());
        if (call != null) {
            call.result.complete(reply.report());
        }
    }

    public void onTick() {
        if (++tickCount % REPEAT_INTERVAL_TICKS == 0) {
            callsById.values().removeIf(call -> call.result.isDone());
            callsById.forEach(this::sendCall);
        }
    }

    private void sendCall(long callId, Call call) {
        ObjectCommand command = call.command;
        if (command instanceof ObjectCommand.Create(ObjectCommand.Definition definition, int _, int _)) {
            int regionId = context.getDirectory()
                    .findRegionId(
                            definition.position().x(), definition.position().y());
            if (regionId == 0) {
                // The position's leaf is between two regions.
                return;
            }
            ShardRules rules =
                    context.getRules().selectRules(context.getDirectory().getSettings());
            command = new ObjectCommand.Create(
                    definition, regionId, rules.getVersion().stateVersion());
        }
        context.sendToShard(new WorldMessage.ObjectRequest(
                context.getDirectory().getHomeMap().findShardId(call.objectId),
                new Command.CallObject(
                        call.objectId, new EntityMessage.ObjectCall(context.getNodeId(), callId, command))));
    }
}
