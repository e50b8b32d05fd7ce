package dev.throng.world.migration;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Trade;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Trades in formats 2 to 5. */
final class LegacyTrades {
    private final LegacyOutbox sender;

    LegacyTrades(LegacyOutbox sender) {
        this.sender = sender;
    }

    void advanceTime(LegacyAvatar receiver, int elapsedMs) {
        for (int index = receiver.getTrades().size() - 1; index >= 0; index--) {
            LegacyAvatar.OpenTrade open = receiver.getTrades().get(index);
            if (open.trade.receiverId() == receiver.id) {
                open.remainingMs -= elapsedMs;
                if (open.remainingMs <= 0) {
                    closeAtReceiver(receiver, open, ActionStatus.EXPIRED, open.trade.itemId());
                }
            }
        }
    }

    void expireAll(LegacyAvatar receiver) {
        advanceTime(receiver, Limits.TRADE_TIMEOUT_MS);
    }

    void cancelOffers(LegacyAvatar offerer) {
        for (LegacyAvatar.OpenTrade open : offerer.getTrades()) {
            if (open.trade.offererId() == offerer.id && open.cancelSequence == 0) {
                sendCancel(open.trade, 0);
            }
        }
    }

    ActionStatus offer(LegacyAvatar offerer, Action.OfferTrade action, Consumer<LegacyEntityMessage> delivery) {
        if (offerer.getTrades().size() >= Limits.MAX_OPEN_OFFERS + Limits.MAX_UNRESOLVED_ACTIONS) {
            return ActionStatus.BUSY;
        }
        if (!offerer.removeItem(action.itemId())) {
            return ActionStatus.ITEM_NOT_OWNED;
        }
        var trade = new Trade(
                offerer.id, offerer.lastInputSequence(), action.targetId(), action.itemId(), action.requestedItemId());
        var offer = new LegacyEntityMessage.Offer(trade, offerer.x(), offerer.y());
        if (sender.getEntryFormatVersion() == 2) {
            open(offerer, trade);
            delivery.accept(new LegacyEntityMessage.Format2Offer(offer));
        } else {
            offerer.addTrade(new LegacyAvatar.OpenTrade(trade, false));
            delivery.accept(offer);
        }
        return ActionStatus.PENDING;
    }

    ActionStatus accept(LegacyAvatar receiver, Action.AcceptTrade action) {
        LegacyAvatar.OpenTrade open = findReceived(receiver, action.offererId(), action.offerSequence());
        if (open == null) {
            return ActionStatus.NOT_FOUND;
        }
        if (open.trade.requestedItemId() != 0 && open.trade.requestedItemId() != action.itemId()) {
            return ActionStatus.WRONG_ITEM;
        }
        if (action.itemId() == 0 && receiver.isInventoryFull(sender.getEntryFormatVersion())) {
            return ActionStatus.INVENTORY_FULL;
        }
        if (action.itemId() != 0 && !receiver.removeItem(action.itemId())) {
            return ActionStatus.ITEM_NOT_OWNED;
        }
        receiver.addItem(open.trade.itemId());
        closeAtReceiver(receiver, open, ActionStatus.OK, action.itemId());
        return ActionStatus.OK;
    }

    ActionStatus decline(LegacyAvatar receiver, Action.DeclineTrade action) {
        LegacyAvatar.OpenTrade open = findReceived(receiver, action.offererId(), action.offerSequence());
        if (open == null) {
            return ActionStatus.NOT_FOUND;
        }
        closeAtReceiver(receiver, open, ActionStatus.DECLINED, open.trade.itemId());
        return ActionStatus.OK;
    }

    ActionStatus cancel(LegacyAvatar offerer, Action.CancelTrade action, int regionHint) {
        LegacyAvatar.OpenTrade open = find(offerer, offerer.id, action.offerSequence());
        if (open == null || open.cancelSequence != 0 || open.trade.receiverId() != action.targetId()) {
            return ActionStatus.NOT_FOUND;
        }
        open.cancelSequence = offerer.lastInputSequence();
        sendCancel(open.trade, regionHint);
        return ActionStatus.PENDING;
    }

    void onOffer(@Nullable LegacyAvatar receiver, LegacyEntityMessage.Offer offer, int replyHint) {
        if (tryEscrowOffer(receiver, offer, replyHint)) {
            Trade trade = offer.trade();
            sender.sendToEntity(
                    trade.offererId(), replyHint, new LegacyEntityMessage.OfferEscrowed(trade.offerSequence()));
        }
    }

