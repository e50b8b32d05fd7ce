package dev.throng.loadtest.history;

import java.util.function.Supplier;

/** Receives the bytes of one history, in order. */
public interface HistorySink {
    /** Appends what {@code encoder} returns. Encoders run in order on any thread. It may block while they are behind. */
    void write(Supplier<byte[]> encoder);

    /** Returns when all bytes have reached the destination. */
    void close();
}
