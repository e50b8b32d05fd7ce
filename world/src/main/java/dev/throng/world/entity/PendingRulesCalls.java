package dev.throng.world.entity;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Limits;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** An avatar's applied custom actions whose outcomes are not committed yet, oldest first. */
public record PendingRulesCalls(List<Run> runs) {
    public static final PendingRulesCalls NONE = new PendingRulesCalls(List.of());
    public static final RecordCodec<PendingRulesCalls> CODEC = RecordCodec.of(PendingRulesCalls.class);

    /** Bounds the size of a handoff. It covers every action that a session may have unresolved, and those of the session that it replaced. */
    private static final int MAX_CALL_COUNT = 2 * Limits.MAX_UNRESOLVED_ACTIONS;

    /** Bounds the inventories after the first. Only an inventory that grants have enlarged reaches this before {@link #MAX_CALL_COUNT}. */
    private static final int MAX_ITEM_ID_COUNT = MAX_CALL_COUNT * Limits.MAX_INVENTORY_SIZE;

    /** Consecutive calls with the inventory {@code itemIds}, which the actors of {@code calls} omit. */
    public record Run(List<Long> itemIds, List<RulesCall.ApplyAction> calls) {}

    /** Each call has the actor as it was at its input, but an empty state, since that depends on the earlier outcomes. */
    public List<RulesCall.ApplyAction> calls() {
        return runs.stream()
                .flatMap(run -> run.calls.stream().map(call -> call.withItemIds(run.itemIds)))
                .toList();
    }

    /** Returns whether the avatar's next input must wait if it has a custom action. */
    public boolean isFull() {
        return runs.stream().mapToInt(run -> run.calls.size()).sum() >= MAX_CALL_COUNT
                || runs.stream().skip(1).mapToInt(run -> run.itemIds.size()).sum() >= MAX_ITEM_ID_COUNT;
    }

    public PendingRulesCalls withCall(RulesCall.ApplyAction call) {
        List<Long> itemIds = call.actor().itemIds();
        List<Run> newRuns = new ArrayList<>(runs);
        Run run = !runs.isEmpty() && runs.getLast().itemIds.equals(itemIds)
                ? newRuns.removeLast()
                : new Run(itemIds, List.of());
        newRuns.add(new Run(
                run.itemIds,
                Stream.concat(run.calls.stream(), Stream.of(call.withItemIds(List.of())))
                        .toList()));
        return new PendingRulesCalls(List.copyOf(newRuns));
    }

    public PendingRulesCalls withoutFirstCall() {
        List<Run> newRuns = new ArrayList<>(runs);
        Run run = newRuns.removeFirst();
        if (run.calls.size() > 1) {
            newRuns.addFirst(new Run(run.itemIds, run.calls.stream().skip(1).toList()));
        }
        return newRuns.isEmpty() ? NONE : new PendingRulesCalls(List.copyOf(newRuns));
    }
}
