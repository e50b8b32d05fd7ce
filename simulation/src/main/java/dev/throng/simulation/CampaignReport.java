package dev.throng.simulation;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The totals of a campaign. */
public final class CampaignReport {
    private record FailedSeed(long seed, String workload, List<String> failures, List<String> faultLog) {}

    private final long firstSeed;
    private final TreeMap<Long, FailedSeed> failedSeeds = new TreeMap<>();
    private final Map<String, Long> faultCounts = new TreeMap<>();
    private final Map<String, Long> counters = new TreeMap<>();
    private final Map<String, Integer> seedCountsByCounter = new TreeMap<>();
    private final Map<String, Integer> seedCountsByWorkload = new TreeMap<>();
    private int seedCount;
    private long handoffCount;
    private double virtualSeconds;

    CampaignReport(long firstSeed) {
        this.firstSeed = firstSeed;
    }

    void addResult(SeedResult result) {
        seedCount++;
        handoffCount += result.handoffCount();
        virtualSeconds += result.virtualSeconds();
        seedCountsByWorkload.merge(result.scenarioName(), 1, Integer::sum);
        result.faultCounts().forEach((name, count) -> faultCounts.merge(name, count, Long::sum));
        result.counters().forEach((name, value) -> {
            counters.merge(name, value, Long::sum);
            seedCountsByCounter.merge(name, value > 0 ? 1 : 0, Integer::sum);
        });
        if (!result.isPassed()) {
            failedSeeds.put(
                    result.seed(),
                    new FailedSeed(result.seed(), result.scenarioName(), result.failures(), result.faultLog()));
        }
    }

    public List<Long> listFailedSeeds() {
        return List.copyOf(failedSeeds.keySet());
    }

    public long getHandoffCount() {
        return handoffCount;
    }

    public String formatSummary() {
        var text = new StringBuilder("%-52s %16s %8s%n".formatted("COUNTER", "TOTAL", "SEEDS"));
        counters.forEach((name, total) ->
                text.append("%-52s %,16d %8d%n".formatted(name, total, seedCountsByCounter.get(name))));
        return text.append("Faults: %s%n".formatted(faultCounts))
                .append("%,d seeds, %,.0f virtual seconds, %,d handoffs. Failed seeds: %s"
                        .formatted(seedCount, virtualSeconds, handoffCount, listFailedSeeds()))
                .toString();
    }

    public String toJson() {
        ObjectNode json = new ObjectMapper().createObjectNode();
        json.put("verdict", failedSeeds.isEmpty() ? "pass" : "fail");
        json.put("firstSeed", firstSeed);
        json.put("seedCount", seedCount);
        json.put("virtualSeconds", Math.round(virtualSeconds));
        json.put("handoffs", handoffCount);
        json.putPOJO("seedCountsByWorkload", seedCountsByWorkload);
        json.putPOJO("faultCounts", faultCounts);
        json.putPOJO("counters", counters);
        json.putPOJO("seedCountsByCounter", seedCountsByCounter);
        json.putPOJO("failedSeeds", failedSeeds.values());
        return json.toPrettyString();
    }
}
