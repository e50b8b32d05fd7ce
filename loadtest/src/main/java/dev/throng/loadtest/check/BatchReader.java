package dev.throng.loadtest.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/** Divides a history into batches by time, and can decode the next ones on other threads. */
final class BatchReader implements AutoCloseable {
    private static final long BATCH_US = 50_000;
    private static final int PREFETCH_BATCH_COUNT = 20;

    private final MergedHistory history;
    private final boolean prefetching;
    private ArrayDeque<List<Entry>> batches = new ArrayDeque<>();
    private @Nullable ForkJoinTask<ArrayDeque<List<Entry>>> prefetch;

    BatchReader(MergedHistory history, boolean prefetching) {
        this.history = history;
        this.prefetching = prefetching;
    }

    /** Returns the next batch, which is not empty, or null at the end. */
    @Nullable
    List<Entry> readBatch() {
        if (batches.isEmpty()) {
            batches = prefetch == null ? decodeBatches() : prefetch.join();
            prefetch = prefetching ? ForkJoinTask.adapt(this::decodeBatches).fork() : null;
        }
        return batches.poll();
    }

    @Override
    public void close() {
        if (prefetch != null) {
            prefetch.quietlyJoin();
        }
    }

    private ArrayDeque<List<Entry>> decodeBatches() {
        var decoded = new ArrayDeque<List<Entry>>();
        for (Entry entry : history.readEntries(PREFETCH_BATCH_COUNT * BATCH_US, prefetching)) {
            if (decoded.isEmpty()
                    || entry.timeUs() >= decoded.getLast().getFirst().timeUs() + BATCH_US) {
                decoded.add(new ArrayList<>());
            }
            decoded.getLast().add(entry);
        }
        return decoded;
    }
}
