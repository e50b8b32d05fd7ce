package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.HomeRange;
import dev.throng.simulation.ChatCluster.Member;
import dev.throng.simulation.ChatCluster.SentChat;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.world.shard.WorldTiming;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/**
 * Each session gets each chat between its login and its logout once, and all in one order, while members log in and out all over the
 * world, teleport and reconnect, and while home shards fail or split.
 */
class GroupChatTest {
    private static final int NODE_COUNT = 7;
    private static final int MEMBER_COUNT = 8;
    /** The first split moves this party. */
    private static final Roster PARTY = new Roster(
            LongStream.iterate(1_000, id -> id + 1)
                    .filter(new HomeRange(0, 1).getMovedHalf()::contains)
                    .findFirst()
                    .orElseThrow(),
            1,
            LongStream.rangeClosed(1, MEMBER_COUNT).boxed().toList());

    /** By session, when it first had its party. */
    private final Map<Member, Long> joinTimesMs = new HashMap<>();

    private ChatCluster world;
    private boolean acting = true;

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("groupChatSeedCount", 4));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void deliversEveryChatToEveryOnlineMember(long seed) {
        boolean splits = seed % 4 == 3;
        ClusterProfile profile = ClusterProfile.createDataCentre(NODE_COUNT, 100);
        world = new ChatCluster(
                seed, splits ? profile.withWorldTiming(WorldTiming.DEFAULT.withHomeSplits(1, 200)) : profile);
        PARTY.memberIds().forEach(this::logIn);
        world.runForMs(10_000 + world.random.nextInt(2_000));
        if (seed % 2 == 0) {
            SimulatedNode node = seed % 4 == 0
                    ? world.findHomeLeader(PARTY.groupId())
                    : world.cluster.getNodes().get(world.random.nextInt(NODE_COUNT));
            node.stop(true);
            world.loop.scheduleAfter(TimeUnit.SECONDS.toNanos(5), node::start);
        }
        world.runForMs(20_000);
        acting = false;
        world.runForMs(8_000);

        assertThat(world.cluster.sumCounters().getOrDefault("homeSplits", 0L) > 0)
                .isEqualTo(splits);
        List<String> allTexts = world.members.getFirst().listTexts();
        assertThat(allTexts).hasSizeGreaterThan(200);
        world.members.forEach(member -> assertCompleteAndOrdered(member, allTexts));
    }

    private void assertCompleteAndOrdered(Member member, List<String> firstMemberTexts) {
        assertThat(List.of(member.resetCount, member.gapCount))
                .as("resetCount and gapCount of avatarId=%d", member.avatarId)
                .containsOnly(0);
        assertThat(member.closeReason).isIn(null, CloseReason.LOGGED_OUT);
        List<String> owedTexts = world.sentChats.stream()
                .filter(chat -> chat.speaker().statusesBySequence.get(chat.sequence()) == ActionStatus.OK
                        && chat.sendMs() > joinTimesMs.getOrDefault(member, Long.MAX_VALUE)
                        && (chat.speaker() == member
                                || chat.speaker().resultTimesMsBySequence.get(chat.sequence()) < member.logoutMs))
                .map(SentChat::text)
                .toList();
        assertThat(member.receiveTimesMsByText.keySet().containsAll(owedTexts))
                .withFailMessage(() -> "avatarId=%d missed some of texts=%s".formatted(member.avatarId, owedTexts))
                .isTrue();
        assertThat(member.listTexts().stream()
                        .filter(firstMemberTexts::contains)
                        .map(firstMemberTexts::indexOf)
                        .toList())
                .as("order of avatarId=%d", member.avatarId)
                .isSortedAccordingTo(Comparator.naturalOrder());
        assertThat(world.sentChats.stream()
                        .filter(chat -> chat.speaker() == member)
                        .map(chat -> member.listTexts().indexOf(chat.text()))
                        .toList())
                .as("own chats of avatarId=%d", member.avatarId)
                .doesNotContain(-1)
                .isSorted();
    }

    /** The lower half of the members listen and reconnect. The others have short sessions. */
    private void logIn(long avatarId) {
        Member member = world.logIn(avatarId, PARTY);
        long[] nextReconnectMs = {0};
        member.actionSupplier = () -> {
            if (member.getGroupId() == 0 || !acting) {
                return null;
            }
            joinTimesMs.putIfAbsent(member, world.getNowMs() - 1);
            int choice = world.random.nextInt(40);
            if (choice < 8) {
                return world.createChat();
            } else if (choice == 8) {
                return new Action.Teleport(world.drawPosition(), false);
            } else if (choice < 11 && avatarId > MEMBER_COUNT / 2) {
                logInAfterClose(member);
                return new Action.Logout();
            } else if (choice < 11 && world.getNowMs() > nextReconnectMs[0]) {
                int absenceMs = world.random.nextInt(4_000);
                nextReconnectMs[0] = world.getNowMs() + absenceMs + 2_000;
                member.client.reconnect(absenceMs);
            }
            return null;
        };
    }

    private void logInAfterClose(Member member) {
        world.loop.scheduleAfter(TimeUnit.MILLISECONDS.toNanos(world.random.nextInt(3_000)), () -> {
            if (member.closeReason == null) {
                logInAfterClose(member);
            } else {
                logIn(member.avatarId);
            }
        });
    }
}
