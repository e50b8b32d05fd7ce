package dev.throng.server.registry;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.UsageException;
import dev.throng.server.registry.DefinitionStore.State;
import dev.throng.server.registry.JoinPolicy.Create;
import dev.throng.server.registry.JoinPolicy.Decision;
import dev.throng.server.registry.JoinPolicy.Join;
import dev.throng.server.registry.JoinPolicy.Prepare;
import dev.throng.server.registry.JoinPolicy.Registration;
import dev.throng.server.registry.JoinPolicy.Wait;
import dev.throng.testing.ExpectedFailure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** Each decision is that of node 1. */
class JoinPolicyTest {
    private static final ClusterDefinition ORIGINAL = new ClusterDefinition(
            10, IntStream.rangeClosed(1, 5).mapToObj(JoinPolicyTest::createNode).toList());
    private static final ClusterDefinition RESTORED = ORIGINAL.createRestored(11, 1000);
    private static final State EMPTY = new State(null, 0, false, false, 0, false, List.of());
    private static final State BACKUP = new State(ORIGINAL, 1, true, true, 0, false, List.of());

    private static final State JOINING = new State(ORIGINAL, 1, true, true, 11, false, List.of());

    private static final long BACKUP_NONCE = 77;

    private enum Phase {
        WAITING,
        RESTORED,
        JOINING,
        STARTED,
        /** Some shards commit, but never have all. */
        PARTLY_SERVING,
        RESTARTED,
        SERVING
    }

    private final List<Registration> registry = new ArrayList<>();
    private Set<Integer> memberIds = Set.of();
    private List<Integer> backupNodeIds = List.of();
    private boolean registryComplete = true;
    /** The last run of all nine nodes as node 1 knows it. */
    private Map<Integer, Long> backupNonces =
            IntStream.rangeClosed(1, 9).boxed().collect(Collectors.toMap(nodeId -> nodeId, _ -> BACKUP_NONCE));
    /** The own last run of the nodes that register next, or 0 if their archives do not say. */
    private long registeredNonce;
    /** The last run of node 1 as those nodes publish it, or 0. */
    private long registeredNonceOfNode1;

    @Test
    void createsClusterOnlyFromRunningFounders() throws Exception {
        register(0, Phase.WAITING, true, 1, 2);
        register(0, Phase.WAITING, false, 3, 4, 5);
        assertWaits(decide(EMPTY, null), "3 founders");
        register(0, Phase.WAITING, true, 3, 4, 5);
        assertThat(decide(EMPTY, null)).isInstanceOf(Create.class);
    }

    @Test
    void createsNoClusterBesideData() throws Exception {
        register(0, Phase.WAITING, true, 1, 2, 3, 4, 5);
        assertWaits(decide(new State(null, 0, true, false, 0, false, List.of()), null), "has lost");
        for (Phase phase : List.of(Phase.STARTED, Phase.RESTORED)) {
            register(10, phase, false, 6);
            assertWaits(decide(EMPTY, null), "nodeId=6, which has data");
        }
    }

    @Test
    void adoptsDefinitionOnlyAsFounderOrFromRunningNode() throws Exception {
        register(0, Phase.WAITING, true, 1, 2, 3, 4);
        assertWaits(decide(EMPTY, ORIGINAL), "a node with the data of clusterId=10");
        assertThat(decide(new State(null, 0, false, false, 0, false, List.of(101L)), ORIGINAL))
                .isEqualTo(new Join(ORIGINAL, true));
        register(0, Phase.WAITING, true, 5);
        assertThatThrownBy(() -> decide(EMPTY, ORIGINAL))
                .isInstanceOf(UsageException.class)
                .hasMessageContaining("delete /throng/definition in ZooKeeper");
        register(10, Phase.STARTED, false, 6);
        assertThat(decide(EMPTY, ORIGINAL)).isEqualTo(new Join(ORIGINAL, true));
    }

    @Test
    void replacesLostDefinitionOnlyBySameOne() throws Exception {
        var state = new State(null, DefinitionFormat.computeHash(ORIGINAL), true, false, 0, true, List.of());
        register(11, Phase.SERVING, true, 2);
        assertWaits(decide(state, RESTORED), "ZooKeeper holds another");
        assertThat(decide(state, ORIGINAL)).isEqualTo(new Join(ORIGINAL, true));
    }

