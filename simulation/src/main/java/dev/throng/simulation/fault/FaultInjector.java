package dev.throng.simulation.fault;

import dev.throng.loadtest.history.FaultKind;
import dev.throng.loadtest.history.HistoryRecorder;
import dev.throng.loadtest.scenario.Fault;
import dev.throng.replication.storage.MemoryStorage;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.cluster.SimulatedProcess;
import dev.throng.simulation.network.PeerNetwork;
import dev.throng.simulation.network.PeerNetwork.Obstruction;
import dev.throng.simulation.runtime.EventLoop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Starts and ends faults, and records them in the history. */
public final class FaultInjector {
    private static final long DISK_COPY_PERIOD_NS = TimeUnit.SECONDS.toNanos(4);
    private static final int DISK_COPY_COUNT = 3;
    private static final long MAX_RESTART_SPREAD_NS = TimeUnit.MILLISECONDS.toNanos(500);
    private static final long MAX_LINK_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(300);
    private static final long MAX_DISK_LATENCY_NS = TimeUnit.MILLISECONDS.toNanos(400);
    private static final long DRAIN_POLL_PERIOD_NS = TimeUnit.MILLISECONDS.toNanos(100);
    private static final long DRAIN_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(20);
    private static final double MAX_DRIFT_PPM = 1_000;
    private static final long MAX_CLOCK_OFFSET_NS = TimeUnit.HOURS.toNanos(1);

    private final SimulatedCluster cluster;
    private final EventLoop loop;
    private final HistoryRecorder recorder;
    private final RandomGenerator random;
    private final Map<Integer, ArrayDeque<MemoryStorage>> diskCopies = new HashMap<>();
    private final List<String> faultLog = new ArrayList<>();
    private final Map<String, Long> faultCounts = new TreeMap<>();
    private final Set<Integer> pausedNodeIds = new HashSet<>();
    /** Each extends an active partition to a node that is added during it, which would otherwise relay around it. */
    private final List<Consumer<SimulatedNode>> partitionExtenders = new ArrayList<>();

    private final long startNs;
    private int activeCount;

    public FaultInjector(SimulatedCluster cluster, HistoryRecorder recorder, RandomGenerator random) {
        this.cluster = cluster;
        this.recorder = recorder;
        this.random = random;
        loop = cluster.getLoop();
        startNs = loop.nanoTime();
        copyDisks();
        loop.schedulePeriodically(DISK_COPY_PERIOD_NS, this::copyDisks);
    }

    /** Returns one line for each injected fault. */
    public List<String> getFaultLog() {
        return List.copyOf(faultLog);
    }

    public Map<String, Long> getFaultCounts() {
        return Collections.unmodifiableMap(faultCounts);
    }

    /** Returns whether a {@code PAUSE} fault has stopped the server, which then answers no status request. */
    public boolean isPaused(int serverId) {
        return pausedNodeIds.contains(serverId);
    }

    public boolean isIdle() {
        return activeCount == 0;
    }

    void countFault(String name) {
        faultCounts.merge(name, 1L, Long::sum);
    }

    void countZoneFault(FaultType type) {
        countFault("zone." + Fault.formatName(type));
    }

    /** Injects a fault now. {@code onEnded} runs once its nodes have restarted, resumed or healed. */
    void injectFault(FaultType type, List<SimulatedNode> nodes, long durationNs, String trigger, Runnable onEnded) {
        List<Integer> nodeIds = nodes.stream().map(SimulatedNode::getNodeId).toList();
        faultLog.add("%.3f s: %s nodeIds=%s durationMs=%d trigger=%s"
                .formatted((loop.nanoTime() - startNs) / 1e9, type, nodeIds, durationNs / 1_000_000, trigger));
        countFault(Fault.formatName(type));
        FaultKind kind = type.getRecordedKind();
        int faultId = kind == null ? 0 : recorder.recordFaultStart(kind, nodeIds);
        activeCount++;
        Runnable finish = () -> {
            if (kind != null) {
                recorder.recordFaultEnd(faultId);
            }
            activeCount--;
            onEnded.run();
        };
        if (type == FaultType.RESTART) {
            restartInSequence(nodes, durationNs, finish);
            return;
        }
        long spreadNs = nodes.size() > 1 && type == FaultType.POWER_CUT ? MAX_RESTART_SPREAD_NS : 0;
        for (SimulatedNode node : nodes) {
            loop.scheduleAfter(durationNs + random.nextLong(spreadNs + 1), startFault(type, node, nodes));
        }
        loop.scheduleAfter(durationNs + spreadNs, finish);
    }

