package dev.throng.loadtest.run;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioReader;
import org.junit.jupiter.api.Test;

class HeapPlanTest {
    @Test
    void holdsTheGarbageOfTheMainJobIn32Gigabytes() {
        HeapPlan plan = HeapPlan.create(createScenario(420, ""), 4_000, 32_000);

        assertThat(plan.concurrent()).isFalse();
        assertThat(plan.megabytes()).isBetween(15_000, 19_200);
    }

    @Test
    void countsTheRatesOfAStepUntilTheEnd() {
        String cheer = "{'atSeconds': 100, 'action': 'setRates', 'actionsPerMinute': {'emote': 300}}";

        assertThat(HeapPlan.create(createScenario(420, cheer), 4_000, 32_000).concurrent())
                .isTrue();
    }

    @Test
    void expectsMoreGarbageFromTradesThanFromEmotes() {
        String step = "{'atSeconds': 0, 'action': 'setRates', 'actionsPerMinute': {'%s': 24}}";

        assertThat(HeapPlan.create(createScenario(400, step.formatted("emote")), 2_400, 32_000)
                        .concurrent())
                .isFalse();
        assertThat(HeapPlan.create(createScenario(400, step.formatted("trade")), 2_400, 32_000)
                        .concurrent())
                .isTrue();
    }

    @Test
    void growsACollectedHeapWithinAQuarterOfTheMemory() {
        Scenario soak = createScenario(3_600, "");

        assertThat(HeapPlan.create(soak, 3_500, 8_000)).isEqualTo(new HeapPlan(4_524, true));
        assertThat(HeapPlan.create(soak, 3_500, 24_000)).isEqualTo(new HeapPlan(6_000, true));
        assertThat(HeapPlan.create(soak, 3_500, 32_000)).isEqualTo(new HeapPlan(7_384, true));
        assertThat(HeapPlan.create(soak, 100, 32_000)).isEqualTo(new HeapPlan(584, true));
    }

    private static Scenario createScenario(int durationSeconds, String steps) {
        return ScenarioReader.parse("""
                {'name': 'test', 'seed': 1, 'durationSeconds': %d, 'populations': [{'name': 'bots', 'count': 460000,
                  'spawn': {'shape': 'gaussian', 'x': 1000, 'y': 1000, 'sigma': 0}, 'voiceFraction': 0.03,
                  'actionsPerMinute': {'chat': 4, 'emote': 9}, 'steps': [%s]}]}
                """.formatted(durationSeconds, steps).replace('\'', '"'));
    }
}
