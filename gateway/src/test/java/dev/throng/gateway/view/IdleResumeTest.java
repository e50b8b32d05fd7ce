package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import dev.throng.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** The resume of a client that sends few inputs, while a pinned avatar that has just left the range is still in its first tier. */
class IdleResumeTest {
    private static final int PIN_RANGE = 50_000;

    /** The TypeScript library sends an input every second in a hidden tab. */
    @Test
    void absenceUnderFiveSecondsCausesNoResetOneSecondAfterAnInput() {
        assertThat(countResets(1_000, 4_950)).isZero();
    }

    @Test
    @ExpectedFailure("resets after a short absence")
    void shortAbsenceCausesNoResetNineSecondsAfterAnInput() {
        assertThat(countResets(9_000, 100)).as("resets after a short absence").isZero();
    }

    private static int countResets(long idleMs, long absenceMs) {
        var world = new FakeWorld(1, 2);
        world.addRegion(Rectangle.WORLD, 2);
        world.behaviour = entity -> entity.heading = world.random.nextInt(256);
        FakeEntity listener = world.addEntity(1, 1_000, 1_000);
        FakeEntity walker = world.addEntity(2, listener.x + PIN_RANGE - 50, listener.y);
        CheckedClient client = world.connectClient(listener, 1);
        client.view.setPinned(walker.id(), true);
        world.runFor(2_000);
        listener.idle = true;
        world.runFor(idleMs);
        walker.x += 100;
        world.runFor(2 * Limits.TICK_MS);
        assertThat(client.findTier(walker)).isEqualTo(Tier.FIRST);
        assertThat(client.maxSeenX).isGreaterThan(listener.x + PIN_RANGE);

        client.disconnect();
        world.runFor(absenceMs);
        client.connect(1);
        world.runFor(2_000);

        assertThat(client.findTier(walker)).isNull();
        return client.resetCount;
    }
}
