package dev.throng.server.security;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.StringReader;
import java.util.List;
import org.bouncycastle.asn1.x509.AuthorityKeyIdentifier;
import org.bouncycastle.asn1.x509.SubjectKeyIdentifier;
import org.bouncycastle.cert.X509CertificateHolder;
import org.bouncycastle.openssl.PEMParser;
import org.junit.jupiter.api.Test;

/** Checks what OpenSSL needs, and the JDK does not, to select the issuer from a {@code ca.pem} with two authorities. */
class CertificatesTest {
    @Test
    void nodeCertificateIdentifiesItsAuthorityByUniqueNameAndKey() throws IOException {
        Certificates certificates = Certificates.generate(List.of());
        X509CertificateHolder authority = parseCertificate(certificates.authorityPem());
        X509CertificateHolder node = parseCertificate(certificates.nodePem());
        X509CertificateHolder otherAuthority =
                parseCertificate(Certificates.generate(List.of()).authorityPem());

        assertThat(node.getIssuer()).isEqualTo(authority.getSubject()).isNotEqualTo(otherAuthority.getSubject());
        assertThat(AuthorityKeyIdentifier.fromExtensions(node.getExtensions()))
                .isEqualTo(new AuthorityKeyIdentifier(SubjectKeyIdentifier.fromExtensions(authority.getExtensions())
                        .getKeyIdentifier()));
    }

    private static X509CertificateHolder parseCertificate(String pem) throws IOException {
        try (var parser = new PEMParser(new StringReader(pem.substring(pem.indexOf("-----BEGIN CERTIFICATE"))))) {
            return (X509CertificateHolder) parser.readObject();
        }
    }
}
