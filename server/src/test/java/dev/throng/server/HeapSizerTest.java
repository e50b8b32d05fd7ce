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

        static void main() {
            HeapSizer.startSizing();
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

    @Test
    void softMaximumFollowsLiveHeapAboveConfiguredValue() throws Exception {
        Process process = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-XX:+UseZGC",
                        "-Xmx512m",
                        "-XX:SoftMaxHeapSize=" + CONFIGURED_BYTES,
                        "-cp",
                        System.getProperty("java.class.path"),
                        SizedProcess.class.getName())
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
