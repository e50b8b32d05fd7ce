package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.HistoryException;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.telemetry.CpuAllocation;
import java.io.IOException;
import java.util.List;
import org.junit.jupiter.api.Test;

class ReportTest extends SyntheticRunTestBase {
    @Test
    void reportsHowLateTheBotsSentTheSampledInputs() {
        run.sendLagMsByAvatarAndTick = (_, _) -> 7;
        assertThat(assertPasses().latencyMs().worstWindowBotLagP99()).isBetween(7.0, 7.1);
    }

    @Test
    void reportsCleanRunWithContractFields() throws IOException {
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId <= 2 && tick < 100 ? 1 : 2;
        run.sendGroupChat(1, 90, "hi", 1, 2);
        run.send(3, 100, new Action.Push(1, 10, 0), ActionStatus.OK);
        run.emit(1, 101, new EntityEvent.Pushed(3, 100, 10, 0));
        JsonNode json = new ObjectMapper().readTree(assertPasses().toJson());

        assertThat(json.fieldNames())
                .toIterable()
                .contains(
                        "verdict",
                        "violations",
                        "peakAvatars",
                        "refusedGroups",
                        "latencyMs",
                        "maxInputDelayMs",
                        "staleFraction",
                        "handoffs",
                        "repartitionMoves",
                        "splits",
                        "merges",
                        "peakRegions",
                        "finalRegions",
                        "tickOverruns",
                        "maxNeighbourSkewMs",
                        "recoveryMs",
                        "serverCpuSeconds",
                        "bytesPerClientPerSecond",
                        "populations");
        assertThat(json.get("verdict").asText()).isEqualTo("pass");
        assertThat(json.get("quotable").asBoolean()).isTrue();
        assertThat(json.get("violations")).hasSize(8);
        assertThat(json.get("unchecked")).isEmpty();
        assertThat(json.get("peakAvatars").asInt()).isEqualTo(4);
        assertThat(json.get("handoffs").asInt()).isEqualTo(2);
        assertThat(json.get("serverCpuSeconds").asDouble()).isEqualTo(8);
        assertThat(json.get("bytesPerClientPerSecond").asInt()).isEqualTo(800);
        for (String path : List.of(
                "/latencyMs/worstWindowP99",
                "/latencyMs/p50",
                "/latencyMs/crossBorderP99",
                "/latencyMs/handoffP99",
                "/populations/friends/worstWindowP99Ms",
                "/timeSeries/5/p99Ms")) {
            assertThat(json.at(path).asDouble()).as(path).isBetween(30.0, 30.1);
        }
    }

    @Test
    void missesGoalInWorstWindowAlthoughWholeRunMeetsIt() {
        run.durationSeconds = 200;
        run.delayMs = delivery -> delivery.tick() / 20 == 100 ? 95 : 20;
        Report report = run.check();
        assertThat(report.latencyMs().p99()).isLessThan(31);
        assertThat(report.latencyMs().worstWindowP99()).isBetween(105.0, 105.1);
        assertThat(report.violations().values()).containsOnly(0L);
        assertThat(report.verdict().getExitStatus()).isEqualTo(1);
    }

    @Test
    void addsNetworkLegsToGoal() {
        run.roundTripMs = 10;
        run.delayMs = _ -> 95;
        assertPasses();
    }

    @Test
    void ignoresLatencyDuringWarmup() {
        run.warmupSeconds = 5;
        run.delayMs = delivery -> delivery.tick() < 80 ? 200 : 20;
        assertThat(assertPasses().latencyMs().max()).isLessThan(31);
    }

    @Test
    void ignoresLatencyOfAvatarsThatNeedNotBeInFirstTier() {
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + (avatarId == 4 ? 20_000 : 100 * avatarId);
        run.delayMs = delivery -> (delivery.observerId() == 4) != (delivery.subjectId() == 4) ? 200 : 20;
        assertThat(assertPasses().latencyMs().max()).isLessThan(31);
    }

    @Test
    void alignsProcessesWhoseClocksDisagree() {
        run.shardCount = 2;
        run.secondShardOffsetMs = -3_333;
        run.injectFault(FaultKind.KILL, 5_000, 8_000, 2);
        run.stall(delivery -> delivery.observerId() > 2 || delivery.subjectId() > 2, 5_000, 5_400, true);
        Report report = assertPasses();
        assertThat(report.recoveryMs().max()).isBetween(410.0, 411.0);
        assertThat(report.latencyMs().max()).isLessThan(31);
    }

    @Test
    void voidsRunWhoseShardsWereScheduledApart() {
        run.shardCount = 2;
        run.secondShardDelayMs = 5_100;
        Report report = run.check();
        assertThat(report.findings()).singleElement().asString().contains("the shards started 5.1 s apart");
        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
    }

