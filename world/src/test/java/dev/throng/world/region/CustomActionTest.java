package dev.throng.world.region;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.rules.GameRules;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.VersionedRules;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Runs a region's leader and a follower. The test decides when each call of the rules returns, and what. */
class CustomActionTest {
    private static final int REGION_ID = ShardIds.of(2, 1);
    private static final int OTHER_REGION_ID = ShardIds.of(3, 1);
    private static final long AVATAR_ID = 1;
    private static final long RULES_ID = 7;
    private static final Position SPAWN = new Position(100_000, 100_000, 0);

    /** The part of a log entry that remains beside the most inputs, commands and other messages. */
    private static final int MAX_HANDOFF_BYTES = 768 << 10;

    private record Evaluation(
            RulesCall.ApplyAction call, BooleanSupplier cancelled, CompletableFuture<RulesOutcome> outcome) {
        void appendPayload() {
            String state = new String(call.actor().state(), UTF_8) + new String(call.payload(), UTF_8);
            outcome.complete(new RulesOutcome(RulesOutcome.Kind.ACCEPTED, state.getBytes(UTF_8)));
        }
    }

    private final ClusterDefinition cluster = new ClusterDefinition(
            1,
            IntStream.rangeClosed(1, 5)
                    .mapToObj(nodeId -> new NodeDescriptor(nodeId, nodeId, "domain-" + nodeId, "", "", "", 100))
                    .toList());
    private final Queue<Evaluation> evaluations = new ArrayDeque<>();
    private final NodeContext context = new NodeContext(
            new NodeEnvironment(1, () -> 0, new SplittableRandom(1), (_, _, _) -> {}),
            cluster.founders().getFirst(),
            cluster,
            WorldTiming.DEFAULT,
            new VersionedRules(
                    1,
                    (call, cancelled) -> {
                        var outcome = new CompletableFuture<RulesOutcome>();
                        evaluations.add(new Evaluation((RulesCall.ApplyAction) call, cancelled, outcome));
                        return outcome;
                    },
                    _ -> GameRules.NONE));
    private RegionState state = createState();
    private final RegionState follower = createState();
    private RegionLeader leader = new RegionLeader(context, new NodeLoad(context), state, 0);

    @BeforeEach
    void logInAvatars() {
        for (long avatarId : List.of(AVATAR_ID, 2L)) {
            Avatar avatar = Avatar.create(avatarId, new byte[0]);
            avatar.spawn(SPAWN);
            avatar.startSession(avatarId);
            installAvatar(avatar);
        }
        commitTick();
    }

    @Test
    void callsRunInOrderWithTheActorOfTheirInputAndTheStateOfTheirPredecessor() {
        List.of("a", "b", "c").forEach(this::sendCustomAction);
        assertThat(evaluations).hasSize(1);
        evaluations.remove().appendPayload();
        assertThat(evaluations.element().call.actor().x()).isEqualTo(SPAWN.x() + 2);
        evaluations.remove().outcome.complete(RulesOutcome.ABORTED);
        evaluations.remove().appendPayload();
        commitTick();

        assertResults("ac", ActionStatus.OK, ActionStatus.REJECTED_BY_RULES, ActionStatus.OK);
        assertThat(evaluations).isEmpty();
    }

    @Test
    void hangingCallDelaysNeitherMovementNorAnotherAvatar() {
        sendCustomAction("a");
        evaluations.remove();
        sendInput(AVATAR_ID, 2, new Action.Emote(1));
        sendInput(2, 1, new Action.Custom(new byte[] {'b'}));
        evaluations.remove().appendPayload();
        commitTick();

        assertThat(getAvatar(AVATAR_ID).x()).isEqualTo(SPAWN.x() + 2);
        assertThat(getAvatar(2).customState()).asString(UTF_8).isEqualTo("b");
    }

