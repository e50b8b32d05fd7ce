package dev.throng.world.entity;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.FrameReference;
import dev.throng.world.shard.StateHash;
import java.util.HashMap;
import java.util.IdentityHashMap;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EntityTableTest {
    private static final int TICK_COUNT = 200;
    private static final int CHANGES_PER_TICK = 20;

    private final EntityTable table = new EntityTable();
    private final Map<Long, Integer> expectedXById = new HashMap<>();
    private final IdentityHashMap<Avatar, Integer> expectedXByDepartedAvatar = new IdentityHashMap<>();

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void rowsFollowTheirEntitiesThroughGrowthAndRemoval(long seed) {
        var random = new SplittableRandom(seed);
        long[] avatarIds = random.longs(300, 1, 1L << 40).toArray();
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            runRandomTick(random, avatarIds);

            for (long avatarId : avatarIds) {
                Avatar avatar = table.findAvatar(avatarId);
                assertThat(avatar == null ? null : avatar.x()).isEqualTo(expectedXById.get(avatarId));
            }
        }
        assertThat(expectedXByDepartedAvatar)
                .isNotEmpty()
                .allSatisfy((avatar, expectedX) -> assertThat(avatar.x()).isEqualTo(expectedX));
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void cachedHashEqualsHashOfRestoredTable(long seed) {
        var random = new SplittableRandom(seed);
        long[] avatarIds = random.longs(100, 1, 1L << 40).toArray();
        var restored = new EntityTable();
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            runRandomTick(random, avatarIds);

            var writer = new ByteWriter();
            table.write(writer);
            restored.read(new ByteReader(writer.toByteArray()));
            assertThat(table.computeHash(new StateHash()::hashEncoding))
                    .isEqualTo(restored.computeHash(new StateHash()::hashEncoding));
        }
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void avatarIndexAndCachedHashFollowRowsAmongObjects(long seed) {
        var random = new SplittableRandom(seed);
        long[] avatarIds = random.longs(50, 1, 1L << 40).toArray();
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            for (int count = 0; count < CHANGES_PER_TICK; count++) {
                changeObject(Ids.createAllocatedId(65, random.nextInt(1, 100)), random);
            }
            runRandomTick(random, avatarIds);

            var writer = new ByteWriter();
            table.write(writer);
            var restored = new EntityTable();
            restored.read(new ByteReader(writer.toByteArray()));
            assertThat(table.computeHash(new StateHash()::hashEncoding))
                    .isEqualTo(restored.computeHash(new StateHash()::hashEncoding));
            assertThat(table.listAvatars())
                    .isEqualTo(table.getAll().stream().filter(Entity::isAvatar).toList());
        }
    }

    private void changeObject(long objectId, SplittableRandom random) {
        Entity object = table.find(objectId);
        if (object != null && random.nextBoolean()) {
            object.markDeparted(new FrameReference(1, 0));
        } else if (object != null) {
            object.move(1, 0, 0);
        } else if (table.findOffset(objectId) == RowIndex.NO_OFFSET) {
            table.add(new GroundObject(objectId, 1, 0));
        }
    }

    private void runRandomTick(SplittableRandom random, long[] avatarIds) {
        for (int count = 0; count < CHANGES_PER_TICK; count++) {
            long avatarId = avatarIds[random.nextInt(avatarIds.length)];
            Avatar avatar = table.findAvatar(avatarId);
            if (avatar != null) {
                changeAvatar(avatar, random);
            } else if (expectedXById.putIfAbsent(avatarId, 0) == null) {
                table.add(Avatar.create(avatarId, new byte[0]));
            }
        }
        for (Entity departed : table.finishVersions(1)) {
            if (departed instanceof Avatar avatar) {
                expectedXByDepartedAvatar.put(avatar, expectedXById.remove(departed.id()));
            }
        }
        table.endTick();
    }

    private void changeAvatar(Avatar avatar, SplittableRandom random) {
        int value = random.nextInt(1, 100);
        switch (random.nextInt(4)) {
            case 0 -> avatar.markDeparted(new FrameReference(1, 0));
            case 1 -> avatar.setCustomState(new byte[] {(byte) value}, value & 3);
            default -> {
                avatar.move(value, 0, 0);
                expectedXById.merge(avatar.id(), value, Integer::sum);
            }
        }
    }
}
