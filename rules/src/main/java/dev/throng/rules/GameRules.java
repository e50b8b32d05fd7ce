package dev.throng.rules;

import java.util.List;
import java.util.Optional;

/**
 * A studio's own actions, avatar state and shared objects. Implementations are found by {@link java.util.ServiceLoader}.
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

    /** A shared object, such as a stall, as it is after all earlier calls. It gets one call at a time. */
    record SharedObject(long objectId, int x, int y, int z, List<Long> itemIds, byte[] state) {}

    /**
     * A {@code UseObject} action, with its avatar as it was at that input.
     *
     * @param state the avatar's state
     * @param itemId the item that the avatar hands over, or 0. The object gets it if the use is accepted, and otherwise it returns
     */
    record Use(
            long avatarId,
            long sequence,
            int x,
            int y,
            int z,
            List<String> roles,
            byte[] state,
            long itemId,
            byte[] payload) {}

    /** Gives an item of the object, or that of the {@link Use}, to an avatar, online or offline. {@code avatarId} 0 destroys it. */
    record Transfer(long itemId, long avatarId) {}

    /**
     * An object's new state and its effects, which commit together.
     *
     * @param timerMs replaces the object's one timer by one with this delay. It can be {@link #KEEP_TIMER} or {@link #CANCEL_TIMER}
     */
    record Outcome(byte[] state, List<Transfer> transfers, int timerMs) {
        public static final int KEEP_TIMER = -1;
        public static final int CANCEL_TIMER = 0;
        public static final int MAX_TRANSFER_COUNT = 64;

        public Outcome {
            state = state.clone();
            transfers = List.copyOf(transfers);
        }

        public Outcome(byte[] state, Transfer... transfers) {
            this(state, List.of(transfers), KEEP_TIMER);
        }
    }

    /** Returns the outcome of a use, or nothing to reject it. An exception, an oversized state or an impossible transfer rejects too. */
    default Optional<Outcome> useObject(SharedObject object, Use use) {
        return Optional.empty();
    }

    /** Returns the outcome of the object's expired timer, or nothing for no change and no new timer. */
    default Optional<Outcome> handleTimer(SharedObject object) {
        return Optional.empty();
    }

    /**
     * Returns the layout of the states that these rules read and write, from 0. Raise it whenever that changes. Each stored state keeps
     * the version that wrote it, and a call gets only empty states and those of this version.
     */
    default int getStateVersion() {
        return 0;
    }

    /**
     * Converts an avatar's state between two versions up to this jar's. After a rollback this jar still converts, down to the version of
     * the earlier one. An exception rejects the call that needed the state, and leaves the state as it is.
     */
    default byte[] convertAvatarState(byte[] state, int fromVersion, int toVersion) {
        throw new UnsupportedOperationException(
                "convertAvatarState is missing for fromVersion=%d toVersion=%d".formatted(fromVersion, toVersion));
    }

    /** As {@link #convertAvatarState}, for a shared object's. */
    default byte[] convertObjectState(byte[] state, int fromVersion, int toVersion) {
        throw new UnsupportedOperationException(
                "convertObjectState is missing for fromVersion=%d toVersion=%d".formatted(fromVersion, toVersion));
    }

    /** Returns the state of a new avatar. */
    default byte[] createState(long avatarId) {
        return new byte[0];
    }

    /** Returns the actor's new state, or nothing to reject the action. An exception or an oversized state rejects too. */
    Optional<byte[]> applyAction(Actor actor, byte[] payload);
}
