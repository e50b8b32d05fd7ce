package dev.throng.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.GatewayMessage.Redirect;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.testing.ExpectedFailure;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The control loop from the monitor to the pacer, around a model in which sessions cost CPU time, unlike in the simulator. */
class SessionBalancerTest {
    private static final long MS = 1_000_000;
    private static final int STEP_MS = 10;
    private static final int GOSSIP_INTERVAL_MS = 250;
    private static final int SESSION_COUNT = 1_660;
    private static final double WORK_MS_PER_SESSION = 25.0 / SESSION_COUNT;
    private static final double RESUME_MS = 0.3;
    private static final ClusterDefinition CLUSTER = new ClusterDefinition(1, List.of(createDescriptor(1_000)));

    private SplittableRandom random = new SplittableRandom(1);
    private List<ModelGateway> gateways = List.of();
    private List<Advertisement.Gateway> advertisements = List.of();
    private long nowMs;
    private int redirectCount;
    private int poolCount = 1;

    /** Whether a migration costs a resume, and then CPU time on both machines that the measured work does not show. */
    private boolean costlyMigrations;

    private boolean stallsWhenSaturated;

    private final class ModelGateway {
        final SharedState shared;
        final LatenessMonitor monitor = new LatenessMonitor(random.nextLong(200) * MS);
        final MigrationPacer pacer = new MigrationPacer(() -> nowMs * MS);
        final GatewayAdvertiser advertiser;
        final SessionBalancer balancer;
        double speed = 1;
        int roundTripMs = 1;
        boolean periodicallyStopped;

        /** The work of other processes on the machine in each tick. */
        double otherWorkMs;

        int unmovedCount = SESSION_COUNT;
        int arrivalCount;
        boolean saturated;
        long measuredWorkNs;

        /** Work that fewer sessions do not reduce. */
        double minWorkMs;

