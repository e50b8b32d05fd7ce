package dev.throng.world.migration;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.channel.Channels;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.home.HomeState;
import dev.throng.world.region.RegionState;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.ShardState;
import dev.throng.world.shard.Snapshots;
import dev.throng.world.shard.StateHash;
import dev.throng.world.shard.VersionedRules;
import java.util.Arrays;
import java.util.List;

/** One replica's state from its first snapshot or entry of formats 2 to 5 until its first entry of the current format. */
public final class LegacyShard {
    public static final int FIRST_FORMAT_VERSION = 2;
    public static final int LAST_FORMAT_VERSION = 5;

    /** Unreleased builds wrote this version with other meanings. */
    private static final int AMBIGUOUS_FORMAT_VERSION = 3;

    private final LegacyOutbox outbox;
    private final LegacyRules rules;
    private final LegacyState state;

    /** Whether the state stems from a snapshot, and has matched no leader's hash since. */
    private boolean snapshotUnverified;

    /** Whether a jar's rules have run since the state last matched a leader's hash. */
    private boolean rulesUnverified;

    public LegacyShard(
            int shardId, ClusterDefinition cluster, VersionedRules.Source rulesSource, BlobStore avatarStore) {
        outbox = new LegacyOutbox(shardId, cluster);
        rules = new LegacyRules(rulesSource);
        state = ShardIds.isHome(shardId)
                ? new LegacyHome(cluster, outbox, rules, avatarStore)
                : new LegacyRegion(new LegacyLayout(cluster), outbox, rules);
    }

    /** Call it on a new instance. */
    public void restoreSnapshot(List<byte[]> chunks) {
        int formatVersion = Snapshots.readFormatVersion(chunks);
        Snapshots.read(chunks, (reader, extraChunks) -> {
            outbox.read(reader, formatVersion);
            state.read(reader, formatVersion, extraChunks);
        });
        snapshotUnverified = true;
    }

    /** A replica can need a snapshot before the conversion, for a checkpoint or for a follower. */
    public List<byte[]> takeSnapshot() {
        return Snapshots.write(LAST_FORMAT_VERSION, writer -> {
            outbox.write(writer);
            return state.write(writer);
        });
    }

    /** Applies an entry, and returns false if it carries a hash that differs from the state before it. */
    public boolean applyEntry(byte[] bytes) {
        LegacyEntry entry = LegacyEntry.CODEC.decode(Arrays.copyOfRange(bytes, Entry.HEADER_BYTES, bytes.length));
        long rulesId = Entry.readRulesId(bytes);
        rules.selectRules(entry.formatVersion(), rulesId);
        boolean hashMatches = entry.stateHash() == 0 || verifyHash(entry, rulesId);
        outbox.setEntryFormatVersion(entry.formatVersion());
        Channels channels = outbox.getChannels();
        entry.acknowledgements().forEach(channels::acknowledge);
        for (Channels.Batch batch : entry.batches()) {
            channels.deliver(
                    batch,
                    payload ->
                            state.tryApplyMessage(batch.sourceShardId(), LegacyChannelMessage.CODEC.decode(payload)));
        }
        state.finishEntry(entry);
        rulesUnverified |= rules.takeJarCalled();
        return hashMatches;
    }

    /** Moves the state into {@code targetOutbox} and {@code target}, which have applied nothing. This instance is unusable afterwards. */
    public void convertTo(Outbox targetOutbox, ShardState target) {
        outbox.setEntryFormatVersion(LAST_FORMAT_VERSION);
        var conversions = new Conversions();
        switch (state) {
            case LegacyRegion region -> region.convertTo((RegionState) target);
            case LegacyHome home -> conversions.convertHome(home, (HomeState) target);
        }
        conversions.convertOutbox(outbox, targetOutbox);
    }

    private boolean verifyHash(LegacyEntry entry, long rulesId) {
        long hash = state.computeHash(entry.formatVersion());
        if (entry.stateHash()
                == (entry.formatVersion() == 2 ? hash : hash * 31 + new StateHash().hashEncoding(outbox::write))) {
            snapshotUnverified = false;
            rulesUnverified = false;
            return true;
        }
        boolean rulesMayBeCause = rulesUnverified || (snapshotUnverified && rulesId != VersionedRules.NO_RULES_ID);
        if (entry.formatVersion() == AMBIGUOUS_FORMAT_VERSION && !rulesMayBeCause) {
            throw new IllegalStateException(
                    ("shardId=%d has an entry of formatVersion=%d that replays to another state than its leader had: an unreleased build"
                                    + " wrote this data directory, and this release cannot interpret it")
                            .formatted(outbox.getShardId(), entry.formatVersion()));
        }
        return false;
    }
}
