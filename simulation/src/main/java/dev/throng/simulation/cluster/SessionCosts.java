package dev.throng.simulation.cluster;

import dev.throng.gateway.SessionWorker;
import dev.throng.gateway.metrics.Counter;
import java.util.function.LongSupplier;

/** The virtual time that the session threads of one dedicated gateway take for their work. By default they take none. */
final class SessionCosts {
    /** On real processes, reading and relaying an input takes about a third of a session's tick. */
    private static final double INPUT_FRACTION = 0.35;

    private long sessionTickNs;

    void setSessionTickNs(long newSessionTickNs) {
        sessionTickNs = newSessionTickNs;
    }

    /** Returns a supplier of the time that {@code worker} has taken since the previous call. */
    LongSupplier createMeter(SessionWorker worker) {
        return new LongSupplier() {
            private double chargedTickCount;

            @Override
            public long getAsLong() {
                double tickCount = worker.getCount(Counter.INPUTS_RELAYED) * INPUT_FRACTION
                        + worker.getCount(Counter.VIEW_FRAMES) * (1 - INPUT_FRACTION);
                long costNs = (long) ((tickCount - chargedTickCount) * sessionTickNs);
                chargedTickCount = tickCount;
                return costNs;
            }
        };
    }
}
