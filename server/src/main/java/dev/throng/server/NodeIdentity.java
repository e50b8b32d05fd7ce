package dev.throng.server;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.server.registry.DefinitionStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The files of a data directory that say which node and which world it belongs to: {@code node.json} and {@code definition.json}. */
final class NodeIdentity implements DefinitionStore {
    private static final Logger LOG = LoggerFactory.getLogger(NodeIdentity.class);
    private static final String DEFINITION_FILE = "definition.json";
    private static final int FORMAT_VERSION = 2;

    /**
     * The content of {@code node.json}. Version 1 has only the first two fields. {@link DefinitionStore.State} describes the others.
     *
     * @param restoredClusterId the world of the backup that the directory comes from, or 0. It has no effect on another definition
     * @param initialShardsStored whether the node's initial replicas have been fsynced, and so may have voted or acknowledged entries
     * @param lockCreationTimeMs {@link DataDirectory#readLockCreationTimeMs} of the node's own directory, or 0 if unknown
     * @param backupNonces see {@link DefinitionStore#getBackupNonces}. A restored directory has them in {@code peers.json}
     * @param memberIds see {@link DefinitionStore#mergeMemberIds}
     */
    private record Document(
            int formatVersion,
            int nodeId,
            long definitionHash,
            long restoredClusterId,
            long joiningClusterId,
            boolean complete,
            @Nullable List<Long> bootNonces,
            boolean initialShardsStored,
            long lockCreationTimeMs,
            @Nullable Map<Integer, Long> backupNonces,
            @Nullable List<Integer> memberIds) {}

    private final DataDirectory data;
    private final int nodeId;
    private @Nullable ClusterDefinition definition;
    private long definitionHash;
    private long restoredClusterId;
    private long joiningClusterId;
    private boolean complete;
    private final List<Long> bootNonces;
    private boolean initialShardsStored;
    private final long currentLockCreationTimeMs;
    private long ownLockCreationTimeMs;
    private Map<Integer, Long> backupNonces;
    private final Set<Integer> memberIds;

    private NodeIdentity(DataDirectory data, Document document) throws IOException {
        this.data = data;
        nodeId = document.nodeId;
        definition = findDefinition(data.getPath().resolve(DEFINITION_FILE));
        definitionHash = definition == null ? document.definitionHash : DefinitionFormat.computeHash(definition);
        restoredClusterId = document.restoredClusterId;
        joiningClusterId = document.joiningClusterId;
        complete = document.complete;
        bootNonces = new ArrayList<>(Objects.requireNonNullElse(document.bootNonces, List.of()));
        initialShardsStored = document.initialShardsStored;
        currentLockCreationTimeMs = data.readLockCreationTimeMs();
        ownLockCreationTimeMs =
                document.lockCreationTimeMs == 0 ? currentLockCreationTimeMs : document.lockCreationTimeMs;
        backupNonces = isRestored()
                ? new PeerStore(data.getPath(), nodeId).getBootNonces()
                : Objects.requireNonNullElse(document.backupNonces, Map.of());
        memberIds = new TreeSet<>(Objects.requireNonNullElse(document.memberIds, List.of()));
    }

    /** Reads or creates the files of {@code nodeId}, migrates them from version 1, and refuses those of another node. */
    static NodeIdentity claim(DataDirectory data, int nodeId) throws IOException {
        Path file = data.getPath().resolve(DataDirectory.IDENTITY_FILE);
        Document document = DurableFiles.exists(file)
                ? readDocument(file)
                : new Document(FORMAT_VERSION, nodeId, 0, 0, 0, false, null, false, 0, null, null);
        if (document.nodeId != nodeId) {
            throw new UsageException("--data-directory=%s has nodeId=%d; expected --node-id=%d"
                    .formatted(data.getPath(), document.nodeId, nodeId));
        }
        var identity = new NodeIdentity(data, document);
        if (document.formatVersion != FORMAT_VERSION && identity.definition != null) {
            data.writeDurably(DEFINITION_FILE, DefinitionFormat.encode(identity.definition));
        }
        if (!DurableFiles.exists(file) || !document.equals(identity.createDocument())) {
            identity.writeDocument();
        }
        return identity;
    }

    /** Records that {@code data} comes from a backup, so that its node runs no replica until it knows which world it joins. */
    static void markRestored(DataDirectory data) throws IOException {
        int nodeId = readDocument(data.getPath().resolve(DataDirectory.IDENTITY_FILE)).nodeId;
        NodeIdentity identity = claim(data, nodeId);
        if (identity.definition != null) {
            identity.restoredClusterId = identity.definition.clusterId();
            identity.complete = false;
            identity.joiningClusterId = 0;
            identity.memberIds.clear();
            var peers = new PeerStore(data.getPath(), nodeId);
            if (peers.listReplicaNodeIds().isEmpty()) {
                // Release 0.2.0 did not record which nodes hold replicas.
                peers.storeNodes(new PeerStore.DirectorySnapshot(
                        List.of(),
                        identity.definition.founders().stream()
                                .map(NodeDescriptor::nodeId)
                                .toList()));
            }
        }
        identity.acceptCopy();
    }

