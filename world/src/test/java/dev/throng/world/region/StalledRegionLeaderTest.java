package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** The partitioner repeats its plan while a region cannot commit. The region's next entry must not grow with the stall. */
class StalledRegionLeaderTest {
    private static final Rectangle WEST = new Rectangle(0, 0, 1_000, 1_000);
    private static final Rectangle EAST = new Rectangle(1_000, 0, 2_000, 1_000);

    private final NodeDescriptor node = new NodeDescriptor(1, 1, "domain", "", "", "", 100);
    private final ClusterDefinition cluster = new ClusterDefinition(1, List.of(node));
    private final NodeContext context = new NodeContext(
            new NodeEnvironment(1, () -> 0, new SplittableRandom(1), (_, _, _) -> {}),
            node,
            cluster,
            WorldTiming.DEFAULT);
    private final RegionState state = new RegionState(
            new InitialLayout(cluster), new Outbox(ShardIds.of(1, 1), cluster), new UnretainedStreams((_, _) ->
                    (_, _, _) -> {}));
    private final RegionLeader leader = new RegionLeader(context, new NodeLoad(context), state, 0);

    @Test
    void repeatedCoalescingIsProposedOncePerEntry() {
        List.of(WEST, EAST, WEST, EAST).forEach(leader::proposeCoalescing);
        assertThat(collectCoalescedSubtrees()).containsExactly(WEST, EAST);

        leader.proposeCoalescing(WEST);
        assertThat(collectCoalescedSubtrees()).containsExactly(WEST);
    }

    private List<Rectangle> collectCoalescedSubtrees() {
        List<Command> commands = new ArrayList<>();
        leader.collect(commands, new ArrayList<>());
        return commands.stream()
                .filter(Command.CoalesceLeaves.class::isInstance)
                .map(command -> ((Command.CoalesceLeaves) command).subtree())
                .toList();
    }
}
