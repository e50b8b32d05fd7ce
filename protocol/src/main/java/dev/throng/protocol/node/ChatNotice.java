package dev.throng.protocol.node;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Roster;

/**
 * Tells a member's view that a speaker has chatted to the group in {@code firstVersion} and {@code lastVersion}, and perhaps between them.
 * It is part of a version of the member's own avatar, and no client receives it.
 *
 * @param lastFrame the frame with {@code lastVersion}, or {@link #NO_FRAME}
 */
public record ChatNotice(long speakerId, long firstVersion, long lastVersion, FrameReference lastFrame, Status status) {
    public static final RecordCodec<ChatNotice> CODEC = RecordCodec.of(ChatNotice.class);

    /** Marks a notice that a view has created, for versions that may have chat. */
    public static final FrameReference NO_FRAME = new FrameReference(0, 0);

    /** The {@code lastVersion} of a view's notice for a member that is online. */
    public static final long UNBOUNDED_VERSION = Long.MAX_VALUE;

    /** A region sends a notice as {@code NEW}. A view sets the others with {@link GatewayRequest.TrackChatNotices}. */
    public enum Status {
        NEW,
        /** The member's avatar stores the notice for the next view, so the own entry need not wait for the chat. */
        DEFERRED,
        /** A view needed the notice no longer before the own version with this status. */
        CLOSED,
        /** A view has sent these versions before the own version with this status. It answers for their notices, which come later. */
        SENT
    }

    public ChatNotice(long speakerId, long firstVersion, long lastVersion, FrameReference lastFrame) {
        this(speakerId, firstVersion, lastVersion, lastFrame, Status.NEW);
    }

    public ChatNotice withStatus(Status newStatus) {
        return new ChatNotice(speakerId, firstVersion, lastVersion, lastFrame, newStatus);
    }

    public boolean isUnbounded() {
        return lastVersion == UNBOUNDED_VERSION;
    }

    public boolean hasFrame() {
        return !lastFrame.equals(NO_FRAME);
    }

    /** Chats with equal keys share a notice. With {@code ownershipEpoch}, no notice spans the versions of another region's notice. */
    public record Key(long speakerId, long ownershipEpoch, Roster roster, long dueMs) {
        /** A speaker's chats in one such interval of the region's time share a notice. */
        public static final int INTERVAL_MS = 500;

        /** A notice is sent this long after its interval. A view has normally sent the chat by then, so the own entry does not wait for it. */
        public static final int DELAY_MS = 1_000;

        public static Key of(PublishedEntity speaker, long regionTimeMs) {
            long dueMs = regionTimeMs - regionTimeMs % INTERVAL_MS + INTERVAL_MS + DELAY_MS;
            return new Key(speaker.id(), speaker.ownershipEpoch(), speaker.getRoster(), dueMs);
        }
    }
}
