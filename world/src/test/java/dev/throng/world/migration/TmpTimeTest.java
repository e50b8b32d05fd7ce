package dev.throng.world.migration;

import dev.throng.replication.storage.BlobStore;
import dev.throng.rules.GameRules;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.shard.Outbox;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class TmpTimeTest {
    @Test
    void time() {
        var C = TestShards.CLUSTER;
        int home = C.getHomeShardId(0);
        for (int n : new int[] {7_200, 100_000, 100_000, 500_000}) {
            var s = new LegacyShard(home, C, _ -> GameRules.NONE, BlobStore.HEAP);
            for (int b = 0; b < n; b += 100) {
                List<LegacyCommand> cs = new ArrayList<>();
                for (int i = 1; i <= 100; i++) {
                    cs.add(new LegacyCommand.InitializeCustomState(
                            b + i, new RulesOutcome(RulesOutcome.Kind.ACCEPTED, new byte[8])));
                }
                s.applyEntry(
                        TestShards.encodeEntry(0, new LegacyEntry(5, 1, 0, 0, List.of(), List.of(), cs, List.of())));
            }
            var o = new Outbox(home, C);
            var h = TestShards.createHome(o);
            var mx = java.lang.management.ManagementFactory.getThreadMXBean();
            long t = mx.getCurrentThreadCpuTime();
            s.convertTo(o, h);
            System.out.println(
                    "TIME " + n + " " + h.getTables().partitioned().get(0).size() + " cpuMs "
                            + (mx.getCurrentThreadCpuTime() - t) / 1000000);
        }
    }
}
