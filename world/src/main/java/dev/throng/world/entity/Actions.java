package dev.throng.world.entity;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.InputRecords;
import dev.throng.rules.GameRules;
import dev.throng.world.feed.FeedEvent;

/** Applies the action of an avatar's latest input. */
public final class Actions {

    /** What actions need from the region. */
    public interface Host {
        long allocateId();

        void addObject(GroundObject object);

        ActionStatus teleport(Avatar actor, Action.Teleport action, boolean straggler);

        /** Delivers a message whose reach is measured from the actor's present position. */
        void deliverMessage(long targetId, int regionHint, EntityMessage message);

        /** Returns PENDING if the logout waits for the results of earlier actions, and otherwise OK. */
        ActionStatus logOut(Avatar avatar);

        /** Leaves {@code call} to the leader, unless it has no game rules. Returns whether it did. */
        boolean tryDeferCall(Avatar actor, RulesCall.ApplyAction call);
    }

    private final Host host;
    private final MessageSender sender;
    private final Trades trades;
    private final AccessControl access;
    private final Memberships memberships;

    public Actions(Host host, Interactions interactions) {
        this.host = host;
        this.sender = interactions.getSender();
        this.trades = interactions.getTrades();
        this.access = interactions.getAccess();
        this.memberships = interactions.getMemberships();
    }

    /** Applies {@code action} ; {@code hint} is described in {@link InputRecords}. */
    public void apply(Avatar actor, Action action, int hint) {
        actor.setActionRate(actor.getActionRate() + 0.2f);
        ActionStatus status = execute(actor, action, hint);
        if (status != ActionStatus.PENDING) {
            actor.complete(actor.lastInputSequence(), status);
        } else if (!(action instanceof Action.Logout)) {
            actor.pendingActions.addAction(
                    actor.lastInputSequence(), action instanceof Action.Pickup || action instanceof Action.UseObject);
        }
    }

    /** Returns the final status, or PENDING if a message or a command completes the action. */
    private ActionStatus execute(Avatar actor, Action action, int hint) {
        if (action instanceof Action.Targeted targeted
                && (targeted.targetId() == actor.id || targeted.targetId() <= 0)) {
            return ActionStatus.NOT_FOUND;
        }
        ActionStatus admission = access.admitAction(actor, action);
        if (admission != ActionStatus.OK) {
            return admission;
        }
        return switch (action) {
            case Action.Emote emote -> {
                actor.emit(new EntityEvent.Emoted(emote.emoteId()));
                yield ActionStatus.OK;
            }
            case Action.Chat chat -> chat(actor, chat);
            case Action.Teleport teleport -> host.teleport(actor, teleport, hint == InputRecords.STRAGGLER_HINT);
            case Action.Push push -> {
                host.deliverMessage(
                        push.targetId(),
                        hint,
                        new EntityMessage.Push(EntityMessage.Origin.of(actor), push.dx(), push.dy()));
                yield ActionStatus.PENDING;
            }
            case Action.Pickup pickup ->
                actor.isInventoryFull() ? ActionStatus.INVENTORY_FULL : sendPickup(actor, pickup, hint);
            case Action.Drop drop -> drop(actor, drop.itemId());
            case Action.OfferTrade offer ->
                trades.offer(actor, offer, message -> host.deliverMessage(offer.targetId(), hint, message));
            case Action.AcceptTrade accept -> trades.accept(actor, accept);
            case Action.DeclineTrade decline -> trades.decline(actor, decline);
            case Action.CancelTrade cancel -> trades.cancel(actor, cancel, hint);
            case Action.CreateGroup _ -> memberships.join(actor, host.allocateId(), true);
            case Action.JoinGroup join -> memberships.join(actor, join.groupId(), false);
            case Action.InviteToGroup invite -> memberships.invite(actor, invite.targetId(), hint);
            case Action.LeaveGroup _ -> memberships.leave(actor);
            case Action.Logout _ -> host.logOut(actor);
            case Action.Custom custom -> applyRules(actor, custom.payload());
            case Action.UseObject use -> sendUse(actor, use, hint);
            case Action.Block block -> setBlock(actor, block);
        };
    }

    private ActionStatus sendPickup(Avatar actor, Action.Pickup pickup, int regionHint) {
        sender.sendToEntity(pickup.targetId(), regionHint, new EntityMessage.Pickup(EntityMessage.Origin.of(actor)));
        return ActionStatus.PENDING;
    }

    private ActionStatus sendUse(Avatar actor, Action.UseObject action, int regionHint) {
        if (!Ids.isSharedObject(action.targetId())) {
            return ActionStatus.NOT_FOUND;
        }
        if (action.itemId() == 0 && actor.isInventoryFull()) {
            return ActionStatus.INVENTORY_FULL;
        }
        if (action.itemId() != 0 && !actor.removeItem(action.itemId())) {
            return ActionStatus.ITEM_NOT_OWNED;
        }
        var use = new GameRules.Use(
                actor.id,
                actor.lastInputSequence(),
                actor.x(),
                actor.y(),
                actor.z(),
                actor.listRoles(),
                actor.customState(),
                action.itemId(),
                action.payload());
        sender.sendToEntity(
                action.targetId(),
                regionHint,
                new EntityMessage.UseObject(use, actor.getVersionedState().version()));
        return ActionStatus.PENDING;
    }

    private static ActionStatus setBlock(Avatar actor, Action.Block action) {
        if (!Ids.isAvatar(action.avatarId()) || action.avatarId() == actor.id) {
            return ActionStatus.NOT_FOUND;
        }
        if (actor.hasBlocked(action.avatarId()) != action.blocked()) {
            if (action.blocked() && actor.getPermissions().blockedIds().size() >= Limits.MAX_BLOCKED_COUNT) {
                return ActionStatus.BUSY;
            }
            actor.setPermissions(
                    actor.getPermissions().withBlock(action.avatarId(), action.blocked()), actor.performer());
            actor.emit(new EntityEvent.BlockChanged(action.avatarId(), action.blocked()));
        }
        return ActionStatus.OK;
    }

    private ActionStatus chat(Avatar speaker, Action.Chat chat) {
        if (chat.groupOnly()) {
            return memberships.sendChat(speaker, chat.text());
        }
        speaker.emit(new EntityEvent.Chatted(speaker.lastInputSequence(), 0, chat.text()));
        sender.recordEvent(new FeedEvent.Chat(speaker.id, 0, chat.text()));
        return ActionStatus.OK;
    }

    private ActionStatus drop(Avatar actor, long itemId) {
        if (!actor.removeItem(itemId)) {
            return ActionStatus.ITEM_NOT_OWNED;
        }
        var object = new GroundObject(host.allocateId(), itemId, actor.id);
        host.addObject(object);
        sender.recordEvent(new FeedEvent.Drop(actor.id, object.id, itemId));
        object.move(actor.x(), actor.y(), actor.z());
        return ActionStatus.OK;
    }

    private ActionStatus applyRules(Avatar actor, byte[] payload) {
        var view = new GameRules.Actor(
                actor.id,
                actor.lastInputSequence(),
                actor.x(),
                actor.y(),
                actor.z(),
                actor.performer(),
                actor.listItemIds(),
                new byte[0]);
        var call = new RulesCall.ApplyAction(view, payload);
        return host.tryDeferCall(actor, call) ? ActionStatus.PENDING : ActionStatus.REJECTED_BY_RULES;
    }
}
