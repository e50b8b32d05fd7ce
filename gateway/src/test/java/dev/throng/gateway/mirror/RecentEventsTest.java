package dev.throng.gateway.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RecentEventsTest {
    @Test
    void retainsAnEntryUntilTheSecondSweep() {
        var ring = new RecentEvents();
        int oldNumber = ring.addEntry(0, 0, new long[0], new byte[0], 0);
        ring.removeOldEntries();
        int newNumber = ring.addEntry(1, 0, new long[0], new byte[0], 0);

        ring.removeOldEntries();

        assertThat(ring.findEntry(oldNumber)).isNull();
        assertThat(ring.findEntry(newNumber)).isNotNull();
    }

    @Test
    void findsNoOtherEntryUnderAnOverwrittenNumber() {
        var ring = new RecentEvents();
        int firstNumber = ring.addEntry(0, 0, new long[0], new byte[0], 0);
        for (int step = 1; step <= RecentEvents.CAPACITY; step++) {
            ring.addEntry(step, 0, new long[0], new byte[0], 0);
        }

        assertThat(ring.findEntry(firstNumber)).isNull();
        assertThat(ring.findEntry(RecentEvents.NO_NUMBER)).isNull();
        assertThat(ring.findEntry(firstNumber + 1))
                .extracting(RecentEvents.Entry::step)
                .isEqualTo(1);
    }
}
