package dev.throng.server.security;

import dev.throng.client.netty.internal.TlsProviders;
import dev.throng.server.UsageException;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.ReferenceCountedOpenSslContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.security.cert.X509Certificate;
import java.time.Instant;
import java.util.List;
import java.util.stream.Stream;
import javax.net.ssl.KeyManagerFactory;
import javax.net.ssl.SSLException;
import javax.net.ssl.TrustManagerFactory;

/**
 * The TLS configuration of a server. Peer and client sockets use BoringSSL where it loads and supports the keys, and the JDK otherwise.
 *
 * @param peerServer requires a certificate that {@code ca.pem} signed
 * @param peerClient verifies no host name: all nodes share one certificate, and the handshake names the target node
 */
public record TlsContexts(SslContext peerServer, SslContext peerClient, SslContext gateway, SslContext admin) {
    /** Each client connection keeps a native buffer of this size, by default 2 KiB. An alert fits, and a handshake passes in parts. */
    private static final int CONTROL_BUFFER_BYTES = 256;

    public static TlsContexts create(Credentials credentials) {
        PemFile node = PemFile.read(credentials.getNodeFile());
        PemFile gateway = PemFile.read(credentials.getGatewayFile());
        PemFile authorities = credentials.readAuthorities();
        KeyManagerFactory nodeKeys = node.createKeyManagers();
        TrustManagerFactory trust = authorities.createTrustManagers();
        // While certificates are replaced, only ca.pem shows which keys the peers may have.
        SslProvider peerProvider =
                selectProvider(Stream.concat(node.certificates().stream(), authorities.certificates().stream())
                        .toList());
        try {
            return new TlsContexts(
                    SslContextBuilder.forServer(nodeKeys)
                            .sslProvider(peerProvider)
                            .protocols("TLSv1.3")
                            .trustManager(trust)
                            .clientAuth(ClientAuth.REQUIRE)
                            .build(),
                    SslContextBuilder.forClient()
                            .sslProvider(peerProvider)
                            .protocols("TLSv1.3")
                            .keyManager(nodeKeys)
                            .trustManager(trust)
                            .endpointIdentificationAlgorithm(null)
                            .build(),
                    createGatewayContext(gateway),
                    SslContextBuilder.forServer(nodeKeys)
                            .sslProvider(SslProvider.JDK)
                            .build());
        } catch (SSLException | IllegalArgumentException e) {
            throw new UsageException(
                    "--credentials=%s is invalid: %s".formatted(credentials.directory(), e.getMessage()));
        }
    }

    /**
     * Checks {@code node.pem} and, if the server has clients, {@code gateway.pem}, by the handshakes that will use them.
     *
     * @throws UsageException if a handshake fails, or a certificate has expired
     * @throws IOException if a certificate is not yet valid, as it seems until a booted machine's clock has been set
     */
    public void verifyCertificates(Credentials credentials, boolean hasGateway, Instant now) throws IOException {
        ServerCertificateCheck.verifyIdentity(admin, credentials.getNodeFile(), now);
        ServerCertificateCheck.verifyTrust(peerServer, peerClient, credentials);
        if (hasGateway) {
            ServerCertificateCheck.verifyIdentity(gateway, credentials.getGatewayFile(), now);
        }
    }

    private static SslContext createGatewayContext(PemFile gateway) throws SSLException {
        SslContext context = SslContextBuilder.forServer(gateway.createKeyManagers())
                .sslProvider(selectProvider(gateway.certificates()))
                .protocols("TLSv1.3", "TLSv1.2")
                .build();
        if (context instanceof ReferenceCountedOpenSslContext nativeContext) {
            nativeContext.setBioNonApplicationBufferSize(CONTROL_BUFFER_BYTES);
        }
        return context;
    }

    private static SslProvider selectProvider(List<X509Certificate> certificates) {
        return TlsProviders.isNativeUsable(certificates) ? SslProvider.OPENSSL_REFCNT : SslProvider.JDK;
    }
}
