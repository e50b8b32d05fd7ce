package dev.throng.loadtest.run;

import com.sun.management.HotSpotDiagnosticMXBean;
import dev.throng.loadtest.bots.BotSwarm;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.loadtest.scenario.ActionRates;
import dev.throng.loadtest.scenario.Population;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.game.Limits;
import java.lang.management.ManagementFactory;
import java.util.List;

/**
 * The heap of a bot process. Any collection delays inputs, which counts as the cluster's latency, so a large process gets a heap that
 * holds all its garbage if the machine has the memory. See journal/bot-cost.md.
 *
 * @param concurrent whether the run needs collections, and therefore a concurrent collector
 */
record HeapPlan(int megabytes, boolean concurrent) {
    private static final int BASE_MEGABYTES = 384;

    /** Below this, a concurrent collection is too short to matter. */
    private static final int MIN_BOT_COUNT_WITHOUT_COLLECTIONS = 700;

    // What a bot with a full view allocates, with a margin of about a third.
    private static final double BYTES_PER_LOGIN = 500_000;
    private static final double BYTES_PER_TICK = 200;
    private static final double BYTES_PER_TICK_AND_EVENT_PER_MINUTE = 9;
    private static final double BYTES_PER_TICK_IF_ALL_SPEAK = 3_000;

    private static final double FACTOR_IF_ALL_AUDIT = 1.5;

    /** The samples of views and of latency, whose rates are those of the whole run. */
    private static final double SAMPLE_BYTES_PER_SECOND = 12_000_000;

    /** {@code memoryMegabytes} is the machine's memory per bot process. */
    static HeapPlan create(Scenario scenario, int botCount, long memoryMegabytes) {
        // A bot decodes its neighbours' events, and a process can have the bots of a single crowd.
        double bytesPerBot = scenario.populations().stream()
                .mapToDouble(population -> estimateBytesPerBot(scenario, population))
                .max()
                .orElseThrow();
        // The young generation takes nine tenths of the heap.
        double megabytes = (BASE_MEGABYTES + botCount * bytesPerBot / (1 << 20)) / 0.9;
        if (botCount >= MIN_BOT_COUNT_WITHOUT_COLLECTIONS && megabytes <= memoryMegabytes * 0.6) {
            return new HeapPlan((int) megabytes, false);
        }
        // A full view takes about 400 kB. A larger heap needs fewer collections.
        int maxMegabytes = BASE_MEGABYTES + 2 * botCount;
        return new HeapPlan(
                Math.clamp(memoryMegabytes / 4, Math.min(maxMegabytes, 1024 + botCount), maxMegabytes), true);
    }

    /** The heap has a fixed size, since a bot's thread that commits and touches new pages stalls. */
    List<String> listJvmOptions() {
        String minimum = "-Xms%dm".formatted(megabytes);
        String maximum = "-Xmx%dm".formatted(megabytes);
        if (concurrent) {
            return List.of(minimum, maximum, "-XX:+AlwaysPreTouch", selectConcurrentCollector());
        }
        return List.of(
                minimum,
                maximum,
                "-XX:+AlwaysPreTouch",
                "-XX:+UseParallelGC",
                "-Xmn%dm".formatted(megabytes / 100 * 92),
                "-XX:SurvivorRatio=100",
                "-XX:-UseAdaptiveSizePolicy",
                // The growth of the metaspace would start a full collection.
                "-XX:MetaspaceSize=512m");
    }

    private static double estimateBytesPerBot(Scenario scenario, Population population) {
        double endSeconds = scenario.durationSeconds() + BotSwarm.MAX_SETTLE_SECONDS;
        double eventsPerMinute = countEvents(population.actionsPerMinute());
        double meanEventsPerMinute = eventsPerMinute;
        for (Step step : population.steps()) {
            if (step.command() instanceof Step.SetRates(var rates)) {
                meanEventsPerMinute +=
                        (countEvents(rates) - eventsPerMinute) * Math.max(0, 1 - step.atSeconds() / endSeconds);
                eventsPerMinute = countEvents(rates);
            }
        }
        double bytesPerTick = BYTES_PER_TICK
                + meanEventsPerMinute * BYTES_PER_TICK_AND_EVENT_PER_MINUTE
                + population.voiceFraction() * BYTES_PER_TICK_IF_ALL_SPEAK;
        double factor = HistoryRecorder.auditsAllViews(scenario.getAvatarCount()) ? FACTOR_IF_ALL_AUDIT : 1;
        return factor * (BYTES_PER_LOGIN + bytesPerTick * endSeconds * 1000 / Limits.TICK_MS)
                + SAMPLE_BYTES_PER_SECOND * endSeconds / scenario.getAvatarCount();
    }

    /** A trade opens and closes at two avatars, and a push, pickup or drop concerns two entities. */
    private static double countEvents(ActionRates rates) {
        return rates.chat() + rates.emote() + 4 * rates.trade() + 2 * (rates.push() + rates.pickup() + rates.drop());
    }

    /** Shenandoah disturbs the bots less than ZGC does, but Oracle's JDK lacks it. Its generational mode fills the heap within minutes. */
    private static String selectConcurrentCollector() {
        try {
            var _ = ManagementFactory.getPlatformMXBean(HotSpotDiagnosticMXBean.class)
                    .getVMOption("ShenandoahGCMode");
            return "-XX:+UseShenandoahGC";
        } catch (IllegalArgumentException _) {
            return "-XX:+UseZGC";
        }
    }
}
