package dev.throng.client;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.GatewayMessage;
import org.junit.jupiter.api.Test;

class VoiceFilterTest {
    private final VoiceFilter filter = new VoiceFilter();

    @Test
    void acceptsOnlyLaterFramesOfEachSpeaker() {
        assertThat(acceptFrame(1, 2, 5)).isTrue();
        assertThat(acceptFrame(2, 1, 1)).isTrue();
        assertThat(acceptFrame(1, 2, 5)).isFalse();
        assertThat(acceptFrame(1, 1, 9)).isFalse();
        assertThat(acceptFrame(1, 3, 1)).isTrue();
        assertThat(acceptFrame(2, 1, 1)).isFalse();
    }

    @Test
    void evictsLeastRecentSpeaker() {
        for (int speakerId = 2; speakerId <= 200; speakerId++) {
            acceptFrame(1, 1, speakerId);
            acceptFrame(speakerId, 1, 1);
        }
        assertThat(acceptFrame(1, 1, 200)).isFalse();
        assertThat(acceptFrame(102, 1, 1)).isFalse();
        assertThat(acceptFrame(101, 1, 1)).isTrue();
    }

    private boolean acceptFrame(long speakerId, int sessionEpoch, long sequence) {
        return filter.accept(new GatewayMessage.Voice(speakerId, sessionEpoch, sequence, new byte[1]));
    }
}
