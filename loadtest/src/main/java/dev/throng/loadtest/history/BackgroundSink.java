package dev.throng.loadtest.history;

import java.io.IOException;
import java.io.OutputStream;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Encodes and writes on its own thread, so that neither delays the bots. {@link #close} reports a failed write. */
final class BackgroundSink implements HistorySink {
    private static final int MAX_QUEUED_BLOCKS = 16;

    private final String name;
    private final OutputStream output;
    private final Semaphore freeBlocks = new Semaphore(MAX_QUEUED_BLOCKS);
    private final ExecutorService executor = Executors.newSingleThreadExecutor(
            Thread.ofPlatform().daemon().name("history-writer").factory());
    private volatile @Nullable IOException failure;

    BackgroundSink(String name, OutputStream output) {
        this.name = name;
        this.output = output;
    }

    @Override
    public void write(Supplier<byte[]> encoder) {
        freeBlocks.acquireUninterruptibly();
        executor.execute(() -> {
            try {
                if (failure == null) {
                    output.write(encoder.get());
                }
            } catch (IOException | RuntimeException e) {
                failure = new IOException(e);
            } finally {
                freeBlocks.release();
            }
        });
    }

    @Override
    public void close() {
        executor.close();
        try (output) {
            if (failure != null) {
                throw failure;
            }
        } catch (IOException e) {
            throw new HistoryException("cannot write history=" + name, e);
        }
    }
}
