package dev.throng.world.admin;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.rules.GameRules;

/** What an operator does to a shared object. Repeating one has no further effect, so none needs a request identifier. */
public sealed interface ObjectCommand {
    @Tag(1)
    record Describe() implements ObjectCommand {}

    /** The components are also the fields of the JSON form. {@code timerMs} is 0 for no timer. */
    record Definition(Position position, byte[] state, int timerMs) {
        public Definition {
            Limits.requireRange("state.byteLength", state.length, 0, GameRules.MAX_BYTES);
            Limits.requireRange("timerMs", timerMs, 0, Integer.MAX_VALUE);
        }
    }

    /** Creates the object in {@code regionId}, unless its identifier has ever been used. */
    @Tag(2)
    record Create(Definition definition, int regionId, int stateVersion) implements ObjectCommand {
        /** {@link ObjectClient} adds the state version of the current rules. */
        public Create(Definition definition, int regionId) {
            this(definition, regionId, 0);
        }
    }

    /** Removes the object for ever, and gives its items to the avatar {@code recipientId}. With 0, it removes only an empty object. */
    @Tag(3)
    record Remove(long recipientId) implements ObjectCommand {
        public Remove {
            Limits.requireRange("recipientId", recipientId, 0, Ids.MAX_STUDIO_ID);
        }
    }
}