    /** Starts the fault on one of {@code allNodes}, and returns the action that ends it there. */
    private Runnable startFault(FaultType type, SimulatedNode node, List<SimulatedNode> allNodes) {
        List<SimulatedNode> peers = new ArrayList<>(cluster.getServers());
        peers.removeAll(allNodes);
        return switch (type) {
            case KILL, WIPE, ROLLBACK, CORRUPTION -> {
                node.stop(false);
                damageDisk(type, node);
                yield node::start;
            }
            case POWER_CUT -> {
                Runnable reconnect = node.getClientPort().obstruct();
                node.stop(true);
                yield combine(List.of(node::start, reconnect));
            }
            case PAUSE -> {
                pausedNodeIds.add(node.getNodeId());
                yield combine(List.of(
                        changeProcess(node, SimulatedProcess::pause, process -> process.resume(random)),
                        () -> pausedNodeIds.remove(node.getNodeId())));
            }
            case PARTITION -> partitionNode(node, peers, true, true);
            case PARTITION_ONE_WAY -> {
                boolean outbound = random.nextBoolean();
                yield partitionNode(node, peers, outbound, !outbound);
            }
            case PARTIAL_PARTITION -> {
                peers.removeIf(_ -> random.nextBoolean());
                boolean outbound = random.nextInt(3) > 0;
                yield obstructLinks(node, peers, outbound, !outbound || random.nextBoolean());
            }
            case ISOLATION ->
                combine(List.of(
                        partitionNode(node, peers, true, true),
                        node.getClientPort().obstruct()));
            case CONNECTION_RESET -> {
                node.getClientPort().resetConnections();
                yield loseMessages(node, peers);
            }
            case RANDOM_DELAY -> delayLinks(node, peers);
            case CUT_LINK -> obstructLinks(node, listOtherNodes(allNodes, node), true, false);
            case SLOW_CPU ->
                node.findProcess()
                        .<Runnable>map(process -> new PeriodicPause(loop, process, random)::cancel)
                        .orElse(() -> {});
            case SLOW_NETWORK -> delaySends(node);
            case SLOW_DISK -> {
                node.setDiskLatency(random.nextLong(MAX_DISK_LATENCY_NS));
                yield () -> node.setDiskLatency(cluster.getProfile().maxDiskLatencyNs());
            }
            case CLOCK_SKEW -> {
                // As on a real node, a positive offset steps the monotonic clock, and a negative one does not.
                node.getClock().stepForward(Math.max(0, random.nextLong(-MAX_CLOCK_OFFSET_NS, MAX_CLOCK_OFFSET_NS)));
                node.getClock().setDriftPpm(random.nextDouble(-MAX_DRIFT_PPM, MAX_DRIFT_PPM));
                yield () -> node.getClock().setDriftPpm(0);
            }
            case DRAIN ->
                changeProcess(node, process -> process.setDraining(true), process -> process.setDraining(false));
            case ADD_NODE -> {
                partitionExtenders.forEach(extender -> extender.accept(node));
                yield node::start;
            }
            case RESTART -> node::start;
        };
    }

    private void damageDisk(FaultType type, SimulatedNode node) {
        MemoryStorage storage = node.getStorage();
        List<MemoryStorage> copies = List.copyOf(diskCopies.getOrDefault(node.getNodeId(), new ArrayDeque<>()));
        if (type == FaultType.WIPE || (type == FaultType.ROLLBACK && copies.isEmpty())) {
            storage.wipe();
        } else if (type == FaultType.ROLLBACK) {
            storage.restoreFrom(copies.get(random.nextInt(copies.size())));
        } else if (type == FaultType.CORRUPTION && random.nextBoolean()) {
            storage.corruptSegment();
        } else if (type == FaultType.CORRUPTION) {
            storage.corruptCheckpoint();
        }
    }

    private static Runnable changeProcess(
            SimulatedNode node, Consumer<SimulatedProcess> start, Consumer<SimulatedProcess> end) {
        Optional<SimulatedProcess> process = node.findProcess();
        process.ifPresent(start);
        return () -> process.ifPresent(end);
    }

    private Runnable partitionNode(SimulatedNode node, List<SimulatedNode> peers, boolean outbound, boolean inbound) {
        List<Runnable> heals = new ArrayList<>(List.of(obstructLinks(node, peers, outbound, inbound)));
        Consumer<SimulatedNode> extender = added -> heals.add(obstructLinks(node, List.of(added), outbound, inbound));
        partitionExtenders.add(extender);
        heals.add(() -> partitionExtenders.remove(extender));
        return combine(heals);
    }

