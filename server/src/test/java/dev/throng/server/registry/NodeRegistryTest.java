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
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import java.util.stream.Stream;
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
        var serving = new CountingMember(1, true, new AtomicInteger());
        startRegistry(1, "domain-1", stored).setMember(serving);
        await().until(() -> serving.listingCount.get() > 0);
        var joining = new CountingMember(2, false, new AtomicInteger());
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
    void restoresOfOneBackupGetDistinctIdentifiersThatGatewayFollows() {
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

        Set<Long> clusterIds = new HashSet<>(Set.of(ORIGINAL.clusterId()));
        for (int restoreIndex = 0; restoreIndex < 2; restoreIndex++) {
            List<NodeRegistry> restored = IntStream.rangeClosed(1, FOUNDER_COUNT)
                    .mapToObj(nodeId -> startRegistry(nodeId, "domain-" + nodeId, ORIGINAL, true))
                    .toList();
            ClusterDefinition definition = restored.getFirst().waitForDefinition();
            assertThat(restored).map(NodeRegistry::waitForDefinition).containsOnly(definition);
            assertThat(definition.isRestoredFrom(ORIGINAL)).isTrue();
            assertThat(clusterIds.add(definition.clusterId())).isTrue();
            restored.forEach(NodeRegistry::close);
        }
        gateway.waitForReplacement();
    }

    @Test
    void lateRestoredNodesJoinRestoredWorldWhoseMembersHaveStopped() throws Exception {
        List<NodeRegistry> early = startRestoredRegistries(1, 2, 3);
        ClusterDefinition definition = early.getFirst().waitForDefinition();
        assertThat(early).map(NodeRegistry::waitForDefinition).containsOnly(definition);
        early.forEach(NodeRegistry::close);
        try (CuratorFramework client = connect()) {
            // Entries can outlive their nodes until the session timeout.
            for (int nodeId : List.of(1, 2, 3)) {
                client.delete().quietly().forPath(RegistryPaths.getNodePath(nodeId));
            }
        }

        List<NodeRegistry> late = startRestoredRegistries(6, 7, 8);
        await().until(() -> late.stream().allMatch(NodeRegistry::isRegistered));
        // Each node decides once a second.
        await().during(Duration.ofSeconds(3))
                .until(() -> late.stream().allMatch(registry -> registry.findDefinition() == null));
        startRegistry(1, "domain-1", definition);
        assertThat(late).map(NodeRegistry::waitForDefinition).containsOnly(definition);
    }

    @Test
    void servingNodeOfEarlierHistoryIsReplacedAlthoughRestoredWorldIsStopped() throws Exception {
        ClusterDefinition latest = ORIGINAL.createRestored(44, 2000);
        try (CuratorFramework client = connect()) {
            new RegistryPaths(client).writeDefinition(null, latest);
            for (ClusterDefinition earlier : List.of(ORIGINAL, ORIGINAL.createRestored(43, 1000))) {
                NodeRegistry registry = startRegistry(6, "domain-6", earlier);
                registry.setMember(new CountingMember(6, true, new AtomicInteger()));
                await().atMost(Duration.ofSeconds(30)).until(registry::isSuperseded);
                // The registry keeps running, with one round a second.
                await().during(Duration.ofSeconds(3))
                        .atMost(Duration.ofSeconds(30))
                        .untilAsserted(() -> assertThat(client.getData().forPath(RegistryPaths.DEFINITION_PATH))
                                .isEqualTo(DefinitionFormat.encode(latest)));
            }
        }
    }

    @Test
    void servingRestoredNodeRepublishesDefinitionAndMembersAfterZooKeeperRollback() throws Exception {
        ClusterDefinition restored = ORIGINAL.createRestored(43, 1000);
        var store = new MemoryStore(restored, false);
        store.memberIds.addAll(Set.of(1, 2, 3));
        try (CuratorFramework client = connect()) {
            var paths = new RegistryPaths(client);
            paths.writeDefinition(null, ORIGINAL);
            NodeRegistry registry = startRegistry(createDescriptor(6, "domain-6"), store);
            registry.setMember(new CountingMember(6, true, new AtomicInteger()));
            await().atMost(Duration.ofSeconds(30)).until(registry::isRegistered);
            assertThat(client.getData().forPath(RegistryPaths.DEFINITION_PATH))
                    .isEqualTo(DefinitionFormat.encode(restored));
            assertThat(paths.listMemberIds(43, _ -> {})).containsOnly(1, 2, 3, 6);
        }
    }

    @Test
    void nodesThatFailedBeforeStoringRestoredDefinitionCreateNoSecondWorld() throws Exception {
        List<MemoryStore> stores = IntStream.range(0, 3)
                .mapToObj(_ -> new MemoryStore(ORIGINAL, true))
                .toList();
        stores.forEach(store -> store.failing = true);
        List<NodeRegistry> failed = startRegistries(stores);
        failed.forEach(
                registry -> assertThatThrownBy(registry::waitForDefinition).isInstanceOf(UncheckedIOException.class));
        failed.forEach(NodeRegistry::close);
        try (CuratorFramework client = connect()) {
            ClusterDefinition first =
                    DefinitionFormat.decode("definition", client.getData().forPath(RegistryPaths.DEFINITION_PATH));
            stores.forEach(store -> store.failing = false);
            assertThat(startRegistries(stores))
                    .map(NodeRegistry::waitForDefinition)
                    .containsOnly(first);
        }
    }

    @Test
    void embeddedEnsembleForgetsRestoreOnceMostOfItsMembersRunTheOldWorld() throws Exception {
        ClusterDefinition restored = ORIGINAL.createRestored(43, 1000);
        Ensemble ensemble = createEmbeddedEnsemble();
        try (CuratorFramework client = connect()) {
            var paths = new RegistryPaths(client);
            paths.writeDefinition(null, restored);
            for (int nodeId : List.of(1, 2, 3, 4)) {
                paths.recordMember(43, nodeId);
            }
            for (int nodeId : List.of(1, 2, 5)) {
                NodeRegistry registry =
                        startRegistry(ensemble, createDescriptor(nodeId, "domain"), new MemoryStore(ORIGINAL, false));
                await().until(registry::isSuperseded);
            }
            await().during(Duration.ofNanos(NodeRegistry.UNDO_DELAY_NS).plusSeconds(3))
                    .atMost(Duration.ofSeconds(30))
                    .until(() -> registries.stream().allMatch(NodeRegistry::isSuperseded));

            long startTimeNs = System.nanoTime();
            startRegistry(ensemble, createDescriptor(3, "domain"), new MemoryStore(ORIGINAL, false));
            await().atMost(Duration.ofSeconds(30))
                    .until(() -> registries.stream().allMatch(NodeRegistry::isRegistered));
            assertThat(System.nanoTime() - startTimeNs).isGreaterThanOrEqualTo(NodeRegistry.UNDO_DELAY_NS);
            assertThat(registries).noneMatch(NodeRegistry::isSuperseded);
            assertThat(client.getData().forPath(RegistryPaths.DEFINITION_PATH))
                    .isEqualTo(DefinitionFormat.encode(ORIGINAL));
        }
    }

    @Test
    void embeddedEnsembleForgetsRestoreThatEmptyNodesHaveJoined() throws Exception {
        publishRestoredWorld(1, 2, 3, 6, 7, 8);
        assertRestoreIsUndoneBy(1, 2, 3);
    }

    @Test
    void embeddedEnsembleForgetsRestoreWhileItsGatewayRuns() throws Exception {
        ClusterDefinition restored = publishRestoredWorld(1, 2, 3);
        var gateway = new NodeRegistry(
                createEmbeddedEnsemble(),
                new NodeDescriptor(9, 9, "domain-9", "peer-9", "ws://gateway", "", 0),
                0,
                DefinitionStore.NONE);
        registries.add(gateway);
        gateway.start();
        assertThat(gateway.waitForDefinition()).isEqualTo(restored);
        assertRestoreIsUndoneBy(1, 2, 3);
        gateway.waitForReplacement();
    }

    /** A ZooKeeper member that was stopped during the undo wins a later election because of a wrong clock, when node 1 is lost. */
    @Test
    @ExpectedFailure("registered after the undone restore returned")
    void undoneRestoreStaysUndoneWithTwoOfItsNodes() throws Exception {
        ClusterDefinition restored = publishRestoredWorld(1, 2, 3, 6, 7);
        List<MemoryStore> stores =
                Stream.generate(() -> new MemoryStore(ORIGINAL, false)).limit(3).toList();
        IntFunction<NodeRegistry> startNode = nodeId ->
                startRegistry(createEmbeddedEnsemble(), createDescriptor(nodeId, "domain"), stores.get(nodeId - 1));
        List<NodeRegistry> firstRuns = IntStream.of(1, 2, 3).mapToObj(startNode).toList();
        await().atMost(Duration.ofSeconds(30)).until(() -> firstRuns.stream().allMatch(NodeRegistry::isRegistered));
        firstRuns.forEach(NodeRegistry::close);
        try (CuratorFramework client = connect()) {
            var paths = new RegistryPaths(client);
            paths.writeDefinition(paths.findDefinition(_ -> {}), restored);
        }

        List<NodeRegistry> secondRuns = IntStream.of(2, 3).mapToObj(startNode).toList();

        await().alias("registered after the undone restore returned")
                .atMost(Duration.ofNanos(2 * NodeRegistry.UNDO_DELAY_NS))
                .until(() -> secondRuns.stream().allMatch(NodeRegistry::isRegistered));
    }

    private ClusterDefinition publishRestoredWorld(int... memberIds) throws Exception {
        ClusterDefinition restored = ORIGINAL.createRestored(43, 1000);
        try (CuratorFramework client = connect()) {
            var paths = new RegistryPaths(client);
            paths.writeDefinition(null, restored);
            for (int nodeId : memberIds) {
                paths.recordMember(restored.clusterId(), nodeId);
            }
        }
        return restored;
    }

    private void assertRestoreIsUndoneBy(int... nodeIds) {
        List<NodeRegistry> original = IntStream.of(nodeIds)
                .mapToObj(nodeId -> startRegistry(
                        createEmbeddedEnsemble(), createDescriptor(nodeId, "domain"), new MemoryStore(ORIGINAL, false)))
                .toList();
        await().atMost(Duration.ofSeconds(30)).until(() -> original.stream().allMatch(NodeRegistry::isRegistered));
        assertThat(original).noneMatch(NodeRegistry::isSuperseded);
    }

    private Ensemble createEmbeddedEnsemble() {
        String address = zooKeeper.getConnectString();
        return new Ensemble(address, List.of(Ensemble.parseAddress("--ensemble", address)), null);
    }

    /** A node restarts without ZooKeeper, and no peer answers. */
    @Test
    @ExpectedFailure("runs the replaced world")
    void nodeThatWasNotRestoredRunsNoReplacedWorldInPartition() throws Exception {
        try (CuratorFramework client = connect()) {
            new RegistryPaths(client).writeDefinition(null, ORIGINAL.createRestored(43, 1000));
        }
        zooKeeper.stop();
        NodeRegistry registry = startRegistry(6, "domain-6", ORIGINAL);
        assertThat(registry.findDefinition() != null && !registry.isSuperseded())
                .as("runs the replaced world")
                .isFalse();
    }

    private List<NodeRegistry> startRegistries(List<MemoryStore> stores) {
        return IntStream.range(0, stores.size())
                .mapToObj(index -> startRegistry(createDescriptor(index + 1, "domain"), stores.get(index)))
                .toList();
    }

    private List<NodeRegistry> startRestoredRegistries(int... nodeIds) {
        return IntStream.of(nodeIds)
                .mapToObj(nodeId -> startRegistry(nodeId, "domain-" + nodeId, ORIGINAL, true))
                .toList();
    }

    private CuratorFramework connect() {
        CuratorFramework client = CuratorFrameworkFactory.newClient(zooKeeper.getConnectString(), new RetryOneTime(1));
        client.start();
        return client;
    }

    private static final class MemoryStore implements DefinitionStore {
        private final Set<Integer> memberIds = ConcurrentHashMap.newKeySet();
        private volatile State state;
        private volatile boolean failing;

        MemoryStore(@Nullable ClusterDefinition stored, boolean restored) {
            state = new State(stored, 0, stored != null, restored, 0, false, List.of());
        }

        @Override
        public State getState() {
            return state;
        }

        @Override
        public void storeDefinition(ClusterDefinition definition, boolean keepReplicas) throws IOException {
            if (failing) {
                throw new IOException("the power is cut");
            }
            state = new State(definition, 0, true, false, 0, false, List.of());
        }

        @Override
        public void markJoining(long clusterId) {
            state = new State(state.definition(), 0, true, true, clusterId, false, List.of());
        }

        @Override
        public void markComplete() {}

        @Override
        public Set<Integer> mergeMemberIds(Set<Integer> nodeIds) {
            memberIds.addAll(nodeIds);
            return memberIds;
        }
    }

    private record CountingMember(int nodeId, boolean isServing, AtomicInteger listingCount)
            implements NodeRegistry.Member {
        @Override
        public RegistryEntry createEntry() {
            NodeDescriptor node = createDescriptor(nodeId, "domain-" + nodeId);
            return new RegistryEntry(2, node, 0, Map.of(), false, false, false, false, isServing, false, 0, List.of());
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
        return startRegistry(nodeId, failureDomain, stored, false);
    }

    private NodeRegistry startRegistry(
            int nodeId, String failureDomain, @Nullable ClusterDefinition stored, boolean restored) {
        return startRegistry(createDescriptor(nodeId, failureDomain), new MemoryStore(stored, restored));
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
