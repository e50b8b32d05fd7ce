package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.telemetry.Telemetry.Usage;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TelemetryProbeTest {
    @Test
    void readsMachineAndMainThreads(@TempDir Path directory) throws IOException {
        writeFile(directory.resolve("stat"), "cpu  100 2 30 5000 9 4 6 50 0 0\ncpu0 1\ncpu1 1\nintr 5\n");
        writeFile(
                directory.resolve("pressure/cpu"), "some avg10=1.00 avg60=0.50 avg300=0.10 total=777\nfull total=1\n");
        writeThread(directory.resolve("self/task/9"), "session-0-3-1", 40);
        writeThread(directory.resolve("self/task/10"), "session-1-4-1", 70);
        writeThread(directory.resolve("self/task/11"), "C2 CompilerThre", 90);

        assertThat(new TelemetryProbe(directory).read().usage())
                .filteredOn(usage -> !usage.kind().equals(Usage.GC_PAUSE))
                .containsExactlyInAnyOrder(
                        new Usage(Usage.STEAL, "", 250_000),
                        new Usage(Usage.MACHINE_BUSY, "", 710_000),
                        new Usage(Usage.CPU_PRESSURE, "", 777),
                        new Usage(Usage.BUSY, "session", 450_000),
                        new Usage(Usage.RUN_QUEUE, "session", 8_000),
                        new Usage(Usage.BUSY, "session2", 750_000),
                        new Usage(Usage.RUN_QUEUE, "session2", 8_000));
    }

    @Test
    void omitsFiguresThatSystemLacks(@TempDir Path directory) {
        assertThat(new TelemetryProbe(directory).read().usage())
                .extracting(Usage::kind)
                .containsExactly(Usage.GC_PAUSE);
    }

    private static void writeThread(Path directory, String name, int userTicks) throws IOException {
        writeFile(directory.resolve("comm"), name + "\n");
        writeFile(
                directory.resolve("stat"), "9 (%s) S 1 2 3 0 -1 64 11 0 12 0 %d 5 0 0 20\n".formatted(name, userTicks));
        writeFile(directory.resolve("schedstat"), "123456789 8000000 42\n");
    }

    private static void writeFile(Path file, String text) throws IOException {
        Files.createDirectories(file.getParent());
        Files.writeString(file, text);
    }
}
