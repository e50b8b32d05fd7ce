package dev.throng.server.security;

import dev.throng.server.UsageException;
import io.netty.util.NetUtil;
import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.security.SecureRandom;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.GeneralName;
import org.bouncycastle.asn1.x509.GeneralNames;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.asn1.x509.KeyUsage;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509v3CertificateBuilder;
import org.bouncycastle.cert.jcajce.JcaX509ExtensionUtils;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.openssl.jcajce.JcaPKCS8Generator;
import org.bouncycastle.operator.ContentSigner;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;

/** A private certificate authority and one node certificate, as PEM. The authority's key is discarded. */
record Certificates(String authorityPem, String nodePem) {
    private static final Duration VALIDITY = Duration.ofDays(3650);
    private static final Pattern DNS_NAME = Pattern.compile("(\\*\\.)?[A-Za-z0-9-]+(\\.[A-Za-z0-9-]+)*");

    static Certificates generate(List<String> hosts) throws IOException {
        GeneralName[] names = Stream.concat(Stream.of("localhost", "127.0.0.1", "::1"), hosts.stream())
                .distinct()
                .map(Certificates::parseHost)
                .toArray(GeneralName[]::new);
        try {
            KeyPairGenerator generator = KeyPairGenerator.getInstance("EC");
            generator.initialize(256);
            KeyPair authorityKeys = generator.generateKeyPair();
            KeyPair nodeKeys = generator.generateKeyPair();
            ContentSigner signer = new JcaContentSignerBuilder("SHA256withECDSA").build(authorityKeys.getPrivate());
            var extensions = new JcaX509ExtensionUtils();
            SubjectKeyIdentifier authorityKeyId = extensions.createSubjectKeyIdentifier(authorityKeys.getPublic());
            // OpenSSL tries only the first authority of a name, and ca.pem holds two while certificates are replaced.
            var issuer = new X500Name(
                    "CN=Throng cluster authority " + HexFormat.of().formatHex(authorityKeyId.getKeyIdentifier(), 0, 8));
            var authority = createBuilder(issuer, issuer, authorityKeys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(0))
                    .addExtension(Extension.keyUsage, true, new KeyUsage(KeyUsage.keyCertSign))
                    .addExtension(Extension.subjectKeyIdentifier, false, authorityKeyId)
                    .build(signer);
            var purposes = new KeyPurposeId[] {KeyPurposeId.id_kp_serverAuth, KeyPurposeId.id_kp_clientAuth};
            var node = createBuilder(issuer, new X500Name("CN=Throng node"), nodeKeys)
                    .addExtension(Extension.basicConstraints, true, new BasicConstraints(false))
                    .addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes))
                    .addExtension(Extension.subjectAlternativeName, false, new GeneralNames(names))
                    .addExtension(
                            Extension.authorityKeyIdentifier,
                            false,
                            new AuthorityKeyIdentifier(authorityKeyId.getKeyIdentifier()))
                    .build(signer);
            return new Certificates(
                    encodePem(authority),
                    encodePem(new JcaPKCS8Generator(nodeKeys.getPrivate(), null)) + encodePem(node));
        } catch (GeneralSecurityException | OperatorCreationException e) {
            throw new IllegalStateException("the JDK lacks ECDSA on P-256", e);
        }
    }

    private static GeneralName parseHost(String host) {
        if (NetUtil.isValidIpV4Address(host) || NetUtil.isValidIpV6Address(host)) {
            return new GeneralName(GeneralName.iPAddress, host);
        }
        if (!DNS_NAME.matcher(host).matches()) {
            throw new UsageException("--hosts=%s is neither a DNS name nor an IP address".formatted(host));
        }
        return new GeneralName(GeneralName.dNSName, host);
    }

    private static X509v3CertificateBuilder createBuilder(X500Name issuer, X500Name subject, KeyPair keys) {
        // Backdated for machines whose clocks are behind.
        Instant notBefore = Instant.now().minus(Duration.ofDays(1));
        return new JcaX509v3CertificateBuilder(
                issuer,
                new BigInteger(127, new SecureRandom()),
                Date.from(notBefore),
                Date.from(notBefore.plus(VALIDITY)),
                subject,
                keys.getPublic());
    }

    private static String encodePem(Object value) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }
}
