package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.InputRecords;
import dev.throng.replication.Replica;
import dev.throng.world.entity.AccessControl;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.EntityTable;
import dev.throng.world.entity.Movements;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.PackedInputs;
import dev.throng.world.shard.PackedSteps;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tests which inputs reach a region's log. */
class InputBacklogTest {
    private static final int GATEWAY_ID = 9;
    private static final int TARGET_REGION_ID = 65;

    private final EntityTable entities = new EntityTable();
    private final List<Integer> fencedGatewayIds = new ArrayList<>();
    private final InputBacklog backlog = new InputBacklog(entities, (gatewayId, _) -> fencedGatewayIds.add(gatewayId));

    @Test
    void inputThatPrecededItsAvatarIsProposedAgainWithThoseInFlight() {
        Avatar neighbour = addAvatar(8);
        backlog.addBatch(GATEWAY_ID, encodeRecords(1, 7, 8));
        collectEntry();
        addAvatar(7);
        backlog.addBatch(GATEWAY_ID, encodeRecords(2, 7, 8));
        assertThat(collectSequences(7)).containsExactly(2L);

        Movements.applyInput(neighbour, new Input(0, 0, 0, 0, null), new AccessControl());
        backlog.onCommitted();

        List<Entry.InputBatch> batches = collectEntry();
        assertThat(listSequences(batches, 7)).containsExactly(1L, 2L);
        assertThat(listSequences(batches, 8)).isEmpty();
        assertThat(collectEntry()).isEmpty();
    }

    @Test
    void forwardedInputsAreInFourEntriesAndThenWaitForTheirAvatar() {
        backlog.addBatch(0, encodeRecords(1, 7));

        for (int entryIndex = 0; entryIndex < 4; entryIndex++) {
            assertThat(commitEntry(7)).containsExactly(1L);
        }
        assertThat(commitEntry(7)).isEmpty();
        addAvatar(7);
        assertThat(commitEntry(7)).containsExactly(1L);
    }

    @Test
    void forwardedInputsOfAReturningAvatarOutliveThoseOfItsEarlierStay() {
        addInputs(7, 9, 9);
        for (int entryIndex = 0; entryIndex < 19; entryIndex++) {
            commitEntry(7);
        }
        backlog.addBatch(0, encodeRecords(1, 7));

        for (int entryIndex = 0; entryIndex < 4; entryIndex++) {
            assertThat(commitEntry(7)).containsExactly(1L);
        }
    }

    @Test
    void repeatsAndInputsAfterAGapStayOutOfTheLog() {
        addAvatar(7);
        addInputs(7, 3, 4);
        assertThat(commitEntry(7)).isEmpty();

        addInputs(7, 1, 4);
        addInputs(7, 1, 4);
        assertThat(commitEntry(7)).containsExactly(1L, 2L, 3L, 4L);

        addInputs(7, 1, 5);
        assertThat(collectSequences(7)).containsExactly(5L);
        addInputs(7, 1, 6);
        assertThat(collectSequences(7)).containsExactly(6L);
    }

    @Test
    void inputsAboveTheSpeedLimitAreLoggedOnceAtThatLimit() {
        Avatar avatar = addAvatar(7);
        List<Long> loggedSequences = new ArrayList<>();
        for (int tick = 0; tick <= 200; tick++) {
            addInputs(7, avatar.lastInputSequence() + 1, avatar.lastInputSequence() + 64);
            loggedSequences.addAll(commitEntry(7));
        }

        assertThat(avatar.lastInputSequence()).isCloseTo(Limits.MAX_INPUT_BURST + 10 * 21, within(2L));
        assertThat(loggedSequences).hasSize((int) avatar.lastInputSequence()).doesNotHaveDuplicates();
    }