    @Test
    void voidsRunWhoseShardsStartedApartOnSkewedClocks() {
        run.shardCount = 2;
        run.secondShardOffsetMs = -6_000;
        assertThat(run.check().findings()).anyMatch(finding -> finding.contains("the shards started 6.0 s apart"));
    }

    @Test
    void refusesShardsThatNeverRanTogether() {
        run.shardCount = 2;
        run.secondShardDelayMs = 27_000;
        assertThatThrownBy(run::check).isInstanceOf(HistoryException.class).hasMessageContaining("--start-at");
    }

    @Test
    void reportDoesNotDependOnOrderOfHistories() {
        run.shardCount = 2;
        run.secondShardOffsetMs = -3_333;
        run.sampledByNodeAndSecond = (_, _) -> false;
        assertThat(run.check().toJson())
                .isEqualTo(Checker.check(run.histories.reversed()).toJson());
    }

    @Test
    void voidsRunWhoseBotsFellBehind() {
        delayBots();
        Report report = run.check();
        assertThat(report.findings()).anyMatch(finding -> finding.contains("the bots fell behind"));
        assertThat(report.verdict().getExitStatus()).isEqualTo(3);
    }

    @Test
    void failsUnsafeRunAlthoughBotsFellBehind() {
        delayBots();
        doctorOnce(3, 1, 200, _ -> null);
        assertViolates(Promise.P3, "directly after");
    }

    @Test
    void voidsRunWithoutFullLoad() {
        run.plannedAvatarCount = 5;
        assertThat(run.check().findings()).containsExactly("load: only 4 of 5 planned avatars tried to log in");
    }

    @Test
    void voidsRunThatStoppedEarly() {
        run.schedule(8_025, () -> run.clients.values().forEach(FakeClient::audit));
        assertThat(run.check().verdict()).isEqualTo(Verdict.VOID);
    }

    @Test
    void voidsRunWithMissingShard() {
        run.shardCount = 2;
        run.record();
        Report report = Checker.check(run.histories.subList(0, 1));
        assertThat(report.findings()).contains("load: only 1 of 2 shards have a history");
        assertThat(report.verdict()).isEqualTo(Verdict.VOID);
    }

    @Test
    void producesSameReportEachTime() {
        assertThat(run.check()).isEqualTo(new SyntheticRun().check());
    }

    @Test
    void producesSameReportInParallel() {
        run.avatarCount = 24;
        run.shardCount = 2;
        run.injectFault(FaultKind.KILL, 5_000, 8_000, 1);
        run.stall(delivery -> delivery.observerId() > 12, 10_000, 11_000, false);
        run.tier = delivery -> delivery.subjectId() == 5 && delivery.observerId() != 5 ? null : Tier.FIRST;
        run.ownerByAvatarAndTick = (avatarId, _) -> 1 + avatarId % 2;
        run.crowdTotalByTick = _ -> 500;
        Report sequential = run.check();

        assertThat(sequential.findingKinds()).hasSizeGreaterThan(4);
        assertThat(Checker.check(run.histories, 0)).isEqualTo(sequential);
    }

    @Test
    void samplesEachKindOverTimeInAnyOrderOfArrival() {
        var findings = new Findings(new TimeSeries());
        for (int second : List.of(90, 3, 70, 1, 2, 70, 4, 5)) {
            findings.reportTiming(Promise.P5, second * Run.SECOND_US, "late by %.1f ms", second * 1.5);
        }
        findings.reportTiming(Promise.P5, 80 * Run.SECOND_US, "no answer");

        assertThat(findings.getMessages())
                .containsExactly(
                        "P5 at 1.000 s: late by 1.5 ms",
                        "P5 at 70.000 s: late by 105.0 ms",
                        "P5 at 80.000 s: no answer",
                        "P5 at 90.000 s: late by 135.0 ms");
        assertThat(findings.listKinds().getFirst().formatLine())
                .endsWith("P5: 8 in seconds 1 to 90, 2 of them in second 70: late by # ms");
    }

    @Test
    void countsSharedCoresOnceAndAppliesContainerLimits() {
        run.schedule(1_000, () -> {
            run.recorders.getFirst().recordServerCpus(1, "first:7001", new CpuAllocation("0f", 4));
            run.recorders.getFirst().recordServerCpus(2, "first:7011", new CpuAllocation("3c", 4));
            run.recorders.getFirst().recordServerCpus(3, "second:7001", new CpuAllocation("ff", 2));
        });

        Report report = run.check();
        assertThat(report.serverCores()).isEqualTo(8);
        assertThat(report.avatarsPerServerCore()).isEqualTo(0.5);
    }

    private void delayBots() {
        run.sendLagMsByAvatarAndTick = (_, tick) -> tick / 20 == 5 ? 60 : tick == 120 ? 20 : 0;
        run.delayMs = delivery -> delivery.tick() / 20 == 5 ? 110 : 20;
    }
}
