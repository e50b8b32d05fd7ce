package dev.throng.world.entity;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.rules.GameRules;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Validates and applies what the game rules return for a shared object. A leader predicts with the same functions that replicas apply. */
public final class ObjectOutcomes {
    private static final RecordCodec<GameRules.Outcome> CODEC = RecordCodec.of(GameRules.Outcome.class);

    private ObjectOutcomes() {}

    /** Throws {@link IllegalArgumentException} if {@code outcome} is impossible for {@code call}. */
    static RulesOutcome encodeOutcome(RulesCall.CallObject call, GameRules.Outcome outcome) {
        var _ = applyOutcome(call, outcome);
        return new RulesOutcome(RulesOutcome.Kind.ACCEPTED, CODEC.encode(outcome));
    }

    /** Returns null unless the call was accepted. */
    static GameRules.@Nullable Outcome decodeOutcome(RulesOutcome outcome) {
        return outcome.kind() == RulesOutcome.Kind.ACCEPTED ? CODEC.decode(outcome.state()) : null;
    }

    public static GameRules.SharedObject predictObject(RulesCall.CallObject call, RulesOutcome encoded) {
        GameRules.Outcome outcome = decodeOutcome(encoded);
        return outcome == null ? call.object() : applyOutcome(call, outcome);
    }

    static GameRules.SharedObject applyOutcome(RulesCall.CallObject call, GameRules.Outcome outcome) {
        GameRules.SharedObject object = call.object();
        Limits.requireRange("stateBytes", outcome.state().length, 0, GameRules.MAX_BYTES);
        Limits.requireRange("transferCount", outcome.transfers().size(), 0, GameRules.Outcome.MAX_TRANSFER_COUNT);
        Limits.requireRange("timerMs", outcome.timerMs(), GameRules.Outcome.KEEP_TIMER, Integer.MAX_VALUE);
        List<Long> itemIds = new ArrayList<>(object.itemIds());
        call.uses().stream()
                .map(GameRules.Use::itemId)
                .filter(itemId -> itemId != 0)
                .forEach(itemIds::add);
        for (GameRules.Transfer transfer : outcome.transfers()) {
            Limits.requireRange("transfer.avatarId", transfer.avatarId(), 0, Ids.MAX_STUDIO_ID);
            if (!itemIds.remove(Long.valueOf(transfer.itemId()))) {
                throw new IllegalArgumentException(
                        "objectId=%d does not have itemId=%d".formatted(object.objectId(), transfer.itemId()));
            }
        }
        Limits.requireRange("itemCount", itemIds.size(), 0, SharedObject.MAX_ITEM_COUNT);
        return new GameRules.SharedObject(
                object.objectId(),
                object.x(),
                object.y(),
                object.z(),
                Collections.unmodifiableList(itemIds),
                outcome.state());
    }
}
