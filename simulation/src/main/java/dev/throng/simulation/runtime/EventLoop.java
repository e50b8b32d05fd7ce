package dev.throng.simulation.runtime;

import dev.throng.protocol.node.Clock;
import java.util.PriorityQueue;

/** Virtual time. Events run in order of time, and at equal times in the order in which they were scheduled. */
public final class EventLoop implements Clock {
    private record Event(long timeNs, long sequence, Runnable task) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return timeNs != other.timeNs ? Long.compare(timeNs, other.timeNs) : Long.compare(sequence, other.sequence);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private long nowNs;
    private long scheduledCount;
    private long traceHash;

    @Override
    public long nanoTime() {
        return nowNs;
    }

    /** Runs {@code task} at {@code timeNs}, or next if that time has passed. */
    public void schedule(long timeNs, Runnable task) {
        events.add(new Event(Math.max(timeNs, nowNs), scheduledCount++, task));
    }

    public void scheduleAfter(long delayNs, Runnable task) {
        schedule(nowNs + delayNs, task);
    }

    public void schedulePeriodically(long periodNs, Runnable task) {
        scheduleAfter(periodNs, () -> {
            task.run();
            schedulePeriodically(periodNs, task);
        });
    }

    /** Runs the events of the next {@code durationNs}. */
    public void runFor(long durationNs) {
        long endNs = nowNs + durationNs;
        for (Event event = events.peek(); event != null && event.timeNs <= endNs; event = events.peek()) {
            events.remove();
            nowNs = event.timeNs;
            event.task.run();
        }
        nowNs = endNs;
    }

    /** Adds {@code value} and the current time to the trace hash. */
    public void recordTrace(long value) {
        traceHash = (Long.rotateLeft(traceHash, 17) + nowNs + value) * 0x9E3779B97F4A7C15L;
    }

    /** Returns a hash of every message and its time, which is equal in two runs of one seed. */
    public long getTraceHash() {
        return traceHash;
    }
}
