package dev.throng.loadtest.run;

import dev.throng.loadtest.bots.BotSwarm;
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

    /** The time that a bot process may need, after the bots have settled, to complete its history. */
    private static final int EXIT_TIMEOUT_SECONDS = 120;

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
        double deadlineSeconds = scenario.durationSeconds() + BotSwarm.MAX_SETTLE_SECONDS + EXIT_TIMEOUT_SECONDS;
        for (int second = 1; !workers.isFinished(); second++) {
            if (second > deadlineSeconds) {
                throw new IOException("the bot processes did not finish within %.0f s".formatted(deadlineSeconds));
            }
            // Half a second after the statuses are requested.
            clock.sleepUntil(second + 0.5);
            healthCheck.run();
            if (second % ROW_INTERVAL_SECONDS == 0 && second <= scenario.durationSeconds()) {
                printRow(second, workers.getProgress());
            }
        }
    }

    private void printRow(int second, List<Progress> progress) {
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
                progress.stream().mapToLong(Progress::avatarCount).sum(),
                nodes.isEmpty() ? "-" : regionCount,
                nodes.isEmpty() ? "-" : nodes.size(),
                progress.stream().mapToLong(Progress::handoffCount).sum(),
                Math.round(progress.stream()
                        .mapToDouble(Progress::recentP99Ms)
                        .max()
                        .orElse(0)),
                progress.stream().mapToLong(Progress::refusedCount).sum(),
                progress.stream().mapToLong(Progress::violationCount).sum());
    }
}
