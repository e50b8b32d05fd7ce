package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.loadtest.check.SyntheticRun.Delivery;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.EntityEvent.Chatted;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class ViewTest extends SyntheticRunTestBase {
    @Test
    void rejectsGapInFirstTier() {
        doctorOnce(3, 1, 100, _ -> null);
        assertViolates(Promise.P3, "version 102 of first-tier entity 1 directly after version 100");
    }

    @Test
    void rejectsRepeatedVersion() {
        run.schedule(5_025, 3, client -> client.receive(client.entities.get(1L).value, Tier.FIRST));
        assertViolates(Promise.P3, "version 101 of entity 1 after version 101");
    }

    @Test
    void rejectsSilentTierChange() {
        run.schedule(5_025, 3, client -> client.entities.get(1L).tier = Tier.SECOND);
        run.tier = delivery -> matchPair(3, 1).test(delivery) && delivery.tick() > 100 ? Tier.SECOND : Tier.FIRST;
        assertViolates(Promise.P3, "without an entry or tier change");
    }

    @Test
    void rejectsSilentExit() {
        run.schedule(5_025, 3, client -> client.entities.remove(1L));
        assertViolates(Promise.P3, "entity 1 enter twice");
    }

    @Test
    void rejectsResetOfClientThatKeptUp() {
        run.schedule(5_025, 3, FakeClient::reset);
        assertViolates(Promise.P3, "was reset although");
    }

    @Test
    void acceptsResetOfSlowReaderAndLeavesItOutOfLatency() {
        run.slowReaderId = 3;
        run.schedule(5_000, 3, client -> client.recorder.onReadingChange(false));
        run.stall(delivery -> delivery.observerId() == 3, 5_000, 9_000, true);
        run.schedule(8_999, 3, client -> client.recorder.onReadingChange(true));
        run.schedule(9_025, 3, FakeClient::reset);
        assertThat(assertPasses().latencyMs().max()).isLessThan(31);
    }

    @Test
    void rejectsMissingNeighbourAndCountsItAsLate() {
        hideFrom(3, 4);
        assertThat(assertViolates(Promise.P3, "client 3 lacks avatar 4").latencyGoalMet())
                .isFalse();
    }

    /** Positions are sampled at every fifth tick, so none shows avatar 4 away. It may be missing for 1 s after its return. */
    @ParameterizedTest
    @CsvSource({"121, false", "200, true"})
    void requiresNeighbourOnlyOneSecondAfterAbsenceBetweenTwoSamples(int hiddenUntilTick, boolean violated) {
        run.emit(4, 101, new EntityEvent.Teleported(4, 101, 29_000, 0, 0));
        run.emit(4, 103, new EntityEvent.Teleported(4, 103, -29_000, 0, 0));
        run.tier = delivery ->
                matchPair(3, 4).test(delivery) && delivery.tick() > 101 && delivery.tick() <= hiddenUntilTick
                        ? null
                        : Tier.FIRST;
        assertFinding(violated, Promise.P3, "client 3 lacks avatar 4");
    }

    @Test
    void acceptsNeighbourThatEntersWithinOneSecond() {
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + (avatarId == 4 ? 30_000 : 100 * avatarId);
        run.send(
                4,
                100,
                new Action.Teleport(new Position(0, 0, 0), false),
                ActionStatus.OK,
                new EntityEvent.Teleported(4, 100, -29_000, 0, 0));
        run.tier = delivery -> (delivery.observerId() == 4) != (delivery.subjectId() == 4) && delivery.tick() < 120
                ? null
                : Tier.FIRST;
        assertPasses();
    }

    @Test
    void rejectsMissingDistantGroupMember() {
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + 500_000 * avatarId;
        hideFrom(1, 2);
        assertViolates(Promise.P3, "a group member or trade partner");
    }

    @ParameterizedTest
    @CsvSource({"499, true", "501, false"})
    void requiresPinnedAvatarWithin500Metres(int distanceMetres, boolean violated) {
        pinAt(distanceMetres);
        hideFrom(3, 4);
        assertFinding(violated, Promise.P3, "client 3 lacks avatar 4");
    }

    @ParameterizedTest
    @CsvSource({"499, false", "501, true"})
    void rejectsPinThatRevealsDistantAvatar(int distanceMetres, boolean violated) {
        pinAt(distanceMetres);
        assertFinding(violated, Promise.P3, "client 3 holds pinned avatar 4");
    }

    /** Each snapshot has the two 501 m apart. Between their teleports, the distance is 451 m with {@code dx}, and 503 m with {@code dy}. */
    @ParameterizedTest
    @CsvSource({"5000, 0, false", "0, 5000, true"})
    void acceptsPinThatWasInRangeBetweenTeleportsOfBothAvatars(int dx, int dy, boolean violated) {
        pinAt(501);
        for (int tick = 1; tick < (run.durationSeconds + 1) * 20; tick += 20) {
            run.emit(3, tick, new EntityEvent.Teleported(3, tick, dx, dy, 0));
            run.emit(4, tick + 2, new EntityEvent.Teleported(4, tick + 2, dx, dy, 0));
        }
        assertFinding(violated, Promise.P3, "client 3 holds pinned avatar 4");
    }

    @ParameterizedTest
    @CsvSource({"499, false", "501, true"})
    void countsLatencyOfPinnedAvatarWithin500Metres(int distanceMetres, boolean goalMet) {
        pinAt(distanceMetres);
        run.delayMs = delivery -> matchPair(3, 4).test(delivery) ? 200 : 20;
        assertThat(run.check().latencyGoalMet()).isEqualTo(goalMet);
    }

    @Test
    void acceptsPinOfDistantGroupMember() {
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + 500_000 * avatarId;
        run.schedule(3_000, 1, client -> client.recorder.onPinChange(2, true));
        assertPasses();
    }

    @Test
    void samplesEachViewEveryMinuteAndEachSliceInTurnAtFullSize() {
        run.plannedAvatarCount = 460_000;
        run.seed = SyntheticRun.AUDITING_SEED;
        run.durationSeconds = 17 * 60;
        hideFrom(3, 4);
        Report report = run.check();
        assertThat(report.evidence().get("viewSamples")).isGreaterThanOrEqualTo(4 * 17);
        assertThat(report.findings())
                .filteredOn(finding -> finding.startsWith("P3"))
                .isNotEmpty()
                .allMatch(finding -> finding.contains("client 3 lacks avatar 4"));
    }

    @Test
    void rejectsMissingTradePartner() {
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + 500_000 * avatarId;
        run.send(4, 120, new Action.OfferTrade(3, 64, 0));
        run.emit(3, 121, new EntityEvent.TradeOpened(new Trade(4, 120, 3, 64, 0)));
        hideFrom(3, 4);
        assertViolates(Promise.P3, "client 3 lacks avatar 4");
    }

    @Test
    void rejectsMissingPerformer() {
        run.performerId = 4;
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + (avatarId == 4 ? 90_000 : 100 * avatarId);
        hideFrom(3, 4);
        assertViolates(Promise.P3, "a performer within 1 km");
    }

    @Test
    void acceptsCrowdWithExactTiers() {
        createCrowd();
        assertThat(assertPasses().evidence().get("viewSamples")).isGreaterThan(100);
    }

    @Test
    void rejectsNearAvatarInSecondTier() {
        createCrowd();
        Function<Delivery, Tier> exact = run.tier;
        run.tier = delivery ->
                delivery.observerId() <= 10 && delivery.subjectId() == 95 ? Tier.SECOND : exact.apply(delivery);
        assertViolates(Promise.P3, "among its nearest 100 for");
    }

    @Test
    void rejectsMissingSecondTierAvatar() {
        createCrowd();
        Function<Delivery, Tier> exact = run.tier;
        run.tier =
                delivery -> delivery.observerId() <= 10 && delivery.subjectId() == 110 ? null : exact.apply(delivery);
        assertViolates(Promise.P3, "among its nearest 1,000");
    }

    @Test
    void rejectsSecondTierSlowerThanTwoHertz() {
        createCrowd();
        doctorOnce(1, 110, 61, _ -> null);
        assertViolates(Promise.P3, "no update of second-tier avatar 110");
    }

    @Test
    void rejectsSecondValueInSecondTier() {
        createCrowd();
        doctorOnce(1, 110, 61, version -> version.withX(version.x() + 1));
        assertViolates(Promise.P1, "second value of entity 110 version 62");
    }

    @Test
    void rejectsRepeatedVersionInSecondTier() {
        createCrowd();
        doctorOnce(1, 110, 61, version -> version.withVersion(52));
        assertViolates(Promise.P3, "got version 52 of entity 110 after version 52");
    }

    @Test
    void rejectsSkippedCrowdSummary() {
        run.crowdTotalByTick = tick -> tick == 101 ? null : 4;
        assertViolates(Promise.P3, "no crowd summary");
    }

    @Test
    void rejectsWrongCrowdSummary() {
        run.crowdTotalByTick = _ -> 50;
        assertViolates(Promise.P3, "crowd summary with 46 avatars too many");
    }

    @Test
    void rejectsCrowdSummaryThatOmitsDistantAvatars() {
        run.avatarCount = 20;
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + (avatarId <= 2 ? 0 : 40_000);
        run.tier = delivery -> (delivery.observerId() <= 2) == (delivery.subjectId() <= 2) ? Tier.FIRST : null;
        run.crowdTotalByTick = _ -> 0;
        assertViolates(Promise.P3, "20 too few");
    }

    @Test
    void rejectsLostChat() {
        run.send(1, 100, new Action.Chat(false, "hi"), ActionStatus.OK, new Chatted(100, 0, "hi"));
        doctorOnce(3, 1, 100, version -> version.withEvents(List.of()));
        assertViolates(Promise.P3, "did not get chat 100");
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 3})
    void acceptsChatsWhileSpeakerOrObserverIsNotReading(int slowReaderId) {
        sendChatsDuringReadPause(slowReaderId);
        assertPasses();
    }

    @ParameterizedTest
    @CsvSource({"1, 101", "1, 390", "3, 101", "3, 390"})
    void rejectsOnlyTheLostChatWhileSpeakerOrObserverIsNotReading(int slowReaderId, int lostTick) {
        sendChatsDuringReadPause(slowReaderId);
        doctorOnce(3, 1, lostTick, version -> version.withEvents(List.of()));
        Report report = assertViolates(Promise.P3, "client 3 did not get chat " + lostTick);
        assertThat(report.violations().get(Promise.P3)).isEqualTo(1);
    }

    /** Avatar 1 chats in every tick of the 15 s in which client {@code slowReaderId} does not read. */
    private void sendChatsDuringReadPause(int slowReaderId) {
        run.durationSeconds = 25;
        run.slowReaderId = slowReaderId;
        run.schedule(5_000, slowReaderId, client -> client.recorder.onReadingChange(false));
        run.stall(delivery -> delivery.observerId() == slowReaderId, 5_000, 20_000, true);
        // The backlog arrives at one version per millisecond, so that other clients run while it is partly read.
        Function<Delivery, Integer> stalledDelayMs = run.delayMs;
        run.delayMs = delivery -> stalledDelayMs.apply(delivery)
                + (delivery.observerId() == slowReaderId && delivery.tick() >= 100 && delivery.tick() < 400
                        ? delivery.tick() - 100
                        : 0);
        run.schedule(19_999, slowReaderId, client -> client.recorder.onReadingChange(true));
        for (int tick = 100; tick < 400; tick++) {
            run.send(1, tick, new Action.Chat(false, "hi"), ActionStatus.OK, new Chatted(tick, 0, "hi"));
        }
    }

    @Test
    void acceptsTwoChatsInOneVersion() {
        run.send(1, 99, new Action.Chat(false, "a"));
        run.emit(1, 100, new Chatted(99, 0, "a"), new EntityEvent.ActionResult(99, ActionStatus.OK));
        run.send(1, 100, new Action.Chat(false, "b"), ActionStatus.OK, new Chatted(100, 0, "b"));
        assertPasses();
    }

    @ParameterizedTest
    @CsvSource({"2, true", "3, false"})
    void rejectsExitOfMemberBeforeItsLastVersion(int observerId, boolean violated) {
        run.tier = delivery -> matchPair(observerId, 1).test(delivery) && delivery.tick() == 100 ? null : Tier.FIRST;
        assertFinding(violated, Promise.P3, "saw member 1 leave at version 100");
    }

    @ParameterizedTest
    @CsvSource({
        "99, 60000, 0, true",
        "100, 60000, 0, true",
        "101, 60000, 0, false",
        "101, 100, 0, true",
        "101, 100, 60000, false"
    })
    void acceptsExitOfMemberOnlyBeforeVersionThatPrecedesItsJoin(
            int joinTick, int distance, int teleportDistance, boolean violated) {
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + (avatarId == 1 ? distance : 0);
        if (teleportDistance != 0) {
            run.emit(1, 100, new EntityEvent.Teleported(1, 100, teleportDistance, 0, 0));
        }
        run.emit(1, 90, new EntityEvent.GroupChanged(Roster.NONE));
        run.emit(1, joinTick, new EntityEvent.GroupChanged(new Roster(7, 3, List.of(1L, 2L))));
        run.tier = delivery -> matchPair(2, 1).test(delivery) && delivery.tick() == 100 ? null : Tier.FIRST;
        assertFinding(violated, Promise.P3, "saw member 1 leave at version 100");
    }

    @Test
    void rejectsAcceptedChatThatNobodyGot() {
        run.send(1, 100, new Action.Chat(false, "hi"), ActionStatus.OK);
        assertViolates(Promise.P3, "never saw its accepted chats [100]");
    }

    @Test
    void rejectsChatOutOfOrder() {
        doctorOnce(
                3, 1, 100, version -> version.withEvents(List.of(new Chatted(100, 0, "b"), new Chatted(99, 0, "a"))));
        assertViolates(Promise.P3, "chat 99 of avatar 1 after chat 100");
    }

    @Test
    void rejectsPrivateEventForStranger() {
        doctorOnce(3, 1, 100, version -> version.withEvents(List.of(new EntityEvent.ItemAdded(5))));
        assertViolates(Promise.P3, "private event");
    }

    @Test
    void acceptsTimelyVoice() {
        speak(2, 140);
        assertThat(assertPasses().latencyMs().voiceP99()).isBetween(140.0, 141.0);
    }

    @Test
    void rejectsLateVoice() {
        speak(2, 160);
        assertViolates(Promise.P3, "voice p99 is 160");
    }

    @Test
    void rejectsVoiceForStrangerAndCountsLostFramesAsLate() {
        speak(3, 10);
        assertThat(assertViolates(Promise.P3, "received voice from avatar 1")
                        .latencyMs()
                        .voiceP99())
                .isGreaterThan(1_000);
    }

    private void speak(int listenerId, int delayMs) {
        for (int timeMs = 5_000; timeMs < 6_000; timeMs += 50) {
            int arrivalMs = timeMs + delayMs;
            run.schedule(timeMs, 1, speaker -> {
                byte[] frame = speaker.recorder.createVoiceFrame();
                run.schedule(arrivalMs, listenerId, listener -> listener.recorder.onVoice(1, frame));
            });
        }
    }

    private void pinAt(int distanceMetres) {
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + 100 * distanceMetres * avatarId;
        run.schedule(3_000, 3, client -> client.recorder.onPinChange(4, true));
    }

    private void hideFrom(int observerId, int subjectId) {
        run.tier = delivery -> matchPair(observerId, subjectId).test(delivery) ? null : Tier.FIRST;
    }

    /** 111 avatars stand 50 cm apart, and each has exactly its nearest 100 in the first tier. */
    private void createCrowd() {
        run.avatarCount = 111;
        run.durationSeconds = 4;
        run.warmupSeconds = 0;
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + 50 * avatarId;
        run.tier = delivery -> Math.abs(delivery.subjectId() - Math.clamp(delivery.observerId(), 51, 61)) <= 50
                ? Tier.FIRST
                : Tier.SECOND;
    }
}
