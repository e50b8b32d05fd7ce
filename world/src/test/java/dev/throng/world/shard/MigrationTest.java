package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_A;
import static dev.throng.world.shard.TestWorld.REGION_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.world.entity.Avatar;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Kills the worlds of {@link RecordedLog}s at many entries, and continues them in the current format. */
class MigrationTest {
    private static final int KILL_COUNT = 6;

    /** The logs have avatars from 1 to this, and grant items to the last three. */
    private static final int MAX_AVATAR_ID = 13;

    /** The logs grant fewer items than this, all in the first sixteenth of the identifiers' hashes. */
    private static final int GRANTED_ITEM_COUNT = 350;

    @ParameterizedTest
    @ValueSource(
            strings = {
                "interleaving-2",
                "interleaving-3",
                "interleaving-4",
                "interleaving-5",
                "actions-2",
                "actions-3",
                "actions-4",
                "actions-5"
            })
    void killAtAnyEntryLosesAndRepeatsNoAvatarOrItem(String name) {
        RecordedLog log = RecordedLog.readLog(name);
        var random = new SplittableRandom(name.hashCode());
        int messageCount = 0;
        for (int index = 0; index < Integer.getInteger("killCount", KILL_COUNT); index++) {
            int entryCount = index == 0
                    ? log.entries().size()
                    : random.nextInt(log.entries().size());
            TestWorld world = log.upgradeWorld(entryCount, random);
            messageCount += world.countOutboxMessages();

            finishSplitsAndSessions(world);
            List<Long> grantedIds = grantRemainingItems(world);
            LongStream.rangeClosed(1, MAX_AVATAR_ID).forEach(avatarId -> world.logIn(avatarId, REGION_A));
            world.settle();

            assertItemsConserved(world, grantedIds, entryCount);
            assertRostersAgree(world, entryCount);
        }
        assertThat(messageCount).as("messages in channels at the kills").isPositive();
    }

    /** These logs have rules that the random ones miss. {@link RecordedLog} compares the hash before each entry. */
    @ParameterizedTest
    @ValueSource(
            strings = {
                "logouts-in-trade-3",
                "rejoin-4",
                "renewed-logout-4",
                "notices-after-logout-5",
                "tracked-notices-5",
                "former-member-5",
                "restored-session-chat-5"
            })
    void replaysToHashesOfRelease(String name) {
        TestWorld world = RecordedLog.readLog(name).upgradeWorld();

        world.settle();

        assertThat(world.listEntities()).isNotEmpty();
    }

    private static void finishSplitsAndSessions(TestWorld world) {
        world.settle();
        REGION_IDS.forEach(regionId -> world.advanceShard(regionId, Limits.LOGOUT_TIMEOUT_MS));
        for (int step = 0; step < 12; step++) {
            world.listHomeIds().forEach(homeId -> world.commitCommand(homeId, new Command.AdvanceSplit()));
            world.settle();
        }
    }

    /** A grant has no effect if the log has granted its item, so afterwards each item must exist once. */
    private static List<Long> grantRemainingItems(TestWorld world) {
        List<Long> itemIds = LongStream.iterate(Ids.MIN_GRANTED_ITEM_ID, id -> id + 1)
                .filter(new HomeRange(0, 16)::contains)
                .limit(GRANTED_ITEM_COUNT)
                .boxed()
                .toList();
        world.commitCommands(
                world.findHomeShardId(itemIds.getFirst()),
                itemIds.stream()
                        .<Command>map(id -> new Command.StartGrant(MAX_AVATAR_ID, id, 0))
                        .toList());
        world.settle();
        return itemIds;
    }

    private static void assertItemsConserved(TestWorld world, List<Long> grantedIds, int entryCount) {
        List<Long> heldIds = new ArrayList<>();
        List<Long> issuedIds = new ArrayList<>(grantedIds);
        for (PublishedEntity entity : world.listEntities()) {
            if (entity instanceof Avatar avatar) {
                heldIds.addAll(avatar.listItemIds());
                IntStream.range(0, Ids.STARTER_ITEM_COUNT)
                        .forEach(index -> issuedIds.add(Ids.getStarterItemId(avatar.id(), index)));
            } else {
                heldIds.add(entity.itemId());
            }
        }
        assertThat(world.listEntities()).filteredOn(Avatar.class::isInstance).hasSize(MAX_AVATAR_ID);
        assertThat(heldIds.stream().sorted())
                .as("items after entryCount=%d", entryCount)
                .isEqualTo(issuedIds.stream().sorted().toList());
    }

    private static void assertRostersAgree(TestWorld world, int entryCount) {
        for (long avatarId = 1; avatarId <= MAX_AVATAR_ID; avatarId++) {
            Roster roster = world.getAvatar(avatarId).getRoster();
            assertThat(roster.memberIds())
                    .as("members of avatarId=%d after entryCount=%d", avatarId, entryCount)
                    .allSatisfy(memberId ->
                            assertThat(world.getAvatar(memberId).getRoster()).isEqualTo(roster));
        }
    }
}
