package dev.throng.protocol.datagram;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Prefetchable;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * AES-128-GCM for one direction of one connection. A datagram is a header, the ciphertext and the tag. The header, a big-endian
 * connection identifier and packet number, is the nonce, so the tag covers it too.
 */
public final class PacketCipher implements Prefetchable {
    static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
    static final int TAG_BYTES = 16;
    static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;

    private static final VarHandle INTS = MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
    private static final VarHandle LONGS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

    private final long firstKeyHalf;
    private final long secondKeyHalf;

    // Exactly one of the two is null.
    private final @Nullable OpenSslGcm openSsl;
    private final @Nullable JdkGcm jdk;

    /** Uses the JDK's implementation. */
    public PacketCipher(byte[] key) {
        this(key, null);
    }

    PacketCipher(byte[] key, @Nullable OpenSslGcm openSsl) {
        Limits.requireRange("keyBytes", key.length, DatagramOffer.KEY_BYTES, DatagramOffer.KEY_BYTES);
        ByteBuffer halves = ByteBuffer.wrap(key).order(ByteOrder.nativeOrder());
        firstKeyHalf = halves.getLong();
        secondKeyHalf = halves.getLong();
        this.openSsl = openSsl;
        jdk = openSsl == null ? new JdkGcm(key) : null;
    }

    public static boolean isValidLength(int datagramBytes) {
        return datagramBytes > OVERHEAD_BYTES && datagramBytes <= DatagramFormat.MAX_DATAGRAM_BYTES;
    }

    public static int readConnectionId(byte[] datagram) {
        return (int) INTS.get(datagram, 0);
    }

    static long readPacketNumber(byte[] datagram) {
        return (long) LONGS.get(datagram, Integer.BYTES);
    }

    @Override
    public long prefetchState() {
        return openSsl == null ? 0 : 1;
    }

    /** Fills {@code datagram} and returns its length. A {@code packetNumber} must never be used twice. */
    public int encryptPacket(int connectionId, long packetNumber, byte[] plaintext, int length, byte[] datagram) {
        INTS.set(datagram, 0, connectionId);
        LONGS.set(datagram, Integer.BYTES, packetNumber);
        if (openSsl == null) {
            Objects.requireNonNull(jdk).encryptPacket(plaintext, length, datagram);
        } else {
            openSsl.encryptPacket(firstKeyHalf, secondKeyHalf, plaintext, length, datagram);
        }
        return OVERHEAD_BYTES + length;
    }

    /** Fills {@code plaintext} and returns its length, or returns -1 if the datagram is not authentic. {@code length} must be valid. */
    int decryptPacket(byte[] datagram, int length, byte[] plaintext) {
        int plaintextBytes = length - OVERHEAD_BYTES;
        boolean authentic = openSsl == null
                ? Objects.requireNonNull(jdk).decryptPacket(datagram, plaintextBytes, plaintext)
                : openSsl.decryptPacket(firstKeyHalf, secondKeyHalf, datagram, plaintextBytes, plaintext);
        return authentic ? plaintextBytes : -1;
    }
}
