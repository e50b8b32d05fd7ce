package dev.throng.loadtest.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.loadtest.cluster.CpuList;
import dev.throng.server.UsageException;
import java.util.List;
import org.junit.jupiter.api.Test;

class WorkerLayoutTest {
    @Test
    void fillsPinnedCpusWithoutExceedingThem() {
        WorkerLayout layout = WorkerLayout.planLocal(24_000, CpuList.parse("--bot-cpus", "10-30,31,12"), 32, 20_000);

        assertThat(layout.processCount()).isEqualTo(7);
        assertThat(layout.threadCount()).isEqualTo(3);
    }

    @Test
    void usesEveryCoreForMoreThan150BotsEach() {
        assertThat(WorkerLayout.planLocal(1_250, null, 8, 20_000).threadCount()).isEqualTo(8);
        assertThat(WorkerLayout.planLocal(300, null, 8, 20_000).threadCount()).isEqualTo(2);
    }

    @Test
    void startsMoreProcessesUnderLowDescriptorLimit() {
        WorkerLayout layout = WorkerLayout.planLocal(3_000, null, 2, 4_096);

        assertThat(layout.processCount()).isEqualTo(4);
        assertThat(layout.threadCount()).isEqualTo(1);
    }

    @Test
    void givesMachinesOfDifferentSizesDisjointShards() {
        var first = new Machine(0, List.of(1.0, 3.0));
        var second = new Machine(1, first.weights());

        assertThat(WorkerLayout.planRemote(20_000, first, null, 2))
                .isEqualTo(new WorkerLayout(first, 0, 2, 6, 1, null));
        assertThat(WorkerLayout.planRemote(20_000, second, null, 12))
                .isEqualTo(new WorkerLayout(second, 2, 4, 6, 3, null));
    }

    @Test
    void rejectsInvalidCpuList() {
        for (String text : List.of("", "3-1", "1,", "a", "1-2-3", "99999999999")) {
            assertThatThrownBy(() -> CpuList.parse("--bot-cpus", text))
                    .isInstanceOf(UsageException.class)
                    .hasMessageStartingWith("--bot-cpus=");
        }
    }
}
