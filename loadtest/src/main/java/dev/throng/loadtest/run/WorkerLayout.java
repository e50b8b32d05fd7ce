package dev.throng.loadtest.run;

import com.sun.management.UnixOperatingSystemMXBean;
import dev.throng.loadtest.cluster.CpuList;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.protocol.game.Limits;
import java.lang.management.ManagementFactory;
import java.util.Arrays;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The bot processes of one machine. They play the shards from {@code firstShardIndex} on, of {@code shardCount}.
 *
 * @param threadCount the event loops of each process
 * @param cpus where the processes run, or null for anywhere
 */
record WorkerLayout(
        Machine machine,
        int firstShardIndex,
        int processCount,
        int shardCount,
        int threadCount,
        @Nullable CpuList cpus) {
    /** A UDP socket and three connections, and a fourth connection while half of the bots migrate. */
    static final double DESCRIPTORS_PER_BOT = 4.5;

    static final int RESERVED_DESCRIPTOR_COUNT = 400;
    private static final int MAX_BOTS_PER_PROCESS = 4_000;

    /** A bot in a moving crowd takes up to 0.3% of a core, and a thread that is over half busy delays its bots. */
    private static final int BOTS_PER_UNPINNED_THREAD = 150;

    private static final int MIN_BOTS_PER_PROCESS_WITH_WARM_UP_CLUSTER = 700;

    /** Plans all {@code avatarCount} bots on a machine that also runs the cluster. */
    static WorkerLayout planLocal(int avatarCount, @Nullable CpuList cpus, int coreCount, long descriptorLimit) {
        int botsPerProcess = Math.clamp(
                (long) ((descriptorLimit - RESERVED_DESCRIPTOR_COUNT) / DESCRIPTORS_PER_BOT) - Limits.MAX_GROUP_SIZE,
                Limits.MAX_GROUP_SIZE,
                MAX_BOTS_PER_PROCESS);
        int minProcessCount = Math.ceilDiv(avatarCount, botsPerProcess);
        int totalThreadCount =
                cpus != null ? cpus.count() : Math.min(Math.ceilDiv(avatarCount, BOTS_PER_UNPINNED_THREAD), coreCount);
        int threadCount = Math.max(1, totalThreadCount / minProcessCount);
        int processCount = Math.max(minProcessCount, totalThreadCount / threadCount);
        return new WorkerLayout(Machine.ONLY, 0, processCount, processCount, threadCount, cpus);
    }

    /** Plans one machine of several. Each derives the process counts of all, so their shards are disjoint. */
    static WorkerLayout planRemote(int avatarCount, Machine machine, @Nullable CpuList cpus, int coreCount) {
        int[] processCounts = IntStream.range(0, machine.weights().size())
                .map(index -> new Machine(index, machine.weights()).estimateAvatarCount(avatarCount))
                .map(botCount -> Math.ceilDiv(botCount, MAX_BOTS_PER_PROCESS))
                .toArray();
        int processCount = processCounts[machine.index()];
        return new WorkerLayout(
                machine,
                Arrays.stream(processCounts, 0, machine.index()).sum(),
                processCount,
                Arrays.stream(processCounts).sum(),
                Math.ceilDiv(cpus != null ? cpus.count() : coreCount, processCount),
                cpus);
    }

    /** Returns whether a process with {@code botCount} bots needs a {@link WarmUpCluster} to start and to fail over punctually. */
    static boolean requiresWarmUpCluster(int botCount, Scenario scenario) {
        boolean failsOver = scenario.faults().stream().anyMatch(fault -> fault.target() == Fault.Target.GATEWAY);
        // A failover runs cold code in a third of the bots at once.
        return botCount >= MIN_BOTS_PER_PROCESS_WITH_WARM_UP_CLUSTER / (failsOver ? 2 : 1);
    }

    static long getDescriptorLimit() {
        return ManagementFactory.getOperatingSystemMXBean() instanceof UnixOperatingSystemMXBean system
                ? system.getMaxFileDescriptorCount()
                : Integer.MAX_VALUE;
    }
}
