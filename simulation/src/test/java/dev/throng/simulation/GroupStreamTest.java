package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.HomeRange;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.ChatCluster.Member;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedNode;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Where a member's range in its group's stream starts and ends, and what faults and absences cost. */
class GroupStreamTest {
    private static final Roster PARTY = new Roster(1_000, 1, List.of(1L, 2L, 3L));
    private static final ClusterProfile PROFILE =
            ClusterProfile.createDataCentre(7, 1_000).withGatewayCount(3);

    private ChatCluster world;
    private Member speaker;
    private Member listener;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void chatResumesWithin500MsOfHomeLeadersFailure(long seed) {
        logInParty(seed);
        speaker.actionSupplier = world::createChat;
        world.runForMs(1_000 + world.random.nextInt(50));
        long failureMs = world.getNowMs();
        world.findHomeLeader(PARTY.groupId()).stop(true);
        world.runForMs(2_000);
        speaker.actionSupplier = () -> null;
        world.runForMs(1_000);

        assertThat(listener.listTexts())
                .containsExactlyElementsOf(
                        world.sentChats.stream().map(ChatCluster.SentChat::text).toList());
        assertThat(world.sentChats)
                .allSatisfy(chat -> assertThat(listener.receiveTimesMsByText.get(chat.text()))
                        .isLessThanOrEqualTo(Math.max(failureMs + 500, chat.sendMs() + 100)));
    }

    /** The gateways get more chats than they send in packets of their own. */
    @Test
    void cheerReachesEveryMemberInOneOrderWithinAFurtherTick() {
        world = new ChatCluster(1, PROFILE);
        var party = new Roster(
                PARTY.groupId(), 1, LongStream.rangeClosed(1, 30).boxed().toList());
        party.memberIds().forEach(avatarId -> world.logIn(avatarId, party));
        world.runForMs(2_000);
        world.members.forEach(member -> member.actionSupplier = world::createChat);
        world.runForMs(500);
        world.members.forEach(member -> member.actionSupplier = () -> null);
        world.runForMs(500);

        assertThat(world.sentChats).hasSize(300);
        for (Member member : world.members) {
            assertThat(member.listTexts())
                    .hasSize(300)
                    .isEqualTo(world.members.getFirst().listTexts());
            assertThat(world.sentChats)
                    .allMatch(chat -> member.receiveTimesMsByText.get(chat.text()) <= chat.sendMs() + 150);
        }
    }

    @Test
    void speakerKeepsMovingWhileItsHomeShardHasNoQuorum() {
        world = new ChatCluster(1, ClusterProfile.createDataCentre(15, 1_000).withGatewayCount(3));
        speaker = world.logIn(1, PARTY);
        world.runForMs(2_000);
        List<Integer> regionNodeIds = listReplicaNodeIds(shard -> !shard.home() && shard.avatarCount() > 0);
        List<Integer> homeNodeIds = listReplicaNodeIds(shard -> shard.storage() != null
                && new HomeRange(shard.storage().index(), shard.storage().modulus()).contains(PARTY.groupId()));
        List<SimulatedNode> stoppedNodes = world.cluster.getNodes().stream()
                .filter(node -> homeNodeIds.contains(node.getNodeId()))
                .sorted(Comparator.comparing(node -> regionNodeIds.contains(node.getNodeId())))
                .limit(3)
                .toList();
        assertThat(stoppedNodes)
                .filteredOn(node -> regionNodeIds.contains(node.getNodeId()))
                .hasSizeLessThan(3);
        stoppedNodes.forEach(node -> node.stop(false));
        world.runForMs(1_000);
        String text = speaker.sendChat();
        world.runForMs(3_000);
        long sequence = speaker.sendAction(null);
        world.runForMs(100);

        assertThat(speaker.listTexts()).isEmpty();
        assertThat(speaker.client.getState().lastInputSequence()).isGreaterThanOrEqualTo(sequence);
        stoppedNodes.forEach(SimulatedNode::start);
        world.runForMs(8_000);
        assertThat(speaker.listTexts()).containsExactly(text);
        assertThat(List.of(speaker.gapCount, speaker.resetCount)).containsOnly(0);
    }

