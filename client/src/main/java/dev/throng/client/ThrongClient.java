package dev.throng.client;

import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.settings.Cue;
import java.util.Collection;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One avatar's session. Call it only on its own thread, on which it also calls its {@link ClientListener}. */
public interface ThrongClient {
    /**
     * Sends an input after {@link ClientListener#onLoggedIn}, and returns its sequence number. The client keeps it, and
     * resends it after a failover or reconnect, until it is acknowledged. While {@link #canSendInput} is false, it
     * discards an input without an action, and returns 0. After the session's end it does so with every input.
     *
     * @throws IllegalStateException before the login, or if the session is open, the input has an action and {@link #canSendAction} is false
     */
    long sendInput(Input input);

    /** Returns whether the session is logged in and open, with fewer than {@code SessionLimits.MAX_UNACKNOWLEDGED_INPUTS} unacknowledged inputs. */
    default boolean canSendInput() {
        return true;
    }

    /** Returns whether an input can be sent, and fewer than {@code Limits.MAX_UNRESOLVED_ACTIONS} actions lack a final result. */
    boolean canSendAction();

    /** Sends an opaque voice frame to the other members of the group. It is not resent. */
    void sendVoice(byte[] frame);

    /** Adds an avatar to the first tier, or removes that pin. */
    void setPinned(long avatarId, boolean pinned);

    /** Joins or leaves the queue for teleports, after one was refused. See {@link ClientListener#onQueuePosition}. */
    void setWaitingForTeleport(boolean waiting);

    /** Returns the own avatar's state as of its latest version, or null before login. */
    @Nullable
    AvatarState getState();

    /** Returns the committed position plus every unacknowledged step, within the access areas, or null before login. */
    default @Nullable Position getPredictedPosition() {
        AvatarState state = getState();
        return state == null ? null : state.position();
    }

    default List<AccessArea> getAccessAreas() {
        return List.of();
    }

    /** Returns the cues at the avatar's position that have started and not ended. */
    default List<Cue> getCurrentCues() {
        return List.of();
    }

    /** Returns the time on the clock of the cues, which the client knows from its first cue on. */
    default OptionalLong findClusterTimeMs() {
        return OptionalLong.empty();
    }

    Collection<? extends EntityView> getEntities();

    /** Visits {@link #getEntities} without a cache miss per entity. Each argument is valid only during its call. */
    default void forEachEntity(Consumer<EntityView> visitor) {
        getEntities().forEach(visitor);
    }

    @Nullable
    EntityView findEntity(long entityId);

    /** Drops every connection, as a network change does, and resumes the session after {@code delayMs}. */
    void reconnect(long delayMs);

    /** Stops or resumes reading from the connections, as a suspended application does. */
    void setReading(boolean reading);

    /** Closes the connections. Without a logout action, the avatar stays in the world until its timeout. */
    void close();
}