    private Runnable obstructLinks(SimulatedNode node, List<SimulatedNode> peers, boolean outbound, boolean inbound) {
        Obstruction obstruction = random.nextBoolean() ? Obstruction.HOLD : Obstruction.DROP;
        List<Runnable> heals = new ArrayList<>();
        for (SimulatedNode peer : peers) {
            if (outbound) {
                heals.add(cluster.getPeerNetwork().obstructLink(node.getNodeId(), peer.getNodeId(), obstruction));
            }
            if (inbound) {
                heals.add(cluster.getPeerNetwork().obstructLink(peer.getNodeId(), node.getNodeId(), obstruction));
            }
        }
        return combine(heals);
    }

    private Runnable delayLinks(SimulatedNode node, List<SimulatedNode> peers) {
        PeerNetwork network = cluster.getPeerNetwork();
        long maxDelayNs = 1 + random.nextLong(MAX_LINK_DELAY_NS);
        List<Runnable> heals = new ArrayList<>();
        for (SimulatedNode peer : peers) {
            heals.add(network.delayLink(node.getNodeId(), peer.getNodeId(), random.nextLong(maxDelayNs)));
            heals.add(network.delayLink(peer.getNodeId(), node.getNodeId(), random.nextLong(maxDelayNs)));
        }
        return combine(heals);
    }

    private Runnable delaySends(SimulatedNode node) {
        long delayNs = TimeUnit.MILLISECONDS.toNanos(Fault.SLOW_NETWORK_DELAY_MS);
        List<Runnable> heals = new ArrayList<>(List.of(node.getClientPort().delaySends(delayNs)));
        for (SimulatedNode peer : listOtherNodes(cluster.getServers(), node)) {
            heals.add(cluster.getPeerNetwork().delayLink(node.getNodeId(), peer.getNodeId(), delayNs));
        }
        return combine(heals);
    }

    private static List<SimulatedNode> listOtherNodes(List<SimulatedNode> nodes, SimulatedNode excluded) {
        return nodes.stream()
                .filter(node -> node.getNodeId() != excluded.getNodeId())
                .toList();
    }

    private Runnable loseMessages(SimulatedNode node, List<SimulatedNode> peers) {
        List<Runnable> heals = new ArrayList<>();
        for (SimulatedNode peer : peers) {
            heals.add(cluster.getPeerNetwork().obstructLink(node.getNodeId(), peer.getNodeId(), Obstruction.LOSS));
            heals.add(cluster.getPeerNetwork().obstructLink(peer.getNodeId(), node.getNodeId(), Obstruction.LOSS));
        }
        return combine(heals);
    }

    private void restartInSequence(List<SimulatedNode> nodes, long downtimeNs, Runnable onEnded) {
        if (nodes.isEmpty()) {
            onEnded.run();
            return;
        }
        SimulatedNode node = nodes.getFirst();
        node.findProcess().ifPresent(process -> process.setDraining(true));
        waitUntil(() -> node.findProcess().map(SimulatedProcess::isDrained).orElse(true), () -> {
            node.stop(false);
            loop.scheduleAfter(downtimeNs, () -> {
                node.start();
                waitUntil(
                        cluster::isReady, () -> restartInSequence(nodes.subList(1, nodes.size()), downtimeNs, onEnded));
            });
        });
    }

    private void waitUntil(Supplier<Boolean> condition, Runnable action) {
        waitUntil(condition, loop.nanoTime() + DRAIN_TIMEOUT_NS, action);
    }

    private void waitUntil(Supplier<Boolean> condition, long deadlineNs, Runnable action) {
        if (condition.get() || loop.nanoTime() >= deadlineNs) {
            action.run();
        } else {
            loop.scheduleAfter(DRAIN_POLL_PERIOD_NS, () -> waitUntil(condition, deadlineNs, action));
        }
    }

    private void copyDisks() {
        for (SimulatedNode node : cluster.getNodes()) {
            ArrayDeque<MemoryStorage> copies = diskCopies.computeIfAbsent(node.getNodeId(), _ -> new ArrayDeque<>());
            copies.addLast(node.getStorage().copy());
            if (copies.size() > DISK_COPY_COUNT) {
                copies.removeFirst();
            }
        }
    }

    private static Runnable combine(List<Runnable> actions) {
        return () -> actions.forEach(Runnable::run);
    }
}
