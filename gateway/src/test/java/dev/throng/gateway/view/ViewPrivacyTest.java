package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.client.ViewCursor;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import dev.throng.protocol.node.Rectangle;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What a client cannot learn of a distant stranger, whether it reads slowly or forges its cursor. */
class ViewPrivacyTest {
    private static final int BORDER_X = 100_000;
    private static final int FAR_X = 3_000_000;
    private static final EntityEvent.Chatted DISTANT_CHAT = new EntityEvent.Chatted(2, 0, "distant chat");

    private static final String LEAVE_SECOND_ENTRY = new String(new char[] {ViewFormat.LEAVE, 1});

    private final FakeWorld world = new FakeWorld(1, 2);
    private FakeEntity own;
    private FakeEntity stranger;

    /** Records the frames as text, since no decoder can continue a forged cursor. */
    private static final class RawClient implements ViewOwner {
        final StringBuilder received = new StringBuilder();
        boolean resetRequired;

        @Override
        public long getStartNs() {
            return 0;
        }

        @Override
        public boolean isWritable() {
            return true;
        }

        @Override
        public void sendFrame(byte[] bytes, int offset, int length) {
            received.append(new String(bytes, offset, length, StandardCharsets.ISO_8859_1));
        }

        @Override
        public void onOwnVersion(long lastInputSequence, int regionId) {}

        @Override
        public void onRosterSent(Roster roster) {}

        @Override
        public void onResetRequired() {
            resetRequired = true;
        }
    }

