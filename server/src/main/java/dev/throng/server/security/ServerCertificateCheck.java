package dev.throng.server.security;

import dev.throng.server.UsageException;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.DecoderException;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslHandler;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.security.cert.X509Certificate;
import java.time.Instant;

/** Tries a server's key and certificate in a handshake in memory, since a context accepts any pair. */
final class ServerCertificateCheck {
    private ServerCertificateCheck() {}

    /** Checks the dates in {@code file}, and that its key is its certificate's. {@code context} was built from it. */
    static void verifyIdentity(SslContext context, Path file, Instant now) throws IOException {
        X509Certificate certificate = PemFile.read(file).listChain().getFirst();
        Instant notAfter = certificate.getNotAfter().toInstant();
        Instant notBefore = certificate.getNotBefore().toInstant();
        if (now.isAfter(notAfter)) {
            throw new UsageException(
                    "--credentials: %s has expired: notAfter=%s, now=%s".formatted(file, notAfter, now));
        }
        if (now.isBefore(notBefore)) {
            throw new IOException(
                    "--credentials: %s is not yet valid: notBefore=%s, now=%s".formatted(file, notBefore, now));
        }
        // Only clients know whom they trust. The handshake's signature is verified all the same.
        SslContext client = SslContextBuilder.forClient()
                .sslProvider(SslProvider.JDK)
                .trustManager(InsecureTrustManagerFactory.INSTANCE)
                .endpointIdentificationAlgorithm(null)
                .build();
        runHandshake(context, client, file + " fails a TLS handshake; its private key must belong to its certificate");
    }

    /** Checks that {@code ca.pem} accepts {@code node.pem} on both sides of a connection. */
    static void verifyTrust(SslContext server, SslContext client, Credentials credentials) {
        runHandshake(
                server,
                client,
                "%s fails a mutual TLS handshake; it needs a chain to %s, and must allow serverAuth and clientAuth"
                        .formatted(credentials.getNodeFile(), credentials.getAuthorityFile()));
    }

    private static void runHandshake(SslContext serverContext, SslContext clientContext, String failureMessage) {
        SslHandler serverHandler = serverContext.newHandler(ByteBufAllocator.DEFAULT);
        SslHandler clientHandler = clientContext.newHandler(ByteBufAllocator.DEFAULT);
        var server = new EmbeddedChannel(serverHandler);
        var client = new EmbeddedChannel(clientHandler);
        try {
            while (!client.outboundMessages().isEmpty()) {
                transferRecords(client, server);
                transferRecords(server, client);
            }
            if (!serverHandler.handshakeFuture().isSuccess()) {
                throw new UsageException("--credentials: " + failureMessage);
            }
        } catch (DecoderException e) {
            Throwable cause = e;
            while (cause.getCause() != null) {
                cause = cause.getCause();
            }
            throw new UsageException("--credentials: %s: %s".formatted(failureMessage, cause.getMessage()));
        } finally {
            client.finishAndReleaseAll();
            server.finishAndReleaseAll();
        }
    }

    private static void transferRecords(EmbeddedChannel source, EmbeddedChannel target) {
        while (!source.outboundMessages().isEmpty()) {
            target.writeInbound(source.<Object>readOutbound());
        }
    }
}
