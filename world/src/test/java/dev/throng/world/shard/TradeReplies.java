package dev.throng.world.shard;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Trade;
import java.util.random.RandomGenerator;

/** The random answer of the world's test scripts to an open trade. The order of its draws decides their digests. */
final class TradeReplies {
    private TradeReplies() {}

    /** Cancels, declines or accepts one of the open trades of {@code state}, which must have one. */
    static Action drawReply(AvatarState state, long itemId, RandomGenerator random) {
        Trade trade = state.openTrades().get(random.nextInt(state.openTrades().size()));
        if (trade.offererId() == state.avatarId()) {
            return new Action.CancelTrade(trade.receiverId(), trade.offerSequence());
        }
        return random.nextInt(4) == 0
                ? new Action.DeclineTrade(trade.offererId(), trade.offerSequence())
                : new Action.AcceptTrade(trade.offererId(), trade.offerSequence(), itemId);
    }
}
