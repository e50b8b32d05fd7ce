package dev.throng.loadtest.history;

/** Receives the bytes of one history, in order. */
public interface HistorySink {
    /** Takes ownership of {@code bytes}. It may block while the destination is behind. */
    void write(byte[] bytes);

    /** Returns when all bytes have reached the destination. */
    void close();
}