    @Test
    void chatSurvivesPowerCutOfAllNodesAndTheReset() {
        logInParty(1);
        listener.client.reconnect(15_000);
        String text = sendChat();
        world.cluster.getNodes().forEach(node -> node.stop(true));
        world.runForMs(1_000);
        world.cluster.getNodes().forEach(SimulatedNode::start);
        world.runForMs(17_000);

        assertThat(listener.resetCount).isOne();
        assertThat(listener.listTexts()).containsExactly(text);
        assertThat(listener.gapCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void longAbsenceHasGapOnlyIfUnreadChatHasExpired(boolean missesChat) {
        logInParty(1);
        List<String> expectedTexts = new ArrayList<>(List.of(sendChat()));
        listener.client.reconnect(40_000);
        if (missesChat) {
            sendChat();
        }
        // The home shard's time advances with its entries, each by at most 2 s.
        Member other = world.logIn(10, new Roster(2_000, 1, List.of(10L)));
        other.actionSupplier =
                () -> other.getGroupId() != 0 && world.random.nextInt(10) == 0 ? world.createChat() : null;
        world.runForMs(35_000);
        expectedTexts.add(sendChat());
        world.runForMs(6_000);

        assertThat(listener.listTexts()).isEqualTo(expectedTexts);
        assertThat(listener.gapCount).isEqualTo(missesChat ? 1 : 0);
    }

    @Test
    void clientThatStopsReadingGetsBacklogOfSeveralUpdates() {
        logInParty(1);
        listener.client.setReading(false);
        speaker.actionSupplier = () -> new Action.Chat(true, world.createChat().text() + "x".repeat(240));
        world.runForMs(14_000);
        speaker.actionSupplier = () -> null;
        listener.client.setReading(true);
        world.runForMs(2_000);

        assertThat(listener.listTexts()).hasSize(280).isEqualTo(speaker.listTexts());
        assertThat(listener.gapCount).isZero();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void loginGetsNoEarlierChatEvenAfterFailoverAndResume(boolean replacesSession) {
        logInParty(1);
        if (!replacesSession) {
            listener.sendAction(new Action.Logout());
        }
        sendChat();
        Member next = world.logIn(2, PARTY);
        while (next.loginMs == Long.MAX_VALUE) {
            world.runForMs(1);
        }
        next.client.reconnect(2_000);
        world.findHomeLeader(PARTY.groupId()).stop(true);
        String text = speaker.sendChat();
        world.runForMs(3_000);

        assertThat(next.listTexts()).containsExactly(text);
        assertThat(List.of(next.gapCount, next.resetCount)).containsOnly(0);
    }

    /** The listener's inputs reach its gateway while it does not read, so its whole membership can lie within the absence. */
    @ParameterizedTest
    @ValueSource(strings = {"reading", "unwritable", "reconnecting"})
    void rangeRunsFromEachJoinToItsLeave(String listenerState) {
        world = new ChatCluster(1, PROFILE);
        speaker = world.logIn(1, Roster.NONE);
        listener = world.logIn(2, Roster.NONE);
        world.runForMs(1_000);
        runAction(speaker, new Action.CreateGroup());
        listener.client.setReading(listenerState.equals("reading"));
        List<String> expectedTexts = new ArrayList<>();
        for (int round = 0; round < 2; round++) {
            sendChat();
            runAction(speaker, new Action.InviteToGroup(2));
            runAction(listener, new Action.JoinGroup(speaker.getGroupId()));
            expectedTexts.add(sendChat());
            runAction(listener, new Action.LeaveGroup());
        }
        sendChat();
        runAction(speaker, new Action.LeaveGroup());
        if (listenerState.equals("reconnecting")) {
            listener.client.reconnect(100);
        }
        listener.client.setReading(true);
        world.runForMs(1_000);
        listener.client.reconnect(100);
        world.runForMs(1_000);

        assertThat(listener.listTexts()).isEqualTo(expectedTexts);
        assertThat(List.of(listener.gapCount, listener.resetCount)).containsOnly(0);
    }

    @Test
    void logoutThatEndsWithResetReportsGap() {
        logInParty(1);
        listener.client.setReading(false);
        sendChat();
        listener.sendAction(new Action.Logout());
        world.runForMs(500);

        listener.client.reconnect(15_000);
        world.cluster.getNodes().forEach(node -> node.stop(true));
        world.runForMs(1_000);
        world.cluster.getNodes().forEach(SimulatedNode::start);
        listener.client.setReading(true);
        world.runForMs(17_000);

        assertThat(listener.closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(listener.listTexts()).isEmpty();
        assertThat(listener.gapCount).isOne();
    }

    @Test
    void lastChatPrecedesLeaveAndLogoutOfItsSpeaker() {
        logInParty(1);
        String text = speaker.sendChat();
        speaker.sendAction(new Action.LeaveGroup());
        speaker.sendAction(new Action.Logout());
        world.runForMs(1_000);

        assertThat(speaker.statusesBySequence.values())
                .containsExactly(ActionStatus.OK, ActionStatus.OK, ActionStatus.OK);
        assertThat(speaker.closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(List.of(speaker.listTexts(), listener.listTexts())).containsOnly(List.of(text));
    }

    @Test
    void idleGroupsAndOfflineMembersCauseNoNotices() {
        world = new ChatCluster(1, PROFILE);
        for (long groupId = 1_000; groupId < 1_030; groupId++) {
            List<Long> memberIds =
                    LongStream.range(3 * groupId, 3 * groupId + 3).boxed().toList();
            for (long avatarId : memberIds) {
                world.logIn(avatarId, new Roster(groupId, 1, memberIds));
            }
        }
        world.runForMs(2_000);
        world.members.stream()
                .filter(member -> member.avatarId % 3 != 0)
                .forEach(member -> member.sendAction(new Action.Logout()));
        world.runForMs(3_000);
        List<WorldNotice> notices = new ArrayList<>();
        world.cluster
                .getPeerNetwork()
                .observeDeliveries(
                        Service.WORLD_NOTICE, (message, _) -> notices.add(WorldNotice.CODEC.decode(message)));
        world.runForMs(5_000);

        assertThat(notices).noneMatch(WorldNotice.Located.class::isInstance);
        assertThat(notices)
                .filteredOn(WorldNotice.GroupUpdates.class::isInstance)
                .as("one answer a second to each gateway's renewal of its lease")
                .hasSizeBetween(1, 3 * 5)
                .allMatch(
                        notice -> ((WorldNotice.GroupUpdates) notice).updates().isEmpty());
    }

    private void logInParty(long seed) {
        world = new ChatCluster(seed, PROFILE);
        speaker = world.logIn(1, PARTY);
        listener = world.logIn(2, PARTY);
        world.runForMs(2_000);
    }

    private List<Integer> listReplicaNodeIds(Predicate<WorldStatus.ShardStatus> filter) {
        return world.cluster.listStatuses().stream()
                .flatMap(status -> status.shards().stream())
                .filter(filter)
                .findFirst()
                .orElseThrow()
                .memberNodeIds();
    }

    private String sendChat() {
        String text = speaker.sendChat();
        world.runForMs(300);
        return text;
    }

    private void runAction(Member member, Action action) {
        member.sendAction(action);
        world.runForMs(300);
    }
}
