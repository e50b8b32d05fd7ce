package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session ends as logged out exactly if its logout was applied. */
class LogoutOutcomeTest implements ClientListener {
    private final EventLoop loop = new EventLoop();
    private final List<ActionStatus> statuses = new ArrayList<>();
    private ThrongClient client;
    private CloseReason closeReason;
    private int resetCount;

    @BeforeEach
    void logIn() {
        var cluster = new SimulatedCluster(loop, ClusterProfile.createDataCentre(5, 100), new SplittableRandom(1));
        runForMs(5_000);
        String token = cluster.getTokens().issueToken(new Identity(1, false, Roster.NONE));
        client = cluster.getClientNetwork()
                .login(
                        new LoginOptions(cluster.listClientAddresses(), () -> token, new Position(100_000, 100_000, 0)),
                        this);
        runForMs(2_000);
    }

    @Test
    void logoutThatIsQueuedUntilAfterTheExpiryAppliesInRestoredSession() {
        client.reconnect(65_000);
        sendDropAndLogout();
        runForMs(67_000);

        assertThat(closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(statuses).containsExactly(ActionStatus.OK, ActionStatus.OK);
    }

    @Test
    void appliedLogoutIsReportedAfterAReconnect() {
        sendDropAndLogout();
        runForMs(5);
        client.reconnect(3_000);
        runForMs(5_000);

        assertThat(closeReason).isEqualTo(CloseReason.LOGGED_OUT);
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 50, 100, 300, 3_000, 4_900, 7_000, 9_500, 11_000, 70_000})
    void logoutThatIsAppliedDuringAReconnectReportsItsResults(int absenceMs) {
        sendDropAndLogout();
        runForMs(5);
        client.reconnect(absenceMs);
        runForMs(absenceMs + 2_000);

        assertThat(closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(resetCount).isLessThanOrEqualTo(absenceMs < 5_000 ? 0 : 1);
        assertThat(statuses).as("results of the last actions").containsExactly(ActionStatus.OK, ActionStatus.OK);
    }

    @Test
    void logoutThatIsAppliedWhileClientDoesNotReadReportsItsResults() {
        client.setReading(false);
        runForMs(4_000);
        sendDropAndLogout();
        runForMs(3_000);
        client.setReading(true);
        runForMs(3_000);

        assertThat(closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(statuses).containsExactly(ActionStatus.OK, ActionStatus.OK);
    }

    @Test
    void logoutThatIsAppliedDuringAResetReportsItsResults() {
        client.sendInput(new Input(0, 0, 0, 0, new Action.CreateGroup()));
        runForMs(1_000);
        statuses.clear();
        sendDropAndLogout();
        runForMs(5);
        // A member of a group asks for a reset after this long.
        client.reconnect(13_000);
        runForMs(15_000);

        assertThat(closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(statuses).containsExactly(ActionStatus.OK, ActionStatus.OK);
    }

    @Override
    public void onActionResult(long sequence, ActionStatus status) {
        if (status != ActionStatus.PENDING) {
            statuses.add(status);
        }
    }

    @Override
    public void onStateReset(AvatarState state) {
        resetCount++;
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        closeReason = reason;
    }

    private void sendDropAndLogout() {
        client.sendInput(new Input(0, 0, 0, 0, new Action.Drop(Ids.getStarterItemId(1, 0))));
        client.sendInput(new Input(0, 0, 0, 0, new Action.Logout()));
    }

    private void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
