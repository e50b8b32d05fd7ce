package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/** A client that sends 20 inputs a second at a random phase, and records what it receives. */
final class Player implements ClientListener {
    static final List<String> ALL_ADDRESSES = IntStream.rangeClosed(1, FakeCluster.NODE_COUNT)
            .mapToObj(Integer::toString)
            .toList();

    final long avatarId;
    final ThrongClient client;
    final List<Integer> gatewayIds = new ArrayList<>();
    final List<Long> actionSequences = new ArrayList<>();
    final List<Long> finalResultSequences = new ArrayList<>();
    final List<Long> pendingResultSequences = new ArrayList<>();
    final Map<Long, List<Integer>> voiceBySpeaker = new HashMap<>();
    final ArrayDeque<Action> queuedActions = new ArrayDeque<>();
    CloseReason closeReason;
    String closeDetail;
    long loggedInNs = Long.MAX_VALUE;
    long maxInputDelayMs;
    long acknowledgedSequence;
    int pendingLoginCount;
    int resetCount;
    int lateReportCount;
    int voiceFrameCount;
    int dx;
    int expectedX;
    int emotePercent = 10;
    boolean sending = true;
    boolean speaking;
    private final FakeCluster cluster;
    private final ArrayDeque<Long> sendTimesNs = new ArrayDeque<>();
    private long ownVersion;

    Player(FakeCluster cluster, long avatarId, long groupId, int x) {
        this(cluster, avatarId, avatarId + ":" + groupId, x, ALL_ADDRESSES);
    }

    Player(FakeCluster cluster, long avatarId, String token, int x, List<String> addresses) {
        this.cluster = cluster;
        this.avatarId = avatarId;
        client = cluster.login(new LoginOptions(addresses, () -> token, new Position(x, FakeWorld.Y, 0)), this);
    }

    /** Logs in on node 1, which leads the western region. */
    static List<Player> loginMany(FakeCluster cluster, int count, int x) {
        List<Player> players = LongStream.rangeClosed(1, count)
                .mapToObj(avatarId -> new Player(cluster, avatarId, avatarId + ":0", x, List.of("1")))
                .toList();
        cluster.runFor(2000);
        players.forEach(player -> player.maxInputDelayMs = 0);
        return players;
    }

    /** Stops the players, and checks that each input took effect once and that each client holds the world's state. */
    static void assertConverged(FakeCluster cluster, List<Player> players) {
        players.forEach(player -> player.sending = false);
        cluster.runFor(3000);
        for (Player player : players) {
            assertThat(player.closeDetail).isNull();
            assertThat(player.sendTimesNs)
                    .as("unacknowledged inputs of avatarId=%d", player.avatarId)
                    .isEmpty();
            assertThat(player.finalResultSequences).isEqualTo(player.actionSequences);
            assertThat(player.pendingResultSequences).doesNotHaveDuplicates();
            assertThat(player.client.getState().position().x()).isEqualTo(player.expectedX);
            assertThat(player.client.getState())
                    .usingRecursiveComparison()
                    .isEqualTo(cluster.world.avatars.get(player.avatarId).getState());
        }
    }

    @Override
    public void onLoginPending() {
        pendingLoginCount++;
    }

    @Override
    public void onLoggedIn(AvatarState state) {
        loggedInNs = cluster.nanoTime();
        acknowledgedSequence = state.lastInputSequence();
        expectedX = state.position().x();
        ownVersion = state.version();
        cluster.schedule(loggedInNs + cluster.random.nextLong(Limits.TICK_NS), this::sendInput);
    }

    @Override
    public void onStateReset(AvatarState state) {
        assertThat(state.version()).isGreaterThanOrEqualTo(ownVersion);
        ownVersion = state.version();
        resetCount++;
    }

    @Override
    public void onGatewayLate() {
        lateReportCount++;
    }

    @Override
    public void onUpdate(EntityView entity, List<EntityEvent> events) {
        if (entity.id() == avatarId) {
            assertThat(entity.version()).isEqualTo(++ownVersion);
        }
    }

    @Override
    public void onAcknowledged(EntityView ownAvatar, long lastInputSequence) {
        for (; acknowledgedSequence < lastInputSequence; acknowledgedSequence++) {
            maxInputDelayMs = Math.max(maxInputDelayMs, (cluster.nanoTime() - sendTimesNs.remove()) / FakeCluster.MS);
        }
    }

    @Override
    public void onActionResult(long sequence, ActionStatus status) {
        (status == ActionStatus.PENDING ? pendingResultSequences : finalResultSequences).add(sequence);
    }

    @Override
    public void onVoice(long speakerId, byte[] frame) {
        voiceBySpeaker
                .computeIfAbsent(speakerId, _ -> new ArrayList<>())
                .add(ByteBuffer.wrap(frame).getInt());
    }

    @Override
    public void onGatewayChange(int nodeId) {
        gatewayIds.add(nodeId);
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        assertThat(closeReason).isNull();
        closeReason = reason;
        closeDetail = reason + ": " + detail;
    }

    private void sendInput() {
        if (closeReason != null) {
            return;
        }
        cluster.schedule(cluster.nanoTime() + Limits.TICK_NS, this::sendInput);
        if (speaking) {
            client.sendVoice(ByteBuffer.allocate(60).putInt(voiceFrameCount++).array());
        }
        if (!sending) {
            return;
        }
        Action action = client.canSendAction() ? queuedActions.poll() : null;
        if (action == null && client.canSendAction() && cluster.random.nextInt(100) < emotePercent) {
            action = new Action.Emote(actionSequences.size() + 1);
        }
        long sequence = client.sendInput(new Input(dx, 0, 0, cluster.random.nextInt(256), action));
        expectedX = action instanceof Action.Teleport teleport
                ? teleport.destination().x()
                : expectedX + dx;
        sendTimesNs.add(cluster.nanoTime());
        if (action != null) {
            actionSequences.add(sequence);
        }
    }
}
