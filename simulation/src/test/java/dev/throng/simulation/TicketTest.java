package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.Connector;
import dev.throng.client.DatagramConnector;
import dev.throng.client.DatagramSockets;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.client.ThrongClients;
import dev.throng.gateway.Tickets;
import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.datagram.TicketHello;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.network.ClientNetwork;
import dev.throng.world.admin.AvatarCommand;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A native client that fails over with its resumption ticket, and what that ticket does not allow. */
class TicketTest implements ClientListener, Connector {
    private static final Position SPAWN = new Position(100_000, 100_000, 0);

    private final StudioCluster studio = new StudioCluster();
    private final ClientNetwork network = studio.cluster.getClientNetwork();
    private final Connector connector =
            new DatagramConnector(network, network, this::openSocket, new SplittableRandom(1));

    /** What the client has sent on its ticket connections, and to which host. */
    private record Datagram(String host, byte[] bytes) {}

    private final List<Datagram> ticketDatagrams = new ArrayList<>();

    /** The client's first random value. */
    private final long sessionId = new SplittableRandom(1).nextLong(1, Ids.MAX_ID + 1);

    private final Map<Integer, TicketMessage.Target> targetsById = new HashMap<>();

    private ThrongClient client;
    private Connection webSocket;
    private TicketMessage.Grant grant;
    private TicketMessage.Target target;
    private CloseReason closeReason;
    private int gatewayId;
    private int webSocketCount;
    private long maxPendingCount;
    private int resetCount;
    private boolean udpBlocked;

    /** A further connection with the client's ticket, which sends one message. */
    private final class TicketHolder implements Connector.Listener {
        final Connection connection;
        final byte[] message;
        boolean opened;
        int messageCount;
        int closeCode;
        String closeReason;

        /** Also waits for the outcome. */
        TicketHolder(byte[] message) {
            this(grant, message);
            studio.runForMs(1_000);
        }

        TicketHolder(TicketMessage.Grant presentedGrant, byte[] message) {
            this.message = message;
            connection = connector.connectWithTicket(target, presentedGrant, this);
        }

        @Override
        public void onOpen() {
            opened = true;
            connection.send(message, 0, message.length);
        }

        @Override
        public void onMessage(byte[] bytes, int offset, int length) {
            messageCount++;
        }

        @Override
        public void onClosed(int code, String reason) {
            closeCode = code;
            closeReason = reason;
        }
    }

    TicketTest() {
        studio.cluster.addGateway().start();
        studio.cluster.addGateway().start();
        studio.runForMs(3_000);
    }

    @Test
    void holdsOneConnectionAndFailsOverWithoutAHandshakeThenOpensOneWebSocket() {
        logIn(() -> issueToken(0));
        studio.runForMs(10_000);
        assertThat(webSocketCount).isEqualTo(1);

        failOver();
        assertThat(webSocketCount).isEqualTo(1);
        assertThat(maxPendingCount * 50).as("maxInputDelayMs").isLessThanOrEqualTo(400);

        int resumedGatewayId = gatewayId;
        maxPendingCount = 0;
        studio.runForMs(35_000);
        assertThat(webSocketCount).isEqualTo(2);
        assertThat(gatewayId).isEqualTo(resumedGatewayId);
        assertThat(maxPendingCount * 50).as("maxInputDelayMs of the migration").isLessThanOrEqualTo(100);
        assertThat(findGateway().findProcess().orElseThrow().getGateway().getConnectionCount())
                .isEqualTo(1);
        assertThat(resetCount).isZero();
    }

    @Test
    void failsOverAgainFromATicketConnection() {
        logIn(() -> issueToken(0));

        failOver();
        failOver();

        assertThat(webSocketCount).isEqualTo(1);
        assertThat(maxPendingCount * 50).as("maxInputDelayMs").isLessThanOrEqualTo(400);
    }

    @Test
    void opensStandbysWhileUdpIsBlockedAndClosesThemAfterwards() {
        udpBlocked = true;
        logIn(() -> issueToken(0));
        studio.runForMs(5_000);
        assertThat(countConnections()).isEqualTo(3);

        udpBlocked = false;
        studio.runForMs(10_000);
        assertThat(countConnections()).isEqualTo(1);
    }

    @Test
    void ticketConnectionWhoseUdpFailsResumesOnAWebSocket() {
        logIn(() -> issueToken(0));
        failOver();

        udpBlocked = true;
        maxPendingCount = 0;
        studio.runForMs(3_000);

        assertThat(maxPendingCount * 50).as("maxInputDelayMs").isBetween(250L, 600L);
        assertThat(resetCount).isZero();
    }

