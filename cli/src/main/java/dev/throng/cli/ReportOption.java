package dev.throng.cli;

import dev.throng.loadtest.run.RunReport;
import dev.throng.server.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** Where a command writes its reports. */
final class ReportOption {
    @Option(
            names = "--report",
            paramLabel = "FILE",
            description = "The JSON report. The HTML report is written beside it.")
    @Nullable
    Path file;

    void prepareDirectory() {
        prepareDirectory(file);
    }

    /** Creates the directory of {@code file}, so that an unusable path fails before the run and not after it. */
    static void prepareDirectory(@Nullable Path file) {
        if (file == null) {
            return;
        }
        Path directory = file.toAbsolutePath().resolveSibling(".").normalize();
        try {
            Files.createDirectories(directory);
        } catch (IOException e) {
            throw new UsageException("--report=%s: cannot create its directory: %s".formatted(file, e));
        }
        if (Files.isDirectory(file) || !Files.isWritable(directory)) {
            throw new UsageException("--report=%s must be a file in a writable directory".formatted(file));
        }
    }

    /** Prints the report's summary and writes its files, to {@code defaultFile} if the option is absent. */
    void publishReport(RunReport report, @Nullable Path defaultFile) throws IOException {
        System.out.println(report.formatSummary());
        Path jsonFile = file != null ? file : defaultFile;
        if (jsonFile != null) {
            System.out.printf("Reports: %s and %s%n", jsonFile, report.writeFiles(jsonFile));
        }
    }
}
