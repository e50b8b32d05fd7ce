package dev.throng.world.shard;

import static dev.throng.world.shard.TestWorld.REGION_IDS;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.PublishedEntity;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Interleaves actions, handoffs, logins, splits of home shards and leader changes with lost, repeated and reordered packets. Its delays
 * outlast hints, trades and sessions, which the whole-cluster simulator's seldom do.
 */
class RandomInterleavingTest {
    private static final int AVATAR_COUNT = 8;
    private static final int STEP_COUNT = 4_000;
    private static final int MAX_UNRESOLVED_COUNT = 16;
    private static final long PARTY_ID = 100;
    private static final Roster PARTY = new Roster(PARTY_ID, 1, List.of(1L, 2L, 3L));

    private static final int MAX_HOME_COUNT = 16;

    /** These stay offline, so each one's items take a single route and must arrive in order. */
    private static final List<Long> GRANTEE_IDS = List.of(11L, 12L, 13L);

    private record SentAction(long avatarId, long sequence, Action action) {}

    private final TestWorld world = new TestWorld();
    private final List<SentAction> sentActions = new ArrayList<>();
    private final List<SentAction> unresolvedActions = new ArrayList<>();
    private final List<Long> avatarIds =
            LongStream.rangeClosed(1, AVATAR_COUNT).boxed().toList();
    private final Map<Long, List<Long>> grantedItemIds = new TreeMap<>();
    private RandomGenerator random = new SplittableRandom(0);

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("seedCount", 40));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void conservesItemsAndResolvesEveryActionOnce(long seed) {
        runScenario(seed, this::takeStep);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void expiredObjectsReturnOnce(long seed) {
        world.setObjectLifetime(30);

        runScenario(seed, this::takeStep);

        assertThat(world.listEntities())
                .as("entities after every object's lifetime")
                .hasSize(AVATAR_COUNT);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void splitsOfHomeShardsLoseRepeatAndReorderNothing(long seed) {
        // One shard at a time owns all of these items.
        var itemRange = new HomeRange((int) (seed % MAX_HOME_COUNT), MAX_HOME_COUNT);
        Iterator<Long> itemIds = LongStream.iterate(Ids.MIN_GRANTED_ITEM_ID, id -> id + 1)
                .filter(itemRange::contains)
                .iterator();
        runScenario(seed, () -> {
            takeStep();
            takeHomeStep(itemIds);
        });

        assertThat(world.listHomeIds())
                .filteredOn(id -> !world.getRange(id).isEmpty())
                .hasSizeGreaterThan(3);
        grantedItemIds.forEach((avatarId, expectedIds) -> {
            // A repeated grant finds its record in whichever shard now owns the item.
            expectedIds.forEach(
                    id -> world.commitCommand(world.findHomeShardId(id), new Command.StartGrant(avatarId, id, 0)));
            world.logIn(avatarId, drawElement(REGION_IDS));
            assertThat(world.getState(avatarId).itemIds().stream().skip(Ids.STARTER_ITEM_COUNT))
                    .containsExactlyElementsOf(expectedIds);
        });
    }

    private void runScenario(long seed, Runnable stepper) {
        random = new SplittableRandom(seed);
        world.commitCommand(world.findHomeShardId(PARTY_ID), new Command.AdmitGroup(PARTY));
        avatarIds.forEach(
                avatarId -> world.startLogin(avatarId, drawElement(REGION_IDS), avatarId <= 3 ? PARTY : Roster.NONE));
        for (int step = 0; step < STEP_COUNT; step++) {
            stepper.run();
        }
        world.healLinks();
        world.settle();
        REGION_IDS.forEach(regionId -> world.advanceShard(regionId, Limits.LOGOUT_TIMEOUT_MS));
        world.settle();
        avatarIds.forEach(avatarId -> world.logIn(avatarId, drawElement(REGION_IDS)));

        assertItemsConserved();
        assertThat(sentActions).hasSizeGreaterThan(100).allSatisfy(this::assertResolvedOnce);
        assertRostersAgree();
    }

    private void takeStep() {
        List<? extends PublishedEntity> entities = world.listEntities();
        int choice = random.nextInt(100);
        if (choice < 45) {
            world.deliverRandomPacket(random);
            world.deliverRandomPacket(random);
        } else if (choice < 70) {
            world.advanceShard(drawElement(world.listShardIds()), random.nextInt(40) == 0 ? 21_000 : Limits.TICK_MS);
        } else if (choice < 72) {
            world.getShard(drawElement(world.listShardIds())).replaceLeader();
        } else if (choice < 73) {
            world.healLinks();
            world.blockLink(drawElement(world.listShardIds()), drawElement(world.listShardIds()));
        } else if (choice < 77 || entities.isEmpty()) {
            world.startLogin(drawElement(avatarIds), drawElement(REGION_IDS), Roster.NONE);
        } else if (choice < 82) {
            world.startHandoff(drawElement(entities).id(), drawElement(REGION_IDS));
        } else {
            long avatarId = drawElement(avatarIds);
            unresolvedActions.removeIf(sent -> world.getResult(sent.avatarId, sent.sequence) != ActionStatus.PENDING);
            if (world.findRegionId(avatarId) != 0
                    && !world.getAvatar(avatarId).isLoggingOut()
                    && unresolvedActions.stream()
                                    .filter(sent -> sent.avatarId == avatarId)
                                    .count()
                            < MAX_UNRESOLVED_COUNT) {
                Action action = drawAction(
                        world.getState(avatarId), drawElement(entities).id());
                long sequence =
                        world.sendAction(avatarId, action, random.nextInt(4) == 0 ? 0 : drawElement(REGION_IDS));
                sentActions.add(new SentAction(avatarId, sequence, action));
                unresolvedActions.add(sentActions.getLast());
            }
        }
    }

    private void takeHomeStep(Iterator<Long> itemIds) {
        int homeId = drawElement(world.listHomeIds());
        HomeRange range = world.getRange(homeId);
        int choice = random.nextInt(100);
        if (choice < 2 && !range.isEmpty() && range.modulus() < MAX_HOME_COUNT) {
            world.startSplit(homeId);
        } else if (choice < 25) {
            world.commitCommand(homeId, new Command.AdvanceSplit());
        } else if (choice < 30) {
            // A leader can propose a login that it planned before the fence.
            var identity = new Identity(drawElement(avatarIds), false, Roster.NONE);
            world.commitCommand(
                    homeId, new Command.LogIn(identity, Roster.NONE, TestWorld.SPAWN, drawElement(REGION_IDS), 0));
        } else if (choice < 40) {
            grantItem(drawElement(GRANTEE_IDS), itemIds.next());
        } else {
            world.listHomeIds().forEach(_ -> world.deliverRandomPacket(random));
        }
    }

    private void grantItem(long avatarId, long itemId) {
        int homeId = world.findHomeShardId(itemId);
        world.commitCommand(homeId, new Command.StartGrant(avatarId, itemId, 0));
        if (world.getRange(homeId).contains(itemId)) {
            grantedItemIds.computeIfAbsent(avatarId, _ -> new ArrayList<>()).add(itemId);
        }
    }

    private Action drawAction(AvatarState state, long entityId) {
        long itemId = state.itemIds().isEmpty() ? 0 : drawElement(state.itemIds());
        if (!state.openTrades().isEmpty() && random.nextBoolean()) {
            return TradeReplies.drawReply(state, itemId, random);
        }
        List<EntityEvent.Invited> invitations = world.listEvents(state.avatarId(), EntityEvent.Invited.class);
        return switch (random.nextInt(14)) {
            case 0 -> new Action.Logout();
            case 1 -> new Action.Drop(itemId);
            case 2, 3 -> new Action.Pickup(entityId);
            case 4 -> new Action.LeaveGroup();
            case 5, 6 -> new Action.InviteToGroup(drawElement(avatarIds));
            case 7, 8 ->
                invitations.isEmpty() || random.nextInt(4) == 0
                        ? new Action.CreateGroup()
                        : new Action.JoinGroup(invitations.getLast().groupId());
            case 9, 10 -> new Action.Push(drawElement(avatarIds), 1, -1);
            default -> new Action.OfferTrade(random.nextInt(8) == 0 ? entityId : drawElement(avatarIds), itemId, 0);
        };
    }

    private void assertItemsConserved() {
        List<Long> heldItemIds = new ArrayList<>();
        List<Long> issuedItemIds = new ArrayList<>();
        world.listEntities().stream()
                .map(PublishedEntity::itemId)
                .filter(itemId -> itemId != 0)
                .forEach(heldItemIds::add);
        for (long avatarId : avatarIds) {
            heldItemIds.addAll(world.getState(avatarId).itemIds());
            IntStream.range(0, Ids.STARTER_ITEM_COUNT)
                    .forEach(index -> issuedItemIds.add(Ids.getStarterItemId(avatarId, index)));
        }
        assertThat(heldItemIds).containsExactlyInAnyOrderElementsOf(issuedItemIds);
    }

    private void assertResolvedOnce(SentAction sent) {
        ActionStatus status = world.getResult(sent.avatarId, sent.sequence);
        assertThat(status).isNotEqualTo(ActionStatus.PENDING);
        assertThat(world.listEvents(sent.avatarId, EntityEvent.ActionResult.class))
                .filteredOn(result -> result.sequence() == sent.sequence)
                .hasSizeLessThanOrEqualTo(1);
        if (sent.action instanceof Action.Push push) {
            assertThat(world.listEvents(push.targetId(), EntityEvent.Pushed.class))
                    .filteredOn(pushed -> pushed.actorId() == sent.avatarId && pushed.actorSequence() == sent.sequence)
                    .hasSize(status == ActionStatus.OK ? 1 : 0);
        }
    }

    private void assertRostersAgree() {
        for (long avatarId : avatarIds) {
            Roster roster = world.getState(avatarId).roster();
            assertThat(roster.groupId() == 0 || roster.memberIds().contains(avatarId))
                    .as("avatarId=%d is in %s", avatarId, roster)
                    .isTrue();
            assertThat(roster.memberIds())
                    .allSatisfy(memberId ->
                            assertThat(world.getState(memberId).roster()).isEqualTo(roster));
        }
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }
}
