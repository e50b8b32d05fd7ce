package dev.throng.client.netty.internal;

import dev.throng.protocol.datagram.OpenSslGcm;
import dev.throng.protocol.node.Prefetchable;
import java.nio.ByteBuffer;
import javax.net.ssl.SSLException;

/** Reads a client's TLS 1.3 records after the handshake: application data, key updates and alerts. */
final class TlsRecordReader implements Prefetchable {
    /** A result of {@link #readRecord}: the next record is incomplete. */
    static final int INCOMPLETE = -1;

    /** A result of {@link #readRecord}: the client has sent an alert. */
    static final int ENDED = -2;

    /** The type and the length of a {@code KeyUpdate} message. Its one byte says whether the peer must update too. */
    static final int KEY_UPDATE_HEADER = 24 << 24 | 1;

    private static final byte UNEXPECTED_MESSAGE = 10;
    private static final byte BAD_RECORD_MAC = 20;
    private static final byte RECORD_OVERFLOW = 22;

    /** The gateway's rate limits see only application data, so other records are limited here. */
    private static final int MAX_CONSECUTIVE_EMPTY_COUNT = 32;

    private final TlsTrafficKey key;
    private final SocketWriter writer;
    private int emptyCount;

    TlsRecordReader(TlsTrafficKey key, SocketWriter writer) {
        this.key = key;
        this.writer = writer;
    }

    @Override
    public long prefetchState() {
        return key.prefetchState();
    }

    /** Consumes one record, and returns the bytes of application data that it has put at the position of {@code plaintext}. */
    int readRecord(ByteBuffer records, ByteBuffer plaintext) throws SSLException {
        int offset = records.position();
        if (records.remaining() < OpenSslGcm.RECORD_HEADER_BYTES) {
            return INCOMPLETE;
        }
        int recordBytes = TlsTrafficKey.readRecordBytes(records, offset);
        if (records.get(offset) != TlsTrafficKey.APPLICATION_DATA) {
            throw failConnection(
                    UNEXPECTED_MESSAGE, "TLS record of type=%d is not protected".formatted(records.get(offset)));
        } else if (!TlsTrafficKey.isValidSize(recordBytes)) {
            throw failConnection(
                    recordBytes < TlsTrafficKey.OVERHEAD_BYTES ? BAD_RECORD_MAC : RECORD_OVERFLOW,
                    "recordBytes=%d is not the size of a TLS record".formatted(recordBytes));
        } else if (records.remaining() < recordBytes) {
            return INCOMPLETE;
        }
        int contentBytes = key.openRecord(records, offset, plaintext);
        records.position(offset + recordBytes);
        if (contentBytes < 0) {
            throw failConnection(BAD_RECORD_MAC, "TLS record is not authentic");
        }
        byte contentType = plaintext.get(plaintext.position() + contentBytes);
        if (contentType == TlsTrafficKey.APPLICATION_DATA && contentBytes > 0) {
            emptyCount = 0;
            return contentBytes;
        }
        return readOtherContent(contentType, plaintext.slice(plaintext.position(), contentBytes));
    }

    private int readOtherContent(byte contentType, ByteBuffer content) throws SSLException {
        if (contentType == TlsTrafficKey.ALERT) {
            return ENDED;
        } else if (++emptyCount > MAX_CONSECUTIVE_EMPTY_COUNT) {
            throw failConnection(UNEXPECTED_MESSAGE, "emptyCount=%d TLS records have no data".formatted(emptyCount));
        } else if (contentType == TlsTrafficKey.HANDSHAKE
                && content.limit() == Integer.BYTES + 1
                && content.getInt() == KEY_UPDATE_HEADER
                && (content.get(Integer.BYTES) & ~1) == 0) {
            key.updateKey();
            if (content.get() == 1) {
                writer.sendKeyUpdate();
            }
        } else if (contentType != TlsTrafficKey.APPLICATION_DATA) {
            throw failConnection(UNEXPECTED_MESSAGE, "TLS record of type=%d is no key update".formatted(contentType));
        }
        return 0;
    }

    private SSLException failConnection(byte alert, String reason) {
        writer.sendFatalAlert(alert);
        return new SSLException(reason);
    }
}
