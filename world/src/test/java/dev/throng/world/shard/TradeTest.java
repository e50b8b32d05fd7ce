package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_B;
import static dev.throng.world.shard.TestWorld.REGION_C;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.FrameReference;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class TradeTest {
    private static final long OFFERER_ID = 1;
    private static final long RECEIVER_ID = 2;
    private static final long OFFERED_ITEM_ID = Ids.getStarterItemId(OFFERER_ID, 0);
    private static final long PRICE_ITEM_ID = Ids.getStarterItemId(RECEIVER_ID, 0);
    private final TestWorld world = new TestWorld();

    @BeforeEach
    void logInParties() {
        world.logIn(OFFERER_ID, REGION_A);
        world.logIn(RECEIVER_ID, REGION_B);
    }

    @Test
    void swapsItemsWhileBothPartiesChangeRegion() {
        long offerSequence = sendOffer();
        world.startHandoff(RECEIVER_ID, REGION_C);
        world.settle();
        world.startHandoff(RECEIVER_ID, REGION_A);
        world.settle();
        world.sendAction(RECEIVER_ID, new Action.AcceptTrade(OFFERER_ID, offerSequence, PRICE_ITEM_ID), 0);
        world.startHandoff(OFFERER_ID, REGION_B);
        world.settle();

        assertThat(world.getResult(OFFERER_ID, offerSequence)).isEqualTo(ActionStatus.OK);
        assertItems(PRICE_ITEM_ID, OFFERED_ITEM_ID);
    }

    /** A gateway shows the partners of open trades at any distance. */
    @Test
    void opensNoTradeWithDistantReceiverWhileRejectionIsDelayed() {
        var destination = new Position(TestWorld.SPAWN.x() + 100 * Limits.TRADE_REACH, TestWorld.SPAWN.y(), 0);
        world.runAction(RECEIVER_ID, new Action.Teleport(destination, false));
        world.commitCommand(REGION_B, new Command.LandTeleport(RECEIVER_ID, new FrameReference(REGION_B, 0), 0));
        world.blockLink(REGION_B, REGION_A);
        long offerSequence = sendOffer();
        world.settle();
        world.advanceShard(REGION_A, Limits.TRADE_TIMEOUT_MS);
        assertThat(world.listEvents(OFFERER_ID, EntityEvent.TradeOpened.class)).isEmpty();
        assertThat(world.getState(OFFERER_ID).openTrades()).isEmpty();

        world.healLinks();
        world.settle();

        assertThat(world.getResult(OFFERER_ID, offerSequence)).isEqualTo(ActionStatus.OUT_OF_REACH);
        assertItems(OFFERED_ITEM_ID, PRICE_ITEM_ID);
    }

    @Test
    void opensTradeAtOffererInHandoffOnceReceiverHasEscrowedIt() {
        world.blockLink(REGION_A, REGION_B);
        sendOffer();
        world.startHandoff(OFFERER_ID, REGION_C);
        world.settle();
        assertThat(world.getState(OFFERER_ID).openTrades()).isEmpty();

        world.healLinks();
        world.settle();

        assertThat(world.getState(OFFERER_ID).openTrades()).hasSize(1);
        assertThat(world.listEvents(OFFERER_ID, EntityEvent.TradeOpened.class)).hasSize(1);
    }

    @Test
    void opensTradeOnceWhenOutcomeOvertakesEscrowNotice() {
        world.blockLink(REGION_B, REGION_A);
        long offerSequence = sendOffer();
        world.settle();
        world.startHandoff(RECEIVER_ID, REGION_C);
        world.settle();
        world.runAction(RECEIVER_ID, new Action.AcceptTrade(OFFERER_ID, offerSequence, PRICE_ITEM_ID));
        assertThat(world.getResult(OFFERER_ID, offerSequence)).isEqualTo(ActionStatus.OK);

        world.healLinks();
        world.settle();

        assertThat(world.listEvents(OFFERER_ID, EntityEvent.TradeOpened.class)).hasSize(1);
        assertItems(PRICE_ITEM_ID, OFFERED_ITEM_ID);
    }

    @Test
    void closesTradeWithoutTheOfferersHomeShard() {
        world.blockLink(REGION_B, world.findHomeShardId(OFFERER_ID));
        long offerSequence = sendOffer();
        world.settle();

        world.runAction(RECEIVER_ID, new Action.AcceptTrade(OFFERER_ID, offerSequence, PRICE_ITEM_ID));

        assertItems(PRICE_ITEM_ID, OFFERED_ITEM_ID);
    }

    @Test
    void keepsTradeOpenAfterWrongPrice() {
        long offerSequence = sendOffer();
        world.settle();

        assertThat(world.runAction(RECEIVER_ID, new Action.AcceptTrade(OFFERER_ID, offerSequence, PRICE_ITEM_ID + 1)))
                .isEqualTo(ActionStatus.WRONG_ITEM);
        assertThat(world.runAction(RECEIVER_ID, new Action.DeclineTrade(OFFERER_ID, offerSequence)))
                .isEqualTo(ActionStatus.OK);
        assertThat(world.getResult(OFFERER_ID, offerSequence)).isEqualTo(ActionStatus.DECLINED);
        assertItems(OFFERED_ITEM_ID, PRICE_ITEM_ID);
    }

    @Test
    void acceptanceWinsOverCancelInFlight() {
        long offerSequence = sendOffer();
        world.settle();
        long cancelSequence =
                world.sendAction(OFFERER_ID, new Action.CancelTrade(RECEIVER_ID, offerSequence), REGION_B);

        assertThat(world.runAction(RECEIVER_ID, new Action.AcceptTrade(OFFERER_ID, offerSequence, PRICE_ITEM_ID)))
                .isEqualTo(ActionStatus.OK);
        assertThat(world.getResult(OFFERER_ID, cancelSequence)).isEqualTo(ActionStatus.NOT_FOUND);
        assertItems(PRICE_ITEM_ID, OFFERED_ITEM_ID);
    }

    @Test
    void cancelsOfferThatItOvertook() {
        world.blockLink(REGION_A, REGION_B);
        long offerSequence = sendOffer();
        long cancelSequence = world.sendAction(OFFERER_ID, new Action.CancelTrade(RECEIVER_ID, offerSequence), 0);
        world.settle();
        world.healLinks();
        world.settle();

        assertThat(world.getResult(OFFERER_ID, offerSequence)).isEqualTo(ActionStatus.CANCELLED);
        assertThat(world.getResult(OFFERER_ID, cancelSequence)).isEqualTo(ActionStatus.OK);
        assertItems(OFFERED_ITEM_ID, PRICE_ITEM_ID);
    }

    @Test
    void expiresOnTimeThatRunsThroughHandoff() {
        long offerSequence = sendOffer();
        world.settle();
        world.advanceShard(REGION_B, Limits.TRADE_TIMEOUT_MS - 1);
        world.startHandoff(RECEIVER_ID, REGION_C);
        world.settle();
        assertThat(world.getResult(OFFERER_ID, offerSequence)).isEqualTo(ActionStatus.PENDING);

        world.advanceShard(REGION_C, 1);
        world.settle();
        assertThat(world.getResult(OFFERER_ID, offerSequence)).isEqualTo(ActionStatus.EXPIRED);
        assertItems(OFFERED_ITEM_ID, PRICE_ITEM_ID);
    }

    @Test
    void returnsEscrowWhenBothPartiesLogOut() {
        long offerSequence = sendOffer();
        world.runAction(OFFERER_ID, new Action.Logout());
        world.runAction(RECEIVER_ID, new Action.Logout());
        logInParties();

        assertThat(world.getResult(OFFERER_ID, offerSequence)).isEqualTo(ActionStatus.CANCELLED);
        assertItems(OFFERED_ITEM_ID, PRICE_ITEM_ID);
    }

    @Test
    void givesObjectInHandoffToOneOfTwoPickups() {
        world.runAction(OFFERER_ID, new Action.Drop(OFFERED_ITEM_ID));
        long objectId = findObjectId();
        world.startHandoff(objectId, REGION_C);
        long firstSequence = world.sendAction(OFFERER_ID, new Action.Pickup(objectId), REGION_A);
        long secondSequence = world.sendAction(RECEIVER_ID, new Action.Pickup(objectId), REGION_A);
        world.settle();

        assertThat(world.getResult(OFFERER_ID, firstSequence)).isEqualTo(ActionStatus.OK);
        assertThat(world.getResult(RECEIVER_ID, secondSequence)).isEqualTo(ActionStatus.NOT_FOUND);
        assertThat(world.findRegionId(objectId)).isZero();
        assertItems(OFFERED_ITEM_ID, PRICE_ITEM_ID);
    }

    @Test
    void findsObjectFromItsCreatorLongAfterItsHandoffs() {
        world.runAction(OFFERER_ID, new Action.Drop(OFFERED_ITEM_ID));
        long objectId = findObjectId();
        for (int regionId : List.of(REGION_B, REGION_C)) {
            world.startHandoff(objectId, regionId);
            world.settle();
        }
        TestWorld.REGION_IDS.forEach(regionId -> world.advanceShard(regionId, Limits.LOGOUT_TIMEOUT_MS / 2));
        long sequence = world.sendAction(OFFERER_ID, new Action.Pickup(objectId), Ids.getAllocatingRegionId(objectId));
        world.settle();

        assertThat(world.getResult(OFFERER_ID, sequence)).isEqualTo(ActionStatus.OK);
    }

    private long findObjectId() {
        return world.listEntities().stream()
                .filter(entity -> entity.itemId() == OFFERED_ITEM_ID)
                .findFirst()
                .orElseThrow()
                .id();
    }

    private long sendOffer() {
        return world.sendAction(
                OFFERER_ID, new Action.OfferTrade(RECEIVER_ID, OFFERED_ITEM_ID, PRICE_ITEM_ID), REGION_B);
    }

    private void assertItems(long offererItemId, long receiverItemId) {
        assertThat(world.getState(OFFERER_ID).itemIds())
                .containsOnlyOnce(offererItemId)
                .doesNotContain(receiverItemId);
        assertThat(world.getState(RECEIVER_ID).itemIds())
                .containsOnlyOnce(receiverItemId)
                .doesNotContain(offererItemId);
        assertThat(world.getState(OFFERER_ID).openTrades()).isEmpty();
        assertThat(world.getState(RECEIVER_ID).openTrades()).isEmpty();
    }
}
