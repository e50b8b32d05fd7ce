package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.loadtest.history.HistoryRecord.LatencySample;
import dev.throng.loadtest.history.Promise;
import java.util.Map;
import java.util.OptionalInt;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.Int2ObjectHashMap;

/** Measures latency against the goal, voice (P3) and input delay (P5). A wait that a fault hit counts as recovery. */
final class LatencyCheck implements Check {
    private static final long GOAL_US = 100_000;
    private static final long MAX_VOICE_P99_US = 150_000;
    static final long MAX_INPUT_DELAY_US = 500_000;

    /** The latency counted for a required avatar that is not in the first tier. */
    private static final long MISSING_US = 3_000_000;

    /** Samples are written up to this long after their input was due. */
    private static final int OPEN_SECONDS = 5;

    final RecoveryTracker recovery;
    private final Run run;
    private final WindowedLatency overall;
    private final WindowedLatency crossBorder;
    private final WindowedLatency handoff;
    private final WindowedLatency trade;
    private final WindowedLatency voice;
    private final WindowedLatency botLag;
    private final Map<String, WindowedLatency> populations = new TreeMap<>();
    private final Int2IntCounterMap requiredPairCounts = new Int2IntCounterMap(0);
    private final Int2IntCounterMap missingPairCounts = new Int2IntCounterMap(0);
    private int nextSecond;
    private int latestSecond;

    LatencyCheck(Run run) {
        this.run = run;
        recovery = new RecoveryTracker(run);
        overall = new WindowedLatency(run);
        crossBorder = new WindowedLatency(run);
        handoff = new WindowedLatency(run);
        trade = new WindowedLatency(run);
        voice = new WindowedLatency(run);
        botLag = new WindowedLatency(run);
    }

    double getGoalMs() {
        return (GOAL_US + run.getRoundTripUs()) / 1e3;
    }

    boolean hasSamples() {
        return overall.hasSamples();
    }

    /** Returns the start of the first judged 10 s without a sample, if there is one. */
    OptionalInt findUnsampledSecond() {
        return overall.findUnsampledSecond();
    }

    Report.Latency getLatency() {
        return new Report.Latency(
                overall.getWorstWindowP99Ms(),
                overall.getPercentileMs(50),
                overall.getPercentileMs(99),
                overall.getPercentileMs(100),
                crossBorder.getPercentileMs(99),
                handoff.getPercentileMs(99),
                trade.getPercentileMs(99),
                voice.getPercentileMs(99),
                botLag.getWorstWindowP99Ms());
    }

    double getWorstWindowP99Ms(String population) {
        WindowedLatency latency = populations.get(population);
        return latency == null ? 0 : latency.getWorstWindowP99Ms();
    }

    /** Notes how many required avatars a sampled first tier lacked; that share of the second's pairs is late. */
    synchronized void countRequiredPairs(long timeUs, int requiredCount, int missingCount) {
        requiredPairCounts.addAndGet(Run.toSecond(timeUs), requiredCount);
        missingPairCounts.addAndGet(Run.toSecond(timeUs), missingCount);
    }

    void recordTradeStep(Avatar observer, Avatar sender, Interval wait) {
        if (!run.exemptions.isAbsent(observer, wait) && !run.exemptions.isAbsent(sender, wait)) {
            recordUnlessHit(trade, observer, sender, wait.startUs(), wait.getDurationUs());
        }
    }

    @Override
    public void onEntry(Entry entry) {
        switch (entry.record()) {
            case LatencySample sample -> onSample(sample, entry.toRunTimeUs(sample.dueUs()));
            case HistoryRecord.ActivityBatch _ -> onActivities(entry);
            case HistoryRecord.VoiceSample sample -> {
                run.countEvidence("voiceSamples", 1);
                recordUnlessHit(
                        voice,
                        run.avatars.get(sample.listenerId()),
                        run.avatars.get(sample.speakerId()),
                        entry.timeUs() - sample.latencyMs() * 1000L,
                        sample.latencyMs() * 1000L);
            }
            case HistoryRecord.RouteChanged route
            when route.handoffDelayUs() >= 0 -> {
                Avatar avatar = run.avatars.get(route.avatarId());
                recordUnlessHit(
                        handoff, avatar, avatar, entry.timeUs() - route.handoffDelayUs(), route.handoffDelayUs());
            }
            case HistoryRecord.SessionEnded ended ->
                onSessionEnded(run.avatars.getLogin(entry, ended.sessionId()).avatar, entry.timeUs());
            default -> {}
        }
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        if (snapshot.isStartOfSecond()) {
            latestSecond = Run.toSecond(snapshot.getTimeUs());
            closeSeconds(latestSecond - OPEN_SECONDS);
        }
    }

