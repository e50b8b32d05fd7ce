package dev.throng.gateway.view;

import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Prefetchable;

/** The session of a {@link ClientView}. */
public interface ViewOwner extends Prefetchable {
    /** Returns when the gateway read the client's login or resume. The frames' send times count from then. */
    long getStartNs();

    /** Returns whether the client sent {@code Prepare}, and so had a complete view until its resume. */
    default boolean isMigrationTarget() {
        return false;
    }

    /** Returns whether the client keeps up. While it does not, the view sends nothing and falls behind. */
    boolean isWritable();

    /**
     * Sends one complete WebSocket message, which starts with the byte 0. The bytes are valid during the call. The first frame of a
     * new view has the own avatar's entry.
     */
    void sendFrame(byte[] bytes, int offset, int length);

    /**
     * Reports the latest mirrored version of the own avatar when it has changed, whether or not the client is writable.
     *
     * @param regionId the region that applies the next input: the target, if this version departs. It is a home shard after a
     *     logout, which is reported after the frame with the last version was sent.
     */
    void onOwnVersion(long lastInputSequence, int regionId);

    /** Returns whether a view without a cursor may send its first frame. */
    default boolean canStartView() {
        return true;
    }

    /** Reports each roster in the own avatar's versions, before their frame is sent. */
    default void onRosterEvent(Roster roster) {}

    /** Reports the client's roster after the frame with the attachment's version, and after each later one that has a roster. */
    void onRosterSent(Roster roster);

    /**
     * Returns whether the own avatar's last version may follow the group chat that the client has been sent. If {@code timedOut}, it
     * follows in any case.
     */
    default boolean tryFinishGroupChat(boolean timedOut) {
        return true;
    }

    /** Reports a change of the group in the own avatar's latest mirrored version, whether or not the client is writable. It is 0 after a logout. */
    default void onMirroredGroupChange(long groupId) {}

    /** Returns whether the client gets no chat of {@code otherId}. */
    default boolean hasBlocked(long otherId) {
        return false;
    }

    /** Reports a change of the own avatar's blocks after the attachment's version. */
    default void onBlockChanged(long otherId, boolean blocked) {}

    /** Reports a change of the own avatar's mute after the attachment's version. */
    default void onMuteChanged(boolean muted) {}

    /** Reports, after the frame was sent, that it had the start of the avatar's session with {@code sessionEpoch}. */
    default void onSessionStarted(int sessionEpoch) {}

    /**
     * Reports that versions which the client needs are no longer retained. The view has closed itself; the session attaches again,
     * resets the client and opens a new view.
     */
    void onResetRequired();
}