        ModelGateway(int gatewayId) {
            shared = new SharedState(
                    CLUSTER, GatewayOptions.DEFAULTS.withPool("pool" + gatewayId % poolCount, true), _ -> {
                        throw new TokenVerifier.InvalidTokenException("the model has no logins");
                    });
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

        double getHiddenWorkMs() {
            int arrivedCount = getSessionCount() - unmovedCount;
            int departedCount = SESSION_COUNT - unmovedCount;
            double migrationMs = (arrivedCount + departedCount / 2.0) * WORK_MS_PER_SESSION
                    + arrivalCount * RESUME_MS * GatewayTiming.SAMPLES_PER_SECOND / 20;
            return (otherWorkMs + (costlyMigrations ? migrationMs : 0)) / speed;
        }

        void poll() {
            if (periodicallyStopped && nowMs % 100 < 60) {
                return;
            }
            monitor.recordRoundTrip((roundTripMs + (saturated && stallsWhenSaturated ? 60 : 0)) * MS);
            if (monitor.pollSample(nowMs * MS, _ -> measuredWorkNs)) {
                advertiser.setLateness(monitor.getLateness());
                balancer.planRedirects(advertiser.describeCurrentState(), advertisements, monitor.isFailing())
                        .ifPresent(plan -> pacer.setPlan(plan, getSessionCount()));
                advertiser.setUsableCapacity(balancer.getUsableCapacity());
                saturated = getWorkMs() + getHiddenWorkMs() >= 50;
                arrivalCount = 0;
                // A saturated thread gets only the time that the other work leaves.
                double workMs = saturated
                        ? getWorkMs() * 50 / Math.max(5, 50 - getHiddenWorkMs())
                        : getWorkMs() * random.nextDouble(0.85, 1.15);
                measuredWorkNs = (long) (Math.max(workMs, minWorkMs) * MS);
            }
            for (Redirect redirect;
                    getSessionCount() > 0 && (redirect = pacer.takePlannedRedirect()) != null;
                    redirectCount++) {
                unmovedCount -= costlyMigrations && random.nextInt(getSessionCount()) < unmovedCount ? 1 : 0;
                shared.sessionCount.decrementAndGet();
                ModelGateway target = gateways.get(redirect.gateway().nodeId() - 1);
                target.shared.sessionCount.incrementAndGet();
                target.arrivalCount++;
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

    @ParameterizedTest
    @CsvSource({"10, false", "10, true", "5, false", "5, true"})
    void sessionsLeaveAPoolWhoseGatewaysAreAllSlow(int newPoolCount, boolean slowNetwork) {
        poolCount = newPoolCount;
        startGateways(10);
        List<ModelGateway> slow = List.of(gateways.get(0), gateways.get(5));
        slow.forEach(gateway -> {
            gateway.periodicallyStopped = !slowNetwork;
            gateway.roundTripMs = slowNetwork ? 81 : 1;
        });

        assertThat(countRedirects(4)).isEqualTo(2 * SESSION_COUNT);
        assertThat(slow).allMatch(gateway -> gateway.getSessionCount() == 0);
    }

    @Test
    void poolKeepsItsSessionsThroughShortStallsAndALackOfCpu() {
        poolCount = 10;
        ModelGateway stalling = startGateways(10);
        stalling.speed = 0.4;
        for (int cycle = 0; cycle < 20; cycle++) {
            stalling.periodicallyStopped = true;
            assertThat(countRedirects(1)).isZero();
            stalling.periodicallyStopped = false;
            assertThat(countRedirects(1)).isZero();
        }
    }

    @Test
    void gatewayThatIsLateForABurstOfFailoversShedsNothing() {
        ModelGateway target = startGateways(4);
        target.shared.sessionCount.addAndGet(SESSION_COUNT / 4);
        target.minWorkMs = 150;
        assertThat(countRedirects(2)).isZero();

        target.minWorkMs = 0;
        assertThat(countRedirects(2)).isZero();
    }

    @Test
    void distantPoolKeepsItsSessions() {
        poolCount = 10;
        gateways = IntStream.rangeClosed(1, 10).mapToObj(ModelGateway::new).toList();
        gateways.getFirst().roundTripMs = 81;

        assertThat(countRedirects(20)).isZero();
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
    void twoGatewaysShedAtOnceUntilAllSlowOnesAreEmpty() {
        startGateways(40);
        gateways.subList(0, 15).forEach(gateway -> gateway.roundTripMs = 81 + 10 * gateways.indexOf(gateway) / 2);
        countRedirects(2);

        assertThat(gateways)
                .filteredOn(gateway -> gateway.getSessionCount() < SESSION_COUNT)
                .hasSize(2);
        countRedirects(30);
        assertThat(gateways.subList(0, 15)).allMatch(gateway -> gateway.getSessionCount() == 0);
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

    @ParameterizedTest
    @CsvSource({"1, 8, 3, false", "2, 8, 3, true", "3, 20, 30, false", "4, 20, 30, true", "5, 58, 30, true"})
    void sheddingThatSaturatesItsTargetsStops(long seed, int lateCount, int lateSeconds, boolean stalling) {
        startNearlySaturatedGateways(seed, stalling);
        int totalCount = halveCpus(lateCount, lateSeconds) + countRedirects(10);

        assertThat(gateways).filteredOn(gateway -> gateway.saturated).isEmpty();
        assertThat(totalCount + countRedirects(300)).isLessThan(gateways.size() * SESSION_COUNT / 5);
        assertThat(gateways).filteredOn(gateway -> gateway.saturated).hasSizeLessThan(gateways.size() / 4);
    }

    @ParameterizedTest
    @CsvSource({"4, 10", "20, 130"})
    @ExpectedFailure("saturated gateways")
    void noGatewayIsSaturatedAfterTheCauseHasEnded(int lateCount, int laterSeconds) {
        startNearlySaturatedGateways(4, true);
        halveCpus(lateCount, 30);
        countRedirects(laterSeconds);

        assertThat(gateways)
                .filteredOn(gateway -> gateway.saturated)
                .as("saturated gateways")
                .isEmpty();
    }

    @Test
    void unequalMachinesKeepSpareTimeInEachTick() {
        startGateways(42);
        IntStream.range(0, 12).forEach(index -> gateways.get(index).speed = 0.2 + 0.03 * index);
        countRedirects(120);

        assertThat(gateways)
                .allSatisfy(
                        gateway -> assertThat(gateway.getWorkMs()).as("workMs").isBetween(24.0, 48.0));
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void twoSlowGatewaysAreEmptiedWhileSheddingIsSuspended(boolean slowNetwork) {
        startNearlySaturatedGateways(1, false);
        halveCpus(4, 30);
        countRedirects(10);
        List<ModelGateway> slowGateways = gateways.subList(56, 58);
        assertThat(slowGateways).allMatch(gateway -> gateway.balancer.isSuspended());

        for (ModelGateway slow : slowGateways) {
            slow.periodicallyStopped = !slowNetwork;
            slow.roundTripMs = slowNetwork ? 81 : 1;
        }
        countRedirects(4);

        assertThat(slowGateways).allMatch(gateway -> gateway.getSessionCount() == 0);
    }

    @Test
    void gatewaysThatSaturateOneAfterAnotherAreRelievedWhileThatHelps() {
        startGateways(42);
        for (ModelGateway late : gateways.subList(0, 6)) {
            late.speed = 0.45;
            countRedirects(10);
            assertThat(gateways).noneMatch(gateway -> gateway.saturated);
        }
    }

    @Test
    void sheddingStopsAfterAStepThatBroughtNoRelief() {
        ModelGateway late = startGateways(42);
        late.minWorkMs = 60;

        assertThat(countRedirects(60)).isBetween(SESSION_COUNT / 5, SESSION_COUNT / 2);
        assertThat(late.balancer.isSuspended()).isTrue();
    }

    /** Returns the redirects in that time. */
    private int halveCpus(int gatewayCount, int seconds) {
        gateways.subList(0, gatewayCount).forEach(gateway -> gateway.speed = 0.5);
        int count = countRedirects(seconds);
        gateways.forEach(gateway -> gateway.speed = 1);
        return count;
    }

    /** Starts 58 gateways whose machines are 70 to 96% busy. */
    private void startNearlySaturatedGateways(long seed, boolean stalling) {
        random = new SplittableRandom(seed);
        costlyMigrations = true;
        stallsWhenSaturated = stalling;
        startGateways(58);
        gateways.forEach(gateway -> gateway.otherWorkMs = random.nextDouble(10, 23));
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
