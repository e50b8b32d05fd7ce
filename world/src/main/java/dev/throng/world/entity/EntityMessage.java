package dev.throng.world.entity;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.rules.GameRules;
import dev.throng.world.admin.AvatarCall;
import dev.throng.world.admin.ObjectCommand;
import java.util.List;

/** A message for an entity, which reaches its owner exactly once wherever the entity moves. */
public sealed interface EntityMessage {
    /** An action of another avatar, which stood at ({@code x}, {@code y}). */
    record Origin(long actorId, long sequence, int x, int y) {
        static Origin of(Avatar actor) {
            return new Origin(actor.id(), actor.lastInputSequence(), actor.x(), actor.y());
        }
    }

    /** A message that is answered with a {@link Result}. */
    sealed interface Request extends EntityMessage {
        Origin origin();
    }

    /** A message that a {@link SharedObject} applies in the order of its queue. Avatars get grants too. */
    sealed interface ForObject extends EntityMessage {}

    @Tag(1)
    record Push(Origin origin, int dx, int dy) implements Request {}

    @Tag(2)
    record Pickup(Origin origin) implements Request {}

    /** The final result of a request, with the item that it gained, or 0. */
    @Tag(4)
    record Result(long sequence, ActionStatus status, long itemId) implements EntityMessage {}

    @Tag(6)
    record CancelOffer(long offererId, long offerSequence) implements EntityMessage {}

    /** A cancel found no offer: the trade has closed, or the cancel overtook the offer on another route. */
    @Tag(7)
    record CancelMissed(long offerSequence) implements EntityMessage {}

    /** Closes a trade at the offerer, and carries the price, the returned item or 0. */
    @Tag(8)
    record TradeOutcome(long offerSequence, ActionStatus status, long itemId) implements EntityMessage {}

    /** The answer to a {@link GroupMessage.Join} or {@link GroupMessage.OrderedLeave}. */
    @Tag(9)
    record GroupReply(long sequence, ActionStatus status, Roster roster) implements EntityMessage {}

    @Tag(10)
    record RosterChanged(Roster roster) implements EntityMessage {}

    /** An item that belongs to the avatar, such as that of its expired ground object. It always fits. */
    @Tag(11)
    record ItemReturn(long itemId) implements EntityMessage {}

    /** A grant that is acknowledged only after the avatar has accepted it. */
    @Tag(75)
    record GrantOffer(long itemId) implements ForObject {}

    @Tag(160)
    record AdminCall(AvatarCall call) implements EntityMessage {}

    /** Carries the offered item into escrow. */
    @Tag(12)
    record Offer(Trade trade, int x, int y) implements EntityMessage {}

    /** Opens a trade at the offerer: the receiver was within reach, and holds the item in escrow. */
    @Tag(13)
    record OfferEscrowed(long offerSequence) implements EntityMessage {}

    /** {@code rosterVersion} is the one that the inviter knew. */
    @Tag(14)
    record Invite(Origin origin, long groupId, long rosterVersion) implements Request {}

    /** A party lists the avatar, which answers with {@link GroupMessage.Presence} if it is in the party or joins it now. */
    @Tag(15)
    record MembershipQuery(Roster roster) implements EntityMessage {}

    /** Asks a member of the group whether it stands near the point of {@code origin}, the destination of a refused teleport. */
    @Tag(16)
    record ProximityQuery(Origin origin, long groupId) implements EntityMessage {}

    @Tag(17)
    record ProximityReply(long sequence, boolean near) implements EntityMessage {}

    /** The answer to a {@link GroupMessage.Chat}. */
    @Tag(100)
    record ChatReply(long sequence, ActionStatus status) implements EntityMessage {}

    /** Carries the item of the use, if it has one. */
    @Tag(170)
    record UseObject(GameRules.Use use, int stateVersion) implements ForObject {}

    /** The final result of a use, with the items that the avatar gets or gets back. */
    @Tag(171)
    record UseResult(long sequence, ActionStatus status, List<Long> itemIds) implements EntityMessage {}

    /** An object puts this into its own queue. */
    @Tag(172)
    record TimerExpired() implements ForObject {}

    /** An operator's call, which the object's owner answers to {@code nodeId}. */
    @Tag(173)
    record ObjectCall(int nodeId, long callId, ObjectCommand command) implements ForObject {}
}
