package dev.throng.world.shard;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldStatus;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** The counters and recent history that a node reports. */
public final class WorldMetrics {
    private static final int MAX_HISTORY_SIZE = 256;
    private static final long HISTORY_NS = TimeUnit.SECONDS.toNanos(60);

    /** A history record, which is built with its age when it is listed. */
    private record Timed<T>(long timeNs, Function<Long, T> withAgeMs) {}

    private final Clock clock;
    private final ClusterLoad clusterLoad;
    private final Map<String, Long> counters = new TreeMap<>();
    private final ArrayDeque<Timed<WorldStatus.TreeChange>> changes = new ArrayDeque<>();
    private final ArrayDeque<Timed<WorldStatus.Refusal>> refusals = new ArrayDeque<>();
    private final PeakWindow tickMicros = new PeakWindow(TimeUnit.MILLISECONDS.toNanos(250));
    private final PeakWindow skewMicros = new PeakWindow(TimeUnit.MILLISECONDS.toNanos(250));

    WorldMetrics(Clock clock, ClusterLoad clusterLoad) {
        this.clock = clock;
        this.clusterLoad = clusterLoad;
        List.of(
                        WorldStatus.HANDOFFS,
                        WorldStatus.REPARTITION_MOVES,
                        WorldStatus.SPLITS,
                        WorldStatus.MERGES,
                        WorldStatus.TICKS,
                        WorldStatus.TICK_OVERRUNS,
                        WorldStatus.REFUSALS,
                        WorldStatus.STATE_DIVERGENCES)
                .forEach(name -> counters.put(name, 0L));
    }

    /** Adds 1 to a counter, and returns its previous value. */
    public long increment(String name) {
        return counters.merge(name, 1L, Long::sum) - 1;
    }

    public void add(String name, long amount) {
        counters.merge(name, amount, Long::sum);
    }

    public void recordTick(long durationNs) {
        increment(WorldStatus.TICKS);
        if (durationNs > Limits.TICK_NS) {
            increment(WorldStatus.TICK_OVERRUNS);
        }
        tickMicros.record(clock.nanoTime(), durationNs / 1000);
    }

    public void recordSkew(long leadNs) {
        skewMicros.record(clock.nanoTime(), leadNs / 1000);
    }

    public void recordTreeChange(boolean merge, int parentId, int childId, Rectangle bounds, String reason) {
        long index = increment("treeChanges");
        increment(merge ? WorldStatus.MERGES : WorldStatus.SPLITS);
        append(changes, ageMs -> new WorldStatus.TreeChange(index, ageMs, merge, parentId, childId, bounds, reason));
    }

    public void recordRefusal(
            WorldStatus.Refusal.Kind kind, AdmissionStatus.Reason reason, Position position, int requestedCount) {
        long index = increment(WorldStatus.REFUSALS);
        long load = clusterLoad.countAvatars();
        long capacity = clusterLoad.sumCapacity();
        append(
                refusals,
                ageMs -> new WorldStatus.Refusal(index, ageMs, kind, reason, position, requestedCount, load, capacity));
    }

    public Map<String, Long> copyCounters() {
        return new TreeMap<>(counters);
    }

    public long getMaxTickMicros() {
        return tickMicros.getPeak(clock.nanoTime(), TimeUnit.SECONDS.toNanos(1));
    }

    public long getMaxSkewMicros() {
        return skewMicros.getPeak(clock.nanoTime(), TimeUnit.SECONDS.toNanos(1));
    }

    public List<WorldStatus.TreeChange> listChanges() {
        return list(changes);
    }

    public List<WorldStatus.Refusal> listRefusals() {
        return list(refusals);
    }

    private <T> void append(ArrayDeque<Timed<T>> history, Function<Long, T> withAgeMs) {
        if (history.size() == MAX_HISTORY_SIZE) {
            history.remove();
        }
        history.add(new Timed<>(clock.nanoTime(), withAgeMs));
    }

    private <T> List<T> list(ArrayDeque<Timed<T>> history) {
        long nowNs = clock.nanoTime();
        return history.stream()
                .filter(timed -> nowNs - timed.timeNs < HISTORY_NS)
                .map(timed -> timed.withAgeMs.apply(TimeUnit.NANOSECONDS.toMillis(nowNs - timed.timeNs)))
                .toList();
    }
}
