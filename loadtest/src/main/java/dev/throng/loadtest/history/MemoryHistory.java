package dev.throng.loadtest.history;

import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.InputStream;
import java.util.function.Supplier;

/** A history in memory, for the simulator and tests. */
public final class MemoryHistory implements HistorySink, HistorySource {
    private final ByteArrayOutputStream content = new ByteArrayOutputStream();

    @Override
    public void write(Supplier<byte[]> encoder) {
        content.writeBytes(encoder.get());
    }

    @Override
    public void close() {}

    @Override
    public String getName() {
        return "memory";
    }

    @Override
    public InputStream openStream() {
        return new ByteArrayInputStream(content.toByteArray());
    }
}
