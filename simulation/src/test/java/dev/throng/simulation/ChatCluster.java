package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.HomeRange;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** A simulated cluster whose clients send an input in each tick, and record their group chat. */
final class ChatCluster {
    /** A chat that its speaker sent at {@code sendMs}. */
    record SentChat(Member speaker, long sequence, String text, long sendMs) {}

    /** One session. */
    final class Member implements ClientListener {
        final long avatarId;
        final ThrongClient client;
        /** By text, when each chat arrived, in that order. */
        final Map<String, Long> receiveTimesMsByText = new LinkedHashMap<>();

        final Map<Long, ActionStatus> statusesBySequence = new HashMap<>();
        final Map<Long, Long> resultTimesMsBySequence = new HashMap<>();
        /** Gives the action of each tick's input, or null. */
        Supplier<Action> actionSupplier = () -> null;

        long loginMs = Long.MAX_VALUE;
        long logoutMs = Long.MAX_VALUE;
        int gapCount;
        int resetCount;
        CloseReason closeReason;

        private Member(Identity identity, Position spawn) {
            avatarId = identity.avatarId();
            String token = cluster.getTokens().issueToken(identity);
            client = cluster.getClientNetwork()
                    .login(new LoginOptions(cluster.listClientAddresses(), () -> token, spawn), this);
        }

        List<String> listTexts() {
            return List.copyOf(receiveTimesMsByText.keySet());
        }

        long getGroupId() {
            return client.getState().roster().groupId();
        }

        long sendAction(Action action) {
            long sequence = client.sendInput(new Input(0, 0, 0, 0, action));
            if (action instanceof Action.Chat chat) {
                sentChats.add(new SentChat(this, sequence, chat.text(), getNowMs()));
            } else if (action instanceof Action.Logout) {
                logoutMs = getNowMs();
            }
            return sequence;
        }

        /** Sends a group chat, and returns its text. */
        String sendChat() {
            Action.Chat chat = createChat();
            sendAction(chat);
            return chat.text();
        }

        @Override
        public void onLoggedIn(AvatarState state) {
            loginMs = getNowMs();
        }

        @Override
        public void onGroupChat(EntityView speaker, EntityEvent.Chatted chat) {
            assertThat(receiveTimesMsByText.put(chat.text(), getNowMs()))
                    .as("earlier time at which avatarId=%d got text=%s", avatarId, chat.text())
                    .isNull();
        }

        @Override
        public void onGroupChatGap(long groupId) {
            gapCount++;
        }

        @Override
        public void onActionResult(long sequence, ActionStatus status) {
            statusesBySequence.put(sequence, status);
            resultTimesMsBySequence.put(sequence, getNowMs());
        }

        @Override
        public void onViewReset() {
            resetCount++;
        }

        @Override
        public void onClosed(CloseReason reason, String detail) {
            closeReason = reason;
        }

        private void runTick() {
            if (logoutMs == Long.MAX_VALUE && client.canSendInput()) {
                sendAction(client.canSendAction() ? actionSupplier.get() : null);
            }
        }
    }

    final EventLoop loop = new EventLoop();
    final SplittableRandom random;
    final SimulatedCluster cluster;
    final List<Member> members = new ArrayList<>();
    final List<SentChat> sentChats = new ArrayList<>();

    ChatCluster(long seed, ClusterProfile profile) {
        random = new SplittableRandom(seed);
        cluster = new SimulatedCluster(loop, profile, random.split());
        runForMs(1_000);
        StudioCluster.removeChatLimit(cluster);
        runForMs(4_000);
        loop.schedulePeriodically(Limits.TICK_NS, () -> List.copyOf(members).forEach(Member::runTick));
    }

    /** Logs the avatar in anywhere in the world. */
    Member logIn(long avatarId, Roster party) {
        members.add(new Member(new Identity(avatarId, false, party), drawPosition()));
        return members.getLast();
    }

    Action.Chat createChat() {
        return new Action.Chat(true, "chat " + sentChats.size());
    }

    Position drawPosition() {
        return new Position(random.nextInt(Limits.WORLD_SIZE), random.nextInt(Limits.WORLD_SIZE), 0);
    }

    SimulatedNode findHomeLeader(long groupId) {
        int nodeId = cluster.listStatuses().stream()
                .filter(status -> status.shards().stream()
                        .anyMatch(shard -> shard.storage() != null
                                && new HomeRange(
                                                shard.storage().index(),
                                                shard.storage().modulus())
                                        .contains(groupId)))
                .findFirst()
                .orElseThrow()
                .node()
                .nodeId();
        return cluster.getNodes().stream()
                .filter(node -> node.getNodeId() == nodeId)
                .findFirst()
                .orElseThrow();
    }

    long getNowMs() {
        return TimeUnit.NANOSECONDS.toMillis(loop.nanoTime());
    }

    void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
