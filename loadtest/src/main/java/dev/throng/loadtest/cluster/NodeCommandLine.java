package dev.throng.loadtest.cluster;

import dev.throng.server.UsageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Builds the command that starts a local node. */
final class NodeCommandLine {
    private NodeCommandLine() {}

    static List<String> create(ClusterOptions options, ClusterManifest manifest, int nodeId, Path dataDirectory)
            throws IOException {
        List<String> command = new ArrayList<>();
        if (options.cpus() != null) {
            command.addAll(List.of("taskset", "-c", options.cpus().text()));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        if (!options.benefitsFromC2()) {
            // Every node compiles the same code, which costs more CPU than C2's code saves. See journal/jvm-options.md.
            command.add("-XX:TieredStopAtLevel=1");
        }
        command.addAll(readJvmOptions());
        PortLayout ports = manifest.getPorts();
        command.addAll(List.of(
                "dev.throng.server.NodeCommand",
                "--data-directory",
                dataDirectory.toString(),
                "--node-id=" + nodeId,
                "--failure-domain=node-" + nodeId,
                "--host=" + PortLayout.HOST,
                "--client-port=" + ports.getClientPort(nodeId),
                "--admin-port=" + ports.getAdminPort(nodeId),
                "--peer-port=" + ports.getPeerPort(nodeId),
                options.zooKeeper() == null
                        ? "--ensemble=" + ports.getEnsemble()
                        : "--zookeeper=" + options.zooKeeper(),
                "--founders=" + manifest.founderCount(),
                "--node-capacity=" + options.nodeCapacity(),
                "--credentials="
                        + ClusterManifest.getCredentials(options.stateDirectory())
                                .directory(),
                "--tls=" + options.tls(),
                "--fault-injection=" + options.faultInjection()));
        if (options.rulesJar() != null) {
            command.add("--rules=" + options.rulesJar().toAbsolutePath());
        }
        return command;
    }

    private static List<String> readJvmOptions() throws IOException {
        try (InputStream input = Objects.requireNonNull(UsageException.class.getResourceAsStream("node-jvm.options"))) {
            String extraOptions = System.getenv().getOrDefault("THRONG_NODE_JAVA_OPTIONS", "");
            return Stream.concat(
                            new String(input.readAllBytes(), StandardCharsets.UTF_8).lines(),
                            Pattern.compile("\\s+").splitAsStream(extraOptions))
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .toList();
        }
    }
}
