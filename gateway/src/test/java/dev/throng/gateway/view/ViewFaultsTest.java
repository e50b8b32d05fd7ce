package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeNode;
import dev.throng.gateway.view.fixture.FakeRegion;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.testing.ExpectedFailure;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Views under faults. {@link CheckedClient} fails on any gap, repeat, wrong value or missing stale mark. */
class ViewFaultsTest {
    private static final int CENTRE = 100_000;
    private static final int NODE_COUNT = 4;

    private FakeWorld world;
    private List<FakeEntity> crowd;

    static LongStream listSeeds() {
        return LongStream.range(0, Long.getLong("viewSeedCount", 12));
    }

    /** Creates four regions that meet in the middle of a crowd, whose members do everything that a version can carry. */
    private void createWorld(long seed, int avatarCount) {
        world = new FakeWorld(seed, NODE_COUNT);
        world.addRegion(new Rectangle(0, 0, CENTRE, CENTRE), 1);
        world.addRegion(new Rectangle(0, 0, CENTRE, Limits.WORLD_SIZE), 2);
        world.addRegion(new Rectangle(0, 0, Limits.WORLD_SIZE, CENTRE), 3);
        world.addRegion(Rectangle.WORLD, 4);
        crowd = world.addCrowd(avatarCount, new Rectangle(CENTRE, CENTRE, CENTRE, CENTRE).expand(800));
        var roster = new Roster(7, 1, List.of(1L, 2L, 3L, 4L));
        crowd.subList(0, 4).forEach(member -> member.roster = roster);
        world.behaviour = this::changeAtRandom;
    }

    private void changeAtRandom(FakeEntity entity) {
        int choice = world.random.nextInt(200);
        world.moveAtRandom(entity, choice < 2 ? 300 : choice < 10 ? 127 : 20);
        switch (choice) {
            case 20, 21 -> entity.z = world.random.nextInt(70);
            case 22 -> entity.addEvent(new EntityEvent.Chatted(entity.version(), 0, "é".repeat(128)));
            case 23 -> entity.addEvent(new EntityEvent.ActionResult(entity.version(), ActionStatus.OK));
            case 24 -> entity.addEvent(new EntityEvent.CustomStateChanged(new byte[] {(byte) entity.version()}));
            case 25, 26 -> entity.forcedShardId = pickRegion().regionId;
            default -> {}
        }
    }

    private FakeRegion pickRegion() {
        return world.regions.get(world.random.nextInt(world.regions.size()));
    }

    private int pickNodeId() {
        return 1 + world.random.nextInt(NODE_COUNT);
    }

    private CheckedClient connectAndSettle(int nodeId) {
        CheckedClient client = world.connectClient(crowd.getFirst(), nodeId);
        world.runFor(1_000);
        return client;
    }

