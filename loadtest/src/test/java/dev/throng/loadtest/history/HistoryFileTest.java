package dev.throng.loadtest.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.loadtest.check.Verdict;
import dev.throng.loadtest.run.RunReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class HistoryFileTest {
    private static final int FAULT_COUNT = 40_000;

    @TempDir
    Path directory;

    private Path path;

    @BeforeEach
    void writeHistory() {
        path = directory.resolve("first.history");
        try (var recorder = createRecorder("first", 1)) {
            IntStream.range(0, FAULT_COUNT).parallel().forEach(recorder::recordFaultEnd);
        }
    }

    @Test
    void keepsRecordsOfAllThreadsInTimeOrder() {
        var faultIds = new HashSet<Integer>();
        var timesUs = new ArrayList<Long>();
        try (var reader = new HistoryReader(new HistoryFile(path))) {
            for (HistoryRecord record; (record = reader.readRecord()) != null; ) {
                timesUs.add(reader.getTimeUs());
                if (record instanceof HistoryRecord.FaultEnded ended) {
                    faultIds.add(ended.faultId());
                }
            }
        }
        assertThat(faultIds).hasSize(FAULT_COUNT);
        assertThat(timesUs).isSorted();
        assertThat(RunReport.check(List.of(directory, directory), List.of())
                        .checkerReport()
                        .verdict())
                .isEqualTo(Verdict.PASS);
    }

    @Test
    void voidsTruncatedHistory() throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        Files.write(path, Arrays.copyOf(bytes, bytes.length - 1));
        assertThat(RunReport.check(List.of(directory), List.of())
                        .checkerReport()
                        .verdict())
                .isEqualTo(Verdict.VOID);
    }

    @Test
    void refusesCorruptBlock() throws IOException {
        flipBit(1_000);
        assertRefused("checksum does not match");
    }

    @Test
    void refusesUnknownVersion() throws IOException {
        flipBit(6);
        assertRefused("formatVersion=260");
    }

    @Test
    void refusesOtherFile() throws IOException {
        flipBit(0);
        assertRefused("is not a Throng history");
    }

    @Test
    void refusesHistoriesOfDifferentRuns() {
        createRecorder("second", 2).close();
        assertRefused("seed=2");
    }

    @Test
    void refusesHistoriesWithDifferentRoundTrips() {
        var plan = new RunPlan("empty", 1, 0, 1_000, 0, 0, 1, 300, true, List.of(), List.of(), List.of());
        new HistoryRecorder(() -> 0, 0, plan, HistoryFile.create(directory, "second")).close();
        assertRefused("--round-trip-ms=300");
    }

    @Test
    void readsVersion2() throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        bytes[7] = 2;
        Files.write(path, bytes);
        assertThat(RunReport.check(List.of(directory), List.of()).getExitStatus())
                .isZero();
    }

    @Test
    void refusesEmptyDirectory() throws IOException {
        Files.delete(path);
        assertRefused("contains no *.history file");
    }

    @Test
    void neverOverwritesHistory() {
        assertThatThrownBy(() -> HistoryFile.create(directory, "first")).hasMessageContaining("FileAlreadyExists");
    }

    private HistoryRecorder createRecorder(String name, long seed) {
        var plan = new RunPlan("empty", seed, 0, 1_000, 0, 0, 1, 0, true, List.of(), List.of(), List.of());
        return new HistoryRecorder(System::nanoTime, System.nanoTime(), plan, HistoryFile.create(directory, name));
    }

    private void flipBit(int offset) throws IOException {
        byte[] bytes = Files.readAllBytes(path);
        bytes[offset] ^= 1;
        Files.write(path, bytes);
    }

    private void assertRefused(String expectedText) {
        assertThatThrownBy(() -> RunReport.check(List.of(directory), List.of()).checkerReport())
                .isInstanceOf(HistoryException.class)
                .hasMessageContaining(expectedText);
    }
}
