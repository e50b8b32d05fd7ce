package dev.throng.server.registry;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.server.Json;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Collectors;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.api.transaction.CuratorOp;
import org.apache.zookeeper.KeeperException;
import org.apache.zookeeper.Watcher;
import org.apache.zookeeper.data.Stat;
import org.jspecify.annotations.Nullable;

/** Reads and writes the paths of a {@link NodeRegistry}. Its methods throw whatever Curator does. */
record RegistryPaths(CuratorFramework client) {
    static final String DEFINITION_PATH = "/throng/definition";
    private static final String ROOT_PATH = "/throng";
    private static final String NODES_PATH = "/throng/nodes";

    /** A sample of running nodes tells as much as all, and bounds the requests of a node that joins a large cluster. */
    private static final int MAX_STARTED_ENTRY_COUNT = 16;

    record StoredDefinition(byte[] bytes, Stat stat) {}

    record StoredEntry(RegistryEntry entry, Stat stat) {}

    static String getNodePath(int nodeId) {
        return NODES_PATH + "/" + nodeId;
    }

    /**
     * Returns {@code known} without reading it again if it is unchanged. {@code watcher} is told of the next change, also if there
     * is no definition.
     */
    @Nullable
    StoredDefinition findDefinition(Watcher watcher, @Nullable StoredDefinition known) throws Exception {
        Stat current = client.checkExists().usingWatcher(watcher).forPath(DEFINITION_PATH);
        if (current == null) {
            return null;
        }
        if (known != null && known.stat.equals(current)) {
            return known;
        }
        var stat = new Stat();
        byte[] bytes = client.getData().storingStatIn(stat).forPath(DEFINITION_PATH);
        return new StoredDefinition(bytes, stat);
    }

    /** Fails unless the stored definition is still {@code previous}. */
    void writeDefinition(@Nullable StoredDefinition previous, ClusterDefinition definition) throws Exception {
        var _ = client.checkExists().creatingParentsIfNeeded().forPath(DEFINITION_PATH);
        client.transaction().forOperations(createDefinitionWrite(previous, definition));
    }

    /** As {@link #writeDefinition}, and updates {@code entry} in the same transaction, so that nobody sees the world without a node. */
    void writeDefinitionAndEntry(@Nullable StoredDefinition previous, ClusterDefinition definition, RegistryEntry entry)
            throws Exception {
        client.transaction()
                .forOperations(
                        createDefinitionWrite(previous, definition),
                        client.transactionOp()
                                .setData()
                                .forPath(getNodePath(entry.node().nodeId()), Json.MAPPER.writeValueAsBytes(entry)));
    }

    @Nullable
    StoredEntry findEntry(int nodeId) throws Exception {
        try {
            var stat = new Stat();
            byte[] bytes = client.getData().storingStatIn(stat).forPath(getNodePath(nodeId));
            return new StoredEntry(Json.MAPPER.readValue(bytes, RegistryEntry.class), stat);
        } catch (KeeperException.NoNodeException _) {
            return null;
        }
    }

    /** Returns a transaction identifier that every later write exceeds. */
    long drawZxid() throws Exception {
        return client.setData().forPath(ROOT_PATH).getMzxid();
    }

    /** Returns the registered identifiers in random order. */
    List<Integer> listNodeIds() throws Exception {
        var _ = client.checkExists().creatingParentsIfNeeded().forPath(getNodePath(1));
        List<Integer> nodeIds = client.getChildren().forPath(NODES_PATH).stream()
                .map(Integer::valueOf)
                .collect(Collectors.toCollection(ArrayList::new));
        Collections.shuffle(nodeIds);
        return nodeIds;
    }

    /** Returns all entries, or a random sample if many have a started world. Those written from {@code freshZxid} on are fresh. */
    List<JoinPolicy.Registration> listRegistrations(long freshZxid) throws Exception {
        List<JoinPolicy.Registration> registrations = new ArrayList<>();
        int startedCount = 0;
        for (int nodeId : listNodeIds()) {
            StoredEntry stored = findEntry(nodeId);
            if (stored != null) {
                registrations.add(new JoinPolicy.Registration(stored.entry, stored.stat.getMzxid() >= freshZxid));
                if (stored.entry.hasStartedWorld() && ++startedCount == MAX_STARTED_ENTRY_COUNT) {
                    break;
                }
            }
        }
        return registrations;
    }

    private CuratorOp createDefinitionWrite(@Nullable StoredDefinition previous, ClusterDefinition definition)
            throws Exception {
        byte[] bytes = DefinitionFormat.encode(definition);
        return previous == null
                ? client.transactionOp().create().forPath(DEFINITION_PATH, bytes)
                : client.transactionOp()
                        .setData()
                        .withVersion(previous.stat.getVersion())
                        .forPath(DEFINITION_PATH, bytes);
    }
}
