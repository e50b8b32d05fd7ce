package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.access.ActionKind;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.Settings;
import dev.throng.simulation.StudioCluster.Player;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.world.admin.AvatarCommand;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Access areas bind every way in which an avatar can move. */
class AccessAreaTest {
    private static final String TICKET = "ticket";
    private static final AccessArea FIELD = createArea(100_000, 110_000, List.of(TICKET), List.of(), 0);
    private static final AccessArea STAGE = createArea(104_000, 106_000, List.of("performer"), List.of(), 150);
    private static final Position GATE = new Position(99_900, 102_000, 0);
    private static final Position INSIDE = new Position(101_000, 102_000, 0);
    private static final Position FAR_AWAY = new Position(5_000_000, 5_000_000, 0);
    private static final Action CHAT = new Action.Chat(false, "hello");

    private final StudioCluster studio = new StudioCluster();

    @BeforeEach
    void createAreas() {
        studio.changeSettings(Settings.DEFAULT.withAccessAreas(List.of(FIELD, STAGE)));
    }

    @AfterEach
    void assertNoDivergence() {
        studio.assertNoDivergence();
    }

    @Test
    void blockedStepsAreAcknowledgedAndPredictedUntilCommandGivesRole() {
        Player player = studio.logIn(1, GATE);
        player.dx = 100;
        for (int tick = 0; tick < 20; tick++) {
            studio.runForMs(Limits.TICK_MS);
            assertThat(player.client.getPredictedPosition()).isIn(GATE, new Position(99_999, 102_000, 0));
        }
        assertThat(player.getPosition().x()).isEqualTo(99_999);
        assertThat(player.getState().lastInputSequence()).isGreaterThan(player.sentSequence - 3);
        assertThat(player.client.getAccessAreas()).containsExactly(FIELD, STAGE);

        studio.runCommand(1, new AvatarCommand.SetRoles(List.of(TICKET)));
        studio.runForMs(500);

        assertThat(player.getState().roles()).containsExactly(TICKET);
        assertThat(player.getPosition().x()).isGreaterThan(100_500);
        assertThat(player.client.getPredictedPosition())
                .extracting(Position::x)
                .isEqualTo(player.getPosition().x()
                        + 100 * (int) (player.sentSequence - player.getState().lastInputSequence()));
    }

    @Test
    void spawnsAndSavedPositionsMoveOutOfClosedAreas() {
        var centre = new Position(104_500, 105_000, 0);
        assertThat(studio.logIn(1, centre).getPosition()).isEqualTo(new Position(99_999, 105_000, 0));
        assertThat(studio.logIn(2, centre, TICKET, "performer").getPosition())
                .isEqualTo(new Position(104_500, 105_000, 150));
        Player fan = studio.logIn(3, centre, TICKET);
        assertThat(fan.getPosition()).isEqualTo(new Position(103_999, 105_000, 0));

        fan.runAction(new Action.Logout());
        assertThat(studio.logInAtSavedPosition(3).getPosition()).isEqualTo(new Position(99_999, 105_000, 0));

        studio.changeSettings(Settings.DEFAULT.withAccessAreas(
                List.of(createArea(0, Limits.WORLD_SIZE, List.of(TICKET), List.of(), 0))));
        assertThat(studio.logIn(4, centre).closeReason).isEqualTo(CloseReason.REFUSED);
    }

    @Test
    void pushStopsAtClosedAreaAndSparesPerformer() {
        Player pusher = studio.logIn(1, GATE);
        Player target = studio.logIn(2, GATE);
        Player performer = studio.logIn(3, GATE, "performer");

        assertThat(pusher.runAction(new Action.Push(2, 200, 0))).isEqualTo(ActionStatus.OK);
        assertThat(pusher.runAction(new Action.Push(3, -200, 0))).isEqualTo(ActionStatus.FORBIDDEN);

        assertThat(target.getPosition().x()).isEqualTo(99_999);
        assertThat(performer.getPosition()).isEqualTo(GATE);
    }

