package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class InputBatcherTest {
    private long nowNs;

    @Test
    void inputThatArrivesTwoMillisecondsBeforeATickLeavesAtLeastOneMillisecondBeforeIt() {
        var cluster = new ClusterDefinition(1, List.of(new NodeDescriptor(1, 0, "", "", "", "", 1)));
        var directory = new Directory(cluster, () -> nowNs);
        directory.update(new Advertisement.Shard(65, 1, 1, 1, 0, List.of(), List.of(), List.of(), 0, 0));
        List<Long> sendTimesNs = new ArrayList<>();
        var link = new ClusterLink((_, _, _) -> sendTimesNs.add(nowNs), directory);
        var batcher = new InputBatcher(() -> nowNs, link, new SessionCounters());
        long tickTimeNs = 7_300_000;
        batcher.setTickTime(tickTimeNs - 3 * Limits.TICK_NS);

        for (long leadNs = 2_000_000; leadNs < Limits.TICK_NS; leadNs += 100_000) {
            tickTimeNs += Limits.TICK_NS;
            long arrivalNs = tickTimeNs - leadNs;
            nowNs = arrivalNs;
            sendTimesNs.clear();
            batcher.getBatch(65).writeByte(1);
            long dueNs = batcher.poll(nowNs);
            if (dueNs != Long.MAX_VALUE) {
                nowNs = dueNs;
                batcher.poll(nowNs);
            }

            assertThat(sendTimesNs).hasSize(1);
            assertThat(sendTimesNs.getFirst()).isBetween(arrivalNs, tickTimeNs - 1_000_000);
        }
    }
}
