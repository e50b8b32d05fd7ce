package dev.throng.simulation.runtime;

import dev.throng.protocol.node.DutyCycle;
import java.util.ArrayDeque;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.agrona.collections.LongArrayList;
import org.jspecify.annotations.Nullable;

/** Drives one {@link DutyCycle} as a server's thread does: it runs tasks, and polls after each batch and when due. */
public final class SimulatedThread {
    /** Tasks that arrive within this time share one poll. It is also the least time between two polls. */
    private static final long BATCH_NS = 50_000;

    private static final long MAX_POLL_DELAY_NS = TimeUnit.HOURS.toNanos(1);

    private final String name;
    private final EventLoop loop;
    private final DriftingClock clock;
    private final DutyCycle dutyCycle;
    private final LongSupplier transportPoll;
    private final ArrayDeque<Runnable> backlog = new ArrayDeque<>();
    private final Runnable pollTask = this::pollIfDue;
    /** The times of the poll events in the loop. A new one is earlier than all others, so this is a stack. */
    private final LongArrayList pollEventTimesNs = new LongArrayList();

    private long nextPollNs = Long.MAX_VALUE;
    private LongSupplier takeCostNs = () -> 0;
    private @Nullable SimulatedCpu cpu;
    private boolean computing;
    private boolean paused;
    private boolean stopped;

    /** {@code transportPoll} follows each poll of {@code component}, and returns its own deadline. */
    public SimulatedThread(
            String name, EventLoop loop, DriftingClock clock, DutyCycle dutyCycle, LongSupplier transportPoll) {
        this.name = name;
        this.loop = loop;
        this.clock = clock;
        this.dutyCycle = dutyCycle;
        this.transportPoll = transportPoll;
        requestPoll(0);
    }

    /** Runs {@code task} now, or when the thread resumes, or never if the thread has stopped. */
    public void execute(Runnable task) {
        if (stopped) {
            return;
        }
        if (paused) {
            backlog.add(task);
            return;
        }
        if (cpu != null) {
            backlog.add(task);
            cpu.addRunnableThread(this);
            return;
        }
        runTask(task);
        requestPoll(BATCH_NS);
    }

    /**
     * After each poll, the next waits for as long as {@code newTakeCostNs} says that the work since the previous one took. Tasks still
     * run, as a real thread reads its sockets between slices of its work.
     */
    public void setCostModel(LongSupplier newTakeCostNs) {
        takeCostNs = newTakeCostNs;
    }

    /** From now on, tasks and polls wait for {@code newCpu}. Such a thread must not be paused. */
    public void setCpu(SimulatedCpu newCpu) {
        cpu = newCpu;
    }

    public boolean isPaused() {
        return paused;
    }

    public void pause() {
        paused = true;
    }

    /** Continues. With {@code pollFirst}, timeouts fire before the messages that arrived during the pause are read. */
    public void resume(boolean pollFirst) {
        paused = false;
        if (pollFirst && !stopped && !computing) {
            poll();
        }
        while (!backlog.isEmpty()) {
            execute(backlog.removeFirst());
        }
        requestPoll(0);
    }

    /** Ends a pause that stood for the thread's own work. Unlike {@link #resume}, it polls only if a task or a deadline requires it. */
    public void continueCycle() {
        paused = false;
        while (!backlog.isEmpty()) {
            execute(backlog.removeFirst());
        }
        requestPoll(MAX_POLL_DELAY_NS);
    }

    public void stop() {
        stopped = true;
        backlog.clear();
    }

    /** Polls within {@code delayNs}, unless the thread is paused or stopped by then. */
    public void requestPoll(long delayNs) {
        nextPollNs = Math.min(nextPollNs, loop.nanoTime() + delayNs);
        if (pollEventTimesNs.isEmpty() || nextPollNs < pollEventTimesNs.getLong(pollEventTimesNs.size() - 1)) {
            pollEventTimesNs.addLong(nextPollNs);
            loop.schedule(nextPollNs, pollTask);
        }
    }

    void runCycle() {
        while (!backlog.isEmpty()) {
            runTask(backlog.removeFirst());
        }
        if (!stopped) {
            poll();
        }
    }

    private void pollIfDue() {
        pollEventTimesNs.removeAt(pollEventTimesNs.size() - 1);
        if (stopped || paused || computing) {
            return;
        }
        if (nextPollNs > loop.nanoTime()) {
            requestPoll(MAX_POLL_DELAY_NS);
        } else if (cpu == null) {
            poll();
        } else {
            cpu.addRunnableThread(this);
        }
    }

    private void runTask(Runnable task) {
        try {
            task.run();
        } catch (RuntimeException e) {
            throw describeFailure(e);
        }
    }

    private void poll() {
        nextPollNs = Long.MAX_VALUE;
        long dueNs;
        try {
            dueNs = Math.min(dutyCycle.poll(), transportPoll.getAsLong());
        } catch (RuntimeException e) {
            throw describeFailure(e);
        }
        long nowNs = clock.nanoTime();
        long delayNs = Math.clamp(dueNs, nowNs + BATCH_NS, nowNs + MAX_POLL_DELAY_NS) - nowNs;
        requestPoll(clock.toReferenceDuration(delayNs));
        long costNs = takeCostNs.getAsLong();
        if (costNs > 0) {
            computing = true;
            loop.schedule(loop.nanoTime() + costNs, this::finishComputation);
        } else {
            dutyCycle.onFlushed();
        }
    }

    private void finishComputation() {
        computing = false;
        dutyCycle.onFlushed();
        requestPoll(0);
    }

    private IllegalStateException describeFailure(RuntimeException cause) {
        return new IllegalStateException("%s failed: %s".formatted(name, cause), cause);
    }
}
