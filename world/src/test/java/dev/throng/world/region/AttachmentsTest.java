package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.UnretainedStreams;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.entity.Avatar;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A delayed login never had the avatar here, as after a refusal, so it is not among the ended sessions. */
class AttachmentsTest {
    private static final int REGION_ID = ShardIds.of(2, 1);
    private static final int GATEWAY_NODE_ID = 3;
    private static final long AVATAR_ID = 1;
    private static final long SESSION_ID = 100;
    private static final long OTHER_SESSION_ID = 200;

    private final List<NodeDescriptor> founders = IntStream.rangeClosed(1, 5)
            .mapToObj(nodeId -> new NodeDescriptor(nodeId, nodeId, "domain-" + nodeId, "", "", "", 100))
            .toList();
    private final ClusterDefinition cluster = new ClusterDefinition(1, founders);
    private final List<WorldNotice> notices = new ArrayList<>();
    private long nowNs;
    private final NodeContext context = new NodeContext(
            new NodeEnvironment(
                    1,
                    () -> nowNs,
                    new SplittableRandom(1),
                    (_, _, message) -> notices.add(WorldNotice.CODEC.decode(message))),
            founders.getFirst(),
            cluster,
            WorldTiming.DEFAULT);
    private final RegionState state =
            new RegionState(new InitialLayout(cluster), new Outbox(REGION_ID, cluster), new UnretainedStreams((_, _) ->
                    (_, _, _) -> {}));
    private final Attachments attachments = new Attachments(context, state);
    private final Avatar avatar = Avatar.create(AVATAR_ID, new byte[0]);

    @Test
    void replacesSessionOnlyIfLoginNamesItsEpoch() {
        installAvatar();
        sendAttach(SESSION_ID, 0);
        commitTick(() -> {});

        sendAttach(OTHER_SESSION_ID, avatar.getSessionEpoch() - 1);
        commitTick(() -> {});
        assertThat(avatar.getSessionId()).isEqualTo(SESSION_ID);
        assertThat(attachments.hasPendingWork()).isFalse();

        sendAttach(OTHER_SESSION_ID, avatar.getSessionEpoch());
        commitTick(() -> {});
        assertThat(avatar.getSessionId()).isEqualTo(OTHER_SESSION_ID);
    }

    @Test
    void ignoresDelayedLoginInSameTickAsNewSession() {
        installAvatar();
        sendAttach(SESSION_ID, 0);
        sendAttach(OTHER_SESSION_ID, 0);
        commitTick(() -> {});
        commitTick(() -> {});

        assertThat(avatar.getSessionId()).isEqualTo(SESSION_ID);
    }

    @Test
    void ignoresDelayedLoginInSameTickAsHandoffOfAttachedAvatar() {
        avatar.startSession(SESSION_ID);
        sendAttach(OTHER_SESSION_ID, 0);
        commitTick(this::installAvatar);
        commitTick(() -> {});

        assertThat(avatar.getSessionId()).isEqualTo(SESSION_ID);
    }

    @Test
    void appliesLoginThatPrecedesInstallationWithoutRetry() {
        sendAttach(SESSION_ID, 0);
        commitTick(this::installAvatar);
        commitTick(() -> {});

        assertThat(avatar.getSessionId()).isEqualTo(SESSION_ID);
    }

    @ParameterizedTest
    @CsvSource({"100,199,true", "100,200,false", "200,0,false"})
    void answersResumeOfSessionWhoseAvatarHasJustLeft(long sessionId, int ageMs, boolean expectedAttached) {
        avatar.startSession(SESSION_ID);
        attachments.onReleased(avatar);
        nowNs += TimeUnit.MILLISECONDS.toNanos(ageMs);
        attachments.removeExpiredDepartures();

        attachments.onAttach(
                GATEWAY_NODE_ID,
                new GatewayRequest.Attach(REGION_ID, new Identity(AVATAR_ID, false, Roster.NONE), sessionId, true, 0),
                true);
        commitTick(() -> {});

        assertThat(notices.getFirst() instanceof WorldNotice.Attached).isEqualTo(expectedAttached);
        assertThat(notices.getLast()).isInstanceOf(WorldNotice.Located.class);
    }

    @ParameterizedTest
    @CsvSource({"1,Fenced", "2,Offline", "3,Offline"})
    void endsResumeOfSessionThatThisWorldNeverHad(int sessionEpoch, String expectedNotice) {
        installAvatar();
        avatar.startSession(SESSION_ID);
        avatar.startSession(SESSION_ID + 1);

        var identity = new Identity(AVATAR_ID, false, Roster.NONE);
        attachments.onAttach(
                GATEWAY_NODE_ID,
                new GatewayRequest.Attach(REGION_ID, identity, OTHER_SESSION_ID, true, sessionEpoch),
                true);
        assertThat(notices).isEmpty();
        commitTick(() -> {});

        assertThat(notices).map(notice -> notice.getClass().getSimpleName()).containsExactly(expectedNotice);
    }

    private void installAvatar() {
        avatar.spawn(new Position(100_000, 100_000, 0));
        state.getEntities().add(avatar);
    }

    private void sendAttach(long sessionId, int replacedSessionEpoch) {
        attachments.onAttach(
                GATEWAY_NODE_ID,
                new GatewayRequest.Attach(
                        REGION_ID, new Identity(AVATAR_ID, false, Roster.NONE), sessionId, false, replacedSessionEpoch),
                false);
    }

    /** {@code applyMessages} stands for the entry's channel messages, which are applied before its commands. */
    private void commitTick(Runnable applyMessages) {
        List<Command> commands = new ArrayList<>();
        attachments.collect(commands);
        applyMessages.run();
        state.finishEntry(new Entry(0, 1, Limits.TICK_MS, 0, List.of(), List.of(), commands, List.of()));
        attachments.onCommitted();
    }
}
