package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.client.ClientTransport;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.HomeMap;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.AdmissionSettings;
import dev.throng.protocol.settings.Settings;
import dev.throng.simulation.StudioCluster.Player;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.world.shard.AdmissionLimits;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Six nodes of capacity 40, whose hotspot closes at 204 avatars. */
class AdmissionQueueTest {
    private static final Position FIELD = new Position(1_000_000, 1_000_000, 0);
    private static final Position TOWN = new Position(5_000_000, 5_000_000, 0);
    private static final int TOWN_AVATAR_COUNT = 34;

    private final List<Player> insiders = new ArrayList<>();

    @Test
    void groupsEnterWholeAndInOrderThroughAFailoverAndALongWait() {
        StudioCluster studio = startFullCluster(WorldTiming.DEFAULT, 8);
        Player first = studio.startLogin(1_000, FIELD);
        studio.runForMs(500);
        List<Player> group = startParty(studio, 1_010, 6);
        studio.runForMs(500);
        Player last = studio.startLogin(1_020, FIELD);
        studio.runForMs(500);
        assertThat(studio.logIn(1_030, FIELD).closeReason).isEqualTo(CloseReason.REFUSED);
        studio.runForMs(3_000);
        assertThat(first.queuePositions).containsExactly(1);
        assertThat(group).allSatisfy(member -> assertThat(member.queuePositions).containsExactly(2));
        assertThat(last.queuePositions).containsExactly(3);
        assertThat(getStatus(studio).queuedCount()).isEqualTo(8);
        assertThat(studio.cluster.listStatuses().stream().flatMap(status -> status.recentRefusals().stream()))
                .anyMatch(refusal -> refusal.kind() == WorldStatus.Refusal.Kind.QUEUED_LOGIN
                        && refusal.reason() == AdmissionStatus.Reason.HOTSPOT_FULL
                        && refusal.position().equals(FIELD));

        int homeId = studio.getWorld().getDirectory().getHomeMap().findShardId(1_000);
        SimulatedNode homeLeader =
                studio.cluster.getNodes().get(studio.getWorld().getDirectory().findLeaderNodeId(homeId) - 1);
        homeLeader.stop(false);
        studio.runForMs(1_000);
        homeLeader.start();
        studio.runForMs(16_000);
        assertThat(last.queuePositions.getLast()).isEqualTo(3);

        logOutUntil(studio, () -> first.client.getState() != null);
        studio.runForMs(3_000);
        assertThat(last.queuePositions.getLast()).isEqualTo(2);
        logOutUntil(studio, () -> group.getFirst().client.getState() != null);
        assertThat(group).allMatch(member -> member.client.getState() != null);
        assertThat(last.client.getState()).isNull();
        logOutUntil(studio, () -> last.client.getState() != null);
    }

    @Test
    void laterLoginsAtOtherHomeShardsDoNotOvertakeAGroup() {
        StudioCluster studio = startFullCluster(WorldTiming.DEFAULT.withHomeSplits(2_000, 5), 100);
        HomeMap homes = studio.getWorld().getDirectory().getHomeMap();
        List<Player> group = startParty(studio, 1_010, 6);
        studio.runForMs(1_000);
        List<Player> latecomers = new ArrayList<>();
        for (long avatarId = 1_100; latecomers.size() < 8; avatarId++) {
            assertThat(avatarId).as("an avatar of another home shard").isLessThan(1_200);
            if (homes.findShardId(avatarId) != homes.findShardId(1_010)) {
                latecomers.add(studio.startLogin(avatarId, FIELD));
                studio.runForMs(500);
            }
        }
        studio.runUntil(() -> getStatus(studio).queuedCount() == 14);

        logOutUntil(studio, () -> latecomers.stream().anyMatch(latecomer -> latecomer.client.getState() != null));

        assertThat(group).allMatch(member -> member.client.getState() != null);
        logOutUntil(studio, () -> latecomers.getLast().client.getState() != null);
        assertThat(latecomers.subList(0, 5)).allMatch(latecomer -> latecomer.client.getState() != null);
    }

