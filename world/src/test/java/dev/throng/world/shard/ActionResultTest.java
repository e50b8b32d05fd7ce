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
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each action gets one right result, also across a handoff, a logout and a new session. */
class ActionResultTest {
    private static final long ACTOR_ID = 1;
    private static final long TARGET_ID = 2;
    private static final long ITEM_ID = Ids.getStarterItemId(ACTOR_ID, 0);
    private static final Position FAR_POSITION = new Position(5_000_000, 5_000_000, 0);

    private final TestWorld world = new TestWorld();

    @BeforeEach
    void logInAvatars() {
        world.logIn(ACTOR_ID, REGION_A);
        world.logIn(TARGET_ID, REGION_B);
    }

    @Test
    void pushAndOfferReachMemberInTickOfGroupTeleport() {
        var party = new Roster(100, 1, List.of(3L, 4L));
        world.commitCommand(world.findHomeShardId(party.groupId()), new Command.AdmitGroup(party));
        party.memberIds().forEach(memberId -> world.startLogin(memberId, REGION_A, party));
        world.settle();
        world.runAction(3, new Action.Teleport(FAR_POSITION, true));

        world.blockLink(REGION_A, REGION_A);
        long pushSequence = world.sendAction(3, new Action.Push(4, 0, 0), REGION_A);
        long offerSequence = world.sendAction(3, new Action.OfferTrade(4, Ids.getStarterItemId(3, 0), 0), REGION_A);
        world.commitCommand(REGION_A, new Command.LandTeleport(3, new FrameReference(REGION_C, 0), 0));
        world.healLinks();
        world.settle();
        world.runAction(4, new Action.AcceptTrade(3, offerSequence, 0));

        assertThat(world.findRegionId(4)).isEqualTo(REGION_C);
        assertThat(List.of(world.getResult(3, pushSequence), world.getResult(3, offerSequence)))
                .containsOnly(ActionStatus.OK);
    }

    @Test
    void resultsOfEarlierSessionDisplaceNoneOfCurrentSession() {
        long offerSequence = sendOffer();
        world.settle();
        world.attachSession(ACTOR_ID, 100);
        List<Long> sequences = sendEmotes();
        world.startHandoff(ACTOR_ID, REGION_C);
        world.advanceShard(REGION_B, Limits.TRADE_TIMEOUT_MS);
        world.settle();

        assertThat(listRecentSequences())
                .startsWith(sequences.toArray(Long[]::new))
                .endsWith(offerSequence);

        sendEmotes();
        assertThat(sendEmotes()).isEqualTo(listRecentSequences());
    }

    @Test
    void logoutFollowsResultsOfOpenActionsThroughHandoff() {
        long offerSequence = sendOffer();
        world.settle();
        long pushSequence = world.sendAction(ACTOR_ID, new Action.Push(TARGET_ID, 0, 0), REGION_B);
        long groupSequence = world.sendAction(ACTOR_ID, new Action.CreateGroup(), 0);
        world.blockLink(REGION_A, REGION_B);
        long logoutSequence = world.sendAction(ACTOR_ID, new Action.Logout(), 0);
        world.settle();
        assertThat(world.findRegionId(ACTOR_ID)).isEqualTo(REGION_A);
        world.startHandoff(ACTOR_ID, REGION_C);
        world.settle();
        world.sendAction(ACTOR_ID, new Action.Emote(1), 0);
        world.healLinks();
        world.settle();

        assertThat(world.findRegionId(ACTOR_ID)).isZero();
        assertThat(world.listEvents(ACTOR_ID, EntityEvent.ActionResult.class))
                .containsExactlyInAnyOrder(
                        new EntityEvent.ActionResult(offerSequence, ActionStatus.CANCELLED),
                        new EntityEvent.ActionResult(pushSequence, ActionStatus.OK),
                        new EntityEvent.ActionResult(groupSequence, ActionStatus.OK),
                        new EntityEvent.ActionResult(logoutSequence, ActionStatus.OK))
                .endsWith(new EntityEvent.ActionResult(logoutSequence, ActionStatus.OK));
        assertThat(world.getState(ACTOR_ID).lastInputSequence()).isEqualTo(logoutSequence);
        assertThat(world.getState(ACTOR_ID).itemIds()).containsOnlyOnce(ITEM_ID);
    }

    @Test
    void logoutDoesNotWaitForOfferOfEndedSession() {
        sendOffer();
        world.settle();
        world.attachSession(ACTOR_ID, 100);
        world.blockLink(REGION_A, REGION_B);

        assertThat(world.runAction(ACTOR_ID, new Action.Logout())).isEqualTo(ActionStatus.OK);
    }

    @Test
    void logoutThatWaitsForUnavailableRegionEndsAtLogoutTimeout() {
        long sessionId = world.getAvatar(ACTOR_ID).getSessionId();
        long logoutSequence = startBlockedLogout();

        world.advanceShard(REGION_A, Limits.LOGOUT_TIMEOUT_MS);

        assertThat(world.findRegionId(ACTOR_ID)).isZero();
        assertThat(world.getResult(ACTOR_ID, logoutSequence)).isEqualTo(ActionStatus.OK);
        world.settle();
        world.logIn(ACTOR_ID, REGION_A);
        assertThat(world.getAvatar(ACTOR_ID).isEndedSession(sessionId)).isTrue();
    }