    static boolean hasVersion1(DataDirectory data) throws IOException {
        try {
            return readDocument(data.getPath().resolve(DataDirectory.IDENTITY_FILE)).formatVersion == 1;
        } catch (UsageException _) {
            // The file is damaged, or has a later version.
            return false;
        }
    }

    /** Returns whether the files were copied from another directory, whose node may still run. A clone of a whole disk is not detected. */
    synchronized boolean isCopy() {
        return ownLockCreationTimeMs != currentLockCreationTimeMs;
    }

    synchronized void acceptCopy() throws IOException {
        ownLockCreationTimeMs = currentLockCreationTimeMs;
        writeDocument();
    }

    /** Call it before the run with {@code bootNonce} registers. */
    synchronized void recordStart(long bootNonce) throws IOException {
        if (definitionHash == 0) {
            bootNonces.add(bootNonce);
            writeDocument();
        }
    }

    /** Returns whether the directory is a founder's, and no initial replica has yet sent a message from it. */
    synchronized boolean canCreateInitialShards(ClusterDefinition cluster) {
        return !initialShardsStored && getState().isFounding(cluster);
    }

    synchronized void markInitialShardsStored() {
        initialShardsStored = true;
        try {
            writeDocument();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    @Override
    public synchronized State getState() {
        return new State(
                definition,
                definitionHash,
                DurableFiles.exists(DataDirectory.getReplicaDirectory(data.getPath())),
                isRestored(),
                isRestored() ? joiningClusterId : 0,
                complete,
                List.copyOf(bootNonces));
    }

    @Override
    public synchronized List<Integer> listBackupNodeIds() {
        return isRestored() ? new PeerStore(data.getPath(), nodeId).listReplicaNodeIds() : List.of();
    }

    @Override
    public synchronized Map<Integer, Long> getBackupNonces() {
        return backupNonces;
    }

    @Override
    public synchronized Map<Integer, Long> getPublishedNonces() {
        Map<Integer, Long> published = new TreeMap<>(backupNonces);
        boolean waiting = isRestored() && joiningClusterId == 0;
        published.keySet().removeIf(otherId -> otherId != nodeId && (waiting || memberIds.contains(otherId)));
        return published;
    }

    @Override
    public synchronized void markJoining(long clusterId) throws IOException {
        joiningClusterId = clusterId;
        writeDocument();
    }

    @Override
    public synchronized Set<Integer> mergeMemberIds(Set<Integer> nodeIds) throws IOException {
        if (memberIds.addAll(nodeIds)) {
            writeDocument();
        }
        return Set.copyOf(memberIds);
    }

    @Override
    public synchronized void storeDefinition(ClusterDefinition joined, boolean keepReplicas) throws IOException {
        if (isRestored() && joined.clusterId() != joiningClusterId) {
            backupNonces = Map.of();
        }
        if (!keepReplicas) {
            joiningClusterId = 0;
            bootNonces.clear();
            writeDocument();
            // The nodes of another history may never have been part of this one.
            Files.deleteIfExists(data.getPath().resolve(DataDirectory.PEERS_FILE));
            data.deleteReplicas();
        }
        data.writeDurably(DEFINITION_FILE, DefinitionFormat.encode(joined));
        definition = joined;
        definitionHash = DefinitionFormat.computeHash(joined);
        restoredClusterId = 0;
        joiningClusterId = 0;
        writeDocument();
    }

    @Override
    public synchronized void markComplete() throws IOException {
        complete = true;
        bootNonces.clear();
        writeDocument();
    }

    private boolean isRestored() {
        return definition != null && definition.clusterId() == restoredClusterId;
    }

    private Document createDocument() {
        return new Document(
                FORMAT_VERSION,
                nodeId,
                definitionHash,
                restoredClusterId,
                joiningClusterId,
                complete,
                List.copyOf(bootNonces),
                initialShardsStored,
                ownLockCreationTimeMs,
                backupNonces,
                List.copyOf(memberIds));
    }

    private void writeDocument() throws IOException {
        data.writeDurably(DataDirectory.IDENTITY_FILE, ChecksummedJson.encode(createDocument()));
    }

    private static Document readDocument(Path file) throws IOException {
        try {
            return ChecksummedJson.decode(file.toString(), Files.readAllBytes(file), Document.class, FORMAT_VERSION);
        } catch (DamagedFileException e) {
            throw new UsageException(e.getMessage() + ". Start the node on an empty data directory");
        }
    }

    private static @Nullable ClusterDefinition findDefinition(Path file) throws IOException {
        byte[] bytes = DurableFiles.readIfPresent(file);
        try {
            return bytes == null ? null : DefinitionFormat.decode(file.toString(), bytes);
        } catch (DamagedFileException e) {
            LOG.error("{}. The node takes the definition from ZooKeeper instead", e.getMessage());
            return null;
        }
    }
}
