package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.HistoryRecord.Activity;
import dev.throng.loadtest.history.HistoryRecord.LatencySample;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Trade;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;
import org.HdrHistogram.Histogram;
import org.agrona.collections.Int2IntCounterMap;

/** Measures latency against the goal, voice (P3) and input delay (P5). A wait that a fault hit counts as recovery. */
final class LatencyCheck implements Check {
    private static final long GOAL_US = 100_000;
    private static final long MAX_VOICE_P99_US = 150_000;
    private static final long MAX_INPUT_DELAY_US = 500_000;

    /** The latency counted for a required avatar that is not in the first tier. */
    private static final long MISSING_US = 3_000_000;

    /** Samples are written up to this long after their input was due. */
    private static final int OPEN_SECONDS = 5;

    private record TradeStep(long offererId, long offerSequence, boolean accepting) {}

    private record SentStep(Avatar sender, long dueUs) {}

    final RecoveryTracker recovery;
    private final Run run;
    private final WindowedLatency overall;
    private final WindowedLatency crossBorder;
    private final WindowedLatency handoff;
    private final WindowedLatency trade;
    private final WindowedLatency voice;
    private final WindowedLatency botLag;
    private final Map<String, WindowedLatency> populations = new TreeMap<>();
    private final Map<TradeStep, SentStep> tradeSteps = new LinkedHashMap<>();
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
    void countRequiredPairs(long timeUs, int requiredCount, int missingCount) {
        requiredPairCounts.addAndGet(Run.toSecond(timeUs), requiredCount);
        missingPairCounts.addAndGet(Run.toSecond(timeUs), missingCount);
    }

    @Override
    public void onEntry(Entry entry) {
        switch (entry.record()) {
            case LatencySample sample -> onSample(sample, entry.toRunTimeUs(sample.dueUs()));
            case Activity activity
            when activity.maxDelayUs() > 0 ->
                onInputDelay(
                        run.avatars.get(activity.avatarId()),
                        entry.toRunTimeUs(activity.maxDelayDueUs()),
                        activity.maxDelayUs());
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
            case HistoryRecord.ActionSent sent -> onActionSent(entry, sent);
            case HistoryRecord.OwnEvent(long avatarId, long _, EntityEvent.TradeOpened(Trade opened))
            when avatarId == opened.receiverId() ->
                onTradeStepVisible(
                        new TradeStep(opened.offererId(), opened.offerSequence(), false), avatarId, entry.timeUs());
            case HistoryRecord.OwnEvent(long avatarId, long _, EntityEvent.TradeClosed closed)
            when avatarId == closed.offererId() ->
                onTradeStepVisible(new TradeStep(avatarId, closed.offerSequence(), true), avatarId, entry.timeUs());
            default -> {}
        }
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        if (snapshot.isStartOfSecond()) {
            latestSecond = Run.toSecond(snapshot.getTimeUs());
            closeSeconds(latestSecond - OPEN_SECONDS);
            tradeSteps.values().removeIf(step -> step.dueUs < snapshot.getTimeUs() - Limits.TRADE_TIMEOUT_MS * 1000L);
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
        if (voice.getPercentileMs(99) > (MAX_VOICE_P99_US + run.getRoundTripUs()) / 1e3) {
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
        if ((!sample.related() && !isRequired(observer, subject, dueUs, endUs)) || run.faults.isOutage(dueUs, endUs)) {
            return;
        }
        boolean subjectHit = recovery.tryRecord(subject, dueUs, sample.latencyUs());
        if (recovery.tryRecord(observer, dueUs, sample.latencyUs()) || subjectHit) {
            return;
        }
        run.countEvidence("latencySamples", 1);
        overall.record(dueUs, sample.latencyUs(), sample.weight());
        populations
                .computeIfAbsent(observer.population, _ -> new WindowedLatency(run))
                .record(dueUs, sample.latencyUs(), sample.weight());
        botLag.record(dueUs, sample.sendLagMs() * 1000L, sample.weight());
        if (sample.crossBorder()) {
            crossBorder.record(dueUs, sample.latencyUs(), sample.weight());
        }
    }

    /** The server may put anyone in the first tier; only those who belong there count, until either one teleports. */
    private boolean isRequired(Avatar observer, Avatar subject, long dueUs, long endUs) {
        Snapshot before = run.positions.getSnapshot(Snapshot.toSlot(dueUs));
        Snapshot after = run.positions.getSnapshot(Snapshot.toSlot(Math.min(endUs, dueUs + MISSING_US)) + 1);
        if (!before.contains(observer)
                || !before.contains(subject)
                || !after.contains(observer)
                || !after.contains(subject)) {
            return false;
        }
        double distance = before.getDistance(observer, subject);
        if (Math.max(distance, after.getDistance(observer, subject))
                > (subject.performer ? ViewCheck.PERFORMER_RADIUS : ViewCheck.VIEW_RADIUS)) {
            return false;
        }
        return subject.performer || before.countNeighbours(observer, distance) <= ViewCheck.FIRST_TIER_COUNT;
    }

    private void onInputDelay(Avatar avatar, long dueUs, long delayUs) {
        if (run.faults.isOutage(dueUs, dueUs + delayUs) || recovery.tryRecord(avatar, dueUs, delayUs)) {
            return;
        }
        run.series.raise(Metric.MAX_INPUT_DELAY_MS, dueUs, delayUs / 1e3);
        if (delayUs > MAX_INPUT_DELAY_US + run.getRoundTripUs() && run.isTimed(dueUs, dueUs + delayUs)) {
            run.findings.reportTiming(
                    Promise.P5,
                    dueUs,
                    "an input of avatar %d, owned by node %d and hit by no fault, was acknowledged after %d ms; the limit is 500 ms",
                    avatar.id,
                    avatar.findOwnerNodeId(dueUs),
                    delayUs / 1000);
        }
    }

    private void onActionSent(Entry entry, HistoryRecord.ActionSent sent) {
        var step = new SentStep(run.avatars.get(sent.avatarId()), entry.toRunTimeUs(sent.dueUs()));
        if (sent.action() instanceof Action.OfferTrade) {
            tradeSteps.put(new TradeStep(sent.avatarId(), sent.sequence(), false), step);
        } else if (sent.action() instanceof Action.AcceptTrade accept) {
            tradeSteps.put(new TradeStep(accept.offererId(), accept.offerSequence(), true), step);
        }
    }

    private void onTradeStepVisible(TradeStep step, long observerId, long timeUs) {
        SentStep sent = tradeSteps.remove(step);
        Avatar observer = run.avatars.get(observerId);
        if (sent != null
                && sent.sender.historyIndex == observer.historyIndex
                && !sent.sender.wasAbsentSince(sent.dueUs - Run.SECOND_US)
                && !observer.wasAbsentSince(sent.dueUs - Run.SECOND_US)) {
            recordUnlessHit(trade, observer, sent.sender, sent.dueUs, timeUs - sent.dueUs);
        }
    }

    private void recordUnlessHit(WindowedLatency latency, Avatar observer, Avatar subject, long dueUs, long latencyUs) {
        long endUs = dueUs + latencyUs;
        if (!run.faults.isOutage(dueUs, endUs)
                && run.faults.findHit(observer, dueUs, endUs) == null
                && run.faults.findHit(subject, dueUs, endUs) == null) {
            latency.record(dueUs, latencyUs, 1);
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
