package dev.throng.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.crypto.factories.DefaultJWSSignerFactory;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.RSAKey;
import com.nimbusds.jose.jwk.gen.ECKeyGenerator;
import com.nimbusds.jose.jwk.gen.OctetSequenceKeyGenerator;
import com.nimbusds.jose.jwk.gen.RSAKeyGenerator;
import com.nimbusds.jwt.JWTClaimsSet;
import com.nimbusds.jwt.SignedJWT;
import com.sun.net.httpserver.HttpServer;
import dev.throng.gateway.token.JwtTokens;
import dev.throng.server.UsageException;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.Base64;
import java.util.Date;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenKeyLoaderTest {
    private static final Duration NEVER = Duration.ofDays(1);

    private final AtomicInteger requestCount = new AtomicInteger();
    private volatile String publishedJson = "";
    private Credentials credentials;
    private HttpServer issuer;
    private TokenKeyLoader loader;

    @BeforeEach
    void startIssuer(@TempDir Path directory) throws IOException {
        credentials = Credentials.generate(directory.resolve("credentials"), List.of());
        issuer = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        issuer.createContext("/", exchange -> {
            requestCount.incrementAndGet();
            try (exchange) {
                exchange.sendResponseHeaders(200, 0);
                exchange.getResponseBody().write(publishedJson.getBytes(StandardCharsets.UTF_8));
            }
        });
        issuer.start();
    }

    @AfterEach
    void stopIssuer() {
        issuer.stop(0);
        if (loader != null) {
            loader.close();
        }
    }

    @Test
    void fetchesNewKeyForItsFirstTokenAndDropsWithdrawnKey() throws JOSEException {
        JWK oldKey = new RSAKeyGenerator(2048).keyID("old").generate();
        JWK newKey = new ECKeyGenerator(Curve.P_256).keyID("new").generate();
        publishedJson = new JWKSet(oldKey).toString();
        startLoader(Duration.ZERO);
        assertThat(isAccepted(oldKey, JWSAlgorithm.RS256)).isTrue();
        assertThat(isAccepted(newKey, JWSAlgorithm.ES256)).isFalse();

        publishedJson = new JWKSet(List.of(oldKey, newKey)).toString();
        assertThat(isAccepted(newKey, JWSAlgorithm.ES256)).isTrue();
        assertThat(isAccepted(oldKey, JWSAlgorithm.RS256)).isTrue();

        publishedJson = new JWKSet(newKey).toString();
        loader.requestRefresh().join();
        assertThat(isAccepted(oldKey, JWSAlgorithm.RS256)).isFalse();
    }

    @Test
    void keepsKeysWhileIssuerFails() throws JOSEException {
        JWK key = new ECKeyGenerator(Curve.P_256).keyID("key").generate();
        publishedJson = new JWKSet(key).toString();
        startLoader(Duration.ZERO);
        for (String answer : List.of("<html>", "null", "{\"keys\":[]}", " ".repeat(300_000))) {
            publishedJson = answer;
            loader.requestRefresh().join();
            assertThat(isAccepted(key, JWSAlgorithm.ES256)).isTrue();
        }
        issuer.stop(0);
        loader.requestRefresh().join();
        assertThat(isAccepted(key, JWSAlgorithm.ES256)).isTrue();
    }

    @Test
    void refusesPublishedSecretsOtherUsesAndOtherAlgorithms() throws JOSEException {
        RSAKey key = new RSAKeyGenerator(2048).keyID("key").generate();
        JWK secret = new OctetSequenceKeyGenerator(256).keyID("secret").generate();
        JWK encryptionKey = new ECKeyGenerator(Curve.P_256).keyID("encryption").generate();
        JWK publishedEncryptionKey = new ECKey.Builder(encryptionKey.toECKey().toPublicJWK())
                .keyUse(KeyUse.ENCRYPTION)
                .build();
        publishedJson = new JWKSet(List.of(key.toPublicJWK(), secret, publishedEncryptionKey)).toString(false);
        startLoader(NEVER);

        assertThat(isAccepted(key, JWSAlgorithm.RS256)).isTrue();
        assertThat(isAccepted(key, JWSAlgorithm.PS256)).isFalse();
        assertThat(isAccepted(secret, JWSAlgorithm.HS256)).isFalse();
        assertThat(isAccepted(encryptionKey, JWSAlgorithm.ES256)).isFalse();
        JWK publicKeyAsSecret = new OctetSequenceKey.Builder(key.toPublicKey().getEncoded())
                .keyID("key")
                .build();
        assertThat(isAccepted(publicKeyAsSecret, JWSAlgorithm.HS256)).isFalse();
        assertThat(requestCount).hasValue(1);
    }

    @Test
    void replacesSecretWithOverlapAndWithoutRestart() throws IOException, JOSEException {
        JWK oldSecret = new OctetSequenceKey.Builder(credentials.readTokenKey()).build();
        OctetSequenceKey newSecret =
                new OctetSequenceKeyGenerator(256).keyID("new").generate();
        Path setFile = credentials.directory().resolve("token-keys.json");
        startLoader(NEVER);

        Files.writeString(setFile, new JWKSet(newSecret).toString(false));
        await().until(() -> isAccepted(newSecret, JWSAlgorithm.HS256));
        assertThat(isAccepted(oldSecret, JWSAlgorithm.HS256)).isTrue();

        Files.writeString(
                credentials.directory().resolve("token.key"),
                Base64.getEncoder().encodeToString(newSecret.toByteArray()));
        await().until(() -> !isAccepted(oldSecret, JWSAlgorithm.HS256));
        assertThat(isAccepted(newSecret, JWSAlgorithm.HS256)).isTrue();
    }

    @Test
    void refusesToStartWithUnusableKeyInFile() throws IOException, JOSEException {
        JWK shortSecret = new OctetSequenceKeyGenerator(128).keyID("short").generate();
        Files.writeString(credentials.directory().resolve("token-keys.json"), new JWKSet(shortSecret).toString(false));
        assertThatThrownBy(() -> startLoader(NEVER))
                .isInstanceOf(UsageException.class)
                .hasMessageContainingAll("token-keys.json", "kid=short");
    }

    private void startLoader(Duration minFetchInterval) {
        loader = new TokenKeyLoader(
                credentials,
                URI.create("http://127.0.0.1:%d/".formatted(issuer.getAddress().getPort())),
                new TokenKeyLoader.Intervals(Duration.ofMillis(20), NEVER, minFetchInterval));
        loader.requestRefresh().join();
    }

    private boolean isAccepted(JWK key, JWSAlgorithm algorithm) throws JOSEException {
        var token = new SignedJWT(
                new JWSHeader.Builder(algorithm).keyID(key.getKeyID()).build(),
                new JWTClaimsSet.Builder()
                        .subject("7")
                        .audience("throng")
                        .expirationTime(Date.from(Instant.now().plusSeconds(600)))
                        .build());
        token.sign(new DefaultJWSSignerFactory().createJWSSigner(key, algorithm));
        return new JwtTokens(loader, InstantSource.system())
                .verifyTokenAsync(token.serialize(), Runnable::run)
                .handle((identity, failure) -> failure == null && identity.avatarId() == 7)
                .join();
    }
}
