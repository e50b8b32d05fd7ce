package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Trade;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A world of format 3 can hold offers that a gateway now refuses. */
class OversizedOfferTest {
    @ParameterizedTest
    @ValueSource(longs = {Ids.MAX_ID + 1, Long.MIN_VALUE})
    void storedPriceAppliesUnchangedAndReachesClientsAsASafeInteger(long requestedItemId) {
        var world = new TestWorld();
        world.logIn(1, TestWorld.REGION_A);
        world.logIn(2, TestWorld.REGION_A);
        long itemId = Ids.getStarterItemId(1, 0);

        long sequence = world.sendAction(1, new Action.OfferTrade(2, itemId, requestedItemId), TestWorld.REGION_A);
        world.settle();

        var expected = new Trade(1, sequence, 2, itemId, Ids.MAX_ID);
        assertThat(world.getState(2).openTrades()).containsExactly(expected);
        assertThat(world.listEvents(2, EntityEvent.TradeOpened.class))
                .extracting(EntityEvent.TradeOpened::trade)
                .containsExactly(expected);
        assertThat(world.runAction(2, new Action.AcceptTrade(1, sequence, Ids.MAX_ID)))
                .isEqualTo(ActionStatus.WRONG_ITEM);
        assertThat(world.runAction(2, new Action.AcceptTrade(1, sequence, requestedItemId)))
                .isEqualTo(ActionStatus.ITEM_NOT_OWNED);
    }
}
