package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.ShardIds;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SessionLifecycleTest {
    private static final int WEST_X = FakeWorld.BORDER_X - 500;
    private static final int EAST_X = FakeWorld.BORDER_X + 500;

    private final FakeCluster cluster = new FakeCluster(1);

    @Test
    void loginStaysOnItsGatewayWhicheverNodeLeadsTheRegion() {
        List<Player> players = Player.loginMany(cluster, 20, EAST_X);

        assertThat(players).allSatisfy(player -> assertThat(player.gatewayIds).containsExactly(1));
        assertThat(cluster.sumCounter("logins")).isEqualTo(20);
        assertThat(cluster.sumCounter("resumes")).isZero();
        Player.assertConverged(cluster, players);
    }

    @Test
    void eachClientHoldsTwoStandbysAndTheySpreadOverAllGateways() {
        Player.loginMany(cluster, 70, WEST_X);
        cluster.runFor(12_000);

        List<Integer> counts = cluster.nodes.stream()
                .map(node -> node.gateway.getConnectionCount())
                .toList();
        assertThat(counts.getFirst()).isEqualTo(70);
        assertThat(counts.subList(1, 8)).allMatch(count -> count >= 8 && count <= 35);
        assertThat(counts.stream().mapToInt(count -> count).sum()).isEqualTo(210);
        assertThat(cluster.sockets).hasSizeLessThanOrEqualTo(280);
    }

    @Test
    void inputsMakeTheNextTickInAFewBatches() {
        List<Player> players = Player.loginMany(cluster, 60, WEST_X);
        long batchCount = cluster.sumCounter("inputBatches");
        cluster.runFor(20 * Limits.TICK_MS);

        assertThat(cluster.sumCounter("inputBatches") - batchCount).isBetween(20L, 5L * 20);
        assertThat(cluster.sumCounter("stallResends")).isZero();
        assertThat(players)
                .allSatisfy(player -> assertThat(player.maxInputDelayMs).isLessThan(85));
    }

    @Test
    void slowLoginIsReportedPendingAndThenLands() {
        cluster.world.ignoringLogins = true;
        var player = new Player(cluster, 1, 0, WEST_X);
        cluster.runFor(1000);
        assertThat(player.pendingLoginCount).isEqualTo(1);

        cluster.runFor(3000);
        cluster.world.ignoringLogins = false;
        cluster.runFor(500);

        assertThat(player.gatewayIds).containsExactly(1);
        assertThat(player.pendingLoginCount).isEqualTo(1);
    }

    @Test
    void refusedLoginClosesEveryConnection() {
        cluster.world.full = true;
        var player = new Player(cluster, 1, 0, WEST_X);
        cluster.runFor(100);

        assertThat(player.closeReason).isEqualTo(CloseReason.REFUSED);
        assertThat(cluster.nodes).allMatch(node -> node.gateway.getConnectionCount() == 0);
    }

    @Test
    void forgedTokenIsUnauthorized() {
        var player = new Player(cluster, 1, "forged", WEST_X, Player.ALL_ADDRESSES);
        cluster.runFor(100);

        assertThat(player.closeDetail).isEqualTo("UNAUTHORIZED: token is forged");
        assertThat(cluster.world.avatars).isEmpty();
    }

    @Test
    void deadSeedAddressesDelayALoginByLessThanASecond() {
        IntStream.of(3, 4, 5).forEach(nodeId -> cluster.getNode(nodeId).setHealth(FakeCluster.Health.KILLED));
        IntStream.of(6, 7).forEach(nodeId -> cluster.getNode(nodeId).setHealth(FakeCluster.Health.PAUSED));
        long startNs = cluster.nanoTime();

        assertThat(Player.loginMany(cluster, 40, WEST_X))
                .allSatisfy(player -> assertThat(player.loggedInNs).isLessThan(startNs + 500 * FakeCluster.MS));
    }

    @Test
    void clientBacksOffWhileEveryGatewayIsDown() {
        Player.loginMany(cluster, 1, WEST_X);
        cluster.nodes.forEach(node -> node.setHealth(FakeCluster.Health.KILLED));
        cluster.runFor(3000);
        int attemptCount = cluster.sockets.size();
        cluster.runFor(10_000);

        assertThat(cluster.sockets.size() - attemptCount).isBetween(25, 60);
    }

    @Test
    void secondLoginFencesTheFirstBeforeItSeesForeignAcknowledgements() {
        Player first = Player.loginMany(cluster, 1, WEST_X).getFirst();
        first.sending = false;
        cluster.runFor(200);
        long lastSequence = first.acknowledgedSequence;

        var second = new Player(cluster, 1, 0, EAST_X);
        cluster.runFor(1000);

        assertThat(first.closeReason).isEqualTo(CloseReason.FENCED);
        assertThat(first.client.getState().lastInputSequence()).isEqualTo(lastSequence);
        assertThat(second.acknowledgedSequence).isGreaterThan(lastSequence);
        Player.assertConverged(cluster, List.of(second));
    }

    @Test
    void sessionThatWasAwayDuringAnotherLoginIsFenced() {
        Player first = Player.loginMany(cluster, 1, WEST_X).getFirst();
        first.client.reconnect(1000);
        var second = new Player(cluster, 1, 0, WEST_X);
        cluster.runFor(1500);

        assertThat(first.closeReason).isEqualTo(CloseReason.FENCED);
        Player.assertConverged(cluster, List.of(second));
    }

    @Test
    void logoutReportsItsResultAndSequenceNumbersRunOnInTheNextSession() {
        Player first = Player.loginMany(cluster, 1, WEST_X).getFirst();
        first.emotePercent = 0;
        first.queuedActions.add(new Action.Logout());
        cluster.runFor(300);

        assertThat(first.closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(first.finalResultSequences).isEqualTo(first.actionSequences);
        assertThat(cluster.nodes).allMatch(node -> node.gateway.getSessionCount() == 0);

        List<Player> second = Player.loginMany(cluster, 1, EAST_X);
        assertThat(second.getFirst().acknowledgedSequence).isGreaterThan(first.acknowledgedSequence);
        Player.assertConverged(cluster, second);
    }

    @Test
    void sessionWhoseAvatarWentOfflineExpires() {
        Player player = Player.loginMany(cluster, 1, WEST_X).getFirst();
        player.client.reconnect(500);
        cluster.runFor(100);
        cluster.world.timeOutAvatar(1);
        cluster.runFor(2000);

        assertThat(player.closeReason).isEqualTo(CloseReason.EXPIRED);
    }

    @Test
    void sessionSurvivesStaleReportsThatItsAvatarIsOffline() {
        List<Player> players = Player.loginMany(cluster, 1, WEST_X);
        cluster.world.staleLeaders = true;
        players.getFirst().client.reconnect(0);
        cluster.runFor(1500);
        cluster.world.staleLeaders = false;
        cluster.runFor(2000);

        assertThat(players.getFirst().closeReason).isNull();
        Player.assertConverged(cluster, players);
    }

    @Test
    void pickupOfUnmirroredObjectGoesToItsCreatorOrWaitsForDirectory() {
        Player player = Player.loginMany(cluster, 1, WEST_X).getFirst();
        var known = new Action.Pickup(Ids.createAllocatedId(FakeWorld.EAST_ID, 1));
        var unknown = new Action.Pickup(Ids.createAllocatedId(ShardIds.of(99, 1), 1));
        player.queuedActions.addAll(List.of(known, unknown));
        cluster.runFor(500);
        assertThat(cluster.world.hints).containsEntry(known, FakeWorld.EAST_ID).doesNotContainKey(unknown);

        // A stalled gateway has had no time to learn of the region.
        cluster.nodes.forEach(node -> node.setHealth(FakeCluster.Health.PAUSED));
        player.sending = false;
        cluster.runFor(35_000);
        cluster.nodes.forEach(node -> node.setHealth(FakeCluster.Health.UP));
        cluster.runFor(2000);
        assertThat(cluster.world.hints).doesNotContainKey(unknown);

        cluster.runFor(35_000);
        assertThat(cluster.world.hints).containsEntry(unknown, 0);
    }

    @Test
    void actionsCarryHints() {
        var actor = new Player(cluster, 10, 10, WEST_X);
        var member = new Player(cluster, 11, 10, FakeWorld.BORDER_X + 200_000);
        var target = new Player(cluster, 30, 0, EAST_X);
        cluster.runFor(2000);
        var push = new Action.Push(target.avatarId, 1, 1);
        var elsewhere = new Action.Teleport(new Position(50_000, FakeWorld.Y, 0), false);
        var toMember = new Action.Teleport(new Position(member.expectedX, FakeWorld.Y, 0), false);
        actor.queuedActions.addAll(List.of(push, elsewhere, toMember));
        cluster.runFor(500);

        assertThat(cluster.world.hints)
                .containsEntry(push, FakeWorld.EAST_ID)
                .containsEntry(elsewhere, 0)
                .containsEntry(toMember, InputRecords.STRAGGLER_HINT);
    }

    @Test
    void clientRefusesAnActionBeyondItsLimit() {
        Player player = Player.loginMany(cluster, 1, WEST_X).getFirst();
        player.emotePercent = 100;
        player.client.reconnect(4500);
        cluster.runFor(4000);

        assertThatThrownBy(() -> player.client.sendInput(new Input(0, 0, 0, 0, new Action.LeaveGroup())))
                .hasMessageContaining("unresolvedActions=64");
        Player.assertConverged(cluster, List.of(player));
    }
}
