package dev.throng.server;

import dev.throng.server.admin.ApiException;
import dev.throng.server.net.ComponentLoop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Waits for results from the components' threads. A call that a stalled thread does not answer throws {@link ApiException}. */
final class LoopCalls {
    static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

    private LoopCalls() {}

    static <T> T callLoop(ComponentLoop loop, Supplier<T> task) {
        return waitForResult(loop.call(task), CALL_TIMEOUT, "the " + loop.getThreadName() + " thread");
    }

    static <T> T waitForResult(CompletableFuture<T> result, Duration timeout, String description) {
        try {
            return result.orTimeout(timeout.toMillis(), TimeUnit.MILLISECONDS).join();
        } catch (CompletionException e) {
            throw new ApiException(
                    ApiException.UNAVAILABLE,
                    "%s gave no answer within %d s".formatted(description, timeout.toSeconds()));
        }
    }
}
