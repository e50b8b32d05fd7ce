package dev.throng.loadtest.cluster;

import java.io.IOException;
import java.time.Duration;

/** Waits for a condition of other processes. */
public final class Polling {
    private Polling() {}

    /** A condition whose check may fail. */
    public interface Condition {
        boolean isMet() throws IOException;
    }

    /** Checks {@code condition} at each {@code interval}; throws if it is not met within {@code timeout}. */
    public static void waitUntil(String description, Duration timeout, Duration interval, Condition condition)
            throws IOException {
        long deadlineNs = System.nanoTime() + timeout.toNanos();
        while (!condition.isMet()) {
            if (System.nanoTime() - deadlineNs > 0) {
                throw new IOException(
                        "timeout of %d s expired while waiting for %s".formatted(timeout.toSeconds(), description));
            }
            try {
                Thread.sleep(interval);
            } catch (InterruptedException e) {
                Thread.currentThread().interrupt();
                throw new IOException("interrupted while waiting for " + description, e);
            }
        }
    }
}
