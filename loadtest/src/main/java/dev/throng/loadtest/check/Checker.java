package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistorySource;
import dev.throng.loadtest.history.RunPlan;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Judges P1 to P8 and the latency goal from the histories of one run. loadtest/README.md states each rule. */
public final class Checker {
    /** Records are judged this long after they are read, so that a check knows what happened shortly afterwards. */
    private static final long LOOKAHEAD_US = 5_000_000;

    /** The batches of a smaller run cost less than their distribution over threads. */
    private static final int MIN_PARALLEL_AVATAR_COUNT = 2_000;

    private final Run run;
    private final LatencyCheck latency;
    private final LoadCheck load;
    private final AdmissionCheck admission;
    private final PartitionCheck partition;
    private final ArrivalTimes arrivals;
    private final StageBreakdown stages;
    private final ItemCheck items;
    private final ServerCheck servers;
    private final Coverage coverage;
    private final List<Check> checks;
    private final ArrayDeque<Entry> unjudgedEntries = new ArrayDeque<>();
    private long nextSlot;

    private Checker(MergedHistory history, boolean parallel) {
        List<RunPlan> plans = history.getPlans();
        run = new Run(plans.getFirst(), parallel);
        latency = new LatencyCheck(run);
        load = new LoadCheck(run, plans, history.computeStartSpreadUs());
        admission = new AdmissionCheck(run);
        partition = new PartitionCheck(run);
        arrivals = new ArrivalTimes(run);
        stages = new StageBreakdown(run);
        items = new ItemCheck(run, load::isComplete);
        servers = new ServerCheck(run);
        coverage = new Coverage(run, history.lacksStart());
        checks = List.of(
                load,
                arrivals,
                stages,
                new SightingCheck(run),
                new OwnershipCheck(run),
                items,
                new ViewCheck(run, latency),
                new CrowdCheck(run),
                new DeadlineCheck(run),
                new TransferCheck(run),
                new ActionDeadlineCheck(run, latency),
                new PickupCheck(run),
                new GroupCheck(run),
                admission,
                servers,
                partition,
                latency,
                coverage,
                new InjectionCheck(run),
                new OverloadCheck(run, latency));
    }

    /**
     * Checks the histories of one run.
     *
     * @throws HistoryException if there is none, or one is unreadable or from another run
     */
    public static Report check(List<? extends HistorySource> sources) {
        return check(sources, MIN_PARALLEL_AVATAR_COUNT);
    }

    static Report check(List<? extends HistorySource> sources, int minParallelAvatarCount) {
        try (var history = new MergedHistory(sources)) {
            boolean parallel = history.getPlans().getFirst().avatarCount() >= minParallelAvatarCount;
            var checker = new Checker(history, parallel);
            try (var batches = new BatchReader(history, parallel)) {
                for (List<Entry> batch; (batch = batches.readBatch()) != null; ) {
                    checker.run.learnBatch(batch);
                    checker.unjudgedEntries.addAll(batch);
                    checker.judgeUntil(batch.getLast().timeUs() - LOOKAHEAD_US);
                }
            }
            checker.judgeUntil(Long.MAX_VALUE);
            checker.checks.forEach(Check::finish);
            checker.load.checkSchedule();
            return checker.createReport();
        }
    }

    private void judgeUntil(long timeUs) {
        var batch = new ArrayList<Entry>();
        while (!unjudgedEntries.isEmpty() && unjudgedEntries.element().timeUs() <= timeUs) {
            Entry entry = unjudgedEntries.remove();
            for (; Snapshot.toTimeUs(nextSlot) <= entry.timeUs(); nextSlot++) {
                flushBatch(batch);
                Snapshot snapshot = run.positions.advanceTo(nextSlot);
                run.faults.learnPositions(snapshot);
                checks.forEach(check -> check.onSlot(snapshot));
            }
            batch.add(entry);
        }
        flushBatch(batch);
    }

    private void flushBatch(List<Entry> batch) {
        run.forEachConcurrently(checks, check -> check.onEntries(batch));
        batch.clear();
    }

    private Report createReport() {
        Findings findings = run.findings;
        TimeSeries series = run.series;
        Verdict verdict = findings.getVerdict();
        long refusedGroups = series.getTotal(Metric.REFUSED_GROUPS);
        List<Report.Outage> outages = latency.recovery.listOutages();
        int coreCount = servers.countCores();
        return new Report(
                Report.FORMAT_VERSION,
                run.plan.name(),
                run.plan.seed(),
                run.firstJudgedSecond,
                verdict,
                findings.getCounts(),
                coverage.findUnchecked(load, items, latency),
                findings.getMessages(),
                findings.listKinds(),
                run.warmupMisses.listKinds(),
                latency.getGoalMs(),
                findings.isLatencyGoalMet(),
                verdict == Verdict.PASS
                        && run.plan.timingChecked()
                        && refusedGroups == 0
                        && latency.hasSamples()
                        && latency.findUnsampledSecond().isEmpty()
                        && outages.isEmpty(),
                (int) series.getMax(Metric.AVATARS),
                refusedGroups,
                latency.getLatency(),
                run.getJudgedMax(Metric.MAX_INPUT_DELAY_MS),
                load.getStaleFraction(),
                TimeSeries.round(run.avatars.computeAuditedViewFraction()),
                load.areSocketsPolled(),
                series.getTotal(Metric.HANDOFFS),
                series.getTotal(Metric.REPARTITION_MOVES),
                series.getTotal(Metric.SPLITS),
                series.getTotal(Metric.MERGES),
                (int) series.getMax(Metric.REGIONS),
                partition.getRegionCount(),
                Math.round(series.sum(Metric.TICK_OVERRUNS, run.firstJudgedSecond, Integer.MAX_VALUE)),
                run.getJudgedMax(Metric.MAX_TICK_MS),
                run.getJudgedMax(Metric.MAX_NEIGHBOUR_SKEW_MS),
                latency.recovery.getWorstDistribution(),
                outages,
                admission.getLoginDistribution(),
                admission.getTeleportDistribution(),
                arrivals.getLoginToView(),
                arrivals.getTeleportToView(),
                arrivals.getReconnect(),
                TimeSeries.round(series.sum(Metric.SERVER_CPU_SECONDS, 0, Integer.MAX_VALUE)),
                coreCount,
                coreCount == 0 ? 0 : TimeSeries.round(series.getMax(Metric.AVATARS) / coreCount),
                (long) series.getMax(Metric.MAX_RESIDENT_BYTES),
                (long) series.getMax(Metric.MAX_MIRRORED_AVATARS),
                Math.rint(series.sum(Metric.BYTES_ACROSS_ZONES, run.firstJudgedSecond, run.endSecond)
                        / Math.max(1, series.sum(Metric.AVATARS, run.firstJudgedSecond, run.endSecond))),
                load.getBytesPerClientPerSecond(),
                load.getWorstLateFraction(),
                createPopulations(),
                partition.getVenues(),
                latency.recovery.getFaults(),
                run.getEvidenceCounts(),
                stages.createReport(),
                series.toRows());
    }

    private Map<String, Report.Population> createPopulations() {
        var populations = new TreeMap<String, Report.Population>();
        for (Avatar avatar : run.avatars.getAll()) {
            populations.computeIfAbsent(
                    avatar.population,
                    name -> new Report.Population(
                            latency.getWorstWindowP99Ms(name), load.getBytesPerClientPerSecond(name)));
        }
        return populations;
    }
}
