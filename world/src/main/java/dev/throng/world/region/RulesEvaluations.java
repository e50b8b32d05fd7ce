package dev.throng.world.region;

import dev.throng.protocol.settings.RulesVersion;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.entity.VersionedState;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.ShardRules;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Evaluates the pending custom actions of a region's avatars for its leader, and proposes the outcomes. After a handoff or a change of
 * leader, the next leader evaluates those whose outcomes were not committed.
 */
final class RulesEvaluations {
    /** No further avatar's outcomes enter an entry at this count, at which they have about 300 KiB. */
    private static final int MAX_OUTCOMES_PER_ENTRY = 1024;

    /** {@code state} is the avatar's custom state after the call with {@code sequence}. */
    private record Result(long sequence, RulesVersion rules, RulesOutcome outcome, VersionedState state) {}

    /** One avatar's calls. Each starts when its predecessor has a result, so an avatar has at most one call at the evaluator. */
    private final class CallChain {
        final long ownershipEpoch;
        final Queue<CompletableFuture<Result>> unproposedResults = new ArrayDeque<>();
        CompletableFuture<VersionedState> lastState;
        long lastSequence;
        volatile boolean cancelled;

        CallChain(Avatar avatar) {
            ownershipEpoch = avatar.ownershipEpoch();
            lastState = CompletableFuture.completedFuture(avatar.getVersionedState());
        }

        void appendCall(RulesCall.ApplyAction call) {
            long sequence = call.actor().sequence();
            if (sequence > lastSequence) {
                ShardRules rules = currentRules.get();
                BooleanSupplier isCancelled = () -> cancelled;
                CompletableFuture<Result> result = lastState.thenCompose(state -> rules.callWithState(
                                call.avatarId(),
                                state,
                                isCancelled,
                                bytes -> rules.evaluateCall(call.withState(bytes), isCancelled))
                        .thenApply(outcome -> new Result(
                                sequence,
                                rules.getVersion(),
                                outcome,
                                outcome.kind() == RulesOutcome.Kind.ACCEPTED
                                        ? new VersionedState(
                                                outcome.state(),
                                                rules.getVersion().stateVersion())
                                        : state)));
                unproposedResults.add(result);
                lastState = result.thenApply(Result::state);
                lastSequence = sequence;
            }
        }
    }

    private final Supplier<ShardRules> currentRules;
    private final LinkedHashMap<Long, CallChain> chainsByAvatarId = new LinkedHashMap<>();

    RulesEvaluations(Supplier<ShardRules> currentRules) {
        this.currentRules = currentRules;
    }

    /** Call it for each avatar that the leader gains, and whenever an avatar's pending calls change. */
    void updateAvatar(Avatar avatar) {
        List<RulesCall.ApplyAction> calls = avatar.getPendingRulesCalls().calls();
        if (calls.isEmpty()) {
            removeAvatar(avatar.id());
        } else {
            calls.forEach(chainsByAvatarId.computeIfAbsent(avatar.id(), _ -> new CallChain(avatar))::appendCall);
        }
    }

    void removeAvatar(long avatarId) {
        CallChain chain = chainsByAvatarId.remove(avatarId);
        if (chain != null) {
            chain.cancelled = true;
        }
    }

    /** Visits the avatars in round-robin order, so that a full entry starves none. */
    void collectCommands(List<Command> commands) {
        int maxSize = commands.size() + MAX_OUTCOMES_PER_ENTRY;
        for (int remaining = chainsByAvatarId.size(); remaining > 0 && commands.size() < maxSize; remaining--) {
            Map.Entry<Long, CallChain> first = Objects.requireNonNull(chainsByAvatarId.pollFirstEntry());
            CallChain chain = first.getValue();
            chainsByAvatarId.put(first.getKey(), chain);
            while (!chain.unproposedResults.isEmpty()
                    && chain.unproposedResults.element().isDone()) {
                Result result = chain.unproposedResults.remove().join();
                commands.add(new Command.CompleteCustomAction(
                        first.getKey(), chain.ownershipEpoch, result.sequence, result.rules, result.outcome));
            }
        }
    }

    void cancelAll() {
        chainsByAvatarId.values().forEach(chain -> chain.cancelled = true);
    }
}
