package dev.throng.gateway.group;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.GroupCursor;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.GroupChat;
import dev.throng.protocol.node.GroupUpdate;
import dev.throng.protocol.node.MembershipChange;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.WorldNotice;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Sessions and their gateway's subscriptions, against a home shard with one group and a network that can lose messages. */
class SessionGroupsTest {
    private static final long GROUP_ID = 7;
    private static final Roster BOTH = new Roster(GROUP_ID, 102, List.of(1L, 2L));
    private static final Roster WITHOUT_FIRST = new Roster(GROUP_ID, 153, List.of(2L));
    private static final int MAX_UPDATE_CHAT_COUNT = 3;

    private final ClusterDefinition cluster =
            new ClusterDefinition(1, List.of(new NodeDescriptor(1, 1, "domain", "", "", "", 1)));
    private final int homeId = cluster.getHomeShardId(0);
    private final Queue<Runnable> tasks = new ArrayDeque<>();
    private final List<GroupChat> chats = new ArrayList<>();
    private final Map<Long, Long> batchCountsByLeaseId = new HashMap<>();
    private final GroupSubscriptions subscriptions;
    private SplittableRandom random = new SplittableRandom(1);
    private Roster roster = BOTH;
    private double lossRate;
    private long nowNs;
    private long leaseId;
    /** The home shard's position for the current lease, or -1 without a subscription. */
    private long sentSequence = -1;

    private int requestCount;

    private final class Client implements SessionGroups.Client {
        final List<GatewayMessage> messages = new ArrayList<>();
        final SessionGroups groups;
        boolean writable = true;

        Client(long avatarId) {
            groups = new SessionGroups(avatarId, subscriptions, tasks::add, tasks::add, this);
        }

        void resume(Roster ownRoster, List<MembershipChange> changes, GroupCursor cursor) {
            var state = new AvatarState(
                    1, 1, 0, new Position(0, 0, 0), 0, ownRoster, List.of(), List.of(), List.of(), new byte[0]);
            groups.startResume(new WorldNotice.Attached(1, 1, 1, 1, state, changes), List.of(cursor));
            groups.onRosterSent(ownRoster);
            runForMs(100);
        }

        List<Long> listChatSequences() {
            return messages.stream()
                    .filter(GatewayMessage.GroupChat.class::isInstance)
                    .map(message -> ((GatewayMessage.GroupChat) message).sequence())
                    .toList();
        }

        @Override
        public boolean isWritable() {
            return writable;
        }

        @Override
        public void sendMessage(GatewayMessage message) {
            messages.add(message);
        }

        @Override
        public void sendChat(GatewayMessage.GroupChat chat) {
            sendMessage(chat);
        }

        @Override
        public void onPresenceChange(List<Long> onlineMemberIds) {}
    }

