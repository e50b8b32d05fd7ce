package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeNode;
import dev.throng.gateway.view.fixture.FakeRegion;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.CrowdSummary;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.Rectangle;
import dev.throng.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What a view contains without faults. {@link CheckedClient} also checks the order and value of every version. */
class ViewTiersTest {
    private static final int BORDER_X = 100_000;
    private static final int FAR_X = 3_000_000;
    private static final int Y = 100_000;

    private final FakeWorld world = new FakeWorld(1, 3);
    private final FakeRegion west = world.addRegion(new Rectangle(0, 0, BORDER_X, Limits.WORLD_SIZE), 1);
    private final FakeRegion east = world.addRegion(new Rectangle(BORDER_X, 0, 150_000, Limits.WORLD_SIZE), 2);
    private final FakeRegion far = world.addRegion(Rectangle.WORLD, 3);

    private List<FakeEntity> addDenseField(int centreX) {
        return world.addCrowd(2_400, new Rectangle(centreX - 3_000, Y - 3_000, centreX + 3_000, Y + 3_000));
    }

    private static Roster formGroup(long groupId, FakeEntity... members) {
        var roster = new Roster(
                groupId, 1, Arrays.stream(members).map(FakeEntity::id).toList());
        Arrays.stream(members).forEach(member -> member.addEvent(new EntityEvent.GroupChanged(roster)));
        return roster;
    }

    @Test
    void sendsAllTiersOfDenseFieldAcrossBorderWithinBudget() {

        addDenseField(BORDER_X);
        CheckedClient client = world.connectClient(world.addEntity(9_000, BORDER_X - 100, Y), 1);
        client.assertNearestVisible();
        client.byteCount = 0;
        client.frameCount = 0;
        client.maxSecondTierGapMs = 0;
        for (int second = 0; second < 3; second++) {
            client.assertNearestVisible();
        }
        assertThat(client.countEntities(Tier.FIRST)).isBetween(101L, 135L);
        assertThat(client.byteCount * 8 / 3).as("bits per second").isLessThan(200_000);
        assertThat(client.frameCount).as("frames in 60 ticks").isBetween(59, 62);
        assertThat(client.maxSecondTierGapMs).isBetween(350L, 450L);
        assertThat(client.staleMarkCount).isZero();
        assertThat(Arrays.stream(client.summary.counts()).sum())
                .as("avatars in handoff included")
                .isEqualTo(2_401);
    }

    @Test
    void followsCrowdWhileRunningThroughIt() {
        world.addCrowd(3_000, new Rectangle(BORDER_X - 10_000, Y - 2_000, BORDER_X + 10_000, Y + 2_000));
        FakeEntity runner = world.addEntity(9_000, BORDER_X - 4_000, Y);
        world.behaviour = entity -> entity.x += entity.id() == runner.id() ? 25 : 0;
        CheckedClient client = world.connectClient(runner, 1);
        for (int second = 0; second < 12; second++) {
            client.assertNearestVisible();
        }
        assertThat(client.reportedRegionIds).containsExactly(west.regionId, east.regionId);
    }

    @Test
    void boundsTiersWhenEveryoneStandsOnOnePoint() {
        world.behaviour = _ -> {};
        CheckedClient client = world.connectClient(
                world.addCrowd(2_000, new Rectangle(0, 0, 1, 1)).getLast(), 1);
        world.runFor(1_500);
        assertThat(client.countEntities(Tier.FIRST)).isBetween(101L, 135L);
        assertThat(client.decoder.getEntities().size()).isBetween(1_001, 1_110);
    }

    @Test
    void showsNobodyBeyondRangeButCountsThemInSummary() {
        FakeEntity near = world.addEntity(2, BORDER_X + 4_900, Y);
        FakeEntity beyond = world.addEntity(3, BORDER_X + 40_000, Y);
        world.behaviour = _ -> {};
        CheckedClient client = world.connectClient(world.addEntity(1, BORDER_X - 5_000, Y), 1);
        world.runFor(1_500);
        assertThat(client.findTier(near)).isEqualTo(Tier.FIRST);
        assertThat(client.findTier(beyond)).isNull();
        CrowdSummary summary = client.summary;
        int column = (beyond.x - summary.minX()) / summary.cellSize();
        int row = (beyond.y - summary.minY()) / summary.cellSize();
        assertThat(summary.counts()[row * summary.columnCount() + column]).isEqualTo(1);
    }

