package dev.throng.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HexFormat;
import java.util.List;
import java.util.PriorityQueue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One client and two scripted gateways, in virtual time. */
class ClientSessionTest implements ClientLoop, ClientListener {
    private static final Position SPAWN = new Position(1, 2, 3);

    /** A frame with only {@code START}. */
    private static final byte[] FIRST_FRAME = {0, 0, 0, 1, 2, 0};

    private record Timer(long timeNs, int index, Runnable task) {}

    private final PriorityQueue<Timer> timers =
            new PriorityQueue<>(Comparator.comparingLong(Timer::timeNs).thenComparingInt(Timer::index));
    private final List<FakeConnection> connections = new ArrayList<>();
    private ThrongClient client;
    private long nowNs;
    private int timerCount;
    private int resumeCount;
    private byte[] resumeCursor;
    private FakeConnection resumedConnection;
    private Roster roster = Roster.NONE;
    private int loginCount;
    private boolean firstFrameLost;
    private boolean tokenExpired;
    private String outcome;

    private final class FakeConnection implements Connector.Connection {
        final String address;
        final Connector.Listener listener;
        boolean responsive = true;

        FakeConnection(String address, Connector.Listener listener) {
            this.address = address;
            this.listener = listener;
            connections.add(this);
            schedule(nowNs, listener::onOpen);
        }

        @Override
        public void send(byte[] bytes, int offset, int length) {
            if (responsive) {
                schedule(nowNs + 1, () -> answerMessage(ClientMessage.CODEC.decode(bytes)));
            }
        }

        @Override
        public void setReading(boolean reading) {}

        @Override
        public void close() {}

        void answerMessage(ClientMessage message) {
            switch (message) {
                case ClientMessage.Hello _
                when tokenExpired -> listener.onClosed(CloseCode.UNAUTHORIZED, "token has expired");
                case ClientMessage.Hello _ ->
                    deliverMessage(
                            new GatewayMessage.Welcome(7, new Endpoint(Integer.parseInt(address), address, address)));
                case ClientMessage.Login _ -> {
                    loginCount++;
                    deliverMessage(createAttached(new byte[0]));
                    if (!firstFrameLost) {
                        deliverBytes(FIRST_FRAME);
                    }
                }
                case ClientMessage.Ping _ -> deliverMessage(new GatewayMessage.Health(true, new byte[0]));
                case ClientMessage.Resume resume -> {
                    resumeCount++;
                    resumeCursor = resume.cursor();
                    resumedConnection = this;
                }
                default -> {}
            }
        }

        void deliverMessage(GatewayMessage message) {
            deliverBytes(GatewayMessage.CODEC.encode(message));
        }

        void deliverBytes(byte[] bytes) {
            listener.onMessage(bytes, 0, bytes.length);
        }
    }

    @BeforeEach
    void startSession() {
        client = login(new LoginOptions(List.of("1", "2"), () -> "token", SPAWN), this);
        runFor(10);
    }

    @Test
    void expiredTokenEndsTheSessionAfterANetworkChange() {
        tokenExpired = true;
        connections.forEach(connection -> connection.responsive = false);
        runFor(4000);
        assertThat(outcome).as("outcome while the link may only have stalled").isNull();
        runFor(3000);
        assertThat(outcome).isEqualTo("UNAUTHORIZED token has expired");
    }

    @Test
    void cannotSendBeforeTheLogin() {
        client.close();
        client = login(new LoginOptions(List.of("1", "2"), () -> "token", SPAWN), this);
        assertThat(client.canSendInput()).as("canSendInput before the login").isFalse();
        assertThat(client.canSendAction()).as("canSendAction before the login").isFalse();

        runFor(10);
        assertThat(client.canSendAction()).as("canSendAction after the login").isTrue();
    }

    @Test
    void discardsInputAfterCloseWithoutLogin() {
        client.close();
        client = login(new LoginOptions(List.of("1", "2"), () -> "token", SPAWN), this);
        client.close();

        assertThat(client.sendInput(new Input(1, 0, 0, 0, null))).isZero();
    }

