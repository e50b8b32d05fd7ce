package dev.throng.world.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.replication.storage.BlobStore;
import dev.throng.rules.GameRules;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Nodes repeat their requests while a home shard cannot commit. Its next entry must not grow with the stall. */
class StalledHomeLeaderTest {
    private final NodeDescriptor node = new NodeDescriptor(1, 1, "domain", "", "", "", 100);
    private final ClusterDefinition cluster = new ClusterDefinition(1, List.of(node));
    private final NodeContext context = new NodeContext(
            new NodeEnvironment(1, () -> 0, new SplittableRandom(1), (_, _, _) -> {}),
            node,
            cluster,
            WorldTiming.DEFAULT);
    private final int homeId = cluster.getHomeShardId(0);
    private final HomeLeader leader = new HomeLeader(
            context,
            new HomeState(cluster, new Outbox(homeId, cluster), GameRules.NONE, context.getMetrics(), BlobStore.HEAP));

    @Test
    void repeatedGrantRequestIsProposedOnce() {
        requestGrants(3);
        requestGrants(3);
        assertThat(collectCommands()).hasSize(3);

        requestGrants(4);
        assertThat(collectCommands()).containsExactly(new Command.StartGrant(1, Ids.MIN_GRANTED_ITEM_ID + 3, 0));
    }

    @Test
    void grantsThatExceedOneEntryAreProposedAfterTheirRepetition() {
        requestGrants(GrantRequests.MAX_COUNT_PER_ENTRY + 5);
        assertThat(collectCommands().size()).isEqualTo(GrantRequests.MAX_COUNT_PER_ENTRY);

        requestGrants(GrantRequests.MAX_COUNT_PER_ENTRY + 5);
        assertThat(collectCommands().size()).isEqualTo(5);
    }

    private void requestGrants(int grantCount) {
        for (int index = 0; index < grantCount; index++) {
            leader.onMessage(1, new WorldMessage.GrantRequest(homeId, index, 1, Ids.MIN_GRANTED_ITEM_ID + index, 0));
        }
    }

    private List<Command> collectCommands() {
        List<Command> commands = new ArrayList<>();
        leader.collect(commands, new ArrayList<>());
        return commands;
    }
}
