package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.run.BotWarmUp;
import java.util.List;
import java.util.ServiceLoader;
import org.junit.jupiter.api.Test;

class SimulatedWarmUpTest {
    @Test
    void isTheOnlyProvider() {
        assertThat(ServiceLoader.load(BotWarmUp.class)).singleElement().isInstanceOf(SimulatedWarmUp.class);
    }

    @Test
    void runsTheCodeOfSplitsFailoversAndMigrations() {
        SeedResult result = Simulation.runSpec(SimulatedWarmUp.createSpec(), _ -> {});

        for (String name : List.of(
                "splits",
                "raftElectionsWon",
                "raftSnapshotsInstalled",
                "gateway.redirects",
                "gateway.resumes",
                "gateway.streamReplayedRanges",
                "gateway.logouts")) {
            assertThat(result.counters().get(name)).as(name).isPositive();
        }
    }
}