    @Test
    void discardsInputsAfterTheClose() {
        var emote = new Input(0, 0, 0, 0, new Action.Emote(1));
        assertThat(client.sendInput(emote)).isOne();

        client.close();

        assertThat(client.canSendInput()).as("canSendInput after the close").isFalse();
        assertThat(client.canSendAction()).as("canSendAction after the close").isFalse();
        assertThat(client.sendInput(emote)).isZero();
        assertThat(client.sendInput(new Input(1, 0, 0, 0, null))).isZero();
    }

    @Test
    void repeatsTheLoginIfTheConnectionEndsBeforeTheFirstFrame() {
        client.close();
        loginCount = 0;
        firstFrameLost = true;
        startSession();
        firstFrameLost = false;

        client.reconnect(0);
        runFor(100);

        assertThat(loginCount).isEqualTo(2);
        assertThat(resumeCount).isZero();
        assertThat(client.getState()).isNotNull();
    }

    @Test
    void keepsCursorOfMemberWhoseShortAbsencesAddUp() {
        client.close();
        connections.clear();
        roster = new Roster(5, 1, List.of(7L));
        startSession();
        connections.getFirst().deliverBytes(HexFormat.of().parseHex("00000002c311cad007fa00a023186428"));
        client.reconnect(4_400);
        runFor(4_450);
        resumedConnection.deliverMessage(new GatewayMessage.Resumed());
        resumedConnection.deliverBytes(new byte[] {0, 0, 0});
        runFor(50);

        client.reconnect(4_400);
        runFor(4_450);

        assertThat(resumeCount).isEqualTo(2);
        assertThat(resumeCursor).isNotEmpty();
    }

    @Test
    void failsOverOnlyWhenFragmentsStopArriving() {
        FakeConnection active = connections.getFirst();
        active.responsive = false;
        var customState = new byte[60_000];
        new SplittableRandom(1).nextBytes(customState);
        byte[] message = GatewayMessage.CODEC.encode(createAttached(customState));
        for (int offset = 0; offset < message.length; offset += MessageFragments.MAX_PAYLOAD_BYTES) {
            runFor(700);
            active.deliverBytes(MessageFragments.encodeFragment(message, offset, message.length - offset));
        }
        assertThat(resumeCount).isZero();
        assertThat(client.getState().customState()).isEqualTo(customState);

        active.deliverBytes(MessageFragments.encodeFragment(message, 0, message.length));
        runFor(1100);
        assertThat(resumeCount).isOne();
    }

    @Test
    void fragmentsOnAFastLinkDoNotDelayTheNextFailover() {
        FakeConnection active = connections.getFirst();
        active.responsive = false;
        byte[] message = GatewayMessage.CODEC.encode(new GatewayMessage.Health(true, new byte[60_000]));
        for (int offset = 0; offset < message.length; offset += MessageFragments.MAX_PAYLOAD_BYTES) {
            runFor(100);
            active.deliverBytes(MessageFragments.encodeFragment(message, offset, message.length - offset));
        }
        assertThat(resumeCount).isZero();

        runFor(300);
        assertThat(resumeCount).isOne();
    }

    @Override
    public ThrongClient login(LoginOptions options, ClientListener listener) {
        return ThrongClients.login(this, FakeConnection::new, new SplittableRandom(1), options, listener);
    }

    @Override
    public void schedule(long timeNs, Runnable task) {
        timers.add(new Timer(Math.max(nowNs, timeNs), timerCount++, task));
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        outcome = reason + " " + detail;
    }

    private void runFor(long durationMs) {
        long endNs = nowNs + TimeUnit.MILLISECONDS.toNanos(durationMs);
        while (!timers.isEmpty() && timers.peek().timeNs() <= endNs) {
            Timer timer = timers.remove();
            nowNs = timer.timeNs();
            timer.task().run();
        }
        nowNs = endNs;
    }

    private GatewayMessage createAttached(byte[] customState) {
        return new GatewayMessage.Attached(
                1, new AvatarState(7, 1, 0, SPAWN, 0, roster, List.of(), List.of(), List.of(), customState));
    }
}
