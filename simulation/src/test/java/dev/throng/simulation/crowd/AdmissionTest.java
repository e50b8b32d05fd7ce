package dev.throng.simulation.crowd;

import static dev.throng.simulation.crowd.Populations.DANCE;
import static dev.throng.simulation.crowd.Populations.TOWNS;
import static dev.throng.simulation.crowd.Populations.createScenario;
import static dev.throng.simulation.crowd.Populations.population;
import static dev.throng.simulation.crowd.Populations.rectangle;
import static dev.throng.simulation.crowd.Populations.step;
import static dev.throng.simulation.crowd.Populations.teleport;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.ShardIds;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionTest {
    private static final int NODE_COUNT = 8;
    private static final int CAPACITY = 300;
    private static final int CLUSTER_CAPACITY = NODE_COUNT * CAPACITY;
    private static final String FIELD = rectangle(20_000, 20_000, 70, 70);

    @ParameterizedTest
    @ValueSource(ints = {1, 15})
    void fullHotspotRefusesWholeGroupsAndAdmitsAgain(int burstSeconds) {
        var run = new CrowdRun(
                createScenario(
                        burstSeconds,
                        45,
                        population("leaving", 400, FIELD, 0, 2, DANCE, step(30, "leave", "")),
                        population("burst", 3_000, FIELD, 3, burstSeconds, DANCE),
                        population("elsewhere", 40, TOWNS, 24, 1, DANCE),
                        population("late", 200, FIELD, 34, 3, DANCE)),
                NODE_COUNT,
                CAPACITY);

        assertThat(run.runUntil(23).getAvatarCount())
                .isBetween((int) (0.8 * CLUSTER_CAPACITY), (int) (0.88 * CLUSTER_CAPACITY));
        run.runToEnd();

        assertThat(run.crowd.refusedGroupCount).isPositive();
        assertThat(run.crowd.countPartlyRefusedGroups()).isZero();
        assertThat(run.crowd.countAdmitted("elsewhere")).isEqualTo(40);
        assertThat(run.crowd.countAdmitted("late")).isEqualTo(200);
        assertThat(run.crowd.loginNs.getMax()).isLessThan(TimeUnit.MILLISECONDS.toNanos(4_500));
        assertThat(run.findMaxAvatarsOnNode()).isLessThanOrEqualTo(CAPACITY);
    }

    @Test
    void gatherRequestOfAnyMemberMovesItsUnit() {
        String trio =
                "{\"name\": \"trio\", \"count\": 3, \"spawn\": %s, \"groupSizes\": [{\"size\": 3, \"weight\": 1}]}";
        var run = new CrowdRun(createScenario(1, 10, trio.formatted(FIELD)), NODE_COUNT, CAPACITY);
        run.runUntil(2);
        int anchorRegionId = ShardIds.of(7, ShardIds.INITIAL_REGION_SLOT);

        run.cluster.getNode(1).sendRequest(new GatewayRequest.Gather(run.crowd.getRegionId(3), 3, anchorRegionId));
        run.loop.runFor(TimeUnit.MILLISECONDS.toNanos(220));

        assertThat(LongStream.rangeClosed(1, 3).mapToObj(run.crowd::getRegionId))
                .containsOnly(anchorRegionId);
    }

    @Test
    void massTeleportIsNotRefusedForItsOwnReservations() {
        var run = new CrowdRun(
                createScenario(
                        1,
                        25,
                        population("mob", (int) (0.65 * CLUSTER_CAPACITY), TOWNS, 0, 5, DANCE, teleport(12, 1, FIELD))),
                NODE_COUNT,
                CAPACITY);

        CrowdRun.Sample last = run.runToEnd();

        assertThat(run.crowd.refusedGroupCount).isZero();
        assertThat(run.crowd.teleportedAvatarCount).isEqualTo(last.getAvatarCount());
        assertThat(run.crowd.teleportNs.getMax()).isLessThan(TimeUnit.MILLISECONDS.toNanos(4_500));
        assertThat(last.misplacedCount()).isLessThan(50);
    }
}
