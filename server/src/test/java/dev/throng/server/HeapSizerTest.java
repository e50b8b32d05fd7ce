package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.HotSpotDiagnosticMXBean;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.junit.jupiter.api.Test;

class HeapSizerTest {
    private static final long CONFIGURED_BYTES = 96 << 20;
    private static final int LIVE_BYTES = 64 << 20;

    /** It exits once the soft maximum has risen and fallen again. */
    static final class SizedProcess {
        private static final List<byte[]> LIVE_ARRAYS = new ArrayList<>();

        private SizedProcess() {}

        static void main(String[] arguments) {
            HeapSizer.startSizing(Long.parseLong(arguments[0]));
            LIVE_ARRAYS.add(new byte[LIVE_BYTES]);
            collectUntil(softMaximum -> softMaximum >= 2.5 * LIVE_ARRAYS.getFirst().length);
            LIVE_ARRAYS.clear();
            collectUntil(softMaximum -> softMaximum == CONFIGURED_BYTES);
        }

        private static void collectUntil(LongPredicate condition) {
            HotSpotDiagnosticMXBean options = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class);
            while (!condition.test(
                    Long.parseLong(options.getVMOption("SoftMaxHeapSize").getValue()))) {
                System.gc();
            }
        }
    }

    /** It exits with 0 if a plan above the maximum heap is cut to three quarters of it, and the heap has grown beyond that. */
    static final class LargeProcess {
        private LargeProcess() {}

        static void main(String[] arguments) {
            HeapSizer.startSizing(Long.parseLong(arguments[0]));
            long softBytes = Long.parseLong(ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("SoftMaxHeapSize")
                    .getValue());
            System.exit(softBytes == 384 << 20 && Runtime.getRuntime().totalMemory() > softBytes ? 0 : 1);
        }
    }

    @Test
    void softMaximumFollowsLiveHeapAboveConfiguredValue() throws Exception {
        assertSucceeds(SizedProcess.class, "-XX:SoftMaxHeapSize=" + CONFIGURED_BYTES, 300 << 20);
    }

    @Test
    void softMaximumFollowsLiveHeapAbovePlannedValue() throws Exception {
        assertSucceeds(SizedProcess.class, "-Xms16m", CONFIGURED_BYTES);
    }

    @Test
    void touchesPlannedHeapWithinTheMaximum() throws Exception {
        assertSucceeds(LargeProcess.class, "-Xms16m", HeapSizer.computeNodeBytes(8_000));
    }

    private static void assertSucceeds(Class<?> mainClass, String jvmOption, long plannedBytes) throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseZGC",
                        "-Xmx512m",
                        jvmOption,
                        "-cp",
                        System.getProperty("java.class.path"),
                        mainClass.getName(),
                        Long.toString(plannedBytes))
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        try {
            assertThat(process.waitFor(60, TimeUnit.SECONDS)).isTrue();
            assertThat(process.exitValue()).isZero();
        } finally {
            process.destroyForcibly();
        }
    }
}
