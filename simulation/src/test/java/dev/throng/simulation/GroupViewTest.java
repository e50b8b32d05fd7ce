package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientListener.CloseReason;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Members see each other wherever they are, while they join, log in again and teleport, and while nodes restart. */
class GroupViewTest {
    private static final int NODE_COUNT = 7;
    private static final int MEMBER_COUNT = 8;
    private static final long GROUP_ID = 1_000;
    private static final int MEAN_TICKS_PER_ACTION = 30;
    private static final long MAX_ABSENCE_NS = TimeUnit.MILLISECONDS.toNanos(750);

    /** Deadlines do not apply for this long after a failure. */
    private static final long RECOVERY_NS = TimeUnit.SECONDS.toNanos(2);

    private static final Roster PARTY = new Roster(
            GROUP_ID, 1, LongStream.rangeClosed(1, MEMBER_COUNT).boxed().toList());

    private final EventLoop loop = new EventLoop();
    private final List<Member> members = new ArrayList<>();
    private SplittableRandom random;
    private SimulatedCluster cluster;
    private long recoveredNs;
    private int absenceCount;

    /** Member 1 invites the last one, which leaves and joins. The others log out and in, and all teleport and reconnect. */
    private final class Member implements ClientListener {
        final long avatarId;
        final Map<Long, Long> absentSinceNs = new HashMap<>();
        ThrongClient client;
        boolean online;

        Member(long avatarId) {
            this.avatarId = avatarId;
            logIn();
            loop.schedulePeriodically(Limits.TICK_NS, this::sendInput);
        }

        @Override
        public void onLoggedIn(AvatarState state) {
            online = true;
        }

        @Override
        public void onClosed(CloseReason reason, String detail) {
            assertThat(reason).isEqualTo(CloseReason.LOGGED_OUT);
            loop.scheduleAfter(TimeUnit.MILLISECONDS.toNanos(random.nextInt(3_000)), this::logIn);
        }

        boolean isInGroup() {
            return online && client.getState().roster().groupId() == GROUP_ID;
        }

        void checkView(Member other) {
            if (!isInGroup() || !other.isInGroup() || client.findEntity(other.avatarId) != null) {
                absenceCount += absentSinceNs.remove(other.avatarId) == null ? 0 : 1;
                return;
            }
            long sinceNs = absentSinceNs.computeIfAbsent(other.avatarId, _ -> loop.nanoTime());
            assertThat(loop.nanoTime() - Math.max(sinceNs, recoveredNs))
                    .as(
                            "absenceNs of avatarId=%d from the view of avatarId=%d at timeNs=%d",
                            other.avatarId, avatarId, loop.nanoTime())
                    .isLessThanOrEqualTo(MAX_ABSENCE_NS);
        }

        private void logIn() {
            String token = cluster.getTokens().issueToken(new Identity(avatarId, false, PARTY));
            client = cluster.getClientNetwork()
                    .login(new LoginOptions(cluster.listClientAddresses(), () -> token, drawPosition()), this);
        }

        private void sendInput() {
            if (online) {
                Action action =
                        client.canSendAction() && random.nextInt(MEAN_TICKS_PER_ACTION) == 0 ? drawAction() : null;
                client.sendInput(new Input(0, 0, 0, 0, action));
                online = !(action instanceof Action.Logout);
            }
        }

        private Action drawAction() {
            if (random.nextBoolean()) {
                return new Action.Teleport(drawPosition(), false);
            } else if (avatarId == 1) {
                return new Action.InviteToGroup(MEMBER_COUNT);
            } else if (avatarId == MEMBER_COUNT) {
                return isInGroup() ? new Action.LeaveGroup() : new Action.JoinGroup(GROUP_ID);
            } else if (random.nextBoolean()) {
                return new Action.Logout();
            }
            client.reconnect(0);
            return null;
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("groupViewSeedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void showsEveryOnlineMemberPromptly(long seed) {
        random = new SplittableRandom(seed);
        cluster = new SimulatedCluster(loop, ClusterProfile.createDataCentre(NODE_COUNT, 100), random.split());
        runForMs(5_000);
        PARTY.memberIds().forEach(avatarId -> members.add(new Member(avatarId)));
        loop.schedulePeriodically(Limits.TICK_NS, () -> members.forEach(member -> members.forEach(member::checkView)));
        runForMs(3_000 + random.nextInt(2_000));
        List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, random);
        recoveredNs = loop.nanoTime() + RECOVERY_NS;
        for (SimulatedNode node : nodes.subList(0, 2)) {
            node.stop(true);
            loop.scheduleAfter(TimeUnit.MILLISECONDS.toNanos(random.nextInt(300, 12_000)), node::start);
        }
        runForMs(25_000);
        assertThat(absenceCount).isGreaterThan(20);
    }

    private Position drawPosition() {
        return new Position(random.nextInt(Limits.WORLD_SIZE), random.nextInt(Limits.WORLD_SIZE), 0);
    }

    private void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
