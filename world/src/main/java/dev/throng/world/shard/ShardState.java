package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.world.admin.AvatarCall;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.entity.ObjectReplies;
import dev.throng.world.entity.OutcomeListener;
import java.util.List;
import java.util.function.BiConsumer;

/** The deterministic part of a region or home shard. It depends on committed entries alone. */
public interface ShardState {

    /** Returns whether to apply the next message of a channel. A rejected one blocks the channel until its source withdraws it. */
    default boolean admitMessage(int sourceShardId, ChannelMessage message) {
        return true;
    }

    /** Applies a message of the current entry. Messages come before {@link #finishEntry}. */
    void applyMessage(int sourceShardId, ChannelMessage message);

    /** Returns the settings that the shard has adopted. {@link Snapshots} and {@link StateHash} cover them, and {@link #write} does not. */
    VersionedSettings getSettings();

    void setSettings(VersionedSettings settings);

    /** Applies the rest of the entry. */
    void finishEntry(Entry entry);

    void setOutcomeListener(OutcomeListener listener);

    /** Sets the listener that gets the answer to each operator's call that an entry applies. */
    void setReportListener(BiConsumer<AvatarCall, AvatarReport> listener);

    ObjectReplies getObjectReplies();

    /** Returns whether the shard holds an avatar, and so writes an entry in every tick. */
    default boolean hasAvatars() {
        return false;
    }

    /** Returns the shard to which a home shard is copying rows, or 0. */
    default int findCopyTargetId() {
        return 0;
    }

    /** Returns a hash of everything that {@link #write} writes, which replicas compare. */
    long computeHash();

    /** Writes the state, and returns further immutable chunks that belong to the snapshot. */
    List<byte[]> write(ByteWriter writer);

    void read(ByteReader reader, List<byte[]> chunks);

    default void close() {}
}