    @BeforeEach
    void createWorld() {
        world.addRegion(new Rectangle(0, 0, BORDER_X, Limits.WORLD_SIZE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        own = world.addEntity(1, 1_000, 1_000);
        stranger = world.addEntity(2, 1_100, 1_000);
    }

    @Test
    void showsNoDestinationOfStrangersInEitherTier() {
        List<FakeEntity> crowd = world.addCrowd(200, new Rectangle(0, 0, 2_000, 2_000));
        CheckedClient client = world.connectClient(own, 1);
        world.runFor(1_000);
        assertThat(client.countEntities(Tier.SECOND)).isPositive();
        client.frameListener = () -> assertThat(client.decoder.getEntities()).noneMatch(seen -> seen.x() > BORDER_X);

        for (FakeEntity avatar : crowd) {
            teleportAvatar(avatar, FAR_X);
            world.runFor(20);
        }
        world.runFor(1_000);

        assertThat(client.decoder.getEntities()).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void catchUpEndsBeforeTeleportOfStranger(boolean reconnects) {
        CheckedClient client = world.connectClient(own, 1);
        world.runFor(1_000);
        client.writable = false;
        var nearbyChat = new EntityEvent.Chatted(1, 0, "nearby chat");
        stranger.addEvent(nearbyChat);
        world.runFor(100);
        teleportAvatar(stranger, FAR_X);
        world.runFor(4_000);
        stranger.addEvent(DISTANT_CHAT);
        world.runFor(100);

        client.writable = true;
        if (reconnects) {
            client.connect(2);
        }
        world.runFor(1_500);

        assertThat(client.events).containsExactly(nearbyChat);
        assertThat(client.leftIds).containsExactly(stranger.id());
        assertThat(client.resetCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, FAR_X})
    void forgedCursorGetsEarlierChatOnlyIfStrangerWasNearbyThen(int distance) {
        stranger.x += distance;
        world.runFor(1_000);
        List<ViewCursor.Entry> cursor = List.of(createEntry(own), createEntry(stranger));
        stranger.addEvent(DISTANT_CHAT);
        world.runFor(1_000);
        teleportAvatar(stranger, -distance);
        world.runFor(1_000);

        var client = new RawClient();
        openView(cursor, client);
        world.runFor(1_000);

        assertThat(client.received.indexOf("distant chat") >= 0).isEqualTo(distance == 0);
    }

    /** Such a view would skip the events that end a membership or a trade, and so keep both for ever. */
    @Test
    void resetsViewWhoseCursorIsAheadOfOwnAvatar() {
        world.runFor(1_000);
        var entry = new ViewCursor.Entry(own.id(), own.version() + 1_000_000, own.getRegionId(), false);

        var client = new RawClient();
        openView(List.of(entry), client);
        world.runFor(200);

        assertThat(client.resetRequired).isTrue();
    }

    @Test
    void toleratesCursorWhoseVersionGapIsTheMinimumInteger() {
        stranger.idle = true;
        world.runFor(1_000);
        var entry = new ViewCursor.Entry(stranger.id(), stranger.version() + (1L << 31), stranger.getRegionId(), false);

        var client = new RawClient();
        openView(List.of(createEntry(own), entry), client);
        own.addEvent(new EntityEvent.Chatted(1, 0, "own chat"));
        world.runFor(200);

        assertThat(client.received).contains("own chat");
    }

    @ParameterizedTest
    @CsvSource({"49000, true", "51000, false", "74000, false"})
    void forgedCursorGetsChatOnlyWithinPinRange(int distance, boolean expectsChat) {
        world.behaviour = _ -> {};
        stranger.x = own.x + distance;
        world.runFor(1_000);
        List<ViewCursor.Entry> cursor = List.of(createEntry(own), createEntry(stranger));
        stranger.addEvent(DISTANT_CHAT);
        world.runFor(1_000);

        var client = new RawClient();
        openView(cursor, client);
        world.runFor(1_000);

        assertThat(client.received.indexOf("distant chat") >= 0).isEqualTo(expectsChat);
    }

    @Test
    void resumeFollowsPinnedStrangerOnlyUntilItLeavesPinRange() {
        world.behaviour = _ -> {};
        stranger.x = own.x + 48_000;
        CheckedClient client = world.connectClient(own, 1);
        client.view.setPinned(stranger.id(), true);
        world.runFor(1_000);
        client.disconnect();
        world.behaviour = entity -> entity.x += entity == stranger ? 100 : 0;
        var nearbyChat = new EntityEvent.Chatted(1, 0, "nearby chat");
        world.runFor(500);
        stranger.addEvent(nearbyChat);
        world.runFor(1_000);
        stranger.addEvent(DISTANT_CHAT);
        world.runFor(3_000);

        client.connect(2);
        world.runFor(1_000);

        assertThat(client.events).containsExactly(nearbyChat);
        assertThat(client.leftIds).containsExactly(stranger.id());
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void viewOfForgedCursorSubscribesToNoDistantRegion(boolean namesOwningRegion) {
        stranger.x = FAR_X;
        world.runFor(1_000);
        long entityId = namesOwningRegion ? stranger.id() : stranger.id() + 1;
        var entry = new ViewCursor.Entry(entityId, stranger.version(), stranger.getRegionId(), false);

        var client = new RawClient();
        openView(List.of(createEntry(own), entry), client);
        world.runFor(2_000);

        assertThat(world.getNode(1).mirror.getRegions()).hasSize(1);
        assertThat(client.resetRequired).isFalse();
    }

    @Test
    void catchUpFollowsPinnedStrangerOnlyUntilItLeavesPinRange() {
        world.behaviour = _ -> {};
        stranger.x = own.x + 48_000;
        CheckedClient client = world.connectClient(own, 1);
        client.view.setPinned(stranger.id(), true);
        world.runFor(1_000);

        client.writable = false;
        world.behaviour = entity -> entity.x += entity == stranger ? 100 : 0;
        var nearbyChat = new EntityEvent.Chatted(1, 0, "nearby chat");
        world.runFor(500);
        stranger.addEvent(nearbyChat);
        world.runFor(1_000);
        stranger.addEvent(DISTANT_CHAT);
        world.runFor(3_000);
        client.writable = true;
        world.runFor(1_000);

        assertThat(client.events).containsExactly(nearbyChat);
        assertThat(client.leftIds).containsExactly(stranger.id());
    }

    /** The forged entry names a prefetched region, in which one stranger is and the other is not. */
    @ParameterizedTest
    @CsvSource({"0, false", "1000, false", "0, true", "1000, true"})
    void outcomeOfForgedCursorIsSameWhereverDistantStrangerIs(int versionLag, boolean ownAvatarIdle) {
        FakeEntity inside = world.addEntity(3, FAR_X, 1_000);
        world.behaviour = _ -> {};
        stranger.forcedShardId = world.getHomeId();
        own.idle = ownAvatarIdle;
        world.runFor(60_000);

        List<String> outcomes = new ArrayList<>();
        for (long entityId : new long[] {inside.id(), inside.id() + 1}) {
            var entry = new ViewCursor.Entry(entityId, inside.version() - versionLag, inside.getRegionId(), false);
            List<ViewCursor.Entry> cursor = List.of(createEntry(own), entry);
            var client = new RawClient();
            world.getNode(1).views.prefetchRegions(encodeCursor(cursor));
            world.runFor(50);
            ClientView view = openView(cursor, client);
            int elapsedMs = 0;
            for (;
                    elapsedMs < 3_000 && !client.resetRequired && client.received.indexOf(LEAVE_SECOND_ENTRY) < 0;
                    elapsedMs += 100) {
                world.runFor(100);
            }
            outcomes.add("resetRequired=%s at elapsedMs=%d".formatted(client.resetRequired, elapsedMs));
            view.close();
            world.runFor(20_000);
        }

        assertThat(outcomes.getFirst()).isEqualTo(outcomes.getLast());
    }

    @Test
    void forgedCursorPrefetchesAtMostFourRegions() {
        world.runFor(1_000);
        List<ViewCursor.Entry> cursor = new ArrayList<>(List.of(createEntry(own)));
        for (int index = 1; index <= 20; index++) {
            int regionId = world.addRegion(Rectangle.ofPoint(FAR_X + index, FAR_X), 2).regionId;
            cursor.add(new ViewCursor.Entry(100 + index, 1, regionId, false));
        }
        world.runFor(1_000);

        world.getNode(1).views.prefetchRegions(encodeCursor(cursor));
        openView(cursor, new RawClient());
        world.runFor(500);

        assertThat(world.getNode(1).mirror.getRegions()).hasSize(4);
    }

    @Test
    void resumeContinuesNeighbourOfPositionFromWhichOwnAvatarTeleported() {
        CheckedClient client = world.connectClient(own, 1);
        world.runFor(1_000);
        client.disconnect();
        var nearbyChat = new EntityEvent.Chatted(1, 0, "nearby chat");
        stranger.addEvent(nearbyChat);
        world.runFor(200);
        teleportAvatar(own, FAR_X);
        world.runFor(1_000);

        client.connect(2);
        world.runFor(1_000);

        assertThat(client.events).contains(nearbyChat);
        assertThat(client.leftIds).containsExactly(stranger.id());
    }

    @Test
    void resumeContinuesDistantReceiverOfOldOfferWithoutDelay() {
        CheckedClient client = world.connectClient(own, 1);
        own.addEvent(new EntityEvent.TradeOpened(new Trade(own.id(), 5, stranger.id(), 16, 0)));
        world.runFor(1_000);
        teleportAvatar(stranger, FAR_X);
        world.runFor(1_000);

        client.connect(2);
        world.runFor(220);

        assertThat(client.getLag(stranger)).isLessThanOrEqualTo(1);
        assertThat(client.staleMarkCount).isZero();
    }

    @Test
    void randomCursorsAndPinsDisturbNoOtherView() {
        List<FakeEntity> crowd = world.addCrowd(30, new Rectangle(0, 0, 2_000, 2_000));
        int[] regionIds = {
            world.regions.getFirst().regionId, world.regions.getLast().regionId, 0, -1, 64, Integer.MAX_VALUE
        };
        world.behaviour = entity -> entity.forcedShardId = world.random.nextInt(30) == 0 ? regionIds[1] : -1;
        CheckedClient other = world.connectClient(stranger, 1);
        world.runFor(1_000);

        for (int round = 0; round < 200; round++) {
            List<ViewCursor.Entry> cursor = new ArrayList<>();
            cursor.add(
                    new ViewCursor.Entry(own.id(), Math.max(1, own.version() - world.random.nextInt(200)), -1, true));
            for (FakeEntity avatar : crowd.subList(0, world.random.nextInt(8))) {
                long[] versions = {1, Ids.MAX_ID, avatar.version() + (1L << 31), avatar.version() + (1L << 32)};
                cursor.add(new ViewCursor.Entry(
                        world.random.nextInt(8) == 0 ? Ids.MAX_ID - avatar.id() : avatar.id(),
                        world.random.nextInt(4) == 0
                                ? versions[world.random.nextInt(versions.length)]
                                : Math.max(1, avatar.version() + world.random.nextInt(-200, 20)),
                        regionIds[world.random.nextInt(regionIds.length)],
                        world.random.nextBoolean()));
            }
            ClientView view = openView(cursor, new RawClient());
            view.setPinned(world.random.nextLong() >> world.random.nextInt(Long.SIZE), true);
            world.runFor(world.random.nextInt(300));
            view.close();
        }

        other.assertNearestVisible();
        assertThat(other.resetCount).isZero();
        assertThat(other.staleMarkCount).isZero();
    }

    private ClientView openView(List<ViewCursor.Entry> entries, RawClient client) {
        return world.getNode(1).views.openView(world.attachAvatar(own), encodeCursor(entries), client);
    }

    private static byte[] encodeCursor(List<ViewCursor.Entry> entries) {
        return ViewCursor.CODEC.encode(new ViewCursor(ViewFormat.VERSION, entries));
    }

    private static ViewCursor.Entry createEntry(FakeEntity entity) {
        return new ViewCursor.Entry(entity.id(), entity.version(), entity.getRegionId(), false);
    }

    private static void teleportAvatar(FakeEntity avatar, int dx) {
        avatar.addEvent(new EntityEvent.Teleported(avatar.id(), 1, dx, 0, 0));
    }
}
