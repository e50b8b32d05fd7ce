package dev.throng.cli;

import dev.throng.server.Backup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code throng backup}. */
@Command(name = "backup", description = "Archives the data of stopped nodes. Stop every node of the cluster first.")
final class BackupCommand implements Callable<Integer> {
    @Parameters(
            index = "0",
            paramLabel = "DIRECTORY",
            description = "A node's data directory, or a local cluster's state directory.")
    Path directory = Path.of("");

    @Parameters(index = "1", paramLabel = "ARCHIVE", description = "The ZIP file to create.")
    Path archive = Path.of("");

    @Override
    public Integer call() throws IOException {
        System.out.printf("Wrote the data of %d nodes to %s.%n", Backup.create(directory, archive), archive);
        return 0;
    }
}
