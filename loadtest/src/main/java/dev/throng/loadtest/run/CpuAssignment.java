package dev.throng.loadtest.run;

import dev.throng.loadtest.cluster.CpuList;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The CPUs of a local run's nodes and of its bots; null means any. They are disjoint by default: on shared CPUs the
 * scheduler queues a woken bot behind the gateway that woke it, even while others are idle. See journal/cpu-assignment.md.
 */
public record CpuAssignment(
        @Nullable CpuList serverCpus, @Nullable CpuList botCpus) {
    /** With fewer CPUs, the nodes' fixed costs exceed their half. */
    private static final int MIN_DIVIDED_CPU_COUNT = 8;

    private static final String ALLOWED_CPUS_FIELD = "Cpus_allowed_list:";

    /** Assigns the CPUs that this process may use, except those in the given lists. */
    public static CpuAssignment complete(@Nullable CpuList serverCpus, @Nullable CpuList botCpus) throws IOException {
        return new CpuAssignment(serverCpus, botCpus).completeFrom(readAllowedCpus());
    }

    CpuAssignment completeFrom(List<Integer> allowedIds) {
        if (serverCpus != null) {
            return botCpus != null ? this : new CpuAssignment(serverCpus, subtractCpus(allowedIds, serverCpus));
        }
        if (botCpus != null) {
            return new CpuAssignment(subtractCpus(allowedIds, botCpus), botCpus);
        }
        if (allowedIds.size() < MIN_DIVIDED_CPU_COUNT) {
            return this;
        }
        var lowerHalf = new CpuList(allowedIds.subList(0, Math.ceilDiv(allowedIds.size(), 2)));
        return new CpuAssignment(lowerHalf, subtractCpus(allowedIds, lowerHalf));
    }

    private static @Nullable CpuList subtractCpus(List<Integer> allowedIds, CpuList taken) {
        List<Integer> remainingIds =
                allowedIds.stream().filter(id -> !taken.ids().contains(id)).toList();
        return remainingIds.isEmpty() ? null : new CpuList(remainingIds);
    }

    /** Returns no CPU outside Linux, where there is no {@code taskset}. */
    private static List<Integer> readAllowedCpus() throws IOException {
        if (!System.getProperty("os.name").equals("Linux")) {
            return List.of();
        }
        return Files.readAllLines(Path.of("/proc/self/status")).stream()
                .filter(line -> line.startsWith(ALLOWED_CPUS_FIELD))
                .map(line -> line.substring(ALLOWED_CPUS_FIELD.length()).strip())
                .flatMap(text -> CpuList.parse(ALLOWED_CPUS_FIELD, text).ids().stream())
                .toList();
    }
}
