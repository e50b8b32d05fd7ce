package dev.throng.server.registry;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.UsageException;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Decides which world a server joins if it has no definition: its directory is empty, holds an online backup, or has lost that file. */
record JoinPolicy(NodeDescriptor node, int configuredFounderCount) {
    /** {@code fresh} is set if the entry was written after this process had registered. Another may be from an exited process. */
    record Registration(RegistryEntry entry, boolean fresh) {}

    sealed interface Decision {}

    record Wait(String reason) implements Decision {}

    record Join(ClusterDefinition definition) implements Decision {}

    /** Publishes {@code definition}, unless another node has changed the published one meanwhile. */
    record Create(ClusterDefinition definition) implements Decision {}

    /**
     * {@code registry} reads the entries of nodes and gateways, after {@code published} was read. It may omit some if others have a started world.
     *
     * @throws UsageException if waiting cannot help
     */
    Decision decide(
            DefinitionStore.State stored, @Nullable ClusterDefinition published, Callable<List<Registration>> registry)
            throws Exception {
        if (stored.definitionHash() != 0 || stored.hasReplicas()) {
            return decideRecovery(stored, published, registry);
        }
        DefinitionStore.PlannedWorld planned = stored.plannedWorld();
        if (published != null && (planned == null || published.clusterId() == stored.getPlannedClusterId())) {
            return !node.hasWorld() || stored.isFounding(published)
                    ? new Join(published)
                    : decideJoin(stored, published, registry.call());
        }
        if (published != null && planned != null && !published.isRelatedTo(planned.definition())) {
            return new Wait(
                    "Waiting: ZooKeeper holds clusterId=%d, which is unrelated to the restored clusterId=%d. Use another chroot, or delete %s"
                            .formatted(
                                    published.clusterId(),
                                    stored.getPlannedClusterId(),
                                    RegistryPaths.DEFINITION_PATH));
        }
        return node.nodeId() == 1 && node.hasWorld()
                ? decideCreation(stored, registry.call())
                : new Wait("Waiting for node 1 to create the cluster");
    }

    private Decision decideRecovery(
            DefinitionStore.State stored, @Nullable ClusterDefinition published, Callable<List<Registration>> registry)
            throws Exception {
        if (published == null) {
            return new Wait("Waiting for another node to publish the definition that the data directory has lost");
        }
        if (stored.definitionHash() == DefinitionFormat.computeHash(published)) {
            return new Join(published);
        }
        // A directory of release 0.1.0 has no hash.
        return stored.definitionHash() == 0 && published.ancestorIds().isEmpty()
                ? decideJoin(stored, published, registry.call())
                : new Wait(
                        "Waiting for the definition that the data directory has lost; ZooKeeper holds another, of clusterId=%d"
                                .formatted(published.clusterId()));
    }

    /** A definition outlives its world in ZooKeeper, so a node adopts it only from running nodes. */
    private Decision decideJoin(
            DefinitionStore.State stored, ClusterDefinition published, List<Registration> registry) {
        boolean contested = registry.stream()
                .map(Registration::entry)
                .filter(entry -> entry.node().hasWorld())
                .flatMapToLong(entry -> LongStream.of(entry.clusterId(), entry.plannedClusterId()))
                .anyMatch(clusterId -> clusterId != 0 && clusterId != published.clusterId());
        if (registry.stream().anyMatch(other -> other.entry.runsWorld(published) && (other.fresh || !contested))) {
            return new Join(published);
        }
        String advice = stored.plannedWorld() != null
                ? "The restore plan has been used; make a new one"
                : "For a new world, delete %s in ZooKeeper or use another chroot"
                        .formatted(RegistryPaths.DEFINITION_PATH);
        if (node.nodeId() == 1
                && !contested
                && listWaitingFounders(stored, registry).size() == countFounders(stored)
                && registry.stream().noneMatch(other -> other.entry.hasStartedWorld())) {
            throw new UsageException("ZooKeeper defines clusterId=%d, of which no founder has data. %s"
                    .formatted(published.clusterId(), advice));
        }
        return new Wait("Waiting for a node with the data of clusterId=%d, which ZooKeeper defines. %s"
                .formatted(published.clusterId(), advice));
    }

    private Decision decideCreation(DefinitionStore.State stored, List<Registration> registry) {
        DefinitionStore.PlannedWorld planned = stored.plannedWorld();
        for (Registration other : registry) {
            int otherId = other.entry.node().nodeId();
            if (other.entry.hasStartedWorld()) {
                return new Wait("Waiting for nodeId=%d, which has data, to %s"
                        .formatted(
                                otherId,
                                planned == null
                                        ? "publish its cluster definition"
                                        : "stop, since the restore replaces its world"));
            }
            if (other.fresh
                    && otherId <= countFounders(stored)
                    && other.entry.plannedClusterId() != stored.getPlannedClusterId()) {
                return new Wait("Waiting for nodeId=%d and this node to be restored with one plan".formatted(otherId));
            }
        }
        List<NodeDescriptor> founders = listWaitingFounders(stored, registry);
        Set<Integer> founderIds = founders.stream().map(NodeDescriptor::nodeId).collect(Collectors.toSet());
        List<Integer> missingIds = IntStream.rangeClosed(1, countFounders(stored))
                .filter(nodeId -> !founderIds.contains(nodeId))
                .boxed()
                .toList();
        if (!missingIds.isEmpty()) {
            return new Wait(
                    "Waiting for %d founders, such as nodeId=%d".formatted(missingIds.size(), missingIds.getFirst()));
        }
        for (NodeDescriptor founder : founders) {
            if (!founder.hasWorld()) {
                return new Wait(
                        "Waiting for the founder with nodeId=%d, which a gateway uses".formatted(founder.nodeId()));
            }
        }
        long domainCount =
                founders.stream().map(NodeDescriptor::failureDomain).distinct().count();
        if (domainCount < NodeRegistry.MIN_FAILURE_DOMAIN_COUNT) {
            throw new UsageException("the founders have %d distinct --failure-domain values; a cluster needs %d"
                    .formatted(domainCount, NodeRegistry.MIN_FAILURE_DOMAIN_COUNT));
        }
        return new Create(
                planned == null
                        ? new ClusterDefinition(DefinitionFormat.drawClusterId(), founders)
                        : planned.definition().withFounders(founders, planned.shardIds()));
    }

    private List<NodeDescriptor> listWaitingFounders(DefinitionStore.State stored, List<Registration> registry) {
        return registry.stream()
                .filter(other -> other.fresh && !other.entry.hasStartedWorld())
                .map(other -> other.entry.node())
                .filter(other -> other.nodeId() <= countFounders(stored))
                .toList();
    }

    private int countFounders(DefinitionStore.State stored) {
        return stored.plannedWorld() == null
                ? configuredFounderCount
                : stored.plannedWorld().founderCount();
    }
}
