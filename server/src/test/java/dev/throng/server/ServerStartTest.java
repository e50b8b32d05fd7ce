package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** The exit status of a process that ends before it has started. */
@Timeout(value = 120, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class ServerStartTest {
    @TempDir
    Path directory;

    private Credentials credentials;
    private Process process;

    @BeforeEach
    void generateCredentials() throws IOException {
        credentials = Credentials.generate(directory.resolve("credentials"), List.of());
    }

    @AfterEach
    void killProcess() {
        process.destroyForcibly();
    }

    @Test
    void exitsWithStatus1IfHostDoesNotResolve() throws Exception {
        startGateway("--host=gateway.throng.test");
        assertExit(1, "--host does not resolve");
    }

    @Test
    void exitsWithStatus1IfPortIsInUse() throws Exception {
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            // A gateway binds the second peer port.
            startGateway("--peer-port=" + (socket.getLocalPort() - 1));
            assertExit(1, "--peer-port: cannot bind");
        }
    }

    @Test
    void exitsWithStatus2IfGatewayKeyIsNotTheCertificates() throws Exception {
        String own = Files.readString(credentials.getNodeFile());
        String other = Files.readString(
                Credentials.generate(directory.resolve("other"), List.of()).getNodeFile());
        String marker = "-----BEGIN CERTIFICATE";
        Files.writeString(
                credentials.directory().resolve("gateway.pem"),
                other.substring(0, other.indexOf(marker)) + own.substring(own.indexOf(marker)));
        try (var socket = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            // The port ends a process that accepts the file.
            startGateway("--tls --peer-port=" + (socket.getLocalPort() - 1));
            assertExit(2, "gateway.pem fails a TLS handshake");
        }
    }

    @Test
    void exitsWithStatus0OnSigterm() throws Exception {
        Path pipe = credentials.directory().resolve("token.key");
        Files.delete(pipe);
        assertThat(new ProcessBuilder("mkfifo", pipe.toString()).start().waitFor())
                .isZero();
        startGateway("--host=127.0.0.1");
        // Opening the pipe returns once the process has begun to read its credentials.
        try (var _ = Files.newOutputStream(pipe)) {
            process.destroy();
            assertThat(process.waitFor()).isZero();
        }
    }

    private void startGateway(String options) throws IOException {
        Path hosts = Files.writeString(directory.resolve("hosts"), "127.0.0.1 localhost\n");
        Stream<String> command = Stream.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:TieredStopAtLevel=1",
                "-Djdk.net.hosts.file=" + hosts,
                "--add-opens=java.base/jdk.internal.misc=ALL-UNNAMED",
                "-cp",
                System.getProperty("java.class.path"),
                GatewayCommand.class.getName(),
                "--node-id=9",
                "--failure-domain=a",
                "--zookeeper=127.0.0.1:" + FreePorts.reserveBlocks(1),
                "--credentials=" + credentials.directory());
        process = new ProcessBuilder(Stream.concat(command, Pattern.compile(" ").splitAsStream(options))
                        .toList())
                .redirectErrorStream(true)
                .redirectOutput(directory.resolve("output").toFile())
                .start();
    }

    private void assertExit(int expectedStatus, String expectedText) throws Exception {
        int status = process.waitFor();
        assertThat(directory.resolve("output")).content().contains(expectedText);
        assertThat(status).isEqualTo(expectedStatus);
    }
}