    @Override
    public void finish() {
        closeSeconds(Math.max(latestSecond + 1, run.endSecond));
        if (!run.plan.timingChecked()) {
            return;
        }
        double goalMs = getGoalMs();
        if (overall.getWorstWindowP99Ms() > goalMs) {
            run.findings.reportLatencyGoalMissed(
                    "p99 was %.1f ms in the 10 s from %d s; the goal is %.0f ms",
                    overall.getWorstWindowP99Ms(), overall.getWorstWindowStartSecond(), goalMs);
        }
        // Samples are rounded up to milliseconds, and the histogram reports 150 ms as its bucket's end, 150.015 ms.
        if (Math.floor(voice.getPercentileMs(99)) > (MAX_VOICE_P99_US + run.getRoundTripUs()) / 1e3) {
            run.findings.reportTiming(
                    Promise.P3,
                    run.endSecond * Run.SECOND_US,
                    "voice p99 is %.1f ms, where a lost frame counts as 1 s; the limit is 150 ms",
                    voice.getPercentileMs(99));
        }
        recovery.checkLimits();
    }

    private void onSample(LatencySample sample, long dueUs) {
        Avatar observer = run.avatars.get(sample.observerId());
        Avatar subject = run.avatars.get(sample.subjectId());
        long endUs = dueUs + sample.latencyUs();
        Interval wait = run.exemptions.removeInterruptions(new Interval(dueUs, endUs), observer, subject);
        if (wait == null || !(sample.related() || isRequired(observer, subject, sample.pinned(), dueUs, endUs))) {
            return;
        }
        boolean subjectHit = recovery.tryRecord(subject, observer, wait);
        if (recovery.tryRecord(observer, subject, wait) || subjectHit) {
            return;
        }
        run.countEvidence("latencySamples", 1);
        overall.record(wait.startUs(), wait.getDurationUs(), sample.weight());
        populations
                .computeIfAbsent(observer.population, _ -> new WindowedLatency(run))
                .record(wait.startUs(), wait.getDurationUs(), sample.weight());
        botLag.record(dueUs, sample.sendLagMs() * 1000L, sample.weight());
        if (sample.crossBorder()) {
            crossBorder.record(wait.startUs(), wait.getDurationUs(), sample.weight());
        }
    }

    /** The server may put anyone in the first tier; only those who belong there count, until either one teleports. */
    private boolean isRequired(Avatar observer, Avatar subject, boolean pinned, long dueUs, long endUs) {
        Snapshot before = run.positions.getSnapshot(Snapshot.toSlot(dueUs));
        Snapshot after = run.positions.getSnapshot(Snapshot.toSlot(Math.min(endUs, dueUs + MISSING_US)) + 1);
        if (!before.contains(observer)
                || !before.contains(subject)
                || !after.contains(observer)
                || !after.contains(subject)) {
            return false;
        }
        double distance = before.getDistance(observer, subject);
        int radius =
                subject.performer ? ViewCheck.PERFORMER_RADIUS : pinned ? ViewCheck.PIN_RADIUS : ViewCheck.VIEW_RADIUS;
        if (Math.max(distance, after.getDistance(observer, subject)) > radius) {
            return false;
        }
        return subject.performer || pinned || before.countNeighbours(observer, distance) <= ViewCheck.FIRST_TIER_COUNT;
    }

    /** Far from a failure, a timely input only raises its second's maximum, so one of each second suffices. */
    private void onActivities(Entry entry) {
        var longestTimelyBySecond = new Int2ObjectHashMap<Activity>();
        for (Activity activity : entry.activities()) {
            if (activity.maxDelayUs() == 0) {
                continue;
            }
            Interval wait = getLongestWait(entry, activity);
            int second = Run.toSecond(wait.startUs());
            if (activity.maxDelayUs() > MAX_INPUT_DELAY_US
                    || run.isWarmup(wait.startUs()) != run.isWarmup(wait.endUs())
                    || run.exemptions.isNearFailure(wait)) {
                onInputDelay(entry, activity);
            } else if (!(longestTimelyBySecond.get(second) instanceof Activity longest)
                    || activity.maxDelayUs() > longest.maxDelayUs()) {
                longestTimelyBySecond.put(second, activity);
            }
        }
        longestTimelyBySecond.values().forEach(activity -> onInputDelay(entry, activity));
    }

