package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.area.AreaBalancer;
import dev.throng.gateway.area.AreaKeys;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.loadtest.scenario.PlannedStep;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.PublicAddress;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/**
 * The real redirect policy on the main job's logins, without sockets. Each login arrives at a random gateway, and advertisements are one
 * second old. A mirror is counted as every avatar in the 32 m cells within 128 m of a session, which exceeds what a view needs.
 */
class AreaLoginModelTest {
    private static final int GATEWAY_COUNT = 120;
    private static final int SESSION_CAPACITY = 5_333;
    private static final int CELL_SIZE = 3_200;
    private static final int CELL_REACH = 4;
    private static final int CELLS_PER_ROW = 4_096;

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<AreaBalancer> balancers = IntStream.range(0, GATEWAY_COUNT)
            .mapToObj(gatewayId -> new AreaBalancer(gatewayId, random))
            .toList();
    private final int[] sessionCounts = new int[GATEWAY_COUNT];
    private final List<ModelSession> sessions = new ArrayList<>();
    private final Set<Integer> failedIds = new HashSet<>();
    private List<Advertisement.Gateway> advertisements = describeGateways();
    private int moveCount;

    private final class ModelSession implements AreaBalancer.MovableSession {
        private final PlannedGroup group;
        private final int key;
        private int gatewayId = -1;

        ModelSession(PlannedGroup group, Position position) {
            this.group = group;
            key = AreaKeys.computeKey(position, group.firstAvatarId());
        }

        @Override
        public void requestMove(Endpoint target) {
            moveCount++;
            moveTo(target.nodeId());
        }

        void moveTo(int targetId) {
            if (gatewayId >= 0) {
                balancers.get(gatewayId).removeSession(this);
                sessionCounts[gatewayId]--;
            }
            gatewayId = targetId;
            balancers.get(gatewayId).addSession(this, key);
            sessionCounts[gatewayId]++;
        }
    }

    @Test
    void headlinerKeepsEveryMirrorBelow100000AndRecoversFromTheLossOfTwoGateways() {
        playLogins(PlannedGroup::spawn, 32);

        assertThat(measureMirrors(PlannedGroup::spawn).getMax()).isLessThan(40_000);
        assertThat(measureMirrors(AreaLoginModelTest::findLastPosition).getMax())
                .isLessThan(100_000);
        assertEvenLoad();
        assertThat(moveCount).isLessThan(sessions.size() / 10);

        moveCount = 0;
        failedIds.addAll(List.of(7, 8));
        sessions.stream()
                .filter(session -> failedIds.contains(session.gatewayId))
                .forEach(session -> session.moveTo(random.nextInt(9, GATEWAY_COUNT)));
        playSeconds(5);
        failedIds.clear();
        playSeconds(45);

        assertThat(measureMirrors(PlannedGroup::spawn).getMax()).isLessThan(40_000);
        assertEvenLoad();
        assertThat(moveCount).isLessThan(20_000);
    }

    @Test
    void loginsAtOnePointSpreadOverAllGateways() {
        playLogins(_ -> new Position(3_200_000, 3_200_000, 0), 32);

        assertThat(IntStream.of(sessionCounts).max().orElseThrow()).isLessThanOrEqualTo(SESSION_CAPACITY);
    }

    private void assertEvenLoad() {
        int share = sessions.size() / GATEWAY_COUNT;
        assertThat(IntStream.of(sessionCounts)).allMatch(count -> count > share * 0.7 && count < share * 1.3);
    }

    private void playLogins(Function<PlannedGroup, Position> getPosition, int durationSeconds) {
        Scenario scenario = ScenarioSource.read(Path.of("../scenarios/headliner.json"), 1, null)
                .load();
        Map<Long, List<PlannedGroup>> groupsBySecond = Plan.create(scenario).getGroups().stream()
                .collect(Collectors.groupingBy(group -> group.joinNs() / 1_000_000_000));
        for (long second = 0; second < durationSeconds; second++) {
            for (PlannedGroup group : groupsBySecond.getOrDefault(second, List.of())) {
                for (int memberIndex = 0; memberIndex < group.size(); memberIndex++) {
                    var session = new ModelSession(group, getPosition.apply(group));
                    int gatewayId = random.nextInt(GATEWAY_COUNT);
                    Endpoint target = balancers.get(gatewayId).takeLoginTarget(session.key);
                    session.moveTo(target == null ? gatewayId : target.nodeId());
                    sessions.add(session);
                }
            }
            playSeconds(1);
        }
        assertThat(sessions).hasSize(scenario.getAvatarCount());
    }

    private void playSeconds(int count) {
        for (int second = 0; second < count; second++) {
            List<Advertisement.Gateway> members = advertisements;
            advertisements = describeGateways();
            List<Advertisement.Gateway> available = members.stream()
                    .filter(gateway -> !failedIds.contains(gateway.getGatewayId()))
                    .toList();
            balancers.forEach(balancer -> balancer.refresh(members, available));
        }
    }

    private List<Advertisement.Gateway> describeGateways() {
        return IntStream.range(0, GATEWAY_COUNT)
                .mapToObj(gatewayId -> new Advertisement.Gateway(
                        new NodeDescriptor(gatewayId, 1, "domain", "peer", "client", "admin", 0),
                        1,
                        false,
                        List.of(),
                        false,
                        sessionCounts[gatewayId],
                        SESSION_CAPACITY,
                        SESSION_CAPACITY,
                        SESSION_CAPACITY,
                        Advertisement.Lateness.NONE,
                        Advertisement.Gateway.DEFAULT_POOL,
                        balancers.get(gatewayId).describeSessions(),
                        PublicAddress.NONE))
                .toList();
    }

    private IntSummaryStatistics measureMirrors(Function<PlannedGroup, Position> getPosition) {
        Function<ModelSession, Integer> findCell = getPosition
                .andThen(position -> position.x() / CELL_SIZE * CELLS_PER_ROW + position.y() / CELL_SIZE)
                .compose(session -> session.group);
        Map<Integer, Long> countByCell =
                sessions.stream().collect(Collectors.groupingBy(findCell, Collectors.counting()));
        return sessions.stream()
                .collect(Collectors.groupingBy(
                        session -> session.gatewayId, Collectors.mapping(findCell, Collectors.toSet())))
                .values()
                .stream()
                .mapToInt(cells -> cells.stream()
                        .flatMapToInt(AreaLoginModelTest::listCellsInReach)
                        .distinct()
                        .map(cell -> countByCell.getOrDefault(cell, 0L).intValue())
                        .sum())
                .summaryStatistics();
    }

    private static IntStream listCellsInReach(int cell) {
        return IntStream.rangeClosed(-CELL_REACH, CELL_REACH)
                .flatMap(row -> IntStream.rangeClosed(-CELL_REACH, CELL_REACH)
                        .map(column -> cell + row * CELLS_PER_ROW + column));
    }

    /** Returns where the group is at the peak of the surge. */
    private static Position findLastPosition(PlannedGroup group) {
        return group.steps().stream()
                .filter(step -> step.step().command() instanceof Step.Teleport)
                .map(PlannedStep::destination)
                .findFirst()
                .orElse(group.spawn());
    }
}