    @Test
    void countsPartyOnceThroughoutSlowHandoff() {
        world.behaviour = _ -> {};
        List<FakeEntity> party = world.addCrowd(48, new Rectangle(BORDER_X - 200, Y, BORDER_X - 100, Y + 100));
        world.addEntity(9_001, BORDER_X + 1_000, Y);
        CheckedClient client = world.connectClient(world.addEntity(9_000, BORDER_X - 20_000, Y), 1);
        world.runFor(2_000);
        Set<Integer> totalCounts = new HashSet<>();
        client.frameListener =
                () -> totalCounts.add(Arrays.stream(client.summary.counts()).sum());

        east.stalled = true;
        party.forEach(member -> member.x += 1_000);
        world.runFor(1_500);
        east.stalled = false;
        world.runFor(10_000);

        assertThat(party).allMatch(member -> member.getRegionId() == east.regionId);
        assertThat(totalCounts).containsExactly(50);
    }

    @Test
    void keepsSecondTierRateThroughMigrationToIdleGateway() {
        addDenseField(BORDER_X);
        CheckedClient client = world.connectClient(world.addEntity(9_000, BORDER_X - 100, Y), 1);
        world.runFor(1_500);
        for (int waitMs : new int[] {0, 420}) {
            client.maxSecondTierGapMs = 0;
            client.view.prepareMigration();
            world.runFor(waitMs);
            client.connect(waitMs == 0 ? 3 : 2);
            world.runFor(1_500);
            assertThat(client.maxSecondTierGapMs).isLessThanOrEqualTo(500);
        }
    }

    @Test
    void servesEstablishedViewBeforeWaveOfNewOnes() {
        List<FakeEntity> crowd = world.addCrowd(200, new Rectangle(1_000, Y, 3_000, Y + 2_000));
        List<CheckedClient> wave = crowd.stream()
                .skip(1)
                .map(avatar -> world.connectClient(avatar, 1))
                .toList();
        CheckedClient established = world.connectClient(crowd.getFirst(), 1);
        world.runFor(1_000);
        FakeNode node = world.getNode(1);
        // The wave arrives while the gateway applies the frame that makes the established view due.
        established.ownVersionListener = () -> {
            established.ownVersionListener = () -> {};
            for (CheckedClient client : wave) {
                client.disconnect();
                client.frameCount = 0;
                client.view =
                        node.views.openView(world.attachAvatar(client.avatar), client.decoder.exportCursor(), client);
            }
        };
        List<Long> servedCounts = new ArrayList<>();
        established.frameListener = () -> servedCounts.add(
                wave.stream().filter(client -> client.frameCount > 0).count());
        world.runFor(60);
        assertThat(servedCounts.getFirst()).as("new views served first").isLessThanOrEqualTo(2 * Limits.MAX_GROUP_SIZE);
        assertThat(wave).allMatch(client -> client.frameCount > 0);
    }

    @Test
    void resetsViewWhoseCursorNamesObjectThatLeftLongAgo() {
        FakeEntity own = world.addEntity(1, 1_000, Y);
        FakeEntity object = world.addEntity(Ids.MAX_ID, 1_100, Y);
        own.idle = true;
        object.idle = true;
        CheckedClient client = world.connectClient(own, 1);
        world.runFor(1_000);
        assertThat(client.findTier(object)).isEqualTo(Tier.FIRST);
        client.disconnect();
        object.forcedShardId = world.getHomeId();
        world.runFor(12_000);
        client.connect(2);
        world.runFor(1_500);
        assertThat(client.resetCount).isOne();
    }

    @Test
    void countsEachAvatarOnceWhileRegionsExchangeTheirCrowds() {
        east.phaseMs = 20;
        far.phaseMs = 35;
        world.network.maxDelayMs = 60;
        world.addCrowd(500, new Rectangle(BORDER_X - 3_000, Y, BORDER_X + 3_000, Y + 3_000));
        CheckedClient client = world.connectClient(world.addEntity(9_000, 120_000, Y), 1);
        world.runFor(2_000);
        Set<Integer> totalCounts = new HashSet<>();
        client.frameListener =
                () -> totalCounts.add(Arrays.stream(client.summary.counts()).sum());
        world.behaviour = entity ->
                entity.forcedShardId = entity.id() < 9_000 && world.random.nextInt(5) == 0 ? far.regionId : -1;
        world.runFor(10_000);

        assertThat(totalCounts).containsExactly(501);
    }

