package dev.throng.client.netty.internal;

import dev.throng.protocol.datagram.Hkdf;
import dev.throng.protocol.datagram.OpenSslGcm;
import io.netty.util.concurrent.FastThreadLocal;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/**
 * Obtains the traffic keys of a server's connection from BoringSSL, so that a {@link TlsTrafficKey} can protect its further records. A key
 * is used only if it decrypts the latest record that the engine has handled in its direction, which proves the cipher, the secret and the
 * sequence number. Otherwise the connection stays with its engine. See journal/tls-path.md.
 */
public final class TlsKeyCapture {
    /** Session tickets and an HTTP upgrade take fewer records. */
    private static final int MAX_SEQUENCE = 16;

    /** The capture of the connection whose engine this thread is running. */
    static final FastThreadLocal<@Nullable TlsKeyCapture> CURRENT = new FastThreadLocal<>();

    final Direction incoming = new Direction();
    final Direction outgoing = new Direction();

    static final class Direction {
        private byte[] secret = {};
        private ByteBuffer latestRecords = ByteBuffer.allocate(0);

        /** Takes the whole records from {@code startIndex} to the position of {@code records}. */
        void onRecords(ByteBuffer records, int startIndex) {
            int length = records.position() - startIndex;
            if (length > 0) {
                latestRecords = ByteBuffer.allocate(length).put(0, records, startIndex, length);
            }
        }

        /** Returns the key for the next record, or null. */
        @Nullable
        TlsTrafficKey findKey() {
            int offset = 0;
            int recordBytes = 0;
            while (offset + recordBytes + OpenSslGcm.RECORD_HEADER_BYTES <= latestRecords.limit()) {
                offset += recordBytes;
                recordBytes = TlsTrafficKey.readRecordBytes(latestRecords, offset);
            }
            if (secret.length != Hkdf.KEY_BYTES
                    || offset + recordBytes != latestRecords.limit()
                    || !TlsTrafficKey.isValidSize(recordBytes)) {
                return null;
            }
            var key = new TlsTrafficKey(secret);
            ByteBuffer plaintext = ByteBuffer.allocate(recordBytes);
            for (int sequence = 0; sequence <= MAX_SEQUENCE; sequence++) {
                int contentBytes = key.openRecord(latestRecords, offset, plaintext);
                if (contentBytes >= 0) {
                    // Another type may be a key update.
                    return plaintext.get(contentBytes) == TlsTrafficKey.APPLICATION_DATA ? key : null;
                }
            }
            return null;
        }
    }

    TlsKeyCapture() {}

    /** Takes a line of an engine's key log, on the thread that runs the engine: a label, the client's random value and a secret. */
    public static void onKeyLogLine(byte[] line) {
        if (CURRENT.get() instanceof TlsKeyCapture capture && OpenSslGcm.isAvailable()) {
            capture.readSecret(new String(line, StandardCharsets.US_ASCII));
        }
    }

    private void readSecret(String line) {
        byte[] secret = HexFormat.of().parseHex(line.substring(line.lastIndexOf(' ') + 1));
        if (line.startsWith("CLIENT_TRAFFIC_SECRET_0 ")) {
            incoming.secret = secret;
        } else if (line.startsWith("SERVER_TRAFFIC_SECRET_0 ")) {
            outgoing.secret = secret;
        }
    }
}