    @Test
    void backlogOfOtherSessionsDelaysNoInput() {
        for (long avatarId = 100; avatarId < 700; avatarId++) {
            addAvatar(avatarId);
            addInputs(avatarId, 1, 64);
        }
        addAvatar(7);
        addInputs(7, 1, 2);

        assertThat(commitEntry(7)).containsExactly(1L, 2L);
        assertThat(entities.findAvatar(100).lastInputSequence())
                .isEqualTo(entities.findAvatar(699).lastInputSequence())
                .isBetween(2L, 4L);
    }

    @Test
    void inputsOfTheLargestRegionTakeHalfOfAnEntry() {
        for (long avatarId = 1; avatarId <= 20_000; avatarId++) {
            addAvatar(avatarId);
            addInputs(avatarId, 1, 2);
        }

        // The limit applies before the records are packed, which saves about 5 of their 200 bytes.
        assertThat(collectEntry().getFirst().records().length)
                .isBetween(Replica.MAX_ENTRY_BYTES / 2 / 100 * 97, Replica.MAX_ENTRY_BYTES / 2);
    }

    @Test
    void inputsOfAnEarlierSessionAreAnsweredAndNotLogged() {
        addAvatar(7).startSession(2);
        addInputs(7, 1, 3);

        assertThat(commitEntry(7)).isEmpty();
        assertThat(commitEntry(7)).isEmpty();
        assertThat(fencedGatewayIds).containsExactly(GATEWAY_ID);
    }

    @Test
    void forwardsOnlyInputsOfReleasedAvatarThatLeftBeforeTheCommit() {
        List<WorldMessage.ForwardedInputs> messages = new ArrayList<>();
        var forwarder = new InputForwarder(messages::add);
        forwarder.startEntry();
        forwarder.addRelease(7, TARGET_REGION_ID);

        forwarder.onBatch(createBatch(1, 90));
        forwarder.onCommitted(100);
        forwarder.onBatch(createBatch(2, 99));
        forwarder.onBatch(createBatch(3, 100));
        forwarder.startEntry();
        forwarder.onBatch(createBatch(4, 101));

        assertThat(messages).allMatch(message -> message.shardId() == TARGET_REGION_ID);
        assertThat(messages)
                .extracting(WorldMessage.ForwardedInputs::records)
                .containsExactly(encodeRecords(1, 7), encodeRecords(2, 7));
    }

    @Test
    void punctualStepsTakeFourBytesAndNoRecord() {
        for (long avatarId = 1; avatarId <= 64; avatarId++) {
            addAvatar(avatarId);
            addSteps(avatarId, 1, 1);
        }

        Entry.InputBatch batch = collectEntry().getFirst();

        assertThat(batch.records()).isEmpty();
        assertThat(batch.steps()).hasSize(64 * 4 + 2 * 9);
    }

    @Test
    void stepsAndActionsKeepTheirOrderAcrossOverdueCommits() {
        addAvatar(6);
        addAvatar(7);
        addSteps(7, 1, 2);
        addInputs(7, 3, 3);
        addSteps(7, 1, 4);
        assertThat(collectSequences(7)).containsExactly(1L, 2L, 3L, 4L);

        addSteps(7, 2, 5);
        assertThat(collectSequences(7)).containsExactly(5L);
        addSteps(7, 6, 6);
        assertThat(collectSequences(7)).containsExactly(6L);
    }

    @Test
    void stepThatArrivesBeforeTheCommitFollowsItsAvatarToAnotherRow() {
        Avatar leaving = addAvatar(6);
        Avatar staying = addAvatar(7);
        addSteps(7, 1, 1);
        collectEntry();
        addSteps(7, 2, 2);

        Movements.applyInput(staying, new Input(0, 0, 0, 0, null), new AccessControl());
        leaving.markDeparted(new FrameReference(TARGET_REGION_ID, 0));
        entities.finishVersions(1);
        entities.endTick();
        backlog.onCommitted();

        List<Entry.InputBatch> batches = collectEntry();
        assertThat(staying.getRowIndex()).isZero();
        assertThat(batches.getFirst().records()).isEmpty();
        assertThat(listSequences(batches, 7)).containsExactly(2L);
    }

