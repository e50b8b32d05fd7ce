package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReadScheduleTest {
    private static final long MILLISECOND_NS = 1_000_000;

    @Test
    void readsJustBeforeTheBatchFromAnyPhase() {
        long batchNs = Limits.TICK_NS;
        long lastReadNs = batchNs - ReadSchedule.BATCH_LEAD_NS;
        for (long startNs = 0; startNs <= lastReadNs - MILLISECOND_NS; startNs += MILLISECOND_NS / 7) {
            List<Long> readTimesNs = new ArrayList<>(List.of(startNs));
            while (readTimesNs.getLast() < lastReadNs) {
                long previousNs = readTimesNs.getLast();
                readTimesNs.add(ReadSchedule.findNextReadNs(previousNs, batchNs));
                assertThat(readTimesNs.getLast() - previousNs).isBetween(MILLISECOND_NS, ReadSchedule.MAX_INTERVAL_NS);
            }
            assertThat(readTimesNs)
                    .as("startNs=%d", startNs)
                    .endsWith(lastReadNs)
                    .hasSizeLessThanOrEqualTo(10);
            assertThat(lastReadNs - readTimesNs.get(readTimesNs.size() - 2)).isLessThan(3 * MILLISECOND_NS);
        }
    }

    @Test
    void keepsReadingWhileTheBatchIsOverdueOrAbsent() {
        assertThat(ReadSchedule.findNextReadNs(0, -Limits.TICK_NS)).isEqualTo(ReadSchedule.FINAL_INTERVAL_NS);
        assertThat(ReadSchedule.findNextReadNs(0, Long.MAX_VALUE)).isEqualTo(ReadSchedule.MAX_INTERVAL_NS);
    }
}