    SessionGroupsTest() {
        var directory = new Directory(cluster, () -> nowNs);
        directory.update(new Advertisement.Shard(homeId, 1, 1, 1, List.of(), List.of(), List.of(), 0));
        subscriptions = new GroupSubscriptions(
                new NodeEnvironment(2, () -> nowNs, new SplittableRandom(1), (_, _, bytes) -> onRequest(bytes)),
                directory);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8})
    void deliversEachChatOnceThroughLostMessagesAndSlowClients(long seed) {
        random = new SplittableRandom(seed);
        List<Client> clients = List.of(new Client(1), new Client(2));
        clients.forEach(client -> client.groups.startLogin(BOTH));
        runForMs(100);
        lossRate = 0.3;
        for (int round = 0; round < 300; round++) {
            appendChat();
            clients.get(random.nextInt(2)).writable = random.nextInt(3) > 0;
            runForMs(random.nextInt(200));
            clients.forEach(client -> client.groups.onFrameSent());
        }
        lossRate = 0;
        clients.forEach(client -> client.writable = true);
        clients.forEach(client -> client.groups.onFrameSent());
        runForMs(4_000);

        assertThat(clients)
                .allSatisfy(client -> assertThat(client.listChatSequences())
                        .isEqualTo(LongStream.rangeClosed(1, 300).boxed().toList()));
    }

    @Test
    void renewalFindsLostLastUpdate() {
        var client = new Client(1);
        client.groups.startLogin(BOTH);
        runForMs(100);
        lossRate = 1;
        appendChat();
        lossRate = 0;
        runForMs(1_000);

        assertThat(client.listChatSequences()).containsExactly(1L);
    }

    @Test
    void loginWaitsForItsCursor() {
        appendChat();
        lossRate = 1;
        var client = new Client(1);
        client.groups.startLogin(BOTH);
        runForMs(50);
        assertThat(client.groups.canStartView()).isFalse();

        lossRate = 0;
        runForMs(100);
        assertThat(client.groups.canStartView()).isTrue();
        assertThat(client.messages)
                .containsExactly(new GatewayMessage.GroupPosition(new GroupCursor(GROUP_ID, 1, 0), false));
    }

    @Test
    void forgedCursorOfStrangerGetsNothingAndCausesNoRequest() {
        appendChat();
        var client = new Client(1);
        client.resume(Roster.NONE, List.of(), new GroupCursor(GROUP_ID, 0, 0));

        assertThat(client.messages).containsExactly(new GatewayMessage.GroupEnded(GROUP_ID, true));
        assertThat(requestCount).isZero();
    }

    @Test
    void formerMemberGetsOnlyChatOfItsMembershipAndThenUnsubscribes() {
        roster = new Roster(GROUP_ID, 51, List.of(2L));
        appendChat();
        roster = BOTH;
        appendChat();
        roster = WITHOUT_FIRST;
        appendChat();
        var client = new Client(1);
        client.resume(Roster.NONE, List.of(new MembershipChange(1, 1, GROUP_ID)), new GroupCursor(GROUP_ID, 0, 0));

        assertThat(client.listChatSequences()).containsExactly(2L);
        assertThat(client.messages).endsWith(new GatewayMessage.GroupEnded(GROUP_ID, false));
        runForMs(1_000);
        assertThat(sentSequence).isEqualTo(-1);
        assertThat(subscriptions.poll(nowNs)).isEqualTo(Long.MAX_VALUE);
    }

    /** The test's chats are by avatar 2, and the first has input 1. */
    @ParameterizedTest
    @CsvSource({"0, true", "1, true", "2, false"})
    void lastVersionNeedsNoFurtherReadOnceTheOwnChatsHaveBeenSent(long chatInputSequence, boolean expectedFinished) {
        var client = new Client(2);
        client.groups.startLogin(BOTH);
        runForMs(100);
        lossRate = 1;
        appendChat();
        lossRate = 0;

        client.groups.onLogoutRelayed(chatInputSequence);
        runForMs(100);

        assertThat(client.listChatSequences()).containsExactly(1L);
        assertThat(client.groups.tryFinishStreams(false)).isEqualTo(expectedFinished);
    }

    @Test
    void logoutThatCannotReachHomeShardEndsWithGap() {
        var client = new Client(1);
        client.groups.startLogin(BOTH);
        runForMs(100);
        lossRate = 1;
        assertThat(client.groups.tryFinishStreams(false)).isFalse();
        runForMs(1_000);

        assertThat(client.groups.tryFinishStreams(true)).isTrue();
        assertThat(client.messages).endsWith(new GatewayMessage.GroupEnded(GROUP_ID, true));
    }

    private void appendChat() {
        chats.add(new GroupChat(chats.size() + 1, 2, chats.size() + 1, "text", roster));
        if (sentSequence >= 0) {
            sendBatch(List.of(readStream(sentSequence, false)));
        }
    }

    private void onRequest(byte[] bytes) {
        requestCount++;
        var request = (GatewayRequest.SubscribeGroups) GatewayRequest.CODEC.decode(bytes);
        if (random.nextDouble() >= lossRate) {
            if (leaseId != request.leaseId() || !request.unsubscribedGroupIds().isEmpty()) {
                sentSequence = -1;
            }
            leaseId = request.leaseId();
            sendBatch(request.reads().stream()
                    .map(read -> readStream(read.afterSequence(), true))
                    .toList());
        }
    }

    private GroupUpdate readStream(long afterSequence, boolean requested) {
        int startIndex = (int) Math.min(afterSequence, chats.size());
        int endIndex = Math.min(chats.size(), startIndex + MAX_UPDATE_CHAT_COUNT);
        sentSequence = chats.size();
        var head = new GroupUpdate.Head(chats.size(), roster, roster.memberIds(), 0, 0);
        return new GroupUpdate(head, startIndex, endIndex, List.copyOf(chats.subList(startIndex, endIndex)), requested);
    }

    private void sendBatch(List<GroupUpdate> updates) {
        long batchNumber = batchCountsByLeaseId.merge(leaseId, 1L, Long::sum) - 1;
        var batch = new WorldNotice.GroupUpdates(homeId, leaseId, batchNumber, updates, List.of());
        if (random.nextDouble() >= lossRate) {
            tasks.add(() -> subscriptions.onUpdates(batch));
        }
    }

    private void runForMs(int durationMs) {
        for (int elapsedMs = 0; elapsedMs < durationMs; elapsedMs += 5) {
            nowNs += TimeUnit.MILLISECONDS.toNanos(5);
            while (!tasks.isEmpty()) {
                tasks.remove().run();
            }
            subscriptions.poll(nowNs);
        }
    }
}
