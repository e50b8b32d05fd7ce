package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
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
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** A roster passes through home shards and through regions that its member has left, where a stall delays no input. */
class RosterDeliveryTest {
    private static final int NODE_COUNT = 7;
    private static final int MEMBER_COUNT = 12;
    private static final long GROUP_ID = 1_000;
    private static final int MEAN_TICKS_PER_TELEPORT = 20;
    private static final int MEAN_TICKS_PER_ROSTER_CHANGE = 10;

    /** The longest recovery that P5 allows. */
    private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(2);

    private final EventLoop loop = new EventLoop();
    private final NavigableMap<Long, Long> firstSeenNsByVersion = new TreeMap<>();
    private final List<Member> members = new ArrayList<>();
    private SplittableRandom random;
    private SimulatedCluster cluster;

    /** Teleports about the world. The last member also leaves and joins, and the first one invites it. */
    private final class Member implements ClientListener {
        final long avatarId;
        final ThrongClient client;

        Member(long avatarId, Roster party) {
            this.avatarId = avatarId;
            String token = cluster.getTokens().issueToken(new Identity(avatarId, false, party));
            client = cluster.getClientNetwork()
                    .login(new LoginOptions(cluster.listClientAddresses(), () -> token, drawPosition()), this);
        }

        @Override
        public void onLoggedIn(AvatarState state) {
            loop.schedulePeriodically(
                    Limits.TICK_NS,
                    () -> client.sendInput(new Input(0, 0, 0, 0, client.canSendAction() ? drawAction() : null)));
        }

        Roster getRoster() {
            return client.getState().roster();
        }

        private Action drawAction() {
            boolean changesRoster = random.nextInt(MEAN_TICKS_PER_ROSTER_CHANGE) == 0;
            if (changesRoster && avatarId == 1) {
                return new Action.InviteToGroup(MEMBER_COUNT);
            }
            if (changesRoster && avatarId == MEMBER_COUNT) {
                return getRoster().groupId() == 0 ? new Action.JoinGroup(GROUP_ID) : new Action.LeaveGroup();
            }
            return random.nextInt(MEAN_TICKS_PER_TELEPORT) == 0 ? new Action.Teleport(drawPosition(), false) : null;
        }
    }

    static LongStream listSeeds() {
        return LongStream.rangeClosed(1, Long.getLong("rosterSeedCount", 3));
    }

    @ParameterizedTest
    @MethodSource("listSeeds")
    void reachesEveryMemberPromptlyWhileTwoNodesLoseTheirDisks(long seed) {
        random = new SplittableRandom(seed);
        cluster = new SimulatedCluster(loop, ClusterProfile.createDataCentre(NODE_COUNT, 100), random.split());
        runForMs(5_000);
        var party = new Roster(
                GROUP_ID, 1, LongStream.rangeClosed(1, MEMBER_COUNT).boxed().toList());
        party.memberIds().forEach(avatarId -> members.add(new Member(avatarId, party)));
        runForMs(3_000);
        loop.schedulePeriodically(Limits.TICK_NS, this::checkRosters);
        runForMs(random.nextInt(2_000));

        List<SimulatedNode> nodes = new ArrayList<>(cluster.getNodes());
        Collections.shuffle(nodes, random);
        for (SimulatedNode node : nodes.subList(0, 2)) {
            node.stop(false);
            node.getStorage().wipe();
            loop.scheduleAfter(TimeUnit.MILLISECONDS.toNanos(random.nextInt(300, 6_000)), node::start);
            runForMs(random.nextBoolean() ? 0 : random.nextInt(400));
        }
        runForMs(12_000);

        assertThat(firstSeenNsByVersion).hasSizeGreaterThan(5);
    }

    private void checkRosters() {
        members.forEach(
                member -> firstSeenNsByVersion.putIfAbsent(member.getRoster().version(), loop.nanoTime()));
        for (Member member : members.subList(0, MEMBER_COUNT - 1)) {
            Map.Entry<Long, Long> missing =
                    firstSeenNsByVersion.higherEntry(member.getRoster().version());
            if (missing != null) {
                assertThat(loop.nanoTime() - missing.getValue())
                        .as("delayNs of rosterVersion=%d at avatarId=%d", missing.getKey(), member.avatarId)
                        .isLessThan(MAX_DELAY_NS);
            }
        }
    }

    private Position drawPosition() {
        return new Position(random.nextInt(Limits.WORLD_SIZE), random.nextInt(Limits.WORLD_SIZE), 0);
    }

    private void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
