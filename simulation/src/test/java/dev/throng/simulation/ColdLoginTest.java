package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientTransport;
import dev.throng.client.Connector;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClients;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.network.ClientLinks;
import dev.throng.simulation.network.ClientNetwork;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** A login without an open connection, at a round trip of 75 ms. The simulated links lose no handshake packet, so the test does. */
class ColdLoginTest implements ClientListener {
    private static final int ROUND_TRIP_MS = 75;
    private static final long MAX_ANSWER_MS = 1_000 + ROUND_TRIP_MS;

    /** TCP's initial retransmission timeout (RFC 6298). */
    private static final long SYN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterProfile.createDataCentre(5, 100), new SplittableRandom(1));
    private final List<Long> answerTimesNs = new ArrayList<>();

    @Test
    void loginThatLosesThreeSynsIsAnsweredInTime() {
        assertThat(measureAnswerMs(3)).isLessThanOrEqualTo(MAX_ANSWER_MS);
    }

    @Test
    @ExpectedFailure("time to the first answer in ms")
    void loginThatLosesFourSynsIsAnsweredInTime() {
        assertThat(measureAnswerMs(4)).as("time to the first answer in ms").isLessThanOrEqualTo(MAX_ANSWER_MS);
    }

    @Override
    public void onLoginPending() {
        answerTimesNs.add(loop.nanoTime());
    }

    @Override
    public void onGatewayChange(int nodeId) {
        answerTimesNs.add(loop.nanoTime());
    }

    /** The client's first {@code lostSynCount} connections lose their SYN. */
    private long measureAnswerMs(int lostSynCount) {
        ClientNetwork network = cluster.getClientNetwork();
        network.setLinks(ClientLinks.createLossy(ClientTransport.WEBSOCKET, ROUND_TRIP_MS, 0));
        loop.runFor(TimeUnit.SECONDS.toNanos(5));
        long startNs = loop.nanoTime();
        Set<String> addresses = new HashSet<>();
        Connector connector = (address, listener) -> {
            if (addresses.add(address) && addresses.size() <= lostSynCount) {
                loop.scheduleAfter(SYN_TIMEOUT_NS, network.getPort(address).obstruct());
            }
            return network.connect(address, listener);
        };
        String token = cluster.getTokens().issueToken(new Identity(1, false, Roster.NONE));
        var options = new LoginOptions(cluster.listClientAddresses(), () -> token, new Position(100_000, 100_000, 0));

        ThrongClients.login(network, connector, new SplittableRandom(1), options, this);
        loop.runFor(TimeUnit.SECONDS.toNanos(5));

        return TimeUnit.NANOSECONDS.toMillis(answerTimesNs.getFirst() - startNs);
    }
}