    @Test
    void nextLeaderEvaluatesOnlyTheCallsWithoutCommittedOutcome() {
        List.of("a", "b").forEach(this::sendCustomAction);
        evaluations.remove().appendPayload();
        commitTick();
        leader.close();
        assertThat(evaluations.remove().cancelled.getAsBoolean()).isTrue();
        var snapshot = new ByteWriter();
        follower.write(snapshot);
        state = createState();
        state.read(new ByteReader(snapshot.toByteArray()), List.of());
        leader = new RegionLeader(context, new NodeLoad(context), state, 0);
        evaluations.remove().appendPayload();
        commitTick();

        assertResults("ab", ActionStatus.OK, ActionStatus.OK);
    }

    @Test
    void outcomeFromBeforeHandoffDoesNotApplyAfterReturn() {
        List.of("a", "b").forEach(this::sendCustomAction);
        Avatar departed = getAvatar(AVATAR_ID);
        commitEntry(
                List.of(new Command.Release(List.of(AVATAR_ID), new FrameReference(OTHER_REGION_ID, 0), 0)), List.of());
        evaluations.remove().appendPayload();
        Evaluation outdated = evaluations.remove();
        outdated.appendPayload();
        var moved = (Avatar) Entity.read(new ByteReader(departed.encodeForHandoff()));
        moved.completeRulesCall(RulesOutcome.ABORTED, 0);
        installAvatar(moved);
        commitEntry(
                List.of(new Command.CompleteCustomAction(
                        AVATAR_ID, departed.ownershipEpoch(), 2, RulesVersion.NONE, outdated.outcome.join())),
                List.of());
        evaluations.remove().appendPayload();
        commitTick();

        assertResults("b", ActionStatus.REJECTED_BY_RULES, ActionStatus.OK);
    }

    @Test
    void hangingCallHoldsNoInputWithinTheClientLimitAndExpiresNoSession() {
        int inputCount = 70_000 / Limits.TICK_MS;
        for (int sequence = 1; sequence <= inputCount; sequence++) {
            sendInput(
                    AVATAR_ID,
                    sequence,
                    sequence < Limits.MAX_UNRESOLVED_ACTIONS ? new Action.Custom(new byte[1]) : new Action.Emote(1));
            assertThat(getAvatar(AVATAR_ID).lastInputSequence()).isEqualTo(sequence);
        }
    }

    @Test
    void inputsWaitWhileTheAvatarHas128PendingCalls() {
        for (int sequence = 1; sequence <= 130; sequence++) {
            sendInput(AVATAR_ID, sequence, new Action.Custom(new byte[] {(byte) ('a' + (sequence - 1) % 10)}));
        }
        assertThat(getAvatar(AVATAR_ID).lastInputSequence()).isEqualTo(128);
        while (!evaluations.isEmpty()) {
            evaluations.remove().appendPayload();
            commitTick();
        }

        assertThat(getAvatar(AVATAR_ID).customState()).asString(UTF_8).isEqualTo("abcdefghij".repeat(13));
    }

    @Test
    void pendingCallsShareOneCopyOfAnUnchangedInventory() {
        Avatar arriving = installAvatarWithItems(20_000);
        for (int sequence = 1; sequence <= 128; sequence++) {
            sendInput(arriving.id(), sequence, new Action.Custom(new byte[1]));
        }

        assertThat(getAvatar(arriving.id()).lastInputSequence()).isEqualTo(128);
        assertThat(getAvatar(arriving.id()).encodeForHandoff().length).isLessThan(MAX_HANDOFF_BYTES);
        for (int remaining = 128; remaining > 0; remaining--) {
            assertThat(evaluations.element().call.actor().itemIds()).isEqualTo(arriving.listItemIds());
            evaluations.remove().appendPayload();
            commitTick();
        }
    }

