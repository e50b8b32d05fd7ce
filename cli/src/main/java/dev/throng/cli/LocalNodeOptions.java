package dev.throng.cli;

import dev.throng.loadtest.cluster.ClusterOptions;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of a local cluster's servers that {@code run} and {@code cluster up} share. */
final class LocalNodeOptions {
    @Option(names = "--nodes", paramLabel = "N", description = "The node count.")
    int count = ClusterOptions.MIN_NODE_COUNT;

    @Option(
            names = "--gateways",
            paramLabel = "G",
            description =
                    "The count of dedicated gateways, which then serve all clients; with 0, every node serves some.")
    int gatewayCount;

    @Option(names = "--zones", paramLabel = "Z", description = "Spreads the servers evenly over Z availability zones.")
    int zoneCount;

    @Option(names = "--node-capacity", paramLabel = "AVATARS", description = "The most avatars that a node is given.")
    int capacity = ClusterOptions.DEFAULT_NODE_CAPACITY;

    @Option(names = "--tls", description = "Uses TLS on every connection.")
    boolean tls;

    @Option(names = "--rules", paramLabel = "JAR", description = "A jar that provides GameRules.")
    @Nullable
    Path rulesJar;
}
