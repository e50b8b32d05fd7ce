package dev.throng.server.registry;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import java.io.IOException;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Which world a server's disk belongs to. Each change is durable when its method returns. */
public interface DefinitionStore {
    /** The store of a dedicated gateway, which has no disk. */
    DefinitionStore NONE = new DefinitionStore() {
        @Override
        public State getState() {
            return new State(null, 0, false, null, false, List.of());
        }

        @Override
        public void storeDefinition(ClusterDefinition definition) {}

        @Override
        public void markComplete() {}
    };

    /**
     * A world that nodes 1 to {@code founderCount} are to create from an online backup.
     *
     * @param definition has the new identifier, and still the founders of the backup
     */
    record PlannedWorld(ClusterDefinition definition, int founderCount, List<Integer> shardIds) {}

    /**
     * @param definition null if the node has yet to learn it, or its file is missing or damaged
     * @param definitionHash the hash of the definition that the node has stored, or 0 if unknown
     * @param plannedWorld the only world that the node may join, or null
     * @param complete whether the node has seen every shard commit since the world was created or restored
     * @param bootNonces the runs of this directory that had no definition, and so may be named as a founder. Empty once {@code complete}
     */
    record State(
            @Nullable ClusterDefinition definition,
            long definitionHash,
            boolean hasReplicas,
            @Nullable PlannedWorld plannedWorld,
            boolean complete,
            List<Long> bootNonces) {
        /** Returns whether {@code cluster} names a run of this directory, and the node has yet to see the world complete. */
        public boolean isFounding(ClusterDefinition cluster) {
            return cluster.founders().stream().map(NodeDescriptor::bootNonce).anyMatch(bootNonces::contains);
        }

        long getPlannedClusterId() {
            return plannedWorld == null ? 0 : plannedWorld.definition.clusterId();
        }
    }

    State getState();

    void storeDefinition(ClusterDefinition definition) throws IOException;

    void markComplete() throws IOException;
}
