package dev.throng.world.entity;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.FrameReference;
import dev.throng.world.feed.FeedEvent;
import org.jspecify.annotations.Nullable;

/** Applies a message to its entity: online in a region, offline in a home shard, or missing. */
public final class Interactions {
    private final MessageSender sender;
    private final Trades trades;
    private final Memberships memberships;
    private final AccessControl access = new AccessControl();
    private final AvatarCommands commands;
    private final ObjectReplies objectReplies;

    public Interactions(MessageSender sender) {
        this.sender = sender;
        this.trades = new Trades(sender);
        this.objectReplies = new ObjectReplies(sender);
        this.memberships = new Memberships(sender);
        this.commands = new AvatarCommands(memberships, sender);
    }

    public Trades getTrades() {
        return trades;
    }

    public Memberships getMemberships() {
        return memberships;
    }

    public AccessControl getAccess() {
        return access;
    }

    public AvatarCommands getCommands() {
        return commands;
    }

    public ObjectReplies getObjectReplies() {
        return objectReplies;
    }

    MessageSender getSender() {
        return sender;
    }

    /** Returns whether {@link #receive} treats an offline avatar like a missing one. */
    public static boolean isOnlyForOnlineEntity(EntityMessage message) {
        return message instanceof EntityMessage.Request
                || message instanceof EntityMessage.Offer
                || message instanceof EntityMessage.CancelOffer
                || message instanceof EntityMessage.ProximityQuery;
    }

    /** Applies {@code message}; {@code replyHint} is the region that sent it, or 0. */
    public void receive(@Nullable Entity entity, EntityMessage message, int replyHint) {
        Avatar onlineAvatar = entity instanceof Avatar avatar && avatar.isOnline() ? avatar : null;
        switch (message) {
            case EntityMessage.Request request -> {
                ActionStatus status =
                        entity != null && entity.isOnline() ? applyRequest(entity, request) : ActionStatus.NOT_FOUND;
                long itemId = entity != null && status == ActionStatus.OK ? entity.itemId() : 0;
                sender.sendToEntity(
                        request.origin().actorId(),
                        replyHint,
                        new EntityMessage.Result(request.origin().sequence(), status, itemId));
            }
            case EntityMessage.Offer offer -> trades.onOffer(onlineAvatar, offer, replyHint);
            case EntityMessage.OfferEscrowed escrowed ->
                trades.onOfferEscrowed(requireAvatar(entity, message), escrowed.offerSequence());
            case EntityMessage.CancelOffer cancel -> {
                if (onlineAvatar != null) {
                    trades.onCancel(onlineAvatar, cancel, replyHint);
                }
            }
            case EntityMessage.RosterChanged changed -> {
                // A party lists members that have never logged in.
                if (entity instanceof Avatar member) {
                    memberships.onRosterPublished(member, changed.roster());
                }
            }
            case EntityMessage.MembershipQuery query -> {
                if (entity instanceof Avatar listed) {
                    memberships.onQuery(listed, query.roster());
                }
            }
            case EntityMessage.ChatReply reply -> memberships.onChatReply(requireAvatar(entity, message), reply);
            case EntityMessage.ProximityQuery query ->
                sender.sendToEntity(query.origin().actorId(), replyHint, MemberSearch.answerQuery(onlineAvatar, query));
            case EntityMessage.ProximityReply reply -> MemberSearch.applyReply(requireAvatar(entity, message), reply);
            case EntityMessage.Result result -> {
                requireAvatar(entity, message).addItem(result.itemId());
                requireAvatar(entity, message).complete(result.sequence(), result.status());
            }
            case EntityMessage.UseResult result -> {
                result.itemIds().forEach(requireAvatar(entity, message)::addItem);
                requireAvatar(entity, message).complete(result.sequence(), result.status());
            }
            case EntityMessage.UseObject _, EntityMessage.TimerExpired _, EntityMessage.ObjectCall _ ->
                throw new IllegalStateException("message=%s must be addressed to a shared object".formatted(message));
            case EntityMessage.CancelMissed missed ->
                trades.onCancelMissed(requireAvatar(entity, message), missed.offerSequence(), replyHint);
            case EntityMessage.TradeOutcome outcome -> trades.onOutcome(requireAvatar(entity, message), outcome);
            case EntityMessage.GroupReply reply -> memberships.onReply(requireAvatar(entity, message), reply);
            case EntityMessage.ItemReturn returned ->
                requireAvatar(entity, message).addItem(returned.itemId());
            case EntityMessage.AdminCall admin -> commands.applyCall((Avatar) entity, admin.call());
            case EntityMessage.GrantOffer offer -> applyGrant(requireAvatar(entity, message), offer.itemId());
        }
    }

    private void applyGrant(Avatar avatar, long itemId) {
        boolean accepted = avatar.tryAddGrantedItem(itemId);
        if (accepted) {
            sender.recordEvent(new FeedEvent.Grant(avatar.id, itemId));
        }
        sender.sendGrantOutcome(itemId, accepted);
    }

    private ActionStatus applyRequest(Entity target, EntityMessage.Request request) {
        EntityMessage.Origin origin = request.origin();
        if (!(request instanceof EntityMessage.Pickup ? target instanceof GroundObject : target instanceof Avatar)) {
            return ActionStatus.NOT_FOUND;
        }
        if (target instanceof Avatar avatar && avatar.hasBlocked(origin.actorId())) {
            return ActionStatus.FORBIDDEN;
        }
        switch (request) {
            case EntityMessage.Push push -> {
                if (!target.isWithin(origin.x(), origin.y(), Limits.PUSH_REACH)) {
                    return ActionStatus.OUT_OF_REACH;
                }
                if (!access.canBePushed((Avatar) target)) {
                    return ActionStatus.FORBIDDEN;
                }
                access.moveAvatar(target, push.dx(), push.dy(), 0);
                target.emit(new EntityEvent.Pushed(origin.actorId(), origin.sequence(), push.dx(), push.dy()));
            }
            case EntityMessage.Pickup _ -> {
                if (!target.isWithin(origin.x(), origin.y(), Limits.PICKUP_REACH)) {
                    return ActionStatus.OUT_OF_REACH;
                }
                target.markDeparted(new FrameReference(0, 0));
                sender.recordEvent(new FeedEvent.Pickup(origin.actorId(), target.id, target.itemId()));
            }
            case EntityMessage.Invite invite -> {
                return memberships.onInvite((Avatar) target, invite);
            }
        }
        return ActionStatus.OK;
    }

    private static Avatar requireAvatar(@Nullable Entity entity, EntityMessage message) {
        if (entity instanceof Avatar avatar) {
            return avatar;
        }
        throw new IllegalStateException("message=%s is addressed to an avatar that does not exist".formatted(message));
    }
}
