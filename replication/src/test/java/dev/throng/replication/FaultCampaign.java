package dev.throng.replication;

import dev.throng.replication.storage.MemoryStorage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * One seed of random faults, followed by healing and a check of progress.
 *
 * <p>Even seeds roll disks back, and keep to two failed nodes besides power cuts of the whole cluster. Odd seeds fail
 * any number of nodes and links, but roll nothing back. A node that lost data is failed until every shard is healthy.
 */
final class FaultCampaign {
    private static final int MAX_FAILURE_COUNT = 2;
    private static final int FAULT_PHASE_MS = 40_000;
    private static final long MS = SimulatedCluster.MS;

    final SimulatedCluster cluster;
    final Map<String, Long> counters = new TreeMap<>();
    private final SplittableRandom random;
    private final boolean bounded;
    private final Set<Integer> faultyNodeIds = new TreeSet<>();
    /** The nodes that lost data, with the time from which health implies their repair. */
    private final Map<Integer, Long> damagedNodes = new TreeMap<>();

    private final Map<Integer, MemoryStorage> diskCopies = new HashMap<>();
    /** Damaged nodes that stay failed while one of their links is blocked. */
    private final List<Integer> partitionedNodeIds = new ArrayList<>();

    /** Whether nodes also restart in other failure domains, and lose their newest segment instead of their whole disk. */
    boolean relocating;

    private int activeFaultCount;

    FaultCampaign(long seed) {
        random = new SplittableRandom(seed).split();
        bounded = seed % 2 == 0;
        var limits =
                new ReplicationLimits(4096 << random.nextInt(7), 512 << random.nextInt(8), 512 << random.nextInt(6));
        cluster = new SimulatedCluster(seed, random.nextInt(5, 10), 9, limits);
        cluster.maxEntriesInFlight = random.nextInt(1, 20);
        cluster.snapshotChunkCount = random.nextInt(1, 12);
        cluster.maxDelayNs = MS << random.nextInt(5);
    }

    void runCampaign() {
        for (int index = 0; index < 3; index++) {
            cluster.createShard(chooseNode().nodeId, index > 0);
        }
        int meanGapMs = 50 << random.nextInt(5);
        while (cluster.nowNs < FAULT_PHASE_MS * MS) {
            cluster.runFor(random.nextInt(2 * meanGapMs));
            if (cluster.shardIds.stream().allMatch(cluster::isHealthy)) {
                damagedNodes
                        .entrySet()
                        .removeIf(entry -> entry.getValue() < cluster.nowNs
                                && !partitionedNodeIds.contains(entry.getKey())
                                && isCounted(cluster.getNode(entry.getKey())));
            }
            injectFault();
        }
        cluster.waitUntil("all faults ended", 60_000, () -> activeFaultCount == 0);
        if (relocating) {
            restoreDomains();
        }
        cluster.shardIds.forEach(shardId -> cluster.waitForProgress(shardId, 10_000));
        cluster.waitUntil("removed replicas are deleted", 10_000, () -> {
            cluster.runFor(50);
            return cluster.sumCounter("raftReplicas") == 5L * cluster.shardIds.size();
        });
        cluster.nodes.forEach(this::collectCounters);
    }

    /** Restarts each relocated node in its first domain, so that five domains exist. */
    private void restoreDomains() {
        for (SimulatedNode node : cluster.nodes) {
            if (!node.failureDomain.equals(cluster.getFailureDomain(node.nodeId))) {
                stopNode(node);
                node.failureDomain = cluster.getFailureDomain(node.nodeId);
                node.startProcess();
            }
        }
    }

    private Runnable createDataLoss(SimulatedNode node) {
        return relocating ? node.disk::removeNewestSegment : node.disk::wipe;
    }

