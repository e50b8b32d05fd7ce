package dev.throng.loadtest.cluster;

import dev.throng.gateway.GatewayOptions;
import dev.throng.server.GatewayCommand;
import dev.throng.server.NodeCommand;
import dev.throng.server.UsageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.function.Function;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** Builds the command that starts a local node or gateway. */
final class ServerCommandLine {
    /** Every server compiles the same code, which on few CPUs costs more than C2's code saves. See journal/jvm-options.md. */
    private static final String C1_ONLY = "-XX:TieredStopAtLevel=1";

    private ServerCommandLine() {}

    static List<String> create(ClusterOptions options, ClusterManifest manifest, int serverId, NodeProcess process)
            throws IOException {
        List<String> command = new ArrayList<>();
        if (options.cpus() != null) {
            command.addAll(List.of("taskset", "-c", options.cpus().text()));
        }
        command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
        command.addAll(
                ClusterManifest.isGateway(serverId)
                        ? listGatewayArguments(options, manifest, process)
                        : listNodeArguments(options, manifest, process));
        PortLayout ports = manifest.getPorts();
        command.addAll(List.of(
                "--node-id=" + serverId,
                "--failure-domain=%s-%d".formatted(ClusterManifest.getRoleName(serverId), serverId),
                "--host=" + PortLayout.HOST,
                "--client-port=" + ports.getClientPort(serverId),
                "--admin-port=" + ports.getAdminPort(serverId),
                "--peer-port=" + ports.getPeerPort(serverId),
                options.zooKeeper() == null
                        ? "--ensemble=" + ports.getEnsemble()
                        : "--zookeeper=" + options.zooKeeper(),
                "--credentials="
                        + ClusterManifest.getCredentials(options.stateDirectory())
                                .directory(),
                "--tls=" + options.tls(),
                "--fault-injection=" + options.faultInjection()));
        if (options.zoneCount() > 0) {
            command.add("--zone=" + ClusterOptions.formatZone(serverId, options.zoneCount()));
        }
        return command;
    }

    private static List<String> listNodeArguments(ClusterOptions options, ClusterManifest manifest, NodeProcess process)
            throws IOException {
        // Many nodes share this machine, so their thread pools are sized for two processors.
        List<String> localOptions = new ArrayList<>(List.of("-XX:ActiveProcessorCount=2"));
        if (!options.benefitsFromC2()) {
            localOptions.add(C1_ONLY);
        }
        List<String> arguments = readJvmOptions("node", localOptions);
        arguments.addAll(List.of(
                NodeCommand.class.getName(),
                "--data-directory",
                process.getDataDirectory().toString(),
                "--founders=" + manifest.founderCount(),
                "--node-capacity=" + options.nodeCapacity(),
                "--embedded-gateway=" + (options.gatewayCount() == 0)));
        if (options.rulesJar() != null) {
            arguments.add("--rules=" + options.rulesJar().toAbsolutePath());
        }
        return arguments;
    }

    /** The gateways' session threads get at least three quarters of the servers' CPUs, which is their share of the work. */
    private static List<String> listGatewayArguments(
            ClusterOptions options, ClusterManifest manifest, NodeProcess process) throws IOException {
        int cpuCount = options.getCpuCount() * 3 / 4;
        int threadCount = Math.max(1, Math.ceilDiv(cpuCount, manifest.gatewayCount()));
        // A JVM sizes its compiler threads by the CPUs that it sees, and at a restart they would starve other servers.
        List<String> localOptions = new ArrayList<>(List.of("-XX:ActiveProcessorCount=" + (threadCount + 1)));
        if (cpuCount < manifest.gatewayCount()) {
            localOptions.addAll(List.of(C1_ONLY, "-Xms256m", "-XX:SoftMaxHeapSize=256m"));
        } else {
            localOptions.addAll(List.of("-Xms1536m", "-XX:SoftMaxHeapSize=1g"));
        }
        List<String> arguments = readJvmOptions("gateway", localOptions);
        arguments.addAll(List.of(
                process.getIdentifyingArgument(),
                GatewayCommand.class.getName(),
                "--session-threads=" + threadCount,
                "--session-capacity=" + computeSessionCapacity(manifest.gatewayCount())));
        return arguments;
    }

    /** After the loss of two gateways, a client has at most one connection to each survivor. */
    private static int computeSessionCapacity(int gatewayCount) {
        return Math.max(
                GatewayOptions.DEFAULTS.sessionCapacity(),
                GatewayOptions.DEFAULTS.maxConnectionCount() / Math.max(1, gatewayCount - 2));
    }

    /** Returns a mutable list of the role's file, then {@code localOptions}, then the role's environment variable. */
    private static List<String> readJvmOptions(String roleName, List<String> localOptions) throws IOException {
        try (InputStream input =
                Objects.requireNonNull(UsageException.class.getResourceAsStream(roleName + "-jvm.options"))) {
            String extraOptions = System.getenv()
                    .getOrDefault("THRONG_%s_JAVA_OPTIONS".formatted(roleName.toUpperCase(Locale.ROOT)), "");
            return Stream.of(
                            new String(input.readAllBytes(), StandardCharsets.UTF_8).lines(),
                            localOptions.stream(),
                            Pattern.compile("\\s+").splitAsStream(extraOptions))
                    .flatMap(Function.identity())
                    .filter(line -> !line.isBlank() && !line.startsWith("#"))
                    .collect(Collectors.toCollection(ArrayList::new));
        }
    }
}
