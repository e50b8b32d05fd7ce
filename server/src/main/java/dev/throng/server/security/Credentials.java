package dev.throng.server.security;

import dev.throng.gateway.token.TokenKeys;
import dev.throng.server.DurableFiles;
import dev.throng.server.TextFiles;
import dev.throng.server.UsageException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.text.ParseException;
import java.util.Base64;
import java.util.HexFormat;
import java.util.List;
import javax.net.ssl.KeyManager;
import javax.net.ssl.SSLContext;
import javax.net.ssl.TrustManager;
import javax.net.ssl.X509TrustManager;
import org.jspecify.annotations.Nullable;

/**
 * A credentials directory. Every node of a cluster has a copy of the same one.
 *
 * <ul>
 *   <li>{@code ca.pem}: the certificates that nodes and tools trust.
 *   <li>{@code node.pem}: the key and certificate chain for peers, ZooKeeper and the admin API.
 *   <li>{@code gateway.pem}, optional: the key and chain that clients see instead.
 *   <li>{@code token.key}: the Base64 secret that signs login tokens.
 *   <li>{@code token-keys.json}, optional: a JWKS of further keys that verify login tokens.
 *   <li>{@code admin.token}: the bearer token of the admin API.
 *   <li>{@code rules.token}, optional: the bearer token for deploying a rules jar.
 * </ul>
 */
public record Credentials(Path directory) {
    private static final String AUTHORITY_FILE = "ca.pem";
    private static final String NODE_FILE = "node.pem";
    private static final String GATEWAY_FILE = "gateway.pem";
    private static final String TOKEN_KEY_FILE = "token.key";
    private static final String FURTHER_TOKEN_KEYS_FILE = "token-keys.json";
    private static final String ADMIN_TOKEN_FILE = "admin.token";
    private static final String RULES_TOKEN_FILE = "rules.token";
    private static final int SECRET_BYTES = 32;

    /** Creates {@code directory}, readable by its owner alone. The certificate names loopback and {@code hosts}. */
    public static Credentials generate(Path directory, List<String> hosts) throws IOException {
        if (Files.exists(directory)) {
            throw new UsageException(
                    "directory=%s already exists; credentials are never overwritten".formatted(directory));
        }
        Certificates certificates = Certificates.generate(hosts);
        Path parent = DurableFiles.createDirectories(DurableFiles.getParent(directory));
        Path staging = Files.createTempDirectory(parent, ".credentials");
        writePrivateFile(staging.resolve(AUTHORITY_FILE), certificates.authorityPem());
        writePrivateFile(staging.resolve(NODE_FILE), certificates.nodePem());
        writePrivateFile(staging.resolve(TOKEN_KEY_FILE), Base64.getEncoder().encodeToString(generateSecret()) + "\n");
        writePrivateFile(staging.resolve(ADMIN_TOKEN_FILE), HexFormat.of().formatHex(generateSecret()) + "\n");
        writePrivateFile(staging.resolve(RULES_TOKEN_FILE), HexFormat.of().formatHex(generateSecret()) + "\n");
        DurableFiles.move(staging, directory);
        return new Credentials(directory);
    }

    /** Returns the key that signs login tokens. */
    public byte[] readTokenKey() {
        byte[] key;
        try {
            // OpenSSL and coreutils wrap long lines.
            key = Base64.getDecoder().decode(readSecret(TOKEN_KEY_FILE).replaceAll("\\s", ""));
        } catch (IllegalArgumentException e) {
            throw new UsageException("--credentials: %s is not Base64".formatted(directory.resolve(TOKEN_KEY_FILE)));
        }
        UsageException.requireRange("--credentials: byte count of " + TOKEN_KEY_FILE, key.length, SECRET_BYTES, 1024);
        return key;
    }

    List<TokenKeys.Key> readFurtherTokenKeys() {
        Path file = directory.resolve(FURTHER_TOKEN_KEYS_FILE);
        try {
            return Files.notExists(file) ? List.of() : TokenKeys.parsePrivateSet(readSecret(FURTHER_TOKEN_KEYS_FILE));
        } catch (ParseException e) {
            throw new UsageException("--credentials: %s is invalid: %s".formatted(file, e.getMessage()));
        }
    }

    public String readAdminToken() {
        return readBearerToken(ADMIN_TOKEN_FILE);
    }

    /** A jar is code that every node runs, so the admin token, which Prometheus and browsers hold, does not suffice to deploy one. */
    public String readRulesToken() {
        return readBearerToken(RULES_TOKEN_FILE);
    }

    private String readBearerToken(String name) {
        String token = readSecret(name);
        UsageException.requireRange("--credentials: length of " + name, token.length(), SECRET_BYTES, 1024);
        if (!token.matches("\\p{Graph}+")) {
            throw new UsageException(
                    "--credentials: %s must be one line of ASCII without spaces, since it is sent in an HTTP header"
                            .formatted(directory.resolve(name)));
        }
        return token;
    }

    public Path getAuthorityFile() {
        return requireFile(AUTHORITY_FILE);
    }

    public Path getNodeFile() {
        return requireFile(NODE_FILE);
    }

    public Path getGatewayFile() {
        return Files.exists(directory.resolve(GATEWAY_FILE)) ? requireFile(GATEWAY_FILE) : getNodeFile();
    }

    /** Returns a JDK context that trusts only {@code ca.pem} and presents no certificate. */
    public SSLContext createTrustingContext() {
        return createContext(null, createTrustManager());
    }

    /** As {@link #createTrustingContext}, for a server that calls others. It verifies no host name, since all share one certificate. */
    public SSLContext createAnyHostContext() {
        return createContext(null, new AnyHostTrustManager(createTrustManager()));
    }

    /** Returns a JDK context that also presents {@code node.pem}. */
    public SSLContext createMutualContext() {
        return createContext(PemFile.read(getNodeFile()).createKeyManagers().getKeyManagers(), createTrustManager());
    }

    public X509TrustManager createTrustManager() {
        return (X509TrustManager) readAuthorities().createTrustManagers().getTrustManagers()[0];
    }

    PemFile readAuthorities() {
        return PemFile.read(getAuthorityFile());
    }

    private static SSLContext createContext(KeyManager @Nullable [] keyManagers, TrustManager trustManager) {
        try {
            SSLContext context = SSLContext.getInstance("TLS");
            context.init(keyManagers, new TrustManager[] {trustManager}, null);
            return context;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks TLS", e);
        }
    }

    private String readSecret(String name) {
        try {
            return TextFiles.readText(requireFile(name)).strip();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    private Path requireFile(String name) {
        Path file = directory.resolve(name).toAbsolutePath();
        if (!Files.isReadable(file)) {
            throw new UsageException("--credentials: %s is missing or unreadable".formatted(file));
        }
        return file;
    }

    private static byte[] generateSecret() {
        var secret = new byte[SECRET_BYTES];
        new SecureRandom().nextBytes(secret);
        return secret;
    }

    private static void writePrivateFile(Path file, String text) throws IOException {
        Files.createFile(file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
        Files.writeString(file, text, StandardOpenOption.SYNC);
    }
}
