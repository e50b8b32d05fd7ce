package dev.throng.simulation;

import dev.throng.client.ClientTransport;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.fault.RandomFaults;
import dev.throng.simulation.network.ClientLinks;
import dev.throng.world.shard.WorldTiming;
import java.util.List;

/**
 * Everything that decides a run.
 *
 * @param timingChecked whether the checker also judges deadlines; without, it judges safety and final progress
 * @param churnPopulationIndex the population that {@link ChurnBot} plays, or {@link #NO_POPULATION}
 */
public record SimulationSpec(
        Scenario scenario,
        ClusterProfile cluster,
        RandomFaults.Profile faults,
        boolean timingChecked,
        int churnPopulationIndex,
        ClientLinks clientLinks) {
    static final int NO_POPULATION = -1;

    public SimulationSpec(
            Scenario scenario,
            ClusterProfile cluster,
            RandomFaults.Profile faults,
            boolean timingChecked,
            int churnPopulationIndex) {
        this(scenario, cluster, faults, timingChecked, churnPopulationIndex, ClientLinks.CLEAN_WEBSOCKET);
    }

    /** Returns a run of {@code scenario} with only its own faults, judged like a run on real processes. */
    public static SimulationSpec ofScenario(Scenario scenario, int nodeCount, int nodeCapacity) {
        return new SimulationSpec(
                scenario,
                ClusterProfile.createDataCentre(nodeCount, nodeCapacity),
                RandomFaults.Profile.NONE,
                true,
                NO_POPULATION);
    }

    public SimulationSpec withGatewayCount(int gatewayCount) {
        return new SimulationSpec(
                scenario,
                cluster.withGatewayCount(gatewayCount),
                faults,
                timingChecked,
                churnPopulationIndex,
                clientLinks);
    }

    public SimulationSpec withZoneCount(int zoneCount) {
        return new SimulationSpec(
                scenario, cluster.withZoneCount(zoneCount), faults, timingChecked, churnPopulationIndex, clientLinks);
    }

    public SimulationSpec withSessionCapacity(int sessionCapacity) {
        return new SimulationSpec(
                scenario,
                cluster.withGateways(cluster.gatewayCount(), sessionCapacity),
                faults,
                timingChecked,
                churnPopulationIndex,
                clientLinks);
    }

    public SimulationSpec withWorldTiming(WorldTiming timing) {
        return new SimulationSpec(
                scenario, cluster.withWorldTiming(timing), faults, timingChecked, churnPopulationIndex, clientLinks);
    }

    public SimulationSpec withClientLinks(ClientLinks links) {
        return new SimulationSpec(scenario, cluster, faults, timingChecked, churnPopulationIndex, links);
    }

    public SimulationSpec withTransport(ClientTransport transport) {
        return withClientLinks(clientLinks.withTransport(transport));
    }

    public SimulationSpec withoutFaults() {
        return new SimulationSpec(
                        scenario, cluster, RandomFaults.Profile.NONE, timingChecked, churnPopulationIndex, clientLinks)
                .withScenarioFaults(List.of());
    }

    SimulationSpec withScenarioFaults(List<Fault> scenarioFaults) {
        var changed = new Scenario(
                scenario.name(),
                scenario.seed(),
                scenario.durationSeconds(),
                scenario.warmupSeconds(),
                scenario.populations(),
                scenarioFaults);
        return new SimulationSpec(changed, cluster, faults, timingChecked, churnPopulationIndex, clientLinks);
    }
}
