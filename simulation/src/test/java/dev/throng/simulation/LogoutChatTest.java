package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client whose logout is applied before its resume gets the group chat of its absence, without a reset. */
class LogoutChatTest implements ClientListener {
    private static final Roster PARTY = new Roster(1_000, 1, List.of(1L, 2L));

    private final EventLoop loop = new EventLoop();
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterProfile.createDataCentre(5, 100), new SplittableRandom(1));
    private final List<String> texts = new ArrayList<>();
    private CloseReason closeReason;
    private int resetCount;
    private int voiceFrameCount;
    private int maxX;

    @ParameterizedTest
    @CsvSource({"true, 100", "true, 2000", "false, 100", "false, 2000"})
    void deliversChatOfFormerMember(boolean listenerLeaves, int delayMs) {
        runForMs(5_000);
        ThrongClient listener = logIn(1, 100_000, this);
        runForMs(2_000);
        listener.setReading(false);
        ThrongClient speaker = logIn(2, 3_000_000, new ClientListener() {});
        runForMs(700);
        sendAction(speaker, new Action.Chat(true, "hello"));
        runForMs(delayMs);
        sendAction(listenerLeaves ? listener : speaker, new Action.LeaveGroup());
        runForMs(300);
        sendAction(listener, new Action.Logout());
        runForMs(300);
        assertThat(texts).isEmpty();

        listener.reconnect(100);
        listener.setReading(true);
        runForMs(3_000);

        assertThat(closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(resetCount).as("resetCount").isZero();
        assertThat(texts).containsExactly("hello");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void sendsNothingFromAfterRemovalThatFollowsLogout(boolean speakerVisible) {
        runForMs(5_000);
        ThrongClient listener = logIn(1, 100_000, this);
        runForMs(1_000);
        listener.setReading(speakerVisible);
        ThrongClient speaker = logIn(2, 3_000_000, new ClientListener() {});
        runForMs(1_000);
        listener.setReading(false);
        sendAction(speaker, new Action.Chat(true, "before"));
        runForMs(300);
        sendAction(listener, new Action.Logout());
        runForMs(300);
        logIn(
                new Identity(3, false, new Roster(PARTY.groupId(), 2, List.of(2L, 3L))),
                3_000_000,
                new ClientListener() {});
        runForMs(1_000);
        sendAction(speaker, new Action.Chat(true, "after"));
        sendAction(speaker, new Action.Teleport(new Position(3_070_000, 3_000_000, 0), false));
        runForMs(500);

        listener.reconnect(100);
        listener.setReading(true);
        for (int tick = 0; tick < 60; tick++) {
            speaker.sendVoice(new byte[1]);
            runForMs(50);
        }

        assertThat(closeReason).isEqualTo(CloseReason.LOGGED_OUT);
        assertThat(resetCount).as("resetCount").isZero();
        assertThat(texts).containsExactly("before");
        assertThat(List.of(voiceFrameCount, maxX))
                .as("voiceFrameCount, maxX")
                .containsExactly(0, speakerVisible ? 3_000_000 : 100_000);
    }

    @Override
    public void onVoice(long speakerId, byte[] frame) {
        voiceFrameCount++;
    }

    @Override
    public void onEnter(EntityView entity) {
        maxX = Math.max(maxX, entity.x());
    }

    @Override
    public void onUpdate(EntityView entity, List<EntityEvent> events) {
        maxX = Math.max(maxX, entity.x());
        for (EntityEvent event : events) {
            if (event instanceof EntityEvent.Chatted chat) {
                texts.add(chat.text());
            }
        }
    }

    @Override
    public void onViewReset() {
        resetCount++;
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        closeReason = reason;
    }

    private ThrongClient logIn(long avatarId, int coordinate, ClientListener listener) {
        return logIn(new Identity(avatarId, false, PARTY), coordinate, listener);
    }

    private ThrongClient logIn(Identity identity, int coordinate, ClientListener listener) {
        String token = cluster.getTokens().issueToken(identity);
        var spawn = new Position(coordinate, coordinate, 0);
        return cluster.getClientNetwork()
                .login(new LoginOptions(cluster.listClientAddresses(), () -> token, spawn), listener);
    }

    private static void sendAction(ThrongClient client, Action action) {
        client.sendInput(new Input(0, 0, 0, 0, action));
    }

    private void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }
}
