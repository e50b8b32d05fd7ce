package dev.throng.world.migration;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.node.InputRecords;
import dev.throng.rules.GameRules;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;

/** Applies the action of an input in formats 2 to 5. */
final class LegacyActions {
    private final LegacyRegion region;
    private final LegacyOutbox outbox;
    private final LegacyTrades trades;
    private final LegacyMemberships memberships;
    private final LegacyRules rules;

    LegacyActions(LegacyRegion region, LegacyOutbox outbox, LegacyInteractions interactions, LegacyRules rules) {
        this.region = region;
        this.outbox = outbox;
        this.trades = interactions.getTrades();
        this.memberships = interactions.getMemberships();
        this.rules = rules;
    }

    void applyAction(LegacyAvatar actor, Action action, int hint) {
        ActionStatus status = execute(actor, action, hint);
        if (status != ActionStatus.PENDING) {
            actor.complete(actor.lastInputSequence(), status);
        } else if (outbox.getEntryFormatVersion() >= 4 && !(action instanceof Action.Logout)) {
            actor.pendingActions.addAction(actor.lastInputSequence(), action instanceof Action.Pickup);
        }
    }

    @SuppressWarnings("UnnecessaryDefault") // Later formats add actions.
    private ActionStatus execute(LegacyAvatar actor, Action action, int hint) {
        if (action instanceof Action.Targeted targeted
                && (targeted.targetId() == actor.id || targeted.targetId() <= 0)) {
            return ActionStatus.NOT_FOUND;
        }
        return switch (action) {
            case Action.Emote _ -> ActionStatus.OK;
            case Action.Chat chat -> {
                boolean allowed = !chat.groupOnly() || memberships.canChatToGroup(actor);
                region.addSpeaker(actor, allowed && chat.groupOnly());
                yield allowed ? ActionStatus.OK : ActionStatus.NOT_IN_GROUP;
            }
            case Action.Teleport teleport -> region.teleport(actor, teleport, hint == InputRecords.STRAGGLER_HINT);
            case Action.Push push -> {
                region.deliverMessage(
                        push.targetId(),
                        hint,
                        new LegacyEntityMessage.Push(LegacyEntityMessage.Origin.of(actor), push.dx(), push.dy()));
                yield ActionStatus.PENDING;
            }
            case Action.Pickup pickup -> sendPickup(actor, pickup.targetId(), hint);
            case Action.Drop drop -> dropItem(actor, drop.itemId());
            case Action.OfferTrade offer ->
                trades.offer(actor, offer, message -> region.deliverMessage(offer.targetId(), hint, message));
            case Action.AcceptTrade accept -> trades.accept(actor, accept);
            case Action.DeclineTrade decline -> trades.decline(actor, decline);
            case Action.CancelTrade cancel -> trades.cancel(actor, cancel, hint);
            case Action.CreateGroup _ -> memberships.join(actor, region.allocateId(), true);
            case Action.JoinGroup join -> memberships.join(actor, join.groupId(), false);
            case Action.InviteToGroup invite -> memberships.invite(actor, invite.targetId(), hint);
            case Action.LeaveGroup _ -> memberships.leave(actor);
            case Action.Logout _ -> region.logOut(actor);
            case Action.Custom custom -> applyRules(actor, custom.payload());
            default -> throw new IllegalStateException("action=%s is not one of formats 2 to 5".formatted(action));
        };
    }

    private ActionStatus sendPickup(LegacyAvatar actor, long objectId, int regionHint) {
        if (actor.isInventoryFull(outbox.getEntryFormatVersion())) {
            return ActionStatus.INVENTORY_FULL;
        }
        outbox.sendToEntity(objectId, regionHint, new LegacyEntityMessage.Pickup(LegacyEntityMessage.Origin.of(actor)));
        return ActionStatus.PENDING;
    }

    private ActionStatus dropItem(LegacyAvatar actor, long itemId) {
        if (!actor.removeItem(itemId)) {
            return ActionStatus.ITEM_NOT_OWNED;
        }
        var object = new LegacyGroundObject(region.allocateId(), itemId);
        region.addObject(object);
        object.move(actor.x(), actor.y(), actor.z);
        return ActionStatus.OK;
    }

    private ActionStatus applyRules(LegacyAvatar actor, byte[] payload) {
        var call = new RulesCall.ApplyAction(
                new GameRules.Actor(
                        actor.id,
                        actor.lastInputSequence(),
                        actor.x(),
                        actor.y(),
                        actor.z,
                        actor.isPerformer(),
                        actor.listItemIds(),
                        new byte[0]),
                payload);
        if (rules.isDeferring()) {
            actor.pendingRulesCalls = actor.pendingRulesCalls.withCall(call);
            return ActionStatus.PENDING;
        }
        RulesOutcome outcome = rules.invokeRules(call.withState(actor.customState()));
        actor.setCustomState(outcome.getStateAfter(actor.customState()));
        return outcome.kind() == RulesOutcome.Kind.ACCEPTED ? ActionStatus.OK : ActionStatus.REJECTED_BY_RULES;
    }
}
