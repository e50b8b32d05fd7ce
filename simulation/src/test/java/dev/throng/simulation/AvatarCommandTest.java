package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.StudioCluster.Player;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.world.WorldNode;
import dev.throng.world.admin.AvatarCommand;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.admin.CommandStatus;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A command applies once for each request identifier, wherever its avatar is. */
class AvatarCommandTest {
    private static final Position SPAWN = new Position(100_000, 100_000, 0);
    private static final Position FAR_AWAY = new Position(5_000_000, 5_000_000, 0);

    private final StudioCluster studio = new StudioCluster();

    @AfterEach
    void assertNoDivergence() {
        studio.assertNoDivergence();
    }

    @Test
    void describesOnlineAndOfflineAvatarsAndCreatesNone() {
        assertThat(studio.describeAvatar(1)).isEqualTo(AvatarReport.NOT_FOUND);
        assertThat(studio.describeAvatar(1)).isEqualTo(AvatarReport.NOT_FOUND);
        studio.runCommand(1, new AvatarCommand.SetRoles(List.of("crew")));
        Player player = studio.logIn(1, SPAWN, "ticket");

        AvatarReport.Description online = studio.describeAvatar(1).avatars().getFirst();
        player.runAction(new Action.Logout());
        AvatarReport.Description offline = studio.describeAvatar(1).avatars().getFirst();

        assertThat(List.of(online.online(), offline.online())).containsExactly(true, false);
        assertThat(List.of(online, offline)).allSatisfy(avatar -> {
            assertThat(avatar.position()).isEqualTo(SPAWN);
            assertThat(avatar.roles()).containsExactly("crew", "ticket");
            assertThat(avatar.itemIds()).isEqualTo(player.getState().itemIds());
        });
    }

    @Test
    void repeatedRequestReturnsFirstOutcomeAndHasNoEffect() {
        var kick = new AvatarCommand.Kick("calm down");
        Player first = studio.logIn(1, SPAWN);
        assertThat(runCommand(7, kick)).isEqualTo(CommandStatus.OK);
        studio.runUntil(() -> first.closeReason != null);
        assertThat(List.of(first.closeReason, first.closeDetail)).containsExactly(CloseReason.KICKED, "calm down");
        Player second = studio.logIn(1, SPAWN);

        assertThat(runCommand(7, kick)).isEqualTo(CommandStatus.OK);
        assertThat(runCommand(7, new AvatarCommand.Mute())).isEqualTo(CommandStatus.REQUEST_ID_REUSED);

        assertThat(second.runAction(new Action.Chat(false, "still here"))).isEqualTo(ActionStatus.OK);
        assertThat(runCommand(8, new AvatarCommand.RevokeItem(1))).isEqualTo(CommandStatus.ITEM_NOT_OWNED);
    }

    @Test
    void muteOutlastsLogin() {
        var chat = new Action.Chat(false, "hello");
        Player first = studio.logIn(1, SPAWN);
        studio.runCommand(1, new AvatarCommand.Mute());
        assertThat(first.runAction(chat)).isEqualTo(ActionStatus.FORBIDDEN);
        Player second = studio.logIn(1, SPAWN);
        assertThat(second.runAction(chat)).isEqualTo(ActionStatus.FORBIDDEN);

        studio.runCommand(1, new AvatarCommand.Unmute());

        assertThat(second.runAction(chat)).isEqualTo(ActionStatus.OK);
    }

    @ParameterizedTest
    @CsvSource({"true, true", "true, false", "false, true", "false, false"})
    void removesMemberFromGroupUntilItIsInvitedAgain(boolean party, boolean online) {
        Roster roster = party ? new Roster(9, 0, List.of(1L, 2L)) : Roster.NONE;
        Player host = studio.waitForLogin(studio.new Player(new Identity(1, false, roster), SPAWN, false));
        Player member = studio.waitForLogin(studio.new Player(new Identity(2, false, roster), SPAWN, false));
        if (!party) {
            host.runAction(new Action.CreateGroup());
            host.runAction(new Action.InviteToGroup(2));
            member.runAction(new Action.JoinGroup(host.getState().roster().groupId()));
        }
        studio.runUntil(() -> host.getState().roster().memberIds().size() == 2);
        var join = new Action.JoinGroup(host.getState().roster().groupId());
        if (!online) {
            member.runAction(new Action.Logout());
        }

        assertThat(studio.runCommand(2, new AvatarCommand.RemoveFromGroup())
                        .avatars()
                        .getFirst()
                        .groupId())
                .isZero();
        studio.runForMs(1_000);

        assertThat(host.getState().roster().memberIds()).containsExactly(1L);
        Player removed = online ? member : studio.logIn(2, SPAWN);
        assertThat(removed.runAction(new Action.Chat(true, "hello"))).isEqualTo(ActionStatus.NOT_IN_GROUP);
        assertThat(removed.runAction(join)).isEqualTo(ActionStatus.NOT_INVITED);
        host.runAction(new Action.InviteToGroup(2));
        assertThat(removed.runAction(join)).isEqualTo(ActionStatus.OK);
    }

    @Test
    void banOutlastsValidTokensAndPowerCutAndConservesEscrow() {
        Player griefer = studio.logIn(1, SPAWN);
        Player offerer = studio.logIn(2, SPAWN);
        List<Long> itemIds = offerer.getState().itemIds();
        long offerSequence = offerer.sendAction(new Action.OfferTrade(1, itemIds.getFirst(), 0));
        studio.runUntil(() -> !griefer.getState().openTrades().isEmpty());

        studio.runCommand(1, new AvatarCommand.Ban("spam"));

        assertThat(offerer.waitForResult(offerSequence)).isEqualTo(ActionStatus.EXPIRED);
        assertThat(offerer.getState().itemIds()).containsExactlyInAnyOrderElementsOf(itemIds);
        assertThat(griefer.closeReason).isEqualTo(CloseReason.BANNED);
        studio.cutPower();
        Player banned = studio.logIn(1, SPAWN);
        assertThat(List.of(banned.closeReason, banned.closeDetail)).containsExactly(CloseReason.BANNED, "spam");
        studio.runCommand(1, new AvatarCommand.Unban());
        assertThat(studio.logIn(1, SPAWN).closeReason).isNull();
    }

