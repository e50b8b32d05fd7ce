package dev.throng.client;

import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.ViewListener;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.settings.Cue;
import java.util.List;

/** Receives a session's events, on the client's thread. */
public interface ClientListener extends ViewListener {
    /** Why a session has ended. */
    enum CloseReason {
        LOGGED_OUT,
        /** No server has capacity for the login. */
        REFUSED,
        /** Another login took the avatar. */
        FENCED,
        /** The client sent no input for 60 s while connected, a later login has ended, or the world was restored from a backup. */
        EXPIRED,
        UNAUTHORIZED,
        PROTOCOL_ERROR,
        CLOSED_BY_APPLICATION,
        /** An operator has ended the session. The detail is the operator's reason. */
        KICKED,
        /** As {@link #KICKED}, and every login ends so until the ban is lifted. */
        BANNED
    }

    default void onLoginPending() {}

    /**
     * Reports the position in the queue, from 1. Before {@link #onLoggedIn} it is the login's, which completes by itself. Afterwards it
     * answers {@link ThrongClient#setWaitingForTeleport}, and 0 means that the teleport should be sent again now.
     */
    default void onQueuePosition(int position) {}

    /** Reports, up to four times a second, that the gateway is overloaded. Frames are then late, and second tiers and summaries may slow. */
    default void onGatewayLate() {}

    /** Reports the login. The first input has sequence number {@code state.lastInputSequence() + 1}. */
    default void onLoggedIn(AvatarState state) {}

    /** Reports the own avatar's state after {@link #onViewReset}. */
    default void onStateReset(AvatarState state) {}

    /** Reports an action's final status exactly once, also across a reset, and before it at most one PENDING. */
    default void onActionResult(long sequence, ActionStatus status) {}

    /**
     * Reports a chat to the avatar's group, its own ones too. All members get them in the same order, also across a reset. By default it
     * passes the chat to {@link #onUpdate}, with the version that the speaker already has.
     *
     * @param speaker has version 0 and no position if it is not in the view, as after its logout
     */
    default void onGroupChat(EntityView speaker, EntityEvent.Chatted chat) {
        onUpdate(speaker, List.of(chat));
    }

    /** Reports that chats to the group may have been missed, for example in an absence of over 30 s. Later ones are complete again. */
    default void onGroupChatGap(long groupId) {}
    /** Reports the access areas when they arrive, about with the login, and after each change. */
    default void onAccessAreas(List<AccessArea> areas) {}

    /** Starts a cue, once. {@code lateMs} is the time since its start, as after a late arrival. */
    default void onCue(Cue cue, long lateMs) {}

    default void onVoice(long speakerId, byte[] frame) {}

    /** Reports the gateway that serves the session from now on: after login, a migration, a failover or a reconnect. */
    default void onGatewayChange(int nodeId) {}

    /** Reports a connection that failed or that a gateway closed, for diagnosis. The client tries others by itself. */
    default void onConnectionFailure(String address, String detail) {}

    /** Reports the size of each WebSocket message from a gateway. */
    default void onBytesReceived(int byteCount) {}

    default void onClosed(CloseReason reason, String detail) {}
}
