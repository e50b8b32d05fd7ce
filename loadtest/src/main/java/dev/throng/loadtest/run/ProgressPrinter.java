package dev.throng.loadtest.run;

import dev.throng.loadtest.history.Progress;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import java.io.PrintStream;
import java.util.List;
import java.util.function.Supplier;

/** Follows the bot processes to their end, and prints a table row at intervals. */
final class ProgressPrinter {
    private static final String ROW_FORMAT = "%8s %8s %8s %6s %9s %8s %8s %11s%n";
    private static final int ROW_INTERVAL_SECONDS = 2;
    private static final int ROWS_PER_HEADER = 30;

    private final PrintStream output;
    private final RunClock clock;
    private final Supplier<List<NodeStatus>> statuses;
    private int rowCount;

    ProgressPrinter(PrintStream output, RunClock clock, Supplier<List<NodeStatus>> statuses) {
        this.output = output;
        this.clock = clock;
        this.statuses = statuses;
    }

    /** Returns when {@code workers} have finished. {@code healthCheck} runs every second until then. */
    void followWorkers(BotWorkers workers, Scenario scenario, Runnable healthCheck)
            throws IOException, InterruptedException {
        workers.waitUntilFinished(clock, scenario, second -> {
            healthCheck.run();
            if (second % ROW_INTERVAL_SECONDS == 0 && second <= scenario.durationSeconds()) {
                printRow(second, workers.takeProgress());
            }
        });
    }

    private void printRow(int second, Progress progress) {
        if (rowCount++ % ROWS_PER_HEADER == 0) {
            output.printf(
                    ROW_FORMAT, "time", "avatars", "regions", "servers", "handoffs", "p99 ms", "refused", "violations");
        }
        List<NodeStatus> nodes = statuses.get();
        long regionCount = nodes.stream()
                .flatMap(node -> node.world().shards().stream())
                .filter(shard -> !shard.area().isEmpty())
                .map(WorldStatus.ShardStatus::shardId)
                .distinct()
                .count();
        output.printf(
                ROW_FORMAT,
                second + " s",
                progress.avatarCount(),
                nodes.isEmpty() ? "-" : regionCount,
                nodes.isEmpty() ? "-" : nodes.size(),
                progress.handoffCount(),
                progress.computeP99Ms(),
                progress.refusedCount(),
                progress.violationCount());
    }
}
