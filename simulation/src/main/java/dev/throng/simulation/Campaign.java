package dev.throng.simulation;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import java.util.function.LongFunction;

/** Runs consecutive seeds on parallel threads. Runs share no state, so a seed's result does not depend on the others. */
public final class Campaign {
    private Campaign() {}

    /** Runs the seeds, and passes each result to {@code listener}, one at a time. With {@code failFast}, no seed starts after a failure. */
    public static CampaignReport runSeeds(
            long firstSeed,
            int seedCount,
            int threadCount,
            boolean failFast,
            LongFunction<SimulationSpec> specs,
            Consumer<SeedResult> listener)
            throws InterruptedException, ExecutionException {
        var report = new CampaignReport(firstSeed);
        var nextIndex = new AtomicLong();
        Runnable worker = () -> {
            for (long index = nextIndex.getAndIncrement(); index < seedCount; index = nextIndex.getAndIncrement()) {
                SeedResult result = Simulation.runSpec(specs.apply(firstSeed + index), _ -> {});
                synchronized (report) {
                    report.addResult(result);
                    listener.accept(result);
                }
                if (failFast && !result.isPassed()) {
                    nextIndex.set(seedCount);
                }
            }
        };
        try (ExecutorService executor = Executors.newFixedThreadPool(threadCount)) {
            List<Future<?>> workers = new ArrayList<>();
            for (int index = 0; index < threadCount; index++) {
                workers.add(executor.submit(worker));
            }
            for (Future<?> future : workers) {
                future.get();
            }
        }
        return report;
    }
}
