package dev.throng.loadtest.check;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Position;
import org.junit.jupiter.api.Test;

class ArrivalTimesTest extends SyntheticRunTestBase {
    @Test
    void timesLoginUntilTheLastNeighboursAreInView() {
        run.tier = delivery ->
                delivery.tick() < 10 && delivery.observerId() == 4 && delivery.subjectId() < 3 ? null : Tier.FIRST;
        Report.Distribution times = run.check().loginToViewMs();
        assertThat(times.p50()).isBetween(70.0, 71.0);
        assertThat(times.max()).isBetween(520.0, 521.0);
    }

    @Test
    void timesTeleportFromItsDueTimeUntilTheNeighboursAtItsDestinationAreInView() {
        int distance = 50_000;
        run.spawnX = avatarId -> SyntheticRun.ORIGIN + (avatarId == 4 ? -distance : 100 * avatarId);
        run.tier = delivery -> delivery.tick() < 106 && (delivery.observerId() == 4) != (delivery.subjectId() == 4)
                ? null
                : Tier.FIRST;
        var teleport = new Action.Teleport(new Position(SyntheticRun.ORIGIN, SyntheticRun.ORIGIN, 0), false);
        run.send(4, 100, teleport, ActionStatus.OK, new EntityEvent.Teleported(4, 100, distance, 0, 0));
        assertThat(assertPasses().teleportToViewMs().max()).isBetween(330.0, 331.0);
    }

    @Test
    void timesReconnectFromTheEndOfItsDelay() {
        run.schedule(5_000, 4, client -> client.recorder.onReconnect(100));
        run.schedule(5_200, 4, client -> client.recorder.onGatewayChange(2));
        assertThat(assertPasses().reconnectMs().max()).isBetween(120.0, 121.0);
    }
}