    @Test
    void showsPinnedStrangerOnlyWithin500Metres() {
        world.behaviour = _ -> {};
        FakeEntity stranger = world.addEntity(2, FAR_X, Y);
        world.connectClient(stranger, 1);
        CheckedClient client = world.connectClient(world.addEntity(1, 1_000, Y), 1);
        client.view.setPinned(stranger.id(), true);
        client.frameListener = () -> assertThat(client.findTier(stranger)).isNull();
        world.runFor(2_000);

        client.frameListener = () -> {};
        stranger.x = 1_000 + 49_900;
        world.runFor(1_000);
        assertThat(client.findTier(stranger)).isEqualTo(Tier.FIRST);

        stranger.x = FAR_X;
        world.runFor(1_000);
        assertThat(client.findTier(stranger)).isNull();
    }

    @Test
    void showsNothingOfDistantStrangerWhoRejectsAnOffer() {
        FakeEntity stranger = world.addEntity(2, FAR_X, Y);
        world.connectClient(stranger, 1);
        CheckedClient client = world.connectClient(world.addEntity(1, 1_000, Y), 1);
        world.runFor(1_000);

        client.avatar.addEvent(new EntityEvent.TradeOpened(new Trade(1, 5, stranger.id(), 16, 0)));
        client.avatar.addEvent(new EntityEvent.TradeClosed(1, 5, ActionStatus.OUT_OF_REACH));
        world.runFor(2_000);

        assertThat(client.findTier(stranger)).isNull();
        assertThat(client.leftIds).isEmpty();
    }

    @Test
    void sendsNoVersionOfDistantStrangerWhomACursorNames() {
        FakeEntity stranger = world.addEntity(2, FAR_X, Y);
        CheckedClient client = world.connectClient(world.addEntity(1, 1_000, Y), 1);
        formGroup(7, client.avatar, stranger);
        world.runFor(1_000);
        client.disconnect();
        client.avatar.addEvent(new EntityEvent.GroupChanged(Roster.NONE));
        var chat = new EntityEvent.Chatted(2, 0, "to those nearby");
        stranger.addEvent(chat);
        world.runFor(1_000);

        client.connect(2);
        world.runFor(500);

        assertThat(client.events).doesNotContain(chat);
        assertThat(client.leftIds).containsExactly(stranger.id());
        assertThat(client.resetCount).isZero();
    }

    @Test
    void sendsWhatNeighbourSaidBeforeItTeleportedWhileClientWasAway() {
        FakeEntity neighbour = world.addEntity(2, 1_100, Y);
        CheckedClient client = world.connectClient(world.addEntity(1, 1_000, Y), 1);
        world.runFor(1_000);
        client.disconnect();
        var chat = new EntityEvent.Chatted(1, 0, "bye");
        neighbour.addEvent(chat);
        world.runFor(500);
        neighbour.addEvent(new EntityEvent.Teleported(2, 2, FAR_X, 0, 0));
        client.avatar.addEvent(new EntityEvent.Teleported(1, 1, 0, FAR_X, 0));
        world.runFor(1_000);

        client.connect(2);
        world.runFor(1_500);

        assertThat(client.events).contains(chat);
        assertThat(client.leftIds).containsExactly(neighbour.id());
    }

    @Test
    void delaysObserversOfLateRegionOnlyByItsLateness() {
        world.behaviour = _ -> {};
        east.phaseMs = 30;
        east.commitDelayMs = 30;
        FakeEntity late = world.addEntity(2, BORDER_X + 100, Y);
        CheckedClient observer = world.connectClient(world.addEntity(1, BORDER_X - 100, Y), 1);
        CheckedClient other = world.connectClient(world.addEntity(3, 1_000, Y), 1);
        world.runFor(2_000 - world.network.getNowMs() % Limits.TICK_MS + 4);

        assertThat(other.getLag(other.avatar)).as("4 ms after the tick").isZero();
        world.runFor(16);
        assertThat(observer.getLag(observer.avatar)).as("20 ms after the tick").isZero();
        world.runFor(14);
        assertThat(observer.getLag(late)).as("4 ms after the late commit").isZero();
    }

    @Test
    void sendsCompleteSummarySoonAfterResumeOnIdleGateway() {
        world.addEntity(2, BORDER_X + 40_000, Y);
        CheckedClient client = world.connectClient(world.addEntity(1, BORDER_X - 5_000, Y), 1);
        world.runFor(1_500);
        client.summary = null;
        client.connect(2);
        world.runFor(120);
        assertThat(Arrays.stream(client.summary.counts()).sum()).isEqualTo(2);
    }