    @Test
    void createsRestoredWorldFromThreeNodesThatOutnumberRunningOnes() throws Exception {
        register(10, Phase.RESTORED, true, 1, 2);
        assertWaits(decide(BACKUP, ORIGINAL), "1 more nodes");
        register(10, Phase.RESTORED, true, 3);
        assertThat(decide(BACKUP, RESTORED)).isInstanceOfSatisfying(Create.class, create -> {
            assertThat(create.definition().clusterId()).isNotIn(10L, 11L);
            assertThat(create.definition().ancestorIds()).containsExactly(10L);
        });
        register(10, Phase.RESTARTED, false, 5);
        assertWaits(decide(BACKUP, ORIGINAL), "nodeId=5");
        register(10, Phase.RESTARTED, true, 5, 6, 7);
        assertWaits(decide(BACKUP, ORIGINAL), "nodeId=5");
    }

    @Test
    void replacesRestoredWorldOnlyIfThreeOfItsMembersAreRestoredAgain() throws Exception {
        memberIds = Set.of(4, 5, 6, 7, 8);
        register(10, Phase.RESTORED, true, 1, 2, 3, 4, 5);
        assertWaits(decide(BACKUP, RESTORED), "nodeIds=[4, 5, 6, 7, 8]");
        assertWaits(decide(BACKUP, RESTORED.createRestored(12, 2000)), "restored clusterId=12");
        assertThat(decide(BACKUP, ORIGINAL)).isInstanceOf(Create.class);
        register(10, Phase.RESTORED, true, 6);
        assertThat(decide(BACKUP, RESTORED)).isInstanceOf(Create.class);
    }

    /** The other nodes have served a restored world and are stopped, and ZooKeeper has lost its data. */
    @Test
    void lateRestoredNodesWaitAlthoughZooKeeperForgotTheRestoredWorld() throws Exception {
        backupNodeIds = List.of(1, 2, 3, 4, 5, 6, 7, 8);
        register(10, Phase.RESTORED, true, 1, 2, 3);
        assertThat(decide(BACKUP, null)).isInstanceOf(Wait.class);
        register(10, Phase.RESTORED, true, 4, 9);
        assertWaits(decide(BACKUP, null), "nodeIds=[5, 6, 7, 8]");
        register(10, Phase.RESTORED, true, 5);
        assertThat(decide(BACKUP, null)).isInstanceOf(Create.class);
    }

    @Test
    void joinsServingWorldOfItsBackupAsRolledBackDisk() throws Exception {
        register(10, Phase.SERVING, false, 2);
        assertWaits(decide(BACKUP, ORIGINAL), "nodeId=2");
        register(10, Phase.SERVING, true, 2);
        assertThat(decide(BACKUP, ORIGINAL)).isEqualTo(new Join(ORIGINAL, true));
    }

    @Test
    void bringsReplicasOfReplacedWorldOnlyToIncompleteRestore() throws Exception {
        for (Phase phase : List.of(Phase.STARTED, Phase.PARTLY_SERVING)) {
            register(11, phase, true, 2);
            assertThat(decide(BACKUP, RESTORED)).isEqualTo(new Prepare(RESTORED));
        }
        register(11, Phase.RESTARTED, true, 2);
        assertWaits(decide(BACKUP, RESTORED), "nodeId=2");
        register(11, Phase.SERVING, true, 2);
        assertThat(decide(BACKUP, RESTORED)).isEqualTo(new Join(RESTORED, false));
    }

    @Test
    void replacesWorldInWhichOnlyAddedNodesServe() throws Exception {
        backupNodeIds = List.of(1, 2, 3, 4, 5);
        register(10, Phase.PARTLY_SERVING, true, 6, 7, 8);
        register(10, Phase.RESTORED, true, 1);
        assertWaits(decide(BACKUP, ORIGINAL), "nodeId=6");
        register(10, Phase.RESTORED, true, 2, 3, 4, 5);
        assertThat(decide(BACKUP, ORIGINAL)).isInstanceOf(Create.class);
    }

    @Test
    void lateNodeOfSameBackupBringsItsReplicasOnce() throws Exception {
        registeredNonce = BACKUP_NONCE;
        memberIds = Set.of(2, 3, 4);
        for (Phase phase : List.of(Phase.RESTARTED, Phase.SERVING)) {
            register(11, phase, true, 2);
            assertThat(decide(BACKUP, RESTORED)).isEqualTo(new Prepare(RESTORED));
        }
        memberIds = Set.of(1, 2, 3, 4);
        for (Phase phase : List.of(Phase.STARTED, Phase.PARTLY_SERVING, Phase.RESTARTED)) {
            register(11, phase, true, 2);
            assertWaits(decide(BACKUP, RESTORED), "nodeId=2");
        }
    }

