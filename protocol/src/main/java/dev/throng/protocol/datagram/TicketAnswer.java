package dev.throng.protocol.datagram;

import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * The answer to a {@link TicketHello}, of the same size.
 *
 * <pre>
 * 255 | gatewayNonce (16) | the connection's first datagram: a VERDICT, whose token is 1 if the gateway can serve
 * </pre>
 */
public record TicketAnswer(byte[] gatewayNonce, byte[] verdict) {
    private static final int VERDICT_OFFSET = 1 + TicketHello.NONCE_BYTES;

    public static final int VERDICT_BYTES = DatagramFormat.MAX_DATAGRAM_BYTES - VERDICT_OFFSET;

    /** The keys with which each end of a ticket connection encrypts. */
    public record Keys(byte[] clientKey, byte[] gatewayKey) {}

    /** {@link TicketHello#isHandshakeDatagram} must hold. The result is unauthenticated until its verdict has been decrypted. */
    public static TicketAnswer decodeDatagram(byte[] datagram) {
        return new TicketAnswer(
                Arrays.copyOfRange(datagram, 1, VERDICT_OFFSET),
                Arrays.copyOfRange(datagram, VERDICT_OFFSET, DatagramFormat.MAX_DATAGRAM_BYTES));
    }

    public static Keys deriveKeys(byte[] secret, byte[] clientNonce, byte[] gatewayNonce) {
        byte[] nonces = ByteBuffer.allocate(2 * TicketHello.NONCE_BYTES)
                .put(clientNonce)
                .put(gatewayNonce)
                .array();
        byte[] keys = Hkdf.expandKey(secret, "keys", nonces, 2 * DatagramOffer.KEY_BYTES);
        return new Keys(
                Arrays.copyOf(keys, DatagramOffer.KEY_BYTES),
                Arrays.copyOfRange(keys, DatagramOffer.KEY_BYTES, keys.length));
    }

    public byte[] encodeDatagram() {
        return ByteBuffer.allocate(DatagramFormat.MAX_DATAGRAM_BYTES)
                .put((byte) TicketHello.MARKER)
                .put(gatewayNonce)
                .put(verdict)
                .array();
    }
}