    @Test
    void sessionLearnsEveryAcknowledgementThatItsFrameCarries() {
        createWorld(1, 4);
        world.behaviour = entity -> world.moveAtRandom(entity, 1);
        CheckedClient client = connectAndSettle(1);
        FakeNode node = world.getNode(1);
        LongSupplier poller = node.viewPoller;
        node.viewPoller = () -> Limits.TICK_NS;
        world.runFor(Limits.TICK_MS);
        int frameCount = client.frameCount;
        // Until the frame is sent, the mirror's thread writes a version after each read of the own avatar.
        client.ownVersionListener = () -> world.runFor(client.frameCount == frameCount ? Limits.TICK_MS : 0);
        var _ = poller.getAsLong();

        assertThat(client.frameCount).isGreaterThan(frameCount);
        assertThat(client.reportedSequence).isGreaterThanOrEqualTo(client.acknowledgedSequence);
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void keepsEveryVersionThroughLossReorderingLeaderChangesAndResumes(long seed) {
        createWorld(seed, 220);
        world.regions.forEach(region -> region.phaseMs = world.random.nextInt(seed % 2 == 0 ? 5 : 50));
        List<CheckedClient> clients = crowd.subList(0, 6).stream()
                .map(avatar -> world.connectClient(avatar, pickNodeId()))
                .toList();
        world.runFor(1_000);
        world.network.lossProbability = 0.03;
        world.network.maxDelayMs = seed % 3 == 0 ? 90 : 5;
        for (int step = 0; step < 40; step++) {
            injectFault(clients.get(world.random.nextInt(clients.size())));
            world.runFor(world.random.nextInt(300));
        }
        world.network.lossProbability = 0;
        world.network.maxDelayMs = 2;
        world.runFor(1_000);
        for (CheckedClient client : clients) {
            assertThat(client.resetCount).isZero();
            client.assertNearestVisible();
        }
        for (CheckedClient member : clients.subList(0, 4)) {
            assertThat(member.leftIds).doesNotContain(1L, 2L, 3L, 4L);
        }
        assertThat(IntStream.rangeClosed(1, NODE_COUNT)
                        .mapToLong(nodeId -> world.getNode(nodeId).getCounter("streamGaps"))
                        .sum())
                .isPositive();
    }

    private void injectFault(CheckedClient client) {
        FakeRegion region = pickRegion();
        switch (world.random.nextInt(7)) {
            case 0 -> region.changeLeader(pickNodeId());
            case 1 -> client.connect(pickNodeId());
            case 2 -> {
                client.disconnect();
                world.runFor(world.random.nextInt(1_000));
                client.connect(pickNodeId());
            }
            case 3 -> {
                client.writable = false;
                world.runFor(world.random.nextInt(1_000));
                client.writable = true;
            }
            case 4 -> {
                region.stalled = true;
                world.runFor(world.random.nextInt(400));
                region.stalled = false;
            }
            case 5 -> {
                int nodeId = pickNodeId();
                region.installSnapshot(nodeId);
                region.changeLeader(nodeId);
            }
            default -> {
                int nodeId = pickNodeId();
                world.network.blocked = (_, receiverId) -> receiverId == nodeId;
                world.runFor(world.random.nextInt(400));
                world.network.blocked = (_, _) -> false;
            }
        }
    }

    @Test
    void resumesAfterFiveSecondsOnGatewayWithoutSubscriptions() {
        createWorld(1, 300);
        CheckedClient client = connectAndSettle(1);
        client.disconnect();
        world.runFor(5_000);
        client.connect(2);
        world.runFor(500);

        assertThat(world.getNode(2).getCounter("streamReplayedRanges")).isPositive();
        assertThat(client.getLag(client.avatar)).isLessThanOrEqualTo(2);
        client.assertNearestVisible();
        assertThat(client.resetCount).isZero();
        assertThat(client.leftIds).isEmpty();
    }

    /** The first spatial index after a region's keyframe lacks the avatars that were in handoff. */
    @ParameterizedTest
    @ValueSource(ints = {30, 60, 90, 120, 150, 180})
    void resumeKeepsSecondTierOnGatewayThatHasJustSubscribed(int resumeDelayMs) {
        var newWorld = new FakeWorld(1, 2);
        int westId = newWorld.addRegion(new Rectangle(0, 0, 1_000, Limits.WORLD_SIZE), 1).regionId;
        int eastId = newWorld.addRegion(Rectangle.WORLD, 1).regionId;
        List<FakeEntity> crowd = newWorld.addCrowd(300, new Rectangle(0, 0, 2_000, 2_000));
        newWorld.behaviour = entity -> entity.forcedShardId =
                entity.id() <= 2 || newWorld.random.nextInt(4) > 0 ? -1 : westId + eastId - entity.getRegionId();
        CheckedClient client = newWorld.connectClient(crowd.getFirst(), 1);
        newWorld.runFor(2_000);

        newWorld.connectClient(crowd.get(1), 2);
        newWorld.runFor(resumeDelayMs);
        client.connect(2);
        newWorld.runFor(1_000);

        assertThat(client.leftIds).isEmpty();
    }

    @Test
    void continuesStreamOfNewLeaderWithoutKeyframe() {
        createWorld(1, 300);
        CheckedClient client = connectAndSettle(1);
        long keyframeCount = world.getNode(1).getCounter("streamKeyframes");

        for (FakeRegion region : world.regions) {
            region.installSnapshot(2);
            region.changeLeader(2);
        }
        client.assertNearestVisible();

        assertThat(world.getNode(1).getCounter("streamKeyframes")).isEqualTo(keyframeCount);
    }

    @Test
    void followsLeaderWhoseSlotsDifferAfterAnUpgrade() {
        createWorld(1, 300);
        CheckedClient client = connectAndSettle(1);
        world.regions.subList(0, 3).forEach(region -> region.installSnapshotWithoutStream(4));
        // The replica retains only later frames, so the client must have the snapshot's.
        world.runFor(200);
        client.writable = false;
        world.runFor(1_000);

        world.regions.forEach(region -> region.changeLeader(4));
        world.runFor(500);
        client.writable = true;
        client.assertNearestVisible();

        assertThat(client.resetCount).isZero();
    }

    @Test
    void reusesHandlesOfDepartedEntitiesWithoutConfusingViews() {
        createWorld(1, 150);
        CheckedClient client = connectAndSettle(1);
        var visitors = new ArrayDeque<>(crowd.subList(4, crowd.size()));

        for (int second = 0; second < 60; second++) {
            for (int count = 0; count < 20; count++) {
                visitors.peek().idle = true;
                visitors.remove().forcedShardId = world.getHomeId();
            }
            visitors.addAll(world.addCrowd(20, Rectangle.ofPoint(CENTRE, CENTRE).expand(800)));
            client.writable = second % 10 > 4;
            world.runFor(1_000);
        }

        client.assertNearestVisible();
        assertThat(client.resetCount).isZero();
        assertThat(world.getNode(1).getCounter("mirrorHandles"))
                .as("of 1,350 entities")
                .isLessThan(600);
    }

    @Test
    void removesStaleMarksOfResumedViewWhoseFirstFrameIsLate() {
        createWorld(1, 20);
        world.behaviour = _ -> {};
        CheckedClient client = connectAndSettle(1);

        client.writable = false;
        client.connect(2);
        world.runFor(1_100);
        client.writable = true;

        client.assertNearestVisible();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void showsNoFriendWhoseHandoffEndedBeforeTheRetainedFrames(boolean subscribed) {
        world = new FakeWorld(1, 2);
        world.addRegion(new Rectangle(0, 0, CENTRE, CENTRE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        crowd = world.addCrowd(3, new Rectangle(0, 0, 1_000, 1_000));
        FakeEntity friend = crowd.get(1);
        friend.x = CENTRE / 2;
        crowd.subList(1, 3).forEach(member -> member.roster = new Roster(7, 1, List.of(2L, 3L)));
        FakeEntity distant = world.addEntity(4, 10 * CENTRE, 0);
        if (subscribed) {
            world.connectClient(distant, 1);
        }
        connectAndSettle(1);
        world.network.blocked = (senderId, _) -> senderId == 2;
        friend.x = 20 * CENTRE;
        world.runFor(200);
        friend.forcedShardId = world.getHomeId();
        world.runFor(10_500);
        world.network.blocked = (_, _) -> false;

        CheckedClient client = world.connectClient(crowd.getLast(), 1);
        world.runFor(2_000);

        assertThat(client.findTier(friend)).isNull();
    }

    @Test
    void showsNothingOfOldDepartureFromRegionThatHasNotTickedSince() {
        world = new FakeWorld(1, 2);
        FakeRegion source = world.addRegion(new Rectangle(0, 0, CENTRE, CENTRE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        world.behaviour = _ -> {};
        world.addEntity(3, 0, 0);
        FakeEntity departed = world.addEntity(2, CENTRE - 100, 0);
        world.runFor(200);
        departed.x = CENTRE + 100;
        world.runFor(200);
        source.stalled = true;
        departed.forcedShardId = world.getHomeId();
        world.runFor(15_000);

        CheckedClient client = world.connectClient(world.addEntity(1, CENTRE + 200, 0), 1);
        world.runFor(1_000);

        assertThat(client.findTier(departed)).isNull();
    }

    @Test
    void ignoresReplyFromNodeThatDoesNotLeadTheRegion() {
        createWorld(1, 20);
        connectAndSettle(1);
        FakeNode gateway = world.getNode(1);
        long rangeCount = gateway.getCounter("streamReplayedRanges");
        byte[] reply =
                StreamReply.CODEC.encode(new StreamReply.History(world.regions.getFirst().regionId, 0, 1, List.of()));

        gateway.mirror.onStreamMessage(3, reply);
        assertThat(gateway.getCounter("streamReplayedRanges")).isEqualTo(rangeCount);

        gateway.mirror.onStreamMessage(1, reply);
        assertThat(gateway.getCounter("streamReplayedRanges")).isEqualTo(rangeCount + 1);
    }

    @Test
    void migratesWithoutStaleMarkOrLeave() {
        createWorld(1, 300);
        CheckedClient client = connectAndSettle(1);
        client.connect(2);
        client.assertNearestVisible();
        assertThat(client.staleMarkCount).isZero();
        assertThat(client.leftIds).isEmpty();
    }

    @Test
    void resumesAfterFailoverOnGatewayWithoutSubscriptionsWithoutFetch() {
        createWorld(1, 300);
        CheckedClient client = connectAndSettle(1);
        client.disconnect();
        world.runFor(300);
        client.connect(2);

        client.assertNearestVisible();
        assertThat(world.getNode(2).getCounter("streamReplayedRanges")).isZero();
    }

    @Test
    void dropsEntitiesThatLeftTheWorldWhileClientWasAway() {
        createWorld(1, 300);
        world.behaviour = entity -> world.moveAtRandom(entity, 2);
        CheckedClient client = connectAndSettle(1);
        List<FakeEntity> nearest = client.listNearestAvatars(299);
        FakeEntity returning = nearest.get(1);
        client.disconnect();
        List.of(nearest.getFirst(), returning, nearest.getLast())
                .forEach(entity -> entity.forcedShardId = world.getHomeId());
        world.runFor(500);
        world.logIn(returning);
        world.runFor(500);
        client.connect(2);
        world.runFor(1_500);
        assertThat(client.leftIds)
                .contains(nearest.getFirst().id(), nearest.getLast().id());
        assertThat(client.getLag(returning)).isLessThanOrEqualTo(1);
        assertThat(client.resetCount).isZero();
    }

    @Test
    void requiresResetAfterRetentionTime() {
        createWorld(1, 20);
        CheckedClient client = connectAndSettle(1);
        client.disconnect();
        world.runFor(11_000);
        client.connect(2);
        world.runFor(200);
        assertThat(client.resetCount).isEqualTo(1);
        client.connect(2);
        client.assertNearestVisible();
    }

    @Test
    void requiresResetPromptlyWhenNewLeaderRetainsTooLittle() {
        createWorld(1, 20);
        world.behaviour = _ -> {};
        CheckedClient client = connectAndSettle(1);
        client.disconnect();
        world.runFor(8_000);
        for (FakeRegion region : world.regions) {
            int nodeId = 1 + ShardIds.getOriginNodeId(region.regionId) % NODE_COUNT;
            region.installSnapshot(nodeId);
            region.changeLeader(nodeId);
        }
        client.connect(2);
        world.runFor(200);
        assertThat(client.resetCount).isEqualTo(1);
    }

    @Test
    void requiresResetPromptlyWhenFormerRegionRetainsTooLittle() {
        createWorld(1, 4);
        world.behaviour = _ -> {};
        CheckedClient client = connectAndSettle(1);
        FakeRegion former = world.regions.stream()
                .filter(region -> region.regionId == client.avatar.getRegionId())
                .findFirst()
                .orElseThrow();
        client.disconnect();
        world.runFor(1_000);
        client.avatar.x = client.avatar.x < CENTRE ? CENTRE + 500 : CENTRE - 500;
        world.runFor(7_000);
        int nodeId = 1 + ShardIds.getOriginNodeId(former.regionId) % NODE_COUNT;
        former.installSnapshot(nodeId);
        former.changeLeader(nodeId);
        client.connect(2);
        world.runFor(300);
        assertThat(client.resetCount).isEqualTo(1);
    }

    @Test
    void resumesWithoutResetAfterStepOfEveryMonotonicClock() {
        createWorld(1, 50);
        CheckedClient client = connectAndSettle(1);
        client.disconnect();
        world.runFor(1_000);
        IntStream.rangeClosed(1, NODE_COUNT)
                .forEach(nodeId -> world.getNode(nodeId).stepClock(3_600_000));
        client.connect(2);
        world.runFor(1);
        world.getNode(2).stepClock(3_600_000);
        world.runFor(500);
        assertThat(client.resetCount).isZero();
        assertThat(client.leftIds).isEmpty();
        assertThat(client.getLag(client.avatar)).isLessThanOrEqualTo(2);
    }

    @Test
    void marksNothingAfterStepOfGatewayClock() {
        createWorld(1, 50);
        CheckedClient client = connectAndSettle(2);
        assertThat(client.staleMarkCount).isZero();
        world.getNode(2).stepClock(3_600_000);
        world.runFor(1_000);
        assertThat(client.staleMarkCount).as("stale marks after the step").isZero();
    }

    /** Such a step is no stall of the running clock, so it starts no grace period. */
    @ParameterizedTest
    @ValueSource(ints = {200, 1_000})
    @ExpectedFailure("stale marks after the short step")
    void marksNothingAfterShortStepOfGatewayClock(int stepMs) {
        createWorld(1, 50);
        CheckedClient client = connectAndSettle(2);
        assertThat(client.staleMarkCount).isZero();
        world.getNode(2).stepClock(stepMs);
        world.runFor(1_000);
        assertThat(client.staleMarkCount).as("stale marks after the short step").isZero();
    }

    @Test
    void marksSilentRegionAfterStepOfGatewayClock() {
        createWorld(1, 50);
        CheckedClient client = connectAndSettle(2);

        world.regions.forEach(region -> region.stalled = true);
        world.getNode(2).stepClock(3_600_000);
        world.runFor(250);

        assertThat(client.staleMarkCount).isGreaterThanOrEqualTo(50);
    }

    @Test
    void resetsReaderThatIsTooSlowWithoutDelayingOthers() {
        createWorld(1, 50);
        CheckedClient slow = connectAndSettle(1);
        CheckedClient other = world.connectClient(crowd.getLast(), 1);
        slow.writable = false;
        world.runFor(8_000);
        slow.writable = true;
        slow.assertNearestVisible();
        assertThat(slow.resetCount).isZero();
        slow.writable = false;
        world.runFor(14_000);
        slow.writable = true;
        world.runFor(100);
        assertThat(slow.resetCount).isEqualTo(1);
        assertThat(other.staleMarkCount).isZero();
        assertThat(other.maxFrameGapMs).isLessThan(100);
    }

    @ParameterizedTest
    @ValueSource(ints = {300, 1_000, 2_000})
    void resetsNoReaderOfLateSessionThread(int pollIntervalMs) {
        createWorld(1, 130);
        world.behaviour = entity -> {
            world.moveAtRandom(entity, 5);
            if ((entity.version() + entity.id()) % 10 == 0) {
                entity.addEvent(new EntityEvent.Chatted(entity.version(), 0, "x".repeat(200)));
            }
        };
        CheckedClient client = connectAndSettle(1);

        world.getNode(1).viewPollIntervalMs = pollIntervalMs;
        world.runFor(30_000);
        world.getNode(1).viewPollIntervalMs = 0;
        world.runFor(pollIntervalMs);

        assertThat(client.resetCount).isZero();
        client.assertNearestVisible();
    }

    @ParameterizedTest
    @ValueSource(ints = {200, 3_000})
    void resetsNoViewWhoseLateKeyframeShowsFriendInHandoff(int handoffMs) {
        world = new FakeWorld(1, 2);
        FakeRegion target = world.addRegion(new Rectangle(0, 0, CENTRE, CENTRE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        world.behaviour = _ -> {};
        crowd = List.of(world.addEntity(1, 1_000, 1_000), world.addEntity(2, 20 * CENTRE, 1_000));
        crowd.forEach(member -> member.roster = new Roster(7, 1, List.of(1L, 2L)));
        CheckedClient client = connectAndSettle(2);

        world.network.blocked = (senderId, receiverId) -> senderId == 1 && receiverId == 2;
        client.connect(1);
        world.runFor(1_500);
        target.stalled = true;
        crowd.getLast().x = 2_000;
        world.runFor(100);
        world.network.blocked = (_, _) -> false;
        world.runFor(handoffMs);
        target.stalled = false;

        client.assertNearestVisible();
        assertThat(client.resetCount).isZero();
    }

    @Test
    void firstTierFitsCursorWhileEntriesOfFormerAreaAwaitTheirVersions() {
        world = new FakeWorld(1, 2);
        world.addRegion(new Rectangle(0, 0, CENTRE, CENTRE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        world.behaviour = _ -> {};
        crowd = List.of(world.addEntity(1, 1_000, 1_000));
        for (int index = 1; index <= 2_800; index++) {
            FakeEntity object = world.addEntity(Ids.MIN_ALLOCATED_ID + index, 1_000 + index % 2 * 20 * CENTRE, 1_000);
            object.itemId = index;
            object.idle = true;
        }
        CheckedClient client = connectAndSettle(1);
        client.disconnect();
        client.avatar.addEvent(new EntityEvent.Teleported(1, 1, 20 * CENTRE, 0, 0));
        world.runFor(200);

        world.network.blocked = (senderId, receiverId) -> senderId == 1 && receiverId == 2;
        client.connect(2);
        world.runFor(500);
        assertThat(client.countEntities(Tier.FIRST)).isBetween(1_402L, (long) ViewCursor.MAX_ENTRY_COUNT);
        world.network.blocked = (_, _) -> false;
        world.runFor(2_000);

        assertThat(client.countEntities(Tier.FIRST)).isEqualTo(1_401);
        assertThat(client.resetCount).isZero();
    }

    @Test
    void marksOnlyEntitiesOfStalledRegionAndDoesNotWaitForIt() {
        createWorld(1, 60);
        world.behaviour = _ -> {};
        CheckedClient client = connectAndSettle(1);
        FakeRegion stalled = world.regions.stream()
                .filter(region -> region.regionId != client.avatar.getRegionId())
                .findFirst()
                .orElseThrow();
        world.runFor(50 - world.network.getNowMs() % 50 + 5);
        stalled.stalled = true;
        world.runFor(200);
        assertThat(client.getLag(client.avatar)).as("lag 5 ms after a tick").isZero();
        assertThat(client.decoder.getEntities())
                .anyMatch(EntityView::stale)
                .allMatch(entity -> entity.stale() == (entity.regionId() == stalled.regionId));
        stalled.stalled = false;
        world.runFor(50);
        assertThat(client.decoder.getEntities()).noneMatch(EntityView::stale);
    }

    @Test
    void entersNoEntityIntoFirstTierWhileItsRegionIsStalled() {
        createWorld(1, 60);
        world.behaviour = _ -> {};
        CheckedClient earlier = connectAndSettle(1);
        FakeRegion stalled = world.regions.stream()
                .filter(region -> region.regionId != crowd.getLast().getRegionId())
                .findFirst()
                .orElseThrow();
        stalled.stalled = true;
        world.runFor(500);
        assertThat(earlier.decoder.getEntities()).anyMatch(entity -> entity.regionId() == stalled.regionId);
        CheckedClient client = world.connectClient(crowd.getLast(), 1);
        world.runFor(500);
        assertThat(client.decoder.getEntities())
                .isNotEmpty()
                .noneMatch(entity -> entity.regionId() == stalled.regionId);
        stalled.stalled = false;
        world.runFor(250);
        assertThat(client.countEntities(Tier.FIRST)).isEqualTo(60);
    }

    @Test
    void namesTrueSecondTierVersionAfterGapOfAbout2048Versions() {
        world = new FakeWorld(1, 2);
        world.addRegion(new Rectangle(0, 0, 5_000, CENTRE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        crowd = world.addCrowd(135, new Rectangle(0, 0, 500, 500));
        crowd.forEach(avatar -> avatar.idle = true);
        List<FakeEntity> secondTier = world.addCrowd(16, new Rectangle(7_000, 0, 7_500, 500));
        CheckedClient client = connectAndSettle(1);

        world.network.blocked = (senderId, _) -> senderId == 2;
        world.runFor(2_042L * Limits.TICK_MS);
        world.network.blocked = (_, _) -> false;
        world.runFor(1_000);

        assertThat(secondTier).allMatch(avatar -> client.getLag(avatar) <= 10);
    }

    @Test
    void sendsHeartbeatsWhileEveryRegionIsStalled() {
        createWorld(1, 10);
        CheckedClient client = connectAndSettle(1);
        world.regions.forEach(region -> region.stalled = true);
        int frameCount = client.frameCount;
        world.runFor(2_000);
        assertThat(client.frameCount - frameCount).isGreaterThanOrEqualTo(20);
        assertThat(client.maxFrameGapMs).isLessThan(100);
        assertThat(client.decoder.getEntities()).allMatch(EntityView::stale);
    }

    @Test
    void refusesCursorOfAnotherAvatarAndTruncatedCursor() {
        createWorld(1, 10);
        byte[] cursor = connectAndSettle(1).decoder.exportCursor();
        CheckedClient other = world.connectClient(crowd.getLast(), 1);
        ViewService views = world.getNode(2).views;
        WorldNotice.Attached attached = world.attachAvatar(other.avatar);
        assertThatThrownBy(() -> views.openView(attached, cursor, other))
                .isInstanceOf(MalformedMessageException.class)
                .hasMessageContaining("avatarId=10");
        assertThatThrownBy(() -> views.openView(attached, Arrays.copyOf(cursor, cursor.length - 1), other))
                .isInstanceOf(MalformedMessageException.class);
        assertThat(world.getNode(2).getCounters()).containsEntry("views", 0L).containsEntry("mirrorEntities", 0L);
    }
}