    @Test
    void partialRestoreWaitsForRunningNodesToRegister() throws Exception {
        backupNodeIds = List.of(1, 2, 3, 4, 5);
        registryComplete = false;
        register(10, Phase.RESTORED, true, 1, 2, 3);
        assertWaits(decide(BACKUP, null), "to register, since nodeIds=[4, 5]");
        register(10, Phase.RESTORED, true, 4, 5);
        assertThat(decide(BACKUP, null)).isInstanceOf(Create.class);
    }

    @Test
    void restoredWorldStartsOnceMajorityOfBackupIsJoining() throws Exception {
        backupNodeIds = List.of(1, 2, 3, 4, 5, 6, 7, 8, 9);
        register(11, Phase.JOINING, true, 1, 2, 3, 4);
        assertThat(decide(JOINING, RESTORED)).isEqualTo(new Prepare(RESTORED));
        memberIds = Set.of(1, 2, 3, 4);
        assertWaits(decide(JOINING, RESTORED), "to join the restored clusterId=11");
        assertWaits(decide(EMPTY, RESTORED), "a node with the data");
        memberIds = Set.of(1, 2, 3, 4, 5);
        assertThat(decide(JOINING, RESTORED)).isEqualTo(new Join(RESTORED, true));

        memberIds = Set.of(1, 2);
        register(11, Phase.STARTED, true, 2);
        assertThat(decide(JOINING, RESTORED)).isEqualTo(new Join(RESTORED, true));
    }

    /** Nodes 6 to 9 run the restored world and are stopped, one more failed while it joined, and ZooKeeper has lost its data. */
    @Test
    void joiningNodeCountsForNoSecondWorld() throws Exception {
        backupNodeIds = List.of(1, 2, 3, 4, 5, 6, 7, 8, 9);
        register(10, Phase.RESTORED, true, 1, 2, 3, 4, 5);
        assertWaits(decide(JOINING, null), "begun to join");
        register(11, Phase.JOINING, true, 5);
        assertWaits(decide(BACKUP, null), "majority");
    }

    @Test
    void archivesOfAnotherBackupCountForNoCreation() throws Exception {
        registeredNonce = BACKUP_NONCE + 1;
        register(10, Phase.RESTORED, true, 3, 4, 5);
        registeredNonce = BACKUP_NONCE;
        register(10, Phase.RESTORED, true, 1, 2);
        assertWaits(decide(BACKUP, null), "nodeIds=[3, 4, 5] are from another");
        register(10, Phase.RESTORED, true, 3);
        assertThat(decide(BACKUP, null)).isInstanceOf(Create.class);
    }

    @Test
    void archiveOfAnotherBackupBringsNoReplicasToIncompleteRestore() throws Exception {
        // Node 5 was down at both backups.
        registeredNonce = BACKUP_NONCE;
        register(11, Phase.STARTED, true, 5);
        registeredNonce = BACKUP_NONCE + 1;
        register(11, Phase.STARTED, true, 2, 3);
        assertWaits(decide(BACKUP, RESTORED), "nodeId=2");
        register(11, Phase.SERVING, true, 2);
        assertThat(decide(BACKUP, RESTORED)).isEqualTo(new Join(RESTORED, false));
    }

    @Test
    void nodeThatWasDownWhileOthersRestartedBelongsToTheirBackup() throws Exception {
        registeredNonce = BACKUP_NONCE + 1;
        registeredNonceOfNode1 = BACKUP_NONCE;
        register(11, Phase.RESTARTED, true, 2, 3);
        assertThat(decide(BACKUP, RESTORED)).isEqualTo(new Prepare(RESTORED));
    }

