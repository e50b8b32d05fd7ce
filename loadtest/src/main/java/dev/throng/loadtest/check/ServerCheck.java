package dev.throng.loadtest.check;

import dev.throng.loadtest.history.HistoryRecord.ServerCpus;
import dev.throng.loadtest.history.HistoryRecord.ServerFanOut;
import dev.throng.loadtest.history.HistoryRecord.ServerSample;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.telemetry.CpuAllocation;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** Totals the servers' own reports, and checks tick durations (P7) and neighbour skew (P8). */
final class ServerCheck implements Check {
    static final String SAMPLE_EVIDENCE = "serverSamples";

    private static final long MAX_SKEW_US = 5_000;

    private record TimedSample(long timeUs, ServerSample sample) {}

    private final Run run;
    private final Map<Integer, TimedSample> previousSamples = new HashMap<>();
    private final Map<Integer, Long> bytesAcrossZonesByServerId = new HashMap<>();
    private final Map<Integer, ServerCpus> cpusByServerId = new HashMap<>();

    ServerCheck(Run run) {
        this.run = run;
    }

    /** Returns the cores that the sampled servers may use, or 0 if that is unknown. */
    int countCores() {
        return cpusByServerId.values().stream()
                .collect(Collectors.toMap(ServerCpus::host, ServerCpus::cpus, CpuAllocation::plus))
                .values()
                .stream()
                .mapToInt(CpuAllocation::countCores)
                .sum();
    }

    @Override
    public void onEntry(Entry entry) {
        if (entry.record() instanceof ServerCpus cpus) {
            cpusByServerId.put(cpus.serverId(), cpus);
        }
        if (entry.record() instanceof ServerFanOut fanOut) {
            onFanOut(fanOut, entry.timeUs());
        }
        if (!(entry.record() instanceof ServerSample sample)) {
            return;
        }
        long timeUs = entry.timeUs();
        run.countEvidence(SAMPLE_EVIDENCE, 1);
        run.series.raise(Metric.MAX_RESIDENT_BYTES, timeUs, (double) sample.residentBytes());
        TimedSample previous = previousSamples.put(sample.nodeId(), new TimedSample(timeUs, sample));
        if (previous == null) {
            return; // The first report is the baseline: the cluster may be older than the run.
        }
        ServerSample baseline = previous.sample.bootNonce() == sample.bootNonce() ? previous.sample : null;
        run.series.add(Metric.SERVER_CPU_SECONDS, timeUs, getIncrease(baseline, sample, ServerSample::cpuMs) / 1e3);
        run.series.add(Metric.SPLITS, timeUs, getIncrease(baseline, sample, ServerSample::splitCount));
        run.series.add(Metric.MERGES, timeUs, getIncrease(baseline, sample, ServerSample::mergeCount));
        run.series.add(
                Metric.REPARTITION_MOVES, timeUs, getIncrease(baseline, sample, ServerSample::repartitionMoveCount));
        if (getIncrease(baseline, sample, ServerSample::divergenceCount) > 0) {
            run.findings.reportSafety(
                    Promise.P1, timeUs, "node %d reports that replicas computed different states", sample.nodeId());
        }
        var interval = new Interval(previous.timeUs, timeUs);
        if (!run.exemptions.isTimed(interval) || run.exemptions.isNodeUnavailable(sample.nodeId(), interval)) {
            return;
        }
        checkTicks(sample, getIncrease(baseline, sample, ServerSample::tickOverrunCount), previous.timeUs, timeUs);
        if (!run.exemptions.isReportExempt(sample.nodeId(), interval)) {
            run.series.raise(Metric.MAX_TICK_MS, timeUs, sample.maxTickUs() / 1e3);
            List<Rectangle> area = sample.regions().stream()
                    .flatMap(region -> region.area().stream())
                    .toList();
            if (!run.exemptions.isSkewExempt(area, interval)) {
                checkSkew(sample, timeUs);
            }
        }
    }

    /** A total that has fallen is that of a new process. */
    private void onFanOut(ServerFanOut fanOut, long timeUs) {
        run.series.raise(Metric.MAX_MIRRORED_AVATARS, timeUs, (double) fanOut.mirroredAvatarCount());
        long total = fanOut.bytesAcrossZones();
        Long previous = bytesAcrossZonesByServerId.put(fanOut.serverId(), total);
        if (previous != null) {
            run.series.add(Metric.BYTES_ACROSS_ZONES, timeUs, total < previous ? total : total - previous);
        }
    }

    private void checkTicks(ServerSample sample, long overrunCount, long startUs, long timeUs) {
        run.series.add(Metric.TICK_OVERRUNS, timeUs, overrunCount);
        if (overrunCount > 0
                && run.series.sum(Metric.HANDOFFS, Run.toSecond(startUs) - 1, Run.toSecond(timeUs) + 2) > 0
                && !run.exemptions.isOverrunExempt(sample.nodeId(), new Interval(startUs, timeUs))) {
            run.selectFindings(timeUs)
                    .reportTiming(
                            Promise.P7,
                            timeUs,
                            "node %d overran %d ticks while avatars were changing owners; its longest took %.1f ms",
                            sample.nodeId(),
                            overrunCount,
                            sample.maxTickUs() / 1e3);
        }
    }

    private void checkSkew(ServerSample sample, long timeUs) {
        run.series.raise(Metric.MAX_NEIGHBOUR_SKEW_MS, timeUs, sample.maxNeighbourSkewUs() / 1e3);
        if (sample.maxNeighbourSkewUs() > MAX_SKEW_US) {
            run.selectFindings(timeUs)
                    .reportTiming(
                            Promise.P8,
                            timeUs,
                            "node %d ticks %.1f ms apart from a neighbour; the limit is 5 ms",
                            sample.nodeId(),
                            sample.maxNeighbourSkewUs() / 1e3);
        }
    }

    private static long getIncrease(
            @Nullable ServerSample baseline, ServerSample sample, ToLongFunction<ServerSample> counter) {
        return counter.applyAsLong(sample) - (baseline == null ? 0 : counter.applyAsLong(baseline));
    }
}