    @Test
    void nextLoginHasResultThatLogoutTimeoutOvertook() {
        long pushSequence = startBlockedLogout() - 1;
        world.advanceShard(REGION_A, Limits.LOGOUT_TIMEOUT_MS);
        world.healLinks();
        world.settle();

        world.logIn(ACTOR_ID, REGION_A);

        assertThat(world.getState(ACTOR_ID).recentResults())
                .contains(new EntityEvent.ActionResult(pushSequence, ActionStatus.OK));
    }

    @Test
    @ExpectedFailure("result of the push before the logout")
    void logoutFollowsResultOfPushThroughOutageBeyondLogoutTimeout() {
        long logoutSequence = startBlockedLogout();

        world.advanceShard(REGION_A, Limits.LOGOUT_TIMEOUT_MS);
        world.healLinks();
        world.settle();
        world.advanceShard(REGION_A, Limits.TICK_MS);

        assertThat(world.getResult(ACTOR_ID, logoutSequence)).isEqualTo(ActionStatus.OK);
        assertThat(world.listEvents(ACTOR_ID, EntityEvent.ActionResult.class))
                .as("result of the push before the logout")
                .contains(new EntityEvent.ActionResult(logoutSequence - 1, ActionStatus.OK));
    }

    @Test
    void logoutThatWaitsDoesNotEndNextSession() {
        long logoutSequence = startBlockedLogout();

        world.attachSession(ACTOR_ID, 100);
        world.healLinks();
        world.settle();

        assertThat(world.getResult(ACTOR_ID, logoutSequence)).isEqualTo(ActionStatus.OK);
        assertThat(world.runAction(ACTOR_ID, new Action.Emote(1))).isEqualTo(ActionStatus.OK);
    }

    @Test
    void overlappingPickupsStopAtInventoryLimit() {
        List<Long> objectIds = dropItemsOfTarget();
        fillInventory(Limits.MAX_INVENTORY_SIZE - 1);

        List<Long> sequences = new ArrayList<>();
        objectIds.forEach(id -> sequences.add(world.sendAction(ACTOR_ID, new Action.Pickup(id), REGION_B)));
        world.settle();

        assertThat(sequences)
                .extracting(sequence -> world.getResult(ACTOR_ID, sequence))
                .containsOnlyOnce(ActionStatus.OK)
                .containsOnly(ActionStatus.OK, ActionStatus.INVENTORY_FULL);
        assertThat(world.getState(ACTOR_ID).itemIds()).hasSize(Limits.MAX_INVENTORY_SIZE);
    }

    @Test
    void failedPickupFreesItsRoom() {
        long objectId = dropItemsOfTarget().getFirst();
        fillInventory(Limits.MAX_INVENTORY_SIZE - 1);

        assertThat(world.runAction(ACTOR_ID, new Action.Pickup(TARGET_ID))).isEqualTo(ActionStatus.NOT_FOUND);
        long sequence = world.sendAction(ACTOR_ID, new Action.Pickup(objectId), REGION_B);
        world.settle();

        assertThat(world.getResult(ACTOR_ID, sequence)).isEqualTo(ActionStatus.OK);
    }

    @Test
    void openOfferKeepsRoomForItsPrice() {
        long objectId = dropItemsOfTarget().getFirst();
        fillInventory(Limits.MAX_INVENTORY_SIZE);
        sendOffer();

        long sequence = world.sendAction(ACTOR_ID, new Action.Pickup(objectId), REGION_B);
        world.settle();

        assertThat(world.getResult(ACTOR_ID, sequence)).isEqualTo(ActionStatus.INVENTORY_FULL);
    }

    private long startBlockedLogout() {
        world.blockLink(REGION_A, REGION_B);
        world.sendAction(ACTOR_ID, new Action.Push(TARGET_ID, 0, 0), REGION_B);
        long logoutSequence = world.sendAction(ACTOR_ID, new Action.Logout(), 0);
        world.settle();
        assertThat(world.findRegionId(ACTOR_ID)).isEqualTo(REGION_A);
        return logoutSequence;
    }

    private long sendOffer() {
        return world.sendAction(ACTOR_ID, new Action.OfferTrade(TARGET_ID, ITEM_ID, 0), REGION_B);
    }

    private List<Long> sendEmotes() {
        return IntStream.range(0, Limits.MAX_UNRESOLVED_ACTIONS)
                .mapToObj(emoteId -> world.sendAction(ACTOR_ID, new Action.Emote(emoteId), 0))
                .toList();
    }

    private List<Long> listRecentSequences() {
        return world.getState(ACTOR_ID).recentResults().stream()
                .map(EntityEvent.ActionResult::sequence)
                .toList();
    }

    private List<Long> dropItemsOfTarget() {
        world.getState(TARGET_ID).itemIds().forEach(itemId -> world.runAction(TARGET_ID, new Action.Drop(itemId)));
        return world.listEntities().stream()
                .map(PublishedEntity::id)
                .filter(id -> !Ids.isAvatar(id))
                .toList();
    }

    private void fillInventory(int itemCount) {
        for (int index = Ids.STARTER_ITEM_COUNT; index < itemCount; index++) {
            long itemId = Ids.MIN_GRANTED_ITEM_ID + index;
            world.commitCommand(world.findHomeShardId(itemId), new Command.StartGrant(ACTOR_ID, itemId, 0));
        }
        world.settle();
    }
}