    /** Node 2 ran with node 3 and then with node 1, so nodes 1 and 3 do not know each other's last run. */
    @Test
    void nodeThatCreatorCountedJoinsAlthoughItMatchesNoOtherMember() throws Exception {
        backupNonces = Map.of(1, 12L, 2, 22L, 3, 30L);
        register(11, Phase.JOINING, true, 2, Map.of(1, 12L, 2, 22L, 3, 31L));
        register(11, Phase.JOINING, true, 3, Map.of(1, 10L, 2, 21L, 3, 31L));
        assertThat(decide(BACKUP, RESTORED)).isEqualTo(new Prepare(RESTORED));

        // Node 2 was down at two backups, and node 3 comes from the second.
        register(11, Phase.JOINING, true, 3, Map.of(1, 13L, 2, 22L, 3, 33L));
        assertWaits(decide(BACKUP, RESTORED), "nodeId=2");
    }

    /** Before the backup, nodes 1 and 2 restarted without the others, and so did 3 and 4, and 5 and 6. */
    @Test
    @ExpectedFailure("decision among archives of one backup")
    void archivesOfDisjointGroupsAreRestored() throws Exception {
        backupNodeIds = List.of(1, 2, 3, 4, 5, 6);
        backupNonces = Map.of(1, 11L, 2, 21L, 3, 30L, 4, 40L, 5, 50L, 6, 60L);
        for (int nodeId : backupNodeIds) {
            register(10, Phase.RESTORED, true, nodeId, Map.of(nodeId, 10L * nodeId + 1));
        }
        assertThat(decide(BACKUP, null))
                .as("decision among archives of one backup")
                .isInstanceOf(Create.class);
    }

    /** Before the backup, nodes 1 and 5 to 8 ran, and then 2 to 6. Those have started the restored world, and publish no nonce of another member. */
    @Test
    @ExpectedFailure("decision of a late node of the same backup")
    void lateNodeJoinsAfterOverlappingPartialRestarts() throws Exception {
        backupNodeIds = List.of(1, 2, 3, 4, 5, 6, 7, 8);
        backupNonces = Map.of(1, 11L, 2, 20L, 3, 30L, 4, 40L, 5, 51L, 6, 61L, 7, 71L, 8, 81L);
        registerMembersAfterOverlappingRestarts();
        assertThat(decide(BACKUP, RESTORED))
                .as("decision of a late node of the same backup")
                .isEqualTo(new Prepare(RESTORED));
    }

    /** As in the previous test, but the archive of node 1 is from a backup before its run with nodes 5 to 8, of which 2 to 4 never heard. */
    @Test
    @ExpectedFailure("decision of a late node of an earlier backup")
    void lateNodeOfEarlierBackupWaitsAfterOverlappingPartialRestarts() throws Exception {
        backupNodeIds = List.of(1, 2, 3, 4, 5, 6, 7, 8);
        backupNonces = Map.of(1, 10L, 2, 20L, 3, 30L, 4, 40L, 5, 50L, 6, 60L, 7, 70L, 8, 80L);
        registerMembersAfterOverlappingRestarts();
        assertThat(decide(BACKUP, RESTORED))
                .as("decision of a late node of an earlier backup")
                .isInstanceOf(Wait.class);
    }

    private void registerMembersAfterOverlappingRestarts() {
        memberIds = Set.of(2, 3, 4, 5, 6);
        for (int nodeId : memberIds) {
            register(
                    11,
                    Phase.PARTLY_SERVING,
                    true,
                    nodeId,
                    Map.of(nodeId, 10L * nodeId + 2, 1, nodeId >= 5 ? 11L : 10L));
        }
    }

    /** Nodes 2 and 3 come from another backup, but neither backup has boot nonces. */
    @Test
    @ExpectedFailure("decision among archives of two backups")
    void archivesOfPreviousReleaseAreToldApart() throws Exception {
        backupNonces = Map.of();
        register(10, Phase.RESTORED, true, 1, 2, 3);
        assertThat(decide(BACKUP, null))
                .as("decision among archives of two backups")
                .isInstanceOf(Wait.class);
    }

    /** Nodes 1 to 5 were backed up, and 6 to 8 added later. Each is stopped, runs either world, or is restored if it has an archive. */
    @Test
    void everyCombinationOfNodesKeepsHistoriesApart() throws Exception {
        backupNodeIds = List.of(1, 2, 3, 4, 5);
        registeredNonce = BACKUP_NONCE;
        register(10, Phase.RESTORED, true, 1);
        List<Phase> phases = List.of(Phase.PARTLY_SERVING, Phase.RESTARTED, Phase.SERVING);
        for (Phase originalPhase : phases) {
            for (Phase restoredPhase : phases) {
                checkCombinations(2, originalPhase, restoredPhase);
            }
        }
    }

