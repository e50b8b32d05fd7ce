package dev.throng.loadtest.cluster;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The process and files of one local node or gateway. Its process identifier is kept in a file, so any command can stop it. */
final class NodeProcess {
    /**
     * Kills process {@code $1} when standard input closes without a line. The launcher holds the other end, so this
     * covers a launcher that is killed and a node that is paused.
     */
    private static final String WATCHDOG_SCRIPT = "trap '' INT HUP TERM; read -r line || kill -KILL \"$1\"";

    private static final String WARM_UP_VARIABLE = "THRONG_WARM_UP_SECONDS";
    private static final String GATEWAY_ARGUMENT_PREFIX = "-Dthrong.local.directory=";
    private static final Duration EXIT_TIMEOUT = Duration.ofSeconds(30);
    private static final int LOG_TAIL_LINE_COUNT = 5;

    private final Path directory;
    private final int serverId;
    private volatile @Nullable Process child;
    private volatile @Nullable Process watchdog;

    NodeProcess(Path stateDirectory, int serverId) {
        this.serverId = serverId;
        directory = stateDirectory.resolve(ClusterManifest.getRoleName(serverId) + "-" + serverId);
    }

    /** Returns the command line argument that no other process has. */
    String getIdentifyingArgument() {
        return ClusterManifest.isGateway(serverId)
                ? GATEWAY_ARGUMENT_PREFIX + directory
                : getDataDirectory().toString();
    }

    Path getDataDirectory() {
        return directory.resolve("data");
    }

    Path getDiskCopyDirectory() {
        return directory.resolve("disk-copy");
    }

    Path getLogFile() {
        return directory.resolve(ClusterManifest.getRoleName(serverId) + ".log");
    }

    /** Starts {@code command}, which contains {@link #getIdentifyingArgument}. */
    synchronized void start(List<String> command) throws IOException {
        if (findProcess().isPresent()) {
            throw new IllegalStateException("the node in directory=%s is already running".formatted(directory));
        }
        Files.createDirectories(directory);
        var builder = new ProcessBuilder(command)
                .redirectErrorStream(true)
                .redirectOutput(ProcessBuilder.Redirect.appendTo(getLogFile().toFile()));
        // A node reads THRONG_* variables as options, which must not redirect a local cluster.
        builder.environment().keySet().removeIf(name -> name.startsWith("THRONG_") && !name.startsWith("THRONG_LOG_"));
        // A server's own default would delay a development cluster's start by 16 s.
        builder.environment().put(WARM_UP_VARIABLE, System.getenv().getOrDefault(WARM_UP_VARIABLE, "4"));
        builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
        builder.environment().putIfAbsent("MALLOC_ARENA_MAX", "2");
        Process process = builder.start();
        Process newWatchdog = new ProcessBuilder(
                        "sh", "-c", WATCHDOG_SCRIPT, "throng-watchdog", Long.toString(process.pid()))
                .redirectOutput(ProcessBuilder.Redirect.DISCARD)
                .redirectError(ProcessBuilder.Redirect.DISCARD)
                .start();
        watchdog = newWatchdog;
        child = process;
        var _ = process.onExit().thenRun(() -> newWatchdog.toHandle().destroyForcibly());
        Files.writeString(directory.resolve("pid"), process.pid() + "\n");
    }

    /** Lets the process outlive this one. */
    void detach() {
        Process current = watchdog;
        if (current != null) {
            current.toHandle().destroyForcibly();
        }
    }

    Optional<ProcessHandle> findProcess() {
        Process current = child;
        if (current != null) {
            return Optional.of(current.toHandle()).filter(_ -> current.isAlive());
        }
        try {
            // The identifier may have been reused, so the process must also have the argument.
            return ProcessHandle.of(Long.parseLong(
                            Files.readString(directory.resolve("pid")).strip()))
                    .filter(process -> Arrays.stream(process.info().arguments().orElse(new String[0]))
                            .anyMatch(this::isIdentifyingArgument));
        } catch (IOException | NumberFormatException e) {
            return Optional.empty();
        }
    }

    /** The process may have been started through another path to the same directory. */
    private boolean isIdentifyingArgument(String argument) {
        String dataSuffix = "/" + getDataDirectory().getFileName();
        try {
            return ClusterManifest.isGateway(serverId)
                    ? argument.startsWith(GATEWAY_ARGUMENT_PREFIX)
                            && Files.isSameFile(
                                    Path.of(argument.substring(GATEWAY_ARGUMENT_PREFIX.length())), directory)
                    : argument.endsWith(dataSuffix)
                            && Files.isSameFile(Path.of(argument).getParent(), directory);
        } catch (IOException _) {
            return false;
        }
    }

    void sendKill() {
        findProcess().ifPresent(ProcessHandle::destroyForcibly);
    }

    /** Sends a signal, such as {@code STOP}, if the process is running. */
    void sendSignal(String signalName) throws IOException {
        Optional<ProcessHandle> process = findProcess();
        if (process.isPresent()) {
            new ProcessBuilder(
                            "sh",
                            "-c",
                            "kill -s \"$1\" \"$2\"",
                            "kill",
                            signalName,
                            Long.toString(process.get().pid()))
                    .start()
                    .onExit()
                    .join();
        }
    }

    void waitUntilExited() throws IOException {
        Polling.waitUntil(
                "the node in directory=%s to exit".formatted(directory),
                EXIT_TIMEOUT,
                Duration.ofMillis(5),
                () -> findProcess().isEmpty());
    }

    String readLogTail() throws IOException {
        List<String> lines = new String(Files.readAllBytes(getLogFile()), StandardCharsets.UTF_8)
                .lines()
                .toList();
        return String.join("\n", lines.subList(Math.max(0, lines.size() - LOG_TAIL_LINE_COUNT), lines.size()));
    }
}
