package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.GatewayMessage.Redirect;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The control loop from the monitor to the pacer, around a model in which sessions cost CPU time, unlike in the simulator. */
class SessionBalancerTest {
    private static final long MS = 1_000_000;
    private static final int STEP_MS = 10;
    private static final int GOSSIP_INTERVAL_MS = 250;
    private static final int SESSION_COUNT = 1_660;
    private static final double WORK_MS_PER_SESSION = 25.0 / SESSION_COUNT;
    private static final ClusterDefinition CLUSTER = new ClusterDefinition(1, List.of(createDescriptor(1_000)));

    private final SplittableRandom random = new SplittableRandom(1);
    private List<ModelGateway> gateways = List.of();
    private List<Advertisement.Gateway> advertisements = List.of();
    private long nowMs;
    private int redirectCount;

    private final class ModelGateway {
        final SharedState shared = new SharedState(CLUSTER, GatewayOptions.DEFAULTS, _ -> {
            throw new TokenVerifier.InvalidTokenException("the model has no logins");
        });
        final LatenessMonitor monitor = new LatenessMonitor(random.nextLong(200) * MS);
        final MigrationPacer pacer = new MigrationPacer(() -> nowMs * MS);
        final GatewayAdvertiser advertiser;
        final SessionBalancer balancer;
        double speed = 1;
        int roundTripMs = 1;
        boolean periodicallyStopped;

        ModelGateway(int gatewayId) {
            advertiser = new GatewayAdvertiser(
                    createDescriptor(gatewayId), new Directory(CLUSTER, () -> nowMs * MS), shared);
            balancer = new SessionBalancer(gatewayId, shared.options.sessionCapacity(), random);
            shared.sessionCount.set(SESSION_COUNT);
        }

        int getSessionCount() {
            return shared.sessionCount.get();
        }

        double getWorkMs() {
            return getSessionCount() * WORK_MS_PER_SESSION / speed;
        }

        void poll() {
            if (periodicallyStopped && nowMs % 100 < 60) {
                return;
            }
            monitor.recordRoundTrip(roundTripMs * MS);
            if (monitor.pollSample(nowMs * MS)) {
                advertiser.setLateness(monitor.getLateness());
                balancer.planRedirects(advertiser.describeCurrentState(), advertisements)
                        .ifPresent(plan -> pacer.setPlan(plan, getSessionCount()));
                advertiser.setUsableCapacity(balancer.getUsableCapacity());
                double backlogMs = getWorkMs() >= 50 ? 1_000 : getWorkMs() * random.nextDouble(0.85, 1.15);
                monitor.recordBacklog((long) (backlogMs * MS));
            }
            for (Redirect redirect; (redirect = pacer.takePlannedRedirect()) != null; redirectCount++) {
                shared.sessionCount.decrementAndGet();
                gateways.get(redirect.gateway().nodeId() - 1)
                        .shared
                        .sessionCount
                        .incrementAndGet();
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void slowGatewaySheds5000SessionsWithin4s(boolean slowNetwork) {
        ModelGateway slow = startGateways(10);
        gateways.forEach(gateway -> gateway.speed = 3);
        slow.shared.sessionCount.set(5_000);
        slow.periodicallyStopped = !slowNetwork;
        slow.roundTripMs = slowNetwork ? 81 : 1;

        assertThat(countRedirects(4)).isEqualTo(5_000);
        assertThat(countRedirects(60)).isZero();
        assertThat(slow.getSessionCount()).isZero();
        assertThat(slow.pacer.getLoginTargets()).hasSize(9);
    }

    @Test
    void gatewayAtHalfItsCpuIsPunctualAfter3sAndIsRefilledSlowly() {
        ModelGateway late = startGateways(42);
        late.speed = 0.5;
        countRedirects(3);
        assertThat(late.getWorkMs()).isBetween(18.0, 33.0);

        late.speed = 1;
        assertThat(countRedirects(8)).isLessThan(50);
        for (int second = 0; second < 40; second++) {
            assertThat(countRedirects(1)).isLessThan(200);
        }
        assertThat(late.getSessionCount()).isGreaterThan(1_400);
    }

    @Test
    void unequalMachinesConvergeWithoutOscillation() {
        startGateways(42);
        IntStream.range(0, 12).forEach(index -> gateways.get(index).speed = 0.2 + 0.03 * index);
        countRedirects(120);

        assertThat(gateways)
                .allSatisfy(gateway -> assertThat(gateway.getWorkMs()).isStrictlyBetween(24.0, 50.0));
        assertThat(countRedirects(300)).isLessThan(SESSION_COUNT);
    }

    @ParameterizedTest
    @ValueSource(doubles = {0.3, 0.5, 0.6})
    void noSessionMovesWhenAllAreSlow(double speed) {
        startGateways(42);
        gateways.forEach(gateway -> gateway.speed = speed);
        assertThat(countRedirects(30)).isZero();
        gateways.forEach(gateway -> gateway.speed = 1);
        assertThat(countRedirects(30)).isZero();
    }

    @Test
    void oneGatewayInFiveShedsAtOnce() {
        startGateways(40);
        gateways.subList(0, 15).forEach(gateway -> gateway.roundTripMs = 81 + 10 * gateways.indexOf(gateway) / 2);
        countRedirects(2);

        assertThat(gateways)
                .filteredOn(gateway -> gateway.getSessionCount() < SESSION_COUNT)
                .hasSizeBetween(7, 10);
    }

    @Test
    void targetsAreNotSaturated() {
        ModelGateway slow = startGateways(3);
        gateways.forEach(gateway -> gateway.speed = 0.7);
        slow.roundTripMs = 81;
        for (int second = 0; second < 60; second++) {
            countRedirects(1);
            assertThat(gateways)
                    .allSatisfy(gateway -> assertThat(gateway.getWorkMs()).isLessThan(50));
        }
        assertThat(slow.getSessionCount()).isBetween(1, SESSION_COUNT - 200);
    }

    @Test
    void repeatedSlownessLengthensTheHold() {
        ModelGateway slow = startGateways(10);
        int totalCount = 0;
        for (int cycle = 0; cycle < 12; cycle++) {
            slow.roundTripMs = 81;
            totalCount += countRedirects(5);
            slow.roundTripMs = 1;
            totalCount += countRedirects(35);
        }
        assertThat(totalCount).isBetween(SESSION_COUNT, 4 * SESSION_COUNT);
    }

    /** Returns the first gateway. */
    private ModelGateway startGateways(int gatewayCount) {
        gateways = IntStream.rangeClosed(1, gatewayCount)
                .mapToObj(ModelGateway::new)
                .toList();
        assertThat(countRedirects(3)).isZero();
        return gateways.getFirst();
    }

    /** Runs the model, and returns the redirects in that time. */
    private int countRedirects(int seconds) {
        redirectCount = 0;
        for (long endMs = nowMs + seconds * 1_000L; nowMs < endMs; nowMs += STEP_MS) {
            if (nowMs % GOSSIP_INTERVAL_MS == 0) {
                advertisements = gateways.stream()
                        .map(gateway -> gateway.advertiser.refreshAdvertisement(List.of()))
                        .toList();
            }
            gateways.forEach(ModelGateway::poll);
        }
        return redirectCount;
    }

    private static NodeDescriptor createDescriptor(int serverId) {
        return new NodeDescriptor(serverId, 0, "domain" + serverId, "", "address" + serverId, "", 1_000);
    }
}
