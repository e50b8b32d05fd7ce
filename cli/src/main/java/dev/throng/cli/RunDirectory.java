package dev.throng.cli;

import dev.throng.loadtest.cluster.Directories;
import dev.throng.loadtest.run.RunReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;

/** The files of one {@code run} or {@code demo}. */
record RunDirectory(Path path) {
    static final Path DEFAULT_PARENT = Path.of(".throng", "runs");

    /** Creates a new directory in {@code parent}. */
    static RunDirectory create(Path parent) throws IOException {
        String prefix = DateTimeFormatter.ofPattern("uuuuMMdd-HHmmss-")
                .withZone(ZoneOffset.UTC)
                .format(Instant.now());
        return new RunDirectory(Files.createTempDirectory(Files.createDirectories(parent), prefix));
    }

    Path getClusterDirectory() {
        return path.resolve("cluster");
    }

    Path getHistoryDirectory() {
        return path.resolve("history");
    }

    Path getReportFile() {
        return path.resolve("report.json");
    }

    /** Deletes the stopped cluster's disks and logs after a pass, and otherwise says where they are. */
    void cleanUp(RunReport report) throws IOException {
        if (report.getExitStatus() == 0) {
            Directories.delete(getClusterDirectory());
        } else {
            System.out.println("The histories and the nodes' logs and disks are in " + path);
        }
    }
}
