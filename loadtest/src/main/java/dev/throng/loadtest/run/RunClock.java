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
        long startNs = System.nanoTime() + Duration.between(now, start).toNanos();
        // A client loop's timers fire on whole milliseconds, and any lag behind an input's due time counts as latency.
        return new RunClock(startNs - Math.floorMod(startNs, 1_000_000));
    }

    /** Returns the time since the start, which is negative before it. */
    double getSeconds() {
        return (System.nanoTime() - startNs) / 1e9;
    }

    /** Returns the time until the next whole second after the start. */
    long getNanosUntilNextSecond() {
        double seconds = getSeconds();
        return Scenario.toNanos(Math.max(1, Math.floor(seconds) + 1) - seconds);
    }

    void sleepUntil(double seconds) throws InterruptedException {
        Thread.sleep(Duration.ofNanos(Scenario.toNanos(seconds - getSeconds())));
    }
}
