package dev.throng.world.migration;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;

/** A message for an entity, as formats 2 to 5 encode it. */
sealed interface LegacyEntityMessage {
    record Origin(long actorId, long sequence, int x, int y) {
        static Origin of(LegacyAvatar actor) {
            return new Origin(actor.id(), actor.lastInputSequence(), actor.x(), actor.y());
        }
    }

    sealed interface Request extends LegacyEntityMessage {
        Origin origin();
    }

    @Tag(1)
    record Push(Origin origin, int dx, int dy) implements Request {}

    @Tag(2)
    record Pickup(Origin origin) implements Request {}

    @Tag(3)
    record Format3Invite(Origin origin, long groupId) implements Request {}

    @Tag(4)
    record Result(long sequence, ActionStatus status, long itemId) implements LegacyEntityMessage {}

    @Tag(5)
    record Format2Offer(Offer offer) implements LegacyEntityMessage {}

    @Tag(6)
    record CancelOffer(long offererId, long offerSequence) implements LegacyEntityMessage {}

    @Tag(7)
    record CancelMissed(long offerSequence) implements LegacyEntityMessage {}

    @Tag(8)
    record TradeOutcome(long offerSequence, ActionStatus status, long itemId) implements LegacyEntityMessage {}

    @Tag(9)
    record GroupReply(long sequence, ActionStatus status, Roster roster) implements LegacyEntityMessage {}

    @Tag(10)
    record RosterChanged(Roster roster) implements LegacyEntityMessage {}

    @Tag(11)
    record ItemGrant(long itemId) implements LegacyEntityMessage {}

    @Tag(75)
    record GrantOffer(long itemId) implements LegacyEntityMessage {}

    @Tag(12)
    record Offer(Trade trade, int x, int y) implements LegacyEntityMessage {}

    @Tag(13)
    record OfferEscrowed(long offerSequence) implements LegacyEntityMessage {}

    @Tag(14)
    record Invite(Origin origin, long groupId, long rosterVersion) implements Request {}

    @Tag(15)
    record MembershipQuery(Roster roster) implements LegacyEntityMessage {}

    @Tag(16)
    record ProximityQuery(Origin origin, long groupId) implements LegacyEntityMessage {}

    @Tag(17)
    record ProximityReply(long sequence, boolean near) implements LegacyEntityMessage {}

    @Tag(30)
    record GroupChatted(LegacyChatNotice notice) implements LegacyEntityMessage {}
}
