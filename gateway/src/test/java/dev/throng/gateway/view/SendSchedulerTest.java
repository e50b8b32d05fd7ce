package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import java.util.HashMap;
import java.util.Map;
import org.junit.jupiter.api.Test;

class SendSchedulerTest implements SendScheduler.Views {
    private static final int PROMPT_VIEW_COUNT = 2 * Limits.MAX_GROUP_SIZE;

    private final SendScheduler scheduler = new SendScheduler();
    private final Map<Integer, Long> firstFrameMsByIndex = new HashMap<>();

    @Test
    void viewOfABurstWaits100MsOnAThreadThatIsNeverIdle() {
        for (int count = 0; count < PROMPT_VIEW_COUNT; count++) {
            scheduler.addView(0);
        }
        int openingIndex = scheduler.addView(0);

        for (long nowMs = 0; nowMs < 600; nowMs++) {
            for (int index = 0; index < PROMPT_VIEW_COUNT; index++) {
                scheduler.scheduleFrame(index, nowMs, 0);
            }
            scheduler.poll(this, nowMs);
        }

        assertThat(firstFrameMsByIndex.get(openingIndex)).isBetween(100L, 102L);
    }

    @Override
    public int sendFrames(int[] indexes, int count, long nowMs) {
        for (int position = 0; position < count; position++) {
            firstFrameMsByIndex.putIfAbsent(indexes[position], nowMs);
        }
        return 0;
    }

    @Override
    public void maintainView(int index, long nowMs) {}
}