    private void checkCombinations(int nodeId, Phase originalPhase, Phase restoredPhase) throws Exception {
        if (nodeId > 8) {
            checkDecision(null, Set.of());
            checkDecision(ORIGINAL, Set.of());
            checkDecision(RESTORED, Set.of(3, 4, 5));
            checkDecision(RESTORED, Set.of(1, 2, 3, 4, 5));
            return;
        }
        checkCombinations(nodeId + 1, originalPhase, restoredPhase);
        register(10, originalPhase, true, nodeId);
        checkCombinations(nodeId + 1, originalPhase, restoredPhase);
        register(11, restoredPhase, true, nodeId);
        checkCombinations(nodeId + 1, originalPhase, restoredPhase);
        if (backupNodeIds.contains(nodeId)) {
            register(10, Phase.RESTORED, true, nodeId);
            checkCombinations(nodeId + 1, originalPhase, restoredPhase);
        }
        registry.removeLast();
    }

    private void checkDecision(@Nullable ClusterDefinition published, Set<Integer> publishedMemberIds)
            throws Exception {
        memberIds = publishedMemberIds;
        List<RegistryEntry> entries = registry.stream().map(Registration::entry).toList();
        boolean late = RESTORED.equals(published)
                && !memberIds.contains(1)
                && entries.stream().anyMatch(entry -> entry.clusterId() == 11);
        Decision decision = decide(BACKUP, published);
        boolean valid = switch (decision) {
            case Wait _ -> !late;
            case Prepare(ClusterDefinition prepared) -> late && prepared.equals(RESTORED);
            case Join(ClusterDefinition joined, boolean keepReplicas) ->
                !late
                        && keepReplicas == joined.equals(ORIGINAL)
                        && entries.stream().anyMatch(entry -> entry.ready() && entry.clusterId() == joined.clusterId());
            case Create(ClusterDefinition created) ->
                !late
                        && entries.stream().filter(RegistryEntry::restored).count() >= 3
                        && entries.stream().noneMatch(RegistryEntry::ready)
                        && created.supersedes(published == null ? ORIGINAL : published);
        };
        assertThat(valid)
                .as(() -> "decision=%s for published=%s, memberIds=%s, entries=%s"
                        .formatted(decision, published, memberIds, entries))
                .isTrue();
    }

    @Test
    void replacesNoUnrelatedWorld() throws Exception {
        register(10, Phase.RESTORED, true, 1, 2, 3);
        assertWaits(decide(BACKUP, new ClusterDefinition(99, ORIGINAL.founders())), "unrelated");
    }

    private Decision decide(State stored, @Nullable ClusterDefinition published) throws Exception {
        return new JoinPolicy(createNode(1), 5, backupNonces, backupNodeIds)
                .decide(stored, published, () -> memberIds, () -> registry, registryComplete);
    }

    private void register(long clusterId, Phase phase, boolean fresh, int... nodeIds) {
        for (int nodeId : nodeIds) {
            Map<Integer, Long> nonces = new HashMap<>(Map.of(1, registeredNonceOfNode1));
            nonces.put(nodeId, registeredNonce);
            nonces.values().removeIf(nonce -> nonce == 0);
            register(clusterId, phase, fresh, nodeId, nonces);
        }
    }

    private void register(long clusterId, Phase phase, boolean fresh, int nodeId, Map<Integer, Long> nonces) {
        var entry = new RegistryEntry(
                RegistryEntry.FORMAT_VERSION,
                createNode(nodeId),
                clusterId,
                nonces,
                phase == Phase.RESTORED,
                phase == Phase.JOINING,
                phase == Phase.RESTARTED || phase == Phase.SERVING,
                phase == Phase.SERVING,
                phase == Phase.PARTLY_SERVING || phase == Phase.SERVING,
                false,
                0,
                List.of());
        registry.removeIf(other -> other.entry().node().nodeId() == nodeId);
        registry.add(new Registration(entry, fresh));
    }

    private static void assertWaits(Decision decision, String expectedText) {
        assertThat(decision)
                .isInstanceOfSatisfying(
                        Wait.class, wait -> assertThat(wait.reason()).contains(expectedText));
    }

    private static NodeDescriptor createNode(int nodeId) {
        return new NodeDescriptor(nodeId, 100 + nodeId, "domain-" + nodeId, "peer-" + nodeId, "", "", 100);
    }
}