    @Test
    void priorityRolesPassTheQueueAndOthersWaitForTheirTeleport() {
        StudioCluster studio = startFullCluster(WorldTiming.DEFAULT, 100);
        Player crewMember = insiders.get(1);
        Player leaver = studio.startLogin(1_000, FIELD);
        studio.runForMs(500);
        Player fan = studio.startLogin(1_001, FIELD);

        assertThat(studio.logIn(1_002, FIELD, "crew").closeReason).isNull();
        assertThat(studio.waitForLogin(studio.startLogin(new Identity(1_003, true, Roster.NONE), FIELD)).closeReason)
                .isNull();
        assertThat(crewMember.runAction(new Action.Teleport(FIELD, false))).isEqualTo(ActionStatus.OK);
        Player visitor = findVisitor(studio);
        assertThat(visitor.runAction(new Action.Teleport(FIELD, false))).isEqualTo(ActionStatus.REFUSED);

        leaver.client.close();
        visitor.client.setWaitingForTeleport(true);
        studio.runForMs(12_000);
        assertThat(fan.queuePositions).containsExactly(2, 1);
        assertThat(visitor.queuePositions).containsExactly(1);
        logOutUntil(studio, () -> visitor.queuePositions.contains(0));
        assertThat(visitor.runAction(new Action.Teleport(FIELD, false))).isEqualTo(ActionStatus.OK);

        studio.changeSettings(Settings.DEFAULT.withAdmission(new AdmissionSettings(100, List.of("crew"), 50)));
        Player latecomer = studio.startLogin(1_004, TOWN);
        assertThat(studio.logIn(1_005, TOWN, "crew").closeReason).isNull();
        studio.runUntil(() -> !latecomer.queuePositions.isEmpty());
        studio.changeSettings(Settings.DEFAULT.withAdmission(new AdmissionSettings(0, List.of(), 50)));
        assertThat(studio.waitForLogin(latecomer).closeReason).isEqualTo(CloseReason.REFUSED);
    }

    @Test
    void loginThatWasClosedTwoSecondsBeforeItsCallStaysOffline() {
        var studio = new StudioCluster(WorldTiming.DEFAULT);
        studio.changeSettings(Settings.DEFAULT.withAdmission(new AdmissionSettings(100, List.of(), 1_000)));
        Player leaver = studio.startLogin(1_000, FIELD);
        studio.runUntil(() -> !leaver.queuePositions.isEmpty());
        leaver.client.close();
        studio.runForMs(2_000);
        studio.changeSettings(createSettings(100));
        studio.runForMs(5_000);

        assertThat(getStatus(studio).avatarCount())
                .as("avatars after a closed login")
                .isZero();
    }

    @Test
    void queuedLoginKeepsItsPositionWhenItsConnectionIsReset() {
        var studio = new StudioCluster(WorldTiming.DEFAULT);
        studio.changeSettings(Settings.DEFAULT.withAdmission(new AdmissionSettings(100, List.of(), 1_000)));
        List<Player> players = new ArrayList<>();
        for (int index = 0; index < 4; index++) {
            players.add(studio.startLogin(1_000 + index, FIELD));
            studio.runForMs(3_000);
        }

        studio.cluster.getGateways().forEach(gateway -> gateway.getClientPort().resetConnections());
        studio.runForMs(7_000);

        assertThat(players)
                .extracting(player -> player.queuePositions)
                .containsExactly(List.of(1), List.of(2), List.of(3), List.of(4));
        studio.changeSettings(createSettings(100));
        studio.runUntil(() -> players.stream().allMatch(player -> player.client.getState() != null));
    }

