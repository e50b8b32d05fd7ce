package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.settings.Settings;
import dev.throng.simulation.StudioCluster.Player;
import dev.throng.world.admin.AreaClient;
import dev.throng.world.admin.AreaListing;
import dev.throng.world.admin.AvatarCommand;
import dev.throng.world.admin.AvatarReport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Blocks, mutes, erasure and listings, as clients and operators see them. */
class ModerationTest {
    private static final Position SPAWN = new Position(100_000, 100_000, 0);
    private static final Roster PARTY = new Roster(9, 0, List.of(1L, 2L, 3L));

    private final StudioCluster studio = new StudioCluster((_, payload) -> Optional.of(payload));

    @AfterEach
    void assertNoDivergence() {
        studio.assertNoDivergence();
    }

    @Test
    void blockOutlastsLoginAndStopsOnlyWhatIsAimedAtTheBlocker() {
        assertThat(logInMember(1).runAction(new Action.Block(2, true))).isEqualTo(ActionStatus.OK);
        Player blocker = logInMember(1);
        Player griefer = logInMember(2);
        Player bystander = logInMember(3);

        speak(griefer);

        assertThat(blocker.getState().blockedIds()).containsExactly(2L);
        assertThat(Stream.of(
                                new Action.Push(1, 1, 1),
                                new Action.OfferTrade(1, Ids.getStarterItemId(2, 0), 0),
                                new Action.InviteToGroup(1))
                        .map(griefer::runAction))
                .containsOnly(ActionStatus.FORBIDDEN);
        assertThat(griefer.getState().itemIds()).hasSize(Ids.STARTER_ITEM_COUNT);
        assertThat(List.of(
                        blocker.chats.size(),
                        blocker.voiceFrameCount,
                        bystander.chats.size(),
                        bystander.voiceFrameCount))
                .containsExactly(0, 0, 2, 1);

        blocker.runAction(new Action.Block(2, false));
        speak(griefer);
        assertThat(List.of(blocker.chats.size(), blocker.voiceFrameCount)).containsExactly(2, 1);
    }

    @Test
    void blockHidesOnlyChatAtOnceAndThroughCatchUps() {
        Player blocker = logInMember(1);
        Player griefer = logInMember(2);
        Player bystander = logInMember(3);
        griefer.dx = 5;
        speak(griefer);
        blocker.runAction(new Action.Block(2, true));
        speak(griefer);

        for (int absenceMs : List.of(200, 2_000)) {
            blocker.client.reconnect(absenceMs);
            griefer.sendAction(new Action.Emote(1));
            griefer.sendAction(new Action.Chat(false, "nearby"));
            griefer.sendAction(new Action.Chat(true, "group"));
            bystander.sendAction(new Action.Chat(false, "bystander"));
            studio.runForMs(absenceMs + 1_000);
        }
        griefer.dx = 0;
        studio.runForMs(500);

        assertThat(blocker.chats).containsExactlyInAnyOrder("nearby", "group", "bystander", "bystander");
        assertThat(List.of(blocker.voiceFrameCount, blocker.emoteCount)).containsExactly(1, 2);
        assertThat(blocker.client.findEntity(2).x())
                .isEqualTo(griefer.getPosition().x());
    }

    @Test
    void muteStopsVoiceAlsoAfterResumeAndLogin() {
        Player listener = logInMember(1);
        Player speaker = logInMember(2);
        speak(speaker);

        studio.runCommand(2, new AvatarCommand.Mute());
        speak(speaker);
        assertThat(speaker.getState().muted()).isTrue();
        speaker.client.reconnect(100);
        speak(speaker);
        Player returned = logInMember(2);
        speak(returned);
        assertThat(listener.voiceFrameCount).isEqualTo(1);

        studio.runCommand(2, new AvatarCommand.Unmute());
        speak(returned);
        assertThat(listener.voiceFrameCount).isEqualTo(2);
    }

    @Test
    void erasureAlsoDestroysWhatReturnsLaterAndLeavesOthersItems() {
        studio.changeSettings(Settings.DEFAULT.withGroundObjectLifetimeSeconds(3));
        Player erased = logInMember(1);
        Player friend = logInMember(2);
        erased.runAction(new Action.Custom(new byte[] {5}));
        erased.runAction(new Action.Drop(Ids.getStarterItemId(1, 0)));
        erased.sendAction(new Action.OfferTrade(2, Ids.getStarterItemId(1, 1), 0));
        friend.sendAction(new Action.OfferTrade(1, Ids.getStarterItemId(2, 0), 0));
        studio.runUntil(() -> erased.getState().openTrades().size() == 2);

        assertThat(studio.runCommand(1, new AvatarCommand.Erase())
                        .avatars()
                        .getFirst()
                        .itemCount())
                .isZero();
        studio.runForMs(Limits.TRADE_TIMEOUT_MS + 1_000);

        AvatarReport.Description left = studio.describeAvatar(1).avatars().getFirst();
        assertThat(List.of(left.erased(), left.itemCount(), left.groupId(), left.position()))
                .containsExactly(true, 0, 0L, new Position(0, 0, 0));
        assertThat(List.of(erased.closeReason, logInMember(1).closeReason))
                .containsOnly(ClientListener.CloseReason.BANNED);
        assertThat(FeedConsumer.computeHolders(new FeedConsumer(studio, 0, 1, 10_000).catchUp().events)
                        .keySet())
                .hasSize(Ids.STARTER_ITEM_COUNT)
                .containsExactlyInAnyOrderElementsOf(friend.getState().itemIds());
        studio.runCommand(1, new AvatarCommand.Unban());
        AvatarState restarted = studio.logIn(1, SPAWN).getState();
        assertThat(List.of(restarted.itemIds().size(), restarted.customState().length))
                .containsOnly(0);
    }

    @Test
    void listsExactlyTheAreaAcrossRegionsAndAFailover() {
        List<Player> players = IntStream.rangeClosed(1, 70)
                .mapToObj(avatarId -> studio.logIn(avatarId, new Position(100_000 + 300 * avatarId, 100_000, 0)))
                .toList();
        studio.runForMs(5_000);
        studio.findOwner(players.get(30)).stop(true);
        var result = new CompletableFuture<AreaClient.Answers>();

        studio.getWorld()
                .getAreaClient()
                .listArea(
                        new AreaListing.Query(AreaListing.Kind.AVATARS, 100_900, 100_000, 118_000, 100_000, 4), result);

        assertThat(studio.waitForResult(result).listings()).hasSizeGreaterThan(1);
        assertThat(result.join().mergeListings().rows())
                .extracting(AreaListing.Row::entityId)
                .isEqualTo(LongStream.rangeClosed(5, 60).boxed().toList());
    }

    private Player logInMember(long avatarId) {
        return studio.waitForLogin(studio.new Player(new Identity(avatarId, false, PARTY), SPAWN, false));
    }

    private void speak(Player speaker) {
        studio.runForMs(1_000);
        speaker.runAction(new Action.Chat(false, "nearby"));
        speaker.runAction(new Action.Chat(true, "group"));
        speaker.client.sendVoice(new byte[] {1});
        studio.runForMs(500);
    }
}
