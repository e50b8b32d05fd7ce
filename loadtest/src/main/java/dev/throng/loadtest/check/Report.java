package dev.throng.loadtest.check;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.node.Rectangle;
import java.io.UncheckedIOException;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.stream.Collectors;

/** The result of a check. loadtest/report-fields.md describes each field. */
public record Report(
        int formatVersion,
        String scenario,
        long seed,
        int warmupSeconds,
        Verdict verdict,
        Map<Promise, Long> violations,
        Map<String, String> unchecked,
        List<String> findings,
        List<FindingKind> findingKinds,
        List<FindingKind> warmupMisses,
        double latencyGoalMs,
        boolean latencyGoalMet,
        boolean quotable,
        int peakAvatars,
        long refusedGroups,
        Latency latencyMs,
        double maxInputDelayMs,
        double staleFraction,
        double auditedViewFraction,
        boolean kernelArrivalTimes,
        long handoffs,
        long repartitionMoves,
        long splits,
        long merges,
        int peakRegions,
        int finalRegions,
        long tickOverruns,
        double maxTickMs,
        double maxNeighbourSkewMs,
        Distribution recoveryMs,
        List<Outage> outages,
        Distribution loginMs,
        Distribution teleportMs,
        Distribution loginToViewMs,
        Distribution teleportToViewMs,
        Distribution reconnectMs,
        double serverCpuSeconds,
        int serverCores,
        double avatarsPerServerCore,
        long maxResidentBytes,
        long maxMirroredAvatars,
        double bytesAcrossZonesPerAvatarPerSecond,
        double bytesPerClientPerSecond,
        double worstWindowLateInputFraction,
        Map<String, Population> populations,
        List<Venue> venues,
        List<Fault> faults,
        Map<String, Long> evidence,
        StageReport stages,
        List<Map<String, Number>> timeSeries) {
    /** The key of the latency goal in {@link #unchecked}. Its keys other than this and {@link #FAULTS} are promises. */
    public static final String LATENCY = "latency";

    /** The key in {@link #unchecked} of the requirement that each fault was injected. */
    public static final String FAULTS = "faults";

    static final int FORMAT_VERSION = 1;

    /** The violations whose messages equal {@code pattern}, in which {@code #} replaces each number. */
    public record FindingKind(
            Promise promise,
            boolean safety,
            String pattern,
            long count,
            int peakSecond,
            NavigableMap<Integer, Long> countsBySecond) {
        String formatLine() {
            return "%s: %d in seconds %d to %d, %d of them in second %d: %s"
                    .formatted(
                            promise,
                            count,
                            countsBySecond.firstKey(),
                            countsBySecond.lastKey(),
                            countsBySecond.get(peakSecond),
                            peakSecond,
                            pattern);
        }
    }

    /** Input-to-visible latency in milliseconds. */
    public record Latency(
            double worstWindowP99,
            double p50,
            double p99,
            double max,
            double crossBorderP99,
            double handoffP99,
            double tradeP99,
            double voiceP99,
            double worstWindowBotLagP99) {}

    /** A distribution of times, in milliseconds. */
    public record Distribution(double p50, double p99, double max) {}

    /** The figures of one population's clients as observers. */
    public record Population(double worstWindowP99Ms, double bytesPerClientPerSecond) {}

    /**
     * The avatars in a venue, and the nodes that lead a region whose area overlaps it.
     *
     * @param ownersAtPeak the nodes that owned its avatars, as their clients knew it, when the crowd reached its peak
     * @param maxOwnerShareAtPeak the largest share of that crowd that one node owned
     * @param leavesAtPeak the leaves that overlapped the venue then
     */
    public record Venue(
            String name,
            int peakAvatars,
            int ownersAtPeak,
            double maxOwnerShareAtPeak,
            int peakNodes,
            int finalNodes,
            List<Leaf> leavesAtPeak) {}

    /** A leaf of the split tree, and the avatars that stood in it, as their clients knew it. */
    public record Leaf(int nodeId, Rectangle bounds, int avatars) {}

    /** The avatars that the faults at {@code atSeconds} froze for longer than a failover, and their longest wait. */
    public record Outage(double atSeconds, int avatarCount, double seconds) {}

    /** An injected fault. Faults that start within 2 s of each other share their recovery figures. */
    public record Fault(
            double atSeconds,
            FaultKind kind,
            List<Integer> nodeIds,
            boolean zoneLoss,
            boolean massFailure,
            boolean outage,
            int hitAvatars,
            Distribution recoveryMs) {}

    public String toJson() {
        try {
            return new ObjectMapper().writerWithDefaultPrettyPrinter().writeValueAsString(this);
        } catch (JsonProcessingException e) {
            throw new UncheckedIOException(e);
        }
    }

    /** Returns the verdict, the main figures and the findings as lines of text. */
    public String formatSummary() {
        var lines = new ArrayList<String>();
        lines.add("verdict     " + verdict);
        lines.add("violations  " + violations);
        lines.add(String.format(
                Locale.ROOT,
                "latency     worst-window p99 %.1f ms; p50 %.1f, p99 %.1f, max %.1f; voice p99 %.1f; max input delay %.1f",
                latencyMs.worstWindowP99,
                latencyMs.p50,
                latencyMs.p99,
                latencyMs.max,
                latencyMs.voiceP99,
                maxInputDelayMs));
        lines.add(String.format(
                Locale.ROOT,
                "load        %d avatars at peak, %d refused groups, %.0f kbit/s per client; the bots' own lag has a p99 of %.0f ms",
                peakAvatars,
                refusedGroups,
                bytesPerClientPerSecond * 8 / 1000,
                latencyMs.worstWindowBotLagP99));
        if (kernelArrivalTimes) {
            lines.add(
                    "arrivals    bots read UDP once per tick; a frame counts at the kernel's timestamp, plus 0.2 ms and its decoding");
        }
        if (auditedViewFraction > 0 && auditedViewFraction < 1) {
            lines.add(String.format(
                    Locale.ROOT,
                    "sampling    %.1f%% of the bots audited their whole views",
                    100 * auditedViewFraction));
        }
        if (serverCores > 0) {
            lines.add(String.format(
                    Locale.ROOT,
                    "cost        %.0f avatars per provisioned server core; cores: %d; the largest mirror held %d avatars",
                    avatarsPerServerCore,
                    serverCores,
                    maxMirroredAvatars));
        }
        lines.add("partition   %d splits, %d merges, %d handoffs; %d regions at peak, %d at the end"
                .formatted(splits, merges, handoffs, peakRegions, finalRegions));
        lines.add(String.format(
                Locale.ROOT,
                "borders     p99 %.1f ms in a handoff and %.1f across a border, against %.1f overall",
                latencyMs.handoffP99,
                latencyMs.crossBorderP99,
                latencyMs.p99));
        venues.stream()
                .filter(venue -> venue.peakAvatars > 0)
                .forEach(venue -> lines.add(String.format(
                        Locale.ROOT,
                        "venue       %s: %d avatars at peak on %d nodes, the busiest with %.1f%%; %d nodes at most, %d at the end",
                        venue.name,
                        venue.peakAvatars,
                        venue.ownersAtPeak,
                        100 * venue.maxOwnerShareAtPeak,
                        venue.peakNodes,
                        venue.finalNodes)));
        lines.add(String.format(
                Locale.ROOT,
                "p99 times   login %.0f ms, with its view %.0f; teleport %.0f, with its view %.0f; trade %.0f; reconnect %.0f",
                loginMs.p99,
                loginToViewMs.p99,
                teleportMs.p99,
                teleportToViewMs.p99,
                latencyMs.tradeP99,
                reconnectMs.p99));
        if (!faults.isEmpty()) {
            lines.add(String.format(
                    Locale.ROOT,
                    "recovery    p99 %.1f ms, max %.1f ms; faults: %d",
                    recoveryMs.p99,
                    recoveryMs.max,
                    faults.size()));
        }
        outages.forEach(outage -> lines.add(String.format(
                Locale.ROOT,
                "outage      the faults at %.1f s froze %d avatars for up to %.1f s; the latency may not be quoted",
                outage.atSeconds,
                outage.avatarCount,
                outage.seconds)));
        faults.stream()
                .filter(Fault::massFailure)
                .findFirst()
                .ifPresent(fault -> lines.add(String.format(
                        Locale.ROOT,
                        "failures    more than two nodes had failed at %.1f s, so recovery had no deadline",
                        fault.atSeconds())));
        unchecked.keySet().stream()
                .collect(Collectors.groupingBy(
                        name -> unchecked.getOrDefault(name, ""), LinkedHashMap::new, Collectors.joining(", ")))
                .forEach((reason, names) -> lines.add("unchecked   %s: %s".formatted(names, reason)));
        warmupMisses.forEach(kind -> lines.add("warm-up     " + kind.formatLine()));
        findingKinds.stream()
                .filter(kind -> kind.count > 1)
                .forEach(kind -> lines.add("kind        " + kind.formatLine()));
        findings.forEach(finding -> lines.add("  " + finding));
        lines.addAll(StageTables.formatLines(stages));
        return String.join("\n", lines);
    }
}
