package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.Settings;
import dev.throng.simulation.StudioCluster.Player;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.world.admin.AvatarCommand;
import dev.throng.world.feed.FeedEvent;
import dev.throng.world.feed.FeedQuery;
import dev.throng.world.feed.FeedSlice;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The feed has each committed event once, as the clients' results and the world's inventories show. */
class FeedTest {
    private static final int PLAYER_COUNT = 60;
    private static final List<Position> VENUES =
            List.of(new Position(100_000, 100_000, 0), new Position(5_000_000, 5_000_000, 0));

    private record SentAction(Player player, long avatarId, long sequence, Action action) {}

    private final StudioCluster studio =
            new StudioCluster((_, payload) -> payload[0] % 2 == 0 ? Optional.of(payload) : Optional.empty());
    private final SplittableRandom random = new SplittableRandom(Long.getLong("feedSeed", 1));
    private final List<SentAction> sentActions = new ArrayList<>();

    @AfterEach
    void assertNoDivergence() {
        studio.assertNoDivergence();
    }

    @Test
    void consumersApplyEachEventOnceThroughSplitsFailoversAndPowerCut() {
        studio.changeSettings(Settings.DEFAULT.withGroundObjectLifetimeSeconds(2));
        List<FeedConsumer> consumers =
                List.of(new FeedConsumer(studio, 0, 2, 2_000), new FeedConsumer(studio, 1, 2, 2_000));
        List<Player> players = LongStream.rangeClosed(1, PLAYER_COUNT)
                .mapToObj(avatarId -> studio.logIn(avatarId, new Position(100_000 + 20 * (int) avatarId, 100_000, 0)))
                .toList();
        List<SimulatedNode> nodes = studio.cluster.getNodes();
        for (int round = 0; round < nodes.size(); round++) {
            play(players, 20);
            SimulatedNode wiped = nodes.get(round);
            SimulatedNode killed = nodes.get((round + 2) % nodes.size());
            wiped.stop(true);
            killed.stop(true);
            if (round % 2 == 0) {
                wiped.getStorage().wipe();
            }
            play(players, 20);
            wiped.start();
            killed.start();
            studio.runUntil(() -> studio.cluster.listDegradedShards().isEmpty());
        }
        play(players, 10);
        studio.cutPower();
        studio.runForMs(Limits.TRADE_TIMEOUT_MS + 5_000);
        for (Player player : players.subList(0, 10)) {
            player.runAction(new Action.Logout());
        }
        studio.runForMs(500);

        List<FeedSlice.NumberedEvent> events = consumers.stream()
                .flatMap(consumer -> consumer.catchUp().events.stream())
                .toList();
        FeedConsumer replay = new FeedConsumer(studio, 0, 1, FeedQuery.MAX_PAGE_BYTES).catchUp();

        assertThat(List.of(studio.sumCounter("homeSplits"), studio.sumCounter(WorldStatus.SPLITS)))
                .allMatch(count -> count > 0);
        assertThat(consumers).allSatisfy(consumer -> assertThat(consumer.gaps).isEmpty());
        assertThat(encodeEvents(events)).doesNotHaveDuplicates().isEqualTo(encodeEvents(replay.events));
        assertThat(FeedConsumer.computeHolders(events)).isEqualTo(readWorldHolders());
        assertThat(replay.listEvents(FeedEvent.Chat.class))
                .containsExactlyInAnyOrderElementsOf(listSuccesses(Action.Chat.class)
                        .map(sent -> new FeedEvent.Chat(sent.avatarId, 0, ((Action.Chat) sent.action).text()))
                        .toList());
        Map.of(
                        FeedEvent.Trade.class,
                        Action.AcceptTrade.class,
                        FeedEvent.Drop.class,
                        Action.Drop.class,
                        FeedEvent.Pickup.class,
                        Action.Pickup.class,
                        FeedEvent.CustomAction.class,
                        Action.Custom.class)
                .forEach((eventType, actionType) -> assertThat(replay.listEvents(eventType))
                        .isNotEmpty()
                        .hasSize((int) listSuccesses(actionType).count()));
        assertThat(List.of(FeedEvent.Expiry.class, FeedEvent.Grant.class, FeedEvent.Revocation.class))
                .allMatch(type -> !replay.listEvents(type).isEmpty());
        assertThat(replay.listEvents(FeedEvent.Login.class)).hasSize(PLAYER_COUNT);
        assertThat(replay.listEvents(FeedEvent.Logout.class)).hasSize(10);
    }

