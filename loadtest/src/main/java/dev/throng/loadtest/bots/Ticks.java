package dev.throng.loadtest.bots;

import dev.throng.protocol.game.Limits;
import java.util.random.RandomGenerator;

/** Conversions to the bots' unit of time, the interval between two inputs. */
final class Ticks {
    static final int PER_SECOND = 1000 / Limits.TICK_MS;
    static final long NEVER = Long.MAX_VALUE;

    private Ticks() {}

    /** Returns a tick that is uniformly distributed {@code minSeconds..maxSeconds} after {@code tick}. */
    static long drawUniform(long tick, double minSeconds, double maxSeconds, RandomGenerator random) {
        return tick + Math.round(random.nextDouble(minSeconds, maxSeconds) * PER_SECOND);
    }

    /** Returns the first tick after {@code tick} of a process with {@code ratePerSecond} events, at most one a tick. */
    static long drawNextEvent(long tick, double ratePerSecond, RandomGenerator random) {
        if (ratePerSecond <= 0) {
            return NEVER;
        }
        double probability = Math.min(1, ratePerSecond / PER_SECOND);
        double failureCount = StrictMath.log1p(-random.nextDouble()) / StrictMath.log1p(-probability);
        return tick + 1 + (long) Math.min(failureCount, Integer.MAX_VALUE);
    }
}