    private void injectFault() {
        SimulatedNode node = random.nextBoolean() ? cluster.findLeader(chooseShard()) : null;
        SimulatedNode target = node == null ? chooseNode() : node;
        switch (random.nextInt(19)) {
            case 0, 1 -> restartNode(target, null);
            case 2 ->
                restartNode(target, random.nextBoolean() ? createDataLoss(target) : target.disk::corruptCheckpoint);
            case 3, 4 -> {
                MemoryStorage copy = diskCopies.get(target.nodeId);
                if (bounded && copy != null) {
                    restartNode(
                            target,
                            random.nextInt(4) == 0 ? target.disk::corruptSegment : () -> target.disk.restoreFrom(copy));
                }
            }
            case 5 ->
                cluster.nodes.stream()
                        .filter(_ -> random.nextBoolean())
                        .forEach(other -> diskCopies.put(other.nodeId, other.disk.copy()));
            case 6 ->
                failNode(
                        target,
                        random.nextBoolean() ? () -> target.paused = true : () -> target.worldStalled = true,
                        target::resumeProcess);
            case 7, 8 -> partitionNode(target);
            case 9 ->
                failNode(
                        target,
                        () -> target.disk.setLatency(MS, 300 * MS),
                        () -> target.disk.setLatency(MS / 5, 2 * MS));
            case 10 ->
                startFault(
                        drawDurationMs() % 3000,
                        () -> cluster.lossProbability = random.nextDouble(0.3),
                        () -> cluster.lossProbability = 0);
            case 11, 12 -> {
                int shardId = chooseShard();
                if (cluster.findLeader(shardId) != null) {
                    cluster.getLeaderMachine(shardId).replica.setPreferredLeader(chooseNode().nodeId);
                }
            }
            case 13 -> startFault(drawDurationMs(), () -> target.draining = true, () -> target.draining = false);
            case 14 -> {
                int shardId = chooseShard();
                if (!cluster.busyShardIds.remove(shardId)) {
                    cluster.busyShardIds.add(shardId);
                }
            }
            case 15 -> {
                long delayNs = MS << random.nextInt(9);
                startFault(
                        drawDurationMs() % 3000,
                        () -> cluster.maxDelayNs += delayNs,
                        () -> cluster.maxDelayNs -= delayNs);
            }
            case 16, 17 -> failHoldersOfMinimalCommit(chooseShard());
            default -> {
                if (random.nextInt(3) == 0) {
                    cutAllPower();
                }
            }
        }
    }

    /** Aims at the restart rule: commits on only three voters, then fails the leader and damages another of them. */
    private void failHoldersOfMinimalCommit(int shardId) {
        if (!faultyNodeIds.isEmpty() || !damagedNodes.isEmpty() || !cluster.isHealthy(shardId)) {
            return;
        }
        SimulatedNode leader = cluster.findLeader(shardId);
        List<Integer> followerIds =
                new ArrayList<>(cluster.getLeaderMachine(shardId).replica.getMemberNodeIds());
        followerIds.remove(Integer.valueOf(leader.nodeId));
        Collections.shuffle(followerIds, random);
        List<Integer> laggingIds = followerIds.subList(0, 2);
        SimulatedNode holder = cluster.getNode(followerIds.getLast());
        MemoryStorage oldDisk = holder.disk.copy();
        laggingIds.forEach(nodeId -> cluster.setLinkBlocked(leader.nodeId, nodeId, true));
        cluster.runFor(random.nextInt(50, 200));
        laggingIds.forEach(nodeId -> cluster.setLinkBlocked(leader.nodeId, nodeId, false));

        failNode(
                leader,
                () -> cluster.setIsolated(leader.nodeId, true),
                () -> cluster.setIsolated(leader.nodeId, false));
        if (bounded) {
            restartNode(holder, () -> holder.disk.restoreFrom(oldDisk));
        } else {
            SimulatedNode otherHolder = cluster.getNode(followerIds.get(2));
            restartNode(holder, createDataLoss(holder));
            restartNode(otherHolder, random.nextBoolean() ? createDataLoss(otherHolder) : null);
        }
        if (random.nextBoolean()) {
            cutAllPower();
        }
        // The damaged node may also fail to reach the one healthy holder.
        int healthyHolderId = followerIds.get(2);
        if (bounded && random.nextBoolean()) {
            long durationMs = drawDurationMs();
            partitionedNodeIds.add(holder.nodeId);
            startFault(durationMs, () -> cluster.setLinkBlocked(holder.nodeId, healthyHolderId, true), () -> {
                partitionedNodeIds.remove(Integer.valueOf(holder.nodeId));
                cluster.setLinkBlocked(holder.nodeId, healthyHolderId, false);
            });
        }
    }

