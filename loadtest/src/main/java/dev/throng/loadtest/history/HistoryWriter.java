package dev.throng.loadtest.history;

import dev.throng.protocol.codec.ByteWriter;
import java.util.function.LongSupplier;

/** Appends records from any thread. Each is stamped under the lock, so a history is sorted by time. */
final class HistoryWriter {
    private final HistorySink sink;
    private final LongSupplier timeUs;
    private final ByteWriter block = new ByteWriter(2 * HistoryFormat.TARGET_BLOCK_BYTES);
    private boolean closed;

    HistoryWriter(HistorySink sink, LongSupplier timeUs) {
        this.sink = sink;
        this.timeUs = timeUs;
        sink.write(HistoryFormat.encodeHeader());
    }

    /** Appends {@code record}, unless the history is closed. */
    void append(HistoryRecord record) {
        var encoded = new ByteWriter();
        HistoryRecord.CODEC.write(encoded, record);
        synchronized (this) {
            if (closed) {
                return;
            }
            block.writeSigned(timeUs.getAsLong());
            block.writeRaw(encoded.array(), 0, encoded.size());
            if (block.size() >= HistoryFormat.TARGET_BLOCK_BYTES) {
                flush();
            }
        }
    }

    synchronized void flush() {
        if (block.size() > 0) {
            sink.write(HistoryFormat.encodeBlock(block.array(), block.size()));
            block.clear();
        }
    }

    synchronized void close() {
        if (!closed) {
            append(new HistoryRecord.RunEnded());
            flush();
            closed = true;
            sink.close();
        }
    }
}
