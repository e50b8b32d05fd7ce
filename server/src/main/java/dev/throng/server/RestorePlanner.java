package dev.throng.server;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.ShardIds;
import dev.throng.server.backup.RestorePlan;
import dev.throng.server.backup.WorldArchive;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.server.registry.DefinitionStore;
import dev.throng.server.registry.NodeRegistry;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.apache.commons.io.FileUtils;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Checks the archives of one backup together, and draws the identifier of the world that they restore. */
public final class RestorePlanner {
    /** @param bootNonces see {@link PeerStore#getBootNonces} */
    private record ArchivedNode(
            Path archive,
            int nodeId,
            DefinitionStore.State state,
            Map<Integer, Long> bootNonces,
            List<PeerStore.Peer> peers) {
        /** Of two archives of one backup, the node that stopped later knew the last run of the other. Between two backups, both have restarted. */
        boolean contradicts(ArchivedNode other) {
            return !archive.equals(other.archive)
                    && disagreesOnRun(other, nodeId)
                    && disagreesOnRun(other, other.nodeId);
        }

        boolean isOfOtherWorld(ArchivedNode other) {
            return state.definitionHash() != 0
                    && other.state.definitionHash() != 0
                    && state.definitionHash() != other.state.definitionHash()
                    && !missedFirstStartOf(other)
                    && !other.missedFirstStartOf(this);
        }

        /** Release 0.3.0 restored both nodes from one world, and started the restored world without this one. */
        private boolean missedFirstStartOf(ArchivedNode other) {
            ClusterDefinition own = state.definition();
            ClusterDefinition started = other.state.definition();
            return own != null
                    && started != null
                    && DefinitionFormat.hasDerivedClusterId(own)
                    && own.ancestorIds().equals(started.ancestorIds());
        }

        private boolean disagreesOnRun(ArchivedNode other, int runNodeId) {
            return bootNonces.containsKey(runNodeId)
                    && other.bootNonces.containsKey(runNodeId)
                    && !bootNonces.get(runNodeId).equals(other.bootNonces.get(runNodeId));
        }
    }

    /** A shard resumes with three of its replicas. */
    private static final int MIN_ARCHIVED_NODE_COUNT = 3;

    private static final Logger LOG = LoggerFactory.getLogger(RestorePlanner.class);

    private RestorePlanner() {}

    /**
     * @param nodeCount the founders of a world from an online backup, or 0 for the archives of stopped nodes
     * @param runsCompared whether to refuse archives whose nodes did not know each other's last runs
     */
    public static RestorePlan createPlan(List<Path> archives, int nodeCount, boolean runsCompared) throws IOException {
        List<String> hashes = new ArrayList<>();
        for (Path archive : archives) {
            hashes.add(RestorePlan.hashArchive(archive));
        }
        try (var archive = WorldArchive.open(archives.getFirst())) {
            if (archive.isOnlineBackup() && archives.size() == 1) {
                if (nodeCount == 0) {
                    throw new UsageException(
                            "archive=%s is an online backup, which needs --nodes".formatted(archives.getFirst()));
                }
                UsageException.requireRange(
                        "--nodes", nodeCount, NodeRegistry.MIN_FAILURE_DOMAIN_COUNT, ShardIds.MAX_NODE_ID);
                WorldArchive.Manifest manifest = archive.verifyArchive();
                ClusterDefinition backup =
                        DefinitionFormat.decodeTree("archive=" + archives.getFirst(), manifest.definition());
                return new RestorePlan(
                        backup.createRestored(DefinitionFormat.drawClusterId()),
                        nodeCount,
                        manifest.shardIds(),
                        hashes);
            }
        }
        if (nodeCount != 0) {
            throw new UsageException(
                    "--nodes=%d needs one online backup; the archives of stopped nodes restore those nodes"
                            .formatted(nodeCount));
        }
        List<ArchivedNode> nodes = new ArrayList<>();
        for (Path archive : archives) {
            nodes.addAll(readNodes(archive));
        }
        return new RestorePlan(
                verifyNodes(nodes, runsCompared).createRestored(DefinitionFormat.drawClusterId()),
                0,
                List.of(),
                hashes);
    }

    private static List<ArchivedNode> readNodes(Path archive) throws IOException {
        Path staging = Files.createTempDirectory("throng-plan");
        try {
            Backup.extractFiles(archive, staging, name -> name.endsWith(".json"));
            List<ArchivedNode> nodes = new ArrayList<>();
            for (Path directory : Backup.listDataDirectories(staging)) {
                try (DataDirectory data = DataDirectory.lock(directory)) {
                    NodeIdentity identity = NodeIdentity.read(data);
                    int nodeId = identity.getNodeId();
                    var peers = new PeerStore(directory, nodeId);
                    nodes.add(new ArchivedNode(
                            archive, nodeId, identity.getState(), peers.getBootNonces(), peers.listPeers()));
                }
            }
            return nodes;
        } finally {
            FileUtils.deleteDirectory(staging.toFile());
        }
    }

    /** Returns the definition of the world that all of {@code nodes} belong to. */
    private static ClusterDefinition verifyNodes(List<ArchivedNode> nodes, boolean runsCompared) {
        if (nodes.size() < MIN_ARCHIVED_NODE_COUNT) {
            throw new UsageException(
                    "the archives hold nodeCount=%d. Give the archives of all nodes to 'throng plan-restore', and its plan to 'throng restore --plan'"
                            .formatted(nodes.size()));
        }
        for (int index = 0; index < nodes.size(); index++) {
            ArchivedNode node = nodes.get(index);
            for (ArchivedNode other : nodes.subList(0, index)) {
                String prefix = "archive=%s and archive=%s ".formatted(other.archive, node.archive);
                if (node.nodeId == other.nodeId) {
                    throw new UsageException(prefix + "both hold nodeId=" + node.nodeId);
                }
                if (node.isOfOtherWorld(other)) {
                    throw new UsageException(prefix + "are of different worlds");
                }
                if (runsCompared && node.contradicts(other)) {
                    throw new UsageException(
                            prefix
                                    + "are of different backups: neither node knew the other's last run. If no node ran between the two, pass --ignore-runs");
                }
            }
        }
        Set<Integer> absentIds = new TreeSet<>();
        nodes.forEach(node -> node.peers.stream()
                .filter(peer -> peer.removalSequence() == 0)
                .forEach(peer -> absentIds.add(peer.descriptor().nodeId())));
        nodes.forEach(node -> absentIds.remove(node.nodeId));
        if (!absentIds.isEmpty()) {
            LOG.warn(
                    "No archive holds nodeIds={}. A shard with three replicas on those will be unavailable", absentIds);
        }
        return nodes.stream()
                .flatMap(node -> Stream.ofNullable(node.state.definition()))
                .min(Comparator.comparing(DefinitionFormat::hasDerivedClusterId))
                .orElseThrow(() -> new UsageException("no archive holds a cluster definition"));
    }
}
