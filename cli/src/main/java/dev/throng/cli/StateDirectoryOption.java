package dev.throng.cli;

import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.server.UsageException;
import java.io.IOException;
import java.nio.file.Path;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The option that selects a local cluster. */
final class StateDirectoryOption {
    static final Path DEFAULT_DIRECTORY = Path.of(".throng", "cluster");

    @Option(
            names = "--state-directory",
            paramLabel = "DIRECTORY",
            description = "The local cluster's credentials, data and logs. Default: ${DEFAULT-VALUE}.",
            showDefaultValue = Visibility.NEVER)
    Path directory = DEFAULT_DIRECTORY;

    ClusterManifest readManifest() throws IOException {
        return ClusterManifest.find(directory)
                .orElseThrow(() ->
                        new UsageException("--state-directory=%s holds no cluster; start one with 'throng cluster up'"
                                .formatted(directory)));
    }
}
