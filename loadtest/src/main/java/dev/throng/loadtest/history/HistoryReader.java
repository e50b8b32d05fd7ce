package dev.throng.loadtest.history;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Streams the records of one history. A truncated history ends at its last whole block; a corrupt one throws. */
public final class HistoryReader implements AutoCloseable {
    private final String name;
    private final InputStream input;
    private final ActivityCodec activityCodec = new ActivityCodec();
    private ByteReader block = new ByteReader(new byte[0]);
    private boolean headerRead;
    private int blockCount;
    private long timeUs;

    public HistoryReader(HistorySource source) {
        name = source.getName();
        try {
            input = source.openStream();
        } catch (IOException e) {
            throw new HistoryException("cannot open history=" + name, e);
        }
    }

    /** Returns the next record, or null at the end. */
    public @Nullable HistoryRecord readRecord() {
        try {
            if (!headerRead) {
                readHeader();
            }
            while (!block.hasRemaining()) {
                if (!readBlock()) {
                    return null;
                }
            }
            timeUs += block.readSigned();
            HistoryRecord record = HistoryRecord.CODEC.read(block);
            return record instanceof HistoryRecord.ViewSample sample
                    ? sample.mapIds(HistoryReader::sumDifferences)
                    : record;
        } catch (IOException | MalformedMessageException e) {
            throw createReadError(e);
        }
    }

    /** Each batch depends on the previous ones, so decode all of this history's, in order, or none. */
    public List<HistoryRecord.Activity> decodeActivities(HistoryRecord.ActivityBatch batch) {
        try {
            return activityCodec.decodeBatch(batch);
        } catch (MalformedMessageException e) {
            throw createReadError(e);
        }
    }

    /** Returns the time of the record that was last read. */
    public long getTimeUs() {
        return timeUs;
    }

    private HistoryException createReadError(Exception cause) {
        return new HistoryException("cannot read history=%s at block=%d".formatted(name, blockCount), cause);
    }

    private static List<Long> sumDifferences(List<Long> differences) {
        var ids = new ArrayList<Long>(differences.size());
        differences.forEach(difference -> ids.add(difference + (ids.isEmpty() ? 0 : ids.getLast())));
        return ids;
    }

    private void readHeader() throws IOException {
        ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HistoryFormat.HEADER_BYTES));
        if (header.remaining() < HistoryFormat.HEADER_BYTES || header.getInt() != HistoryFormat.MAGIC) {
            throw new HistoryException("file=%s is not a Throng history".formatted(name));
        }
        int version = header.getInt();
        if (version < HistoryFormat.MIN_VERSION || version > HistoryFormat.VERSION) {
            throw new HistoryException("history=%s has formatVersion=%d; this build reads formatVersion=%d to %d"
                    .formatted(name, version, HistoryFormat.MIN_VERSION, HistoryFormat.VERSION));
        }
        headerRead = true;
    }

    private boolean readBlock() throws IOException {
        ByteBuffer header = ByteBuffer.wrap(input.readNBytes(HistoryFormat.HEADER_BYTES));
        if (header.remaining() < HistoryFormat.HEADER_BYTES) {
            return false;
        }
        blockCount++;
        int length = header.getInt();
        if (length <= 0 || length > HistoryFormat.MAX_BLOCK_BYTES) {
            throw new MalformedMessageException(
                    "blockBytes=%d must be in 1..%d".formatted(length, HistoryFormat.MAX_BLOCK_BYTES));
        }
        byte[] payload = input.readNBytes(length);
        if (payload.length < length) {
            return false;
        }
        if (header.getInt() != HistoryFormat.computeChecksum(payload)) {
            throw new MalformedMessageException("the block's checksum does not match");
        }
        block = Deflation.decompress(payload);
        return true;
    }

    @Override
    public void close() {
        try {
            input.close();
        } catch (IOException e) {
            throw new HistoryException("cannot close history=" + name, e);
        }
    }
}
