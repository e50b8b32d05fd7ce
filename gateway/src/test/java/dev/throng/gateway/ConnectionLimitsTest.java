package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.client.Connector;
import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.InputQueue;
import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.lang.reflect.RecordComponent;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients that break the protocol are closed with a reason, and a correct client beside them notices nothing. */
class ConnectionLimitsTest {
    private static final Position SPAWN = new Position(FakeWorld.BORDER_X - 500, FakeWorld.Y, 0);

    private FakeCluster cluster = new FakeCluster(1);

    private final class RawClient implements Connector.Listener {
        final FakeSocket socket = cluster.connect("1", this);
        final List<GatewayMessage> messages = new ArrayList<>();
        final MessageFragments fragments = new MessageFragments();
        int closeCode;
        String closeReason;

        RawClient send(ClientMessage message) {
            return send(ClientMessage.CODEC.encode(message));
        }

        RawClient send(byte[] bytes) {
            socket.send(bytes, 0, bytes.length);
            return this;
        }

        /** Sends what {@link InputQueue} would refuse too. */
        RawClient sendInput(long sequence, Action action) {
            var writer = new ByteWriter();
            writer.writeByte(InputQueue.MESSAGE_TAG);
            writer.writeVarint(sequence);
            new Input(0, 0, 0, 0, action).write(writer);
            return send(writer.toByteArray());
        }

        RawClient sendHello(long avatarId) {
            return send(new ClientMessage.Hello(SessionLimits.PROTOCOL_VERSION, avatarId + ":0"));
        }

        RawClient login(long avatarId) {
            sendHello(avatarId).send(new ClientMessage.Login(1, SPAWN, 0, false));
            cluster.runFor(200);
            return this;
        }

        void assertClosed(int expectedCode, String expectedReason) {
            cluster.runFor(10);
            assertThat(closeReason).contains(expectedReason);
            assertThat(closeCode).isEqualTo(expectedCode);
        }

        @Override
        public void onOpen() {}

        @Override
        public void onMessage(byte[] bytes, int offset, int length) {
            if (MessageFragments.isFragmentTag(bytes[offset])) {
                var whole = fragments.addFragment(bytes, offset, length);
                if (whole != null) {
                    onMessage(whole.array(), 0, whole.size());
                }
            } else if (bytes[offset] != GatewayMessage.VIEW_FRAME_TAG) {
                messages.add(GatewayMessage.CODEC.decode(Arrays.copyOfRange(bytes, offset, offset + length)));
            }
        }

        boolean isReportedConnected() {
            return messages.stream()
                    .filter(GatewayMessage.Health.class::isInstance)
                    .map(message -> ((GatewayMessage.Health) message).connected())
                    .toList()
                    .getLast();
        }

        @Override
        public void onClosed(int code, String reason) {
            closeCode = code;
            closeReason = reason;
        }
    }

    @Test
    void unsupportedVersionIsNamedWhateverFollowsIt() {
        new RawClient().send(new byte[] {2, 10, -1, -1}).assertClosed(CloseCode.UNSUPPORTED_VERSION, "version=5");
        new RawClient()
                .send(new ClientMessage.Hello(2, "1:0"))
                .assertClosed(CloseCode.UNSUPPORTED_VERSION, "version=2 differs from supportedVersion=4");
    }

    @Test
    void messagesOutOfOrderAreProtocolErrors() {
        new RawClient().send(new ClientMessage.Ping()).assertClosed(CloseCode.PROTOCOL_ERROR, "must be Hello");
        new RawClient().sendHello(1).sendHello(2).assertClosed(CloseCode.PROTOCOL_ERROR, "only once");
        new RawClient().sendHello(1).send(new byte[] {1, 1}).assertClosed(CloseCode.PROTOCOL_ERROR, "Login or Resume");
        new RawClient().login(1).send(new byte[] {1, 5}).assertClosed(CloseCode.PROTOCOL_ERROR, "firstSequence=5");
        new RawClient().send(new byte[0]).assertClosed(CloseCode.PROTOCOL_ERROR, "messageBytes=0");
    }