    @Test
    void groupTeleportsWholeOrNotAtAll() {
        Player leader = studio.logIn(1, FAR_AWAY, TICKET);
        Player friend = studio.logIn(2, new Position(FAR_AWAY.x() + 500, FAR_AWAY.y(), 0));
        leader.runAction(new Action.CreateGroup());
        leader.runAction(new Action.InviteToGroup(2));
        friend.runAction(new Action.JoinGroup(leader.getState().roster().groupId()));
        studio.runForMs(500);
        var besideStage = new Position(103_900, 105_000, 0);
        var teleport = new Action.Teleport(besideStage, true);

        assertThat(leader.runAction(teleport)).isEqualTo(ActionStatus.FORBIDDEN);
        assertThat(leader.getPosition()).isEqualTo(FAR_AWAY);

        studio.runCommand(2, new AvatarCommand.SetRoles(List.of(TICKET)));
        assertThat(leader.runAction(teleport)).isEqualTo(ActionStatus.OK);
        studio.runForMs(500);
        // The friend's offset would put it on the stage.
        assertThat(List.of(leader.getPosition(), friend.getPosition())).containsOnly(besideStage);
    }

    @Test
    void pendingTeleportObeysRolesAtItsLanding() {
        Player player = studio.logIn(1, FAR_AWAY);
        studio.runCommand(1, new AvatarCommand.SetRoles(List.of(TICKET)));
        var directory = studio.getWorld().getDirectory();
        int targetNodeId = directory.findLeaderNodeId(directory.findRegionId(INSIDE.x(), INSIDE.y()));
        SimulatedNode target = studio.cluster.getNodes().get(targetNodeId - 1);
        assertThat(target).isNotEqualTo(studio.findOwner(player));
        target.stop(false);
        long sequence = player.sendAction(new Action.Teleport(INSIDE, false));
        studio.runUntil(() -> player.getState().lastInputSequence() >= sequence);

        studio.runCommand(1, new AvatarCommand.SetRoles(List.of()));

        assertThat(player.waitForResult(sequence)).isEqualTo(ActionStatus.FORBIDDEN);
        assertThat(player.getPosition()).isEqualTo(FAR_AWAY);
    }

    @Test
    void avatarInsideNewAreaMayOnlyLeave() {
        studio.changeSettings(Settings.DEFAULT);
        Player player = studio.logIn(1, INSIDE);
        studio.changeSettings(Settings.DEFAULT.withAccessAreas(List.of(FIELD)));
        assertThat(player.client.getAccessAreas()).containsExactly(FIELD);

        player.dx = 100;
        studio.runForMs(500);
        assertThat(player.getPosition()).isEqualTo(INSIDE);
        assertThat(player.runAction(CHAT)).isEqualTo(ActionStatus.FORBIDDEN);

        player.dx = -100;
        studio.runForMs(1_000);
        assertThat(player.getPosition().x()).isLessThan(FIELD.minX());
        assertThat(player.runAction(CHAT)).isEqualTo(ActionStatus.OK);
    }

    @Test
    void areaForbidsActionsExceptForExemptRoles() {
        studio.changeSettings(Settings.DEFAULT.withAccessAreas(
                List.of(createArea(100_000, 110_000, List.of(), List.of(ActionKind.CHAT, ActionKind.PUSH), 0))));
        Player fan = studio.logIn(1, new Position(100_100, 102_000, 0));
        Player crew = studio.logIn(2, INSIDE, "crew");
        Player outsider = studio.logIn(3, GATE);

        assertThat(fan.runAction(CHAT)).isEqualTo(ActionStatus.FORBIDDEN);
        assertThat(fan.runAction(new Action.Emote(1))).isEqualTo(ActionStatus.OK);
        assertThat(crew.runAction(CHAT)).isEqualTo(ActionStatus.OK);
        assertThat(fan.runAction(new Action.Push(3, 100, 0))).isEqualTo(ActionStatus.FORBIDDEN);
        assertThat(outsider.runAction(new Action.Push(1, 100, 0))).isEqualTo(ActionStatus.FORBIDDEN);
    }

