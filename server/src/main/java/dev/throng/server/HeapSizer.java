package dev.throng.server;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.GarbageCollectorMXBean;
import java.lang.management.ManagementFactory;
import javax.management.NotificationEmitter;

/**
 * Keeps ZGC's soft maximum in proportion to the live heap. ZGC does not adapt it, and collects without a break once the live heap
 * comes near it, which takes more CPU than the ticks. See journal/jvm-options.md.
 */
final class HeapSizer {
    private static final String SOFT_MAXIMUM_OPTION = "SoftMaxHeapSize";
    private static final String MAJOR_COLLECTOR_NAME = "ZGC Major Cycles";
    private static final double HEAP_BYTES_PER_LIVE_BYTE = 2.5;

    /** The live heap is overestimated by what a slow collection lets accumulate. A real shortage causes further collections soon. */
    private static final double MAX_GROWTH_FACTOR = 1.15;

    private HeapSizer() {}

    /** Sets the soft maximum after each major collection, to at least its present value. With another collector it does nothing. */
    static void startSizing() {
        HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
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

    private static long readSoftMaximum(HotSpotDiagnosticMXBean options) {
        return Long.parseLong(options.getVMOption(SOFT_MAXIMUM_OPTION).getValue());
    }

    /** A collection needs memory beyond the soft maximum, so a quarter of the hard maximum stays free. */
    private static long computeSoftMaximum(long minBytes, long currentBytes) {
        Runtime runtime = Runtime.getRuntime();
        long targetBytes = (long) Math.min(
                (runtime.totalMemory() - runtime.freeMemory()) * HEAP_BYTES_PER_LIVE_BYTE,
                currentBytes * MAX_GROWTH_FACTOR);
        return Math.max(minBytes, Math.min(targetBytes, runtime.maxMemory() / 4 * 3));
    }
}