    @Test
    void slowConsumerGetsGapsThatCoverExactlyWhatItMissed() {
        studio.changeSettings(Settings.DEFAULT.withFeedRetention(4, 1 << 20));
        var punctual = new FeedConsumer(studio, 0, 1, 2_000);
        Player player = studio.logIn(1, VENUES.getFirst());
        player.runAction(new Action.CreateGroup());
        for (int index = 0; index < 10; index++) {
            player.runAction(new Action.Chat(index == 9, "chat " + index));
            studio.runForMs(1_000);
        }

        FeedConsumer slow = new FeedConsumer(studio, 0, 1, 2_000).catchUp();

        assertThat(punctual.catchUp().gaps).isEmpty();
        assertThat(slow.listEvents(FeedEvent.Chat.class))
                .hasSizeBetween(3, 5)
                .contains(new FeedEvent.Chat(1, player.getState().roster().groupId(), "chat 9"));
        assertThat(slow.events)
                .isEqualTo(slow.events.stream().distinct().toList())
                .containsExactlyInAnyOrderElementsOf(punctual.events.stream()
                        .filter(event -> slow.gaps.stream()
                                .noneMatch(gap -> gap.shardId() == event.shardId()
                                        && gap.firstSequence() <= event.sequence()
                                        && event.sequence() <= gap.lastSequence()))
                        .toList());
    }

    private void play(List<Player> players, int stepCount) {
        for (int step = 0; step < stepCount; step++) {
            for (Player player : players) {
                Action action = player.client.canSendAction() ? chooseAction(player) : null;
                if (action != null) {
                    sentActions.add(
                            new SentAction(player, player.getState().avatarId(), player.sendAction(action), action));
                }
            }
            long avatarId = random.nextLong(1, PLAYER_COUNT + 1);
            studio.getWorld()
                    .grantItem(avatarId, Ids.MIN_GRANTED_ITEM_ID + random.nextInt(1_000), new CompletableFuture<>());
            var _ = studio.startCommand(
                    studio.getWorld(),
                    avatarId,
                    random.nextLong(),
                    new AvatarCommand.RevokeItem(Ids.getStarterItemId(avatarId, 0)));
            studio.runForMs(100);
        }
    }

    private Action chooseAction(Player player) {
        AvatarState state = player.getState();
        long itemId = state.itemIds().isEmpty() ? 0 : state.itemIds().getLast();
        return switch (random.nextInt(20)) {
            case 0 -> new Action.Chat(false, "chat " + sentActions.size());
            case 1 -> new Action.Custom(new byte[] {(byte) random.nextInt()});
            case 2 -> new Action.Drop(itemId);
            case 3, 4 -> new Action.OfferTrade(random.nextLong(1, PLAYER_COUNT + 1), itemId, 0);
            case 5 -> random.nextInt(4) == 0 ? new Action.Teleport(VENUES.get(random.nextInt(2)), false) : null;
            case 6 ->
                player.client.getEntities().stream()
                        .filter(entity -> entity.itemId() != 0)
                        .map(object -> new Action.Pickup(object.id()))
                        .findFirst()
                        .orElse(null);
            default ->
                state.openTrades().stream()
                        .filter(trade -> trade.receiverId() == state.avatarId() && random.nextInt(4) == 0)
                        .map(trade -> new Action.AcceptTrade(
                                trade.offererId(), trade.offerSequence(), random.nextBoolean() ? itemId : 0))
                        .findFirst()
                        .orElse(null);
        };
    }

    private Stream<SentAction> listSuccesses(Class<? extends Action> type) {
        return sentActions.stream()
                .filter(sent ->
                        type.isInstance(sent.action) && sent.player.waitForResult(sent.sequence) == ActionStatus.OK);
    }

    private Map<Long, Long> readWorldHolders() {
        Map<Long, Long> holdersByItemId = new TreeMap<>();
        LongStream.rangeClosed(1, PLAYER_COUNT)
                .forEach(avatarId -> studio.describeAvatar(avatarId)
                        .avatars()
                        .getFirst()
                        .itemIds()
                        .forEach(itemId -> assertThat(holdersByItemId.put(itemId, avatarId))
                                .isNull()));
        return holdersByItemId;
    }

    private static List<String> encodeEvents(List<FeedSlice.NumberedEvent> events) {
        return events.stream()
                .map(event -> "%d-%d %d %s"
                        .formatted(
                                event.shardId(),
                                event.sequence(),
                                event.order(),
                                HexFormat.of().formatHex(FeedEvent.CODEC.encode(event.event()))))
                .sorted()
                .toList();
    }
}
