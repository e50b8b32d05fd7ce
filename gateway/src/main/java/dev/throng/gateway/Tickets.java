package dev.throng.gateway;

import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.datagram.Hkdf;
import dev.throng.protocol.datagram.TicketHello;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.game.Identity;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.time.InstantSource;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Issues and opens resumption tickets. A ticket is an identifier and its encrypted claims. The identifier is a MAC of the claims, and
 * selects the encryption key and the client's secret, so each key encrypts one plaintext. See journal/resumption-tickets.md.
 * Any thread may call it.
 *
 * @param masterKey the result of {@link #deriveMasterKey}, which all gateways share
 */
public record Tickets(byte[] masterKey, InstantSource wallClock) {
    /** Bounds the time by which a ticket outlives the removal of the key that has signed its token. */
    private static final long MAX_LIFETIME_MS = TimeUnit.MINUTES.toMillis(30);

    private static final int IDENTIFIER_BYTES = 16;
    private static final int SEALING_KEY_BYTES = 16;
    private static final int TAG_BYTES = 16;
    private static final GCMParameterSpec CONSTANT_NONCE = new GCMParameterSpec(TAG_BYTES * Byte.SIZE, new byte[12]);
    private static final RecordCodec<Claims> CODEC = RecordCodec.of(Claims.class);

    /** A ticket lets its holder resume the session {@code sessionId}, as the client names it, until {@code expiresAtMs} in Unix time. */
    public record Claims(long clusterId, Identity identity, long sessionId, long expiresAtMs) {}

    /** An authentic ticket that has not expired. Its presenter has yet to prove that it knows {@code secret}. */
    public record Ticket(Claims claims, byte[] secret) {}

    public static byte[] deriveMasterKey(byte[] tokenSecret) {
        return Hkdf.extractKey("throng ticket 1", tokenSecret);
    }

    /**
     * {@code verificationAgeMs} is the time since the token of {@code identity} was verified. Returns null if that token has expired, or if
     * that time has reached the maximum lifetime.
     */
    public TicketMessage.@Nullable Grant issueTicket(
            long clusterId, Identity identity, long sessionId, long verificationAgeMs) {
        long nowMs = wallClock.millis();
        long lifetimeMs = Math.min(
                MAX_LIFETIME_MS - verificationAgeMs,
                identity.expiresAtMs() == 0 ? MAX_LIFETIME_MS : identity.expiresAtMs() - nowMs);
        byte[] claims = CODEC.encode(new Claims(clusterId, identity, sessionId, nowMs + lifetimeMs));
        int ticketBytes = IDENTIFIER_BYTES + claims.length + TAG_BYTES;
        if (lifetimeMs <= 0 || ticketBytes > TicketHello.MAX_TICKET_BYTES) {
            return null;
        }
        byte[] identifier =
                Arrays.copyOf(Hkdf.computeMac(masterKey, "identifier", claims, claims.length), IDENTIFIER_BYTES);
        try {
            byte[] ticket = ByteBuffer.allocate(ticketBytes)
                    .put(identifier)
                    .put(createCipher(Cipher.ENCRYPT_MODE, identifier).doFinal(claims))
                    .array();
            return new TicketMessage.Grant(ticket, deriveSecret(identifier), (int) lifetimeMs);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt claimBytes=" + claims.length, e);
        }
    }

    /** Returns null for a ticket that is malformed, forged, expired or from another cluster. */
    public @Nullable Ticket openTicket(long clusterId, byte[] ticket) {
        if (ticket.length <= IDENTIFIER_BYTES + TAG_BYTES) {
            return null;
        }
        byte[] identifier = Arrays.copyOf(ticket, IDENTIFIER_BYTES);
        try {
            Claims claims = CODEC.decode(createCipher(Cipher.DECRYPT_MODE, identifier)
                    .doFinal(ticket, IDENTIFIER_BYTES, ticket.length - IDENTIFIER_BYTES));
            return claims.clusterId == clusterId && !isExpired(claims)
                    ? new Ticket(claims, deriveSecret(identifier))
                    : null;
        } catch (AEADBadTagException | MalformedMessageException _) {
            return null;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt ticketBytes=" + ticket.length, e);
        }
    }

    boolean isExpired(Claims claims) {
        return wallClock.millis() >= claims.expiresAtMs;
    }

    private byte[] deriveSecret(byte[] identifier) {
        return Hkdf.expandKey(masterKey, "secret", identifier, Hkdf.KEY_BYTES);
    }

    private Cipher createCipher(int mode, byte[] identifier) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        byte[] key = Hkdf.expandKey(masterKey, "sealing", identifier, SEALING_KEY_BYTES);
        cipher.init(mode, new SecretKeySpec(key, "AES"), CONSTANT_NONCE);
        return cipher;
    }
}
