package dev.throng.loadtest.run;

import dev.throng.loadtest.scenario.Scenario;
import java.time.Duration;
import java.time.Instant;

/**
 * A scenario's time in one process. Processes agree on the start as a wall-clock instant, which each converts once.
 *
 * @param startNs the start on the scale of {@link System#nanoTime}
 */
record RunClock(long startNs) {
    static RunClock startingAt(Instant start) {
        Instant now = Instant.now();
        return new RunClock(System.nanoTime() + Duration.between(now, start).toNanos());
    }

    /** Returns the time since the start, which is negative before it. */
    double getSeconds() {
        return (System.nanoTime() - startNs) / 1e9;
    }

    void sleepUntil(double seconds) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(Scenario.toNanos(seconds - getSeconds())));
    }
}
