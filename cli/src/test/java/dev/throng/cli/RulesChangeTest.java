package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.rules.GameRules;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Kills a cluster and restarts it with other game rules, so that its replicas replay the earlier rules' actions. */
class RulesChangeTest {
    @TempDir
    Path directory;

    public static final class EchoRules implements GameRules {
        @Override
        public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
            return Optional.of(payload);
        }
    }

    public static final class DoublingRules implements GameRules {
        @Override
        public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
            return Optional.of(new byte[] {(byte) (2 * payload[0])});
        }
    }

    @Test
    void acknowledgedCustomStateSurvivesChangesOfTheRules() throws IOException {
        runAction(TestRulesJars.writeJar(directory, EchoRules.class), 3, ActionStatus.OK, 0, 3);
        // The second jar overwrites the first.
        runAction(TestRulesJars.writeJar(directory, DoublingRules.class), 5, ActionStatus.OK, 3, 10);
        runAction(null, 7, ActionStatus.REJECTED_BY_RULES, 10, 10);
    }

    /** Starts the cluster with {@code rulesJar}, sends one {@code Custom} action, and kills the cluster. */
    private void runAction(
            @Nullable Path rulesJar,
            int payload,
            ActionStatus expectedStatus,
            int expectedStateBefore,
            int expectedStateAfter)
            throws IOException {
        var options = new ClusterOptions(directory.resolve("cluster"), 5, 100, null, false, rulesJar, 0, false, null);
        try (LocalCluster cluster = LocalCluster.start(options);
                var clients = new TestPlayers(cluster)) {
            TestPlayers.Player player = clients.logIn(1, new Position(1000, 1000, 0));
            assertThat(readCustomState(player)).isEqualTo(expectedStateBefore);
            assertThat(player.performAction(new Action.Custom(new byte[] {(byte) payload})))
                    .isEqualTo(expectedStatus);
            assertThat(readCustomState(player)).isEqualTo(expectedStateAfter);
            assertThat(cluster.fetchStatuses())
                    .isNotEmpty()
                    .allSatisfy(status ->
                            assertThat(status.world().counters()).containsEntry(WorldStatus.STATE_DIVERGENCES, 0L));
        }
    }

    /** Returns the first byte of the custom state, or 0 if it is empty. */
    private static int readCustomState(TestPlayers.Player player) {
        byte[] state = player.getState().customState();
        return state.length == 0 ? 0 : state[0];
    }
}
