package dev.throng.rules;

import java.util.List;
import java.util.Optional;

/**
 * A studio's own action and avatar state. Implementations are found by {@link java.util.ServiceLoader}.
 *
 * <p>Five replicas run every call, so a result may depend on the arguments alone: no clock, random source, I/O or
 * field. The state is committed, handed off and shown with its avatar, under the same guarantees.
 */
public interface GameRules {
    /** The longest state and the longest payload. */
    int MAX_BYTES = 256;

    /** The rules of a cluster without a rules jar: no state, and every custom action is rejected. */
    GameRules NONE = (_, _) -> Optional.empty();

    /**
     * The avatar that acts. Positions are centimetres.
     *
     * @param sequence the input's sequence number, which can seed a random source
     */
    record Actor(
            long avatarId, long sequence, int x, int y, int z, boolean performer, List<Long> itemIds, byte[] state) {}

    /** Returns the state of a new avatar. */
    default byte[] createState(long avatarId) {
        return new byte[0];
    }

    /** Returns the actor's new state, or nothing to reject the action. An exception or an oversized state rejects too. */
    Optional<byte[]> applyAction(Actor actor, byte[] payload);
}
