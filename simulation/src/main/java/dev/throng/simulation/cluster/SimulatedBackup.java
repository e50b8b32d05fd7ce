package dev.throng.simulation.cluster;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.world.backup.CutAssembly;
import dev.throng.world.backup.ShardCut;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Stream;

/** An online backup of a simulated cluster, collected as {@code throng backup} does. */
public final class SimulatedBackup {
    private final SimulatedCluster cluster;
    private final long backupVersion;
    private final CutAssembly assembly;
    private final Map<Integer, ShardCut> cutsByShardId = new TreeMap<>();

    public SimulatedBackup(SimulatedCluster cluster, long backupVersion) {
        this.cluster = cluster;
        this.backupVersion = backupVersion;
        this.assembly = new CutAssembly(cluster.getDefinition());
    }

    /** Fetches what the running nodes hold, and returns whether the backup is whole. */
    public boolean tryCollectShards() {
        List<Integer> missingIds;
        do {
            missingIds = assembly.listMissingShardIds();
            missingIds.forEach(this::collectShard);
        } while (!missingIds.equals(assembly.listMissingShardIds()));
        return missingIds.isEmpty();
    }

    public List<ShardCut.Header> listHeaders() {
        return cutsByShardId.values().stream().map(ShardCut::header).toList();
    }

    ClusterDefinition createDefinition(long clusterId, List<NodeDescriptor> founders) {
        return cluster.getDefinition()
                .createRestored(clusterId)
                .withFounders(founders, List.copyOf(cutsByShardId.keySet()));
    }

    List<byte[]> getChunks(int shardId) {
        return Objects.requireNonNull(cutsByShardId.get(shardId)).chunks();
    }

    private void collectShard(int shardId) {
        cluster.listProcesses().stream()
                .filter(process -> process.hasWorld() && !process.isPaused())
                .flatMap(process ->
                        Stream.ofNullable(process.getWorld().getBackupCuts().findCut(backupVersion, shardId)))
                .findFirst()
                .ifPresent(cut -> {
                    cutsByShardId.put(shardId, cut);
                    assembly.addShard(cut.header());
                });
    }
}
