package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientTransport;
import dev.throng.client.Connector;
import dev.throng.client.DatagramConnector;
import dev.throng.client.DatagramSockets;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.client.ThrongClients;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.network.ClientLinks;
import dev.throng.simulation.network.ClientNetwork;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.testing.ExpectedFailure;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A client whose gateway still sends frames, but receives nothing on one or both of its paths. */
class StalledUplinkTest implements ClientListener {
    private static final int TICK_MS = 50;

    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterProfile.createDataCentre(5, 100), new SplittableRandom(1));
    private final ClientNetwork network = cluster.getClientNetwork();
    private String activeAddress = "";
    private String blockedUdpAddress = "";
    private String blockedWebSocketAddress = "";
    private int gatewayChangeCount;

    @Test
    void leavesInTimeWhenBothPathsAreBlocked() {
        ThrongClient client = startClient(ClientTransport.UDP, 0);

        blockedUdpAddress = activeAddress;
        blockedWebSocketAddress = activeAddress;

        assertThat(measureMaxInputDelayMs(client)).isLessThanOrEqualTo(500);
        assertThat(gatewayChangeCount).isEqualTo(1);
    }

    @ParameterizedTest
    @EnumSource
    @ExpectedFailure("maxInputDelayMs on a long path")
    void leavesInTimeAtARoundTripOf75Ms(ClientTransport transport) {
        ThrongClient client = startClient(transport, 75);

        blockedUdpAddress = activeAddress;
        blockedWebSocketAddress = activeAddress;

        long maxInputDelayMs = measureMaxInputDelayMs(client);
        assertThat(gatewayChangeCount).isEqualTo(1);
        assertThat(maxInputDelayMs).isLessThanOrEqualTo(2000);
        assertThat(maxInputDelayMs).as("maxInputDelayMs on a long path").isLessThanOrEqualTo(575);
    }

    @Test
    void fallsBackWithoutAFailoverWhenOnlyUdpIsBlocked() {
        ThrongClient client = startClient(ClientTransport.UDP, 0);

        blockedUdpAddress = activeAddress;

        assertThat(measureMaxInputDelayMs(client)).isBetween(250L, 500L);
        assertThat(gatewayChangeCount).isZero();
    }

    @Override
    public void onGatewayChange(int nodeId) {
        gatewayChangeCount++;
        activeAddress = "ws://node-%d.invalid/".formatted(nodeId);
    }

    private ThrongClient startClient(ClientTransport transport, int roundTripMs) {
        network.setLinks(ClientLinks.createLossy(transport, roundTripMs, 0));
        loop.runFor(TimeUnit.SECONDS.toNanos(5));
        String token = cluster.getTokens().issueToken(new Identity(1, false, Roster.NONE));
        ThrongClient client = ThrongClients.login(
                network,
                transport == ClientTransport.UDP
                        ? new DatagramConnector(
                                network, this::connectWebSocket, this::openSocket, new SplittableRandom(1))
                        : this::connectWebSocket,
                new SplittableRandom(1),
                new LoginOptions(cluster.listClientAddresses(), () -> token, new Position(100_000, 100_000, 0)),
                this);
        loop.runFor(TimeUnit.SECONDS.toNanos(2));
        assertThat(measureMaxInputDelayMs(client))
                .isLessThanOrEqualTo(100 + Math.ceilDiv(roundTripMs, TICK_MS) * TICK_MS);
        gatewayChangeCount = 0;
        return client;
    }

    /** Sends an input per tick for 3 s, and returns the longest wait, rounded up to ticks. */
    private long measureMaxInputDelayMs(ThrongClient client) {
        long maxPendingCount = 0;
        for (int tick = 0; tick < 60; tick++) {
            long sequence = client.sendInput(new Input(1, 0, 0, 0, null));
            maxPendingCount = Math.max(
                    maxPendingCount,
                    sequence - Objects.requireNonNull(client.getState()).lastInputSequence());
            loop.runFor(TimeUnit.MILLISECONDS.toNanos(TICK_MS));
        }
        return maxPendingCount * TICK_MS;
    }

    private Connector.Connection connectWebSocket(String address, Connector.Listener listener) {
        Connector.Connection connection = network.connect(address, listener);
        return new Connector.Connection() {
            @Override
            public void send(byte[] bytes, int offset, int length) {
                if (!address.equals(blockedWebSocketAddress)) {
                    connection.send(bytes, offset, length);
                }
            }

            @Override
            public void setReading(boolean reading) {
                connection.setReading(reading);
            }

            @Override
            public void close() {
                connection.close();
            }
        };
    }

    private DatagramSockets.Socket openSocket(String host, int port, DatagramSockets.Receiver receiver) {
        DatagramSockets.Socket socket = network.openSocket(host, port, receiver);
        return new DatagramSockets.Socket() {
            @Override
            public void sendDatagram(byte[] datagram, int length) {
                if (!host.equals(blockedUdpAddress)) {
                    socket.sendDatagram(datagram, length);
                }
            }

            @Override
            public void close() {
                socket.close();
            }
        };
    }
}
