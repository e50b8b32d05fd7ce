package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class HomePacerTest {
    private static final long MS = 1_000_000;

    private final HomePacer pacer = new HomePacer(0);
    private long nowNs;

    @Test
    void shortBurstHasAnEntryEveryTenMilliseconds() {
        assertThat(proposeEntries(6)).containsExactly(10L, 20L, 30L, 40L, 50L, 60L);
    }

    @Test
    void lastingWorkHasTwoEntriesInEachBackgroundWindow() {
        proposeEntries(40);

        assertThat(proposeEntries(20)).allMatch(timeMs -> timeMs % 50 == 15 || timeMs % 50 == 30);
    }

    @Test
    void busyShardThatMissedTheWindowProposesAfterOneTick() {
        proposeEntries(40);

        for (int delayMs = 50; delayMs < 100; delayMs++) {
            assertThat(pacer.getDelayNs(nowNs + delayMs * MS, 0)).isNotPositive();
        }
    }

    /** Proposes as early as allowed, and returns the times in milliseconds. */
    private List<Long> proposeEntries(int count) {
        List<Long> timesMs = new ArrayList<>();
        while (timesMs.size() < count) {
            nowNs += pacer.getDelayNs(nowNs, 0);
            assertThat(pacer.getDelayNs(nowNs, 0)).isNotPositive();
            pacer.onProposal(nowNs);
            timesMs.add(nowNs / MS);
        }
        return timesMs;
    }
}
