package dev.throng.loadtest.check;

import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.client.UpdateBatch;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.node.ShardIds;
import java.util.List;

/** A mutable {@link EntityView}, as a client library would hold it. */
final class FakeEntity implements UpdateBatch {
    private boolean selected;
    /** One version of an entity. */
    record Version(
            long id,
            long version,
            int ownerNodeId,
            int x,
            int y,
            long groupId,
            long itemId,
            long lastInputSequence,
            List<EntityEvent> events) {
        Version withVersion(long newVersion) {
            return new Version(id, newVersion, ownerNodeId, x, y, groupId, itemId, lastInputSequence, events);
        }

        Version withOwner(int nodeId) {
            return new Version(id, version, nodeId, x, y, groupId, itemId, lastInputSequence, events);
        }

        Version withX(int newX) {
            return new Version(id, version, ownerNodeId, newX, y, groupId, itemId, lastInputSequence, events);
        }

        Version withSequence(long sequence) {
            return new Version(id, version, ownerNodeId, x, y, groupId, itemId, sequence, events);
        }

        Version withEvents(List<EntityEvent> newEvents) {
            return new Version(id, version, ownerNodeId, x, y, groupId, itemId, lastInputSequence, newEvents);
        }
    }

    Version value;
    Tier tier;
    boolean stale;
    private Object attachment;

    FakeEntity(Version value, Tier tier) {
        this.value = value;
        this.tier = tier;
    }

    @Override
    public long id() {
        return value.id;
    }

    @Override
    public long version() {
        return value.version;
    }

    @Override
    public int ownerNodeId() {
        return value.ownerNodeId;
    }

    @Override
    public int regionId() {
        return ShardIds.of(value.ownerNodeId, 1);
    }

    @Override
    public int x() {
        return value.x;
    }

    @Override
    public int y() {
        return value.y;
    }

    @Override
    public int z() {
        return 0;
    }

    @Override
    public int heading() {
        return 0;
    }

    @Override
    public long groupId() {
        return value.groupId;
    }

    @Override
    public boolean performer() {
        return false;
    }

    @Override
    public long itemId() {
        return value.itemId;
    }

    @Override
    public byte[] customState() {
        return new byte[0];
    }

    @Override
    public Tier tier() {
        return tier;
    }

    @Override
    public boolean stale() {
        return stale;
    }

    @Override
    public Object attachment() {
        return attachment;
    }

    @Override
    public void attach(Object newAttachment) {
        attachment = newAttachment;
    }

    /** The entity is a batch of one update. */
    @Override
    public boolean moveToNext() {
        selected = !selected;
        return selected;
    }

    @Override
    public void skipEntitiesWith(Object skipped) {}

    @Override
    public void discardUpdates() {
        throw new UnsupportedOperationException();
    }
}
