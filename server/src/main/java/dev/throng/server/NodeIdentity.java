package dev.throng.server;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.server.backup.RestorePlan;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.server.registry.DefinitionStore;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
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
     * @param restoredClusterId set by a restore of release 0.3.0 until the directory joined a world, and otherwise 0.
     *     Such a restore has no plan, so each of its nodes derives the same new identifier from this one
     * @param initialShardsStored whether the node's initial replicas have been fsynced, and so may have voted or acknowledged entries
     * @param lockCreationTimeMs {@link DataDirectory#readLockCreationTimeMs} of the node's own directory, or 0 if unknown
     */
    private record Document(
            int formatVersion,
            int nodeId,
            long definitionHash,
            long restoredClusterId,
            boolean complete,
            @Nullable List<Long> bootNonces,
            boolean initialShardsStored,
            long lockCreationTimeMs) {}

    private final DataDirectory data;
    private final int nodeId;
    private @Nullable ClusterDefinition definition;
    private long definitionHash;

    private boolean complete;
    private final List<Long> bootNonces;
    private boolean initialShardsStored;
    private final long currentLockCreationTimeMs;
    private long ownLockCreationTimeMs;
    private @Nullable PlannedWorld plannedWorld;

    private NodeIdentity(DataDirectory data, Document document) throws IOException {
        this.data = data;
        nodeId = document.nodeId;
        ClusterDefinition stored = findDefinition(data.getPath().resolve(DEFINITION_FILE));
        definition = stored != null && stored.clusterId() == document.restoredClusterId
                ? stored.createRestored(DefinitionFormat.deriveClusterId(stored.clusterId()))
                : stored;
        definitionHash = definition == null ? document.definitionHash : DefinitionFormat.computeHash(definition);

        complete = document.complete;
        bootNonces = new ArrayList<>(Objects.requireNonNullElse(document.bootNonces, List.of()));
        initialShardsStored = document.initialShardsStored;
        currentLockCreationTimeMs = data.readLockCreationTimeMs();
        ownLockCreationTimeMs =
                document.lockCreationTimeMs == 0 ? currentLockCreationTimeMs : document.lockCreationTimeMs;
        Path planFile = data.getPath().resolve(DataDirectory.PLAN_FILE);
        plannedWorld = definitionHash == 0 && DurableFiles.exists(planFile)
                ? RestorePlan.read(planFile).toPlannedWorld()
                : null;
    }

    /** Reads or creates the files of {@code nodeId}, migrates them from earlier releases, and refuses those of another node. */
    static NodeIdentity claim(DataDirectory data, int nodeId) throws IOException {
        Path file = data.getPath().resolve(DataDirectory.IDENTITY_FILE);
        Document document = DurableFiles.exists(file)
                ? readDocument(file)
                : new Document(FORMAT_VERSION, nodeId, 0, 0, false, null, false, 0);
        if (document.nodeId != nodeId) {
            throw new UsageException("--data-directory=%s has nodeId=%d; expected --node-id=%d"
                    .formatted(data.getPath(), document.nodeId, nodeId));
        }
        var identity = new NodeIdentity(data, document);
        // The definition is written first: once it has changed, restoredClusterId has no effect.
        if ((document.formatVersion != FORMAT_VERSION || document.restoredClusterId != 0)
                && identity.definition != null) {
            data.writeDurably(DEFINITION_FILE, DefinitionFormat.encode(identity.definition));
        }
        if (!DurableFiles.exists(file) || !document.equals(identity.createDocument())) {
            identity.writeDocument();
        }
        return identity;
    }

    /** Reads the files of any node, and changes nothing. */
    static NodeIdentity read(DataDirectory data) throws IOException {
        return new NodeIdentity(data, readDocument(data.getPath().resolve(DataDirectory.IDENTITY_FILE)));
    }

    int getNodeId() {
        return nodeId;
    }

    /** Makes an extracted directory that of a node of the {@code restored} world. */
    synchronized void markRestored(ClusterDefinition restored) throws IOException {
        complete = false;
        ownLockCreationTimeMs = currentLockCreationTimeMs;
        storeDefinition(restored);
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
                plannedWorld,
                complete,
                List.copyOf(bootNonces));
    }

    @Override
    public synchronized void storeDefinition(ClusterDefinition joined) throws IOException {
        data.writeDurably(DEFINITION_FILE, DefinitionFormat.encode(joined));
        definition = joined;
        definitionHash = DefinitionFormat.computeHash(joined);
        plannedWorld = null;
        writeDocument();
    }

    @Override
    public synchronized void markComplete() throws IOException {
        complete = true;
        bootNonces.clear();
        writeDocument();
        // The node is no founder from here on, so it never reads these copies again.
        Files.deleteIfExists(data.getPath().resolve(DataDirectory.BACKUP_FILE));
        Files.deleteIfExists(data.getPath().resolve(DataDirectory.PLAN_FILE));
    }

    private Document createDocument() {
        return new Document(
                FORMAT_VERSION,
                nodeId,
                definitionHash,
                0,
                complete,
                List.copyOf(bootNonces),
                initialShardsStored,
                ownLockCreationTimeMs);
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
