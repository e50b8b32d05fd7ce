package dev.throng.client.netty.internal;

import io.netty.handler.ssl.OpenSsl;
import java.security.PublicKey;
import java.security.cert.Certificate;
import java.security.interfaces.ECPublicKey;
import java.util.Collection;
import java.util.Set;

/** Chooses between BoringSSL and the JDK's TLS. */
public final class TlsProviders {
    private static final Set<Integer> NATIVE_CURVE_BITS = Set.of(256, 384);

    private TlsProviders() {}

    /** Returns whether BoringSSL is loaded and handshakes with the keys of {@code certificates}. It does not with Ed25519 or P-521. */
    public static boolean isNativeUsable(Collection<? extends Certificate> certificates) {
        return OpenSsl.isAvailable()
                && certificates.stream().map(Certificate::getPublicKey).allMatch(TlsProviders::isNativeKey);
    }

    private static boolean isNativeKey(PublicKey key) {
        return key instanceof ECPublicKey curveKey
                ? NATIVE_CURVE_BITS.contains(curveKey.getParams().getOrder().bitLength())
                : key.getAlgorithm().equals("RSA");
    }
}
