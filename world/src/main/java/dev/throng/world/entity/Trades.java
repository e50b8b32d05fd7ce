package dev.throng.world.entity;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Trade;
import dev.throng.world.feed.FeedEvent;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Trading without locks. The offer carries the item into escrow at the receiver, whose owner alone closes the trade;
 * the outcome carries the price or the item back. An item is always in one inventory, escrow or channel.
 *
 * <p>Trade partners see each other at any distance, so the offerer's side opens only after the receiver's has.
 */
public final class Trades {
    private final MessageSender sender;

    Trades(MessageSender sender) {
        this.sender = sender;
    }

    /** Expires the offers that {@code receiver} has held for the trade timeout. */
    public void advanceTime(Avatar receiver, int elapsedMs) {
        for (int index = receiver.getTrades().size() - 1; index >= 0; index--) {
            Avatar.OpenTrade open = receiver.getTrades().get(index);
            if (open.trade.receiverId() == receiver.id) {
                open.remainingMs -= elapsedMs;
                if (open.remainingMs <= 0) {
                    closeAtReceiver(receiver, open, ActionStatus.EXPIRED, open.trade.itemId());
                }
            }
        }
    }

    /** Returns the escrow of an avatar that logs out. */
    public void expireAll(Avatar receiver) {
        advanceTime(receiver, Limits.TRADE_TIMEOUT_MS);
    }

    /** Asks the receivers to cancel the offers of an avatar that logs out. */
    public void cancelOffers(Avatar offerer) {
        for (Avatar.OpenTrade open : offerer.getTrades()) {
            if (open.trade.offererId() == offerer.id && open.cancelSequence == 0) {
                sendCancel(open.trade, 0);
            }
        }
    }

    /** {@code delivery} takes a message to the receiver. */
    ActionStatus offer(Avatar offerer, Action.OfferTrade action, Consumer<EntityMessage> delivery) {
        if (offerer.getTrades().size() >= Limits.MAX_OPEN_OFFERS + Limits.MAX_UNRESOLVED_ACTIONS) {
            return ActionStatus.BUSY;
        }
        if (!offerer.removeItem(action.itemId())) {
            return ActionStatus.ITEM_NOT_OWNED;
        }
        var trade = new Trade(
                offerer.id, offerer.lastInputSequence(), action.targetId(), action.itemId(), action.requestedItemId());
        var offer = new EntityMessage.Offer(trade, offerer.x(), offerer.y());

        offerer.addTrade(new Avatar.OpenTrade(trade, false));
        delivery.accept(offer);

        return ActionStatus.PENDING;
    }

    ActionStatus accept(Avatar receiver, Action.AcceptTrade action) {
        Avatar.OpenTrade open = findReceived(receiver, action.offererId(), action.offerSequence());
        if (open == null) {
            return ActionStatus.NOT_FOUND;
        }
        if (open.trade.requestedItemId() != 0 && open.trade.requestedItemId() != action.itemId()) {
            return ActionStatus.WRONG_ITEM;
        }
        if (action.itemId() == 0 && receiver.isInventoryFull()) {
            return ActionStatus.INVENTORY_FULL;
        }
        if (action.itemId() != 0 && !receiver.removeItem(action.itemId())) {
            return ActionStatus.ITEM_NOT_OWNED;
        }
        receiver.addItem(open.trade.itemId());
        sender.recordEvent(new FeedEvent.Trade(action.offererId(), receiver.id, open.trade.itemId(), action.itemId()));
        closeAtReceiver(receiver, open, ActionStatus.OK, action.itemId());
        return ActionStatus.OK;
    }

    ActionStatus decline(Avatar receiver, Action.DeclineTrade action) {
        Avatar.OpenTrade open = findReceived(receiver, action.offererId(), action.offerSequence());
        if (open == null) {
            return ActionStatus.NOT_FOUND;
        }
        closeAtReceiver(receiver, open, ActionStatus.DECLINED, open.trade.itemId());
        return ActionStatus.OK;
    }

    ActionStatus cancel(Avatar offerer, Action.CancelTrade action, int regionHint) {
        Avatar.OpenTrade open = find(offerer, offerer.id, action.offerSequence());
        if (open == null || open.cancelSequence != 0 || open.trade.receiverId() != action.targetId()) {
            return ActionStatus.NOT_FOUND;
        }
        open.cancelSequence = offerer.lastInputSequence();
        sendCancel(open.trade, regionHint);
        return ActionStatus.PENDING;
    }

    /** Receives an offer; {@code receiver} is null unless it is online. */
    void onOffer(@Nullable Avatar receiver, EntityMessage.Offer offer, int replyHint) {
        if (tryEscrowOffer(receiver, offer, replyHint)) {
            Trade trade = offer.trade();
            sender.sendToEntity(trade.offererId(), replyHint, new EntityMessage.OfferEscrowed(trade.offerSequence()));
        }
    }

