package dev.throng.cli;

import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.server.security.Credentials;
import java.nio.file.Path;
import picocli.CommandLine.Help.Visibility;
import picocli.CommandLine.Option;

/** The option that selects a cluster's credentials. */
final class CredentialsOption {
    static final Path DEFAULT_DIRECTORY = ClusterManifest.getCredentials(StateDirectoryOption.DEFAULT_DIRECTORY)
            .directory();

    @Option(
            names = "--credentials",
            paramLabel = "DIRECTORY",
            description = "The cluster's credentials. Default: the local cluster's, ${DEFAULT-VALUE}.",
            showDefaultValue = Visibility.NEVER)
    Path directory = DEFAULT_DIRECTORY;

    Credentials getCredentials() {
        return new Credentials(directory);
    }
}
