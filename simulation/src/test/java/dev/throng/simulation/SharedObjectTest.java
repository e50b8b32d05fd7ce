package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Service;
import dev.throng.rules.GameRules;
import dev.throng.simulation.StudioCluster.Player;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.world.GrantResult;
import dev.throng.world.admin.AreaClient;
import dev.throng.world.admin.AreaListing;
import dev.throng.world.admin.ObjectCommand;
import dev.throng.world.admin.ObjectReport;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.feed.FeedQuery;
import dev.throng.world.shard.WorldMessage;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** A shared object has one owner, sells each item once, and loses none. */
class SharedObjectTest {
    private static final long STALL_ID = Ids.MIN_SHARED_OBJECT_ID + 1;
    private static final Position STALL = new Position(100_000, 100_000, 0);
    private static final long OWNER_ID = 9_999;
    private static final byte[] BUY = {};

    /** Sells its first granted item for any item, which goes to {@link #OWNER_ID}. The state counts sales or timers. */
    private static final class StallRules implements GameRules {
        @Override
        public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
            return Optional.empty();
        }

        @Override
        public Optional<Outcome> useObject(SharedObject object, Use use) {
            return object.itemIds().stream()
                    .findFirst()
                    .filter(_ -> use.itemId() != 0)
                    .map(itemId -> new Outcome(
                            incrementCount(object),
                            new Transfer(itemId, use.avatarId()),
                            new Transfer(use.itemId(), OWNER_ID)));
        }

        @Override
        public Optional<Outcome> handleTimer(SharedObject object) {
            return Optional.of(new Outcome(
                    incrementCount(object), List.of(), readCount(object.state()) < 19 ? 500 : Outcome.CANCEL_TIMER));
        }

