package dev.throng.client.netty.internal;

import static dev.throng.protocol.datagram.OpenSslGcm.RECORD_HEADER_BYTES;
import static dev.throng.protocol.datagram.OpenSslGcm.TAG_BYTES;

import dev.throng.protocol.datagram.Hkdf;
import dev.throng.protocol.datagram.OpenSslGcm;
import dev.throng.protocol.node.Prefetchable;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.StandardCharsets;
import java.util.Objects;

/** Protects the records of one direction of a connection with TLS_AES_128_GCM_SHA256 (RFC 8446, sections 5.2, 5.3, 7.2 and 7.3). */
final class TlsTrafficKey implements Prefetchable {
    static final byte ALERT = 21;
    static final byte HANDSHAKE = 22;
    static final byte APPLICATION_DATA = 23;

    /** The header, the content type and the tag. */
    static final int OVERHEAD_BYTES = RECORD_HEADER_BYTES + 1 + TAG_BYTES;

    private static final short LEGACY_VERSION = 0x0303;
    private static final int LENGTH_OFFSET = 3;
    private static final int KEY_BYTES = 16;
    private static final int NONCE_BYTES = 12;

    private static final FastThreadLocal<OpenSslGcm> CIPHER = new FastThreadLocal<>() {
        @Override
        protected OpenSslGcm initialValue() {
            return Objects.requireNonNull(OpenSslGcm.tryCreate());
        }
    };

    private byte[] secret;
    private long firstKeyHalf;
    private long secondKeyHalf;
    private int nonceHighBits;
    private long nonceLowBits;
    private long sequence;

    TlsTrafficKey(byte[] secret) {
        this.secret = secret;
        deriveKey();
    }

    /** Returns the size of the record at {@code offset}, whose header must be complete. */
    static int readRecordBytes(ByteBuffer records, int offset) {
        return RECORD_HEADER_BYTES + records.getChar(offset + LENGTH_OFFSET);
    }

    /** Returns whether a protected record can have this size. */
    static boolean isValidSize(int recordBytes) {
        return recordBytes >= OVERHEAD_BYTES && recordBytes - OVERHEAD_BYTES < OpenSslGcm.MAX_BODY_BYTES;
    }

    @Override
    public long prefetchState() {
        return sequence + firstKeyHalf;
    }

    /** Moves {@code length} bytes of {@code content} into the next record, which it appends to {@code records}. */
    void sealRecord(byte contentType, ByteBuffer content, int length, ByteBuffer records) {
        int offset = records.position();
        records.put(APPLICATION_DATA)
                .putShort(LEGACY_VERSION)
                .putShort((short) (length + OVERHEAD_BYTES - RECORD_HEADER_BYTES))
                .put(offset + RECORD_HEADER_BYTES, content, content.position(), length)
                .put(offset + RECORD_HEADER_BYTES + length, contentType)
                .position(offset + length + OVERHEAD_BYTES);
        content.position(content.position() + length);
        startRecord(length + 1).encryptRecord(records, offset, length + 1);
    }

    /**
     * Decrypts the next record, which must be complete and of a valid size, to the position of {@code plaintext}. Returns the length of its
     * content, which its content type follows, or -1 if it is not authentic or has no content type. It uses a sequence number either way.
     */
    int openRecord(ByteBuffer records, int offset, ByteBuffer plaintext) {
        int length = readRecordBytes(records, offset) - RECORD_HEADER_BYTES - TAG_BYTES;
        if (!startRecord(length).decryptRecord(records, offset, length, plaintext)) {
            return -1;
        }
        int contentBytes = length - 1;
        while (contentBytes >= 0 && plaintext.get(plaintext.position() + contentBytes) == 0) {
            contentBytes--;
        }
        return contentBytes;
    }

    /** Switches to the next generation, after a {@code KeyUpdate}. */
    void updateKey() {
        secret = expandLabel("traffic upd", Hkdf.KEY_BYTES);
        deriveKey();
    }

    private OpenSslGcm startRecord(int length) {
        OpenSslGcm cipher = CIPHER.get();
        cipher.startRecord(firstKeyHalf, secondKeyHalf, nonceHighBits, nonceLowBits ^ sequence++, length);
        return cipher;
    }

    private void deriveKey() {
        ByteBuffer key = ByteBuffer.wrap(expandLabel("key", KEY_BYTES)).order(ByteOrder.nativeOrder());
        firstKeyHalf = key.getLong();
        secondKeyHalf = key.getLong();
        ByteBuffer nonce = ByteBuffer.wrap(expandLabel("iv", NONCE_BYTES));
        nonceHighBits = nonce.getInt();
        nonceLowBits = nonce.getLong();
        sequence = 0;
    }

    /** HKDF-Expand-Label with an empty context. */
    private byte[] expandLabel(String label, int length) {
        byte[] name = ("tls13 " + label).getBytes(StandardCharsets.US_ASCII);
        ByteBuffer info = ByteBuffer.allocate(Short.BYTES + 1 + name.length + 1)
                .putShort((short) length)
                .put((byte) name.length)
                .put(name);
        return Hkdf.expandKey(secret, "", info.array(), length);
    }
}
