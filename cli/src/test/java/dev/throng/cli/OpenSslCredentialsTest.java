package dev.throng.cli;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.cluster.ClusterManifest;
import dev.throng.loadtest.cluster.ClusterOptions;
import dev.throng.loadtest.cluster.LocalCluster;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** {@code TlsContextsTest} has the other formats. BoringSSL cannot use this one, and ZooKeeper's own parser cannot read it. */
class OpenSslCredentialsTest {
    @TempDir
    Path directory;

    @Test
    void clusterWorksWithEd25519FilesFromWindowsEditor() throws Exception {
        runOpenSsl("req -x509 -newkey ed25519 -nodes -keyout ca.key -out ca.crt -subj /CN=authority");
        runOpenSsl("req -newkey ed25519 -nodes -keyout node.key -out node.csr -subj /CN=node");
        Files.writeString(directory.resolve("extensions"), "subjectAltName=IP:127.0.0.1\n");
        runOpenSsl(
                "x509 -req -in node.csr -CA ca.crt -CAkey ca.key -set_serial 2 -extfile extensions -text -out node.crt");
        Path stateDirectory = directory.resolve("cluster");
        Credentials credentials = Credentials.generate(
                ClusterManifest.getCredentials(stateDirectory).directory(), List.of());
        Files.writeString(credentials.getAuthorityFile(), readAsWindowsText("ca.crt"));
        Files.writeString(credentials.getNodeFile(), readAsWindowsText("node.crt") + readAsWindowsText("node.key"));

        try (LocalCluster cluster = LocalCluster.start(
                        new ClusterOptions(stateDirectory, 5, 100, null, true, null, 0, false, null));
                var players = new TestPlayers(cluster)) {
            assertThat(players.logInAtSavedPosition(7).getState().avatarId()).isEqualTo(7);
            assertThat(cluster.getAdminClient()
                            .fetchClusterStatus(cluster.getAdminAddress(1))
                            .nodes())
                    .hasSize(5);
        }
    }

    private String readAsWindowsText(String name) throws IOException {
        return "\uFEFF" + Files.readString(directory.resolve(name)).replace("\n", "\r\n");
    }

    private void runOpenSsl(String arguments) throws IOException, InterruptedException {
        Process process = new ProcessBuilder(Pattern.compile(" ").split("openssl " + arguments))
                .directory(directory.toFile())
                .redirectErrorStream(true)
                .start();
        String output = process.inputReader().readAllAsString();
        assertThat(process.waitFor()).as(output).isZero();
    }
}
