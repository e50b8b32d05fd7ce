package dev.throng.loadtest.run;

import java.util.concurrent.CompletableFuture;

/** Turns SIGTERM and SIGINT into a stop request, and delays the process's exit until {@link #close}. */
final class StopSignal implements AutoCloseable {
    private final CompletableFuture<Boolean> successful = new CompletableFuture<>();
    private final Thread hook;

    StopSignal(Runnable stopRequest) {
        hook = new Thread(() -> {
            stopRequest.run();
            if (successful.join()) {
                Runtime.getRuntime().halt(0);
            }
        });
        Runtime.getRuntime().addShutdownHook(hook);
    }

    /** Lets a process that got a signal exit at once with status 0. */
    void markSuccessful() {
        successful.complete(true);
    }

    @Override
    public void close() {
        successful.complete(false);
        try {
            Runtime.getRuntime().removeShutdownHook(hook);
        } catch (IllegalStateException _) {
            // The hook is running, and ends the process.
        }
    }
}
