package dev.throng.loadtest.run;

import dev.throng.loadtest.scenario.Scenario;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import java.io.PrintStream;
import java.nio.file.Path;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Starts the bots at {@code start}, or when they are ready if that is null, and prints a table for a person. */
record TerminalControl(PrintStream output, @Nullable Instant start, Path historyDirectory) implements RunControl {
    @Override
    public Instant waitForStart(int avatarCount) {
        Instant actualStart = start != null ? start : Instant.now().plus(LocalRun.START_DELAY);
        output.println("The scenario starts at " + actualStart);
        return actualStart;
    }

    @Override
    public void followWorkers(
            BotWorkers workers, Scenario scenario, RunClock clock, Supplier<List<NodeStatus>> statuses)
            throws IOException, InterruptedException {
        new ProgressPrinter(output, clock, statuses).followWorkers(workers, scenario, () -> {});
    }

    @Override
    public void reportFinished() {
        output.printf("Check the histories of all shards with 'throng check %s ...'.%n", historyDirectory);
    }
}
