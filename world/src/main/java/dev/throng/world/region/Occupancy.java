package dev.throng.world.region;

import dev.throng.protocol.node.Rectangle;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.NodeContext;
import java.util.ArrayDeque;
import java.util.DoubleSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** Where a region's crowd stands and has stood. All rectangles leave out the outermost few avatars on each side. */
public final class Occupancy {
    private static final long INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);
    private static final long RECENT_WINDOW_NS = TimeUnit.SECONDS.toNanos(65);

    /** Longer than a merge window, so that a region which can merge does that instead of being parked. */
    private static final long VACANCY_NS = TimeUnit.SECONDS.toNanos(75);

    /** The time in which a new area receives its avatars. */
    private static final long FILL_NS = TimeUnit.SECONDS.toNanos(3);

    /** The bounds over a shorter time say too little of where a swaying crowd goes. */
    private static final long MIN_HISTORY_NS = TimeUnit.SECONDS.toNanos(45);

    private record Sample(long timeNs, Rectangle bounds) {}

    private final NodeContext context;
    private final ArrayDeque<Sample> samples = new ArrayDeque<>();
    /** The inherited bounds, and every median of the crowd. Unlike its bounds, a crowd that only thins keeps its median. */
    private Rectangle crowdedBounds;

    private Rectangle formerCrowd;
    private final long startNs;
    private long nextSampleNs;
    private long vacantNs;
    private boolean occupied;
    private boolean inheritedVacancy;

    /** If {@code expectedVacant}, the area counts as vacant as soon as it has had the time to fill.
     * {@code formerCrowd} is {@link #getFormerCrowd} of the parent. */
    Occupancy(NodeContext context, boolean expectedVacant, Rectangle formerCrowd) {
        this.formerCrowd = formerCrowd;
        this.crowdedBounds = formerCrowd;
        this.context = context;
        this.startNs = context.getDemandTimeNs();
        this.nextSampleNs = startNs;
        this.vacantNs = context.getDemandTimeNs() + (expectedVacant ? FILL_NS : VACANCY_NS);
    }

    /** Creates the occupancy of an area that another leader has measured until now. */
    static Occupancy createInherited(NodeContext context, Rectangle formerCrowd) {
        var occupancy = new Occupancy(context, false, formerCrowd);
        occupancy.inheritedVacancy = true;
        return occupancy;
    }

    /** Returns whether the area came from another leader, has had the time to fill, and has not been occupied since. */
    public boolean hasInheritedVacancy() {
        return inheritedVacancy && context.getDemandTimeNs() - startNs >= FILL_NS;
    }

    /** Returns whether the demand has been at most {@link Capacity#VACANT} for longer than a merge window. */
    public boolean isVacant() {
        return context.getDemandTimeNs() - vacantNs >= 0;
    }

    /** Returns whether the latest demand was above {@link Capacity#VACANT}. */
    public boolean isOccupied() {
        return occupied;
    }

    /** Counts the region as vacant until it is occupied again. */
    public void markVacant() {
        vacantNs = context.getDemandTimeNs();
    }

    /** Returns the bounds of the crowd in the latest sample. */
    public Rectangle getBounds() {
        return samples.isEmpty() ? Rectangle.EMPTY : samples.getLast().bounds;
    }

    /** Returns the bounds of the crowd over the last 65 s, if there was one and the history covers most of that time. */
    public Optional<Rectangle> findRecentBounds() {
        return context.getDemandTimeNs() - startNs < MIN_HISTORY_NS
                ? Optional.empty()
                : samples.stream().map(Sample::bounds).reduce(Rectangle::union);
    }

    /** Returns the bounds of the crowd at all times. */
    public Rectangle getFormerCrowd() {
        return formerCrowd;
    }

    /** Returns the bounds that {@link #wasCrowded} tests. */
    public Rectangle getCrowdedBounds() {
        return crowdedBounds;
    }

    /** Returns whether a crowd has stood in {@code bounds}. */
    public boolean wasCrowded(Rectangle bounds) {
        return !bounds.isEmpty() && crowdedBounds.intersects(bounds);
    }

    /** Takes a sample once a second. {@code demandSource} reports each group at the point by which it crosses borders. */
    void measure(Consumer<DemandSink> demandSource) {
        long nowNs = context.getDemandTimeNs();
        if (nowNs - nextSampleNs < 0) {
            return;
        }
        nextSampleNs = nowNs + INTERVAL_NS;
        samples.removeIf(sample -> nowNs - sample.timeNs > RECENT_WINDOW_NS);
        IntStream.Builder xs = IntStream.builder();
        IntStream.Builder ys = IntStream.builder();
        var demand = new DoubleSummaryStatistics();
        demandSource.accept((x, y, weight) -> {
            xs.add(x);
            ys.add(y);
            demand.accept(weight);
        });
        int outlierCount = (int) (context.getCapacity() * Capacity.VACANT);
        occupied = Math.round(demand.getSum()) > outlierCount;
        if (!occupied) {
            return;
        }
        inheritedVacancy = false;
        vacantNs = nowNs + VACANCY_NS;
        if (nowNs - startNs >= FILL_NS) {
            addSample(xs.build().sorted().toArray(), ys.build().sorted().toArray(), outlierCount);
        }
    }

    private void addSample(int[] xs, int[] ys, int outlierCount) {
        int first = Math.min(outlierCount, xs.length / 3);
        int last = xs.length - 1 - first;
        samples.add(
                new Sample(context.getDemandTimeNs(), new Rectangle(xs[first], ys[first], xs[last] + 1, ys[last] + 1)));
        if (xs.length > context.getCapacity() * Capacity.FRAGMENT) {
            int middle = xs.length / 2;
            crowdedBounds = extend(crowdedBounds, Rectangle.ofPoint(xs[middle], ys[middle]));
            formerCrowd = extend(formerCrowd, getBounds());
        }
    }

    private static Rectangle extend(Rectangle bounds, Rectangle addition) {
        return bounds.isEmpty() ? addition : bounds.union(addition);
    }
}
