package dev.throng.client.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Position;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.util.ArrayList;
import java.util.Base64;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class NettyClientGroupTest {
    private static final String PASSWORD = "password";

    private static Path certificateFile;
    private static SslContext serverContext;

    /** Creates a self-signed certificate that is valid for 127.0.0.1 only. */
    @BeforeAll
    static void createCertificate(@TempDir Path directory) throws Exception {
        Path storeFile = directory.resolve("gateway.p12");
        List<String> command = new ArrayList<>();
        command.add(Path.of(System.getProperty("java.home"), "bin", "keytool").toString());
        Collections.addAll(command, "-genkeypair", "-alias", "gateway", "-keyalg", "EC", "-dname", "CN=gateway");
        Collections.addAll(
                command, "-ext", "SAN=ip:127.0.0.1", "-storepass", PASSWORD, "-keystore", storeFile.toString());
        assertThat(new ProcessBuilder(command).start().waitFor()).isZero();
        KeyStore store = KeyStore.getInstance(storeFile.toFile(), PASSWORD.toCharArray());
        var certificate = (X509Certificate) store.getCertificate("gateway");
        serverContext = SslContextBuilder.forServer(
                        (PrivateKey) store.getKey("gateway", PASSWORD.toCharArray()), certificate)
                .build();
        certificateFile = Files.writeString(
                directory.resolve("gateway.pem"),
                "-----BEGIN CERTIFICATE-----\n" + Base64.getMimeEncoder().encodeToString(certificate.getEncoded())
                        + "\n-----END CERTIFICATE-----\n");
    }

    @Test
    void logsInOverPlainWebSocketAndReportsTheCloseCode() {
        try (var gateway = new ScriptedGateway(null);
                var group = new NettyClientGroup(1, null)) {
            assertThat(runSession(group, "ws://127.0.0.1:" + gateway.getPort())).isEqualTo("FENCED heading=42");
        }
    }

    @Test
    void logsInOverTlsWithTheTrustedCertificate() {
        try (var gateway = new ScriptedGateway(serverContext);
                var group = new NettyClientGroup(1, certificateFile)) {
            assertThat(runSession(group, "wss://127.0.0.1:" + gateway.getPort() + "/"))
                    .isEqualTo("FENCED heading=42");
        }
    }

    @Test
    void refusesAnUntrustedCertificateAndAnotherHostName() {
        try (var gateway = new ScriptedGateway(serverContext);
                var untrusting = new NettyClientGroup(1, null);
                var trusting = new NettyClientGroup(1, certificateFile)) {
            assertThat(runSession(untrusting, "wss://127.0.0.1:" + gateway.getPort()))
                    .contains("SSLHandshakeException");
            assertThat(runSession(trusting, "wss://localhost:" + gateway.getPort()))
                    .contains("SSLHandshakeException");
        }
    }

    @Test
    void loginNamesAnAddressWithAnotherScheme() {
        try (var group = new NettyClientGroup(1, null)) {
            assertThatThrownBy(() -> runSession(group, "http://127.0.0.1:1"))
                    .hasMessageContaining("address=http://127.0.0.1:1");
        }
    }

    private static String runSession(NettyClientGroup group, String address) {
        var outcome = new CompletableFuture<String>();
        ClientLoop loop = group.getLoops().getFirst();
        var listener = new ClientListener() {
            ThrongClient client;

            @Override
            public void onLoggedIn(AvatarState state) {
                client.sendInput(new Input(0, 0, 0, 42, null));
            }

            @Override
            public void onConnectionFailure(String failedAddress, String detail) {
                outcome.complete(detail);
            }

            @Override
            public void onClosed(CloseReason reason, String detail) {
                outcome.complete(reason + " " + detail);
            }
        };
        loop.schedule(loop.nanoTime(), () -> {
            try {
                listener.client =
                        loop.login(new LoginOptions(List.of(address), () -> "token", new Position(1, 2, 3)), listener);
            } catch (IllegalArgumentException e) {
                outcome.completeExceptionally(e);
            }
        });
        return outcome.orTimeout(30, TimeUnit.SECONDS).join();
    }
}
