package dev.throng.loadtest.check;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.node.WorldStatus;
import org.junit.jupiter.api.Test;

class OwnershipTest extends SyntheticRunTestBase {
    @Test
    void rejectsTwoOwnersOfOneVersion() {
        doctorOnce(3, 1, 100, version -> version.withOwner(4));
        assertViolates(Promise.P1, "entity 1 version 101 owned by node 4");
    }

    @Test
    void rejectsTwoValuesOfOneVersion() {
        doctorOnce(3, 1, 100, version -> version.withX(5));
        assertViolates(Promise.P1, "second value of entity 1 version 101");
    }

    @Test
    void rejectsForkThatEachProcessSeesConsistently() {
        run.shardCount = 2;
        run.doctor = (delivery, version) ->
                delivery.observerId() > 2 && delivery.subjectId() == 1 && delivery.tick() / 10 == 10
                        ? version.withX(5)
                        : version;
        assertViolates(Promise.P1, "two bot processes");
    }

    @Test
    void rejectsForkBetweenProcessesOfSampledRun() {
        run.plannedAvatarCount = 100_000;
        run.seed = SyntheticRun.AUDITING_SEED;
        run.shardCount = 2;
        run.doctor = (delivery, version) ->
                delivery.observerId() > 2 && delivery.subjectId() == 1 && delivery.tick() / 64 == 1
                        ? version.withX(5)
                        : version;
        assertViolates(Promise.P1, "two bot processes saw different owners or values of entity 1 version 127");
    }

    @Test
    void findsShortForkInSampledRunAtChangeOfOwner() {
        run.plannedAvatarCount = 100_000;
        run.seed = SyntheticRun.AUDITING_SEED;
        run.ownerByAvatarAndTick = (avatarId, tick) -> avatarId <= 2 || tick <= 100 ? 1 : 2;
        doctorOnce(1, 3, 100, version -> version.withX(5));
        assertViolates(Promise.P1, "second value of entity 3 version 101");
    }

    @Test
    void rejectsSecondLoginThatLeavesFirstInControl() {
        run.schedule(5_025, 4, client -> run.startSession(4).logIn(client.getOwnVersion()));
        assertViolates(Promise.P1, "two sessions controlled avatar 4");
    }

    @Test
    void acceptsSecondLoginThatFencesFirst() {
        run.schedule(5_025, 4, client -> {
            FakeClient second = run.startSession(4);
            second.logIn(client.getOwnVersion());
            client.recorder.onClosed(CloseReason.FENCED, "");
            second.audit();
        });
        assertPasses();
    }

    @Test
    void rejectsOldVersionAtLoginThatOverlapsAnother() {
        run.schedule(4_025, 4, first -> {
            FakeEntity.Version oldVersion = first.getOwnVersion();
            run.schedule(5_025, () -> {
                FakeClient second = run.startSession(4);
                FakeClient third = run.startSession(4);
                run.schedule(5_026, () -> {
                    second.logIn(first.getOwnVersion());
                    first.recorder.onClosed(CloseReason.FENCED, "");
                    second.recorder.onClosed(CloseReason.FENCED, "");
                    third.logIn(oldVersion);
                    third.audit();
                });
            });
        });
        assertViolates(Promise.P2, "avatar 4 logged in at version 81");
    }

    @Test
    void rejectsDivergedReplicas() {
        run.statusDoctorBySecond = (second, status) -> status.counters.put(WorldStatus.STATE_DIVERGENCES, second / 10L);
        assertViolates(Promise.P1, "different states");
    }
}
