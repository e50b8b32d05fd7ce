package dev.throng.server.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.FreePorts;
import dev.throng.server.UsageException;
import dev.throng.testing.ExpectedFailure;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.apache.curator.framework.CuratorFramework;
import org.apache.curator.framework.CuratorFrameworkFactory;
import org.apache.curator.retry.RetryOneTime;
import org.apache.curator.test.InstanceSpec;
import org.apache.curator.test.TestingServer;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Runs the registry against an external ZooKeeper server. */
class NodeRegistryTest {
    private static final int FOUNDER_COUNT = 5;
    private static final ClusterDefinition ORIGINAL =
            new ClusterDefinition(42, List.of(createDescriptor(1, "domain-1")));

    private final List<NodeRegistry> registries = new ArrayList<>();
    private TestingServer zooKeeper;

    @BeforeEach
    void startZooKeeper(@TempDir Path directory) throws Exception {
        var settings = Map.<String, Object>of("clientPortAddress", "127.0.0.1", "admin.enableServer", "false");
        zooKeeper = new TestingServer(
                new InstanceSpec(
                        directory.toFile(),
                        FreePorts.reserveBlocks(1),
                        -1,
                        -1,
                        false,
                        -1,
                        -1,
                        -1,
                        settings,
                        "127.0.0.1"),
                true);
    }

    @AfterEach
    void stop() throws IOException {
        registries.parallelStream().forEach(NodeRegistry::close);
        zooKeeper.close();
    }

    @Test
    void createsOneDefinitionOnceAllFoundersHaveRegistered() {
        for (int nodeId : List.of(1, 2, 3, 4, 9)) {
            startRegistry(nodeId, "domain-" + nodeId, null);
        }
        await().until(() -> registries.stream().allMatch(NodeRegistry::isRegistered));
        assertThat(registries).allMatch(registry -> registry.findDefinition() == null);
        ClusterDefinition definition = startRegistry(5, "domain-5", null).waitForDefinition();
        assertThat(definition.founders()).map(NodeDescriptor::nodeId).containsExactly(1, 2, 3, 4, 5);
        assertThat(registries).map(NodeRegistry::waitForDefinition).containsOnly(definition);
    }

    @Test
    void oneFounderWithDiskPreventsSecondClusterOnEmptyZooKeeper() {
        var stored = new ClusterDefinition(42, List.of(createDescriptor(1, "domain-1")));
        for (int nodeId = 1; nodeId <= FOUNDER_COUNT; nodeId++) {
            startRegistry(nodeId, "domain-" + nodeId, nodeId == FOUNDER_COUNT ? stored : null);
        }
        assertThat(registries).map(NodeRegistry::waitForDefinition).containsOnly(stored);
    }

    @Test
    void refusesFoundersInTooFewFailureDomains() {
        for (int nodeId = 1; nodeId <= FOUNDER_COUNT; nodeId++) {
            startRegistry(nodeId, "domain-" + nodeId % 4, null);
        }
        assertThatThrownBy(registries.getFirst()::waitForDefinition)
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("4 distinct --failure-domain");
    }

    @Test
    void onlyNodeThatIsNotServingPollsWhileShardsHaveNoLeader() {
        var stored = new ClusterDefinition(42, List.of(createDescriptor(1, "domain-1")));
        var serving = new CountingMember(1, false, true, new AtomicInteger());
        startRegistry(1, "domain-1", stored).setMember(serving);
        await().until(() -> serving.listingCount.get() > 0);
        var joining = new CountingMember(2, false, false, new AtomicInteger());
        startRegistry(2, "domain-2", stored).setMember(joining);

        await().atMost(Duration.ofSeconds(25)).until(() -> joining.listingCount.get() >= 5);
        assertThat(serving.listingCount).hasValueLessThanOrEqualTo(2);
    }

    @Test
    void republishesDeletedDefinition() throws Exception {
        startRegistry(2, "domain-2", ORIGINAL);
        try (CuratorFramework client = connect()) {
            await().until(() -> client.checkExists().forPath("/throng/nodes/2") != null);
            client.delete().forPath("/throng/definition");
            await().until(() -> client.checkExists().forPath("/throng/definition") != null);
        }
    }

    @Test
    void plannedFoundersReplaceStoppedWorldWhichGatewayFollows() {
        NodeRegistry original = startRegistry(1, "domain-1", ORIGINAL);
        var gateway = new NodeRegistry(
                Ensemble.parseExternal(zooKeeper.getConnectString(), null),
                new NodeDescriptor(9, 9, "domain-9", "peer-9", "ws://gateway", "", 0),
                0,
                DefinitionStore.NONE);
        registries.add(gateway);
        gateway.start();
        assertThat(gateway.waitForDefinition()).isEqualTo(ORIGINAL);
        original.close();

        var planned = new DefinitionStore.PlannedWorld(ORIGINAL.createRestored(43), 6, List.of(64, 65));
        List<NodeRegistry> founders = IntStream.rangeClosed(1, 6)
                .mapToObj(nodeId ->
                        startRegistry(createDescriptor(nodeId, "domain-" + nodeId), new MemoryStore(null, planned)))
                .toList();

        ClusterDefinition definition = gateway.waitForReplacement();
        assertThat(definition.clusterId()).isEqualTo(43);
        assertThat(definition.founders()).hasSize(6);
        assertThat(founders).map(NodeRegistry::waitForDefinition).containsOnly(definition);
    }

