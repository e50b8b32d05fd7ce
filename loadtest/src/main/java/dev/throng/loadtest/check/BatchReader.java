package dev.throng.loadtest.check;

import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ForkJoinTask;
import org.jspecify.annotations.Nullable;

/** Divides a history into batches by time, and can decode the next ones on another thread. */
final class BatchReader implements AutoCloseable {
    private static final long BATCH_US = 50_000;
    private static final int PREFETCH_BATCH_COUNT = 20;

    private final MergedHistory history;
    private final boolean prefetching;
    private ArrayDeque<List<Entry>> batches = new ArrayDeque<>();
    private @Nullable ForkJoinTask<ArrayDeque<List<Entry>>> prefetch;
    private @Nullable Entry nextEntry;

    BatchReader(MergedHistory history, boolean prefetching) {
        this.history = history;
        this.prefetching = prefetching;
        nextEntry = history.readEntry();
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
        Entry entry = nextEntry;
        while (entry != null && decoded.size() < PREFETCH_BATCH_COUNT) {
            var batch = new ArrayList<Entry>();
            long endUs = entry.timeUs() + BATCH_US;
            for (; entry != null && entry.timeUs() < endUs; entry = history.readEntry()) {
                batch.add(entry);
            }
            decoded.add(batch);
        }
        nextEntry = entry;
        return decoded;
    }
}
