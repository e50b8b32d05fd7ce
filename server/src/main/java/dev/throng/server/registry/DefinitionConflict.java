package dev.throng.server.registry;

import dev.throng.protocol.node.ClusterDefinition;
import java.util.List;

/** What a node does when ZooKeeper defines another world than its own. ZooKeeper belongs to the world that runs, whatever its age. */
enum DefinitionConflict {
    /** Publishes its own definition. */
    REPLACE,
    /** Runs on without ZooKeeper. */
    WAIT,
    /** Exits, since a restore of its world is serving. */
    STOP;

    /**
     * @param ready whether every shard of {@code own} can commit
     * @param complete see {@link DefinitionStore.State#complete}. Until then restored nodes may need the registry to find each other
     * @param registry the entries, which are fresh if they were written since the node first saw {@code published}
     */
    static DefinitionConflict resolveConflict(
            ClusterDefinition own,
            boolean ready,
            boolean complete,
            ClusterDefinition published,
            List<JoinPolicy.Registration> registry) {
        if (!published.isRelatedTo(own)) {
            return WAIT;
        }
        List<JoinPolicy.Registration> holders = registry.stream()
                .filter(other -> other.entry().runsWorld(published))
                .toList();
        if (published.descendsFrom(own)
                && holders.stream()
                        .anyMatch(other -> other.fresh() && other.entry().ready())) {
            return STOP;
        }
        boolean replaceable = ready
                ? published.clusterId() == own.clusterId()
                        || holders.stream().noneMatch(other -> other.entry().ready())
                : !complete && !own.ancestorIds().isEmpty() && holders.isEmpty();
        return replaceable ? REPLACE : WAIT;
    }
}