    @Test
    void nodeThatWasNotRestoredStopsOnceRestoredWorldIsReady() throws Exception {
        ClusterDefinition restored = ORIGINAL.createRestored(43);
        try (CuratorFramework client = connect()) {
            new RegistryPaths(client).writeDefinition(null, ORIGINAL);
        }
        NodeRegistry restoredNode = startRegistry(1, "domain-1", restored);
        await().atMost(Duration.ofSeconds(30)).until(restoredNode::isRegistered);

        NodeRegistry oldNode = startRegistry(6, "domain-6", ORIGINAL);
        // A member that is ready but not serving does not exist. It writes its entry every second instead of every ten.
        restoredNode.setMember(new CountingMember(1, true, false, new AtomicInteger()));

        assertThat(oldNode.waitForReplacement()).isEqualTo(restored);
    }

    /** ZooKeeper has the other world if the restore was undone, or else because ZooKeeper was rolled back. */
    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void readyWorldReplacesDefinitionOfStoppedOne(boolean restoreWasUndone) throws Exception {
        ClusterDefinition restored = ORIGINAL.createRestored(43);
        ClusterDefinition running = restoreWasUndone ? ORIGINAL : restored;
        try (CuratorFramework client = connect()) {
            new RegistryPaths(client).writeDefinition(null, restoreWasUndone ? restored : ORIGINAL);
            NodeRegistry registry = startRegistry(1, "domain-1", running);
            registry.setMember(new CountingMember(1, true, true, new AtomicInteger()));

            await().atMost(Duration.ofSeconds(30)).until(registry::isRegistered);
            assertThat(client.getData().forPath(RegistryPaths.DEFINITION_PATH))
                    .isEqualTo(DefinitionFormat.encode(running));
        }
    }

    /** A node restarts without ZooKeeper, and no peer answers. */
    @Test
    @ExpectedFailure("runs the replaced world")
    void nodeThatWasNotRestoredRunsNoReplacedWorldInPartition() throws Exception {
        try (CuratorFramework client = connect()) {
            new RegistryPaths(client).writeDefinition(null, ORIGINAL.createRestored(43));
        }
        zooKeeper.stop();
        NodeRegistry registry = startRegistry(6, "domain-6", ORIGINAL);
        assertThat(registry.findDefinition() != null)
                .as("runs the replaced world")
                .isFalse();
    }

    private CuratorFramework connect() {
        CuratorFramework client = CuratorFrameworkFactory.newClient(zooKeeper.getConnectString(), new RetryOneTime(1));
        client.start();
        return client;
    }

    private static final class MemoryStore implements DefinitionStore {
        private volatile State state;

        MemoryStore(@Nullable ClusterDefinition stored, @Nullable PlannedWorld planned) {
            state = new State(stored, 0, stored != null, planned, false, List.of());
        }

        @Override
        public State getState() {
            return state;
        }

        @Override
        public void storeDefinition(ClusterDefinition definition) {
            state = new State(definition, 0, true, null, false, List.of());
        }

        @Override
        public void markComplete() {}
    }

    private record CountingMember(int nodeId, boolean isReady, boolean isServing, AtomicInteger listingCount)
            implements NodeRegistry.Member {
        @Override
        public RegistryEntry createEntry() {
            NodeDescriptor node = createDescriptor(nodeId, "domain-" + nodeId);
            return new RegistryEntry(2, node, 0, 0, isReady, isServing, false, 0, List.of());
        }

        @Override
        public Set<Integer> listLiveNodeIds() {
            listingCount.incrementAndGet();
            return Set.of(1, 2);
        }

        @Override
        public void addPeer(NodeDescriptor peer) {}
    }

    private NodeRegistry startRegistry(int nodeId, String failureDomain, @Nullable ClusterDefinition stored) {
        return startRegistry(createDescriptor(nodeId, failureDomain), new MemoryStore(stored, null));
    }

    private NodeRegistry startRegistry(NodeDescriptor node, DefinitionStore store) {
        return startRegistry(Ensemble.parseExternal(zooKeeper.getConnectString(), null), node, store);
    }

    private NodeRegistry startRegistry(Ensemble ensemble, NodeDescriptor node, DefinitionStore store) {
        var registry = new NodeRegistry(ensemble, node, FOUNDER_COUNT, store);
        registries.add(registry);
        registry.start();
        return registry;
    }

    private static NodeDescriptor createDescriptor(int nodeId, String failureDomain) {
        return new NodeDescriptor(nodeId, nodeId, failureDomain, "peer-" + nodeId, "", "", 3000);
    }
}