    @Test
    void followsDistantFriendAndHidesItFromStrangers() {
        FakeEntity friend = addDenseField(FAR_X).getFirst();
        FakeEntity stranger = world.addEntity(9_001, 1_100, Y);
        FakeEntity own = world.addEntity(9_000, 1_000, Y);
        CheckedClient client = world.connectClient(own, 1);
        CheckedClient strangerClient = world.connectClient(stranger, 1);
        Roster roster = formGroup(7, own, friend);
        world.runFor(500);
        var friendChat = new EntityEvent.Chatted(1, 0, "from afar");
        var nearbyChat = new EntityEvent.Chatted(2, 0, "to all");
        friend.addEvent(friendChat);
        own.addEvent(nearbyChat);
        world.runFor(200);
        assertThat(client.reportedRoster).isEqualTo(roster);
        assertThat(client.events).contains(friendChat);
        assertThat(strangerClient.events).containsExactly(nearbyChat);
        assertThat(client.view.isNearGroupMember(friend.x, friend.y, 500)).isTrue();
        assertThat(client.view.isNearGroupMember(own.x, own.y, 500)).isFalse();
        assertThat(world.getNode(1).getCounter("streamSubscriptions")).isEqualTo(2);
        assertThat(world.getNode(1).views.findRegionId(friend.id())).isEqualTo(far.regionId);
    }

    @Test
    void showsFriendAgainAfterLogoutAndLoginElsewhere() {
        FakeEntity own = world.addEntity(1, 1_000, Y);
        FakeEntity friend = world.addEntity(2, 1_200, Y);
        formGroup(7, own, friend);
        CheckedClient client = world.connectClient(own, 1);
        world.runFor(500);
        var lastWords = new EntityEvent.Chatted(1, 0, "bye");
        friend.addEvent(lastWords);
        friend.forcedShardId = world.getHomeId();
        world.runFor(100);
        assertThat(client.events).contains(lastWords);
        assertThat(client.leftIds).containsExactly(friend.id());
        world.runFor(3_000);
        friend.x = FAR_X;
        world.logIn(friend);
        world.runFor(1_000);
        assertThat(client.getLag(friend)).isLessThanOrEqualTo(1);
    }

    @Test
    void reportsLogoutAfterLastVersionIsSent() {
        FakeEntity own = world.addEntity(1, 1_000, Y);
        CheckedClient client = world.connectClient(own, 1);
        world.runFor(200);
        client.writable = false;
        own.forcedShardId = world.getHomeId();
        world.runFor(200);
        assertThat(client.reportedRegionIds).containsExactly(west.regionId);
        client.writable = true;
        world.runFor(100);
        assertThat(client.getLag(own)).isZero();
        assertThat(client.reportedRegionIds).containsExactly(west.regionId, world.getHomeId());
    }

    @Test
    void keepsPinsTradePartnersAndPerformersInFirstTierWhileRequired() {
        FakeEntity own = world.addEntity(1, 50_000, Y);
        FakeEntity pinned = world.addEntity(2, 99_000, Y);
        FakeEntity distantPinned = world.addEntity(6, 101_000, Y);
        FakeEntity partner = world.addEntity(3, 70_000, Y);
        FakeEntity performer = world.addEntity(4, 149_000, Y);
        FakeEntity distantPerformer = world.addEntity(5, 170_000, Y);
        performer.performer = true;
        distantPerformer.performer = true;
        CheckedClient client = world.connectClient(own, 1);
        client.view.setPinned(pinned.id(), true);
        client.view.setPinned(distantPinned.id(), true);
        own.addEvent(new EntityEvent.TradeOpened(new Trade(own.id(), 5, partner.id(), 16, 0)));
        world.runFor(1_000);
        assertThat(client.decoder.getEntities().stream().map(EntityView::id)).containsExactlyInAnyOrder(1L, 2L, 3L, 4L);
        assertThat(client.countEntities(Tier.FIRST)).isEqualTo(4);

        client.view.setPinned(pinned.id(), false);
        own.addEvent(new EntityEvent.TradeClosed(own.id(), 5, ActionStatus.OK));
        world.runFor(1_000);
        assertThat(client.leftIds).containsExactlyInAnyOrder(pinned.id(), partner.id());
    }

