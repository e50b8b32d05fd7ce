package dev.throng.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.UnavailableShard;
import java.util.List;
import org.junit.jupiter.api.Test;

class HealthHistoryTest {
    private static final NodeDescriptor NODE = new NodeDescriptor(1, 1, "domain", "", "", "", 100);
    private static final NodeDescriptor RESTARTED_NODE = new NodeDescriptor(1, 2, "domain", "", "", "", 100);
    private static final List<UnavailableShard> OUTAGE =
            List.of(new UnavailableShard(65, false, List.of(), 0, 1, List.of()));

    private long seconds;
    private final Directory directory =
            new Directory(new ClusterDefinition(1, List.of(NODE)), () -> seconds * 1_000_000_000L);
    private final HealthHistory history = new HealthHistory();

    @Test
    void recordsOutageRepairRestartAndDrainButNotTheStart() {
        var node = new Advertisement.Node(NODE, 1, false, 0, 0);
        directory.update(node);
        recordAfter(createShard(1, List.of(1, 2, 3, 4, 5)), OUTAGE);
        recordAfter(node, List.of());
        recordAfter(new Advertisement.Suspicion(node), OUTAGE);
        recordAfter(createShard(2, List.of(1, 2, 3, 4, 5, 6)), List.of());
        recordAfter(createShard(3, List.of(2, 3, 4, 5, 6)), List.of());
        recordAfter(new Advertisement.Node(RESTARTED_NODE, 2, false, 0, 0), List.of());
        recordAfter(new Advertisement.Node(RESTARTED_NODE, 3, true, 0, 0), List.of());

        assertThat(history.listEvents())
                .containsExactly(
                        new HealthHistory.Event(3_000, "fault", "node 1", "down"),
                        new HealthHistory.Event(3_000, "fault", "shard 65", "cannot commit"),
                        new HealthHistory.Event(4_000, "recovery", "shard 65", "commits again"),
                        new HealthHistory.Event(5_000, "recovery", "shard 65", "replica rebuilt on another node"),
                        new HealthHistory.Event(6_000, "recovery", "node 1", "restarted, in service"),
                        new HealthHistory.Event(7_000, "operation", "node 1", "draining"));
    }

    @Test
    void keepsOnlyTheNewestEvents() {
        for (int sequence = 1; sequence <= 2 * HealthHistory.MAX_EVENT_COUNT; sequence++) {
            recordAfter(new Advertisement.Node(NODE, sequence, sequence % 2 == 0, 0, 0), List.of());
        }

        assertThat(history.listEvents()).hasSize(HealthHistory.MAX_EVENT_COUNT);
        assertThat(history.listEvents().getLast().timeMs()).isEqualTo(1_000 * seconds);
    }

    private void recordAfter(Advertisement advertisement, List<UnavailableShard> unavailableShards) {
        directory.update(advertisement);
        history.recordChanges(directory, unavailableShards, 1_000 * ++seconds);
    }

    private static Advertisement createShard(long sequence, List<Integer> memberNodeIds) {
        return new Advertisement.Shard(65, 1, sequence, 1, List.of(), List.of(), List.of(), 0)
                .withReplication(sequence, new Advertisement.Replication(memberNodeIds, true));
    }
}