    @Test
    void inputsWaitWhilePendingCallsHaveManyDifferentLargeInventories() {
        Avatar arriving = installAvatarWithItems(20_000);
        List<Long> itemIds = arriving.listItemIds();
        for (int index = 0; index < 32; index++) {
            sendInput(arriving.id(), 2L * index + 1, new Action.Custom(new byte[1]));
            sendInput(arriving.id(), 2L * index + 2, new Action.Drop(itemIds.get(index)));
        }

        assertThat(getAvatar(arriving.id()).encodeForHandoff().length).isLessThan(MAX_HANDOFF_BYTES);
        for (int index = 0; index < 32; index++) {
            assertThat(evaluations.element().call.actor().itemIds()).isEqualTo(itemIds.subList(index, itemIds.size()));
            evaluations.remove().appendPayload();
            commitTick();
            commitTick();
        }
        assertThat(getAvatar(arriving.id()).lastInputSequence()).isEqualTo(64);
    }

    @Test
    void logoutWaitsForTheOutcome() {
        sendCustomAction("a");
        sendInput(AVATAR_ID, 2, new Action.Logout());
        Avatar avatar = getAvatar(AVATAR_ID);
        evaluations.remove().appendPayload();
        commitTick();
        commitTick();

        assertThat(state.getEntities().findAvatar(AVATAR_ID)).isNull();
        assertThat(avatar.customState()).asString(UTF_8).isEqualTo("a");
    }

    private RegionState createState() {
        return new RegionState(
                new InitialLayout(cluster), new Outbox(REGION_ID, cluster), new UnretainedStreams((_, _) ->
                        (_, _, _) -> {}));
    }

    private Avatar getAvatar(long avatarId) {
        return Objects.requireNonNull(follower.getEntities().findAvatar(avatarId));
    }

    private void installAvatar(Avatar avatar) {
        var handoff = new ChannelMessage.Handoff(0, 0, avatar.encodeForHandoff());
        state.applyMessage(OTHER_REGION_ID, handoff);
        follower.applyMessage(OTHER_REGION_ID, handoff);
    }

    private Avatar installAvatarWithItems(int itemCount) {
        Avatar avatar = Avatar.create(3, new byte[0]);
        avatar.spawn(SPAWN);
        avatar.startSession(3);
        IntStream.range(0, itemCount).forEach(index -> avatar.addItem((1L << 51) + index));
        installAvatar(avatar);
        commitTick();
        return avatar;
    }

    private void sendCustomAction(String payload) {
        sendInput(AVATAR_ID, getAvatar(AVATAR_ID).lastInputSequence() + 1, new Action.Custom(payload.getBytes(UTF_8)));
    }

    private void sendInput(long avatarId, long sequence, Action action) {
        var records = new ByteWriter();
        InputRecords.write(
                records, avatarId, getAvatar(avatarId).getSessionEpoch(), sequence, new Input(1, 0, 0, 0, action), 0);
        leader.onMessage(2, new WorldMessage.ForwardedInputs(REGION_ID, records.toByteArray()));
        commitTick();
    }

    private void commitTick() {
        List<Command> commands = new ArrayList<>();
        List<Entry.InputBatch> inputs = new ArrayList<>();
        leader.collect(commands, inputs);
        commitEntry(commands, inputs);
        leader.onCommitted();
    }

    private void commitEntry(List<Command> commands, List<Entry.InputBatch> inputs) {
        var entry = new Entry(RULES_ID, 1, Limits.TICK_MS, 0, List.of(), List.of(), commands, inputs);
        state.finishEntry(entry);
        follower.finishEntry(entry);
        assertThat(follower.computeHash()).isEqualTo(state.computeHash());
    }

    private void assertResults(String expectedState, ActionStatus... expectedStatuses) {
        assertThat(getAvatar(AVATAR_ID).customState()).asString(UTF_8).isEqualTo(expectedState);
        assertThat(getAvatar(AVATAR_ID).getState().recentResults())
                .map(EntityEvent.ActionResult::status)
                .containsExactly(expectedStatuses);
    }
}
