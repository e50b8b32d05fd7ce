package dev.throng.server.admin;

import java.util.concurrent.Semaphore;
import java.util.function.Supplier;

/** Bounds the requests that wait for a shard. Each holds one of the port's 512 connections, and the others remain for probes and metrics. */
final class WaitingRequests {
    static final int MAX_COUNT = 448;

    private final Semaphore permits = new Semaphore(MAX_COUNT);

    <T> T waitForWorld(Supplier<T> request) {
        if (!permits.tryAcquire()) {
            throw new ApiException(
                    ApiException.UNAVAILABLE,
                    "maxWaitingRequests=%d are waiting at this node; repeat the request later".formatted(MAX_COUNT));
        }
        try {
            return request.get();
        } finally {
            permits.release();
        }
    }
}