    @ParameterizedTest
    @ValueSource(longs = {Ids.MAX_ID + 1, -Ids.MAX_ID - 1, Long.MAX_VALUE, Long.MIN_VALUE})
    void everyLongOfEveryActionMustBeASafeInteger(long value) throws ReflectiveOperationException {
        int avatarId = 0;
        for (Class<?> type : Action.class.getDeclaredClasses()) {
            RecordComponent[] fields = type.isRecord() ? type.getRecordComponents() : new RecordComponent[0];
            for (RecordComponent field : fields) {
                if (field.getType() == long.class) {
                    var action = (Action) type.getConstructors()[0].newInstance(Arrays.stream(fields)
                            .map(other -> other.equals(field)
                                    ? (Object) value
                                    : other.getType() == byte[].class
                                            ? new byte[0]
                                            : other.getType() == boolean.class ? (Object) true : (Object) 1)
                            .toArray());
                    new RawClient()
                            .login(++avatarId)
                            .sendInput(1, action)
                            .assertClosed(CloseCode.PROTOCOL_ERROR, field.getName() + "=" + value);
                }
            }
        }
        assertThat(avatarId).isGreaterThanOrEqualTo(15);
        assertThat(cluster.world.hints).isEmpty();
    }

    @Test
    void numbersOfOtherMessagesMustBeSafeIntegers() {
        var clockRequest = new ByteWriter();
        clockRequest.writeByte(10);
        clockRequest.writeSigned(Ids.MAX_ID + 1);
        new RawClient()
                .login(1)
                .send(clockRequest.toByteArray())
                .assertClosed(CloseCode.PROTOCOL_ERROR, "clientTimeMs=");

        var resume = new ByteWriter();
        resume.writeByte(4);
        LongStream.of(1, 1, 0, Ids.MAX_ID + 1, 0, 0, 0, 0).forEach(resume::writeSigned);
        new RawClient().sendHello(2).send(resume.toByteArray()).assertClosed(CloseCode.PROTOCOL_ERROR, "version=");
    }

    @Test
    void fencedSessionWithoutInputsEndsWithTheFrameThatStartsTheNextOne() {
        RawClient older = new RawClient().login(1);
        var newer = new Player(cluster, 1, "1:0", SPAWN.x(), List.of("2"));
        cluster.runFor(250);

        older.assertClosed(CloseCode.FENCED, "another login");
        assertThat(newer.closeReason).isNull();
    }

    /** After 12 s without reading, the session has no view. A logout makes it await its last frame. */
    @ParameterizedTest
    @CsvSource({"1000,false", "12000,false", "1000,true"})
    void fencedSessionEndsAlthoughItsClientReadsNothing(int unreadMs, boolean sendsLogout) {
        RawClient older = new RawClient().login(1);
        older.socket.setReading(false);
        cluster.runFor(unreadMs);
        var newer = new Player(cluster, 1, "1:0", SPAWN.x(), List.of("2"));
        cluster.runFor(200);
        if (sendsLogout) {
            long nextSequence = cluster.world.avatars.get(1L).lastInputSequence + 1;
            LongStream.rangeClosed(1, nextSequence).forEach(sequence -> older.sendInput(sequence, null));
            older.sendInput(nextSequence + 1, new Action.Logout());
        }
        cluster.runFor(1500);

        assertThat(cluster.getNode(1).gateway.getSessionCount()).isZero();
        assertThat(newer.closeReason).isNull();
        older.socket.setReading(true);
        older.assertClosed(CloseCode.FENCED, "another login");
    }

    @Test
    void controlMessagesAndPacketsOfTheTransportAreRateLimited() {
        RawClient pinging = new RawClient().sendHello(1);
        RawClient segmenting = new RawClient().sendHello(2);
        cluster.runFor(10);
        IntStream.range(0, 2010).forEach(_ -> pinging.socket.getHandler().onControlMessage(1));
        IntStream.range(0, 10_000).forEach(_ -> segmenting.socket.getHandler().onPacket());
        pinging.assertClosed(CloseCode.RATE_LIMITED, "messagesPerSecond=200");
        assertThat(segmenting.closeReason).isNull();

        IntStream.range(0, 100).forEach(_ -> segmenting.socket.getHandler().onPacket());
        segmenting.assertClosed(CloseCode.RATE_LIMITED, "packetsPerSecond=1000");
    }

    @Test
    void silentConnectionsTimeOut() {
        var unauthenticated = new RawClient();
        var idle = new RawClient().sendHello(1);
        var oldStandby = new RawClient().sendHello(2);
        cluster.runFor(6100);
        unauthenticated.assertClosed(CloseCode.UNAVAILABLE, "helloTimeoutMs=5000");

        cluster.runFor(30_000);
        oldStandby
                .send(new ClientMessage.Login(1, SPAWN, 0, false))
                .assertClosed(CloseCode.UNAVAILABLE, "new connection");
        assertThat(idle.closeReason).isNull();

        cluster.runFor(60_000);
        idle.assertClosed(CloseCode.UNAVAILABLE, "idleTimeoutSeconds=90");
    }

