package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.loadtest.history.Promise;
import dev.throng.loadtest.history.RunPlan;
import dev.throng.protocol.game.Limits;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.agrona.collections.Int2ObjectHashMap;

/** Checks that the bots offered the planned load on schedule, and totals bandwidth and stale marks (P4). */
final class LoadCheck implements Check {
    private static final double MAX_LATE_INPUT_FRACTION = 0.01;
    private static final double MIN_OFFERED_INPUT_FRACTION = 0.95;
    private static final double MAX_STALE_FRACTION = 0.001;
    /** Half a latency window. */
    private static final long MAX_START_SPREAD_US = 5_000_000;

    private static final int INPUTS_PER_SECOND = 1000 / Limits.TICK_MS;

    /** Sums over the activity of several clients or seconds. */
    private static final class Totals {
        long clientSecondCount;
        long byteCount;
        long observationCount;
        long markedCount;
        long expectedInputCount;
        long inputCount;
        long lateInputCount;

        void add(Activity activity) {
            clientSecondCount++;
            byteCount += activity.byteCount();
            observationCount += activity.observationCount();
            markedCount += activity.markedCount();
        }

        void add(Totals other) {
            clientSecondCount += other.clientSecondCount;
            byteCount += other.byteCount;
            observationCount += other.observationCount;
            markedCount += other.markedCount;
            expectedInputCount += other.expectedInputCount;
            inputCount += other.inputCount;
            lateInputCount += other.lateInputCount;
        }

        double getBytesPerClientPerSecond() {
            return Math.rint(byteCount / (double) Math.max(1, clientSecondCount));
        }

        double getStaleFraction() {
            return markedCount / (double) Math.max(1, observationCount);
        }
    }

    /** The totals of one entry, or of the run. */
    private static final class Summary {
        final Totals judged = new Totals();
        final Totals faultFree = new Totals();
        final Map<String, Totals> populations = new HashMap<>();
        final Int2ObjectHashMap<Totals> seconds = new Int2ObjectHashMap<>();

        Totals getPopulation(String name) {
            return populations.computeIfAbsent(name, _ -> new Totals());
        }

        Totals getSecond(int second) {
            return seconds.computeIfAbsent(second, (int _) -> new Totals());
        }

        synchronized void add(Summary other) {
            judged.add(other.judged);
            faultFree.add(other.faultFree);
            other.populations.forEach((name, totals) -> getPopulation(name).add(totals));
            other.seconds.forEachInt((second, totals) -> getSecond(second).add(totals));
        }
    }

    private final Run run;
    private final List<RunPlan> plans;
    private final long startSpreadUs;
    private final Summary summary = new Summary();
    private int endedHistoryCount;
    private double worstLateFraction;
    private boolean socketsPolled;

    LoadCheck(Run run, List<RunPlan> plans, long startSpreadUs) {
        this.run = run;
        this.startSpreadUs = startSpreadUs;
        this.plans = plans;
    }

    /** Returns, at the end, whether every shard's history is present and was closed. */
    boolean isComplete() {
        return endedHistoryCount == plans.size() && countShards() == getPlannedShardCount();
    }

    boolean areSocketsPolled() {
        return socketsPolled;
    }

    double getStaleFraction() {
        return summary.faultFree.getStaleFraction();
    }

    double getWorstLateFraction() {
        return TimeSeries.round(worstLateFraction);
    }

    double getBytesPerClientPerSecond() {
        return summary.judged.getBytesPerClientPerSecond();
    }

    double getBytesPerClientPerSecond(String population) {
        return summary.getPopulation(population).getBytesPerClientPerSecond();
    }

    @Override
    public void onEntries(List<Entry> entries) {
        socketsPolled |= entries.stream().anyMatch(entry -> entry.record() instanceof HistoryRecord.SocketsPolled);
        endedHistoryCount += (int) entries.stream()
                .filter(entry -> entry.record() instanceof HistoryRecord.RunEnded)
                .count();
        run.forEachConcurrently(
                entries.stream().filter(entry -> !entry.activities().isEmpty()).toList(), entry -> {
                    var part = new Summary();
                    for (Activity activity : entry.activities()) {
                        addActivity(part, activity, entry.toRunTimeUs(activity.second() * Run.SECOND_US));
                    }
                    summary.add(part);
                });
    }

    @Override
    public void finish() {
        summary.seconds.forEachInt((second, totals) -> {
            run.series.set(Metric.INPUTS, second, (double) totals.inputCount);
            run.series.set(Metric.LATE_INPUTS, second, (double) totals.lateInputCount);
            run.series.set(Metric.BYTES_PER_CLIENT, second, totals.getBytesPerClientPerSecond());
            run.series.set(Metric.STALE_FRACTION, second, totals.getStaleFraction());
        });
        if (run.plan.timingChecked() && getStaleFraction() > MAX_STALE_FRACTION) {
            run.findings.reportTiming(
                    Promise.P4,
                    run.endSecond * Run.SECOND_US,
                    "%.3f%% of first-tier observations were marked stale without a fault; the limit is 0.1%%",
                    100 * getStaleFraction());
        }
        checkCompleteness();
    }

