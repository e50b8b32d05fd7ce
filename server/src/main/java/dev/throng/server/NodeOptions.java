package dev.throng.server;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.ShardHosts;
import dev.throng.server.registry.NodeRegistry;
import dev.throng.world.shard.WorldTiming;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** The options of {@code throng node}. */
public final class NodeOptions extends ServerOptions {
    /** One gateway thread meets the latency goal with this many dense sessions. See journal/throughput.md. */
    public static final int DEFAULT_CAPACITY = 1200;

    private static final int MAX_CAPACITY = 100_000;

    @Option(names = "--data-directory", paramLabel = "DIRECTORY", description = "Required. Created if it is missing.")
    @Nullable
    Path dataDirectory;

    @Option(
            names = "--founders",
            paramLabel = "N",
            description = "A new cluster is created once nodes 1..N have started.")
    int founderCount = NodeRegistry.MIN_FAILURE_DOMAIN_COUNT;

    @Option(
            names = "--node-capacity",
            paramLabel = "AVATARS",
            description = "The most avatars that this node is given.")
    int capacity = DEFAULT_CAPACITY;

    @Option(
            names = "--failure-timeout-ms",
            paramLabel = "MS",
            description = "The silence after which a shard's leader is replaced; the same on every node.")
    int failureTimeoutMs = ShardHosts.DEFAULT_FAILURE_TIMEOUT_MS;

    @Option(
            names = "--home-split-bytes",
            paramLabel = "BYTES",
            description = "The size above which a home shard splits, up to one shard per node; the same on every node.")
    int homeSplitBytes = WorldTiming.DEFAULT.homeSplitBytes();

    @Option(
            names = "--rules",
            paramLabel = "JAR",
            description =
                    "A jar that provides GameRules, until 'throng rules deploy' replaces it; the same on every node.")
    @Nullable
    Path rulesJar;

    @Option(
            names = "--embedded-gateway",
            arity = "1",
            paramLabel = "BOOLEAN",
            preprocessor = NonEmptyBoolean.class,
            description = "Serves clients. Set it to false if dedicated gateways do.")
    boolean embeddedGateway = true;

    public static void validateCapacity(int capacity) {
        UsageException.requireRange("--node-capacity", capacity, Limits.MAX_GROUP_SIZE, MAX_CAPACITY);
    }

    @Override
    void validate() {
        super.validate();
        UsageException.requireRange(
                "--founders", founderCount, NodeRegistry.MIN_FAILURE_DOMAIN_COUNT, ShardIds.MAX_NODE_ID);
        UsageException.requireRange(
                "--failure-timeout-ms",
                failureTimeoutMs,
                ShardHosts.DEFAULT_FAILURE_TIMEOUT_MS,
                ShardHosts.MAX_FAILURE_TIMEOUT_MS);
        UsageException.requireRange("--home-split-bytes", homeSplitBytes, 1, Integer.MAX_VALUE);
        validateCapacity(capacity);
    }

    WorldTiming createWorldTiming() {
        return WorldTiming.DEFAULT.withHomeSplits(homeSplitBytes, WorldTiming.DEFAULT.homeCheckIntervalTicks());
    }

    Path getDataDirectory() {
        if (dataDirectory == null) {
            throw new UsageException("--data-directory is required");
        }
        return dataDirectory;
    }

    @Override
    int getAvatarCapacity() {
        return capacity;
    }

    @Override
    boolean hasGateway() {
        return embeddedGateway;
    }
}
