package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** The size of frames, and their exactness for any motion. {@link CheckedClient} compares every version with the world's. */
class ViewEncodingTest {
    private static final int CENTRE = 100_000;

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void deliversExactVersionsOfAnyMotionToLateAndResumingClient(long seed) {
        FakeWorld world = createWorld(seed, 400);
        CheckedClient client = world.connectClient(world.addEntity(9_000, CENTRE, CENTRE), 1);
        world.behaviour = entity -> {
            moveInVariedPatterns(world, entity);
            if (entity.id() != client.avatar.id()) {
                changeAttributesAtRandom(world, entity);
            }
        };
        for (int round = 1; round <= 60; round++) {
            client.writable = false;
            world.runFor(world.random.nextInt(round % 5 == 0 ? 700 : 160));
            client.writable = true;
            if (round % 8 == 0) {
                client.connect(1 + world.random.nextInt(3));
            }
            world.runFor(100 + world.random.nextInt(400));
        }
        assertThat(client.resetCount).isZero();
        assertThat(client.countEntities(Tier.FIRST)).isGreaterThan(100);
        assertThat(client.countEntities(Tier.SECOND)).isGreaterThan(100);
    }

    @ParameterizedTest
    @CsvSource({"0, 40000", "7, 110000", "25, 150000", "50, 200000"})
    void keepsDenseCrowdThatCirclesWithinBudget(int speed, int maxBitsPerSecond) {
        FakeWorld world = createWorld(1, 2_400);
        world.behaviour = entity -> {
            double angle = (double) entity.id() + entity.version() * speed / 1_000.0;
            entity.x += (int) Math.round(speed * Math.cos(angle));
            entity.y += (int) Math.round(speed * Math.sin(angle));
            entity.heading = (int) (angle * 256 / Math.TAU) & 0xFF;
        };
        CheckedClient client = world.connectClient(world.addEntity(9_000, CENTRE, CENTRE), 1);
        world.runFor(1_500);
        client.byteCount = 0;
        for (int second = 0; second < 3; second++) {
            client.assertNearestVisible();
        }
        assertThat(client.byteCount * 8 / 3).isLessThan(maxBitsPerSecond);
    }

    private static FakeWorld createWorld(long seed, int avatarCount) {
        var world = new FakeWorld(seed, 3);
        world.addRegion(new Rectangle(0, 0, CENTRE, Limits.WORLD_SIZE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        world.addCrowd(avatarCount, new Rectangle(CENTRE - 3_000, CENTRE - 3_000, CENTRE + 3_000, CENTRE + 3_000));
        return world;
    }

    /** Every 20 versions, each field gets a new speed and a new amount of noise, from none to the limit of a step. */
    private static void moveInVariedPatterns(FakeWorld world, FakeEntity entity) {
        var pattern = new SplittableRandom(entity.id() << 32 | (entity.version() + entity.id()) / 20);
        entity.x += drawChange(world, pattern, 127);
        entity.y += drawChange(world, pattern, 127);
        entity.z = Math.max(0, entity.z + drawChange(world, pattern, 32));
        entity.heading = (entity.heading + drawChange(world, pattern, 128)) & 0xFF;
    }

    private static int drawChange(FakeWorld world, SplittableRandom pattern, int limit) {
        long speed = (long) (limit >> pattern.nextInt(9)) * pattern.nextInt(-1, 2);
        int noise = limit >> pattern.nextInt(12);
        return Math.clamp(speed + world.random.nextInt(-noise, noise + 1), -limit, limit);
    }

    private static void changeAttributesAtRandom(FakeWorld world, FakeEntity entity) {
        if (world.random.nextInt(100) == 0) {
            entity.addEvent(new EntityEvent.CustomStateChanged(new byte[world.random.nextInt(3)]));
        }
        if (world.random.nextInt(100) == 0) {
            Roster roster = entity.groupId() == 0 ? new Roster(entity.id(), 1, List.of(entity.id())) : Roster.NONE;
            entity.addEvent(new EntityEvent.GroupChanged(roster));
        }
    }
}
