package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class VoiceLogTest {
    private static final long MILLISECOND_NS = TimeUnit.MILLISECONDS.toNanos(1);

    private final VoiceLog log = new VoiceLog();

    @Test
    void retainsOneSecondOfAFullGroupAndNeverReturnsAnotherFrame() {
        addFrames(5000, MILLISECOND_NS);

        assertThat(LongStream.range(4000, 5000))
                .allMatch(sequence -> log.findEntry(sequence).frame().speakerId() == sequence);
        assertThat(LongStream.of(0, 3975, 5000)).allMatch(sequence -> log.findEntry(sequence) == null);
        assertThat(log.findSequenceSince(4900 * MILLISECOND_NS)).isEqualTo(4900);
    }

    @Test
    void boundsABurst() {
        addFrames(5000, 0);

        assertThat(log.findSequenceSince(0)).isEqualTo(5000 - 1024);
    }

    @Test
    void releasesASilentGroupsFramesAndContinuesItsNumbers() {
        addFrames(10, MILLISECOND_NS);

        assertThat(log.tryReleaseFrames(500 * MILLISECOND_NS)).isFalse();
        assertThat(log.tryReleaseFrames(2000 * MILLISECOND_NS)).isTrue();
        assertThat(log.findEntry(9)).isNull();
        addFrames(1, MILLISECOND_NS);
        assertThat(log.findEntry(10).frame().speakerId()).isEqualTo(10);
    }

    private void addFrames(int count, long intervalNs) {
        for (int index = 0; index < count; index++) {
            long sequence = log.getEndSequence();
            log.addFrame(new VoiceFrame(1, sequence, new byte[0]), true, sequence * intervalNs);
        }
    }
}
