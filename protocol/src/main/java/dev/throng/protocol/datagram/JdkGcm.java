package dev.throng.protocol.datagram;

import java.security.GeneralSecurityException;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** The JDK's AES-128-GCM with one key. The JDK's key expansion is not constant-time, so connections must not share an instance. */
final class JdkGcm {
    private final SecretKeySpec key;
    private final Cipher cipher;

    JdkGcm(byte[] key) {
        this.key = new SecretKeySpec(key, "AES");
        try {
            cipher = Cipher.getInstance("AES/GCM/NoPadding");
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks AES-GCM", e);
        }
    }

    /** Appends the ciphertext and the tag to the nonce in {@code datagram}. */
    void encryptPacket(byte[] plaintext, int length, byte[] datagram) {
        try {
            initializeCipher(Cipher.ENCRYPT_MODE, datagram);
            cipher.doFinal(plaintext, 0, length, datagram, PacketCipher.HEADER_BYTES);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot encrypt plaintextBytes=" + length, e);
        }
    }

    /** Fills {@code length} bytes of {@code plaintext} if {@code datagram} is authentic, and returns whether it is. */
    boolean decryptPacket(byte[] datagram, int length, byte[] plaintext) {
        try {
            initializeCipher(Cipher.DECRYPT_MODE, datagram);
            cipher.doFinal(datagram, PacketCipher.HEADER_BYTES, length + PacketCipher.TAG_BYTES, plaintext, 0);
            return true;
        } catch (AEADBadTagException _) {
            return false;
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("cannot decrypt plaintextBytes=" + length, e);
        }
    }

    private void initializeCipher(int mode, byte[] datagram) throws GeneralSecurityException {
        cipher.init(
                mode,
                key,
                new GCMParameterSpec(PacketCipher.TAG_BYTES * Byte.SIZE, datagram, 0, PacketCipher.HEADER_BYTES));
    }
}