    @Test
    void showsAndResumesEveryObjectOfLitteredField() {
        List<FakeEntity> objects = IntStream.range(0, 2_000)
                .mapToObj(index -> world.addEntity(Ids.MAX_ID - index, 1_100 + 4 * index, Y))
                .toList();
        objects.forEach(object -> object.idle = true);
        FakeEntity own = world.addEntity(1, 1_000, Y);
        own.idle = true;
        CheckedClient client = world.connectClient(own, 1);
        world.runFor(1_000);
        // The remainder holds 600 avatars of up to 15 bytes, and the rest of the message.
        assertThat(client.decoder.exportCursor().length).isLessThan(SessionLimits.MAX_CLIENT_MESSAGE_BYTES - 10_000);

        client.disconnect();
        client.connect(2);
        world.runFor(1_000);

        assertThat(client.resetCount).isZero();
        assertThat(objects).allMatch(object -> client.findTier(object) == Tier.FIRST);
    }

    @Test
    void showsUnchangedObjectWithItsOriginalOwnerUntilPickup() {
        FakeEntity object = world.addEntity(Ids.MIN_ALLOCATED_ID, 1_200, Y);
        object.itemId = 99;
        object.idle = true;
        world.runFor(12_000);
        west.changeLeader(2);
        CheckedClient client = world.connectClient(world.addEntity(1, 1_000, Y), 2);
        world.runFor(2_000);
        assertThat(client.decoder.findEntity(object.id()).ownerNodeId()).isEqualTo(1);
        assertThat(client.staleMarkCount).isZero();
        object.forcedShardId = 0;
        world.runFor(100);
        assertThat(client.leftIds).containsExactly(object.id());
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 1, 2})
    void asksToGatherAtRegionOfLowestMemberWhicheverMemberIsConnected(int connectedIndex) {
        world.behaviour = _ -> {};
        FakeEntity anchor = world.addEntity(1, BORDER_X - 500, Y);
        FakeEntity member = world.addEntity(2, BORDER_X + 500, Y);
        FakeEntity distant = world.addEntity(3, FAR_X, Y);
        formGroup(7, member, anchor, distant);
        world.connectClient(List.of(anchor, member, distant).get(connectedIndex), 2);
        world.runFor(1_000);

        assertThat(world.getNode(2).gathers)
                .hasSizeBetween(4, 6)
                .containsOnly(new GatewayRequest.Gather(east.regionId, member.id(), west.regionId));
    }

    @Test
    void fillsViewSoonAfterTeleportIntoUnmirroredCrowd() {
        addDenseField(FAR_X);
        FakeEntity own = world.addEntity(9_000, 1_000, Y);
        CheckedClient client = world.connectClient(own, 1);
        world.runFor(1_000);
        own.addEvent(new EntityEvent.Teleported(own.id(), 1, FAR_X - own.x, 0, 0));
        world.runFor(250);

        assertThat(client.reportedRegionIds).containsExactly(west.regionId, far.regionId);
        assertThat(client.getLag(own)).isLessThanOrEqualTo(1);

        assertThat(client.countEntities(Tier.FIRST)).isGreaterThan(100);
        assertThat(client.decoder.getEntities().size()).isGreaterThan(1_000);
        client.assertNearestVisible();
    }

    /** The next selection and the paced entries, of which each frame has 64, take over 1 s together. */
    @Test
    @ExpectedFailure("missing avatars 1 s after the arrival")
    void manyViewsFillWithinOneSecondAfterCrowdArrives() {
        var field = new Rectangle(FAR_X - 3_000, Y - 3_000, FAR_X + 3_000, Y + 3_000);
        List<CheckedClient> clients = world.addCrowd(1_300, field).stream()
                .map(avatar -> world.connectClient(avatar, 1))
                .toList();
        world.runFor(1_000);

        world.addCrowd(9_000, field);
        List<CheckedClient> sampledClients = clients.subList(0, 40);
        Map<CheckedClient, List<FakeEntity>> nearestByClient = sampledClients.stream()
                .collect(Collectors.toMap(client -> client, client -> client.listNearestAvatars(900)));
        world.runFor(1_000);

        long missingCount = sampledClients.stream()
                .flatMap(client -> nearestByClient.get(client).stream().filter(other -> client.findTier(other) == null))
                .count();
        assertThat(missingCount).as("missing avatars 1 s after the arrival").isZero();
    }

    @Test
    void releasesEverythingAfterLastViewCloses() {
        CheckedClient client = world.connectClient(addDenseField(BORDER_X).getFirst(), 1);
        client.view.setPinned(123_456, true);
        world.runFor(1_000);
        client.disconnect();
        world.runFor(5_000);
        assertThat(world.getNode(1).getCounters())
                .containsEntry("views", 0L)
                .containsEntry("mirrorEntities", 0L)
                .containsEntry("streamSubscriptions", 0L);
        world.runFor(20_000);
        assertThat(world.getNode(1).getCounter("mirrorHandles")).isZero();
    }
}