    @Test
    void stepsOfAnEarlierSessionAreAnsweredAndNotLogged() {
        addAvatar(7).startSession(2);
        addSteps(7, 1, 1);

        assertThat(collectEntry()).isEmpty();
        assertThat(fencedGatewayIds).containsExactly(GATEWAY_ID);
    }

    /** Adds inputs without actions, whose headings are their sequences. */
    private void addSteps(long avatarId, int firstSequence, int lastSequence) {
        var writer = new ByteWriter();
        for (int sequence = firstSequence; sequence <= lastSequence; sequence++) {
            InputRecords.write(writer, avatarId, 1, sequence, new Input(1, -1, 0, sequence, null), 0);
        }
        backlog.addBatch(GATEWAY_ID, writer.toByteArray());
    }

    private Avatar addAvatar(long avatarId) {
        Avatar avatar = Avatar.create(avatarId, new byte[0]);
        avatar.startSession(1);
        entities.add(avatar);
        return avatar;
    }

    private void addInputs(long avatarId, long firstSequence, long lastSequence) {
        var writer = new ByteWriter();
        var input = new Input(0, 0, 0, 0, new Action.Custom(new byte[Limits.MAX_CUSTOM_BYTES]));
        for (long sequence = firstSequence; sequence <= lastSequence; sequence++) {
            InputRecords.write(writer, avatarId, 1, sequence, input, 0);
        }
        backlog.addBatch(GATEWAY_ID, writer.toByteArray());
    }

    /** Proposes an entry that stays in flight, and returns its sequences of {@code avatarId}. */
    private List<Long> collectSequences(long avatarId) {
        return listSequences(collectEntry(), avatarId);
    }

    /** Proposes and applies an entry, and returns its sequences of {@code avatarId}. */
    private List<Long> commitEntry(long avatarId) {
        List<Entry.InputBatch> batches = collectEntry();
        for (Entry.InputBatch batch : batches) {
            for (var inputs = new PackedInputs(batch.records()); inputs.hasNextInput(); ) {
                Input input = inputs.readInput();
                Avatar avatar = entities.findAvatar(inputs.getAvatarId());
                if (avatar != null && inputs.getSequence() == avatar.lastInputSequence() + 1) {
                    Movements.applyInput(avatar, input, new AccessControl());
                }
            }
        }
        entities.getAll().forEach(avatar -> Movements.advanceTime(avatar, Limits.TICK_MS));
        backlog.onCommitted();
        return listSequences(batches, avatarId);
    }

    private List<Long> listSequences(List<Entry.InputBatch> batches, long avatarId) {
        List<Long> sequences = new ArrayList<>();
        for (Entry.InputBatch batch : batches) {
            for (var steps = new PackedSteps(batch.steps()); steps.hasNextStep(); ) {
                int step = steps.readStep();
                if (entities.getAll().get(steps.getRowIndex()).id() == avatarId) {
                    sequences.add((long) PackedSteps.getHeading(step));
                }
            }
            for (var inputs = new PackedInputs(batch.records()); inputs.hasNextInput(); ) {
                inputs.readInput();
                if (inputs.getAvatarId() == avatarId) {
                    sequences.add(inputs.getSequence());
                }
            }
        }
        return sequences;
    }

    private List<Entry.InputBatch> collectEntry() {
        List<Entry.InputBatch> inputs = new ArrayList<>();
        backlog.collectInputs(inputs);
        return inputs;
    }

    private static GatewayRequest.Inputs createBatch(long sequence, long sendTimeNs) {
        return new GatewayRequest.Inputs(1, encodeRecords(sequence, 6, 7, 8), 3, sendTimeNs, sendTimeNs);
    }

    private static byte[] encodeRecords(long sequence, long... avatarIds) {
        var writer = new ByteWriter();
        for (long avatarId : avatarIds) {
            InputRecords.write(writer, avatarId, 1, sequence, new Input(1, 0, 0, 0, new Action.Emote(1)), 0);
        }
        return writer.toByteArray();
    }
}
