package dev.throng.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.server.UsageException;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.Base64;
import java.util.List;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class TlsContextsTest {
    @TempDir
    Path directory;

    @Test
    void acceptsCertificateOnlyWithinItsValidity() throws IOException {
        Credentials credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        TlsContexts tls = TlsContexts.create(credentials);
        Instant now = Instant.now();

        tls.verifyCertificates(credentials, true, now);
        assertThatThrownBy(() -> tls.verifyCertificates(credentials, true, now.plus(Duration.ofDays(3651))))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("node.pem has expired");
        assertThatThrownBy(() -> tls.verifyCertificates(credentials, true, now.minus(Duration.ofDays(2))))
                .isInstanceOf(IOException.class)
                .hasMessageContaining("node.pem is not yet valid");
    }

    @ParameterizedTest
    @CsvSource({"RSA, PKCS1", "RSA, PKCS8", "P-256, SEC1", "P-384, PKCS8", "P-521, SEC1", "Ed25519, PKCS8"})
    void acceptsKeyFormatsAndLayoutsOfCommonTools(String keyType, String keyFormat) throws Exception {
        TestCertificates files = TestCertificates.generate(keyType);
        String key = files.encodeKey(keyFormat);
        List<String> layouts = List.of(
                key + files.leaf() + files.intermediate(),
                files.root() + files.intermediate() + files.leaf() + key,
                "\uFEFF" + (files.leaf() + "\uFEFF" + files.intermediate() + key).replace("\n", "\r\n"),
                "Bag Attributes\n    friendlyName: n\u00f6de\n" + key + "subject=CN = leaf\n"
                        + files.leaf().strip() + files.intermediate());
        Credentials credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        Files.writeString(credentials.getAuthorityFile(), "\uFEFFThe root\r\n" + files.root());
        for (String layout : layouts) {
            Files.writeString(credentials.getNodeFile(), layout);
            assertThatCode(() -> verifyCredentials(credentials)).as(layout).doesNotThrowAnyException();
        }
    }

    @Test
    void refusesCertificateThatPeersWouldRefuse() throws Exception {
        Credentials credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        TestCertificates files = TestCertificates.generate("P-256", KeyPurposeId.id_kp_serverAuth);
        String identity = files.encodeKey("PKCS8") + files.leaf();
        Files.writeString(credentials.getAuthorityFile(), files.root());

        Files.writeString(credentials.getNodeFile(), identity);
        assertThatThrownBy(() -> verifyCredentials(credentials))
                .isInstanceOf(UsageException.class)
                .hasMessageContainingAll("node.pem fails a mutual TLS handshake", "certification path");
        Files.writeString(credentials.getNodeFile(), identity + files.intermediate());
        assertThatThrownBy(() -> verifyCredentials(credentials))
                .isInstanceOf(UsageException.class)
                .hasMessageContainingAll("node.pem fails a mutual TLS handshake", "client authentication");
    }

    @Test
    void namesFileWithoutKeyOrCertificate() throws Exception {
        Credentials credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        TestCertificates files = TestCertificates.generate("P-256");
        Files.writeString(credentials.getNodeFile(), files.leaf());
        assertThatThrownBy(() -> verifyCredentials(credentials))
                .hasMessageContainingAll("node.pem", "privateKeyCount=0");
        Files.writeString(credentials.getNodeFile(), files.encodeKey("SEC1"));
        assertThatThrownBy(() -> verifyCredentials(credentials)).hasMessageContainingAll("node.pem", "CERTIFICATE");
    }

    @Test
    void readsSecretsWithByteOrderMarkAndWrappedLines() throws IOException {
        Credentials credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        String adminToken = credentials.readAdminToken();
        Path tokenFile = credentials.directory().resolve("admin.token");
        Files.writeString(tokenFile, "\uFEFF" + adminToken + "\r\n");
        Files.writeString(
                credentials.directory().resolve("token.key"),
                "\uFEFF" + Base64.getMimeEncoder().encodeToString(new byte[64]));
        assertThat(credentials.readAdminToken()).isEqualTo(adminToken);
        assertThat(credentials.readTokenKey()).hasSize(64);

        Files.writeString(tokenFile, adminToken + "\n" + adminToken);
        assertThatThrownBy(credentials::readAdminToken).hasMessageContaining("must be one line");
    }

    private static void verifyCredentials(Credentials credentials) throws IOException {
        TlsContexts.create(credentials).verifyCertificates(credentials, true, Instant.now());
    }

    @Test
    void refusesOtherKeyOnlyInFileThatTheServerUses() throws IOException {
        Credentials credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        String first = Certificates.generate(List.of()).nodePem();
        String second = Certificates.generate(List.of()).nodePem();
        String marker = "-----BEGIN CERTIFICATE";
        String mismatched = first.substring(0, first.indexOf(marker)) + second.substring(second.indexOf(marker));

        Files.writeString(credentials.directory().resolve("gateway.pem"), mismatched);
        TlsContexts.create(credentials).verifyCertificates(credentials, false, Instant.now());
        assertThatThrownBy(() -> TlsContexts.create(credentials).verifyCertificates(credentials, true, Instant.now()))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("gateway.pem fails a TLS handshake");

        Files.writeString(credentials.getNodeFile(), mismatched);
        assertThatThrownBy(() -> TlsContexts.create(credentials).verifyCertificates(credentials, false, Instant.now()))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("node.pem fails a TLS handshake");
    }
}
