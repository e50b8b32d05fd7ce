package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientTransport;
import java.util.List;
import org.junit.jupiter.api.Test;

class PolledBotsTest {
    /** Bots that dated a frame by its read would add half a tick, and measure a median above a whole one. */
    @Test
    void keepEveryDeadlineThroughFailuresAndMeasureLatencyFromArrivals() {
        SeedResult result = Simulation.runSpec(
                SpecGenerator.generateSpec(10, List.of(Workload.RECOVERY)).withTransport(ClientTransport.UDP),
                cluster -> cluster.getClientNetwork().enablePolling());

        assertThat(result.failures()).isEmpty();
        assertThat(result.report().latencyMs().p50()).isBetween(25.0, 40.0);
    }
}
