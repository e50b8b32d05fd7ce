package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.replication.storage.MemoryStorage;
import dev.throng.replication.storage.ObservedStorage;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;

/** A machine: its disk, and the host that currently runs on it, if any. */
final class SimulatedNode {
    private static final int MAX_POLLS_PER_INSTANT = 1000;
    private static final long WAKE_DELAY_NS = 50_000;
    private static final long MAX_HOLD_NS = 3_000_000;

    final int nodeId;
    final MemoryStorage disk;
    final Map<Integer, CheckedStateMachine> machines = new TreeMap<>();
    private final SimulatedCluster cluster;
    private final Clock clock;
    private final List<Runnable> pausedDeliveries = new ArrayList<>();
    private final List<Runnable> heldDeliveries = new ArrayList<>();
    /** The failure domain of the next process. */
    String failureDomain;

    String zone = NodeDescriptor.NO_ZONE;

    /** Unlike a blocked link, it does not apply to another process with this identifier. */
    List<Integer> unreachableNodeIds = List.of();

    /** The shards that each start creates until the host reports them as stored. */
    List<ShardDefinition> initialDefinitions = List.of();

    NodeDescriptor descriptor;
    Directory directory;
    ShardHost host;
    private Component io;
    boolean paused;
    /** Whether only the world thread is stopped. */
    boolean worldStalled;

    /** Whether a message may wait briefly, so that it reaches the I/O thread while a state machine works. */
    boolean holdsMessages;

    boolean draining;
    private long pollTimeNs = Long.MAX_VALUE;
    private long worldDueNs;

    SimulatedNode(SimulatedCluster cluster, int nodeId) {
        this.cluster = cluster;
        this.nodeId = nodeId;
        failureDomain = cluster.getFailureDomain(nodeId);
        long clockOffsetNs = cluster.random.nextLong(-1L << 50, 1L << 50);
        clock = () -> cluster.nowNs + clockOffsetNs;
        disk = new MemoryStorage(clock, cluster.random.split());
    }

    boolean isRunning() {
        return host != null && !paused;
    }

    void startProcess() {
        descriptor = new NodeDescriptor(nodeId, cluster.random.nextLong(), failureDomain, zone, "", "", "", 1);
        directory = new Directory(new ClusterDefinition(1, List.of(descriptor)), clock);
        var environment = new NodeEnvironment(nodeId, clock, cluster.random.split(), (targetId, _, message) -> {
            if (!unreachableNodeIds.contains(targetId)) {
                cluster.sendMessage(nodeId, targetId, message);
            }
        });
        cluster.ledger.recordDomain(nodeId, failureDomain);
        Consumer<byte[]> observer = bytes -> cluster.ledger.recordDurable(nodeId, bytes);
        var storage = new ObservedStorage(disk, observer, observer);
        host = ShardHosts.createFactory(storage, cluster.limits, Duration.ofMillis(cluster.failureTimeoutMs))
                .start(environment, descriptor, directory, replica -> {
                    var machine = new CheckedStateMachine(
                            replica, cluster.ledger, cluster.snapshotChunkCount, this::runConcurrentIo);
                    CheckedStateMachine previous = machines.put(replica.getShardId(), machine);
                    assertThat(previous == null || previous.closed)
                            .as("previous replica is closed")
                            .isTrue();
                    return machine;
                });
        io = host.createIoComponent(
                () -> worldDueNs = Math.min(worldDueNs, clock.nanoTime() + WAKE_DELAY_NS), () -> {});
        if (!initialDefinitions.isEmpty()) {
            host.createInitialShards(initialDefinitions, _ -> List.of(), () -> initialDefinitions = List.of());
        }
        pollHost();
    }

    void killProcess() {
        disk.crashProcess();
        host = null;
        paused = false;
        worldStalled = false;
        draining = false;
        pollTimeNs = Long.MAX_VALUE;
        machines.clear();
        pausedDeliveries.clear();
        heldDeliveries.clear();
    }

    void cutPower() {
        disk.cutPower();
        killProcess();
    }

    void resumeProcess() {
        paused = false;
        worldStalled = false;
        releaseHeldMessages();
        // A resumed process may run its timers before it reads its sockets.
        if (cluster.random.nextBoolean()) {
            pollHost();
        }
        pausedDeliveries.forEach(Runnable::run);
        pausedDeliveries.clear();
        pollHost();
    }

    void receiveMessage(int senderNodeId, byte[] message) {
        Runnable delivery = () -> io.onMessage(senderNodeId, Service.REPLICATION, message);
        if (paused) {
            pausedDeliveries.add(delivery);
        } else if (host != null && holdsMessages && (!heldDeliveries.isEmpty() || cluster.random.nextInt(3) == 0)) {
            heldDeliveries.add(delivery);
            cluster.scheduleAt(cluster.nowNs + cluster.random.nextLong(MAX_HOLD_NS), () -> {
                releaseHeldMessages();
                pollThreads();
            });
        } else if (host != null) {
            delivery.run();
            // The I/O thread may also come to the message only during the world thread's next poll.
            if (cluster.random.nextInt(4) == 0) {
                worldDueNs = Long.MIN_VALUE;
            }
            pollThreads();
        }
    }

    void pollHost() {
        worldDueNs = Long.MIN_VALUE;
        pollThreads();
    }

    /** State machines call it, since the I/O thread runs while they do. */
    private void runConcurrentIo() {
        releaseHeldMessages();
        io.poll();
    }

    private void releaseHeldMessages() {
        heldDeliveries.forEach(Runnable::run);
        heldDeliveries.clear();
    }

    private void pollThreads() {
        if (!isRunning()) {
            return;
        }
        long delayNs = 0;
        for (int pollCount = 0; delayNs <= 0; pollCount++) {
            if (pollCount == MAX_POLLS_PER_INSTANT) {
                throw new AssertionError("nodeId=%d polls without end".formatted(nodeId));
            }
            if (!worldStalled && worldDueNs <= clock.nanoTime()) {
                worldDueNs = Long.MAX_VALUE;
                long polledDueNs = host.poll();
                worldDueNs = Math.min(worldDueNs, polledDueNs);
            }
            long ioDueNs = io.poll();
            long dueNs = Math.min(ioDueNs, worldStalled ? Long.MAX_VALUE : worldDueNs);
            delayNs = Math.max(dueNs, clock.nanoTime()) - clock.nanoTime();
        }
        long timeNs = cluster.nowNs + delayNs;
        if (timeNs != pollTimeNs) {
            pollTimeNs = timeNs;
            cluster.scheduleAt(timeNs, () -> {
                if (pollTimeNs == timeNs) {
                    pollThreads();
                }
            });
        }
    }

    long getCounter(String name) {
        return Objects.requireNonNull(host.getCounters().get(name), name);
    }
}
