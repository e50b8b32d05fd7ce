package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.rules.GameRules;
import dev.throng.simulation.StudioCluster.Player;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.world.admin.ObjectCommand;
import dev.throng.world.admin.ObjectReport;
import dev.throng.world.entity.SharedObject;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Two jars store one counter in different layouts, and reject the other's. So an accepted action shows that its states were converted. */
class RulesRolloutTest {
    private static final long OBJECT_ID = Ids.MIN_SHARED_OBJECT_ID + 1;
    private static final Position VENUE = new Position(100_000, 100_000, 0);
    private static final Position DISTANT_VENUE = new Position(6_000_000, 6_000_000, 0);

    /** Its state is {@code version} and a count. */
    private record CounterRules(int version, boolean converting) implements GameRules {
        @Override
        public int getStateVersion() {
            return version;
        }

        @Override
        public byte[] createState(long avatarId) {
            return encodeCount(version, 0);
        }

        @Override
        public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
            return actor.state()[0] == version
                    ? Optional.of(encodeCount(version, readCount(actor.state()) + 1))
                    : Optional.empty();
        }

        @Override
        public Optional<Outcome> useObject(SharedObject object, Use use) {
            return object.state()[0] == version && use.state()[0] == version
                    ? Optional.of(new Outcome(encodeCount(version, readCount(object.state()) + 1)))
                    : Optional.empty();
        }

        @Override
        public byte[] convertAvatarState(byte[] state, int fromVersion, int toVersion) {
            assertThat(converting)
                    .as("the jar with version=%d converts", version)
                    .isTrue();
            assertThat(state[0]).isEqualTo((byte) fromVersion);
            return encodeCount(toVersion, readCount(state));
        }

        @Override
        public byte[] convertObjectState(byte[] state, int fromVersion, int toVersion) {
            return convertAvatarState(state, fromVersion, toVersion);
        }
    }

    private final StudioCluster studio = new StudioCluster(new CounterRules(1, false));
    private final RulesVersion earlierJar = new RulesVersion(1, 1);
    private final RulesVersion laterJar = studio.cluster.addJar(new CounterRules(2, true));

    @Test
    void everyActionCountsOnceThroughRolloutsHandoffsAndFailovers() {
        var definition = new ObjectCommand.Definition(VENUE, encodeCount(1, 0), 0);
        var _ = callObject(new ObjectCommand.Create(definition, 0));
        List<Player> players = LongStream.rangeClosed(1, 12)
                .mapToObj(avatarId -> studio.logIn(avatarId, VENUE))
                .toList();
        List<Player> travellers = players.subList(0, 6);
        List<Player> users = players.subList(6, 12);
        List<Supplier<ActionStatus>> results = new ArrayList<>();
        int roundCount = 40;

        for (int round = 0; round < roundCount; round++) {
            if (round % 3 == 0) {
                startDeployment(round % 2 == 0 ? laterJar : earlierJar);
            }
            Position destination = round % 2 == 0 ? DISTANT_VENUE : VENUE;
            players.forEach(player -> results.add(startAction(player, new Action.Custom(new byte[0]))));
            travellers.forEach(player -> player.sendAction(new Action.Teleport(destination, false)));
            users.forEach(player -> results.add(startAction(player, new Action.UseObject(OBJECT_ID, 0, new byte[0]))));
            studio.runForMs(70);
            if (round % 13 == 12) {
                SimulatedNode owner = studio.findOwner(users.getFirst());
                owner.stop(true);
                studio.runForMs(1_000);
                owner.start();
                studio.runForMs(2_000);
            }
        }

        assertThat(results).map(Supplier::get).containsOnly(ActionStatus.OK);
        assertThat(players)
                .map(player -> readCount(player.getState().customState()))
                .containsOnly(roundCount);
        assertThat(readCount(callObject(new ObjectCommand.Describe())
                        .objects()
                        .getFirst()
                        .state()))
                .isEqualTo(roundCount * users.size());
        assertThat(studio.getWorld().getDirectory().getSettings().version()).isGreaterThan(8);
        studio.assertNoDivergence();
    }

    @Test
    void laterJarConvertsStoredAvatarAfterRollbackAndPowerCut() {
        startDeployment(laterJar);
        studio.runForMs(200);
        Player player = studio.logIn(1, VENUE);
        assertThat(player.runAction(new Action.Custom(new byte[0]))).isEqualTo(ActionStatus.OK);
        assertThat(player.getState().customState()).isEqualTo(encodeCount(2, 1));
        player.sendAction(new Action.Logout());
        startDeployment(earlierJar);
        studio.runForMs(500);

        studio.cutPower();

        player = studio.logIn(1, VENUE);
        assertThat(player.runAction(new Action.Custom(new byte[0]))).isEqualTo(ActionStatus.OK);
        assertThat(player.getState().customState()).isEqualTo(encodeCount(1, 2));
    }

    @Test
    void stateOfUnknownLaterVersionReachesNoJar() {
        Player player = studio.logIn(1, VENUE);

        studio.cluster.setRules(new GameRules() {
            @Override
            public Optional<byte[]> applyAction(Actor actor, byte[] payload) {
                return Optional.of(payload);
            }

            @Override
            public byte[] convertAvatarState(byte[] state, int fromVersion, int toVersion) {
                return state;
            }
        });
        studio.cutPower();

        assertThat(player.runAction(new Action.Custom(new byte[0]))).isEqualTo(ActionStatus.REJECTED_BY_RULES);
        assertThat(player.getState().customState()).isEqualTo(encodeCount(1, 0));
    }

    private void startDeployment(RulesVersion jar) {
        VersionedSettings settings = studio.getWorld().getDirectory().getSettings();
        studio.getWorld()
                .getSettingsClient()
                .proposeSettings(
                        settings.createDeployment(1, settings.rules().withActive(jar)), new CompletableFuture<>());
    }

    private ObjectReport callObject(ObjectCommand command) {
        var result = new CompletableFuture<ObjectReport>();
        studio.getWorld().getObjectClient().applyCommand(OBJECT_ID, command, result);
        return studio.waitForResult(result);
    }

    private static Supplier<ActionStatus> startAction(Player player, Action action) {
        long sequence = player.sendAction(action);
        return () -> player.waitForResult(sequence);
    }

    private static byte[] encodeCount(int version, int count) {
        return ByteBuffer.allocate(1 + Integer.BYTES)
                .put((byte) version)
                .putInt(count)
                .array();
    }

    private static int readCount(byte[] state) {
        return ByteBuffer.wrap(state).getInt(1);
    }
}
