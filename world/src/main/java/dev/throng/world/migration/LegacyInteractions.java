package dev.throng.world.migration;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Limits;
import org.jspecify.annotations.Nullable;

/** Applies a message of formats 2 to 5 to its entity: online, offline or missing. */
final class LegacyInteractions {
    private final LegacyOutbox sender;
    private final LegacyTrades trades;
    private final LegacyMemberships memberships;

    LegacyInteractions(LegacyOutbox sender) {
        this.sender = sender;
        this.trades = new LegacyTrades(sender);
        this.memberships = new LegacyMemberships(sender);
    }

    LegacyTrades getTrades() {
        return trades;
    }

    LegacyMemberships getMemberships() {
        return memberships;
    }

    static boolean isOnlyForOnlineEntity(LegacyEntityMessage message) {
        return message instanceof LegacyEntityMessage.Request
                || message instanceof LegacyEntityMessage.Offer
                || message instanceof LegacyEntityMessage.CancelOffer
                || message instanceof LegacyEntityMessage.GroupChatted
                || message instanceof LegacyEntityMessage.ProximityQuery;
    }

    void receive(@Nullable LegacyEntity entity, LegacyEntityMessage message, int replyHint) {
        LegacyAvatar onlineAvatar = entity instanceof LegacyAvatar avatar && avatar.isOnline() ? avatar : null;
        switch (message) {
            case LegacyEntityMessage.Request request -> {
                ActionStatus status =
                        entity != null && entity.isOnline() ? applyRequest(entity, request) : ActionStatus.NOT_FOUND;
                long itemId = entity != null && status == ActionStatus.OK ? entity.itemId() : 0;
                sender.sendToEntity(
                        request.origin().actorId(),
                        replyHint,
                        new LegacyEntityMessage.Result(request.origin().sequence(), status, itemId));
            }
            case LegacyEntityMessage.Offer offer -> trades.onOffer(onlineAvatar, offer, replyHint);
            case LegacyEntityMessage.Format2Offer legacy ->
                trades.tryEscrowOffer(onlineAvatar, legacy.offer(), replyHint);
            case LegacyEntityMessage.OfferEscrowed escrowed ->
                trades.onOfferEscrowed(requireAvatar(entity, message), escrowed.offerSequence());
            case LegacyEntityMessage.CancelOffer cancel -> {
                if (onlineAvatar != null) {
                    trades.onCancel(onlineAvatar, cancel, replyHint);
                }
            }
            case LegacyEntityMessage.RosterChanged changed -> {
                if (entity instanceof LegacyAvatar member) {
                    memberships.onRosterPublished(member, changed.roster());
                }
            }
            case LegacyEntityMessage.MembershipQuery query -> {
                if (entity instanceof LegacyAvatar listed) {
                    memberships.onQuery(listed, query.roster());
                }
            }
            case LegacyEntityMessage.GroupChatted _ -> {
                if (onlineAvatar != null) {
                    onlineAvatar.markChanged();
                }
            }
            case LegacyEntityMessage.ProximityQuery query ->
                sender.sendToEntity(
                        query.origin().actorId(), replyHint, LegacyMemberSearch.answerQuery(onlineAvatar, query));
            case LegacyEntityMessage.ProximityReply reply ->
                LegacyMemberSearch.applyReply(requireAvatar(entity, message), reply);
            case LegacyEntityMessage.Result result -> {
                requireAvatar(entity, message).addItem(result.itemId());
                requireAvatar(entity, message).complete(result.sequence(), result.status());
            }
            case LegacyEntityMessage.CancelMissed missed ->
                trades.onCancelMissed(requireAvatar(entity, message), missed.offerSequence(), replyHint);
            case LegacyEntityMessage.TradeOutcome outcome -> trades.onOutcome(requireAvatar(entity, message), outcome);
            case LegacyEntityMessage.GroupReply reply -> memberships.onReply(requireAvatar(entity, message), reply);
            case LegacyEntityMessage.ItemGrant grant ->
                requireAvatar(entity, message).addItem(grant.itemId());
            case LegacyEntityMessage.GrantOffer offer ->
                sender.sendGrantOutcome(
                        offer.itemId(), requireAvatar(entity, message).tryAddGrantedItem(offer.itemId()));
        }
    }

    private ActionStatus applyRequest(LegacyEntity target, LegacyEntityMessage.Request request) {
        LegacyEntityMessage.Origin origin = request.origin();
        if ((request instanceof LegacyEntityMessage.Pickup) != (target instanceof LegacyGroundObject)) {
            return ActionStatus.NOT_FOUND;
        }
        switch (request) {
            case LegacyEntityMessage.Push push -> {
                if (!target.isWithin(origin.x(), origin.y(), Limits.PUSH_REACH)) {
                    return ActionStatus.OUT_OF_REACH;
                }
                target.move(push.dx(), push.dy(), 0);
                target.markChanged();
            }
            case LegacyEntityMessage.Pickup _ -> {
                if (!target.isWithin(origin.x(), origin.y(), Limits.PICKUP_REACH)) {
                    return ActionStatus.OUT_OF_REACH;
                }
                target.markDeparted(0);
            }
            case LegacyEntityMessage.Format3Invite invite -> memberships.onFormat3Invite((LegacyAvatar) target, invite);
            case LegacyEntityMessage.Invite invite -> {
                return memberships.onInvite((LegacyAvatar) target, invite);
            }
        }
        return ActionStatus.OK;
    }

    private static LegacyAvatar requireAvatar(@Nullable LegacyEntity entity, LegacyEntityMessage message) {
        if (entity instanceof LegacyAvatar avatar) {
            return avatar;
        }
        throw new IllegalStateException("message=%s is addressed to an avatar that does not exist".formatted(message));
    }
}
