package dev.throng.loadtest.bots;

import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Trade;
import java.util.ArrayList;
import java.util.List;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides what one bot does about each of its open trades. */
final class TradeResponder {
    private static final double ACCEPT_PROBABILITY = 0.85;
    private static final double DECLINE_PROBABILITY = 0.10;
    private static final double CANCEL_PROBABILITY = 0.10;

    /** A reply that is due at {@code dueTick}, which is {@link Ticks#NEVER} to await the other side or the expiry. */
    private record Reply(Trade trade, long dueTick, boolean accepting) {}

    private final long avatarId;
    private final RandomGenerator random;
    private final List<Reply> replies = new ArrayList<>();

    TradeResponder(long avatarId, RandomGenerator random) {
        this.avatarId = avatarId;
        this.random = random;
    }

    long prefetchState() {
        return replies.size();
    }

    /** Plans a reply. A view reset may report a trade again. */
    void onTradeOpened(Trade trade, long tick) {
        onTradeClosed(trade.offererId(), trade.offerSequence());
        double choice = random.nextDouble();
        double replyProbability =
                trade.offererId() == avatarId ? CANCEL_PROBABILITY : ACCEPT_PROBABILITY + DECLINE_PROBABILITY;
        // Both sides draw from one interval, so cancellations race with acceptances.
        long dueTick = choice < replyProbability ? Ticks.drawUniform(tick, 0, 0.5, random) : Ticks.NEVER;
        replies.add(new Reply(trade, dueTick, choice < ACCEPT_PROBABILITY));
    }

    void onTradeClosed(long offererId, long offerSequence) {
        replies.removeIf(reply -> reply.trade.offererId() == offererId && reply.trade.offerSequence() == offerSequence);
    }

    /** Returns the oldest reply that is due at {@code tick}. */
    @Nullable
    Action pollReply(long tick, ThrongClient client) {
        for (int index = 0; index < replies.size(); index++) {
            if (replies.get(index).dueTick <= tick) {
                return createAction(replies.remove(index), client);
            }
        }
        return null;
    }

    /** Returns a reply to any open trade, so that none is left when the run ends. */
    @Nullable
    Action pollFinalReply(ThrongClient client) {
        return pollReply(Ticks.NEVER, client);
    }

    private Action createAction(Reply reply, ThrongClient client) {
        Trade trade = reply.trade;
        if (trade.offererId() == avatarId) {
            return new Action.CancelTrade(trade.receiverId(), trade.offerSequence());
        }
        if (!reply.accepting) {
            return new Action.DeclineTrade(trade.offererId(), trade.offerSequence());
        }
        long itemId = trade.requestedItemId() != 0 ? trade.requestedItemId() : ActionGenerator.drawItem(client, random);
        return new Action.AcceptTrade(trade.offererId(), trade.offerSequence(), itemId);
    }
}
