package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.testing.ExpectedFailure;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.GroundObject;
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
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region that has given the west of its area to one target, and the east to another. Each grants 200 requests a tick. */
class ObjectMoverTest {
    private static final int REGION_ID = ShardIds.of(3, 1);
    private static final int WEST_ID = ShardIds.of(1, 1);
    private static final int EAST_ID = ShardIds.of(2, 1);
    private static final int BORDER_X = Limits.WORLD_SIZE / 2;
    private static final int OBJECT_COUNT = 20_000;
    private static final int MAX_GRANTS_PER_TICK = 200;

    private final List<NodeDescriptor> founders = IntStream.rangeClosed(1, 5)
            .mapToObj(nodeId -> new NodeDescriptor(nodeId, nodeId, "domain-" + nodeId, "", "", "", 100))
            .toList();
    private final ClusterDefinition cluster = new ClusterDefinition(1, founders);
    private final List<WorldMessage.ReservationRequest> requests = new ArrayList<>();
    private long nowNs;
    private final NodeContext context = new NodeContext(
            new NodeEnvironment(
                    3,
                    () -> nowNs,
                    new SplittableRandom(1),
                    (_, _, message) ->
                            requests.add((WorldMessage.ReservationRequest) WorldMessage.CODEC.decode(message))),
            founders.get(2),
            cluster,
            WorldTiming.DEFAULT);
    private final RegionState state =
            new RegionState(new InitialLayout(cluster), new Outbox(REGION_ID, cluster), new UnretainedStreams((_, _) ->
                    (_, _, _) -> {}));
    private final MovePlanner planner = new MovePlanner(
            context, state, new InputForwarder(_ -> {}), new OverflowPolicy(context, new NodeLoad(context)));

    @BeforeEach
    void addObjects() {
        advertiseLeaf(WEST_ID, new Rectangle(0, 0, BORDER_X, Rectangle.WORLD.maxY()));
        advertiseLeaf(EAST_ID, new Rectangle(BORDER_X, 0, Rectangle.WORLD.maxX(), Rectangle.WORLD.maxY()));
        for (int index = 1; index <= OBJECT_COUNT; index++) {
            var object = new GroundObject(Ids.createAllocatedId(REGION_ID, index), index, 0);
            object.move(index <= OBJECT_COUNT / 2 ? index : BORDER_X + index, 1, 0);
            state.getEntities().add(object);
        }
    }

    @Test
    void movesAllObjectsWithOneRequestForEachTargetAndAtMost400ReleasesPerTick() {
        for (int tick = 0; tick < 120; tick++) {
            assertThat(commitTick()).isLessThanOrEqualTo(400);
            assertThat(requests)
                    .allSatisfy(
                            request -> assertThat(request.reservations().size()).isOne());
            grantRequests(List.of(WEST_ID, EAST_ID));
        }

        assertThat(state.getEntities().getAll().size()).isZero();
        assertThat(state.getHints().find(Ids.createAllocatedId(REGION_ID, 1)).shardId())
                .isEqualTo(WEST_ID);
        assertThat(state.getHints()
                        .find(Ids.createAllocatedId(REGION_ID, OBJECT_COUNT))
                        .shardId())
                .isEqualTo(EAST_ID);
    }

    @Test
    void avatarDoesNotWaitBehindObjects() {
        Avatar avatar = Avatar.create(1, new byte[0]);
        avatar.spawn(new Position(1, 1, 0));
        avatar.setDisplaced(true);
        state.getEntities().add(avatar);

        commitTick();
        grantRequests(List.of(WEST_ID, EAST_ID));
        commitTick();

        assertThat(state.getEntities().getAvatarCount()).isZero();
    }

    @Test
    void unavailableTargetDelaysNoObjectOfAnotherTarget() {
        for (int tick = 0; tick < 120; tick++) {
            commitTick();
            grantRequests(List.of(EAST_ID));
        }

        assertThat(state.getEntities().getAll().stream()
                        .map(object -> object.x() < BORDER_X)
                        .distinct())
                .containsExactly(true);
    }

    /** The world thread takes a snapshot between two ticks. Its chunks may be encoded later, but the bytes of the writer may not. */
    @Test
    @ExpectedFailure("bytes that one step of a snapshot encodes")
    void snapshotEncodesBoundedPartOfManyObjectsInOneStep() {
        for (int index = OBJECT_COUNT + 1; index <= 160_000; index++) {
            state.getEntities().add(new GroundObject(Ids.createAllocatedId(REGION_ID, index), index, 0));
        }
        var writer = new ByteWriter();

        var _ = state.write(writer);

        assertThat(writer.size())
                .as("bytes that one step of a snapshot encodes")
                .isLessThanOrEqualTo(1 << 20);
    }

    private void advertiseLeaf(int regionId, Rectangle bounds) {
        context.getDirectory()
                .update(new Advertisement.Shard(
                        regionId,
                        1,
                        1,
                        ShardIds.getOriginNodeId(regionId),
                        List.of(new Leaf(bounds, 5)),
                        List.of(),
                        List.of(),
                        0));
    }

    /** Applies the planner's commands, and returns the number of entities that left the region. */
    private int commitTick() {
        nowNs += Limits.TICK_NS;
        int previousCount = state.getEntities().getAll().size();
        List<Command> commands = new ArrayList<>();
        planner.collect(RectangleSet.EMPTY, commands);
        state.finishEntry(new Entry(0, 1, Limits.TICK_MS, 0, List.of(), List.of(), commands, List.of()));
        return previousCount - state.getEntities().getAll().size();
    }

    private void grantRequests(List<Integer> availableTargetIds) {
        for (WorldMessage.ReservationRequest request : requests) {
            if (availableTargetIds.contains(request.shardId())) {
                List<Long> keys = request.reservations().stream()
                        .limit(MAX_GRANTS_PER_TICK)
                        .map(Reservation::key)
                        .toList();
                planner.onReservationReply(new WorldMessage.ReservationReply(
                        REGION_ID, new FrameReference(request.shardId(), 0), keys, List.of()));
            }
        }
        requests.clear();
    }
}
