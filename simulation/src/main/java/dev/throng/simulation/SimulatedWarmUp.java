package dev.throng.simulation;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.run.BotWarmUp;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.world.cluster.ReplicaPlacement;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.Objects;

/** Simulates a few seconds in which a small crowd logs in, splits a region, fails over, teleports and leaves. It warms up the bots. */
public final class SimulatedWarmUp implements BotWarmUp {
    private static final int NODE_CAPACITY = 50;

    @Override
    public void run() {
        Simulation.playSpec(createSpec());
    }

    static SimulationSpec createSpec() {
        try (InputStream json = Objects.requireNonNull(SimulatedWarmUp.class.getResourceAsStream("warm-up.json"))) {
            return SimulationSpec.ofScenario(
                            new ScenarioSource(json.readAllBytes(), 1, null).load(),
                            ReplicaPlacement.REPLICA_COUNT,
                            NODE_CAPACITY)
                    .withTransport(ClientTransport.UDP);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
