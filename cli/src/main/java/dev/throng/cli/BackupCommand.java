package dev.throng.cli;

import dev.throng.server.Backup;
import dev.throng.server.UsageException;
import dev.throng.server.backup.OnlineBackup;
import dev.throng.server.backup.WorldArchive;
import dev.throng.world.backup.BackupCuts;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code throng backup}. */
@Command(
        name = "backup",
        description = "Archives a running cluster, or the data of stopped nodes.",
        showDefaultValues = true)
final class BackupCommand implements Callable<Integer> {
    @Mixin
    CredentialsOption credentials = new CredentialsOption();

    @Option(
            names = "--timeout-seconds",
            paramLabel = "SECONDS",
            description = "How long an online backup waits for an unavailable shard.")
    int timeoutSeconds = 60;

    @Parameters(
            index = "0",
            paramLabel = "SOURCE",
            showDefaultValue = Visibility.NEVER,
            description =
                    "The admin URL of any running node. Or, with every node stopped, a data directory or a local cluster's state directory.")
    String source = "";

    @Parameters(
            index = "1",
            paramLabel = "ARCHIVE",
            showDefaultValue = Visibility.NEVER,
            description = "The ZIP file to create.")
    Path archive = Path.of("");

    @Override
    public Integer call() throws IOException {
        if (!source.contains("://")) {
            System.out.printf("Wrote the data of %d nodes to %s.%n", Backup.create(Path.of(source), archive), archive);
            return 0;
        }
        UsageException.requireRange("--timeout-seconds", timeoutSeconds, 1, (int) BackupCuts.RETENTION.toSeconds());
        WorldArchive.Manifest manifest =
                OnlineBackup.create(credentials.getCredentials(), source, archive, Duration.ofSeconds(timeoutSeconds));
        System.out.printf(
                "Wrote %d shards to %s. It holds everything that was acknowledged before %s.%n",
                manifest.shardIds().size(), archive, manifest.startTime());
        return 0;
    }
}
