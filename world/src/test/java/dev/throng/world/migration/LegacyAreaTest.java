package dev.throng.world.migration;

import static dev.throng.world.migration.TestShards.REGION_ID;
import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.channel.Channels;
import dev.throng.world.entity.Avatar;
import dev.throng.world.partition.Cut;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The only region of a world of format 2 has given the east to a child. Its leaf of format 3 is still the whole world. */
class LegacyAreaTest {
    private static final int CHILD_ID = ShardIds.of(1, 2);
    private static final Cut CUT = new Cut(true, 1_000_000);
    private static final Rectangle EAST = CUT.getUpper(Rectangle.WORLD);

    @ParameterizedTest
    @CsvSource({"2, false, true", "2, true, false", "3, false, false"})
    void entryFormatDecidesWhichAreaMakesTeleportPending(int formatVersion, boolean returned, boolean expectedPending) {
        LegacyShard original = TestShards.createRegion();
        var parts = List.of(
                new LegacyArea.Part(CUT.getLower(Rectangle.WORLD), REGION_ID), new LegacyArea.Part(EAST, CHILD_ID));
        original.applyEntry(
                encodeEntry(List.of(), List.of(new LegacyCommand.Format2Split(Rectangle.WORLD, parts, 70_000))));
        // A checkpoint can fall within the replay.
        LegacyShard region = TestShards.restoreCopy(original);
        if (returned) {
            region.applyEntry(encodeEntry(
                    List.of(TestShards.createBatch(CHILD_ID, new LegacyChannelMessage.Format2Return(EAST))),
                    List.of()));
        }

        region.applyEntry(
                TestShards.encodeLogin(formatVersion, 0, new Action.Teleport(new Position(2_000_000, 0, 0), false)));

        Avatar avatar = TestShards.convertAvatar(region);
        assertThat(avatar.pendingTeleport != null).isEqualTo(expectedPending);
        assertThat(avatar.x()).isEqualTo(expectedPending ? 0 : 2_000_000);
    }

    private static byte[] encodeEntry(List<Channels.Batch> batches, List<LegacyCommand> commands) {
        return TestShards.encodeEntry(0, new LegacyEntry(2, 1, 0, 0, List.of(), batches, commands, List.of()));
    }
}
