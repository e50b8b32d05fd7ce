package dev.throng.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import com.sun.management.VMOption;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import javax.management.NotificationEmitter;

/**
 * Sizes ZGC's heap from a server's capacity, and then keeps its soft maximum in proportion to the live heap. ZGC does not adapt it, and
 * collects without a break once the live heap comes near it, which takes more CPU than the ticks. See journal/jvm-options.md.
 */
final class HeapSizer {
    private static final String SOFT_MAXIMUM_OPTION = "SoftMaxHeapSize";
    private static final String MAJOR_COLLECTOR_NAME = "ZGC Major Cycles";
    private static final double HEAP_BYTES_PER_LIVE_BYTE = 2.5;

    /** The live heap is overestimated by what a slow collection lets accumulate. A real shortage causes further collections soon. */
    private static final double MAX_GROWTH_FACTOR = 1.15;

    private static final long MIN_NODE_BYTES = 256L << 20;
    private static final long BYTES_PER_AVATAR = 128L << 10;

    /** {@link #MIN_NODE_BYTES} covers this many avatars. */
    private static final int BASE_AVATAR_COUNT = 1_200;

    /** One world thread carries no more, whatever the node's capacity says. */
    private static final int MAX_AVATAR_COUNT = 16_000;

    private static final long BYTES_PER_GATEWAY_THREAD = 768L << 20;
    private static final int MAX_GATEWAY_THREAD_COUNT = 6;
    private static final int TOUCH_STEP_BYTES = 8 << 20;

    private HeapSizer() {}

    static long computeNodeBytes(int avatarCapacity) {
        return MIN_NODE_BYTES
                + BYTES_PER_AVATAR
                        * (Math.clamp(avatarCapacity, BASE_AVATAR_COUNT, MAX_AVATAR_COUNT) - BASE_AVATAR_COUNT);
    }

    /** The session threads' garbage and the cluster thread's mirror both grow with the sessions that those threads can serve. */
    static long computeGatewayBytes(int sessionThreadCount) {
        return BYTES_PER_GATEWAY_THREAD * Math.min(sessionThreadCount + 1, MAX_GATEWAY_THREAD_COUNT);
    }

    /**
     * Sets the soft maximum to {@code plannedBytes}, unless a JVM option has set it, and after each major collection to at least that.
     * With another collector it does nothing.
     */
    static void startSizing(long plannedBytes) {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
        if (!Boolean.parseBoolean(options.getVMOption("UseZGC").getValue())) {
            return;
        }
        VMOption.Origin origin = options.getVMOption(SOFT_MAXIMUM_OPTION).getOrigin();
        if (origin == VMOption.Origin.DEFAULT || origin == VMOption.Origin.ERGONOMIC) {
            long softBytes = Math.min(plannedBytes, getSoftLimit());
            // -Xms covers the smallest node. A larger heap gets a third more for its collections.
            touchHeap(softBytes > MIN_NODE_BYTES ? softBytes / 3 * 4 : 0);
            options.setVMOption(SOFT_MAXIMUM_OPTION, Long.toString(softBytes));
        }
        long minBytes = readSoftMaximum(options);
        for (GarbageCollectorMXBean collector : ManagementFactory.getGarbageCollectorMXBeans()) {
            if (collector.getName().equals(MAJOR_COLLECTOR_NAME) && collector instanceof NotificationEmitter emitter) {
                emitter.addNotificationListener(
                        (_, _) -> options.setVMOption(
                                SOFT_MAXIMUM_OPTION,
                                Long.toString(computeSoftMaximum(minBytes, readSoftMaximum(options)))),
                        null,
                        null);
            }
        }
    }

    /** In a VM the first write to a page is slow, and a heap that grows under load blocks the threads that allocate. */
    private static void touchHeap(long heapBytes) {
        Runtime runtime = Runtime.getRuntime();
        long targetBytes = Math.min(heapBytes, runtime.maxMemory() / 10 * 9);
        List<byte[]> ballast = new ArrayList<>();
        while (runtime.totalMemory() < targetBytes) {
            ballast.add(new byte[TOUCH_STEP_BYTES]);
        }
        if (!ballast.isEmpty()) {
            ballast.clear();
            System.gc();
        }
    }

    /** A collection needs memory beyond the soft maximum, so a quarter of the hard maximum stays free. */
    private static long getSoftLimit() {
        return Runtime.getRuntime().maxMemory() / 4 * 3;
    }

    private static long readSoftMaximum(HotSpotDiagnosticMXBean options) {
        return Long.parseLong(options.getVMOption(SOFT_MAXIMUM_OPTION).getValue());
    }

    private static long computeSoftMaximum(long minBytes, long currentBytes) {
        Runtime runtime = Runtime.getRuntime();
        long targetBytes = (long) Math.min(
                (runtime.totalMemory() - runtime.freeMemory()) * HEAP_BYTES_PER_LIVE_BYTE,
                currentBytes * MAX_GROWTH_FACTOR);
        return Math.max(minBytes, Math.min(targetBytes, getSoftLimit()));
    }
}
