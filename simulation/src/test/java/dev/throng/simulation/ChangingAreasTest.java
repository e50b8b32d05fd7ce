package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.ActionRates;
import dev.throng.loadtest.scenario.Area;
import dev.throng.loadtest.scenario.Population;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.settings.Settings;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.simulation.cluster.SimulatedCluster;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

/** A client can get the versions that an access area constrained before it gets the area, or after its removal. */
class ChangingAreasTest {
    private static final int CENTRE = 2_000_000;
    private static final int DURATION_SECONDS = 16;
    private static final List<AccessArea> AREAS = List.of(
            new AccessArea("wall", CENTRE, 0, CENTRE + 200, 2 * CENTRE, true, List.of(), List.of(), List.of(), 0, 0),
            new AccessArea("stage", 0, 0, CENTRE - 200, 2 * CENTRE, false, List.of(), List.of(), List.of(), 150, 150));

    private VersionedSettings settings = VersionedSettings.INITIAL;

    @Test
    void botsExplainEveryPositionWhileAreasChangeEachSecond() {
        var walkers = new Population(
                "walkers",
                60,
                new Area.Rectangle(CENTRE / 100.0, CENTRE / 100.0, 10, 10),
                0,
                1,
                List.of(new Population.GroupSize(1, 1)),
                ActionRates.NONE,
                0,
                0,
                0,
                0,
                false,
                List.of(new Step(1, 0, new Step.Wander(5))));
        var scenario = new Scenario("changing-areas", 1, DURATION_SECONDS, 3, List.of(walkers), List.of());

        SeedResult result = Simulation.runSpec(SimulationSpec.ofScenario(scenario, 5, 1_000), this::toggleAreas);

        assertThat(settings.version()).isGreaterThan(DURATION_SECONDS / 2);
        assertThat(result.failures()).isEmpty();
    }

    private void toggleAreas(SimulatedCluster cluster) {
        if (cluster.isReady() && settings.version() < DURATION_SECONDS - 3) {
            List<AccessArea> areas = settings.values().accessAreas().isEmpty() ? AREAS : List.of();
            var result = new CompletableFuture<VersionedSettings>();
            var _ = result.thenAccept(committed -> settings = committed);
            cluster.getNodes()
                    .getFirst()
                    .findProcess()
                    .orElseThrow()
                    .getWorld()
                    .getSettingsClient()
                    .proposeSettings(settings.createSuccessor(1, Settings.DEFAULT.withAccessAreas(areas)), result);
        }
    }
}
