package dev.throng.client;

import dev.throng.protocol.game.Limits;
import java.util.concurrent.TimeUnit;

/**
 * The earliest deadline of one part of a client. Its task may run early, and then requests the deadline again. A client that takes part in
 * {@link ClientLoop#runBatch} is visited every tick, so the loop gets only the deadlines that precede the next visit.
 */
final class ClientTimer {
    /** Checks its deadlines, and requests the next one. */
    interface Task {
        /** Without {@code socketRead}, datagrams may be waiting in a polled socket. */
        void onTimer(boolean socketRead);
    }

    private static final long NEVER = Long.MAX_VALUE;

    /** A deadline that precedes the next visit by less than the loop's own resolution waits for that visit. */
    private static final long VISIT_INTERVAL_NS = Limits.TICK_NS - TimeUnit.MILLISECONDS.toNanos(1);

    private final ClientLoop loop;
    private final Task task;
    private long dueNs = NEVER;
    private long scheduledNs = NEVER;
    private long nextVisitNs = NEVER;

    ClientTimer(ClientLoop loop, Task task) {
        this.loop = loop;
        this.task = task;
    }

    long prefetchState() {
        return dueNs;
    }

    /** Makes the task run at {@code timeNs} or sooner. */
    void requestRun(long timeNs) {
        if (timeNs >= dueNs) {
            return;
        }
        dueNs = timeNs;
        if (timeNs < nextVisitNs) {
            scheduledNs = timeNs;
            loop.schedule(timeNs, () -> {
                if (scheduledNs == timeNs) {
                    runTask(false);
                }
            });
        }
    }

    /** Runs the task if it is due before the next visit. Call it every tick, directly after reading the socket. */
    void onVisit(long nowNs) {
        nextVisitNs = nowNs + VISIT_INTERVAL_NS;
        if (dueNs < nextVisitNs) {
            runTask(true);
        }
    }

    private void runTask(boolean socketRead) {
        dueNs = NEVER;
        scheduledNs = NEVER;
        task.onTimer(socketRead);
    }
}
