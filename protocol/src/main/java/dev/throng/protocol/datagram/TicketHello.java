package dev.throng.protocol.datagram;

import dev.throng.protocol.client.SessionLimits;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The datagram that presents a ticket. It has the maximum size, so that its answer is no amplification.
 *
 * <pre>
 * 255 | version (1) | gatewayId (4) | clientNonce (16) | ticketBytes (2) | ticket | zeros | HMAC of all that (32)
 * </pre>
 */
public record TicketHello(int gatewayId, byte[] clientNonce, byte[] ticket) {
    /** The first byte of a hello and of its answer. No connection identifier starts with it. */
    public static final int MARKER = 255;

    public static final int NONCE_BYTES = 16;

    private static final int HEADER_BYTES = 2 + Integer.BYTES + NONCE_BYTES + Short.BYTES;
    private static final int MAC_OFFSET = DatagramFormat.MAX_DATAGRAM_BYTES - Hkdf.KEY_BYTES;

    public static final int MAX_TICKET_BYTES = MAC_OFFSET - HEADER_BYTES;

    /** Returns whether the datagram has the marker and the size of a hello or of its answer. */
    public static boolean isHandshakeDatagram(byte[] datagram, int length) {
        return length == DatagramFormat.MAX_DATAGRAM_BYTES && datagram[0] == (byte) MARKER;
    }

    /** Returns null for a malformed datagram. The result is unauthenticated until {@link #isAuthentic} holds. */
    public static @Nullable TicketHello decodeDatagram(byte[] datagram, int length) {
        if (!isHandshakeDatagram(datagram, length) || datagram[1] != SessionLimits.PROTOCOL_VERSION) {
            return null;
        }
        ByteBuffer fields = ByteBuffer.wrap(datagram).position(2);
        int gatewayId = fields.getInt();
        var clientNonce = new byte[NONCE_BYTES];
        int ticketBytes = Short.toUnsignedInt(fields.get(clientNonce).getShort());
        return ticketBytes > MAX_TICKET_BYTES
                ? null
                : new TicketHello(
                        gatewayId, clientNonce, Arrays.copyOfRange(datagram, HEADER_BYTES, HEADER_BYTES + ticketBytes));
    }

    /** Returns whether the holder of {@code secret} has encoded {@code datagram}. */
    public static boolean isAuthentic(byte[] datagram, byte[] secret) {
        return MessageDigest.isEqual(
                computeMac(datagram, secret),
                Arrays.copyOfRange(datagram, MAC_OFFSET, DatagramFormat.MAX_DATAGRAM_BYTES));
    }

    public byte[] encodeDatagram(byte[] secret) {
        ByteBuffer datagram = ByteBuffer.allocate(DatagramFormat.MAX_DATAGRAM_BYTES)
                .put((byte) MARKER)
                .put((byte) SessionLimits.PROTOCOL_VERSION)
                .putInt(gatewayId)
                .put(clientNonce)
                .putShort((short) ticket.length)
                .put(ticket);
        return datagram.put(MAC_OFFSET, computeMac(datagram.array(), secret)).array();
    }

    private static byte[] computeMac(byte[] datagram, byte[] secret) {
        return Hkdf.computeMac(secret, "hello", datagram, MAC_OFFSET);
    }
}