        private static byte[] incrementCount(SharedObject object) {
            return ByteBuffer.allocate(Integer.BYTES)
                    .putInt(readCount(object.state()) + 1)
                    .array();
        }
    }

    private final StudioCluster studio = new StudioCluster(new StallRules());

    @AfterEach
    void assertNoDivergence() {
        studio.assertNoDivergence();
    }

    @Test
    void fiveHundredSimultaneousPurchasesGetExactlyTheStock() {
        createStall(STALL_ID, STALL, 0);
        stockStall(STALL_ID, 0, 120).forEach(studio::waitForResult);
        List<Player> buyers = logInBuyers(1, 64);
        long startNs = studio.loop.nanoTime();

        List<Supplier<ActionStatus>> results = buyers.stream()
                .flatMap(buyer ->
                        buyer.getState().itemIds().stream().map(itemId -> startPurchase(buyer, STALL_ID, itemId)))
                .toList();

        assertThat(results.stream()
                        .map(Supplier::get)
                        .collect(Collectors.groupingBy(status -> status, Collectors.counting())))
                .isEqualTo(Map.of(ActionStatus.OK, 120L, ActionStatus.REJECTED_BY_RULES, 392L));
        assertThat(studio.loop.nanoTime() - startNs).isLessThan(TimeUnit.MILLISECONDS.toNanos(500));
        assertThat(buyers)
                .allSatisfy(buyer -> assertThat(buyer.getState().itemIds()).hasSize(Ids.STARTER_ITEM_COUNT));
        assertThat(readCount(buyers.getFirst().client.findEntity(STALL_ID).customState()))
                .isEqualTo(120);
    }

    @Test
    void isVisibleWithinOneHundredMetresWhateverTheCrowdInBetween() {
        long distantId = STALL_ID + 1;
        createStall(STALL_ID, new Position(STALL.x() + 9_500, STALL.y(), 0), 0);
        createStall(distantId, new Position(STALL.x() + 13_000, STALL.y(), 0), 0);

        List<Player> crowd = new ArrayList<>();
        for (int index = 0; index < 135; index++) {
            crowd.add(studio.startLogin(
                    1 + index, new Position(STALL.x() + index % 12 * 30, STALL.y() + index / 12 * 30, 0)));
            studio.runForMs(25);
        }
        studio.runForMs(2_000);

        assertThat(crowd)
                .allMatch(player -> player.client.findEntity(STALL_ID) != null)
                .allMatch(player -> player.client.findEntity(distantId) == null);
    }

    @Test
    void listingHasExactlyTheSharedObjectsOfTheArea() {
        for (int index = 0; index < 6; index++) {
            createStall(STALL_ID + index, new Position(STALL.x() + index * 1_200_000, STALL.y(), 0), 0);
        }
        callObject(STALL_ID + 2, new ObjectCommand.Remove(0));
        Player bystander = studio.logIn(1, STALL);
        long itemId = studio.describeAvatar(1).avatars().getFirst().itemIds().getFirst();
        assertThat(bystander.runAction(new Action.Drop(itemId))).isEqualTo(ActionStatus.OK);

        assertThat(listObjectIds(0)).containsExactly(STALL_ID, STALL_ID + 1, STALL_ID + 3, STALL_ID + 4);
        assertThat(listObjectIds(STALL_ID + 1)).containsExactly(STALL_ID + 3, STALL_ID + 4);
    }

    @Test
    void conservesItemsAndTimersThroughHandoffsSplitsAndFailovers() {
        List<Long> stallIds = LongStream.range(STALL_ID, STALL_ID + 6).boxed().toList();
        long clockId = STALL_ID + 100;
        createStall(clockId, STALL, 500);
        stallIds.forEach(stallId ->
                createStall(stallId, new Position(STALL.x() + 1_000 * (int) (stallId - STALL_ID), STALL.y(), 0), 0));
        var random = new SplittableRandom(Long.getLong("objectSeed", 1));
        List<Player> buyers = new ArrayList<>();
        List<Supplier<ActionStatus>> results = new ArrayList<>();
        Set<List<Long>> stallRegionPairs = new HashSet<>();
        List<SimulatedNode> nodes = studio.cluster.getNodes();
        for (int round = 0; round < nodes.size(); round++) {
            buyers.addAll(logInBuyers(buyers.size() + 1, 14));
            for (int step = 0; step < 60; step++) {
                if (step == 20) {
                    nodes.get(round).stop(true);
                    nodes.get((round + 3) % nodes.size()).stop(true);
                }
                var _ = stockStall(stallIds.get(step % stallIds.size()), 4 * (round * 60 + step), 4);
                for (Player buyer : buyers) {
                    List<Long> itemIds = buyer.getState().itemIds();
                    if (random.nextInt(8) == 0 && !itemIds.isEmpty()) {
                        results.add(
                                startPurchase(buyer, stallIds.get(random.nextInt(stallIds.size())), itemIds.getLast()));
                    }
                    buyer.client.getEntities().stream()
                            .filter(entity -> Ids.isSharedObject(entity.id()))
                            .forEach(entity -> stallRegionPairs.add(List.of(entity.id(), (long) entity.regionId())));
                }
                studio.runForMs(Limits.TICK_MS);
            }
            nodes.stream().filter(node -> node.findProcess().isEmpty()).forEach(SimulatedNode::start);
            studio.runUntil(() -> studio.cluster.listDegradedShards().isEmpty());
        }
        results.add(startPurchase(
                buyers.getFirst(),
                STALL_ID,
                buyers.getFirst().getState().itemIds().getFirst()));
        studio.cutPower();
        List<ActionStatus> statuses = results.stream().map(Supplier::get).toList();
        assertThat(callObject(stallIds.getLast(), new ObjectCommand.Remove(1)).status())
                .isEqualTo(ObjectReport.Status.REMOVED);
        studio.runForMs(1_000);

        FeedConsumer feed = new FeedConsumer(studio, 0, 1, FeedQuery.MAX_PAGE_BYTES).catchUp();
        Map<Long, Long> holdersByItemId = new TreeMap<>();
        stallIds.forEach(stallId -> callObject(stallId, new ObjectCommand.Describe())
                .objects()
                .forEach(stall -> stall.itemIds()
                        .forEach(itemId ->
                                assertThat(holdersByItemId.put(itemId, stallId)).isNull())));
        LongStream.rangeClosed(1, buyers.size())
                .forEach(avatarId -> studio.describeAvatar(avatarId)
                        .avatars()
                        .getFirst()
                        .itemIds()
                        .forEach(itemId -> assertThat(holdersByItemId.put(itemId, avatarId))
                                .isNull()));
        Map<Long, Long> expectedHolders = FeedConsumer.computeHolders(feed.events);
        expectedHolders.values().removeIf(holderId -> holderId == OWNER_ID);
        int saleCount = Collections.frequency(statuses, ActionStatus.OK);

        assertThat(stallRegionPairs.size()).as("objects were handed off").isGreaterThan(stallIds.size() + 3);
        assertThat(studio.sumCounter("homeSplits")).isPositive();
        assertThat(statuses)
                .contains(ActionStatus.OK, ActionStatus.REJECTED_BY_RULES)
                .isSubsetOf(ActionStatus.OK, ActionStatus.REJECTED_BY_RULES, ActionStatus.ITEM_NOT_OWNED);
        assertThat(holdersByItemId).isEqualTo(expectedHolders);
        assertThat(feed.listEvents(FeedEvent.ObjectUse.class)).hasSize(saleCount);
        assertThat(studio.describeAvatar(OWNER_ID).avatars().getFirst().itemCount())
                .isEqualTo(Ids.STARTER_ITEM_COUNT + saleCount);
        assertThat(feed.listEvents(FeedEvent.ObjectTimer.class))
                .extracting(timer -> readCount(timer.state()))
                .containsExactlyInAnyOrderElementsOf(
                        IntStream.rangeClosed(1, 20).boxed().toList());
    }

    @Test
    void refusesOtherActionsAndReturnsTheItemOfEveryRefusedUse() {
        createStall(STALL_ID, STALL, 0);
        Player near = studio.logIn(1, STALL);
        Player distant = studio.logIn(2, new Position(STALL.x() + Limits.USE_REACH + 1, STALL.y(), 0));
        long itemId = Ids.getStarterItemId(1, 0);

        assertThat(Stream.of(
                                new Action.Push(STALL_ID, 1, 1),
                                new Action.Pickup(STALL_ID),
                                new Action.OfferTrade(STALL_ID, itemId, 0),
                                new Action.UseObject(2, itemId, BUY),
                                new Action.UseObject(STALL_ID + 1, itemId, BUY),
                                new Action.Push(STALL_ID + 1, 1, 1))
                        .map(near::runAction))
                .containsOnly(ActionStatus.NOT_FOUND);
        assertThat(startPurchase(near, STALL_ID, 5).get()).isEqualTo(ActionStatus.ITEM_NOT_OWNED);
        assertThat(startPurchase(distant, STALL_ID, Ids.getStarterItemId(2, 0)).get())
                .isEqualTo(ActionStatus.OUT_OF_REACH);
        assertThat(List.of(near, distant))
                .allSatisfy(player -> assertThat(player.getState().itemIds()).hasSize(Ids.STARTER_ITEM_COUNT));
    }

    @Test
    void identifierHasOneHistoryAndRemovalLosesNoItem() {
        Player viewer = studio.logIn(1, STALL);
        assertThat(callObject(STALL_ID, new ObjectCommand.Describe()).status())
                .isEqualTo(ObjectReport.Status.NOT_FOUND);
        assertThat(List.of(
                        createStall(STALL_ID, STALL, 0),
                        createStall(STALL_ID, STALL, 0),
                        createStall(STALL_ID, STALL, 1)))
                .containsExactly(ObjectReport.Status.OK, ObjectReport.Status.OK, ObjectReport.Status.OTHER_DEFINITION);
        stockStall(STALL_ID, 0, 1).forEach(studio::waitForResult);
        studio.runUntil(() -> viewer.client.findEntity(STALL_ID) != null);

        assertThat(callObject(STALL_ID, new ObjectCommand.Remove(0)).status()).isEqualTo(ObjectReport.Status.NOT_EMPTY);
        assertThat(callObject(STALL_ID, new ObjectCommand.Remove(1)).status()).isEqualTo(ObjectReport.Status.REMOVED);

        studio.runUntil(() -> viewer.client.findEntity(STALL_ID) == null
                && viewer.getState().itemIds().contains(Ids.MIN_GRANTED_ITEM_ID));
        assertThat(createStall(STALL_ID, STALL, 0)).isEqualTo(ObjectReport.Status.REMOVED);
        assertThat(startPurchase(viewer, STALL_ID, 0).get()).isEqualTo(ActionStatus.NOT_FOUND);
        assertThat(studio.waitForResult(stockStall(STALL_ID, 1, 1).getFirst())).isEqualTo(GrantResult.INVENTORY_FULL);
    }

    @Test
    void delayedCopyOfRefusedRemovalHasNoEffect() {
        Player buyer = studio.logIn(1, STALL);
        createStall(STALL_ID, STALL, 0);
        stockStall(STALL_ID, 0, 1).forEach(studio::waitForResult);
        List<Runnable> redeliveries = new ArrayList<>();
        studio.cluster.getPeerNetwork().observeDeliveries(Service.WORLD, (message, redelivery) -> {
            if (WorldMessage.CODEC.decode(message) instanceof WorldMessage.ObjectRequest) {
                redeliveries.add(redelivery);
            }
        });
        assertThat(callObject(STALL_ID, new ObjectCommand.Remove(0)).status()).isEqualTo(ObjectReport.Status.NOT_EMPTY);
        assertThat(startPurchase(buyer, STALL_ID, Ids.getStarterItemId(1, 0)).get())
                .isEqualTo(ActionStatus.OK);

        assertThat(redeliveries).isNotEmpty();
        redeliveries.forEach(Runnable::run);

        assertThat(callObject(STALL_ID, new ObjectCommand.Describe()).status()).isEqualTo(ObjectReport.Status.OK);
        assertThat(callObject(STALL_ID, new ObjectCommand.Remove(0)).status()).isEqualTo(ObjectReport.Status.REMOVED);
    }

    private List<Player> logInBuyers(int firstId, int count) {
        return IntStream.range(firstId, firstId + count)
                .mapToObj(avatarId -> studio.logIn(
                        avatarId, new Position(STALL.x() + avatarId * 613 % 6_000, STALL.y() + 10 * avatarId, 0)))
                .toList();
    }

    private static Supplier<ActionStatus> startPurchase(Player buyer, long stallId, long itemId) {
        long sequence = buyer.sendAction(new Action.UseObject(stallId, itemId, BUY));
        return () -> buyer.waitForResult(sequence);
    }

    private ObjectReport.Status createStall(long objectId, Position position, int timerMs) {
        return callObject(
                        objectId,
                        new ObjectCommand.Create(
                                new ObjectCommand.Definition(position, new byte[Integer.BYTES], timerMs), 0))
                .status();
    }

    private List<CompletableFuture<GrantResult>> stockStall(long stallId, int firstIndex, int count) {
        return IntStream.range(firstIndex, firstIndex + count)
                .mapToObj(index -> {
                    var result = new CompletableFuture<GrantResult>();
                    studio.getWorld().grantItem(stallId, Ids.MIN_GRANTED_ITEM_ID + index, result);
                    return result;
                })
                .toList();
    }

    private ObjectReport callObject(long objectId, ObjectCommand command) {
        var result = new CompletableFuture<ObjectReport>();
        studio.getWorld().getObjectClient().applyCommand(objectId, command, result);
        return studio.waitForResult(result);
    }

    private List<Long> listObjectIds(long afterId) {
        var result = new CompletableFuture<AreaClient.Answers>();
        var query = new AreaListing.Query(AreaListing.Kind.SHARED_OBJECTS, 0, 0, 4_900_000, 200_000, afterId);
        studio.getWorld().getAreaClient().listArea(query, result);
        return studio.waitForResult(result).mergeListings().rows().stream()
                .map(AreaListing.Row::entityId)
                .toList();
    }

    private static int readCount(byte[] state) {
        return ByteBuffer.wrap(state).getInt();
    }
}
