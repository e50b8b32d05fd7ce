package dev.throng.cli;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingCluster;

/** External ZooKeeper ensembles on the loopback address. */
final class TestEnsembles {
    private TestEnsembles() {}

    static TestingCluster startEnsemble(Path directory) throws Exception {
        var settings = Map.<String, Object>of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
        List<InstanceSpec> servers = new ArrayList<>();
        for (int serverId = 1; serverId <= 3; serverId++) {
            Path dataDirectory = Files.createDirectory(directory.resolve("zookeeper-" + serverId));
            servers.add(new InstanceSpec(
                    dataDirectory.toFile(), -1, -1, -1, false, serverId, -1, -1, settings, "127.0.0.1"));
        }
        var ensemble = new TestingCluster(servers);
        ensemble.start();
        return ensemble;
    }
}
