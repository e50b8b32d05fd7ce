package dev.throng.simulation.crowd;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Plan;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.network.PeerNetwork;
import dev.throng.simulation.runtime.EventLoop;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class NewShardTest {
    @Test
    void entersServiceOnlyWithAllFiveReplicas() {
        var loop = new EventLoop();
        var crowd = new SyntheticCrowd(loop, Plan.create(CrowdRun.loadScenario("field", 0.001, 1)));
        var cluster = new WorldCluster(loop, 5, 100, 1, crowd.createStreams(), crowd::onNotice);
        List<Runnable> heals = IntStream.range(1, 5)
                .mapToObj(nodeId -> cluster.network.obstructLink(5, nodeId, PeerNetwork.Obstruction.DROP))
                .toList();
        loop.runFor(TimeUnit.SECONDS.toNanos(4));
        assertThat(cluster.getNode(1).getWorld().getDirectory().getShards()).isEmpty();

        heals.forEach(Runnable::run);
        loop.runFor(TimeUnit.SECONDS.toNanos(4));
        assertThat(cluster.listStatuses()).allMatch(WorldStatus::ready);
    }
}
