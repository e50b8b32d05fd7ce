package dev.throng.client;

import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import org.jspecify.annotations.Nullable;

/** The speaker of a group chat who is not in the view. It has version 0 and no position, and keeps no attachment. */
record AbsentSpeaker(@Override long id, @Override long groupId) implements EntityView {
    @Override
    public long version() {
        return 0;
    }

    @Override
    public int ownerNodeId() {
        return 0;
    }

    @Override
    public int regionId() {
        return 0;
    }

    @Override
    public int x() {
        return 0;
    }

    @Override
    public int y() {
        return 0;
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
    public boolean performer() {
        return false;
    }

    @Override
    public long itemId() {
        return 0;
    }

    @Override
    public byte[] customState() {
        return new byte[0];
    }

    @Override
    public Tier tier() {
        return Tier.FIRST;
    }

    @Override
    public boolean stale() {
        return true;
    }

    @Override
    public @Nullable Object attachment() {
        return null;
    }

    @Override
    public void attach(@Nullable Object attachment) {}
}
