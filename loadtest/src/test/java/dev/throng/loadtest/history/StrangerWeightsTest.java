package dev.throng.loadtest.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;

class StrangerWeightsTest {
    @Test
    void givesEachCrowdTheWeightOfItsPairs() {
        var weights = new StrangerWeights();
        double townWeight = 0;
        double fieldWeight = 0;
        for (int index = 0; index < 10_000; index++) {
            townWeight += 100 * weights.addFirstTier(0, 0, 100, 100);
            int localCount = index % 5 == 0 ? 3 : 0;
            fieldWeight += localCount * weights.addFirstTier(1_000_000, 0, 100, localCount);
        }

        assertThat(townWeight).isCloseTo(1_000_000, withinPercentage(0.1));
        assertThat(fieldWeight).isCloseTo(1_000_000, withinPercentage(5));
    }
}
