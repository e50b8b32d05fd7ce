package dev.throng.simulation.invariant;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.ShardIds;
import java.util.List;
import org.junit.jupiter.api.Test;

class SingleOwnershipTest {
    private static final int SOURCE_ID = ShardIds.of(1, 1);
    private static final int TARGET_ID = ShardIds.of(2, 1);

    private final SingleOwnership ownership = new SingleOwnership(1);

    private record Entity(
            long id,
            long version,
            long ownershipEpoch,
            int ownerNodeId,
            int x,
            int y,
            int z,
            int heading,
            long lastInputSequence,
            long groupId,
            boolean performer,
            long itemId,
            byte[] customState,
            List<EntityEvent> events,
            FrameReference arrival,
            FrameReference departure)
            implements PublishedEntity {}

    private void publishVersion(
            int regionId, long frameNumber, long version, FrameReference arrival, FrameReference departure) {
        var entity =
                new Entity(1, version, 1, 1, 0, 0, 0, 0, 0, 0, false, 0, new byte[0], List.of(), arrival, departure);
        ownership.checkFrame(regionId, frameNumber, 1, List.of(entity));
    }

    @Test
    void countsHandoffOnceForAllReplicas() {
        publishVersion(SOURCE_ID, 1, 1, null, new FrameReference(TARGET_ID, 0));
        publishVersion(TARGET_ID, 1, 2, new FrameReference(SOURCE_ID, 1), null);
        publishVersion(TARGET_ID, 1, 2, new FrameReference(SOURCE_ID, 1), null);

        assertThat(ownership.getHandoffCount()).isEqualTo(1);
    }

    @Test
    void detectsSourceThatKeepsReleasedEntity() {
        publishVersion(SOURCE_ID, 1, 1, null, new FrameReference(TARGET_ID, 0));

        assertThatThrownBy(() -> publishVersion(SOURCE_ID, 2, 2, null, null)).hasMessageContaining("entityId=1");
    }

    @Test
    void detectsSkippedVersion() {
        publishVersion(SOURCE_ID, 1, 1, null, null);

        assertThatThrownBy(() -> publishVersion(SOURCE_ID, 2, 3, null, null)).hasMessageContaining("version=3");
    }

    @Test
    void detectsReplicasThatPublishDifferentFrames() {
        publishVersion(SOURCE_ID, 1, 1, null, null);

        assertThatThrownBy(() -> publishVersion(SOURCE_ID, 1, 2, null, null)).hasMessageContaining("disagree");
    }
}
