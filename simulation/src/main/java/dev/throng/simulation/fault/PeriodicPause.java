package dev.throng.simulation.fault;

import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.runtime.EventLoop;
import java.util.random.RandomGenerator;

/** Applies {@link Fault.Kind#SLOW_CPU} to one process, from its creation until {@link #cancel}. */
final class PeriodicPause {
    private final EventLoop loop;
    private final SimulatedProcess process;
    private final RandomGenerator random;
    private boolean cancelled;

    PeriodicPause(EventLoop loop, SimulatedProcess process, RandomGenerator random) {
        this.loop = loop;
        this.process = process;
        this.random = random;
        startPeriod();
    }

    void cancel() {
        cancelled = true;
        process.resume(random);
    }

    private void startPeriod() {
        process.pause();
        scheduleUnlessCancelled(Fault.SLOW_CPU_STOPPED_SECONDS, () -> process.resume(random));
        scheduleUnlessCancelled(Fault.SLOW_CPU_PERIOD_SECONDS, this::startPeriod);
    }

    private void scheduleUnlessCancelled(double delaySeconds, Runnable action) {
        loop.scheduleAfter(Scenario.toNanos(delaySeconds), () -> {
            if (!cancelled) {
                action.run();
            }
        });
    }
}