    @Test
    void queuedBotsEnterWhenOthersLeaveAndBreakNoPromise() {
        String json = """
                {"name": "queue", "seed": 1, "durationSeconds": 30, "warmupSeconds": 5, "populations": [
                 {"name": "early", "count": 120, "joinDurationSeconds": 3, "spawn": %1$s,
                  "steps": [{"atSeconds": 14, "spreadSeconds": 5, "action": "leave"}]},
                 {"name": "late", "count": 160, "joinStartSeconds": 4, "joinDurationSeconds": 4, "spawn": %1$s,
                  "groupSizes": [{"size": 1, "weight": 1}, {"size": 4, "weight": 1}]}]}
                """.formatted("""
                {"shape": "rectangle", "x": 32000, "y": 32000, "width": 400, "height": 400}""");
        List<Long> fallbackCountsBySecond = new ArrayList<>();

        SeedResult result = Simulation.runSpec(
                SimulationSpec.ofScenario(ScenarioReader.parse(json), 5, 50).withTransport(ClientTransport.UDP),
                cluster -> {
                    if (fallbackCountsBySecond.isEmpty()) {
                        StudioCluster.proposeFirstSettings(cluster, createSettings(1_000));
                    }
                    fallbackCountsBySecond.add(cluster.sumCounters().getOrDefault("udpFallbacks", 0L));
                });

        assertThat(result.failures()).isEmpty();
        assertThat(result.report().refusedGroups()).isGreaterThan(10);
        assertThat(result.counters()).containsEntry("gateway.logins", 280L).containsEntry("gateway.loginsRefused", 0L);
        // A close counts as a fallback too, and nobody has left by then.
        assertThat(fallbackCountsBySecond.get(12))
                .as("fallbacks of queued logins")
                .isZero();
    }

    private static Settings createSettings(int maxQueuedAvatars) {
        return Settings.DEFAULT.withAdmission(new AdmissionSettings(maxQueuedAvatars, List.of("crew", "performer"), 0));
    }

    private static AdmissionStatus getStatus(StudioCluster studio) {
        return AdmissionLimits.assessCluster(studio.getWorld().getDirectory());
    }

    private static List<Player> startParty(StudioCluster studio, long firstId, int size) {
        var party = new Roster(
                firstId, 1, LongStream.range(firstId, firstId + size).boxed().toList());
        return party.memberIds().stream()
                .map(avatarId -> studio.startLogin(new Identity(avatarId, false, party), FIELD))
                .toList();
    }

    /** The first two insiders are in the town, and the second is of the crew. */
    private StudioCluster startFullCluster(WorldTiming timing, int maxQueuedAvatars) {
        var studio = new StudioCluster(timing);
        insiders.add(studio.logIn(1, TOWN));
        insiders.add(studio.logIn(2, TOWN, "crew"));
        for (int avatarId = 3; avatarId <= getStatus(studio).hotspotLimit(); avatarId++) {
            Position centre = avatarId <= TOWN_AVATAR_COUNT ? TOWN : FIELD;
            insiders.add(studio.startLogin(
                    avatarId, new Position(centre.x() + avatarId % 15 * 900, centre.y() + avatarId / 15 * 900, 0)));
            studio.runForMs(25);
        }
        studio.runUntil(() -> insiders.stream().allMatch(insider -> insider.client.getState() != null));
        studio.changeSettings(createSettings(maxQueuedAvatars));
        studio.runForMs(2_000);
        return studio;
    }

    /** Returns an insider in the town whose node does not own {@link #FIELD}. A teleport within one node needs no room. */
    private Player findVisitor(StudioCluster studio) {
        Directory directory = studio.getWorld().getDirectory();
        int fieldNodeId = directory.findLeaderNodeId(directory.findRegionId(FIELD.x(), FIELD.y()));
        return insiders.subList(2, TOWN_AVATAR_COUNT).stream()
                .filter(insider -> studio.findOwner(insider).getNodeId() != fieldNodeId)
                .findFirst()
                .orElseThrow();
    }

    /** Frees one seat every 1.5 s. */
    private void logOutUntil(StudioCluster studio, BooleanSupplier condition) {
        for (int logoutCount = 0; !condition.getAsBoolean(); logoutCount++) {
            assertThat(logoutCount).isLessThan(10);
            insiders.removeLast().sendAction(new Action.Logout());
            studio.runForMs(1_500);
        }
    }
}
