package dev.throng.protocol.game;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import java.util.List;

/**
 * Something that happened in one version of an entity. Away from the world's bounds and from access areas, a version's position is the
 * previous one plus the displacements of its inputs and of its {@link Pushed} and {@link Teleported} events.
 */
public sealed interface EntityEvent {
    RecordCodec<EntityEvent> CODEC = RecordCodec.of(EntityEvent.class);

    /** An event that only the avatar's own client receives. */
    sealed interface Private extends EntityEvent {}

    @Tag(1)
    record Emoted(int emoteId) implements EntityEvent {}

    /** Chat from the input with {@code sequence}. A version has only nearby chat, whose {@code groupId} is 0. */
    @Tag(2)
    record Chatted(long sequence, long groupId, String text) implements EntityEvent {}

    @Tag(3)
    record Pushed(long actorId, long actorSequence, int dx, int dy) implements EntityEvent {}

    @Tag(4)
    record Teleported(long actorId, long actorSequence, int dx, int dy, int dz) implements EntityEvent {}

    @Tag(5)
    record CustomStateChanged(byte[] state) implements EntityEvent {}

    @Tag(6)
    record ActionResult(long sequence, ActionStatus status) implements Private {}

    @Tag(7)
    record ItemAdded(long itemId) implements Private {}

    @Tag(8)
    record ItemRemoved(long itemId) implements Private {}

    /** A trade has opened, as seen by either party. A rejected offer opens and closes in one version of the offerer. */
    @Tag(9)
    record TradeOpened(Trade trade) implements Private {
        public TradeOpened {
            trade = trade.toSafeIntegers();
        }
    }

    /** A trade has closed, as seen by either party; {@link ActionStatus#OK} means accepted. */
    @Tag(10)
    record TradeClosed(long offererId, long offerSequence, ActionStatus status) implements Private {}

    @Tag(11)
    record Invited(long groupId, long inviterId) implements Private {}

    /** The avatar's group or its roster has changed. */
    @Tag(12)
    record GroupChanged(Roster roster) implements Private {}

    /** A login has taken the avatar. Later inputs and results belong to the session with {@code sessionEpoch}. */
    @Tag(13)
    record SessionStarted(int sessionEpoch) implements Private {}

    @Tag(160)
    record RolesChanged(List<String> roles) implements Private {}

    /** A command has ended the session, with {@code reason} for the player. This is the session's last version. */
    @Tag(161)
    record Kicked(boolean banned, String reason) implements Private {}

    @Tag(170)
    record BlockChanged(long avatarId, boolean blocked) implements Private {}

    @Tag(171)
    record MuteChanged(boolean muted) implements Private {}
}