    @Test
    void chatHasBurstAndRateThatNoHandoffOrLoginRenews() {
        Player player = studio.logIn(1, GATE);
        studio.changeSettings(Settings.DEFAULT.withChatRate(6, 3));

        assertThat(Stream.generate(() -> player.runAction(CHAT)).limit(4))
                .containsExactly(ActionStatus.OK, ActionStatus.OK, ActionStatus.OK, ActionStatus.RATE_LIMITED);
        player.runAction(new Action.Teleport(FAR_AWAY, false));
        player.runAction(new Action.Logout());
        Player returned = studio.logIn(1, GATE);
        assertThat(returned.runAction(CHAT)).isEqualTo(ActionStatus.RATE_LIMITED);
        studio.runForMs(10_000);
        assertThat(Stream.generate(() -> returned.runAction(CHAT)).limit(2))
                .containsExactly(ActionStatus.OK, ActionStatus.RATE_LIMITED);
    }

    @Test
    void nobodyEntersWithoutTicketThroughSplitsFailoversAndPowerCut() {
        var random = new SplittableRandom(1);
        List<Player> players = new ArrayList<>();
        int[] insideCount = {0};
        studio.loop.schedulePeriodically(
                Limits.TICK_NS,
                () -> players.forEach(player -> {
                    if (player.client.getState() == null) {
                        return;
                    }
                    Position position = player.getPosition();
                    boolean inside = FIELD.contains(position.x(), position.y());
                    assertThat(!inside || player.getState().avatarId() % 2 == 0)
                            .as("position=%s", position)
                            .isTrue();
                    assertThat(STAGE.contains(position.x(), position.y())).isFalse();
                    insideCount[0] += inside ? 1 : 0;
                    player.dx = Integer.signum(105_000 - position.x()) * 40 + random.nextInt(-45, 46);
                    player.dy = Integer.signum(105_000 - position.y()) * 40 + random.nextInt(-45, 46);
                    if (random.nextInt(40) == 0 && player.client.canSendAction()) {
                        player.sendAction(
                                random.nextBoolean()
                                        ? new Action.Teleport(createPosition(random), false)
                                        : new Action.Push(
                                                1 + random.nextInt(players.size()), 200, random.nextInt(-200, 201)));
                    }
                }));
        for (int avatarId = 1; avatarId <= 100; avatarId++) {
            players.add(studio.startLogin(avatarId, createPosition(random), avatarId % 2 == 0 ? TICKET : "guest"));
            studio.runForMs(50);
        }
        for (int index = 0; index < 2; index++) {
            SimulatedNode owner = studio.findOwner(players.get(index));
            owner.stop(false);
            studio.runForMs(2_000);
            owner.start();
            studio.runForMs(2_000);
        }
        studio.cutPower();
        studio.runForMs(8_000);

        assertThat(studio.sumCounter(WorldStatus.SPLITS)).isPositive();
        assertThat(insideCount[0]).isGreaterThan(1_000);
        assertThat(players).allSatisfy(player -> {
            assertThat(player.closeReason).isNull();
            assertThat(player.getState().lastInputSequence()).isGreaterThan(player.sentSequence - 20);
        });
    }

    private static Position createPosition(SplittableRandom random) {
        return new Position(random.nextInt(97_000, 113_000), random.nextInt(97_000, 113_000), 0);
    }

    private static AccessArea createArea(int min, int max, List<String> roles, List<ActionKind> forbidden, int floorZ) {
        return new AccessArea("area", min, min, max, max, false, roles, forbidden, List.of("crew"), floorZ, floorZ);
    }
}