    private static Interval getLongestWait(Entry entry, Activity activity) {
        return Interval.at(entry.toRunTimeUs(activity.maxDelayDueUs())).extendBy(activity.maxDelayUs());
    }

    /** A bot records only the oldest input of a stall, so its wait also stands for those of the later inputs. */
    private void onInputDelay(Entry entry, Activity activity) {
        Avatar avatar = run.avatars.get(activity.avatarId());
        Interval wholeWait = getLongestWait(entry, activity);
        recovery.recordInputWait(avatar, wholeWait);
        Interval wait = run.exemptions.removeInterruptions(wholeWait, avatar, avatar);
        if (wait == null || recovery.tryRecord(avatar, avatar, wait)) {
            return;
        }
        run.series.raise(Metric.MAX_INPUT_DELAY_MS, wait.startUs(), wait.getDurationUs() / 1e3);
        if (!run.exemptions.startsInScenario(wait)) {
            return;
        }
        if (run.isWarmup(wait.startUs()) && !run.isWarmup(wait.endUs())) {
            run.series.raise(
                    Metric.MAX_INPUT_DELAY_MS, run.firstJudgedSecond * Run.SECOND_US, wait.getDurationUs() / 1e3);
        }
        if (run.plan.timingChecked() && wait.getDurationUs() > MAX_INPUT_DELAY_US + run.getRoundTripUs()) {
            run.findings.reportTiming(
                    Promise.P5,
                    wait.startUs(),
                    "an input of avatar %d, owned by node %d and hit by no fault, was acknowledged after %d ms; the limit is 500 ms",
                    avatar.id,
                    avatar.findOwnerNodeId(wholeWait.startUs()),
                    wait.getDurationUs() / 1000);
        }
    }

    /** An input that is never acknowledged has waited since its client was last up to date. */
    private void onSessionEnded(Avatar avatar, long endUs) {
        avatar.stalls.stream()
                .filter(stall -> stall.endUs() == endUs
                        && !run.exemptions.isAbsent(avatar, Interval.at(stall.startUs() + Run.SECOND_US)))
                .forEach(stall ->
                        recovery.recordInputWait(avatar, new Interval(stall.startUs() + Activity.SLOT_US, endUs)));
    }

    private void recordUnlessHit(WindowedLatency latency, Avatar observer, Avatar subject, long dueUs, long latencyUs) {
        Interval wait = run.exemptions.removeInterruptions(new Interval(dueUs, dueUs + latencyUs), observer, subject);
        if (wait != null && !run.exemptions.isHit(observer, wait) && !run.exemptions.isHit(subject, wait)) {
            latency.record(wait.startUs(), wait.getDurationUs(), 1);
        }
    }

    private void closeSeconds(int endSecond) {
        for (; nextSecond < endSecond; nextSecond++) {
            int second = nextSecond;
            int presentCount = requiredPairCounts.get(second) - missingPairCounts.get(second);
            if (missingPairCounts.get(second) > 0) {
                long weight = Math.ceilDiv(
                        Math.max(1, overall.getWeight(second)) * missingPairCounts.get(second),
                        Math.max(1, presentCount));
                overall.record(second * Run.SECOND_US, MISSING_US, weight);
            }
            requiredPairCounts.remove(second);
            missingPairCounts.remove(second);
            Histogram samples = overall.closeSecond(second);
            run.series.set(Metric.P50_MS, second, WindowedLatency.getPercentileMs(samples, 50));
            run.series.set(Metric.MAX_MS, second, WindowedLatency.getPercentileMs(samples, 100));
            run.series.set(Metric.WINDOW_P99_MS, second, overall.getWindowP99Ms());
            setP99(Metric.P99_MS, second, samples);
            setP99(Metric.CROSS_BORDER_P99_MS, second, crossBorder.closeSecond(second));
            setP99(Metric.HANDOFF_P99_MS, second, handoff.closeSecond(second));
            setP99(Metric.TRADE_P99_MS, second, trade.closeSecond(second));
            setP99(Metric.BOT_LAG_P99_MS, second, botLag.closeSecond(second));
            setP99(Metric.VOICE_P99_MS, second, voice.closeSecond(second));
            populations.forEach((name, latency) -> run.series.set(
                    "population." + name + ".p99Ms",
                    second,
                    WindowedLatency.getPercentileMs(latency.closeSecond(second), 99)));
        }
    }

    private void setP99(Metric metric, int second, Histogram samples) {
        run.series.set(metric, second, WindowedLatency.getPercentileMs(samples, 99));
    }
}
