package dev.throng.loadtest.bots;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import dev.throng.loadtest.bots.FakeWorld.Avatar;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.loadtest.history.MemoryHistory;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.ScenarioReader;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToIntFunction;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Each population spawns at (1000 m, 1000 m), and plays for 60 s. JSON is written with single quotes. */
class BotSwarmTest {
    private static final String GROUP_OF_50 = "'count': 50, 'groupSizes': [{'size': 50, 'weight': 1}]";
    private static final String DISTANT_AREA = "{'shape': 'gaussian', 'x': 5000, 'y': 7000, 'sigma': 0}";

    private FakeWorld world = new FakeWorld();
    private boolean finished;

    @Test
    void sendsTwentyInputsPerSecondAtDifferentPhasesAndCatchesUpAfterStall() {
        startBots("'count': 100");
        world.runUntil(10);
        int[] countsBefore =
                getAvatars().stream().mapToInt(avatar -> avatar.inputs.size()).toArray();
        world.stallUntil(12);
        world.runUntil(20);

        for (Avatar avatar : getAvatars()) {
            assertThat(avatar.inputs).hasSize(countsBefore[(int) avatar.id() - 1] + 200);
        }
        assertThat(getAvatars().stream()
                        .map(avatar -> avatar.sendTimesNs.getFirst() % Limits.TICK_NS)
                        .distinct())
                .hasSizeGreaterThan(30);
    }

    @Test
    void returnsToItsPhaseAfterStallThatEndsWithinTick() {
        startBots("'count': 100");
        world.runUntil(10);
        world.stallUntil(10.075);
        world.runUntil(12);

        assertThat(getAvatars())
                .allSatisfy(avatar -> assertThat(avatar.sendTimesNs.getLast() - avatar.sendTimesNs.getFirst())
                        .isEqualTo((avatar.inputs.size() - 1) * Limits.TICK_NS));
    }

    @Test
    void finishesWithoutCatchingUpWhenTheRunIsLongOver() {
        startBots("'count': 100");
        world.runUntil(10);
        world.stallUntil(1_000);
        world.runUntil(1_001);

        assertThat(finished).isTrue();
        assertThat(getAvatars()).allSatisfy(avatar -> assertThat(avatar.inputs).hasSizeLessThan(210));
    }

