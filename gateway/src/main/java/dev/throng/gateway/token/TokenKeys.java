package dev.throng.gateway.token;

import com.nimbusds.jose.JOSEException;
import com.nimbusds.jose.JWSAlgorithm;
import com.nimbusds.jose.JWSHeader;
import com.nimbusds.jose.JWSSigner;
import com.nimbusds.jose.JWSVerifier;
import com.nimbusds.jose.crypto.ECDSAVerifier;
import com.nimbusds.jose.crypto.MACSigner;
import com.nimbusds.jose.crypto.MACVerifier;
import com.nimbusds.jose.crypto.RSASSAVerifier;
import com.nimbusds.jose.jwk.Curve;
import com.nimbusds.jose.jwk.ECKey;
import com.nimbusds.jose.jwk.JWK;
import com.nimbusds.jose.jwk.JWKSet;
import com.nimbusds.jose.jwk.KeyUse;
import com.nimbusds.jose.jwk.OctetSequenceKey;
import com.nimbusds.jose.jwk.RSAKey;
import dev.throng.gateway.Tickets;
import dev.throng.protocol.game.Limits;
import java.text.ParseException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The keys that verify login tokens at one time. Each verifies one algorithm, so a public key never serves as a secret. */
public final class TokenKeys {
    public static final int MIN_SECRET_BYTES = 32;
    private static final int MIN_RSA_BITS = 2048;

    /** Supplies keys that change while a server runs. Any thread may call it, and no method blocks. */
    public interface Source {
        TokenKeys getKeys();

        /** Asks for newer keys, since a token names an unknown one. The result completes once they are in use or the attempt has failed. */
        default CompletableFuture<Void> requestRefresh() {
            return CompletableFuture.completedFuture(null);
        }
    }

    /** A key without {@code keyId} is tried for every token of its algorithm. */
    public record Key(@Nullable String keyId, JWSAlgorithm algorithm, JWSVerifier verifier) {}

    private final JWSSigner signer;
    private final List<Key> keys;
    private final byte[] ticketKey;

    /** {@code secret} signs and verifies HS256 tokens, and yields the key of the resumption tickets. */
    public TokenKeys(byte[] secret, List<Key> furtherKeys) {
        Limits.requireRange("secretBytes", secret.length, MIN_SECRET_BYTES, Integer.MAX_VALUE);
        ticketKey = Tickets.deriveMasterKey(secret);
        try {
            signer = new MACSigner(secret.clone());
            var own = new Key(null, JWSAlgorithm.HS256, new MACVerifier(secret.clone()));
            keys = Stream.concat(Stream.of(own), furtherKeys.stream()).toList();
        } catch (JOSEException e) {
            throw new IllegalArgumentException("secret is not a valid HS256 key", e);
        }
    }

    /** Parses an operator's JWKS, which may hold secrets. Every key must be usable. */
    public static List<Key> parsePrivateSet(String json) throws ParseException {
        List<Key> keys = new ArrayList<>();
        for (JWK candidate : parseSet(json).getKeys()) {
            Key key = convertKey(candidate);
            if (key == null) {
                throw new ParseException(
                        "kid=%s is not a signing key for HS256 with 256 bits, RS256 with 2048 bits or ES256"
                                .formatted(candidate.getKeyID()),
                        0);
            }
            keys.add(key);
        }
        return keys;
    }

    /** Parses a published JWKS. It skips keys for other purposes, and secrets, which anybody could have read there. */
    public static List<Key> parsePublicSet(String json) throws ParseException {
        List<Key> keys = new ArrayList<>();
        for (JWK candidate : parseSet(json).getKeys()) {
            Key key = candidate.isPrivate() ? null : convertKey(candidate);
            if (key != null) {
                keys.add(key);
            }
        }
        if (keys.isEmpty()) {
            throw new ParseException("it has no public signing key for RS256 with 2048 bits or ES256", 0);
        }
        return keys;
    }

    byte[] getTicketKey() {
        return ticketKey;
    }

    JWSSigner getSigner() {
        return signer;
    }

    List<JWSVerifier> listVerifiers(JWSHeader header) {
        return keys.stream()
                .filter(key -> key.algorithm.equals(header.getAlgorithm())
                        && (key.keyId == null || header.getKeyID() == null || key.keyId.equals(header.getKeyID())))
                .map(Key::verifier)
                .toList();
    }

    private static JWKSet parseSet(String json) throws ParseException {
        try {
            return JWKSet.parse(json);
        } catch (RuntimeException e) {
            throw new ParseException("it is not a JWKS: " + e, 0);
        }
    }

    private static @Nullable Key convertKey(JWK source) throws ParseException {
        String keyId = source.getKeyID();
        Key key;
        try {
            key = switch (source) {
                case OctetSequenceKey secret
                when secret.size() >= MIN_SECRET_BYTES * Byte.SIZE ->
                    new Key(keyId, JWSAlgorithm.HS256, new MACVerifier(secret));
                case RSAKey rsa
                when rsa.size() >= MIN_RSA_BITS -> new Key(keyId, JWSAlgorithm.RS256, new RSASSAVerifier(rsa));
                case ECKey curve
                when curve.getCurve().equals(Curve.P_256) ->
                    new Key(keyId, JWSAlgorithm.ES256, new ECDSAVerifier(curve));
                default -> null;
            };
        } catch (JOSEException e) {
            throw new ParseException("kid=%s is invalid: %s".formatted(keyId, e.getMessage()), 0);
        }
        return key != null
                        && (source.getKeyUse() == null || source.getKeyUse().equals(KeyUse.SIGNATURE))
                        && (source.getAlgorithm() == null
                                || source.getAlgorithm().equals(key.algorithm))
                ? key
                : null;
    }
}
