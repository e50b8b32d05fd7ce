package dev.throng.gateway.metrics;

import java.util.Map;
import java.util.concurrent.atomic.AtomicLongArray;

/** One thread's share of each {@link Counter}. Only that thread changes them, and any thread may export them. */
@SuppressWarnings("EnumOrdinal") // Some counters grow with each input.
public final class Counters {
    private final AtomicLongArray values = new AtomicLongArray(Counter.values().length);

    public void increment(Counter counter) {
        add(counter, 1);
    }

    public void add(Counter counter, long amount) {
        set(counter, values.getPlain(counter.ordinal()) + amount);
    }

    /** Only the owning thread may call it. */
    public long get(Counter counter) {
        return values.getPlain(counter.ordinal());
    }

    public void set(Counter counter, long value) {
        values.setOpaque(counter.ordinal(), value);
    }

    /** Adds each value to the total with the counter's name. */
    public void addToTotals(Map<String, Long> totals) {
        for (Counter counter : Counter.values()) {
            totals.merge(counter.getMetricName(), values.getOpaque(counter.ordinal()), Long::sum);
        }
    }
}
