package dev.throng.server.registry;

import dev.throng.server.security.Credentials;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import javax.net.ssl.SSLContext;
import javax.net.ssl.X509TrustManager;
import org.apache.zookeeper.server.auth.X509AuthenticationProvider;
import org.jspecify.annotations.Nullable;

/** Gives ZooKeeper's client and server the parsed credentials, through classes that they instantiate by name. */
public final class ZooKeeperTls {
    private record Parsed(SSLContext context, X509TrustManager authorities) {}

    private static volatile @Nullable Parsed parsed;

    public static final class ContextSupplier implements Supplier<SSLContext> {
        @Override
        public SSLContext get() {
            return Objects.requireNonNull(parsed).context;
        }
    }

    /** The server validates a client's certificate again after the handshake. */
    public static final class AuthenticationProvider extends X509AuthenticationProvider {
        public AuthenticationProvider() {
            super(Objects.requireNonNull(parsed).authorities, null);
        }
    }

    private ZooKeeperTls() {}

    static void configure(Credentials credentials) {
        parsed = new Parsed(credentials.createMutualContext(), credentials.createTrustManager());
        for (String prefix : List.of("zookeeper.ssl.", "zookeeper.ssl.quorum.")) {
            System.setProperty(prefix + "context.supplier.class", ContextSupplier.class.getName());
            System.setProperty(prefix + "clientAuth", "need");
            // All nodes share one certificate, so its names identify no particular node.
            System.setProperty(prefix + "hostnameVerification", "false");
        }
        System.setProperty("zookeeper.authProvider.x509", AuthenticationProvider.class.getName());
        System.setProperty("zookeeper.client.secure", "true");
        System.setProperty("zookeeper.clientCnxnSocket", "org.apache.zookeeper.ClientCnxnSocketNetty");
        System.setProperty("zookeeper.serverCnxnFactory", "org.apache.zookeeper.server.NettyServerCnxnFactory");
    }
}
