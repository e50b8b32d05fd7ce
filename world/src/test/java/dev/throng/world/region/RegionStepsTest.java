package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.entity.Avatar;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.Outbox;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** A step names neither its session nor its sequence, so the rest of its entry must not change what it means. */
class RegionStepsTest {
    private static final int SPAWN_X = 100_000;

    private final ClusterDefinition cluster = new ClusterDefinition(
            1,
            IntStream.rangeClosed(1, 5)
                    .mapToObj(nodeId -> new NodeDescriptor(nodeId, nodeId, "domain-" + nodeId, "", "", "", 100))
                    .toList());
    private final RegionState state = new RegionState(
            new InitialLayout(cluster), new Outbox(ShardIds.of(2, 1), cluster), new UnretainedStreams((_, _) ->
                    (_, _, _) -> {}));
    private final InputBacklog backlog = new InputBacklog(state.getEntities(), (_, _) -> {});

    @Test
    void stepIsNotAppliedToTheSessionThatItsEntryStarts() {
        Avatar replaced = installAvatar(1);
        Avatar continuing = installAvatar(2);
        commitEntry(collectInputs());
        addStep(replaced);
        addStep(continuing);

        commitEntry(collectInputs(), new Command.ReplaceSession(new Identity(1, false, Roster.NONE), 99));

        assertThat(replaced.lastInputSequence()).isZero();
        assertThat(continuing.lastInputSequence()).isOne();

        addStep(replaced);
        commitEntry(collectInputs());
        assertThat(replaced.x()).isEqualTo(SPAWN_X - 7);
    }

    @Test
    void stepKeepsItsAvatarWhenItsEntryInstallsOthers() {
        List<Avatar> avatars =
                IntStream.rangeClosed(1, 100).mapToObj(this::installAvatar).toList();
        commitEntry(collectInputs());
        addStep(avatars.get(70));
        List<Entry.InputBatch> inputs = collectInputs();

        IntStream.rangeClosed(101, 300).forEach(this::installAvatar);
        commitEntry(inputs);

        assertThat(state.getEntities().getAll())
                .filteredOn(entity -> entity.x() != SPAWN_X)
                .containsExactly(avatars.get(70));
    }

    private Avatar installAvatar(long avatarId) {
        Avatar avatar = Avatar.create(avatarId, new byte[0]);
        avatar.spawn(new Position(SPAWN_X, 100_000, 0));
        avatar.startSession(avatarId);
        state.applyMessage(ShardIds.of(3, 1), new ChannelMessage.Handoff(0, 0, avatar.encodeForHandoff()));
        return state.getEntities().findAvatar(avatarId);
    }

    private void addStep(Avatar avatar) {
        var records = new ByteWriter();
        InputRecords.write(
                records,
                avatar.id(),
                avatar.getSessionEpoch(),
                avatar.lastInputSequence() + 1,
                new Input(-7, 0, 0, 0, null),
                0);
        backlog.addBatch(9, records.toByteArray());
    }

    private List<Entry.InputBatch> collectInputs() {
        List<Entry.InputBatch> inputs = new ArrayList<>();
        backlog.collectInputs(inputs);
        return inputs;
    }

    private void commitEntry(List<Entry.InputBatch> inputs, Command... commands) {
        state.finishEntry(new Entry(0, 1, Limits.TICK_MS, 0, List.of(), List.of(), List.of(commands), inputs));
        backlog.onCommitted();
    }
}
