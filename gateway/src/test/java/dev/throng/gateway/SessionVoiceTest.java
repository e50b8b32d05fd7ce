package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Limits;
import org.junit.jupiter.api.Test;

class SessionVoiceTest {
    private static final int X = 100_000;

    /** The client reads again at each phase of the tick, so a voice frame can precede the view frame that ends its membership. */
    @Test
    void sendsNoVoiceFromAfterMembershipToClientThatWasNotReading() {
        for (int phaseMs = 0; phaseMs < Limits.TICK_MS; phaseMs += 10) {
            var cluster = new FakeCluster(1);
            cluster.runFor(2000);
            var speaker = new Player(cluster, 10, 10, X);
            var listener = new Player(cluster, 11, 10, X);
            cluster.runFor(2000);
            speaker.speaking = true;
            cluster.runFor(500);
            listener.client.setReading(false);
            cluster.runFor(1000);
            int memberFrameCount = speaker.voiceFrameCount;
            listener.queuedActions.add(new Action.LeaveGroup());
            cluster.runFor(1000 + phaseMs);

            listener.client.setReading(true);
            cluster.runFor(500);

            assertThat(listener.voiceBySpeaker.get(10L))
                    .as("voice frames at phaseMs=%d", phaseMs)
                    .isNotEmpty()
                    .allMatch(frameNumber -> frameNumber < memberFrameCount);
        }
    }
}
