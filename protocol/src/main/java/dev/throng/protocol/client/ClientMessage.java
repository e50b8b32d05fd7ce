package dev.throng.protocol.client;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.List;

/** A WebSocket message from a client. Tag 1 is {@link InputQueue#MESSAGE_TAG}, which has its own encoding. */
public sealed interface ClientMessage {
    RecordCodec<ClientMessage> CODEC = RecordCodec.of(ClientMessage.class);

    int HELLO_TAG = 2;

    /** The first message of a connection. Its tag and {@code version} come first in every protocol version. */
    @Tag(HELLO_TAG)
    record Hello(int version, String token) implements ClientMessage {
        public Hello {
            Limits.requireRange("tokenBytes", token.length(), 0, SessionLimits.MAX_TOKEN_BYTES);
        }
    }

    /**
     * Starts a session.
     *
     * @param sessionId random, and the same in each attempt of one login
     * @param ageMs the time since the first attempt, which tells whether the login overlaps a refusal of its group
     * @param preferSavedPosition whether an avatar that has been online appears where it logged out instead of at {@code spawn}
     */
    @Tag(3)
    record Login(long sessionId, Position spawn, long ageMs, boolean preferSavedPosition) implements ClientMessage {
        public Login {
            Limits.requireRange("ageMs", ageMs, 0, Integer.MAX_VALUE);
            Limits.requireRange("sessionId", sessionId, 1, Ids.MAX_ID);
        }
    }

    /**
     * Continues a session on this connection.
     *
     * @param regionId the region of the own avatar's latest version, or 0
     * @param version the own avatar's latest version; the gateway reports no older state
     * @param acknowledgedSequence the last acknowledged input; the client sends the later ones next
     * @param cursor the view's resume cursor, or empty for a new view
     * @param groupCursors the cursors that gateways have set and not ended
     */
    @Tag(4)
    record Resume(
            long sessionId,
            int sessionEpoch,
            int regionId,
            long version,
            long acknowledgedSequence,
            List<Long> pinnedIds,
            byte[] cursor,
            List<GroupCursor> groupCursors)
            implements ClientMessage {
        public Resume {
            Limits.requireRange("sessionId", sessionId, 1, Ids.MAX_ID);
            Limits.requireRange("sessionEpoch", sessionEpoch, 0, Integer.MAX_VALUE);
            Limits.requireRange("regionId", regionId, 0, Integer.MAX_VALUE);
            Limits.requireRange("version", version, 0, Ids.MAX_ID);
            Limits.requireRange("acknowledgedSequence", acknowledgedSequence, 0, Ids.MAX_ID);
            Limits.requireRange("pinCount", pinnedIds.size(), 0, SessionLimits.MAX_PIN_COUNT);
            Limits.requireRange("groupCursorCount", groupCursors.size(), 0, SessionLimits.MAX_GROUP_CURSOR_COUNT);
            pinnedIds.forEach(avatarId -> Limits.requireRange("pinnedId", avatarId, 1, Ids.MAX_STUDIO_ID));
        }
    }

    /** Takes the session off this connection, which is idle again from the next {@link GatewayMessage.Welcome}. */
    @Tag(5)
    record Release() implements ClientMessage {}

    /** Announces a migration to this gateway, which answers {@link GatewayMessage.Ready} at its own rate. */
    @Tag(6)
    record Prepare() implements ClientMessage {}

    /** Asks for a {@link GatewayMessage.Health}. */
    @Tag(7)
    record Ping() implements ClientMessage {}

    @Tag(8)
    record Pin(long avatarId, boolean pinned) implements ClientMessage {
        public Pin {
            Limits.requireRange("avatarId", avatarId, 1, Ids.MAX_STUDIO_ID);
        }
    }

    /** A voice frame for the group. {@code sequence} counts the session's frames from 1. */
    @Tag(9)
    record Voice(long sequence, byte[] frame) implements ClientMessage {
        public Voice {
            Limits.requireRange("sequence", sequence, 1, Ids.MAX_ID);
            Limits.requireRange("voiceBytes", frame.length, 1, SessionLimits.MAX_VOICE_BYTES);
        }
    }

    /** Asks for a {@link GatewayMessage.ClockReply}, which echoes {@code clientTimeMs}. */
    @Tag(10)
    record ClockRequest(long clientTimeMs) implements ClientMessage {
        public ClockRequest {
            Limits.requireSafeInteger("clientTimeMs", clientTimeMs);
        }
    }

    /** Keeps the avatar in the queue for teleports for 5 s, and is answered by {@link GatewayMessage.QueuePosition}. */
    @Tag(11)
    record WaitForTeleport() implements ClientMessage {}
}
