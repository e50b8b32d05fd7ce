package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeNode;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import java.util.function.LongSupplier;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A session thread's lateness must not cause work that makes it later. The clients check every version that they get. */
class LateViewsTest {
    private static final int FIELD_SIZE = 1_000;

    private final FakeWorld world = new FakeWorld(1, 2);
    private final FakeNode gateway = world.getNode(2);

    LateViewsTest() {
        world.addRegion(new Rectangle(0, 0, FIELD_SIZE / 2, FIELD_SIZE), 1);
        world.addRegion(Rectangle.WORLD, 1);
        world.behaviour = entity -> {
            world.moveAtRandom(entity, 30);
            if (world.random.nextInt(40) == 0) {
                entity.addEvent(new EntityEvent.Emoted(1));
            }
        };
    }

    @ParameterizedTest
    @ValueSource(ints = {1_000, 2_500})
    void viewsReadEachVersionFromTheRetainedFramesAboutOnce(int pollIntervalMs) {
        // The frames of so few views fit one poll.
        List<FakeEntity> crowd = world.addCrowd(16, new Rectangle(0, 0, FIELD_SIZE, FIELD_SIZE));
        List<CheckedClient> clients =
                crowd.stream().map(avatar -> world.connectClient(avatar, 2)).toList();
        world.runFor(3_000);
        long startCount = gateway.getCounter("viewHistoryReads");

        int durationMs = 12_000;
        gateway.viewPollIntervalMs = pollIntervalMs;
        world.runFor(durationMs);
        gateway.viewPollIntervalMs = 0;
        world.runFor(pollIntervalMs + 1_000L);

        // Each view reads the versions of its own avatar too.
        long versionCount = (long) crowd.size() * (durationMs + pollIntervalMs) / Limits.TICK_MS;
        assertThat(gateway.getCounter("viewHistoryReads") - startCount).isBetween(1L, 3 * versionCount);
        assertThat(clients).allSatisfy(client -> assertThat(client.resetCount).isZero());
        clients.getFirst().assertNearestVisible();
    }

    @Test
    void veryLateFrameHasNoSecondTierListAndThePunctualOnesAfterItCatchUp() {
        List<FakeEntity> crowd = world.addCrowd(900, new Rectangle(0, 0, 3 * FIELD_SIZE, 3 * FIELD_SIZE));
        world.behaviour = _ -> {};
        CheckedClient client = world.connectClient(crowd.getFirst(), 2);
        world.runFor(2_000);
        List<FakeEntity> secondTier = crowd.stream()
                .filter(avatar -> client.findTier(avatar) == Tier.SECOND)
                .toList();

        LongSupplier poller = gateway.viewPoller;
        gateway.viewPoller = () -> Long.MAX_VALUE;
        world.runFor(1_000);
        int frameCount = client.frameCount;
        // A punctual frame can follow the late one within the same millisecond.
        gateway.viewPoller = () -> client.frameCount == frameCount ? poller.getAsLong() : Long.MAX_VALUE;
        while (client.frameCount == frameCount) {
            world.runFor(1);
        }

        assertThat(secondTier).isNotEmpty().noneMatch(avatar -> client.getLag(avatar) <= 1);
        gateway.viewPoller = poller;
        gateway.pollViews();
        world.runFor(3 * Limits.TICK_MS);
        assertThat(secondTier).allMatch(avatar -> client.getLag(avatar) <= 3);
    }

    @Test
    void threadThatStaysLateSendsOneSecondTierListASecond() {
        List<FakeEntity> crowd = world.addCrowd(900, new Rectangle(0, 0, 3 * FIELD_SIZE, 3 * FIELD_SIZE));
        world.behaviour = _ -> {};
        CheckedClient client = world.connectClient(crowd.getFirst(), 2);
        world.runFor(2_000);

        gateway.viewPollIntervalMs = 250;
        world.runFor(12_000);

        assertThat(crowd.stream().filter(avatar -> client.findTier(avatar) == Tier.SECOND))
                .anyMatch(avatar -> client.getLag(avatar) > 100)
                .allMatch(avatar -> client.getLag(avatar) <= 170);
    }
}
