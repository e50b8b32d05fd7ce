package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.StreamRequest;
import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeNode;
import dev.throng.gateway.view.fixture.FakeRegion;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A gateway gets only what its views can reach. {@link CheckedClient} fails on any gap, wrong value or missing stale mark. */
class CellSubscriptionTest {
    private static final int NODE_COUNT = 3;
    private static final int GATEWAY_ID = 3;
    private static final int BORDER_X = 200_000;
    private static final int Y = 200_000;

    /** Beyond the cells of a viewer, and within the range in which a stranger may be shown. */
    private static final int MIDDLE_DISTANCE = 30_000;

    private FakeWorld world;
    private FakeRegion west;
    private FakeRegion east;
    private FakeNode gateway;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("viewSeedCount", 12));
    }

    @Test
    void mirrorsOnlyNearbyAvatarsAndPerformersButCountsTheCrowd() {
        createWorld(1);
        List<FakeEntity> neighbours = addCrowdAround(50, BORDER_X);
        addCrowdAround(2_000, BORDER_X + MIDDLE_DISTANCE);
        FakeEntity performer = world.addEntity(9_000, BORDER_X + 90_000, Y);
        performer.performer = true;
        CheckedClient client = connectAndSettle(neighbours.getFirst());
        long updateCount = gateway.getCounter("streamUpdates");
        long byteCount = gateway.getCounter("streamBytes");

        client.assertNearestVisible();

        assertThat(gateway.getCounter("mirroredAvatars")).isEqualTo(51);
        assertThat(gateway.getCounter("streamUpdates") - updateCount).isEqualTo(51 * 20);
        assertThat(gateway.getCounter("streamBytes") - byteCount).isLessThan(30_000);
        assertThat(client.findTier(performer)).isEqualTo(Tier.FIRST);
        assertThat(Arrays.stream(client.summary.counts()).sum()).isEqualTo(2_050);
    }

    /** A snapshot has no times, so the new leader dates the old departures as recent. */
    @Test
    void countsNoDepartureAgainWhenRestoredReplicaLeadsIdleRegion() {
        createWorld(1);
        List<FakeEntity> crowd = addCrowdAround(100, BORDER_X - 2_000);
        CheckedClient client = connectAndSettle(world.addEntity(9_000, BORDER_X + 2_000, Y));
        crowd.subList(0, 90).forEach(avatar -> avatar.x += 4_000);
        world.runFor(100);
        west.stalled = true;
        world.runFor(4_000);

        west.installSnapshot(2);
        west.changeLeader(2);
        world.runFor(1_500);

        assertThat(Arrays.stream(client.summary.counts()).sum()).isEqualTo(101);
    }

    @Test
    void countsNoOldDepartureWhenFirstSubscribingToRestoredLeader() {
        createWorld(1);
        List<FakeEntity> crowd = addCrowdAround(100, BORDER_X - 2_000);
        world.runFor(500);
        crowd.subList(0, 90).forEach(avatar -> avatar.x += 4_000);
        world.runFor(100);
        west.stalled = true;
        world.runFor(4_000);

        west.installSnapshot(2);
        west.changeLeader(2);
        CheckedClient client = world.connectClient(crowd.getFirst(), GATEWAY_ID);
        world.runFor(1_500);

        assertThat(Arrays.stream(client.summary.counts()).sum()).isEqualTo(100);
    }

    @Test
    void countsNoOldDepartureOfRegionThatHasStoppedTicking() {
        createWorld(1);
        List<FakeEntity> crowd = addCrowdAround(100, BORDER_X - 2_000);
        world.runFor(500);
        crowd.subList(0, 90).forEach(avatar -> avatar.x += 4_000);
        world.runFor(100);
        west.stalled = true;
        world.runFor(2_000);

        CheckedClient client = world.connectClient(crowd.getFirst(), GATEWAY_ID);
        world.runFor(1_500);

        assertThat(gateway.getCounter("streamSubscriptions")).isEqualTo(2);
        assertThat(Arrays.stream(client.summary.counts()).sum()).isEqualTo(100);
    }

    @Test
    void renewsLessOftenWhileFramesArrive() {
        createWorld(1);
        CheckedClient client = connectAndSettle(world.addEntity(1, 50_000, Y));
        var requestCount = new AtomicInteger();
        world.network.blocked = (senderId, _) -> {
            requestCount.addAndGet(senderId == GATEWAY_ID ? 1 : 0);
            return false;
        };

        world.runFor(6_000);
        assertThat(requestCount.getAndSet(0)).isEqualTo(5);
        assertThat(client.resetCount).isZero();

        west.stalled = true;
        world.runFor(6_000);
        assertThat(requestCount.get()).isBetween(14, 15);
    }

    @Test
    void releasesTheCellsThatItsViewerHasLeft() {
        createWorld(1);
        FakeEntity viewer = addCrowdAround(300, BORDER_X).getFirst();
        addCrowdAround(20, BORDER_X + MIDDLE_DISTANCE);
        CheckedClient client = connectAndSettle(viewer);

        viewer.addEvent(new EntityEvent.Teleported(1, 0, MIDDLE_DISTANCE, 0, 0));
        world.runFor(100);
        client.assertNearestVisible();
        world.runFor(7_000);

        assertThat(gateway.getCounter("mirroredAvatars")).isEqualTo(21);
        assertThat(client.staleMarkCount).isZero();
    }

    @Test
    void showsStrangerThatWalksIntoReach() {
        createWorld(1);
        // These keep the region's advertised area, and so the filter, constant.
        world.addEntity(3, BORDER_X - MIDDLE_DISTANCE, Y - MIDDLE_DISTANCE);
        world.addEntity(4, BORDER_X - 500, Y + MIDDLE_DISTANCE);
        FakeEntity walker = world.addEntity(2, BORDER_X - 16_000, Y);
        CheckedClient client = connectAndSettle(world.addEntity(1, BORDER_X - 1_000, Y));
        assertThat(gateway.getCounter("mirroredAvatars")).isOne();

        world.behaviour = entity -> entity.x += entity.id() == walker.id() ? 50 : 0;
        world.runFor(6_000);

        client.assertNearestVisible();
    }

    @Test
    void showsCrowdThatRunningViewerApproachesWithoutAFetch() {
        createWorld(1);
        FakeEntity viewer = world.addEntity(1, BORDER_X - 20_000, Y);
        world.addCrowd(300, new Rectangle(BORDER_X - 20_000, Y - 9_000, BORDER_X + 20_000, Y + 9_000));
        CheckedClient client = connectAndSettle(viewer);

        world.behaviour = entity -> entity.x += entity.id() == viewer.id() ? 50 : 0;
        for (int second = 0; second < 25; second++) {
            client.assertNearestVisible();
        }

        assertThat(client.staleMarkCount).isZero();
        assertThat(gateway.getCounter("streamReplayedRanges")).isZero();
    }

    /** The target's subscription is fresh, but does not cover the destination. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesOrMarksPinnedAvatarThatArrivesOutsideTheCells(boolean requestsLost) {
        createWorld(1);
        FakeEntity pinned = world.addEntity(2, BORDER_X - 2_000, Y);
        world.addEntity(3, BORDER_X + 2_000, Y);
        CheckedClient client = connectAndSettle(world.addEntity(1, BORDER_X - 1_000, Y));
        client.view.setPinned(pinned.id(), true);
        world.network.blocked = (senderId, _) -> requestsLost && senderId == GATEWAY_ID;

        pinned.addEvent(new EntityEvent.Teleported(1, 0, MIDDLE_DISTANCE, 0, 0));
        world.runFor(500);
        assertThat(client.staleMarkCount).isEqualTo(requestsLost ? 1 : 0);
        world.network.blocked = (_, _) -> false;
        world.runFor(8_000);

        assertThat(pinned.getRegionId()).isEqualTo(east.regionId);
        assertCurrent(client, pinned);
    }

    /** An empty region does not tick, so its last frame is older than the departure. */
    @Test
    void marksNoAvatarThatIsHandedOffToAnIdleRegion() {
        createWorld(1);
        east.phaseMs = 5;
        FakeEntity neighbour = world.addEntity(2, BORDER_X - 2_000, Y);
        CheckedClient client = connectAndSettle(world.addEntity(1, BORDER_X - 1_000, Y));
        world.runFor(25);
        east.stalled = true;
        world.runFor(50);

        neighbour.x += 3_000;
        world.runFor(50);
        east.stalled = false;
        world.runFor(200);

        assertThat(neighbour.getRegionId()).isEqualTo(east.regionId);
        assertThat(client.staleMarkCount).isZero();
    }

    /** A fetch after the state would cost a second round trip, which a slow gateway's clients have no time for. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void continuesAvatarWithoutAFetchWhenItsIdentifierReachesTheTargetLate(boolean leavesTarget) {
        createWorld(1);
        FakeEntity pinned = world.addEntity(2, BORDER_X - 2_000, Y);
        world.addEntity(3, BORDER_X + 2_000, Y);
        CheckedClient client = connectAndSettle(world.addEntity(1, BORDER_X - 1_000, Y));
        client.view.setPinned(pinned.id(), true);
        world.network.dropped = CellSubscriptionTest::isFetch;
        world.network.blocked = (senderId, _) -> senderId == GATEWAY_ID;

        pinned.addEvent(new EntityEvent.Teleported(1, 0, MIDDLE_DISTANCE, 0, 0));
        world.runFor(150);
        if (leavesTarget) {
            pinned.addEvent(new EntityEvent.Teleported(1, 0, -MIDDLE_DISTANCE, 0, 0));
        }
        world.runFor(100);
        world.network.blocked = (_, _) -> false;
        world.runFor(200);

        assertCurrent(client, pinned);
    }

    /** The gateway's row of the avatar is its departure to a region that the gateway does not follow. */
    @Test
    void resumeKeepsNeighboursAlthoughTheGatewayHasAnOldOwnRow() {
        createWorld(1);
        FakeEntity neighbour = world.addEntity(2, 20 * BORDER_X, Y);
        FakeEntity traveller = world.addEntity(3, BORDER_X - 9_000, Y + 8_000);
        FakeEntity viewer = world.addEntity(1, BORDER_X - 13_000, Y);
        // These fill the first tier, so that it does not follow the traveller by identifier.
        world.addCrowd(150, Rectangle.ofPoint(viewer.x, Y).expand(300));
        connectAndSettle(viewer);
        CheckedClient client = world.connectClient(traveller, 1);
        traveller.addEvent(new EntityEvent.Teleported(1, 0, neighbour.x - traveller.x, Y - traveller.y, 0));
        world.runFor(1_500);
        client.disconnect();
        neighbour.addEvent(new EntityEvent.Chatted(1, 0, "during the failover"));
        world.runFor(200);

        client.connect(GATEWAY_ID);
        world.runFor(1_000);

        assertCurrent(client, neighbour);
        assertThat(client.events)
                .filteredOn(EntityEvent.Chatted.class::isInstance)
                .hasSize(1);
    }

    /** The avatar arrives outside the cells and leaves again, so no cell that the viewer needs later has a newer version. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void showsNoDepartedRowToViewerThatApproachesAfterUncoveredArrival(boolean logsOut) {
        createWorld(1);
        world.addEntity(2, BORDER_X + MIDDLE_DISTANCE, Y);
        FakeEntity traveller = world.addEntity(3, BORDER_X - 9_000, Y + 8_000);
        FakeEntity viewer = world.addEntity(1, BORDER_X - 13_000, Y);
        // These fill the first tier, so that it does not follow the traveller by identifier.
        world.addCrowd(150, Rectangle.ofPoint(viewer.x, Y).expand(300));
        CheckedClient client = connectAndSettle(viewer);
        assertThat(client.findTier(traveller)).isEqualTo(Tier.SECOND);

        traveller.addEvent(new EntityEvent.Teleported(1, 0, 9_500, -8_000, 0));
        world.runFor(200);
        assertThat(traveller.getRegionId()).isEqualTo(east.regionId);
        if (logsOut) {
            traveller.forcedShardId = world.getHomeId();
        } else {
            traveller.addEvent(new EntityEvent.Teleported(1, 0, MIDDLE_DISTANCE, 0, 0));
        }
        world.runFor(800);
        assertThat(client.findTier(traveller)).isNull();
        world.behaviour = entity -> entity.x += entity.id() == viewer.id() ? 150 : 0;

        for (int tick = 0; tick < 60; tick++) {
            world.runFor(50);
            assertThat(client.findTier(traveller)).as("tier at tick=%d", tick).isNull();
        }
    }

    /** At the greater distance, the gateway does not follow the target until the viewer has teleported. */
    @ParameterizedTest
    @ValueSource(ints = {MIDDLE_DISTANCE, 10 * MIDDLE_DISTANCE})
    void showsNoDepartedRowToViewerThatTeleportsThere(int distance) {
        createWorld(1);
        world.addEntity(2, BORDER_X + distance, Y);
        FakeEntity viewer = world.addEntity(1, BORDER_X - 13_000, Y);
        // These fill the first tier, so that it does not follow the travellers by identifier.
        world.addCrowd(150, Rectangle.ofPoint(viewer.x, Y).expand(300));
        List<FakeEntity> travellers =
                world.addCrowd(150, Rectangle.ofPoint(BORDER_X - 9_000, Y).expand(300));
        CheckedClient client = connectAndSettle(viewer);
        assertThat(travellers).allMatch(traveller -> client.findTier(traveller) == Tier.SECOND);

        travellers.forEach(traveller -> traveller.addEvent(new EntityEvent.Teleported(1, 0, 9_000 + distance, 0, 0)));
        world.runFor(200);
        travellers.forEach(traveller -> traveller.forcedShardId = world.getHomeId());
        world.runFor(1_200);
        viewer.addEvent(new EntityEvent.Teleported(1, 0, 9_000 + distance, 0, 0));

        for (int tick = 0; tick < 60; tick++) {
            world.runFor(50);
            assertThat(travellers.stream()
                            .filter(traveller -> client.findTier(traveller) != null)
                            .count())
                    .as("visible travellers at tick=%d", tick)
                    .isZero();
        }
        client.assertNearestVisible();
    }

    /** A home shard learns of a handoff late, so it can name a region that the avatar has left. */
    @Test
    void findsMemberThroughTheDeparturesOfItsFormerRegion() {
        createWorld(1);
        FakeEntity member = world.addEntity(2, BORDER_X - 1_000, Y + MIDDLE_DISTANCE);
        FakeEntity viewer = world.addEntity(1, BORDER_X - 1_000, Y);
        viewer.roster = new Roster(7, 2, List.of(1L, 2L));
        member.roster = viewer.roster;
        world.runFor(500);
        member.x += 2_000;
        world.runFor(300);
        member.setLocatedRegionId(west.regionId);

        CheckedClient client = world.connectClient(viewer, GATEWAY_ID);
        world.runFor(400);

        assertCurrent(client, member);
    }

    @Test
    void findsPinnedAvatarThatHasJustChangedItsRegion() {
        createWorld(1);
        FakeEntity pinned = world.addEntity(2, BORDER_X - 1_000, Y + MIDDLE_DISTANCE);
        CheckedClient client = connectAndSettle(world.addEntity(1, BORDER_X - 1_000, Y));
        pinned.x += 2_000;
        world.runFor(300);
        pinned.setLocatedRegionId(west.regionId);
        client.view.setOnlineMembers(List.of(1L));

        client.view.setPinned(pinned.id(), true);
        world.runFor(400);

        assertCurrent(client, pinned);
    }

    /** The pin lands outside the viewer's cells, in its own region or in another. */
    @ParameterizedTest
    @ValueSource(ints = {BORDER_X - 20_000, BORDER_X + 20_000})
    void subscribesToNoRegionForDistantPinButShowsItWhenItComesWithinRange(int arrivalX) {
        createWorld(1);
        FakeEntity pinned = world.addEntity(2, 20 * BORDER_X, Y);
        CheckedClient client = connectAndSettle(world.addEntity(1, BORDER_X - 1_000, Y));
        client.view.setPinned(pinned.id(), true);
        world.runFor(5_000);
        assertThat(gateway.getCounter("streamSubscriptions")).isOne();

        pinned.addEvent(new EntityEvent.Teleported(1, 0, arrivalX - pinned.x, 0, 0));
        world.runFor(1_000);

        assertCurrent(client, pinned);
    }

    @Test
    void continuesAvatarThatLeftTheCellsWhileItsObserverWasUnwritable() {
        createWorld(1);
        FakeEntity pinned = world.addEntity(2, BORDER_X - 2_000, Y);
        CheckedClient client = connectAndSettle(world.addEntity(1, BORDER_X - 1_000, Y));
        client.view.setPinned(pinned.id(), true);

        client.writable = false;
        pinned.addEvent(new EntityEvent.Teleported(1, 0, -MIDDLE_DISTANCE, 0, 0));
        world.runFor(4_000);
        assertThat(gateway.getCounter("mirroredAvatars")).isOne();
        pinned.addEvent(new EntityEvent.Emoted(3));
        world.runFor(500);
        client.writable = true;
        world.runFor(500);

        assertCurrent(client, pinned);
        assertThat(client.events).contains(new EntityEvent.Emoted(3));
    }

    /** The new gateway already follows the region, for a viewer elsewhere. */
    @Test
    void resumeFetchesTheVersionsThatTheNewGatewaysFramesDoNotCover() {
        createWorld(1);
        List<FakeEntity> neighbours = addCrowdAround(20, BORDER_X - MIDDLE_DISTANCE);
        connectAndSettle(world.addEntity(9_000, BORDER_X - 1_000, Y));
        CheckedClient client = world.connectClient(neighbours.getFirst(), 2);
        world.runFor(1_000);

        client.disconnect();
        neighbours.getLast().addEvent(new EntityEvent.Emoted(3));
        world.runFor(2_000);
        client.connect(GATEWAY_ID);

        client.assertNearestVisible();
        assertThat(client.leftIds).isEmpty();
        assertThat(client.events).contains(new EntityEvent.Emoted(3));
    }

    @Test
    void coversNewAreaOnlyOnceItsRegionHasConfirmedTheCells() {
        createWorld(1);
        FakeEntity viewer = world.addEntity(1, BORDER_X - 1_000, Y);
        connectAndSettle(viewer);
        long destination = PackedPosition.pack(viewer.x - MIDDLE_DISTANCE, Y, 0);
        world.network.blocked = (senderId, _) -> senderId == GATEWAY_ID;

        viewer.addEvent(new EntityEvent.Teleported(1, 0, -MIDDLE_DISTANCE, 0, 0));
        world.runFor(500);
        assertThat(gateway.mirror.isCovered(destination)).isFalse();
        world.network.blocked = (_, _) -> false;
        world.runFor(500);

        assertThat(gateway.mirror.isCovered(destination)).isTrue();
    }

    @Test
    void recoversFromLossOfTheAnswerWithTheStatesOfNewCells() {
        createWorld(1);
        FakeEntity viewer = world.addEntity(1, BORDER_X - 1_000, Y);
        addCrowdAround(200, BORDER_X - MIDDLE_DISTANCE);
        CheckedClient client = connectAndSettle(viewer);
        var lostLengths = new ArrayList<Integer>();
        world.network.dropped =
                message -> message.length > 3_000 && lostLengths.isEmpty() && lostLengths.add(message.length);

        viewer.addEvent(new EntityEvent.Teleported(1, 0, -MIDDLE_DISTANCE, 0, 0));
        world.runFor(100);

        client.assertNearestVisible();
        assertThat(gateway.getCounter("streamGaps")).isOne();
    }

    /** Towns lie 300 m apart, so each teleport changes the cells, and its observers may keep the avatar in their first tier. */
    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryVersionWhileSubscriptionsChangeUnderFaults(long seed) {
        createWorld(seed);
        east.phaseMs = world.random.nextInt(seed % 2 == 0 ? 5 : 50);
        List<FakeEntity> crowd = new ArrayList<>();
        for (int town = -2; town <= 2; town++) {
            crowd.addAll(addCrowdAround(40, BORDER_X + town * MIDDLE_DISTANCE));
        }
        List<CheckedClient> clients = new ArrayList<>();
        for (int index = 0; index < 5; index++) {
            clients.add(world.connectClient(crowd.get(world.random.nextInt(40) + 40 * index), pickNodeId()));
        }
        world.behaviour = this::changeAtRandom;
        world.runFor(1_000);
        world.network.lossProbability = 0.03;
        world.network.maxDelayMs = seed % 3 == 0 ? 90 : 5;

        for (int step = 0; step < 40; step++) {
            CheckedClient client = clients.get(world.random.nextInt(clients.size()));
            client.view.setPinned(1 + world.random.nextLong(crowd.size()), true);
            injectFault(client);
            world.runFor(world.random.nextInt(400));
            assertThat(clients).allMatch(other -> other.resetCount == 0);
        }
        world.behaviour = entity -> world.moveAtRandom(entity, 20);
        world.network.lossProbability = 0;
        world.network.maxDelayMs = 2;
        world.runFor(1_000);

        for (CheckedClient client : clients) {
            client.assertNearestVisible();
            assertThat(client.resetCount).isZero();
        }
    }

    private void createWorld(long seed) {
        world = new FakeWorld(seed, NODE_COUNT);
        west = world.addRegion(new Rectangle(0, 0, BORDER_X, 2 * Y), 1);
        east = world.addRegion(Rectangle.WORLD, 2);
        gateway = world.getNode(GATEWAY_ID);
    }

    private List<FakeEntity> addCrowdAround(int count, int x) {
        return world.addCrowd(count, Rectangle.ofPoint(x, Y).expand(1_500));
    }

    private CheckedClient connectAndSettle(FakeEntity avatar) {
        world.runFor(500);
        CheckedClient client = world.connectClient(avatar, GATEWAY_ID);
        world.runFor(5_000);
        return client;
    }

    private static void assertCurrent(CheckedClient client, FakeEntity entity) {
        assertThat(client.resetCount).isZero();
        assertThat(client.leftIds).doesNotContain(entity.id());
        assertThat(client.findTier(entity)).isEqualTo(Tier.FIRST);
        assertThat(client.getLag(entity)).isLessThanOrEqualTo(1);
    }

    private static boolean isFetch(byte[] message) {
        try {
            return StreamRequest.CODEC.decode(message) instanceof StreamRequest.Fetch;
        } catch (MalformedMessageException _) {
            return false;
        }
    }

    private int pickNodeId() {
        return 1 + world.random.nextInt(NODE_COUNT);
    }

    private FakeRegion pickRegion() {
        return world.random.nextBoolean() ? west : east;
    }

    private void changeAtRandom(FakeEntity entity) {
        world.moveAtRandom(entity, 20);
        switch (world.random.nextInt(150)) {
            case 0 -> {
                int x = BORDER_X + world.random.nextInt(-2, 3) * MIDDLE_DISTANCE + world.random.nextInt(-1_500, 1_500);
                entity.addEvent(new EntityEvent.Teleported(1, 0, x - entity.x, 0, 0));
            }
            case 1 -> entity.addEvent(new EntityEvent.Emoted(1));
            case 2 -> entity.addEvent(new EntityEvent.CustomStateChanged(new byte[] {(byte) entity.version()}));
            case 3 -> entity.forcedShardId = pickRegion().regionId;
            default -> {}
        }
    }

    private void injectFault(CheckedClient client) {
        FakeRegion region = pickRegion();
        switch (world.random.nextInt(5)) {
            case 0 -> region.changeLeader(pickNodeId());
            case 1 -> {
                client.disconnect();
                world.runFor(world.random.nextInt(2_000));
                client.connect(pickNodeId());
            }
            case 2 -> {
                client.writable = false;
                world.runFor(world.random.nextInt(3_500));
                client.writable = true;
            }
            case 3 -> {
                region.stalled = true;
                world.runFor(world.random.nextInt(400));
                region.stalled = false;
            }
            default -> {
                int nodeId = pickNodeId();
                boolean inbound = world.random.nextBoolean();
                world.network.blocked = (senderId, receiverId) -> (inbound ? receiverId : senderId) == nodeId;
                world.runFor(world.random.nextInt(2_500));
                world.network.blocked = (_, _) -> false;
            }
        }
    }
}
