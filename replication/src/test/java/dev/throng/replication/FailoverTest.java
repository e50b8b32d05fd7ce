package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Times are simulated: 0.2 to 1 ms for a round trip, and 0.2 to 2 ms for an fsync. */
class FailoverTest {
    private static final long MS = SimulatedCluster.MS;
    private static final int SEED_COUNT = 200;

    @Test
    void replacesDeadLeaderOfBusyShard() {
        assertThat(measureFailover("busy", true, (_, leader) -> leader.killProcess()))
                .isLessThanOrEqualTo(165);
    }

    @Test
    void replacesDeadLeaderOfIdleShard() {
        assertThat(measureFailover("idle", false, (_, leader) -> leader.killProcess()))
                .isLessThanOrEqualTo(165);
    }

    @Test
    void replacesLeaderThatDiesWithAnyFollower() {
        long maxMs = measureFailover("two dead", true, (cluster, leader) -> {
            leader.killProcess();
            cluster.getNode(cluster.random.nextInt(2, 6)).killProcess();
        });
        assertThat(maxMs).isLessThanOrEqualTo(200);
    }

    @Test
    void replacesLeaderWhenOneFollowerLacksLastEntry() {
        long maxMs = measureFailover("lagging follower", true, (cluster, leader) -> {
            cluster.setLinkBlocked(leader.nodeId, cluster.random.nextInt(2, 6), true);
            leader.machines.values().forEach(machine -> machine.proposeEntry(0, 2));
            leader.pollHost();
            leader.killProcess();
        });
        assertThat(maxMs).isLessThanOrEqualTo(200);
    }

    @Test
    void replacesTwoDeadNodesUnderJitter() {
        long maxMs = measureFailover("two dead, jitter", true, (cluster, leader) -> {
            cluster.maxDelayNs = 15 * MS;
            cluster.nodes.forEach(node -> node.disk.setLatency(MS, 15 * MS));
            cluster.runFor(200);
            leader.killProcess();
            cluster.getNode(cluster.random.nextInt(2, 6)).killProcess();
        });
        assertThat(maxMs).isLessThanOrEqualTo(500);
    }

    @Test
    void replacesLeaderWhoseWorldThreadHangs() {
        assertThat(measureFailover("hung", true, (_, leader) -> leader.worldStalled = true))
                .isLessThanOrEqualTo(315);
    }

    @Test
    void lateWorldThreadsCauseNoElection() {
        var cluster = new SimulatedCluster(1, 5);
        List<Integer> shardIds = List.of(cluster.createShard(1, true), cluster.createShard(2, false));
        cluster.runFor(300);
        for (int round = 0; round < 100; round++) {
            List<SimulatedNode> lateNodes = cluster.nodes.stream()
                    .filter(_ -> cluster.random.nextBoolean())
                    .toList();
            lateNodes.forEach(node -> node.worldStalled = true);
            cluster.runFor(200);
            lateNodes.forEach(SimulatedNode::resumeProcess);
            cluster.runFor(cluster.random.nextInt(60));
        }
        shardIds.forEach(shardId -> cluster.waitForProgress(shardId, 500));
        assertThat(cluster.sumCounter("raftElectionsStarted")).isZero();
        assertThat(cluster.sumCounter("raftQuorumLosses")).isZero();
    }

    @Test
    void commitsWhileTheWorldThreadsOfAllFollowersAreBusy() {
        var cluster = new SimulatedCluster(1, 5);
        int shardId = cluster.createShard(1, false);
        cluster.runFor(300);
        CheckedStateMachine leader = cluster.getLeaderMachine(shardId);
        int entryCount = leader.entryCount;
        cluster.nodes.forEach(node -> node.worldStalled = node.nodeId != 1);

        leader.proposeEntry(0, 1);
        cluster.getNode(1).pollHost();
        cluster.runFor(10);

        assertThat(leader.entryCount).isEqualTo(entryCount + 1);
    }

    @Test
    void replacesDeafLeader() {
        long maxMs = measureFailover(
                "deaf",
                true,
                (cluster, leader) ->
                        cluster.nodes.forEach(node -> cluster.setLinkBlocked(node.nodeId, leader.nodeId, true)));
        assertThat(maxMs).isLessThanOrEqualTo(300);
    }

    @Test
    void appliesSeveralEntriesAtOnceOnFollowerAndAllWhenIdle() {
        var cluster = new SimulatedCluster(1, 5);
        int shardId = cluster.createShard(1, true);
        CheckedStateMachine leader = cluster.getLeaderMachine(shardId);
        CheckedStateMachine follower = cluster.getNode(2).machines.get(shardId);
        for (int round = 0; round < 10; round++) {
            int previousCount = follower.entryCount;
            cluster.waitUntil("the follower applies", 200, () -> follower.entryCount > previousCount);
            assertThat(follower.entryCount - previousCount).isGreaterThan(round == 0 ? 0 : 1);
        }
        cluster.busyShardIds.remove(shardId);
        cluster.runFor(250);
        assertThat(follower.entryCount).isEqualTo(leader.entryCount);
    }

    @Test
    void transfersLeadershipWithinOneTick() {
        long maxMs = measureFailover("transfer", true, (cluster, leader) -> {
            leader.machines
                    .values()
                    .forEach(machine -> machine.replica.setPreferredLeader(cluster.random.nextInt(2, 6)));
            leader.pollHost();
        });
        assertThat(maxMs).isLessThanOrEqualTo(20);
    }

