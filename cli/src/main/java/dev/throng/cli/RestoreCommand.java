package dev.throng.cli;

import dev.throng.server.Backup;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

/** {@code throng restore}. */
@Command(name = "restore", description = "Recreates a directory from a backup. Restore every node before starting any.")
final class RestoreCommand implements Callable<Integer> {
    @Parameters(index = "0", paramLabel = "ARCHIVE", description = "The output of 'throng backup'.")
    Path archive = Path.of("");

    @Parameters(index = "1", paramLabel = "DIRECTORY", description = "The directory to create.")
    Path directory = Path.of("");

    @Override
    public Integer call() throws IOException {
        Backup.restore(archive, directory);
        System.out.printf("Restored %s.%n", directory);
        return 0;
    }
}
