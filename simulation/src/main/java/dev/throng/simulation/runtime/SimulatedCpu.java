package dev.throng.simulation.runtime;

import java.util.LinkedHashSet;
import java.util.SequencedSet;

/** A CPU that runs its {@link SimulatedThread}s in turn. A thread's cycle occupies it for the costs that were added meanwhile. */
public final class SimulatedCpu {
    private final EventLoop loop;
    private final long cycleCostNs;
    private final SequencedSet<SimulatedThread> runQueue = new LinkedHashSet<>();

    private double availableFraction = 1;
    private long usedNs;
    private boolean busy;

    public SimulatedCpu(EventLoop loop, long cycleCostNs) {
        this.loop = loop;
        this.cycleCostNs = cycleCostNs;
    }

    /** Leaves the threads only {@code fraction} of the time, as a host does that takes the rest. */
    public void setAvailableFraction(double fraction) {
        availableFraction = fraction;
    }

    public long getUsedNs() {
        return usedNs;
    }

    /** Charges the running cycle. */
    public void addCost(long costNs) {
        usedNs += costNs;
    }

    void addRunnableThread(SimulatedThread thread) {
        runQueue.add(thread);
        if (!busy) {
            busy = true;
            loop.scheduleAfter(0, this::runNextThread);
        }
    }

    private void runNextThread() {
        busy = !runQueue.isEmpty();
        if (busy) {
            long initialUsedNs = usedNs;
            addCost(cycleCostNs);
            runQueue.removeFirst().runCycle();
            loop.scheduleAfter((long) ((usedNs - initialUsedNs) / availableFraction), this::runNextThread);
        }
    }
}