    @Test
    void returningNodeGetsNoLeadershipWhileAnotherShardCatchesUp() {
        var cluster = new SimulatedCluster(1, 5);
        int idleShardId = cluster.createShard(1, false);
        cluster.createShard(3, true);
        cluster.runFor(500);
        cluster.setIsolated(2, true);
        cluster.runFor(5_000);
        cluster.getLeaderMachine(idleShardId).replica.setPreferredLeader(2);

        cluster.setIsolated(2, false);
        long transferMs =
                cluster.waitUntil("node 2 leads", 2_000, () -> cluster.findLeader(idleShardId) == cluster.getNode(2));

        assertThat(transferMs).isGreaterThan(1_000);
    }

    @Test
    void movesLeadershipOffDrainingNode() {
        long maxMs = measureFailover("drain", true, (cluster, leader) -> {
            leader.draining = true;
            cluster.gossipAdvertisements();
        });
        assertThat(maxMs).isLessThanOrEqualTo(70);
    }

    @Test
    void scattersShardsOfDeadNode() {
        var cluster = new SimulatedCluster(1, 5);
        IntStream.range(0, 4).forEach(_ -> cluster.createShard(1, false));
        cluster.getNode(1).killProcess();
        cluster.runFor(300);
        assertThat(cluster.shardIds.stream().map(shardId -> cluster.findLeader(shardId).nodeId))
                .containsExactlyInAnyOrder(2, 3, 4, 5);
    }

    @Test
    void startsNoElectionForStalledFollowerOrSlowDisks() {
        var cluster = new SimulatedCluster(1, 5);
        int shardId = cluster.createShard(1, true);
        for (int nodeId = 2; nodeId <= 5; nodeId++) {
            cluster.getNode(nodeId).paused = true;
            cluster.runFor(400);
            cluster.getNode(nodeId).resumeProcess();
            cluster.setIsolated(nodeId, true);
            cluster.runFor(400);
            cluster.setIsolated(nodeId, false);
        }
        cluster.nodes.forEach(node -> node.disk.setLatency(300 * MS, 800 * MS));
        cluster.runFor(5000);
        cluster.waitForProgress(shardId, 5000);
        assertThat(cluster.sumCounter("raftElectionsStarted")).isZero();
    }

    @Test
    void longerFailureTimeoutToleratesLongerPauseOfLeader() {
        var cluster = new SimulatedCluster(1, 5);
        cluster.failureTimeoutMs = ShardHosts.MAX_FAILURE_TIMEOUT_MS;
        for (SimulatedNode node : cluster.nodes) {
            node.killProcess();
            node.startProcess();
        }
        int shardId = cluster.createShard(1, true);
        cluster.getNode(1).paused = true;
        cluster.runFor(400);
        assertThat(cluster.sumCounter("raftElectionsStarted")).isZero();
        cluster.getNode(1).killProcess();
        cluster.runFor(200);
        assertThat(cluster.findLeader(shardId)).isNotNull();
    }

    @Test
    void startsNoElectionAfterAllNodesStall() {
        var cluster = new SimulatedCluster(1, 5);
        int shardId = cluster.createShard(1, true);
        cluster.nodes.forEach(node -> node.paused = true);
        cluster.runFor(1000);
        cluster.nodes.reversed().forEach(SimulatedNode::resumeProcess);
        cluster.runFor(500);
        cluster.waitForProgress(shardId, 200);
        assertThat(cluster.sumCounter("raftElectionsStarted")).isZero();
    }

    @Test
    void electsLeaderDespiteSlowDisksAndLongRoundTrips() {
        var cluster = new SimulatedCluster(1, 5);
        int shardId = cluster.createShard(1, true);
        cluster.maxDelayNs = 40 * MS;
        cluster.minDelayNs = 30 * MS;
        cluster.nodes.forEach(node -> node.disk.setLatency(200 * MS, 400 * MS));
        cluster.getNode(1).killProcess();
        cluster.runFor(10_000);
        assertThat(cluster.findLeader(shardId)).isNotNull();
    }

    /** Returns the longest time from {@code fault} until another node has committed as the leader. */
    private static long measureFailover(String name, boolean busy, BiConsumer<SimulatedCluster, SimulatedNode> fault) {
        long[] timesMs = LongStream.range(0, SEED_COUNT)
                .map(seed -> {
                    var cluster = new SimulatedCluster(seed, 5);
                    int shardId = cluster.createShard(1, busy);
                    cluster.runFor(cluster.random.nextInt(200, 300));
                    SimulatedNode leader = cluster.findLeader(shardId);
                    fault.accept(cluster, leader);
                    return cluster.waitUntil(
                            "another node leads",
                            2000,
                            () -> cluster.findLeader(shardId) != null && cluster.findLeader(shardId) != leader);
                })
                .sorted()
                .toArray();
        System.out.printf(
                "%s: p50=%d ms, p99=%d ms, max=%d ms%n",
                name, timesMs[SEED_COUNT / 2], timesMs[SEED_COUNT * 99 / 100], timesMs[SEED_COUNT - 1]);
        return timesMs[SEED_COUNT - 1];
    }
}
