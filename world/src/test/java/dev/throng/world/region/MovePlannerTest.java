package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Interactions;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A region without an area, whose target grants every reservation at once, so that credit does not pace the releases. */
class MovePlannerTest {
    private static final int REGION_ID = ShardIds.of(2, 1);
    private static final int AVATAR_COUNT = 14_700;
    private static final int MAX_TICK_COUNT = 200;
    private static final Position SPAWN = new Position(100_000, 100_000, 0);

    private final List<NodeDescriptor> founders = IntStream.rangeClosed(1, 5)
            .mapToObj(nodeId -> new NodeDescriptor(nodeId, nodeId, "domain-" + nodeId, "", "", "", AVATAR_COUNT))
            .toList();
    private final ClusterDefinition cluster = new ClusterDefinition(1, founders);
    private long nowNs;
    private final NodeContext context = new NodeContext(
            new NodeEnvironment(1, () -> nowNs, new SplittableRandom(1), (_, _, _) -> {}),
            founders.getFirst(),
            cluster,
            WorldTiming.DEFAULT);
    private final Outbox outbox = new Outbox(REGION_ID, cluster);
    private final RegionState state =
            new RegionState(new InitialLayout(cluster), outbox, new UnretainedStreams((_, _) -> (_, _, _) -> {}));
    private final MovePlanner planner = new MovePlanner(
            context, state, new InputForwarder(_ -> {}), new OverflowPolicy(context, new NodeLoad(context)));

    @ParameterizedTest
    @CsvSource({"1, 300", "49, 343", "50, 300"})
    void releasesAtMost300AvatarsPerTickRoundedUpToWholeGroup(int groupSize, int expectedMaxReleaseCount) {
        for (long firstId = 1; firstId <= AVATAR_COUNT; firstId += groupSize) {
            addGroup(LongStream.range(firstId, firstId + groupSize).boxed().toList());
        }

        List<Integer> releaseCounts = new ArrayList<>();
        while (state.getEntities().getAvatarCount() > 0 && releaseCounts.size() < MAX_TICK_COUNT) {
            releaseCounts.add(commitTick());
            grantReservations(LongStream.rangeClosed(1, AVATAR_COUNT));
        }

        assertThat(releaseCounts)
                .allMatch(releaseCount -> releaseCount <= expectedMaxReleaseCount)
                .contains(expectedMaxReleaseCount);
        assertThat(state.getEntities().getAvatarCount()).isZero();
    }

    @Test
    void largeRegionReleasesAtMost150DisplacedAvatarsPerTick() {
        LongStream.rangeClosed(1, 2_000).forEach(avatarId -> addGroup(List.of(avatarId)));
        state.getEntities().getAll().forEach(avatar -> avatar.setDisplaced(true));
        commitTick();
        grantReservations(LongStream.rangeClosed(1, 2_000));

        assertThat(List.of(commitTick(), commitTick(), commitTick())).containsExactly(150, 150, 150);
    }

    @ParameterizedTest
    @CsvSource({"1, true", "20, false"})
    void avatarThatArrivesJustAfterSplitIsDisplaced(int tickCount, boolean expected) {
        planner.markDisplaced(new RectangleSet(List.of(Rectangle.WORLD)), RectangleSet.EMPTY);
        IntStream.range(0, tickCount).forEach(_ -> commitTick());
        addGroup(List.of(1L));
        var avatar = (Avatar) state.getEntities().find(1);

        planner.markDisplacedArrival(avatar, RectangleSet.EMPTY);

        assertThat(avatar.isDisplaced()).isEqualTo(expected);
    }

    @Test
    void landsAtMost300TeleportsPerTick() {
        var teleport = new Action.Teleport(SPAWN, false);
        for (long avatarId = 1; avatarId <= 1_000; avatarId++) {
            addGroup(List.of(avatarId));
            ((Avatar) state.getEntities().getAll().getLast()).pendingTeleport =
                    new Avatar.PendingTeleport(1, teleport, 0);
        }
        commitTick();
        grantReservations(LongStream.rangeClosed(1, 1_000).map(Reservation::getTeleportKey));

        assertThat(List.of(commitTick(), commitTick(), commitTick(), commitTick()))
                .containsExactly(300, 300, 300, 100);
    }

    private void addGroup(List<Long> memberIds) {
        Roster roster = memberIds.size() == 1 ? Roster.NONE : new Roster(memberIds.getFirst(), 1, memberIds);
        for (long memberId : memberIds) {
            Avatar avatar = Avatar.create(memberId, new byte[0]);
            avatar.spawn(SPAWN);
            new Interactions(outbox)
                    .getMemberships()
                    .applyToken(avatar, new Identity(avatar.id(), false, roster), roster);
            state.getEntities().add(avatar);
        }
    }

    /** Applies the planner's commands, and returns the number of avatars that left the region. */
    private int commitTick() {
        nowNs += Limits.TICK_NS;
        int previousCount = state.getEntities().getAvatarCount();
        List<Command> commands = new ArrayList<>();
        planner.collect(RectangleSet.EMPTY, commands);
        state.finishEntry(new Entry(0, 1, Limits.TICK_MS, 0, List.of(), List.of(), commands, List.of()));
        return previousCount - state.getEntities().getAvatarCount();
    }

    private void grantReservations(LongStream keys) {
        var target = new FrameReference(context.getDirectory().findRegionId(SPAWN.x(), SPAWN.y()), 0);
        List<Long> reservationKeys = keys.boxed().toList();
        planner.onReservationReply(new WorldMessage.ReservationReply(REGION_ID, target, reservationKeys, List.of()));
    }
}