    /** Restarts the node, after {@code damage} to its disk unless that is null. */
    private void restartNode(SimulatedNode node, Runnable damage) {
        if (damage != null && damagedNodes.size() >= MAX_FAILURE_COUNT) {
            return;
        }
        Runnable stop = () -> {
            stopNode(node);
            if (damage != null) {
                damage.run();
                damagedNodes.put(node.nodeId, Long.MAX_VALUE);
            }
        };
        failNode(node, stop, () -> {
            if (relocating && random.nextBoolean()) {
                node.failureDomain = cluster.getFailureDomain(chooseNode().nodeId);
            }
            node.startProcess();
            damagedNodes.computeIfPresent(node.nodeId, (_, _) -> cluster.nowNs + 500 * MS);
        });
    }

    private void stopNode(SimulatedNode node) {
        collectCounters(node);
        if (random.nextBoolean()) {
            node.cutPower();
        } else {
            node.killProcess();
        }
    }

    /** Blocks a random subset of the node's links in each direction. */
    private void partitionNode(SimulatedNode node) {
        double[] probabilities = {0, 0.5, 1, 1};
        double inbound = probabilities[random.nextInt(probabilities.length)];
        double outbound = probabilities[random.nextInt(probabilities.length)];
        List<int[]> links = new ArrayList<>();
        for (SimulatedNode other : cluster.nodes) {
            if (other != node && random.nextDouble() < inbound) {
                links.add(new int[] {other.nodeId, node.nodeId});
            }
            if (other != node && random.nextDouble() < outbound) {
                links.add(new int[] {node.nodeId, other.nodeId});
            }
        }
        failNode(
                node,
                () -> links.forEach(link -> cluster.setLinkBlocked(link[0], link[1], true)),
                () -> links.forEach(link -> cluster.setLinkBlocked(link[0], link[1], false)));
    }

    /** Restarts every node that has no other fault, within the grace period of the restart rule. */
    private void cutAllPower() {
        for (SimulatedNode node : cluster.nodes) {
            if (node.isRunning() && faultyNodeIds.add(node.nodeId)) {
                startFault(random.nextInt(1500), () -> stopNode(node), () -> {
                    faultyNodeIds.remove(node.nodeId);
                    node.startProcess();
                });
            }
        }
    }

    private void failNode(SimulatedNode node, Runnable start, Runnable end) {
        Set<Integer> failedNodeIds = new TreeSet<>(faultyNodeIds);
        failedNodeIds.addAll(damagedNodes.keySet());
        failedNodeIds.add(node.nodeId);
        if ((!bounded || failedNodeIds.size() <= MAX_FAILURE_COUNT) && faultyNodeIds.add(node.nodeId)) {
            startFault(drawDurationMs(), start, () -> {
                faultyNodeIds.remove(node.nodeId);
                end.run();
            });
        }
    }

    private void startFault(long durationMs, Runnable start, Runnable end) {
        activeFaultCount++;
        start.run();
        cluster.scheduleAt(cluster.nowNs + durationMs * MS, () -> {
            activeFaultCount--;
            end.run();
        });
    }

    private long drawDurationMs() {
        return random.nextInt(30) == 0 ? random.nextInt(20_000, 30_000) : random.nextInt(4 << random.nextInt(12));
    }

    private static boolean isCounted(SimulatedNode node) {
        return node.isRunning() && node.getCounter("raftUncountedReplicas") == 0;
    }

    private void collectCounters(SimulatedNode node) {
        node.host.getCounters().forEach((name, count) -> counters.merge(name, count, Long::sum));
    }

    private SimulatedNode chooseNode() {
        return cluster.nodes.get(random.nextInt(cluster.nodes.size()));
    }

    private int chooseShard() {
        return cluster.shardIds.get(random.nextInt(cluster.shardIds.size()));
    }
}