    @Test
    void stallOfTheGatewayTimesNoConnectionOut() {
        var unauthenticated = new RawClient();
        var idle = new RawClient().sendHello(1);
        cluster.runFor(10);
        cluster.getNode(1).setHealth(FakeCluster.Health.PAUSED);
        cluster.runFor(100_000);
        cluster.getNode(1).setHealth(FakeCluster.Health.UP);
        cluster.runFor(2000);
        assertThat(unauthenticated.closeReason).isNull();
        assertThat(idle.closeReason).isNull();
    }

    @Test
    void connectionsAreLimitedPerGatewayAndPerAvatar() {
        cluster = new FakeCluster(1, new GatewayOptions(6, 5000));
        List<RawClient> clients = IntStream.range(0, 5)
                .mapToObj(_ -> new RawClient().sendHello(1))
                .toList();
        clients.getFirst().assertClosed(CloseCode.UNAVAILABLE, "maxConnections=4");

        new RawClient().sendHello(2);
        new RawClient().sendHello(3);
        cluster.runFor(10);
        new RawClient().sendHello(4).assertClosed(CloseCode.UNAVAILABLE, "maxConnectionCount=6");
        assertThat(cluster.getNode(1).gateway.getConnectionCount()).isEqualTo(6);

        List<RawClient> unauthenticated =
                IntStream.range(0, 501).mapToObj(_ -> new RawClient()).toList();
        cluster.runFor(10);
        assertThat(unauthenticated)
                .filteredOn(client -> client.closeCode == CloseCode.UNAVAILABLE)
                .hasSize(1);
        assertThat(cluster.getNode(1).gateway.getConnectionCount()).isEqualTo(506);
    }

    @Test
    void newConnectionDisplacesAStandbyOfAFullGateway() {
        cluster = new FakeCluster(1, new GatewayOptions(2, 5000));
        RawClient active = new RawClient().login(1);
        RawClient standby = new RawClient().sendHello(2);
        cluster.runFor(3000);

        RawClient newcomer = new RawClient().login(3);

        assertThat(newcomer.messages).hasAtLeastOneElementOfType(GatewayMessage.Attached.class);
        standby.assertClosed(CloseCode.UNAVAILABLE, "displaced");
        assertThat(active.closeReason).isNull();
        assertThat(cluster.getNode(1).gateway.getConnectionCount()).isEqualTo(2);
    }

    @Test
    void loginThatWasReleasedWhileTheGatewayWasPausedHasNoEffect() {
        RawClient client = new RawClient().sendHello(1);
        cluster.runFor(10);
        cluster.getNode(1).setHealth(FakeCluster.Health.PAUSED);
        client.send(new ClientMessage.Login(1, SPAWN, 0, false)).send(new ClientMessage.Release());
        cluster.runFor(100);
        cluster.getNode(1).setHealth(FakeCluster.Health.UP);
        cluster.runFor(500);

        assertThat(client.closeReason).isNull();
        assertThat(cluster.world.avatars).isEmpty();
    }

    @Test
    void pendingLoginReplacesAnotherSessionOnlyAfterItsClientHasSentPing() {
        cluster.requestLossPercent = 100;
        RawClient pending = new RawClient().login(1);
        cluster.runFor(1000);
        cluster.getNode(1).setHealth(FakeCluster.Health.PAUSED);
        cluster.requestLossPercent = 0;
        var later = new Player(cluster, 1, 0, FakeWorld.BORDER_X + 500);
        cluster.runFor(3000);
        assertThat(later.acknowledgedSequence).isPositive();

        cluster.getNode(1).setHealth(FakeCluster.Health.UP);
        cluster.runFor(2000);
        assertThat(later.closeReason).isNull();

        pending.send(new ClientMessage.Ping());
        cluster.runFor(500);
        assertThat(later.closeReason).isEqualTo(CloseReason.FENCED);
    }

    @Test
    void migrationTargetIsReadyOnlyAfterAPositiveHealthReport() {
        RawClient client = new RawClient().login(1);
        new RawClient().login(2);
        cluster.getNode(1).setHealth(FakeCluster.Health.PARTITIONED);
        cluster.runFor(1000);
        client.send(new ClientMessage.Release()).send(new ClientMessage.Prepare());
        cluster.runFor(100);
        assertThat(client.isReportedConnected()).isFalse();
        assertThat(client.messages).doesNotContain(new GatewayMessage.Ready());

        cluster.getNode(1).setHealth(FakeCluster.Health.UP);
        cluster.runFor(1000);
        client.send(new ClientMessage.Prepare());
        cluster.runFor(100);
        assertThat(client.isReportedConnected()).isTrue();
        assertThat(client.messages).endsWith(new GatewayMessage.Ready());
    }

