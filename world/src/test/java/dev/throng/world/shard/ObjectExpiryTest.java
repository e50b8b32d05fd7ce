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
import dev.throng.protocol.node.PublishedEntity;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ObjectExpiryTest {
    private static final long DROPPER_ID = 1;
    private static final long ITEM_ID = Ids.getStarterItemId(DROPPER_ID, 0);
    private static final int LIFETIME_MS = 30_000;

    private final TestWorld world = new TestWorld();

    @BeforeEach
    void logInDropper() {
        world.logIn(DROPPER_ID, REGION_A);
    }

    @Test
    void objectReturnsAfterTenMinutesByDefault() {
        long objectId = dropItem();
        world.runAction(DROPPER_ID, new Action.Logout());

        world.advanceShard(REGION_A, 600_000 - Limits.TICK_MS - 1);
        assertThat(world.findRegionId(objectId)).isEqualTo(REGION_A);
        world.advanceShard(REGION_A, 1);
        world.settle();

        world.logIn(DROPPER_ID, REGION_B);
        assertReturned(objectId);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void objectReturnsToOnlineDropper(boolean inHandoff) {
        world.setObjectLifetime(LIFETIME_MS / 1000);
        long objectId = dropItem();
        if (inHandoff) {
            world.startHandoff(DROPPER_ID, REGION_B);
        }

        world.advanceShard(REGION_A, LIFETIME_MS);
        world.settle();

        assertReturned(objectId);
        assertThat(world.listEvents(DROPPER_ID, EntityEvent.ItemAdded.class))
                .containsExactly(new EntityEvent.ItemAdded(ITEM_ID));
    }

    @Test
    void objectKeepsItsAgeThroughHandoffsAndSnapshots() {
        world.setObjectLifetime(LIFETIME_MS / 1000);
        world.advanceShard(REGION_B, 1_000_000);
        long objectId = dropItem();
        world.advanceShard(REGION_A, 10_000);
        world.startHandoff(objectId, REGION_B);
        world.settle();
        world.advanceShard(REGION_B, 10_000);
        world.startHandoff(objectId, REGION_C);
        world.settle();
        world.getShard(REGION_C).replaceLeader();
        world.getShard(REGION_C).replaceLeader();

        world.advanceShard(REGION_C, 9_999);
        assertThat(world.findRegionId(objectId)).isEqualTo(REGION_C);
        world.advanceShard(REGION_C, 1);
        world.settle();

        assertReturned(objectId);
    }

    @Test
    void objectReturnsToFullInventory() {
        world.setObjectLifetime(LIFETIME_MS / 1000);
        long objectId = dropItem();
        world.logInWithItems(DROPPER_ID, Limits.MAX_GRANTED_INVENTORY_SIZE);

        world.advanceShard(REGION_A, LIFETIME_MS);

        assertReturned(objectId);
    }

    /** An entry applies its messages before its timers. */
    @ParameterizedTest
    @CsvSource({"true, OK", "false, NOT_FOUND"})
    void pickupThatRacesExpiryGivesItemToOneAvatar(boolean sameEntry, ActionStatus expectedStatus) {
        world.setObjectLifetime(LIFETIME_MS / 1000);
        world.logIn(2, REGION_B);
        long sequence = world.sendAction(2, new Action.Pickup(dropItem()), REGION_A);
        if (sameEntry) {
            world.deliverPackets();
        }

        world.advanceShard(REGION_A, LIFETIME_MS);
        world.settle();

        assertThat(world.getResult(2, sequence)).isEqualTo(expectedStatus);
        assertThat(world.getAvatar(sameEntry ? 2 : DROPPER_ID).listItemIds()).containsOnlyOnce(ITEM_ID);
        assertThat(world.getAvatar(sameEntry ? DROPPER_ID : 2).listItemIds()).doesNotContain(ITEM_ID);
    }

    @Test
    void shorterLifetimeReturnsExistingObjectsInBoundedSteps() {
        world.logInWithItems(DROPPER_ID, 500);
        List<Long> itemIds = world.getAvatar(DROPPER_ID).listItemIds();
        itemIds.forEach(itemId -> world.sendAction(DROPPER_ID, new Action.Drop(itemId), 0));
        world.advanceShard(REGION_A, 1_000);
        assertThat(world.getAvatar(DROPPER_ID).listItemIds()).isEmpty();

        world.setObjectLifetime(1);
        assertThat(world.getAvatar(DROPPER_ID).listItemIds()).isEqualTo(itemIds.subList(0, 400));
        world.advanceShard(REGION_A, 0);

        assertThat(world.getAvatar(DROPPER_ID).listItemIds()).isEqualTo(itemIds);
    }

    @Test
    void objectOfEarlierFormatStays() {
        TestWorld upgraded = RecordedLog.readLog("actions-5").upgradeWorld();
        List<Long> objectIds = upgraded.listEntities().stream()
                .map(PublishedEntity::id)
                .filter(id -> !Ids.isAvatar(id))
                .toList();

        TestWorld.REGION_IDS.forEach(regionId -> upgraded.advanceShard(regionId, 700_000));

        assertThat(objectIds).isNotEmpty().allMatch(objectId -> upgraded.findRegionId(objectId) != 0);
    }

    private long dropItem() {
        world.sendAction(DROPPER_ID, new Action.Drop(ITEM_ID), 0);
        return world.listEntities().stream()
                .filter(entity -> entity.itemId() == ITEM_ID)
                .findFirst()
                .orElseThrow()
                .id();
    }

    private void assertReturned(long objectId) {
        assertThat(world.findRegionId(objectId)).as("region of the object").isZero();
        assertThat(world.getState(DROPPER_ID).itemIds().stream().filter(itemId -> itemId == ITEM_ID))
                .hasSize(1);
    }
}
