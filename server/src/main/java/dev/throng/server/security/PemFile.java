package dev.throng.server.security;

import dev.throng.server.TextFiles;
import dev.throng.server.UsageException;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.StringReader;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.KeyStore;
import java.security.PrivateKey;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.security.spec.PKCS8EncodedKeySpec;
import java.util.ArrayList;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.TrustManagerFactory;
import org.bouncycastle.openssl.PEMKeyPair;
import org.bouncycastle.openssl.PEMParser;
import org.jspecify.annotations.Nullable;

/**
 * The certificates and keys of a PEM file, in any order and among other text. Every TLS context is built from this one parser,
 * since those of Netty, ZooKeeper and the JDK accept different formats.
 */
record PemFile(Path path, List<X509Certificate> certificates, List<PKCS8EncodedKeySpec> keys) {
    private static final Pattern BLOCK =
            Pattern.compile("-----BEGIN ([A-Z0-9 ]+)-----(.*?)-----END \\1-----", Pattern.DOTALL);
    private static final char[] NO_PASSWORD = {};

    /** Reads PKCS #1, SEC 1 and PKCS #8 keys. Throws {@link UsageException} if the file is invalid or has no certificate. */
    static PemFile read(Path path) {
        List<X509Certificate> certificates = new ArrayList<>();
        List<PKCS8EncodedKeySpec> keys = new ArrayList<>();
        try {
            for (MatchResult block :
                    BLOCK.matcher(TextFiles.readText(path)).results().toList()) {
                String type = block.group(1);
                if (type.equals("ENCRYPTED PRIVATE KEY") || block.group(2).contains("Proc-Type:")) {
                    throw new IOException("its private key is encrypted; decrypt it with 'openssl pkey'");
                }
                byte[] content = Base64.getMimeDecoder().decode(block.group(2));
                switch (type) {
                    case "CERTIFICATE" ->
                        certificates.add((X509Certificate) CertificateFactory.getInstance("X.509")
                                .generateCertificate(new ByteArrayInputStream(content)));
                    case "PRIVATE KEY" -> keys.add(new PKCS8EncodedKeySpec(content));
                    case "RSA PRIVATE KEY", "EC PRIVATE KEY" -> keys.add(convertToPkcs8(block.group()));
                    default -> {}
                }
            }
        } catch (IOException | GeneralSecurityException | IllegalArgumentException | IllegalStateException e) {
            throw createError(path, e.getMessage());
        }
        if (certificates.isEmpty()) {
            throw createError(path, "it has no PEM block of the type CERTIFICATE");
        }
        return new PemFile(path, certificates.stream().distinct().toList(), List.copyOf(keys));
    }

    /** Returns the first certificate that has issued no other, followed by its issuers. */
    List<X509Certificate> listChain() {
        List<X509Certificate> chain = new ArrayList<>();
        Optional<X509Certificate> next = findCertificate(certificate -> certificates.stream()
                        .noneMatch(other -> !other.equals(certificate) && isIssuer(certificate, other)))
                .or(() -> Optional.of(certificates.getFirst()));
        while (next.isPresent()) {
            chain.add(next.get());
            next = findCertificate(
                    certificate -> !chain.contains(certificate) && isIssuer(certificate, chain.getLast()));
        }
        return chain;
    }

    KeyManagerFactory createKeyManagers() {
        if (keys.size() != 1) {
            throw createError(path, "it has privateKeyCount=%d; expected 1".formatted(keys.size()));
        }
        List<X509Certificate> chain = listChain();
        try {
            PrivateKey key = KeyFactory.getInstance(
                            chain.getFirst().getPublicKey().getAlgorithm())
                    .generatePrivate(keys.getFirst());
            KeyStore store = createStore();
            store.setKeyEntry("key", key, NO_PASSWORD, chain.toArray(X509Certificate[]::new));
            var factory = KeyManagerFactory.getInstance("SunX509");
            factory.init(store, NO_PASSWORD);
            return factory;
        } catch (IOException | GeneralSecurityException e) {
            throw createError(path, "its private key must belong to its certificate: " + e.getMessage());
        }
    }

    TrustManagerFactory createTrustManagers() {
        try {
            KeyStore store = createStore();
            for (X509Certificate certificate : certificates) {
                store.setCertificateEntry("authority-" + store.size(), certificate);
            }
            var factory = TrustManagerFactory.getInstance(TrustManagerFactory.getDefaultAlgorithm());
            factory.init(store);
            return factory;
        } catch (IOException | GeneralSecurityException e) {
            throw createError(path, e.getMessage());
        }
    }

    /** Only these formats load Bouncy Castle, whose signed jars are slow to verify. */
    private static PKCS8EncodedKeySpec convertToPkcs8(String block) throws IOException {
        var pair = (PEMKeyPair) new PEMParser(new StringReader(block)).readObject();
        return new PKCS8EncodedKeySpec(pair.getPrivateKeyInfo().getEncoded());
    }

    private Optional<X509Certificate> findCertificate(Predicate<X509Certificate> filter) {
        return certificates.stream().filter(filter).findFirst();
    }

    private static boolean isIssuer(X509Certificate issuer, X509Certificate subject) {
        return issuer.getSubjectX500Principal().equals(subject.getIssuerX500Principal());
    }

    /** The store stays in memory. PKCS #12 would spend 10,000 hash iterations on each access to the key. */
    private static KeyStore createStore() throws IOException, GeneralSecurityException {
        KeyStore store = KeyStore.getInstance("JKS");
        store.load(null, null);
        return store;
    }

    private static UsageException createError(Path path, @Nullable String reason) {
        return new UsageException("--credentials: %s is invalid: %s".formatted(path, reason));
    }
}
