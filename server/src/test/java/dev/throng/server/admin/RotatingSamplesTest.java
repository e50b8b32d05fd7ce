package dev.throng.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class RotatingSamplesTest {
    private final List<String> addresses =
            IntStream.range(0, 250).mapToObj(index -> "server-" + index).toList();
    private int second;
    private final RotatingSamples<Integer> samples = new RotatingSamples<>(64, polled -> {
        assertThat(polled).hasSize(64);
        return Collections.nCopies(64, second);
    });

    @Test
    void coversAllServersInFourRefreshesAndShowsNothingFromBeforeAnIdleTime() {
        assertThat(List.of(refreshAt(0), refreshAt(1), refreshAt(2)))
                .extracting(Map::size)
                .containsExactly(64, 128, 192);
        for (int now = 3; now < 20; now++) {
            Map<String, Integer> latest = refreshAt(now);
            assertThat(latest.keySet()).containsExactlyElementsOf(addresses);
            assertThat(Collections.min(latest.values())).isEqualTo(now - 3);
        }
        assertThat(refreshAt(60).values()).containsOnly(60);
    }

    private Map<String, Integer> refreshAt(int newSecond) {
        second = newSecond;
        return samples.refreshSamples(addresses, TimeUnit.SECONDS.toNanos(second));
    }
}
