package dev.throng.protocol.datagram;

import dev.throng.protocol.node.Prefetchable;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * AES-128-GCM for one direction of one connection. A datagram is a header, the ciphertext and the tag. The header, a big-endian
 * connection identifier and packet number, is the nonce, so the tag covers it too.
 */
public final class PacketCipher implements Prefetchable {
    private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES;
    private static final int TAG_BYTES = 16;

    static final int OVERHEAD_BYTES = HEADER_BYTES + TAG_BYTES;

    private final SecretKeySpec key;

    /** An instance caches the schedule of its latest key, so sharing one between connections would cost more. */
    private final Cipher cipher;

    public PacketCipher(byte[] key) {
        this.key = new SecretKeySpec(key, "AES");
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks AES-GCM", e);
        }
    }

    public static boolean isValidLength(int datagramBytes) {
        return datagramBytes > OVERHEAD_BYTES && datagramBytes <= DatagramFormat.MAX_DATAGRAM_BYTES;
    }

    public static int readConnectionId(byte[] datagram) {
        return ByteBuffer.wrap(datagram).getInt(0);
    }

    static long readPacketNumber(byte[] datagram) {
        return ByteBuffer.wrap(datagram).getLong(Integer.BYTES);
    }

    /** The block size comes from the object that holds the key schedule. */
    @Override
    public long prefetchState() {
        return cipher.getBlockSize() + key.getAlgorithm().length();
    }

    /** Fills {@code datagram} and returns its length. A {@code packetNumber} must never be used twice. */
    public int encryptPacket(int connectionId, long packetNumber, byte[] plaintext, int length, byte[] datagram) {
        ByteBuffer.wrap(datagram).putInt(connectionId).putLong(packetNumber);
        try {
            initializeCipher(Cipher.ENCRYPT_MODE, datagram);
            return HEADER_BYTES + cipher.doFinal(plaintext, 0, length, datagram, HEADER_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt plaintextBytes=" + length, e);
        }
    }

    /** Fills {@code plaintext} and returns its length, or returns -1 if the datagram is not authentic. */
    int decryptPacket(byte[] datagram, int length, byte[] plaintext) {
        try {
            initializeCipher(Cipher.DECRYPT_MODE, datagram);
            return cipher.doFinal(datagram, HEADER_BYTES, length - HEADER_BYTES, plaintext, 0);
        } catch (AEADBadTagException e) {
            return -1;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt datagramBytes=" + length, e);
        }
    }

    private void initializeCipher(int mode, byte[] datagram) throws GeneralSecurityException {
        cipher.init(mode, key, new GCMParameterSpec(TAG_BYTES * Byte.SIZE, datagram, 0, HEADER_BYTES));
    }
}
