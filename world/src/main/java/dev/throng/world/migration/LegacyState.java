package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.util.List;

/** A region or home shard in formats 2 to 5. */
sealed interface LegacyState permits LegacyRegion, LegacyHome {
    /** Returns false if the shard rejects the message, which then blocks its channel. */
    boolean tryApplyMessage(int sourceShardId, LegacyChannelMessage message);

    void finishEntry(LegacyEntry entry);

    /** Returns the hash that an entry of {@code formatVersion} carries, without that of the channels. */
    long computeHash(int formatVersion);

    /** Writes the state in format 5, and returns the further chunks of the snapshot. */
    List<byte[]> write(ByteWriter writer);

    /** Call it on a new instance. */
    void read(ByteReader reader, int formatVersion, List<byte[]> chunks);
}