    boolean tryEscrowOffer(@Nullable LegacyAvatar receiver, LegacyEntityMessage.Offer offer, int replyHint) {
        Trade trade = offer.trade();
        ActionStatus rejection;
        if (receiver == null) {
            rejection = ActionStatus.NOT_FOUND;
        } else if (!receiver.isWithin(offer.x(), offer.y(), Limits.TRADE_REACH)) {
            rejection = ActionStatus.OUT_OF_REACH;
        } else if (countReceived(receiver) >= Limits.MAX_OPEN_OFFERS) {
            rejection = ActionStatus.BUSY;
        } else {
            open(receiver, trade);
            return true;
        }
        sender.sendToEntity(
                trade.offererId(),
                replyHint,
                new LegacyEntityMessage.TradeOutcome(trade.offerSequence(), rejection, trade.itemId()));
        return false;
    }

    void onOfferEscrowed(LegacyAvatar offerer, long offerSequence) {
        LegacyAvatar.OpenTrade open = find(offerer, offerer.id, offerSequence);
        if (open != null) {
            announce(offerer, open);
        }
    }

    void onCancel(LegacyAvatar receiver, LegacyEntityMessage.CancelOffer cancel, int replyHint) {
        LegacyAvatar.OpenTrade open = findReceived(receiver, cancel.offererId(), cancel.offerSequence());
        if (open == null) {
            sender.sendToEntity(
                    cancel.offererId(), replyHint, new LegacyEntityMessage.CancelMissed(cancel.offerSequence()));
        } else {
            closeAtReceiver(receiver, open, ActionStatus.CANCELLED, open.trade.itemId());
        }
    }

    void onCancelMissed(LegacyAvatar offerer, long offerSequence, int replyHint) {
        LegacyAvatar.OpenTrade open = find(offerer, offerer.id, offerSequence);
        if (open != null) {
            sendCancel(open.trade, replyHint);
        }
    }

    void onOutcome(LegacyAvatar offerer, LegacyEntityMessage.TradeOutcome outcome) {
        LegacyAvatar.OpenTrade open = find(offerer, offerer.id, outcome.offerSequence());
        if (open == null) {
            throw new IllegalStateException(
                    "avatarId=%d has no open offerSequence=%d".formatted(offerer.id, outcome.offerSequence()));
        }
        announce(offerer, open);
        offerer.addItem(outcome.itemId());
        close(offerer, open);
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
                new LegacyEntityMessage.CancelOffer(trade.offererId(), trade.offerSequence()));
    }

    private void closeAtReceiver(
            LegacyAvatar receiver, LegacyAvatar.OpenTrade open, ActionStatus status, long sentItemId) {
        close(receiver, open);
        sender.sendToEntity(
                open.trade.offererId(),
                0,
                new LegacyEntityMessage.TradeOutcome(open.trade.offerSequence(), status, sentItemId));
    }

    private static void open(LegacyAvatar party, Trade trade) {
        party.addTrade(new LegacyAvatar.OpenTrade(trade, true));
        party.markChanged();
    }

    private static void announce(LegacyAvatar offerer, LegacyAvatar.OpenTrade open) {
        if (!open.announced) {
            open.announced = true;
            offerer.markChanged();
        }
    }

    private static void close(LegacyAvatar party, LegacyAvatar.OpenTrade open) {
        party.removeTrade(open);
        party.markChanged();
    }

    private static long countReceived(LegacyAvatar receiver) {
        return receiver.getTrades().stream()
                .filter(open -> open.trade.receiverId() == receiver.id)
                .count();
    }

    private static LegacyAvatar.@Nullable OpenTrade findReceived(
            LegacyAvatar receiver, long offererId, long offerSequence) {
        return offererId == receiver.id ? null : find(receiver, offererId, offerSequence);
    }

    private static LegacyAvatar.@Nullable OpenTrade find(LegacyAvatar party, long offererId, long offerSequence) {
        for (LegacyAvatar.OpenTrade open : party.getTrades()) {
            if (open.trade.offererId() == offererId && open.trade.offerSequence() == offerSequence) {
                return open;
            }
        }
        return null;
    }
}
