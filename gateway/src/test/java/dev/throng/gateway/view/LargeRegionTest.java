package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeRegion;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.Transport;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A region whose states within reach of one viewer exceed a message. Its transfer lasts several ticks, in which a crowd moves. */
class LargeRegionTest {
    private static final int IDLE_ENTITY_COUNT = Transport.MAX_MESSAGE_BYTES / Limits.MAX_CUSTOM_BYTES;
    private static final int OBJECT_COUNT = 60_000;
    private static final int CROWD_SIZE = 10;
    private static final int LARGE_MESSAGE_BYTES = 100_000;

    private final FakeWorld world = new FakeWorld(1, 2);
    private final FakeRegion region = world.addRegion(Rectangle.WORLD, 1);
    private final List<FakeEntity> crowd = world.addCrowd(CROWD_SIZE, new Rectangle(0, 0, 2_000, 2_000));

    @BeforeEach
    void addIdleEntities() {
        var customState = new byte[Limits.MAX_CUSTOM_BYTES];
        for (FakeEntity entity : world.addCrowd(IDLE_ENTITY_COUNT, new Rectangle(6_000, 6_000, 7_000, 7_000))) {
            entity.idle = true;
            entity.customState = customState;
        }
        world.network.maxDelayMs = 20;
        world.runFor(1_000);
    }

    @Test
    void gatewayGetsWholeRegionWithOneKeyframe() {
        assertWholeRegionIsMirrored(world.connectClient(crowd.getFirst(), 2));

        assertThat(world.getNode(2).getCounter("streamKeyframes")).isOne();
        assertThat(world.getNode(2).getCounter("streamGaps")).isZero();
    }

    @Test
    void gatewayRecoversFromLostPart() {
        var partCount = new AtomicInteger();
        world.network.dropped = message -> message.length > LARGE_MESSAGE_BYTES && partCount.incrementAndGet() == 5;

        assertWholeRegionIsMirrored(world.connectClient(crowd.getFirst(), 2));

        assertThat(world.getNode(2).getCounter("streamGaps")).isOne();
    }

    @Test
    void gatewayRecoversFromChangeOfLeaderBetweenParts() {
        CheckedClient client = world.connectClient(crowd.getFirst(), 2);
        world.runFor(150);
        assertThat(world.getNode(2).getCounter("streamBytes")).isBetween(1L << 20, 10L << 20);

        region.changeLeader(2);

        assertWholeRegionIsMirrored(client);
    }

    @Test
    void leaderEncodesObjectsInPartsAndLeavesOutThoseThatHaveGone() {
        var objectWorld = new FakeWorld(1, 2);
        objectWorld.addRegion(Rectangle.WORLD, 1);
        List<FakeEntity> avatars = objectWorld.addCrowd(CROWD_SIZE, new Rectangle(0, 0, 2_000, 2_000));
        List<FakeEntity> objects = IntStream.rangeClosed(1, OBJECT_COUNT)
                .mapToObj(index -> objectWorld.addEntity(Ids.createAllocatedId(65, index), 11_000, index / 100))
                .toList();
        objects.forEach(object -> object.idle = true);
        objectWorld.network.maxDelayMs = 40;
        objectWorld.runFor(1_000);
        var maxMessageBytes = new AtomicInteger();
        objectWorld.network.dropped = message -> {
            if (maxMessageBytes.getAndAccumulate(message.length, Math::max) < LARGE_MESSAGE_BYTES
                    && message.length >= LARGE_MESSAGE_BYTES) {
                // One of these is in the first part, and the other would be in the last.
                objects.getFirst().forcedShardId = objectWorld.getHomeId();
                objects.getLast().forcedShardId = objectWorld.getHomeId();
            }
            return false;
        };

        CheckedClient client = objectWorld.connectClient(avatars.getFirst(), 2);
        objectWorld.runFor(1_500);
        objectWorld.network.maxDelayMs = 2;

        client.assertNearestVisible();
        assertThat(maxMessageBytes.get()).isLessThan(400_000);
        assertThat(objectWorld.getNode(2).getCounter("streamKeyframes")).isOne();
        assertThat(objectWorld.getNode(2).getCounter("mirrorEntities")).isEqualTo(OBJECT_COUNT - 2 + CROWD_SIZE);
    }

    private void assertWholeRegionIsMirrored(CheckedClient client) {
        world.runFor(1_500);
        world.network.maxDelayMs = 2;
        client.assertNearestVisible();
        assertThat(world.getNode(2).getCounter("mirrorEntities")).isEqualTo(IDLE_ENTITY_COUNT + CROWD_SIZE);
    }
}
