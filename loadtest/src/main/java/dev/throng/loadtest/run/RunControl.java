package dev.throng.loadtest.run;

import dev.throng.loadtest.scenario.Scenario;
import dev.throng.server.admin.NodeStatus;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Decides when the bots of a {@link RemoteRun} start and stop, and shows their progress. */
interface RunControl {
    /** Returns the scenario's time 0, or null if the run was stopped before it. The {@code avatarCount} bots are ready. */
    @Nullable
    Instant waitForStart(int avatarCount);

    /** Returns when {@code workers} have finished. */
    void followWorkers(BotWorkers workers, Scenario scenario, RunClock clock, Supplier<List<NodeStatus>> statuses)
            throws IOException, InterruptedException;

    /** Reports that the histories are complete. */
    void reportFinished();
}
