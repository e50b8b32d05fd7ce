package dev.throng.world.region;

import dev.throng.rules.GameRules;
import dev.throng.world.entity.ObjectOutcomes;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.SharedObject;
import dev.throng.world.entity.SharedObjects;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;

/**
 * Evaluates the queues of a region's shared objects for its leader, and proposes the outcomes. Each call starts from the result of its
 * predecessor without waiting for that commit, so one entry can complete a whole queue.
 */
final class ObjectEvaluations {
    /** Outcomes of the greatest size then fill about 1 MiB. */
    private static final int MAX_OUTCOMES_PER_ENTRY = 1_024;

    private record Result(Command.CompleteObjectCall command, GameRules.SharedObject object) {}

    /** Consecutive calls of one object. It ends before a message that needs no call, since that changes the object when it applies. */
    private final class CallChain {
        final SharedObject object;
        final Queue<CompletableFuture<Result>> unproposedResults = new ArrayDeque<>();
        CompletableFuture<GameRules.SharedObject> lastObject;
        long nextMessageNumber;
        volatile boolean cancelled;

        CallChain(SharedObject object) {
            this.object = object;
            lastObject = CompletableFuture.completedFuture(object.getRulesView());
            nextMessageNumber = object.getDequeuedCount();
        }

        void appendNewCalls() {
            object.getQueue().stream()
                    .skip(nextMessageNumber - object.getDequeuedCount())
                    .takeWhile(SharedObject.Queued::needsRules)
                    .forEach(this::appendCall);
        }

        private void appendCall(SharedObject.Queued queued) {
            long ownershipEpoch = object.ownershipEpoch();
            long messageNumber = nextMessageNumber++;
            CompletableFuture<Result> result = lastObject.thenCompose(previous -> {
                RulesCall.CallObject call = Objects.requireNonNull(queued.createCall(previous));
                return context.getRulesEvaluator()
                        .evaluateCall(call, () -> cancelled)
                        .thenApply(outcome -> new Result(
                                new Command.CompleteObjectCall(
                                        previous.objectId(), ownershipEpoch, messageNumber, outcome),
                                ObjectOutcomes.predictObject(call, outcome)));
            });
            unproposedResults.add(result);
            lastObject = result.thenApply(Result::object);
        }
    }

    private final NodeContext context;
    private final SharedObjects objects;
    private final LinkedHashMap<Long, CallChain> chainsByObjectId = new LinkedHashMap<>();

    ObjectEvaluations(NodeContext context, SharedObjects objects) {
        this.context = context;
        this.objects = objects;
    }

    /** Call it after each commit. */
    void startCalls() {
        SortedMap<Long, SharedObject> waitingObjects = objects.getWaitingObjects();
        chainsByObjectId.values().removeIf(chain -> {
            chain.cancelled = !chain.object.equals(waitingObjects.get(chain.object.id()))
                    || chain.object.getDequeuedCount() >= chain.nextMessageNumber;
            return chain.cancelled;
        });
        waitingObjects.forEach((objectId, object) -> chainsByObjectId
                .computeIfAbsent(objectId, _ -> new CallChain(object))
                .appendNewCalls());
    }

    /** Visits the objects in round-robin order, so that a full entry starves none. */
    void collectCommands(List<Command> commands) {
        int maxSize = commands.size() + MAX_OUTCOMES_PER_ENTRY;
        for (int remaining = chainsByObjectId.size(); remaining > 0 && commands.size() < maxSize; remaining--) {
            CallChain chain = chainsByObjectId.firstEntry().getValue();
            chainsByObjectId.putLast(chain.object.id(), chain);
            while (commands.size() < maxSize
                    && !chain.unproposedResults.isEmpty()
                    && chain.unproposedResults.element().isDone()) {
                commands.add(chain.unproposedResults.remove().join().command);
            }
        }
    }

    void cancelAll() {
        chainsByObjectId.values().forEach(chain -> chain.cancelled = true);
    }
}