    /** Opens the trade at the receiver, or returns the item and false. */
    private boolean tryEscrowOffer(@Nullable Avatar receiver, EntityMessage.Offer offer, int replyHint) {
        Trade trade = offer.trade();
        ActionStatus rejection;
        if (receiver == null) {
            rejection = ActionStatus.NOT_FOUND;
        } else if (receiver.hasBlocked(trade.offererId())) {
            rejection = ActionStatus.FORBIDDEN;
        } else if (!receiver.isWithin(offer.x(), offer.y(), Limits.TRADE_REACH)) {
            rejection = ActionStatus.OUT_OF_REACH;
        } else if (countReceived(receiver) >= Limits.MAX_OPEN_OFFERS) {
            rejection = ActionStatus.BUSY;
        } else {
            open(receiver, trade, replyHint);
            return true;
        }
        sender.sendToEntity(
                trade.offererId(),
                replyHint,
                new EntityMessage.TradeOutcome(trade.offerSequence(), rejection, trade.itemId()));
        return false;
    }

    /** The trade has closed already if its outcome took a faster route. */
    void onOfferEscrowed(Avatar offerer, long offerSequence) {
        Avatar.OpenTrade open = find(offerer, offerer.id, offerSequence);
        if (open != null) {
            announce(offerer, open);
        }
    }

    void onCancel(Avatar receiver, EntityMessage.CancelOffer cancel, int replyHint) {
        Avatar.OpenTrade open = findReceived(receiver, cancel.offererId(), cancel.offerSequence());
        if (open == null) {
            sender.sendToEntity(cancel.offererId(), replyHint, new EntityMessage.CancelMissed(cancel.offerSequence()));
        } else {
            closeAtReceiver(receiver, open, ActionStatus.CANCELLED, open.trade.itemId());
        }
    }

    void onCancelMissed(Avatar offerer, long offerSequence, int replyHint) {
        Avatar.OpenTrade open = find(offerer, offerer.id, offerSequence);
        if (open != null) {
            sendCancel(open.trade, replyHint);
        }
    }

    void onOutcome(Avatar offerer, EntityMessage.TradeOutcome outcome) {
        Avatar.OpenTrade open = find(offerer, offerer.id, outcome.offerSequence());
        if (open == null) {
            throw new IllegalStateException(
                    "avatarId=%d has no open offerSequence=%d".formatted(offerer.id, outcome.offerSequence()));
        }
        announce(offerer, open);
        offerer.addItem(outcome.itemId());
        close(offerer, open, outcome.status());
        offerer.complete(outcome.offerSequence(), outcome.status());
        if (open.cancelSequence != 0) {
            boolean cancelled = outcome.status() == ActionStatus.CANCELLED;
            offerer.complete(open.cancelSequence, cancelled ? ActionStatus.OK : ActionStatus.NOT_FOUND);
        }
    }

    private void sendCancel(Trade trade, int regionHint) {
        sender.sendToEntity(
                trade.receiverId(),
                regionHint,
                new EntityMessage.CancelOffer(trade.offererId(), trade.offerSequence()));
    }

    private void closeAtReceiver(Avatar receiver, Avatar.OpenTrade open, ActionStatus status, long sentItemId) {
        close(receiver, open, status);
        sender.sendToEntity(
                open.trade.offererId(),
                open.offererRegionId,
                new EntityMessage.TradeOutcome(open.trade.offerSequence(), status, sentItemId));
    }

    private static void open(Avatar party, Trade trade, int offererRegionId) {
        var open = new Avatar.OpenTrade(trade, true);
        open.offererRegionId = offererRegionId;
        party.addTrade(open);
        party.emit(new EntityEvent.TradeOpened(trade));
    }

    private static void announce(Avatar offerer, Avatar.OpenTrade open) {
        if (!open.announced) {
            open.announced = true;
            offerer.emit(new EntityEvent.TradeOpened(open.trade));
        }
    }

    private static void close(Avatar party, Avatar.OpenTrade open, ActionStatus status) {
        party.removeTrade(open);
        party.emit(new EntityEvent.TradeClosed(open.trade.offererId(), open.trade.offerSequence(), status));
    }

    private static long countReceived(Avatar receiver) {
        return receiver.getTrades().stream()
                .filter(open -> open.trade.receiverId() == receiver.id)
                .count();
    }

    private static Avatar.@Nullable OpenTrade findReceived(Avatar receiver, long offererId, long offerSequence) {
        return offererId == receiver.id ? null : find(receiver, offererId, offerSequence);
    }

    private static Avatar.@Nullable OpenTrade find(Avatar party, long offererId, long offerSequence) {
        for (Avatar.OpenTrade open : party.getTrades()) {
            if (open.trade.offererId() == offererId && open.trade.offerSequence() == offerSequence) {
                return open;
            }
        }
        return null;
    }
}
