package dev.throng.loadtest.history;

import java.util.function.Supplier;

/** Receives the bytes of one history, in order. */
public interface HistorySink {
    /** Takes ownership of {@code bytes}. It may block while the destination is behind. */
    /** Appends what {@code encoder} returns. The encoders run one at a time and in order, on any thread. */
    void write(Supplier<byte[]> encoder);

    /** Returns when all bytes have reached the destination. */
    void close();
}
