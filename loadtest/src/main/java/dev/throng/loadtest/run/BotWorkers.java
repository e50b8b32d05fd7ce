package dev.throng.loadtest.run;

import com.sun.management.OperatingSystemMXBean;
import dev.throng.loadtest.bots.BotSwarm;
import dev.throng.loadtest.history.Progress;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.server.UsageException;
import java.io.BufferedWriter;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.IntConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and supervises the {@link BotWorker} processes of this machine. None outlives this process. */
final class BotWorkers implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(BotWorkers.class);
    private static final int USAGE_EXIT_STATUS = 2;

    /** Up to this many bots in a process, C2 takes more CPU than its code saves, which matters on few cores. */
    private static final int MAX_BOT_COUNT_WITHOUT_C2 = 300;

    private static final int MIN_THREAD_COUNT_WITH_C2 = 4;

    /** The time that a bot process may need, after the bots have settled, to complete its history. */
    private static final int EXIT_TIMEOUT_SECONDS = 120;

    private final List<Process> processes = new ArrayList<>();
    private final Map<Process, Progress> progressByProcess = new HashMap<>();

    private BotWorkers() {}

    /** Starts the processes, and returns when all of them await {@link #startScenario}. */
    static BotWorkers launch(BotSettings settings, WorkerLayout layout) throws IOException, InterruptedException {
        int botCount =
                layout.machine().estimateAvatarCount(settings.source().load().getAvatarCount()) / layout.processCount();
        List<String> command = createCommand(settings.source().load(), layout, botCount);
        var workers = new BotWorkers();
        try {
            for (int index = 0; index < layout.processCount(); index++) {
                var builder = new ProcessBuilder(command).redirectError(ProcessBuilder.Redirect.INHERIT);
                builder.environment().put("CLASSPATH", System.getProperty("java.class.path"));
                Process process = builder.start();
                workers.processes.add(process);
                var assignment = BotWorker.Assignment.create(settings, layout, index);
                writeLine(process, BotWorker.MAPPER.writeValueAsString(assignment));
            }
            if (WorkerLayout.requiresWarmUpCluster(botCount, settings.source().load())) {
                try (var cluster = WarmUpCluster.start(settings, layout)) {
                    workers.waitUntilReady();
                    for (int index = 0; index < layout.processCount(); index++) {
                        var assignment = BotWorker.Assignment.create(settings, layout, index)
                                .toWarmUp(cluster.getBotSettings());
                        writeLine(workers.processes.get(index), BotWorker.MAPPER.writeValueAsString(assignment));
                    }
                    cluster.injectFaults();
                    workers.waitUntilReady();
                }
            } else {
                workers.waitUntilReady();
                workers.broadcastLine(BotWorker.SIMULATED_WARM_UP_LINE);
                workers.waitUntilReady();
            }
            workers.processes.forEach(
                    process -> Thread.ofPlatform().daemon().start(() -> workers.readProgress(process)));
            return workers;
        } catch (IOException | InterruptedException | RuntimeException e) {
            workers.close();
            throw e;
        }
    }

    void startScenario(Instant start) throws IOException {
        broadcastLine(start.toString());
    }

    /** Ends the scenario early, after {@link #startScenario}. Any thread may call it. */
    void stopScenario(Instant end) {
        for (Process process : processes) {
            try {
                writeLine(process, end.toString());
            } catch (IOException e) {
                LOG.debug("bot process pid={} has already exited", process.pid(), e);
            }
        }
    }

    /** Returns when every process has completed its history. Until then it passes the number of each second, 0.5 s into it. */
    void waitUntilFinished(RunClock clock, Scenario scenario, IntConsumer secondConsumer)
            throws IOException, InterruptedException {
        double deadlineSeconds = scenario.durationSeconds() + BotSwarm.MAX_SETTLE_SECONDS + EXIT_TIMEOUT_SECONDS;
        for (int second = 1; !isFinished(); second++) {
            if (second > deadlineSeconds) {
                throw new IOException("the bot processes did not finish within %.0f s".formatted(deadlineSeconds));
            }
            // The statuses are requested, and the processes report, at each whole second.
            clock.sleepUntil(second + 0.5);
            secondConsumer.accept(second);
        }
    }

    /** Returns whether every process has completed its history. Throws if one has failed. */
    boolean isFinished() throws IOException {
        boolean finished = true;
        for (Process process : processes) {
            if (process.isAlive()) {
                finished = false;
            } else if (process.exitValue() != 0) {
                throw createExitError(process);
            }
        }
        return finished;
    }

    /** Returns the latest totals of all processes, and their latency samples since the previous call. */
    synchronized Progress takeProgress() {
        Progress total = progressByProcess.values().stream().reduce(Progress.NONE, Progress::plus);
        progressByProcess.replaceAll((_, progress) -> progress.withSamples(Map.of()));
        return total;
    }

    @Override
    public void close() {
        processes.forEach(Process::destroyForcibly);
        processes.forEach(process -> process.onExit().join());
    }

    private void broadcastLine(String line) throws IOException {
        for (Process process : processes) {
            writeLine(process, line);
        }
    }

    private void waitUntilReady() throws IOException, InterruptedException {
        for (Process process : processes) {
            if (!BotWorker.READY_LINE.equals(
                    process.inputReader(StandardCharsets.UTF_8).readLine())) {
                if (!process.waitFor(5, TimeUnit.SECONDS)) {
                    process.destroyForcibly().waitFor();
                }
                throw createExitError(process);
            }
        }
    }

    /** Returns the error of a process that has exited, or throws it if the cause is the user's input. */
    private static IOException createExitError(Process process) {
        String message = "a bot process exited with status=%d; its error is above".formatted(process.exitValue());
        if (process.exitValue() == USAGE_EXIT_STATUS) {
            throw new UsageException(message);
        }
        return new IOException(message);
    }

    private void readProgress(Process process) {
        try {
            for (String line;
                    (line = process.inputReader(StandardCharsets.UTF_8).readLine()) != null; ) {
                if (line.startsWith("{")) {
                    addProgress(process, BotWorker.MAPPER.readValue(line, Progress.class));
                } else {
                    LOG.warn("bot process pid={}: {}", process.pid(), line);
                }
            }
        } catch (IOException e) {
            LOG.debug("progress of bot process pid={} ended", process.pid(), e);
        }
    }

    private synchronized void addProgress(Process process, Progress progress) {
        progressByProcess.merge(process, progress, (older, newer) -> newer.addSamplesOf(older));
    }

    private static void writeLine(Process process, String line) throws IOException {
        BufferedWriter writer = process.outputWriter(StandardCharsets.UTF_8);
        writer.write(line + "\n");
        writer.flush();
    }

    private static List<String> createCommand(Scenario scenario, WorkerLayout layout, int botCount) {
        long memoryBytes =
                ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getTotalMemorySize();
        List<String> command = new ArrayList<>();
        if (layout.cpus() != null) {
            command.addAll(List.of("taskset", "-c", layout.cpus().text()));
        }
        command.addAll(List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "--add-exports=java.base/jdk.internal.misc=ALL-UNNAMED",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-Dio.netty.leakDetection.level=disabled",
                "-XX:+UseTransparentHugePages",
                "-XX:Tier3DelayOn=1",
                // Compilers and collectors get a quarter of a CPU that a bot's thread needs. With less, code that was
                // deoptimized keeps that thread busy, and is never compiled again.
                "-XX:ThreadPriorityPolicy=1",
                "-XX:CompilerThreadPriority=5",
                "-XX:JavaPriority9_To_OSPriority=5",
                "-XX:VMThreadPriority=0",
                "-XX:+UseCompactObjectHeaders",
                "-XX:+ExitOnOutOfMemoryError",
                "-XX:+PerfDisableSharedMem",
                "-XX:+DisplayVMOutputToStderr",
                "-Xlog:disable",
                "-Xlog:all=warning:stderr",
                "-XX:ActiveProcessorCount=" + Math.max(2, layout.threadCount())));
        command.addAll(HeapPlan.create(scenario, botCount, (memoryBytes >> 20) / layout.processCount())
                .listJvmOptions());
        if (botCount <= MAX_BOT_COUNT_WITHOUT_C2 && layout.threadCount() < MIN_THREAD_COUNT_WITH_C2) {
            command.add("-XX:TieredStopAtLevel=1");
        }
        Arrays.stream(System.getenv()
                        .getOrDefault("THRONG_BOT_JAVA_OPTIONS", "")
                        .split("\\s+"))
                .filter(option -> !option.isEmpty())
                .forEach(command::add);
        command.add(BotWorker.class.getName());
        return command;
    }
}
