package dev.throng.world.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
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
            context, new HomeState(cluster, new Outbox(homeId, cluster), context.getMetrics(), BlobStore.HEAP));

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

    /** No avatar answers, as in an outage of its region. A request that the leader has dropped is proposed again. */
    @Test
    void onlyNewestPendingGrantRequestsAreRetained() {
        var state = new HomeState(cluster, new Outbox(homeId, cluster), context.getMetrics(), BlobStore.HEAP);
        var requests = new GrantRequests(context, state);
        long itemId = LongStream.iterate(Ids.MIN_GRANTED_ITEM_ID, id -> id + 1)
                .filter(state::ownsId)
                .findFirst()
                .orElseThrow();
        state.getGrants().startGrant(new Command.StartGrant(1, itemId, 0));
        for (int requestId = 0; requestId <= GrantRequests.MAX_PENDING_COUNT; requestId++) {
            requests.onRequest(
                    1, new WorldMessage.GrantRequest(homeId, requestId, new Command.StartGrant(1, itemId, 0)));
            requests.collect(new ArrayList<>());
            requests.onCommitted();
        }

        requests.onRequest(1, new WorldMessage.GrantRequest(homeId, 1, new Command.StartGrant(1, itemId, 0)));
        assertThat(requests.hasPendingWork())
                .as("the second request is proposed again")
                .isFalse();
        requests.onRequest(1, new WorldMessage.GrantRequest(homeId, 0, new Command.StartGrant(1, itemId, 0)));
        assertThat(requests.hasPendingWork())
                .as("the first request is proposed again")
                .isTrue();
    }

    /** The directory has no capacity, so each party is refused. */
    @Test
    void backlogOfRefusalsIsProposedInOrderOverSeveralEntries() {
        List<Command> expectedCommands = new ArrayList<>();
        for (long avatarId = 1; avatarId <= ProposalQueue.MAX_COMMANDS_PER_ENTRY + 5; avatarId++) {
            var party = new Roster(avatarId, 1, List.of(avatarId));
            var claim = new GroupMessage.Claim(new Identity(avatarId, false, party), 0, Long.MAX_VALUE);
            leader.onMessage(
                    1,
                    new WorldMessage.AdmissionRequest(
                            homeId, homeId, avatarId, 1, party, List.of(claim), new Position(1, 1, 0), 0, 0, false));
            expectedCommands.add(new Command.RefuseGroup(party.groupId(), avatarId, 1, true));
        }

        List<Command> commands = collectCommands();
        assertThat(commands.size()).isEqualTo(ProposalQueue.MAX_COMMANDS_PER_ENTRY);
        leader.onCommitted();
        assertThat(leader.hasPendingWork()).isTrue();
        commands.addAll(collectCommands());

        assertThat(commands).isEqualTo(expectedCommands);
    }

    private void requestGrants(int grantCount) {
        for (int index = 0; index < grantCount; index++) {
            leader.onMessage(
                    1,
                    new WorldMessage.GrantRequest(
                            homeId, index, new Command.StartGrant(1, Ids.MIN_GRANTED_ITEM_ID + index, 0)));
        }
    }

    private List<Command> collectCommands() {
        List<Command> commands = new ArrayList<>();
        leader.collect(commands, new ArrayList<>());
        return commands;
    }
}