    @Test
    void repeatsSameInputsForSameSeed() {
        List<List<List<Input>>> runs = new ArrayList<>();
        for (int runIndex = 0; runIndex < 2; runIndex++) {
            world = new FakeWorld();
            startBots(GROUP_OF_50 + ", 'actionsPerMinute': {'chat': 9, 'trade': 30, 'push': 30}");
            world.runUntil(20);
            runs.add(getAvatars().stream().map(avatar -> avatar.inputs).toList());
        }

        assertThat(runs.get(0)).hasSize(50).isEqualTo(runs.get(1));
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "'action': 'dance'",
                "'action': 'idle'",
                "'action': 'wander', 'speed': 8",
                "'action': 'walk', 'speed': 25, 'area': " + DISTANT_AREA,
                "'action': 'oscillate', 'dx': 400, 'dy': -90, 'periodSeconds': 3",
                "'action': 'orbit', 'x': 1050, 'y': 1000, 'speed': 6"
            })
    void keepsGroupTogetherDespitePushes(String step) {
        startBots(GROUP_OF_50 + ", 'steps': [{'atSeconds': 1, " + step + "}]");
        for (int second = 2; second < 50; second++) {
            world.runUntil(second);
            Avatar leader = world.avatars.get(1L);
            assertThat(getAvatars()).allMatch(member -> member.getDistance(leader.x, leader.y) < 800);
            world.avatars.get(9L).y += Limits.MAX_PUSH;
        }
    }

    @Test
    void dancerChangesPositionAndHeadingEveryTick() {
        startBots("'count': 1, 'steps': [{'atSeconds': 0, 'action': 'dance'}]");
        world.runUntil(10);

        List<Input> inputs = world.avatars.get(1L).inputs;
        assertThat(inputs)
                .hasSizeGreaterThan(190)
                .noneMatch(input -> input.dx() == 0 && input.dy() == 0 && input.dz() == 0);
        for (int index = 1; index < inputs.size(); index++) {
            assertThat(inputs.get(index).heading())
                    .isNotEqualTo(inputs.get(index - 1).heading());
        }
    }

    @Test
    void walksAtItsSpeedAndResumesIdle() {
        startBots("""
                'count': 1, 'steps': [{'atSeconds': 0, 'action': 'idle'}, {'atSeconds': 2, 'action': 'walk', 'speed': 4,
                  'area': {'shape': 'gaussian', 'x': 1080, 'y': 1000, 'sigma': 0}}]""");
        world.runUntil(12);
        assertThat(world.avatars.get(1L).x).isCloseTo(104_000, within(100));
        world.runUntil(40);

        assertThat(world.avatars.get(1L).getDistance(108_000, 100_000)).isZero();
    }

    @Test
    void oscillatesInPhaseWhateverTheStartTime() {
        startBots("""
                'count': 20, 'steps': [{'atSeconds': 2, 'spreadSeconds': 10, 'action': 'oscillate', 'dx': 30, 'dy': 0,
                  'periodSeconds': 20}]""");
        world.runUntil(27);
        int[] peaks = getAvatars().stream().mapToInt(Avatar::x).toArray();
        world.runUntil(37);

        assertThat(getAvatars())
                .allSatisfy(avatar ->
                        assertThat(peaks[(int) avatar.id() - 1] - avatar.x).isCloseTo(6_000, within(30)));
    }

    @Test
    void orbitKeepsItsRadius() {
        startBots("'count': 1, 'steps': [{'atSeconds': 0, 'action': 'orbit', 'x': 1050, 'y': 1000, 'speed': 5}]");
        world.runUntil(Math.PI * 50 / 5);

        assertThat(world.avatars.get(1L).getDistance(105_000, 100_000)).isCloseTo(5_000, within(15.0));
        assertThat(world.avatars.get(1L).x).isCloseTo(110_000, within(30));
    }

    @Test
    void lowestIdMemberTeleportsGroupAndStragglerFollows() {
        startBots(GROUP_OF_50 + ", 'steps': [{'atSeconds': 5, 'action': 'teleport', 'area': " + DISTANT_AREA + "}]");
        world.runUntil(4.9);
        world.avatars.get(7L).x += 9_000;
        world.runUntil(15);

        for (Avatar avatar : getAvatars()) {
            assertThat(avatar.getDistance(500_000, 700_000)).isLessThan(1_500);
            assertThat(avatar.getActions(Action.Teleport.class).stream()
                            .map(Action.Teleport::withGroup)
                            .toList())
                    .isEqualTo(avatar.id() == 1 ? List.of(true) : avatar.id() == 7 ? List.of(false) : List.of());
        }
    }

    @Test
    void refusedGroupStaysAndDoesNotRetry() {
        world.refusingTeleports = true;
        startBots(GROUP_OF_50 + ", 'steps': [{'atSeconds': 5, 'action': 'teleport', 'area': " + DISTANT_AREA + "}]");
        world.runUntil(30);

        assertThat(getAvatars()).allMatch(avatar -> avatar.getDistance(100_000, 100_000) < 3_000);
        assertThat(countActions(Action.Teleport.class)).isEqualTo(1);
    }

    @Test
    void refusedLoginIsNotRetried() {
        world.refusingLogins = true;
        startBots(GROUP_OF_50);
        world.runUntil(63);

        assertThat(world.loginCount).isEqualTo(50);
        assertThat(finished).isTrue();
    }

    @Test
    void takesReconnectRegroupSetRatesAndLeaveSteps() {
        startBots(GROUP_OF_50 + """
                , 'steps': [{'atSeconds': 2, 'action': 'reconnect'}, {'atSeconds': 6, 'action': 'regroup'},
                  {'atSeconds': 10, 'action': 'setRates', 'actionsPerMinute': {'emote': 120}},
                  {'atSeconds': 30, 'action': 'leave'}]""");
        world.runUntil(40);

        assertThat(getAvatars()).allMatch(avatar -> avatar.reconnectCount == 1 && avatar.closed);
        assertThat(getAvatars()).allMatch(avatar -> avatar.inputs.getLast().action() instanceof Action.Logout);
        assertThat(countActions(Action.Teleport.class)).isEqualTo(49);
        assertThat(countActions(Action.Emote.class)).isCloseTo(50 * 40, within(150));
    }

    @Test
    void answersOffersAndPrefersPopularTargets() {
        startBots(GROUP_OF_50 + ", 'actionsPerMinute': {'trade': 30}, 'targetZipfExponent': 1.1");
        world.runUntil(60);

        double offerCount = countActions(Action.OfferTrade.class);
        assertThat(offerCount).isCloseTo(1_500, within(150.0));
        assertThat(countActions(Action.AcceptTrade.class) / offerCount).isBetween(0.78, 0.9);
        assertThat(countActions(Action.DeclineTrade.class) / offerCount).isBetween(0.06, 0.14);
        assertThat(countActions(Action.CancelTrade.class) / offerCount).isBetween(0.06, 0.14);
        Map<Long, Integer> offerCounts = new HashMap<>();
        getAvatars()
                .forEach(avatar -> avatar.getActions(Action.OfferTrade.class)
                        .forEach(offer -> offerCounts.merge(offer.targetId(), 1, Integer::sum)));
        assertThat(Collections.max(offerCounts.values()) / offerCount).isBetween(0.2, 0.32);
    }

    @Test
    void speaksReconnectsAndPausesAtConfiguredRatesAndStopsAtEnd() {
        startBots("""
                'count': 400, 'voiceFraction': 0.2, 'reconnectsPerHour': 30, 'slowReaderFraction': 0.1,
                'actionsPerMinute': {'chat': 60}, 'performer': true""");
        world.runUntil(60);
        int chatCount = countActions(Action.Chat.class);
        world.runUntil(60 + BotSwarm.MAX_SETTLE_SECONDS + 1);

        assertThat(sumOverAvatars(avatar -> avatar.voiceFrameCount) / (400 * 1200.0))
                .isBetween(0.16, 0.22);
        assertThat(sumOverAvatars(avatar -> avatar.reconnectCount)).isBetween(150, 250);
        assertThat(sumOverAvatars(avatar -> Math.min(1, avatar.readingPauseCount)))
                .isBetween(22, 60);
        assertThat(countActions(Action.Chat.class)).isPositive().isEqualTo(chatCount);
        assertThat(getAvatars()).allMatch(avatar -> avatar.reading && avatar.closed && avatar.performer());
        assertThat(finished).isTrue();
    }

    private void startBots(String populationFields) {
        Plan plan =
                Plan.create(ScenarioReader.parse("""
                {'name': 'test', 'seed': 1, 'durationSeconds': 60, 'populations': [{'name': 'bots',
                  'spawn': {'shape': 'gaussian', 'x': 1000, 'y': 1000, 'sigma': 0}, %s}]}
                """.formatted(populationFields).replace('\'', '"')));
        var recorder =
                new HistoryRecorder(world, 0, RunPlans.create(plan.getScenario(), 0, 1, 0, true), new MemoryHistory());
        var environment = new BotEnvironment(world, List.of("ws://fake"), world::issueToken, recorder, 0);
        new BotSwarm(environment, plan, plan.getGroups()).start(() -> finished = true);
    }

    private Collection<Avatar> getAvatars() {
        assertThat(world.avatars).isNotEmpty();
        return world.avatars.values();
    }

    private int countActions(Class<? extends Action> type) {
        return sumOverAvatars(avatar -> avatar.getActions(type).size());
    }

    private int sumOverAvatars(ToIntFunction<Avatar> counter) {
        return getAvatars().stream().mapToInt(counter).sum();
    }
}
