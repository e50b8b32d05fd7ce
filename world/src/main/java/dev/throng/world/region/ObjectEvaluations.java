package dev.throng.world.region;

import dev.throng.rules.GameRules;
import dev.throng.world.entity.ObjectOutcomes;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.entity.SharedObject;
import dev.throng.world.entity.SharedObjects;
import dev.throng.world.entity.VersionedState;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.ShardRules;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SortedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Evaluates the queues of a region's shared objects for its leader, and proposes the outcomes. Each call starts from the result of its
 * predecessor without waiting for that commit, so one entry can complete a whole queue.
 */
final class ObjectEvaluations {
    /** Outcomes of the greatest size then fill about 1 MiB. */
    private static final int MAX_OUTCOMES_PER_ENTRY = 1_024;

    private record Prediction(GameRules.SharedObject object, int stateVersion) {}

    private record Result(Command.CompleteObjectCall command, Prediction prediction) {}

    /** Consecutive calls of one object. It ends before a message that needs no call, since that changes the object when it applies. */
    private final class CallChain {
        final SharedObject object;
        final Queue<CompletableFuture<Result>> unproposedResults = new ArrayDeque<>();
        CompletableFuture<Prediction> lastObject;
        long nextMessageNumber;
        volatile boolean cancelled;

        CallChain(SharedObject object) {
            this.object = object;
            lastObject =
                    CompletableFuture.completedFuture(new Prediction(object.getRulesView(), object.getStateVersion()));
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
            ShardRules rules = currentRules.get();
            CompletableFuture<Result> result = lastObject.thenCompose(previous -> {
                RulesCall.CallObject call = Objects.requireNonNull(queued.createCall(previous.object));
                return evaluateCall(rules, call, previous.stateVersion, queued)
                        .thenApply(outcome -> new Result(
                                new Command.CompleteObjectCall(
                                        call.object().objectId(),
                                        ownershipEpoch,
                                        messageNumber,
                                        rules.getVersion(),
                                        outcome),
                                outcome.kind() == RulesOutcome.Kind.ACCEPTED
                                        ? new Prediction(
                                                ObjectOutcomes.predictObject(call, outcome),
                                                rules.getVersion().stateVersion())
                                        : previous));
            });
            unproposedResults.add(result);
            lastObject = result.thenApply(Result::prediction);
        }

        private CompletableFuture<RulesOutcome> evaluateCall(
                ShardRules rules, RulesCall.CallObject call, int stateVersion, SharedObject.Queued queued) {
            BooleanSupplier isCancelled = () -> cancelled;
            return rules.callWithState(
                    call.object().objectId(),
                    new VersionedState(call.object().state(), stateVersion),
                    isCancelled,
                    objectState -> {
                        RulesCall.CallObject converted = call.withObjectState(objectState);
                        return queued.findAvatarState()
                                .map(stored -> rules.callWithState(
                                        call.uses().getFirst().avatarId(),
                                        stored,
                                        isCancelled,
                                        avatarState -> rules.evaluateCall(
                                                converted.withAvatarState(avatarState), isCancelled)))
                                .orElseGet(() -> rules.evaluateCall(converted, isCancelled));
                    });
        }
    }

    private final Supplier<ShardRules> currentRules;
    private final SharedObjects objects;
    private final LinkedHashMap<Long, CallChain> chainsByObjectId = new LinkedHashMap<>();

    ObjectEvaluations(Supplier<ShardRules> currentRules, SharedObjects objects) {
        this.currentRules = currentRules;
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
