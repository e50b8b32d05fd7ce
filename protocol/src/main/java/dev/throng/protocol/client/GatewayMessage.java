package dev.throng.protocol.client;

import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.settings.Cue;
import java.util.List;

/** A WebSocket message from a gateway, other than a view frame. */
public sealed interface GatewayMessage {
    RecordCodec<GatewayMessage> CODEC = RecordCodec.of(GatewayMessage.class);

    int VIEW_FRAME_TAG = 0;

    /** The connection is authenticated and has no session. It answers a hello and a release. */
    @Tag(1)
    record Welcome(long avatarId, Endpoint gateway) implements GatewayMessage {}

    @Tag(2)
    record LoginPending() implements GatewayMessage {}

    /** The session is on this connection, with a new view whose own avatar enters at {@code state.version()}. */
    @Tag(3)
    record Attached(int sessionEpoch, AvatarState state) implements GatewayMessage {}

    /** The session is on this connection, and its view continues from the cursor. */
    @Tag(4)
    record Resumed() implements GatewayMessage {}

    /** Versions that the client lacks are no longer retained. No frame follows until it resumes without a cursor. */
    @Tag(5)
    record ResetRequired() implements GatewayMessage {}

    /**
     * Asks the client to migrate to {@code gateway}. The session stays here until it does.
     *
     * @param alternativeIds the gateways that the client should use instead if it has a standby there
     */
    @Tag(6)
    record Redirect(Endpoint gateway, List<Integer> alternativeIds) implements GatewayMessage {}

    /** The gateways, in other failure domains, from which the client picks its standbys. It opens none for {@code delayMs}. */
    @Tag(7)
    record StandbyCandidates(List<Endpoint> gateways, int delayMs) implements GatewayMessage {}

    @Tag(8)
    record Ready() implements GatewayMessage {}

    /**
     * Whether the gateway is connected to the cluster. It answers a ping, and a session also gets it unasked.
     *
     * @param padding makes a standby's answer as large as a fragment, so that on a slow link it cannot overtake one
     */
    @Tag(9)
    record Health(boolean connected, byte[] padding) implements GatewayMessage {}

    /** A member's voice frame. A migration may repeat some; ({@code sessionEpoch}, {@code sequence}) orders them. */
    @Tag(10)
    record Voice(long speakerId, int sessionEpoch, long sequence, byte[] frame) implements GatewayMessage {}

    /** Answers a {@link ClientMessage.ClockRequest}. {@code gatewayTimeMs} is on the clock of the view frames. */
    @Tag(11)
    record ClockReply(long clientTimeMs, long gatewayTimeMs) implements GatewayMessage {}

    /**
     * Sets the client's cursor in a group's stream.
     *
     * @param gap whether chats before it that the client may have been owed are lost
     */
    @Tag(100)
    record GroupPosition(GroupCursor cursor, boolean gap) implements GatewayMessage {}

    /** A chat from the speaker's input with {@code inputSequence}. It moves the group's cursor to {@code sequence}. */
    @Tag(101)
    record GroupChat(long groupId, long sequence, long speakerId, long inputSequence, String text)
            implements GatewayMessage {
        public GroupChat {
            Limits.requireRange("sequence", sequence, 1, Ids.MAX_ID);
        }
    }

    /** Removes the client's cursor in a group's stream. {@code gap} is as in {@link GroupPosition}. */
    @Tag(102)
    record GroupEnded(long groupId, boolean gap) implements GatewayMessage {}

    /** The gateway is behind with its work, so its silence or a missing acknowledgement is no sign of a failure for a time. */
    @Tag(103)
    record Late() implements GatewayMessage {}

    /** Replaces the client's access areas, unless it has those of a later version. */
    @Tag(160)
    record AccessAreas(long settingsVersion, List<AccessArea> areas) implements GatewayMessage {}

    /** Replaces the client's cues by the coming and current ones at its avatar's position. */
    @Tag(170)
    record Cues(List<Cue> cues) implements GatewayMessage {}

    /** Follows each {@link ClockReply} while the cluster has cues. */
    @Tag(171)
    record ClusterTime(long clientTimeMs, long clusterTimeMs) implements GatewayMessage {}

    /** The position of the login, or of the awaited teleport, in the queue. At 0, the client should repeat its teleport. */
    @Tag(104)
    record QueuePosition(int position) implements GatewayMessage {}
}
