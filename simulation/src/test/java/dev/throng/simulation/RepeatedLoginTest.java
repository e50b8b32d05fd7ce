package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What clients observe when an avatar logs in again: its position, its role and its party. */
class RepeatedLoginTest {
    private static final Position SPAWN = new Position(100_000, 100_000, 0);
    private static final Position DISTANT_SPAWN = new Position(6_000_000, 6_000_000, 0);

    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterProfile.createDataCentre(5, 100), new SplittableRandom(1));
    private final List<Long> chatRecipientIds = new ArrayList<>();
    private final List<Long> voiceRecipientIds = new ArrayList<>();

    private final class Player implements ClientListener {
        final long avatarId;
        final ThrongClient client;
        AvatarState initialState;

        Player(Identity identity) {
            this(identity, SPAWN, false);
        }

        Player(Identity identity, Position spawn, boolean preferSavedPosition) {
            avatarId = identity.avatarId();
            String token = cluster.getTokens().issueToken(identity);
            client = cluster.getClientNetwork()
                    .login(
                            new LoginOptions(cluster.listClientAddresses(), () -> token, spawn, preferSavedPosition),
                            this);
            runForMs(2_000);
        }

        @Override
        public void onLoggedIn(AvatarState state) {
            initialState = state;
        }

        @Override
        public void onUpdate(EntityView entity, List<EntityEvent> events) {
            events.stream().filter(EntityEvent.Chatted.class::isInstance).forEach(_ -> chatRecipientIds.add(avatarId));
        }

        @Override
        public void onVoice(long speakerId, byte[] frame) {
            voiceRecipientIds.add(avatarId);
        }

        void performAction(Action action) {
            client.sendInput(new Input(0, 0, 0, 0, action));
            runForMs(1_000);
        }
    }

    @BeforeEach
    void startCluster() {
        runForMs(5_000);
    }

    @Test
    void returnsToAcknowledgedPositionOnlyOnRequest() {
        var identity = new Identity(1, false, Roster.NONE);
        var first = new Player(identity, SPAWN, true);
        assertThat(first.initialState.position()).isEqualTo(SPAWN);
        first.client.sendInput(new Input(30, 20, 10, 0, null));
        runForMs(1_000);
        first.client.close();
        runForMs(Limits.LOGOUT_TIMEOUT_MS + 2_000);

        var second = new Player(identity, DISTANT_SPAWN, true);
        assertThat(second.initialState.position()).isEqualTo(new Position(100_030, 100_020, 10));
        second.performAction(new Action.Logout());

        assertThat(new Player(identity, DISTANT_SPAWN, false).initialState.position())
                .isEqualTo(DISTANT_SPAWN);
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void groupChatAndVoiceFollowNewestMemberList(boolean offline) {
        var oldParty = new Roster(5, 0, List.of(1L, 3L));
        var newParty = new Roster(5, 0, List.of(1L, 4L));
        var speaker = new Player(new Identity(1, false, oldParty, 10, 99));
        var removedIdentity = new Identity(3, false, oldParty, 10, 99);
        var removed = new Player(removedIdentity);
        assertThat(removed.initialState.roster().memberIds()).isEqualTo(oldParty.memberIds());
        if (offline) {
            removed.performAction(new Action.Logout());
        }
        var added = new Player(new Identity(4, false, newParty, 20, 99));
        if (offline) {
            assertThat(new Player(removedIdentity).initialState.roster()).isEqualTo(Roster.NONE);
        }

        speaker.client.sendVoice(new byte[] {1});
        speaker.performAction(new Action.Chat(true, "private"));

        assertThat(added.initialState.roster().memberIds()).isEqualTo(newParty.memberIds());
        assertThat(chatRecipientIds).containsExactlyInAnyOrder(1L, 4L);
        assertThat(voiceRecipientIds).containsExactly(4L);
    }

    @Test
    void distantObserverSeesOnlineAvatarOnlyWhileItIsPerformer() {
        var observer = new Player(new Identity(2, false, Roster.NONE), new Position(180_000, 100_000, 0), false);
        long issuedAtMs = 0;
        for (boolean performer : List.of(false, true, false)) {
            var player = new Player(new Identity(1, performer, Roster.NONE, ++issuedAtMs, 99));
            assertThat(player.client.findEntity(1).performer()).isEqualTo(performer);
            assertThat(observer.client.findEntity(1) != null).isEqualTo(performer);
        }
    }

    private void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
