package dev.throng.world.entity;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.rules.GameRules;
import java.util.List;

/** The arguments of one call of the game rules. */
public sealed interface RulesCall {
    RecordCodec<RulesCall> CODEC = RecordCodec.of(RulesCall.class);

    /** Returns the avatar or shared object that the call is about. */
    long avatarId();

    /** Runs the call on this thread. Throws what {@code rules} throw, and for a state over {@link GameRules#MAX_BYTES}. */
    RulesOutcome invokeRules(GameRules rules);

    @Tag(1)
    record CreateState(long avatarId) implements RulesCall {
        @Override
        public RulesOutcome invokeRules(GameRules rules) {
            return acceptState(rules.createState(avatarId));
        }
    }

    @Tag(2)
    record ApplyAction(GameRules.Actor actor, byte[] payload) implements RulesCall {
        @Override
        public long avatarId() {
            return actor.avatarId();
        }

        @Override
        public RulesOutcome invokeRules(GameRules rules) {
            return rules.applyAction(actor, payload).map(RulesCall::acceptState).orElse(RulesOutcome.REJECTED);
        }

        public ApplyAction withState(byte[] state) {
            return copyCall(actor.itemIds(), state.clone());
        }

        ApplyAction withItemIds(List<Long> itemIds) {
            return copyCall(itemIds, actor.state());
        }

        private ApplyAction copyCall(List<Long> itemIds, byte[] state) {
            return new ApplyAction(
                    new GameRules.Actor(
                            actor.avatarId(),
                            actor.sequence(),
                            actor.x(),
                            actor.y(),
                            actor.z(),
                            actor.performer(),
                            itemIds,
                            state),
                    payload);
        }
    }

    /**
     * A call of a shared object. An accepted one has an encoded {@link GameRules.Outcome} as the state of its {@link RulesOutcome}.
     *
     * @param uses one use, or none for the timer
     */
    @Tag(170)
    record CallObject(GameRules.SharedObject object, List<GameRules.Use> uses) implements RulesCall {
        @Override
        public long avatarId() {
            return object.objectId();
        }

        public CallObject withObjectState(byte[] state) {
            return new CallObject(
                    new GameRules.SharedObject(
                            object.objectId(), object.x(), object.y(), object.z(), object.itemIds(), state),
                    uses);
        }

        /** The call must have a use. */
        public CallObject withAvatarState(byte[] state) {
            GameRules.Use use = uses.getFirst();
            return new CallObject(
                    object,
                    List.of(new GameRules.Use(
                            use.avatarId(),
                            use.sequence(),
                            use.x(),
                            use.y(),
                            use.z(),
                            use.roles(),
                            state,
                            use.itemId(),
                            use.payload())));
        }

        @Override
        public RulesOutcome invokeRules(GameRules rules) {
            return (uses.isEmpty() ? rules.handleTimer(object) : rules.useObject(object, uses.getFirst()))
                    .map(outcome -> ObjectOutcomes.encodeOutcome(this, outcome))
                    .orElse(RulesOutcome.REJECTED);
        }
    }

    @Tag(3)
    record ConvertState(long avatarId, byte[] state, int fromVersion, int toVersion) implements RulesCall {
        @Override
        public RulesOutcome invokeRules(GameRules rules) {
            return acceptState(
                    Ids.isSharedObject(avatarId)
                            ? rules.convertObjectState(state.clone(), fromVersion, toVersion)
                            : rules.convertAvatarState(state.clone(), fromVersion, toVersion));
        }
    }

    private static RulesOutcome acceptState(byte[] state) {
        Limits.requireRange("stateBytes", state.length, 0, GameRules.MAX_BYTES);
        return new RulesOutcome(RulesOutcome.Kind.ACCEPTED, state.clone());
    }
}