    private void addActivity(Summary part, Activity activity, long startUs) {
        Avatar avatar = run.avatars.get(activity.avatarId());
        long middleUs = startUs + Run.SECOND_US / 2;
        Totals second = part.getSecond(Run.toSecond(middleUs));
        second.add(activity);
        second.inputCount += activity.inputCount();
        second.lateInputCount += activity.lateInputCount();
        if (!run.isJudgedSecond(Run.toSecond(middleUs))) {
            return;
        }
        part.judged.add(activity);
        part.getPopulation(avatar.population).add(activity);
        var interval = new Interval(startUs - Run.SECOND_US, startUs + Run.SECOND_US);
        if (activity.observationCount() > 0 && !run.exemptions.isStaleMarkExempt(avatar, interval)) {
            part.faultFree.add(activity);
        }
        if (avatar.wasPlaying(interval.startUs(), interval.endUs() + Run.SECOND_US)) {
            part.judged.expectedInputCount += INPUTS_PER_SECOND;
            part.judged.inputCount += activity.inputCount();
        }
    }

    private void checkCompleteness() {
        if (startSpreadUs > MAX_START_SPREAD_US) {
            run.findings.reportLoadMissed(
                    "the shards started %.1f s apart; the limit is 5 s. Give all the same --start-at, on synchronised clocks",
                    startSpreadUs / 1e6);
        }
        if (endedHistoryCount < plans.size()) {
            run.findings.reportLoadMissed(
                    "%d of %d histories end before their run did", plans.size() - endedHistoryCount, plans.size());
        }
        if (countShards() < getPlannedShardCount()) {
            run.findings.reportLoadMissed("only %d of %d shards have a history", countShards(), getPlannedShardCount());
        }
        if (run.isStopped()) {
            run.findings.reportLoadMissed(
                    "the run was stopped after %d s of the planned %.1f s", run.endSecond, run.plan.durationMs() / 1e3);
            return;
        }
        if (run.avatars.getAll().size() < run.plan.avatarCount()) {
            run.findings.reportLoadMissed(
                    "only %d of %d planned avatars tried to log in",
                    run.avatars.getAll().size(), run.plan.avatarCount());
        }
        long lastEndUs = run.avatars.getAll().stream()
                .flatMap(avatar -> avatar.logins.stream())
                .filter(login -> login.audited)
                .mapToLong(login -> login.endedUs)
                .max()
                .orElse(Avatar.NEVER);
        if (lastEndUs < run.plan.durationMs() * 1000 - Run.SECOND_US) {
            run.findings.reportLoadMissed(
                    "the bots stopped after %.1f s of the planned %.1f s",
                    lastEndUs / 1e6, run.plan.durationMs() / 1e3);
        }
    }

    /** The warm-up counts only if it has all of the run's misses, which late bots can have caused. Call it once all are reported. */
    void checkSchedule() {
        boolean missedOnlyInWarmup = run.series.sum(Metric.VIOLATIONS, 0, run.firstJudgedSecond) > 0
                && run.series.sum(Metric.VIOLATIONS, run.firstJudgedSecond, Integer.MAX_VALUE) == 0
                && run.findings.isLatencyGoalMet();
        int firstSecond = missedOnlyInWarmup ? 0 : run.firstJudgedSecond;
        int worstSecond = 0;
        int lastStart = Math.max(firstSecond, run.endSecond - WindowedLatency.WINDOW_SECONDS);
        for (int start = firstSecond; start <= lastStart; start++) {
            int end = Math.min(run.endSecond, start + WindowedLatency.WINDOW_SECONDS);
            double fraction = run.series.sum(Metric.LATE_INPUTS, start, end)
                    / Math.max(1, run.series.sum(Metric.INPUTS, start, end));
            if (fraction > worstLateFraction) {
                worstLateFraction = fraction;
                worstSecond = start;
            }
        }
        if (worstLateFraction > MAX_LATE_INPUT_FRACTION) {
            run.findings.reportLoadMissed(
                    "the bots fell behind: they sent %.1f%% of their inputs over 50 ms late in the 10 s from %d s",
                    100 * worstLateFraction, worstSecond);
        }
        Totals judged = summary.judged;
        if (judged.inputCount < MIN_OFFERED_INPUT_FRACTION * judged.expectedInputCount) {
            run.findings.reportLoadMissed(
                    "the bots sent only %d of %d due inputs", judged.inputCount, judged.expectedInputCount);
        }
    }

    private long countShards() {
        return plans.stream()
                .filter(plan -> plan.shardIndex() >= 0 && plan.shardCount() == getPlannedShardCount())
                .map(RunPlan::shardIndex)
                .distinct()
                .count();
    }

    private int getPlannedShardCount() {
        return plans.stream()
                .filter(plan -> plan.shardIndex() >= 0)
                .mapToInt(RunPlan::shardCount)
                .max()
                .orElse(1);
    }
}