    @Test
    void sessionOfAbsentClientStaysEndedAfterKick() {
        Player brieflyAbsent = studio.logIn(1, SPAWN);
        Player expired = studio.logIn(2, SPAWN);
        brieflyAbsent.client.reconnect(2_000);
        expired.client.reconnect(Limits.LOGOUT_TIMEOUT_MS + 5_000);

        studio.runCommand(1, new AvatarCommand.Kick(""));
        studio.runForMs(Limits.LOGOUT_TIMEOUT_MS + 2_000);
        studio.runCommand(2, new AvatarCommand.Kick(""));
        studio.runUntil(() -> expired.closeReason != null);

        assertThat(List.of(brieflyAbsent.closeReason, expired.closeReason)).containsOnly(CloseReason.EXPIRED);
    }

    @Test
    void banAtAnyMomentOfLoginEndsItAndLeavesNoTrace() {
        List<Player> players = new ArrayList<>();
        for (int avatarId = 1; avatarId <= 30; avatarId++) {
            studio.runForMs(avatarId % 7);
            boolean banFirst = avatarId <= 15;
            if (!banFirst) {
                players.add(studio.startLogin(avatarId, SPAWN));
                studio.runForMs(5 * (avatarId - 16));
            }
            var result = studio.startCommand(studio.getWorld(), avatarId, 1, new AvatarCommand.Ban(""));
            if (banFirst) {
                studio.runForMs(2 * avatarId);
                players.add(studio.startLogin(avatarId, SPAWN));
            }
            studio.waitForResult(result);
        }
        studio.runUntil(() -> players.stream().allMatch(player -> player.closeReason != null));

        assertThat(players).extracting(player -> player.closeReason).containsOnly(CloseReason.BANNED);
        for (int avatarId = 1; avatarId <= 30; avatarId++) {
            assertThat(studio.runCommand(avatarId, new AvatarCommand.Unban())
                            .avatars()
                            .getFirst()
                            .online())
                    .isFalse();
            assertThat(studio.logIn(avatarId, SPAWN).closeReason).isNull();
        }
    }

    /** A second application of a revocation would answer {@code ITEM_NOT_OWNED}. */
    @Test
    void eachCommandAppliesOnceThroughHandoffsSplitsAndFailovers() {
        List<Player> players = IntStream.rangeClosed(1, 60)
                .mapToObj(avatarId -> studio.logIn(avatarId, new Position(100_000 + 300 * avatarId, 100_000, 0)))
                .toList();
        List<SimulatedNode> nodes = studio.cluster.getNodes();
        List<CompletableFuture<AvatarReport>> results = new ArrayList<>();
        for (int round = 0; round < nodes.size(); round++) {
            for (Player player : players) {
                long avatarId = player.getState().avatarId();
                var command = new AvatarCommand.RevokeItem(Ids.getStarterItemId(avatarId, round));
                for (int offset = 1; offset <= 2; offset++) {
                    WorldNode world = nodes.get((round + offset) % nodes.size())
                            .findProcess()
                            .orElseThrow()
                            .getWorld();
                    results.add(studio.startCommand(world, avatarId, round, command));
                }
                if (avatarId % 4 == 0) {
                    player.sendAction(new Action.Teleport(round % 2 == 0 ? FAR_AWAY : SPAWN, false));
                } else if (avatarId % 10 == round && player.closeReason == null) {
                    player.sendAction(new Action.Logout());
                }
                studio.runForMs(2);
            }
            nodes.get(round).stop(true);
            studio.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone));
            nodes.get(round).start();
            studio.runForMs(3_000);
        }

        assertThat(results).extracting(result -> result.join().status()).containsOnly(CommandStatus.OK);
        assertThat(studio.sumCounter("homeSplits")).isPositive();
        for (int avatarId = 1; avatarId <= players.size(); avatarId++) {
            AvatarReport report = studio.describeAvatar(avatarId);
            assertThat(report.commandCount()).isEqualTo(nodes.size());
            assertThat(report.avatars().getFirst().itemCount()).isEqualTo(Ids.STARTER_ITEM_COUNT - nodes.size());
        }
    }

    @Test
    void burstBeyondHistoryIsAnsweredUnknownAndAppliesNothingTwice() {
        studio.logIn(1, SPAWN);
        List<CompletableFuture<AvatarReport>> results = IntStream.range(0, 100)
                .mapToObj(key -> studio.startCommand(studio.getWorld(), 1, key, new AvatarCommand.Mute()))
                .toList();
        studio.runUntil(() -> results.stream().allMatch(CompletableFuture::isDone));

        long appliedCount = results.stream()
                .filter(result -> result.join().status() == CommandStatus.OK)
                .count();
        assertThat(appliedCount)
                .isBetween(64L, 99L)
                .isEqualTo(studio.describeAvatar(1).commandCount());
        assertThat(runCommand(99, new AvatarCommand.Mute())).isEqualTo(CommandStatus.OK);
    }

    private CommandStatus runCommand(long requestKey, AvatarCommand command) {
        return studio.waitForResult(studio.startCommand(studio.getWorld(), 1, requestKey, command))
                .status();
    }
}
