package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.epoll.Epoll;
import java.util.BitSet;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class CpuAffinityTest {
    @Test
    void dividesAllCpusIntoDisjointShares() {
        var cpus = new BitSet();
        Stream.of(2, 3, 70, 71, 130).forEach(cpus::set);

        assertThat(CpuAffinity.divideCpus(cpus, 3))
                .map(BitSet::toString)
                .containsExactly("{2, 3}", "{70, 71}", "{130}");
        assertThat(CpuAffinity.divideCpus(cpus, 5)).allMatch(share -> share.cardinality() == 1);
    }

    @Test
    void pinsOnlyTheSessionThreads() {
        Assumptions.assumeTrue(Epoll.isAvailable());
        BitSet allowedCpus = Linux.getAffinity();
        Assumptions.assumeTrue(allowedCpus.cardinality() > 1
                && allowedCpus.cardinality() == Runtime.getRuntime().availableProcessors());
        List<SessionThread> threads = Stream.generate(() -> new SessionThread(
                        new ComponentLoop("session", System::nanoTime, _ -> {}),
                        new NetworkCounters(),
                        _ -> null,
                        () -> 0))
                .limit(2)
                .toList();
        try {
            CpuAffinity.pinThreads(threads);

            assertThat(threads)
                    .map(thread -> thread.loop.call(Linux::getAffinity).join())
                    .isEqualTo(CpuAffinity.divideCpus(allowedCpus, 2));
            assertThat(Linux.getAffinity()).isEqualTo(allowedCpus);
        } finally {
            threads.forEach(thread -> thread.loop.close());
        }
    }
}
