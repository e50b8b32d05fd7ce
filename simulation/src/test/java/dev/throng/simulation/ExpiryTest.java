package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientListener.CloseReason;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.runtime.EventLoop;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ExpiryTest {
    private static final int AVATAR_COUNT = 90;
    private static final List<Position> TOWNS =
            List.of(new Position(100_000, 100_000, 0), new Position(6_000_000, 6_000_000, 0));

    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterProfile.createDataCentre(5, 100), new SplittableRandom(1));
    private long expiryNs;

    /** A new leader grants seats before its first entry, so that entry both installs the avatar and ends an idle time. */
    @Test
    void doesNotChargeAnArrivingAvatarForTheTimeThatItsRegionWasEmpty() {
        runForSeconds(5);
        List<ThrongClient> clients =
                IntStream.rangeClosed(1, AVATAR_COUNT).mapToObj(this::logIn).toList();
        runForSeconds(5);
        ThrongClient traveller = clients.getFirst();
        int targetNodeId = Objects.requireNonNull(clients.get(1).findEntity(2)).ownerNodeId();
        clients.subList(1, AVATAR_COUNT).forEach(client -> sendAction(client, new Action.Logout()));
        runForSeconds(4);
        int sourceRegionId = Objects.requireNonNull(traveller.findEntity(1)).regionId();

        cluster.getNodes().get(targetNodeId - 1).stop(false);
        long lastInputNs = loop.nanoTime();
        sendAction(traveller, new Action.Teleport(TOWNS.getFirst(), false));
        runForSeconds(1);
        assertThat(Objects.requireNonNull(traveller.findEntity(1)).regionId()).isNotEqualTo(sourceRegionId);
        runForSeconds(62);

        assertThat(TimeUnit.NANOSECONDS.toMillis(expiryNs - lastInputNs))
                .isCloseTo(Limits.LOGOUT_TIMEOUT_MS, within(250L));
    }

    private ThrongClient logIn(int avatarId) {
        String token = cluster.getTokens().issueToken(new Identity(avatarId, false, Roster.NONE));
        var options = new LoginOptions(cluster.listClientAddresses(), () -> token, TOWNS.get(avatarId % 2));
        return cluster.getClientNetwork().login(options, new ClientListener() {
            @Override
            public void onClosed(CloseReason reason, String detail) {
                if (reason == CloseReason.EXPIRED) {
                    expiryNs = loop.nanoTime();
                }
            }
        });
    }

    private static void sendAction(ThrongClient client, Action action) {
        client.sendInput(new Input(0, 0, 0, 0, action));
    }

    private void runForSeconds(int seconds) {
        loop.runFor(TimeUnit.SECONDS.toNanos(seconds));
    }
}