    @Test
    void repeatedResumesCostOnlyTheConnection() {
        RawClient client = new RawClient().login(1);
        for (int count = 0; count < 25; count++) {
            client.send(new ClientMessage.Release())
                    .send(new ClientMessage.Resume(1, 1, 0, 0, 0, List.of(), new byte[0], List.of()));
        }
        client.assertClosed(CloseCode.UNAVAILABLE, "exceeds the rate limit");
    }

    @Test
    void floodIsClosed() {
        RawClient client = new RawClient().login(1);
        IntStream.range(0, 3000).forEach(_ -> client.send(new ClientMessage.Ping()));
        client.assertClosed(CloseCode.RATE_LIMITED, "messagesPerSecond=200");
    }

    @Test
    void backlogOfAStalledLinkIsAccepted() {
        RawClient client = new RawClient().login(1);
        // 80 s at 120 frames a second exceed the bursts of both messages and bytes, but neither rate.
        for (int stallIndex = 0; stallIndex < 3; stallIndex++) {
            cluster.runFor(80_000);
            IntStream.range(0, 80 * 120).forEach(_ -> client.send(new ClientMessage.Voice(1, new byte[512])));
            cluster.runFor(10);
            assertThat(client.closeReason).isNull();
        }
    }

    @Test
    void floodOnAnOldConnectionIsClosedAtTheBacklogLimit() {
        RawClient client = new RawClient().sendHello(1);
        for (int minute = 0; minute < 3; minute++) {
            client.send(new ClientMessage.Ping());
            cluster.runFor(60_000);
        }
        IntStream.rangeClosed(0, 20_000).forEach(_ -> client.send(new ClientMessage.Ping()));
        client.assertClosed(CloseCode.UNAVAILABLE, "maxDelaySeconds=90");
    }

    @Test
    void tooManyPinsAreAProtocolError() {
        RawClient client = new RawClient().login(1);
        LongStream.rangeClosed(1, 65).forEach(avatarId -> client.send(new ClientMessage.Pin(avatarId, true)));
        client.assertClosed(CloseCode.PROTOCOL_ERROR, "maxPinCount=64");
    }

    @Test
    void stalledClientCatchesUpAFullBurstWithinFiveTicks() {
        RawClient client = new RawClient().login(1);
        var inputs = new InputQueue();
        for (int count = 0; count < Limits.MAX_INPUT_BURST; count++) {
            var writer = new ByteWriter();
            inputs.writeMessage(writer, inputs.add(new Input(0, 1, 0, 0, null)));
            client.send(writer.toByteArray());
        }
        cluster.runFor(250);

        assertThat(cluster.world.avatars.get(1L).lastInputSequence).isEqualTo(Limits.MAX_INPUT_BURST);
    }

    @Test
    void mutatedMessagesHarmNoOtherClient() {
        List<Player> players = Player.loginMany(cluster, 2, SPAWN.x());
        var random = cluster.random;
        for (int avatarId = 100; avatarId < 700; avatarId++) {
            RawClient client = new RawClient().sendHello(avatarId);
            byte[] cursor = new byte[random.nextInt(30)];
            random.nextBytes(cursor);
            List<byte[]> messages = List.of(
                    ClientMessage.CODEC.encode(new ClientMessage.Login(1, SPAWN, 0, false)),
                    new byte[] {1, 1, 1, 1, 0, 0, 1, 1, 6},
                    ClientMessage.CODEC.encode(new ClientMessage.Voice(1, new byte[3])),
                    ClientMessage.CODEC.encode(new ClientMessage.Pin(1, true)),
                    ClientMessage.CODEC.encode(new ClientMessage.Release()),
                    ClientMessage.CODEC.encode(
                            new ClientMessage.Resume(1, 1, FakeWorld.WEST_ID, 0, 0, List.of(2L), cursor, List.of())));
            long startNs = cluster.nanoTime();
            for (int index = 0; index < messages.size(); index++) {
                byte[] bytes = messages.get(index);
                if (random.nextInt(3) == 0) {
                    bytes[random.nextInt(bytes.length)] = (byte) random.nextInt(random.nextBoolean() ? 10 : 256);
                }
                cluster.schedule(startNs + index * 120L * FakeCluster.MS, () -> client.send(bytes));
            }
            cluster.schedule(startNs + 1000 * FakeCluster.MS, client.socket::close);
            cluster.runFor(10);
        }

        Player.assertConverged(cluster, players);
        assertThat(cluster.sumCounter("protocolErrors")).isGreaterThan(200);
        assertThat(cluster.sumCounter("resumes")).isGreaterThan(50);
        assertThat(players)
                .allSatisfy(player -> assertThat(player.maxInputDelayMs).isLessThan(100));
        assertThat(cluster.getNode(1).gateway.getSessionCount()).isEqualTo(2);
    }
}
