package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent.ActionResult;
import dev.throng.protocol.game.EntityEvent.Chatted;
import dev.throng.protocol.game.EntityEvent.ItemAdded;
import dev.throng.protocol.game.EntityEvent.ItemRemoved;
import dev.throng.protocol.game.EntityEvent.Pushed;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Trade;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class DurabilityTest extends SyntheticRunTestBase {
    private static final long ITEM_ID = Ids.getStarterItemId(3, 0);

    @Test
    void rejectsVersionThatGoesBack() {
        doctorOnce(3, 1, 100, version -> version.withVersion(90));
        assertViolates(Promise.P2, "version 90 of entity 1 after version 100");
    }

    @Test
    void rejectsEntryAtOlderVersionThanExit() {
        run.tier = delivery -> delivery.equals(new SyntheticRun.Delivery(3, 1, 100)) ? null : Tier.FIRST;
        doctorOnce(3, 1, 101, version -> version.withVersion(90));
        assertViolates(Promise.P2, "version 90 of entity 1 after version 100");
    }

    @Test
    void rejectsAcknowledgementThatIsUndone() {
        doctorOnce(3, 3, 100, version -> version.withSequence(95));
        assertViolates(Promise.P2, "had input 99 acknowledged");
    }

    @Test
    void rejectsLoginThatLacksAcknowledgedInputs() {
        run.schedule(5_025, 4, client -> {
            client.audit();
            run.startSession(4).logIn(client.getOwnVersion().withVersion(200).withSequence(50));
        });
        assertViolates(Promise.P2, "an earlier session saw version 101 with input 100");
    }

    @Test
    void rejectsSecondFinalResult() {
        run.send(3, 100, new Action.Emote(1), ActionStatus.OK);
        run.emit(3, 105, new ActionResult(100, ActionStatus.BUSY));
        assertViolates(Promise.P2, "extra result BUSY for input 100");
    }

    @Test
    void rejectsActionWithoutResult() {
        run.send(3, 20, new Action.Emote(1));
        assertViolates(Promise.P2, "no final result for input 20");
    }

    @Test
    void rejectsEffectOfRejectedPush() {
        run.send(3, 100, new Action.Push(4, 10, 0), ActionStatus.OUT_OF_REACH);
        run.emit(4, 101, new Pushed(3, 100, 10, 0));
        assertViolates(Promise.P2, "rejected as OUT_OF_REACH, but took effect");
    }

    @Test
    void rejectsEffectOfRejectedChat() {
        run.send(3, 100, new Action.Chat(false, "hi"), ActionStatus.BUSY, new Chatted(100, 0, "hi"));
        assertViolates(Promise.P2, "chat 100, which was rejected");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsLostItem(boolean timingChecked) {
        run.timingChecked = timingChecked;
        run.send(3, 100, new Action.Drop(ITEM_ID), ActionStatus.BUSY, new ItemRemoved(ITEM_ID));
        assertViolates(Promise.P2, "item 48 is not conserved: avatars []");
    }

    @Test
    void rejectsDuplicatedItem() {
        run.emit(4, 100, new ItemAdded(ITEM_ID));
        assertViolates(Promise.P2, "item 48 is not conserved: avatars [3, 4]");
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void auditsLoginWithHigherVersionIfAnswersArriveInReverseOrder(boolean itemLost) {
        run.timingChecked = false;
        run.schedule(0, 4, client -> {
            FakeClient fenced = run.startSession(4);
            FakeEntity.Version olderVersion = client.getOwnVersion().withVersion(0);
            run.schedule(5, () -> {
                fenced.logIn(olderVersion);
                fenced.recorder.onClosed(CloseReason.FENCED, "another login has taken the avatar");
            });
        });
        long itemId = Ids.getStarterItemId(4, 0);
        run.emit(4, 100, new ItemRemoved(itemId));
        if (!itemLost) {
            run.emit(3, 100, new ItemAdded(itemId));
        }
        assertFinding(itemLost, Promise.P2, "item 64 is not conserved");
    }

    @Test
    void rejectsItemHeldTwiceByOneAvatar() {
        run.emit(3, 100, new ItemAdded(ITEM_ID));
        assertViolates(Promise.P2, "holds item 48 twice");
    }

    @Test
    void rejectsItemThatWasNeverIssued() {
        run.emit(4, 100, new ItemAdded(999));
        assertViolates(Promise.P2, "item 999, held by [4], was never issued");
    }

    @Test
    void acceptsGrantedItemAndItemInOpenOffer() {
        run.timingChecked = false;
        run.emit(4, 100, new ItemAdded(Ids.MIN_GRANTED_ITEM_ID));
        run.send(3, 290, new Action.OfferTrade(4, ITEM_ID, 0));
        run.emit(3, 290, new ItemRemoved(ITEM_ID));
        assertPasses();
    }

    @Test
    void acceptsItemWhoseReceiverLearnedOfTradeAtLoginAndAwaitsItsResult() {
        run.timingChecked = false;
        offerBeforeLogin();
        run.send(4, 290, new Action.AcceptTrade(3, 280, 0));
        run.emit(3, 291, new ActionResult(280, ActionStatus.OK));
        assertPasses();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsLostItemWhoseReceiverLearnedOfTradeAtLogin(boolean timingChecked) {
        run.timingChecked = timingChecked;
        offerBeforeLogin();
        run.send(4, 290, new Action.AcceptTrade(3, 280, 0), ActionStatus.OK);
        run.emit(3, 291, new ActionResult(280, ActionStatus.OK));
        assertViolates(Promise.P2, "item 48 is not conserved: avatars []");
    }

    @Test
    void acceptsPaymentThatIsOrderedBeforeItsUnansweredOffer() {
        run.timingChecked = false;
        payBeforeOffer();
        run.send(3, 290, new Action.OfferTrade(4, ITEM_ID, 0));
        assertPasses();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void rejectsLostPaymentOfAnsweredOffer(boolean timingChecked) {
        run.timingChecked = timingChecked;
        payBeforeOffer();
        run.send(3, 290, new Action.OfferTrade(4, ITEM_ID, 0), ActionStatus.OK, new ItemRemoved(ITEM_ID));
        assertViolates(Promise.P2, "item 64 is not conserved: avatars []");
    }

    @Test
    void acceptsDropAndPickup() {
        dropItem(4);
        run.send(4, 200, new Action.Pickup(OBJECT_ID), ActionStatus.OK, new ItemAdded(ITEM_ID));
        assertThat(assertPasses().evidence()).containsEntry("itemsAudited", 32L);
    }

    @Test
    void rejectsObjectPickedUpTwice() {
        dropItem(4);
        run.send(4, 200, new Action.Pickup(OBJECT_ID), ActionStatus.OK, new ItemAdded(ITEM_ID));
        run.send(1, 200, new Action.Pickup(OBJECT_ID), ActionStatus.OK, new ItemAdded(ITEM_ID));
        assertViolates(Promise.P2, "picked up a second time");
    }

    @Test
    void rejectsPickupThatMissesExistingObject() {
        dropItem(4);
        run.send(1, 150, new Action.Pickup(OBJECT_ID), ActionStatus.NOT_FOUND);
        run.send(4, 200, new Action.Pickup(OBJECT_ID), ActionStatus.OK, new ItemAdded(ITEM_ID));
        assertViolates(Promise.P5, "before anybody took it");
    }

    @Test
    void acceptsPickupThatLosesRace() {
        dropItem(4);
        run.send(1, 200, new Action.Pickup(OBJECT_ID), ActionStatus.NOT_FOUND);
        run.send(4, 200, new Action.Pickup(OBJECT_ID), ActionStatus.OK, new ItemAdded(ITEM_ID));
        assertPasses();
    }

    @Test
    void acceptsItemThatReturnsAfterItsLifetime() {
        run.durationSeconds = 610;
        run.send(3, 100, new Action.Drop(ITEM_ID), ActionStatus.OK, new ItemRemoved(ITEM_ID));
        run.emit(3, 12_100, new ItemAdded(ITEM_ID));
        assertPasses();
    }

    @Test
    void rejectsItemThatReturnsBeforeItsLifetime() {
        run.send(3, 100, new Action.Drop(ITEM_ID), ActionStatus.OK, new ItemRemoved(ITEM_ID));
        run.emit(3, 200, new ItemAdded(ITEM_ID));
        assertViolates(Promise.P2, "is not conserved");
    }

    @Test
    void rejectsItemThatNeverReturns() {
        run.durationSeconds = 1_210;
        run.send(3, 100, new Action.Drop(ITEM_ID), ActionStatus.OK, new ItemRemoved(ITEM_ID));
        assertViolates(Promise.P2, "is not conserved");
    }

    @Test
    void rejectsItemThatIsPickedUpAndReturns() {
        run.durationSeconds = 610;
        dropItem(4);
        run.send(4, 200, new Action.Pickup(OBJECT_ID), ActionStatus.OK, new ItemAdded(ITEM_ID));
        run.emit(3, 12_100, new ItemAdded(ITEM_ID));
        assertViolates(Promise.P2, "is not conserved");
    }

    @Test
    void rejectsViewThatLacksNearbyObject() {
        dropItem(3);
        assertViolates(Promise.P3, "first tier of client 4 lacks object");
    }

    /** Client 4 lacks only the second most distant object. */
    @ParameterizedTest
    @CsvSource({"1998, true", "2000, false"})
    void requiresOnlyNearestObjects(int nearerCount, boolean violated) {
        for (int index = 0; index <= nearerCount + 1; index++) {
            int offset = index < nearerCount ? 0 : 3_000 * (index - nearerCount + 1);
            var object = new FakeEntity.Version(
                    OBJECT_ID + index, 1, 2, SyntheticRun.ORIGIN + offset, SyntheticRun.ORIGIN, 0, 0, 0, List.of());
            for (int observerId = 1; observerId <= (index == nearerCount ? 3 : 4); observerId++) {
                run.schedule(5_021, observerId, client -> client.receive(object, Tier.FIRST));
            }
        }
        assertFinding(violated, Promise.P3, "first tier of client 4 lacks object");
    }

    /** Avatar 4 pays for an offer that avatar 3 sends five ticks later. */
    private void payBeforeOffer() {
        long paymentId = Ids.getStarterItemId(4, 0);
        run.send(
                4,
                285,
                new Action.AcceptTrade(3, 290, paymentId),
                ActionStatus.OK,
                new ItemRemoved(paymentId),
                new ItemAdded(ITEM_ID));
    }

    /** Avatar 3 offers an item to avatar 4, whose client gets no event for it. */
    private void offerBeforeLogin() {
        run.tradesAtLogin = avatarId -> avatarId == 4 ? List.of(new Trade(3, 280, 4, ITEM_ID, 0)) : List.of();
        run.send(3, 280, new Action.OfferTrade(4, ITEM_ID, 0));
        run.emit(3, 280, new ItemRemoved(ITEM_ID));
    }

    /** Avatar 3 drops an item, which the clients 1 to {@code observerCount} see. */
    private void dropItem(int observerCount) {
        run.send(3, 100, new Action.Drop(ITEM_ID), ActionStatus.OK, new ItemRemoved(ITEM_ID));
        var object = new FakeEntity.Version(
                OBJECT_ID, 1, 2, SyntheticRun.ORIGIN, SyntheticRun.ORIGIN, 0, ITEM_ID, 0, List.of());
        for (int observerId = 1; observerId <= observerCount; observerId++) {
            run.schedule(5_021, observerId, client -> client.receive(object, Tier.FIRST));
        }
    }
}
