package dev.throng.server.net;

import io.netty.channel.epoll.Epoll;
import java.util.BitSet;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Gives each session thread its own share of the process's CPUs. All wake for the same frame, and Linux often queues two of them on one
 * CPU while another is idle, which doubles the time to their last client. See journal/session-path.md.
 */
public final class CpuAffinity {
    private static final Logger LOG = LoggerFactory.getLogger(CpuAffinity.class);

    private CpuAffinity() {}

    /**
     * Does nothing outside Linux, or if the JVM counts fewer CPUs than it may run on, as under a container's CPU limit: it then shares
     * them with other processes. A thread that a session thread starts afterwards inherits its share.
     */
    public static void pinThreads(List<SessionThread> threads) {
        BitSet allowedCpus = Epoll.isAvailable() ? Linux.getAffinity() : new BitSet();
        int cpuCount = allowedCpus.cardinality();
        if (threads.size() < 2
                || threads.size() > cpuCount
                || cpuCount != Runtime.getRuntime().availableProcessors()) {
            return;
        }
        List<BitSet> shares = divideCpus(allowedCpus, threads.size());
        for (int index = 0; index < threads.size(); index++) {
            BitSet share = shares.get(index);
            threads.get(index).loop.execute(() -> {
                if (!Linux.trySetAffinity(share)) {
                    LOG.warn("The system refused to pin a session thread to cpus={}", share);
                }
            });
        }
    }

    /** The shares cover all CPUs, so that several gateways on one machine do not compete for a few of them. */
    static List<BitSet> divideCpus(BitSet cpus, int shareCount) {
        List<BitSet> shares =
                IntStream.range(0, shareCount).mapToObj(_ -> new BitSet()).toList();
        int[] cpuNumbers = cpus.stream().toArray();
        for (int index = 0; index < cpuNumbers.length; index++) {
            shares.get(index * shareCount / cpuNumbers.length).set(cpuNumbers[index]);
        }
        return shares;
    }
}
