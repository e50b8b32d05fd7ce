package dev.throng.world.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.replication.storage.BlobStore;
import dev.throng.rules.GameRules;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.VersionedRules;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class InitialStateRetryTest {
    private static final long AVATAR_ID = 1;
    private static final long SESSION_ID = 9;
    private static final Roster PARTY = new Roster(7, 1, List.of(AVATAR_ID, 2L));

    private final NodeDescriptor node = new NodeDescriptor(1, 1, "domain", "", "", "", 100);
    private final ClusterDefinition cluster = new ClusterDefinition(1, List.of(node));
    private final Queue<RulesOutcome> outcomes = new ArrayDeque<>();
    private final NodeContext context = new NodeContext(
            new NodeEnvironment(1, () -> 0, new SplittableRandom(1), (_, _, _) -> {}),
            node,
            cluster,
            WorldTiming.DEFAULT,
            new VersionedRules(1, (_, _) -> CompletableFuture.completedFuture(outcomes.remove()), _ -> GameRules.NONE));
    private final int homeId = context.getDirectory().getHomeMap().findShardId(AVATAR_ID);
    private final HomeState state =
            new HomeState(cluster, new Outbox(homeId, cluster), context.getMetrics(), BlobStore.HEAP);
    private final HomeLeader leader = new HomeLeader(context, state);

    @Test
    void abortedCreateStateRunsAgainAtTheNextRequest() {
        var accepted = new RulesOutcome(RulesOutcome.Kind.ACCEPTED, new byte[] {5});

        assertThat(requestLogin(RulesOutcome.ABORTED)).isEmpty();
        assertThat(requestLogin(accepted))
                .hasExactlyElementsOfTypes(Command.InitializeCustomState.class, Command.LogIn.class)
                .startsWith(new Command.InitializeCustomState(AVATAR_ID, new RulesVersion(1, 0), accepted));
    }

    @Test
    void throwingCreateStateGivesAnEmptyState() {
        assertThat(requestLogin(RulesOutcome.REJECTED)).hasExactlyElementsOfTypes(Command.LogIn.class);
    }

    private List<Command> requestLogin(RulesOutcome outcome) {
        outcomes.add(outcome);
        var challenge = new GatewayRequest.LoginChallenge(0, state.findSessionEpoch(AVATAR_ID));
        leader.onRequest(
                1,
                new GatewayRequest.Login(
                        homeId,
                        new Identity(AVATAR_ID, false, PARTY),
                        SESSION_ID,
                        new Position(1, 1, 0),
                        0,
                        false,
                        challenge));
        leader.poll();
        leader.onMessage(
                1, new WorldMessage.AdmissionReply(homeId, 0, AVATAR_ID, SESSION_ID, true, PARTY, ShardIds.of(1, 1)));
        leader.onCommitted();
        List<Command> commands = new ArrayList<>();
        leader.collect(commands, new ArrayList<>());
        return commands;
    }
}
