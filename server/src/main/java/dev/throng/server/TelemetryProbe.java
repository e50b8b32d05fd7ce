package dev.throng.server;

import dev.throng.protocol.telemetry.StageRecorder;
import dev.throng.protocol.telemetry.Telemetry;
import dev.throng.protocol.telemetry.Telemetry.Usage;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Reads this process's {@link Telemetry}. It omits the figures that {@code /proc} lacks. It is thread-safe. */
public final class TelemetryProbe {
    /** Linux reports CPU times in units of 1 / USER_HZ, and USER_HZ is 100. */
    private static final long CLOCK_TICK_US = 10_000;

    private static final long THREAD_SCAN_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);
    private static final Pattern MAIN_THREAD_NAME =
            Pattern.compile("(?:throng-)?(world|gateway|node-io|stream-io|session|wal|checkpoint|client)");
    private static final Pattern CPU_LINE = Pattern.compile("^cpu\\d", Pattern.MULTILINE);
    private static final Pattern MACHINE_TIMES = Pattern.compile("^cpu +(\\d+(?: \\d+){7})");
    private static final Pattern PRESSURE_TOTAL = Pattern.compile("^some .*total=(\\d+)");
    private static final Pattern USER_AND_SYSTEM_TIMES = Pattern.compile("\\)(?: \\S+){11} (\\d+ \\d+)");
    private static final Pattern RUN_QUEUE_TIME = Pattern.compile("^\\d+ (\\d+)");

    private final Path procDirectory;
    private final Map<String, Path> directoriesByThread = new TreeMap<>();
    private long threadScanDueNs = System.nanoTime();

    public TelemetryProbe() {
        this(Path.of("/proc"));
    }

    TelemetryProbe(Path procDirectory) {
        this.procDirectory = procDirectory;
    }

    public synchronized Telemetry read(StageRecorder... recorders) {
        if (System.nanoTime() - threadScanDueNs >= 0) {
            threadScanDueNs = System.nanoTime() + THREAD_SCAN_INTERVAL_NS;
            scanThreads();
        }
        List<Usage> usage = new ArrayList<>();
        addMachineUsage(usage);
        usage.add(new Usage(Usage.GC_PAUSE, "", sumGcPausesMs() * 1000));
        directoriesByThread.forEach((thread, directory) -> addThreadUsage(usage, thread, directory));
        return new Telemetry(
                ManagementFactory.getRuntimeMXBean().getUptime() * 1000,
                StageRecorder.readHistograms(recorders),
                usage);
    }

    /** The "Cycles" beans of ZGC and Shenandoah count concurrent work. */
    private static long sumGcPausesMs() {
        return ManagementFactory.getGarbageCollectorMXBeans().stream()
                .filter(collector -> !collector.getName().endsWith("Cycles"))
                .mapToLong(GarbageCollectorMXBean::getCollectionTime)
                .sum();
    }

    /** Adds the times as means over the machine's CPUs. */
    private void addMachineUsage(List<Usage> usage) {
        String statistics = readFile(procDirectory.resolve("stat"));
        long cpuCount = CPU_LINE.matcher(statistics).results().count();
        // user, nice, system, idle, iowait, irq, softirq, steal
        long[] ticks = parseNumbers(MACHINE_TIMES, statistics);
        if (ticks.length > 0 && cpuCount > 0) {
            long busyTicks = ticks[0] + ticks[1] + ticks[2] + ticks[5] + ticks[6];
            usage.add(new Usage(Usage.STEAL, "", ticks[7] * CLOCK_TICK_US / cpuCount));
            usage.add(new Usage(Usage.MACHINE_BUSY, "", busyTicks * CLOCK_TICK_US / cpuCount));
        }
        for (long totalUs : parseNumbers(PRESSURE_TOTAL, readFile(procDirectory.resolve("pressure/cpu")))) {
            usage.add(new Usage(Usage.CPU_PRESSURE, "", totalUs));
        }
    }

    private static void addThreadUsage(List<Usage> usage, String thread, Path directory) {
        long[] ticks = parseNumbers(USER_AND_SYSTEM_TIMES, readFile(directory.resolve("stat")));
        if (ticks.length > 0) {
            usage.add(new Usage(Usage.BUSY, thread, (ticks[0] + ticks[1]) * CLOCK_TICK_US));
        }
        for (long waitNs : parseNumbers(RUN_QUEUE_TIME, readFile(directory.resolve("schedstat")))) {
            usage.add(new Usage(Usage.RUN_QUEUE, thread, waitNs / 1000));
        }
    }

    /** Names the threads of one kind "session", "session2" and so on, in the order of their identifiers. */
    private void scanThreads() {
        directoriesByThread.clear();
        Map<String, Integer> countsByKind = new HashMap<>();
        for (Path directory : listThreadDirectories()) {
            Matcher name = MAIN_THREAD_NAME.matcher(readFile(directory.resolve("comm")));
            if (name.lookingAt()) {
                int count = countsByKind.merge(name.group(1), 1, Integer::sum);
                directoriesByThread.put(count == 1 ? name.group(1) : name.group(1) + count, directory);
            }
        }
    }

    private List<Path> listThreadDirectories() {
        try (Stream<Path> directories = Files.list(procDirectory.resolve("self/task"))) {
            return directories
                    .sorted(Comparator.comparingLong(path -> Long.parseLong(String.valueOf(path.getFileName()))))
                    .toList();
        } catch (IOException | UncheckedIOException _) {
            return List.of();
        }
    }

    /** Returns the numbers in the first group of {@code pattern}, or none if it does not match. */
    private static long[] parseNumbers(Pattern pattern, String text) {
        Matcher matcher = pattern.matcher(text);
        return matcher.find()
                ? Arrays.stream(matcher.group(1).split(" "))
                        .mapToLong(Long::parseLong)
                        .toArray()
                : new long[0];
    }

    private static String readFile(Path file) {
        try {
            return Files.readString(file);
        } catch (IOException _) {
            return "";
        }
    }
}
