package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.MalformedMessageException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;

/** The gateway's UDP address, and the keys with which the client and the gateway encrypt on one connection. */
public record DatagramOffer(String host, int port, int connectionId, byte[] clientKey, byte[] gatewayKey) {
    public static final int KEY_BYTES = 16;

    private static final int FIXED_BYTES = 1 + Integer.BYTES + 2 * KEY_BYTES + Short.BYTES;

    /** Decodes a WebSocket message that starts with {@link DatagramFormat#OFFER_TAG}. */
    public static DatagramOffer decodeMessage(byte[] bytes, int offset, int length) {
        if (length <= FIXED_BYTES) {
            throw new MalformedMessageException("offerBytes=%d must exceed %d".formatted(length, FIXED_BYTES));
        }
        ByteBuffer message = ByteBuffer.wrap(bytes, offset + 1, length - 1);
        int connectionId = message.getInt();
        var clientKey = new byte[KEY_BYTES];
        var gatewayKey = new byte[KEY_BYTES];
        int port = Short.toUnsignedInt(message.get(clientKey).get(gatewayKey).getShort());
        return new DatagramOffer(
                StandardCharsets.UTF_8.decode(message).toString(), port, connectionId, clientKey, gatewayKey);
    }

    public byte[] encodeMessage() {
        byte[] hostBytes = host.getBytes(StandardCharsets.UTF_8);
        return ByteBuffer.allocate(FIXED_BYTES + hostBytes.length)
                .put(DatagramFormat.OFFER_TAG)
                .putInt(connectionId)
                .put(clientKey)
                .put(gatewayKey)
                .putShort((short) port)
                .put(hostBytes)
                .array();
    }
}
