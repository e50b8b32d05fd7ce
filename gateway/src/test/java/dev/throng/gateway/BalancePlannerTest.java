package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Fifty planners whose advertisements lag as those of {@link GatewayAdvertiser} do. */
class BalancePlannerTest {
    private static final int GATEWAY_COUNT = 50;
    private static final int CAPACITY = 5_000;

    private final SplittableRandom random = new SplittableRandom(1);
    private final int[] sessionCounts = new int[GATEWAY_COUNT];
    private final int[] advertisedCounts = new int[GATEWAY_COUNT];
    private final List<BalancePlanner> planners = IntStream.rangeClosed(1, GATEWAY_COUNT)
            .mapToObj(gatewayId -> new BalancePlanner(gatewayId, random))
            .toList();

    @ParameterizedTest
    @ValueSource(ints = {30, 100, 300})
    void randomLoginsCauseNoRedirect(int joinSeconds) {
        assertThat(runPlans(joinSeconds, 70_000 / joinSeconds) + runPlans(60, 0))
                .isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {0, 700, 3_000})
    void imbalanceIsLevelledWithoutOscillation(int initialCount) {
        Arrays.fill(sessionCounts, 1_400);
        sessionCounts[0] = initialCount;

        assertThat(runPlans(4, 0))
                .as("redirects before the imbalance has lasted")
                .isZero();
        assertThat(runPlans(26, 0)).isEqualTo(Math.abs(sessionCounts[0] - initialCount));
        assertThat(Arrays.stream(sessionCounts)).allMatch(count -> count > 1_200 && count < 1_600);
        assertThat(runPlans(120, 0)).isZero();
    }

    @Test
    void gatewayBeyondItsCapacityShedsAtOnce() {
        Arrays.fill(sessionCounts, 4_700);
        sessionCounts[0] = 5_100;

        assertThat(runPlans(3, 0)).isPositive();
        assertThat(sessionCounts[0]).isBetween(4_700, CAPACITY);
    }

    private int runPlans(int seconds, int loginsPerSecond) {
        int redirectCount = 0;
        for (int second = 0; second < seconds; second++) {
            random.ints(loginsPerSecond, 0, GATEWAY_COUNT).forEach(index -> sessionCounts[index]++);
            for (int index = 0; index < GATEWAY_COUNT; index++) {
                if ((second + index) % 12 == 0 || Math.abs(sessionCounts[index] - advertisedCounts[index]) >= 150) {
                    advertisedCounts[index] = sessionCounts[index];
                }
            }
            List<Advertisement.Gateway> gateways = IntStream.range(0, GATEWAY_COUNT)
                    .mapToObj(this::createAdvertisement)
                    .toList();
            for (int index = 0; index < GATEWAY_COUNT; index++) {
                for (Endpoint target : planners.get(index).planRedirects(gateways, sessionCounts[index])) {
                    sessionCounts[index]--;
                    sessionCounts[target.nodeId() - 1]++;
                    redirectCount++;
                }
            }
        }
        return redirectCount;
    }

    private Advertisement.Gateway createAdvertisement(int index) {
        var descriptor = new NodeDescriptor(index + 1, 0, "domain" + index, "", "address" + index, "", 0);
        return new Advertisement.Gateway(descriptor, 1, false, List.of(), false, advertisedCounts[index], CAPACITY);
    }
}
