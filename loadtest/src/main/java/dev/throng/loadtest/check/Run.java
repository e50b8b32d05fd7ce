package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.RunPlan;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;

/** What the checks share: facts about the run, learnt ahead of the records being judged, and their results. */
final class Run {
    static final long SECOND_US = 1_000_000;

    final RunPlan plan;
    final TimeSeries series = new TimeSeries();
    final Findings findings = new Findings(series);

    /** The tick, skew and update rate limits that were missed within the warm-up. They are reported, but are no violations. */
    final Findings warmupMisses = new Findings(new TimeSeries());

    final AvatarRegistry avatars;
    final GroundObjects objects = new GroundObjects();
    final PositionHistory positions;
    final ZoneMap zones = new ZoneMap();
    final DeadlineExemptions exemptions;
    final FaultSchedule faults;

    /** Latency is judged in the seconds from {@code firstJudgedSecond} until {@code endSecond}. */
    final int firstJudgedSecond;

    /** An early stop lowers it, before any record from that time on is judged. */
    int endSecond;

    private final Map<String, LongAdder> evidenceCounts = new ConcurrentHashMap<>();
    private final boolean parallel;
    private boolean stopped;

    Run(RunPlan plan, boolean parallel) {
        this.parallel = parallel;
        this.plan = plan;
        avatars = new AvatarRegistry(series, plan.avatarCount());
        positions = new PositionHistory(avatars);
        firstJudgedSecond = (int) Math.ceilDiv(plan.warmupMs(), 1000);
        endSecond = (int) Math.ceilDiv(plan.durationMs(), 1000);
        exemptions = new DeadlineExemptions(plan, avatars, positions, zones, () -> endSecond * SECOND_US);
        faults = new FaultSchedule(avatars, exemptions);
    }

    static int toSecond(long timeUs) {
        return (int) Math.max(0, timeUs / SECOND_US);
    }

    /** Activities are most of a history, and each concerns one avatar, so those of different histories are learnt concurrently. */
    void learnBatch(List<Entry> entries) {
        var activityEntries = new TreeMap<Integer, List<Entry>>();
        for (Entry entry : entries) {
            learn(entry);
            if (!entry.activities().isEmpty()) {
                activityEntries
                        .computeIfAbsent(entry.historyIndex(), _ -> new ArrayList<>())
                        .add(entry);
            }
        }
        positions.reserveAvatars();
        forEachConcurrently(
                List.copyOf(activityEntries.values()), ofHistory -> ofHistory.forEach(this::learnActivities));
    }

    private void learnActivities(Entry entry) {
        for (HistoryRecord.Activity activity : entry.activities()) {
            Avatar avatar = avatars.get(activity.avatarId());
            long startUs = entry.toRunTimeUs(activity.second() * SECOND_US);
            // Two histories have the same avatar if a shard was played twice.
            synchronized (avatar) {
                avatar.learnActivity(activity, startUs);
                positions.learnActivity(avatar, activity, startUs);
            }
        }
    }

    private void learn(Entry entry) {
        if (entry.record() instanceof HistoryRecord.StopScheduled(long endUs) && endUs < plan.durationMs() * 1000) {
            endSecond = Math.min(endSecond, toSecond(entry.toRunTimeUs(endUs)));
            stopped = true;
        }
        if (entry.record() instanceof HistoryRecord.NodeZone node) {
            zones.learn(node);
        }
        avatars.learn(entry);
        objects.learn(entry);
        faults.learn(entry);
    }

    /** Passes each element, in any order and on any thread. The report must not depend on that order. */
    <T> void forEachConcurrently(Collection<T> elements, Consumer<T> consumer) {
        if (parallel) {
            elements.parallelStream().forEach(consumer);
        } else {
            elements.forEach(consumer);
        }
    }

    /** Returns whether a shard was told to end before the scenario's duration. */
    boolean isStopped() {
        return stopped;
    }

    boolean isWarmup(long timeUs) {
        return timeUs < firstJudgedSecond * SECOND_US;
    }

    /** Returns the findings that take a miss of a tick, skew or update rate limit at {@code endUs}. */
    Findings selectFindings(long endUs) {
        return isWarmup(endUs) ? warmupMisses : findings;
    }

    boolean isJudgedSecond(int second) {
        return second >= firstJudgedSecond && second < endSecond;
    }

    /** Returns whether the latency of the inputs that were due in {@code second} counts toward the goal. */
    boolean isLatencyJudged(int second) {
        return isJudgedSecond(second)
                && !exemptions.isZoneSettling(new Interval(second * SECOND_US, (second + 1) * SECOND_US - 1));
    }

    /** Returns the allowance for the two client network legs. */
    long getRoundTripUs() {
        return plan.clientRoundTripMs() * 1000L;
    }

    double getJudgedMax(Metric metric) {
        return series.findMax(metric, firstJudgedSecond, endSecond);
    }

    /** Counts what a check looked at, so that the report shows a check that had nothing to judge. */
    void countEvidence(String name, long count) {
        evidenceCounts.computeIfAbsent(name, _ -> new LongAdder()).add(count);
    }

    Map<String, Long> getEvidenceCounts() {
        var counts = new TreeMap<String, Long>();
        evidenceCounts.forEach((name, count) -> counts.put(name, count.sum()));
        return counts;
    }
}
