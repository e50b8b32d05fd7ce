package dev.throng.world.backup;

import dev.throng.protocol.node.Clock;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The latest cut of each replica on a node, kept in memory until a backup has had time to fetch it. It is thread-safe. */
public final class BackupCuts {
    public static final Duration RETENTION = Duration.ofMinutes(30);

    /** The shard went from {@code previousVersion} of the settings to {@code adoptedVersion}, so the cut serves every backup between them. */
    private record RetainedCut(long previousVersion, long adoptedVersion, ShardCut cut, long takenNs) {
        boolean belongsTo(long backupVersion) {
            return previousVersion < backupVersion && backupVersion <= adoptedVersion;
        }
    }

    private final Clock clock;
    private final Map<Integer, RetainedCut> cutsByShardId = new TreeMap<>();

    public BackupCuts(Clock clock) {
        this.clock = clock;
    }

    public synchronized void addCut(long previousVersion, long adoptedVersion, ShardCut cut) {
        cutsByShardId.put(
                cut.header().shardId(), new RetainedCut(previousVersion, adoptedVersion, cut, clock.nanoTime()));
    }

    public synchronized List<Integer> listShardIds(long backupVersion) {
        return cutsByShardId.keySet().stream()
                .filter(shardId -> findCut(backupVersion, shardId) != null)
                .toList();
    }

    public synchronized @Nullable ShardCut findCut(long backupVersion, int shardId) {
        RetainedCut retained = cutsByShardId.get(shardId);
        return retained != null && retained.belongsTo(backupVersion) ? retained.cut : null;
    }

    public synchronized void removeExpiredCuts() {
        cutsByShardId.values().removeIf(retained -> clock.nanoTime() - retained.takenNs >= RETENTION.toNanos());
    }
}
