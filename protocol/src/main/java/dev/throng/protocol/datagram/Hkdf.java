package dev.throng.protocol.datagram;

import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.security.GeneralSecurityException;
import javax.crypto.KDF;
import javax.crypto.Mac;
import javax.crypto.spec.HKDFParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/** HKDF (RFC 5869) and HMAC, with SHA-256. Any thread may call it. */
public final class Hkdf {
    public static final int KEY_BYTES = 32;

    private static final String MAC_ALGORITHM = "HmacSHA256";

    private Hkdf() {}

    /** Returns a uniform key of {@link #KEY_BYTES}. */
    public static byte[] extractKey(String salt, byte[] secret) {
        return deriveBytes(HKDFParameterSpec.ofExtract()
                .addSalt(salt.getBytes(StandardCharsets.US_ASCII))
                .addIKM(secret)
                .extractOnly());
    }

    /** The info is {@code label} and {@code context}. No label of one key may be a prefix of another. */
    public static byte[] expandKey(byte[] key, String label, byte[] context, int length) {
        byte[] info = ByteBuffer.allocate(label.length() + context.length)
                .put(label.getBytes(StandardCharsets.US_ASCII))
                .put(context)
                .array();
        return deriveBytes(HKDFParameterSpec.expandOnly(new SecretKeySpec(key, MAC_ALGORITHM), info, length));
    }

    /** Returns the HMAC of the first {@code length} bytes of {@code message}, under the key that is expanded with {@code label}. */
    public static byte[] computeMac(byte[] key, String label, byte[] message, int length) {
        try {
            Mac mac = Mac.getInstance(MAC_ALGORITHM);
            mac.init(new SecretKeySpec(expandKey(key, label, new byte[0], KEY_BYTES), MAC_ALGORITHM));
            mac.update(message, 0, length);
            return mac.doFinal();
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks " + MAC_ALGORITHM, e);
        }
    }

    private static byte[] deriveBytes(HKDFParameterSpec parameters) {
        try {
            return KDF.getInstance("HKDF-SHA256").deriveData(parameters);
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("the JDK lacks HKDF-SHA256", e);
        }
    }
}
