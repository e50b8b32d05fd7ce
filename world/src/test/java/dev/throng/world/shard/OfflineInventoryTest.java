package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import java.lang.management.ManagementFactory;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Messages to an offline avatar must not each copy its inventory. The tests count the bytes that they allocate. */
class OfflineInventoryTest {
    private static final int ITEM_COUNT = 60_000;
    private static final int MESSAGE_COUNT = 200;
    private static final long MAX_BYTES_PER_MESSAGE = ITEM_COUNT * (long) Long.BYTES;

    private final TestWorld world = new TestWorld();

    @BeforeEach
    void storeLargeAvatar() {
        world.logInWithItems(1, ITEM_COUNT);
        world.runAction(1, new Action.Logout());
    }

    @Test
    void pushesDoNotCopyInventory() {
        world.logIn(2, REGION_A);

        assertCheapMessages(() -> {
            for (int index = 0; index < MESSAGE_COUNT; index++) {
                assertThat(world.runAction(2, new Action.Push(1, 1, 1))).isEqualTo(ActionStatus.NOT_FOUND);
            }
        });
    }

    @Test
    void grantsOfOneEntryShareOneCopy() {
        int homeId = world.findHomeShardId(Ids.MIN_GRANTED_ITEM_ID);
        List<Long> itemIds = LongStream.iterate(Ids.MIN_GRANTED_ITEM_ID, itemId -> itemId + 1)
                .filter(world.getRange(homeId)::contains)
                .limit(MESSAGE_COUNT)
                .boxed()
                .toList();

        assertCheapMessages(() -> {
            world.commitCommands(
                    homeId,
                    itemIds.stream()
                            .<Command>map(itemId -> new Command.StartGrant(1, itemId, 0))
                            .toList());
            world.settle();
        });

        world.logIn(1, REGION_A);
        assertThat(world.getState(1).itemIds()).endsWith(itemIds.toArray(Long[]::new));
    }

    private static void assertCheapMessages(Runnable sendMessages) {
        var threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
        long startBytes = threads.getCurrentThreadAllocatedBytes();
        sendMessages.run();
        assertThat((threads.getCurrentThreadAllocatedBytes() - startBytes) / MESSAGE_COUNT)
                .as("allocated bytes per message")
                .isLessThan(MAX_BYTES_PER_MESSAGE);
    }
}
