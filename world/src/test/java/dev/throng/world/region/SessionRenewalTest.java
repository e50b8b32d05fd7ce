package dev.throng.world.region;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.world.shard.Command;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SessionRenewalTest {
    private long nowNs;

    @ParameterizedTest
    @CsvSource({"2,false,1,false", "3,false,14,true", "3,false,16,false", "4,false,600,true", "4,true,1,false"})
    void renewsOnlyWhileMissingNodesMayServeClients(
            int missingCount, boolean drained, int missingMinutes, boolean expectedRenewal) {
        var directory = new Directory(new ClusterDefinition(1, List.of()), () -> nowNs);
        for (int nodeId = 1; nodeId <= 7; nodeId++) {
            var node =
                    new Advertisement.Node(new NodeDescriptor(nodeId, 1, "domain", "", "", "", 100), 1, drained, 0, 0);
            directory.update(nodeId <= missingCount ? new Advertisement.Suspicion(node) : node);
        }
        nowNs = TimeUnit.MINUTES.toNanos(missingMinutes);
        List<Command> commands = new ArrayList<>();

        new SessionRenewal(directory, nowNs).collectCommands(nowNs, commands);

        assertThat(commands).hasSize(expectedRenewal ? 1 : 0);
    }
}
