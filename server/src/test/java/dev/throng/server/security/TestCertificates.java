package dev.throng.server.security;

import java.io.IOException;
import java.io.StringWriter;
import java.math.BigInteger;
import java.security.GeneralSecurityException;
import java.security.KeyPair;
import java.security.KeyPairGenerator;
import java.time.Duration;
import java.time.Instant;
import java.util.Date;
import org.bouncycastle.asn1.pkcs.PrivateKeyInfo;
import org.bouncycastle.asn1.sec.ECPrivateKey;
import org.bouncycastle.asn1.x500.X500Name;
import org.bouncycastle.asn1.x509.BasicConstraints;
import org.bouncycastle.asn1.x509.ExtendedKeyUsage;
import org.bouncycastle.asn1.x509.Extension;
import org.bouncycastle.asn1.x509.KeyPurposeId;
import org.bouncycastle.cert.jcajce.JcaX509v3CertificateBuilder;
import org.bouncycastle.openssl.jcajce.JcaPEMWriter;
import org.bouncycastle.operator.OperatorCreationException;
import org.bouncycastle.operator.jcajce.JcaContentSignerBuilder;
import org.bouncycastle.util.io.pem.PemObject;

/** An authority, an intermediate one and a node's certificate, as PEM. The certificate names no host. */
public record TestCertificates(String root, String intermediate, String leaf, KeyPair leafKeys) {
    /** {@code keyType} is {@code RSA}, {@code Ed25519} or a curve such as {@code P-256}. */
    public static TestCertificates generate(String keyType, KeyPurposeId... purposes) throws Exception {
        KeyPair rootKeys = generateKeys(keyType);
        KeyPair intermediateKeys = generateKeys(keyType);
        KeyPair leafKeys = generateKeys(keyType);
        return new TestCertificates(
                signCertificate("root", rootKeys, "root", rootKeys),
                signCertificate("root", rootKeys, "intermediate", intermediateKeys),
                signCertificate("intermediate", intermediateKeys, "leaf", leafKeys, purposes),
                leafKeys);
    }

    /** {@code format} is {@code PKCS1}, {@code SEC1} or {@code PKCS8}. */
    public String encodeKey(String format) throws IOException {
        PrivateKeyInfo key = PrivateKeyInfo.getInstance(leafKeys.getPrivate().getEncoded());
        return switch (format) {
            case "PKCS1" ->
                encodePem(new PemObject(
                        "RSA PRIVATE KEY",
                        key.parsePrivateKey().toASN1Primitive().getEncoded()));
            case "SEC1" -> {
                var curve = key.getPrivateKeyAlgorithm().getParameters();
                var privateKey = (java.security.interfaces.ECPrivateKey) leafKeys.getPrivate();
                var encoded = new ECPrivateKey(privateKey.getParams().getOrder().bitLength(), privateKey.getS(), curve);
                yield encodePem(new PemObject(
                                "EC PARAMETERS", curve.toASN1Primitive().getEncoded()))
                        + encodePem(new PemObject("EC PRIVATE KEY", encoded.getEncoded()));
            }
            default -> encodePem(new PemObject("PRIVATE KEY", key.getEncoded()));
        };
    }

    private static KeyPair generateKeys(String keyType) throws GeneralSecurityException {
        boolean curve = keyType.startsWith("P-");
        KeyPairGenerator generator = KeyPairGenerator.getInstance(curve ? "EC" : keyType);
        if (!keyType.equals("Ed25519")) {
            generator.initialize(curve ? Integer.parseInt(keyType.substring(2)) : 2048);
        }
        return generator.generateKeyPair();
    }

    private static String signCertificate(
            String issuer, KeyPair issuerKeys, String subject, KeyPair keys, KeyPurposeId... purposes)
            throws IOException, OperatorCreationException {
        var builder = new JcaX509v3CertificateBuilder(
                        new X500Name("CN=" + issuer),
                        BigInteger.valueOf(subject.length()),
                        Date.from(Instant.now().minus(Duration.ofDays(1))),
                        Date.from(Instant.now().plus(Duration.ofDays(1))),
                        new X500Name("CN=" + subject),
                        keys.getPublic())
                .addExtension(Extension.basicConstraints, true, new BasicConstraints(!subject.equals("leaf")));
        if (purposes.length > 0) {
            builder.addExtension(Extension.extendedKeyUsage, false, new ExtendedKeyUsage(purposes));
        }
        String algorithm = switch (issuerKeys.getPublic().getAlgorithm()) {
            case "RSA" -> "SHA256withRSA";
            case "EC" -> "SHA256withECDSA";
            default -> "Ed25519";
        };
        return encodePem(builder.build(new JcaContentSignerBuilder(algorithm).build(issuerKeys.getPrivate())));
    }

    private static String encodePem(Object value) throws IOException {
        var text = new StringWriter();
        try (var writer = new JcaPEMWriter(text)) {
            writer.writeObject(value);
        }
        return text.toString();
    }
}