    @Test
    void ticketConnectionSurvivesAShortLossAndAPauseOfReading() {
        logIn(() -> issueToken(0));
        failOver();

        client.setReading(false);
        udpBlocked = true;
        studio.runForMs(4_000);
        udpBlocked = false;
        studio.runForMs(1_000);
        client.setReading(true);
        studio.runForMs(1_000);
        maxPendingCount = 0;
        studio.runForMs(1_000);

        assertThat(maxPendingCount).isLessThanOrEqualTo(2);
        assertThat(studio.sumCounter("gateway.ticketConnections")).isEqualTo(1);
    }

    @Test
    void ticketConnectionDeliversALogout() {
        logIn(() -> issueToken(0));
        failOver();

        client.sendInput(new Input(0, 0, 0, 0, new Action.Logout()));
        studio.runForMs(1_000);

        assertThat(closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(countConnections()).isZero();
    }

    @Test
    void renewsItsTicketWithShortLivedTokens() {
        logIn(() -> issueToken(60_000));
        studio.runForMs(100_000);

        failOver();

        assertThat(webSocketCount).isEqualTo(1);
    }

    @Test
    void opensStandbysBeforeItsOnlyTokenExpiresAndItsTicketThenOpensNothing() {
        String token = issueToken(40_000);
        logIn(() -> token);
        failOver();
        studio.runForMs(40_000);

        assertThat(countConnections()).isEqualTo(3);
        assertThat(new TicketHolder(ClientMessage.CODEC.encode(new ClientMessage.Ping())).opened)
                .isFalse();
    }

    @Test
    void ticketAllowsNoLoginNoOtherSessionAndNoFurtherTicket() {
        logIn(() -> issueToken(0));
        failOver();

        var login = new ClientMessage.Login(1, SPAWN, 0, false);
        assertThat(new TicketHolder(ClientMessage.CODEC.encode(login)).closeCode)
                .isEqualTo(CloseCode.PROTOCOL_ERROR);
        var resume = new ClientMessage.Resume(1, 1, 0, 0, 0, List.of(), new byte[0], List.of());
        assertThat(new TicketHolder(ClientMessage.CODEC.encode(resume)).closeCode)
                .isEqualTo(CloseCode.PROTOCOL_ERROR);
        assertThat(new TicketHolder(TicketMessage.CODEC.encode(new TicketMessage.Request(""))).messageCount)
                .isZero();
        assertThat(closeReason).isNull();
    }

    @Test
    void idleTicketConnectionCannotResumeAfterTheExpiry() {
        String token = issueToken(10_000);
        logIn(() -> token);
        failOver();
        var holder = new TicketHolder(ClientMessage.CODEC.encode(new ClientMessage.Ping()));
        for (int second = 0; second < 8; second++) {
            holder.connection.send(holder.message, 0, holder.message.length);
            studio.runForMs(1_000);
        }
        assertThat(holder.closeCode).isZero();

        byte[] resume = ClientMessage.CODEC.encode(
                new ClientMessage.Resume(sessionId, 1, 0, 0, 0, List.of(), new byte[0], List.of()));
        holder.connection.send(resume, 0, resume.length);
        studio.runForMs(1_000);

        assertThat(holder.closeReason).startsWith("ticket has expired");
        assertThat(holder.closeCode).isEqualTo(CloseCode.UNAVAILABLE);
    }

    @Test
    void ticketConnectionThatIsKeptEndsWithItsTicket() {
        String token = issueToken(10_000);
        logIn(() -> token);
        failOver();
        var holder = new TicketHolder(ClientMessage.CODEC.encode(new ClientMessage.Ping()));
        for (int second = 0; second < 92; second += 4) {
            holder.connection.send(holder.message, 0, holder.message.length);
            studio.runForMs(4_000);
        }

        assertThat(holder.closeReason).startsWith("ticket has expired");
    }

    @Test
    void resumesWithTheTicketOfAnEndedSessionDoNotDisplaceTheNextSession() {
        logIn(() -> issueToken(0));
        failOver();
        client.close();
        TicketMessage.Grant endedGrant = grant;
        SimulatedNode gateway = findGateway();
        selectTarget(gateway);
        var options = new LoginOptions(List.of(target.gateway().address()), () -> issueToken(0), SPAWN);
        client = ThrongClients.login(network, this, new SplittableRandom(2), options, this);
        studio.runForMs(3_000);
        long resumeCount = studio.sumCounter("gateway.resumes");

        byte[] resume = ClientMessage.CODEC.encode(
                new ClientMessage.Resume(sessionId, 1, 0, 0, 0, List.of(), new byte[0], List.of()));
        List<TicketHolder> holders = Stream.generate(() -> new TicketHolder(endedGrant, resume))
                .limit(8)
                .toList();
        studio.runForMs(2_000);

        assertThat(holders).allMatch(holder -> holder.opened);
        assertThat(gatewayId).isEqualTo(gateway.getNodeId());
        assertThat(studio.sumCounter("gateway.resumes")).isEqualTo(resumeCount);
    }

    /** Resumes of one session replace each other, so only those of several sessions reach the limit of connections. */
    @Test
    void resumesWithTheTicketsOfSeveralEndedSessionsDoNotDisplaceALiveTicketConnection() {
        logIn(() -> issueToken(0));
        failOver();
        selectTarget(findGateway());
        studio.runForMs(2_000);
        long resumeCount = studio.sumCounter("gateway.resumes");
        Tickets tickets = studio.cluster.getTokens().findTickets();
        long clusterId = studio.cluster.getDefinition().clusterId();

        List<TicketHolder> holders = LongStream.rangeClosed(1, 8)
                .mapToObj(endedId -> new TicketHolder(
                        tickets.issueTicket(clusterId, new Identity(1, false, Roster.NONE, 0, 0), endedId, 0),
                        ClientMessage.CODEC.encode(
                                new ClientMessage.Resume(endedId, 1, 0, 0, 0, List.of(), new byte[0], List.of()))))
                .toList();
        studio.runForMs(2_000);

        assertThat(holders).anyMatch(holder -> "avatar exceeds maxConnections=4".equals(holder.closeReason));
        assertThat(studio.sumCounter("gateway.resumes")).isEqualTo(resumeCount);
    }

    @Test
    void forgedHellosTakeNoRoomAndOneAvatarTakesLittle() {
        logIn(() -> issueToken(0));
        failOver();
        selectTarget(findGateway());
        studio.runForMs(2_000);
        byte[] forged = new TicketHello(gatewayId, new byte[TicketHello.NONCE_BYTES], new byte[40])
                .encodeDatagram(grant.secret());
        DatagramSockets.Socket socket = openSocket(target.udpAddress().host(), 1, new DatagramSockets.Receiver() {
            @Override
            public void onDatagram(byte[] datagram, int length) {}

            @Override
            public void onProtocolError(String reason) {}
        });

        for (int count = 0; count < 20_000; count++) {
            socket.sendDatagram(forged, forged.length);
        }
        studio.runUntil(() -> studio.sumCounter("gateway.ticketsRefused") == 20_000);
        byte[] ping = ClientMessage.CODEC.encode(new ClientMessage.Ping());
        List<TicketHolder> holders =
                Stream.generate(() -> new TicketHolder(grant, ping)).limit(200).toList();
        studio.runForMs(3_000);

        // Each session thread has its own limit.
        assertThat(holders).filteredOn(holder -> holder.opened).hasSizeBetween(12, 48);
        assertThat(new TicketHolder(ping).opened).isTrue();
    }

    @Test
    void requestWithoutATokenDoesNotExtendTheTimeSinceItsVerification() {
        logIn(() -> issueToken(0));
        studio.runForMs(10_000);

        byte[] request = TicketMessage.CODEC.encode(new TicketMessage.Request(""));
        webSocket.send(request, 0, request.length);
        studio.runForMs(500);
        failOver();

        assertThat(grant.lifetimeMs()).isBetween(30 * 60_000 - 13_000, 30 * 60_000 - 11_000);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void ticketDoesNotOutlastABanOrALaterLogin(boolean banned) {
        logIn(() -> issueToken(0));
        SimulatedNode gateway = findGateway();
        client.setReading(false);
        var _ = gateway.getClientPort().obstruct();
        gateway.stop(false);
        if (banned) {
            studio.runCommand(1, new AvatarCommand.Ban(""));
        } else {
            studio.logIn(1, SPAWN);
        }

        client.setReading(true);
        studio.runUntil(() -> closeReason != null);

        assertThat(closeReason).isIn(CloseReason.FENCED, banned ? CloseReason.EXPIRED : CloseReason.FENCED);
        assertThat(studio.sumCounter("gateway.ticketConnections")).isEqualTo(1);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void replayedDatagramsOpenNothingAndGetAtMostOneAnswerPerHello(boolean restarted) {
        logIn(() -> issueToken(0));
        failOver();
        SimulatedNode gateway = findGateway();
        String host = gateway.getClientPort().getUdpAddress().host();
        List<Datagram> recorded = List.copyOf(ticketDatagrams);
        if (restarted) {
            gateway.stop(false);
            gateway.start();
            studio.runForMs(3_000);
        }
        long connectionCount = studio.sumCounter("gateway.ticketConnections");

        List<Integer> answerSizes = new ArrayList<>();
        DatagramSockets.Socket socket = network.openSocket(host, 1, new DatagramSockets.Receiver() {
            @Override
            public void onDatagram(byte[] datagram, int length) {
                answerSizes.add(length);
            }

            @Override
            public void onProtocolError(String reason) {}
        });
        for (Datagram datagram : recorded) {
            socket.sendDatagram(datagram.bytes, datagram.bytes.length);
            studio.runForMs(10);
        }
        studio.runForMs(1_000);

        assertThat(recorded).hasSizeGreaterThan(10).anyMatch(datagram -> !datagram.host.equals(host));
        assertThat(answerSizes)
                .isNotEmpty()
                .isEqualTo(recorded.stream()
                        .filter(datagram ->
                                datagram.host.equals(host) && isHello(datagram.bytes, datagram.bytes.length))
                        .map(datagram -> datagram.bytes.length)
                        .toList());
        assertThat(studio.sumCounter("gateway.ticketConnections")).isEqualTo(connectionCount);
        assertThat(closeReason).isNull();
    }

    @Override
    public Connection connect(String address, Listener listener) {
        webSocketCount++;
        webSocket = connector.connect(address, listener);
        return webSocket;
    }

    @Override
    public boolean supportsTickets() {
        return true;
    }

    @Override
    public Connection connectWithTicket(
            TicketMessage.Target newTarget, TicketMessage.Grant newGrant, Listener listener) {
        target = newTarget;
        targetsById.put(target.gateway().nodeId(), target);
        grant = newGrant;
        return connector.connectWithTicket(target, grant, listener);
    }

    @Override
    public void onGatewayChange(int nodeId) {
        gatewayId = nodeId;
    }

    @Override
    public void onViewReset() {
        resetCount++;
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        closeReason = reason;
    }

    /** A {@code lifetimeMs} of 0 gives a token without an expiry. */
    private String issueToken(long lifetimeMs) {
        long expiresAtMs = lifetimeMs == 0 ? 0 : TimeUnit.NANOSECONDS.toMillis(network.nanoTime()) + lifetimeMs;
        return studio.cluster.getTokens().issueToken(new Identity(1, false, Roster.NONE, 0, expiresAtMs));
    }

    private void logIn(Supplier<String> tokenSupplier) {
        var options = new LoginOptions(studio.cluster.listClientAddresses(), tokenSupplier, SPAWN);
        client = ThrongClients.login(network, this, new SplittableRandom(1), options, this);
        studio.loop.schedulePeriodically(Limits.TICK_NS, () -> {
            if (client.canSendInput()) {
                long sequence = client.sendInput(new Input(1, 0, 0, 0, null));
                maxPendingCount =
                        Math.max(maxPendingCount, sequence - client.getState().lastInputSequence());
            }
        });
        studio.runForMs(2_000);
    }

    /** Stops the session's gateway without a reset of its connections. */
    private void failOver() {
        SimulatedNode failed = findGateway();
        var _ = failed.getClientPort().obstruct();
        failed.stop(false);
        studio.runForMs(1_500);
        assertThat(gatewayId).isNotEqualTo(failed.getNodeId());
    }

    private void selectTarget(SimulatedNode gateway) {
        target = targetsById.get(gateway.getNodeId());
    }

    private SimulatedNode findGateway() {
        return studio.cluster.getGateways().stream()
                .filter(gateway -> gateway.getNodeId() == gatewayId)
                .findFirst()
                .orElseThrow();
    }

    private int countConnections() {
        return studio.cluster.getGateways().stream()
                .flatMap(gateway -> gateway.findProcess().stream())
                .mapToInt(process -> process.getGateway().getConnectionCount())
                .sum();
    }

    private DatagramSockets.Socket openSocket(String host, int port, DatagramSockets.Receiver receiver) {
        DatagramSockets.Socket socket = network.openSocket(host, port, new DatagramSockets.Receiver() {
            @Override
            public void onDatagram(byte[] datagram, int length) {
                if (!udpBlocked) {
                    receiver.onDatagram(datagram, length);
                }
            }

            @Override
            public void onProtocolError(String reason) {
                receiver.onProtocolError(reason);
            }
        });
        return new DatagramSockets.Socket() {
            boolean ticketBased;

            @Override
            public void sendDatagram(byte[] datagram, int length) {
                ticketBased |= isHello(datagram, length);
                if (ticketBased) {
                    ticketDatagrams.add(new Datagram(host, Arrays.copyOf(datagram, length)));
                }
                if (!udpBlocked) {
                    socket.sendDatagram(datagram, length);
                }
            }

            @Override
            public void close() {
                socket.close();
            }
        };
    }

    private static boolean isHello(byte[] datagram, int length) {
        return TicketHello.decodeDatagram(datagram, length) != null;
    }
}
