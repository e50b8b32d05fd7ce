package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.LEASE_RENEWAL_INTERVAL_NS;
import static dev.throng.gateway.GatewayTiming.URGENT_RENEWAL_INTERVAL_NS;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.DirectoryUpdate;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.WorldNotice;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.agrona.collections.Int2IntCounterMap;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A gateway's leases on nodes, each of which sends it every advertisement. A dedicated gateway holds three in different failure
 * domains, so two failures delay no news. An embedded gateway holds one, on its own node.
 */
final class DirectoryFeed {
    private static final int DEDICATED_LEASE_COUNT = 3;
    /** Counting renewals instead of time keeps a stall of this gateway from ending a lease. */
    private static final int MAX_UNANSWERED_COUNT = 4;
    /** Bounds the rate at which a lossy link makes a node send its whole directory. */
    private static final int MIN_RENEWALS_BETWEEN_SYNCS = 3;

    private static final int DISCONNECTED_RENEWAL_COUNT = 12;

    /** A node with more leases is relieved of them where another has fewer. A gateway starts with leases on the founders. */
    private static final int TARGET_LEASES_PER_NODE = 2;

    /** The mean number of renewals between two moves of a lease. It is random, so that gateways do not move in step. */
    private static final int RENEWALS_PER_MOVE = 8;

    private static final class Lease {
        final long leaseId;
        /** Every batch up to this number has arrived. */
        long batchNumber = -1;

        /** The shards of which the node has sent an advertisement, or null before it has sent its whole directory. */
        @Nullable
        IntHashSet shardIds;

        boolean gapDetected;
        int renewalCount;
        int unansweredCount;

        Lease(long leaseId) {
            this.leaseId = leaseId;
        }

        void recordShards(List<DirectoryUpdate> updates, boolean wholeDirectory) {
            if (wholeDirectory) {
                shardIds = new IntHashSet();
            }
            for (DirectoryUpdate update : updates) {
                if (shardIds != null && update instanceof Advertisement.Shard shard) {
                    shardIds.add(shard.shardId());
                }
            }
        }
    }

    private final NodeEnvironment environment;
    private final Directory directory;
    private final GatewayAdvertiser advertiser;
    private final boolean embedded;
    private final UnconfirmedRuns unconfirmedRuns;
    private final Map<Integer, Lease> leasesByNodeId = new TreeMap<>();
    private final Map<Integer, Long> failureTimesNs = new HashMap<>();
    private long lastRenewalNs;
    private int unansweredCount = DISCONNECTED_RENEWAL_COUNT;
    private long connectedSinceNs;

    DirectoryFeed(NodeEnvironment environment, Directory directory, GatewayAdvertiser advertiser, boolean embedded) {
        this.environment = environment;
        this.directory = directory;
        this.advertiser = advertiser;
        this.embedded = embedded;
        unconfirmedRuns = new UnconfirmedRuns(directory, environment.nodeId());
        lastRenewalNs = environment.clock().nanoTime() - LEASE_RENEWAL_INTERVAL_NS;
    }

    OptionalLong findConnectedSinceNs() {
        return unansweredCount < DISCONNECTED_RENEWAL_COUNT ? OptionalLong.of(connectedSinceNs) : OptionalLong.empty();
    }

    /** Returns whether the leased nodes know nothing of the shard. After a restart of all nodes, that lasts until it has a leader again. */
    boolean isShardForgotten(int shardId) {
        List<IntHashSet> knownIdSets = leasesByNodeId.values().stream()
                .flatMap(lease -> Stream.ofNullable(lease.shardIds))
                .toList();
        return !knownIdSets.isEmpty() && knownIdSets.stream().noneMatch(shardIds -> shardIds.contains(shardId));
    }

    void onBatch(int nodeId, WorldNotice.Advertised batch, boolean decoded) {
        if (findConnectedSinceNs().isEmpty()) {
            connectedSinceNs = environment.clock().nanoTime();
        }
        unansweredCount = 0;
        boolean wholeDirectory = batch.batchNumber() == 0 && !batch.updates().isEmpty();
        unconfirmedRuns.onUpdates(batch.updates(), wholeDirectory);
        Lease lease = leasesByNodeId.get(nodeId);
        if (lease != null && lease.leaseId == batch.leaseId()) {
            lease.unansweredCount = 0;
            lease.recordShards(batch.updates(), wholeDirectory);
            lease.gapDetected = batch.updates().isEmpty()
                    ? lease.gapDetected || batch.batchNumber() != lease.batchNumber
                    : batch.batchNumber() != 0 && (lease.gapDetected || batch.batchNumber() != lease.batchNumber + 1);
            lease.gapDetected |= !decoded;
            lease.batchNumber = batch.batchNumber();
        }
    }

    /** Renews the leases if that is due, and returns when to call again. */
    long poll(long nowNs) {
        if (nowNs >= getRenewalDueNs()) {
            lastRenewalNs = nowNs;
            unansweredCount = Math.min(unansweredCount + 1, DISCONNECTED_RENEWAL_COUNT);
            replaceLeases(nowNs);
            Advertisement.Gateway advertisement = advertiser.refreshAdvertisement(List.copyOf(leasesByNodeId.keySet()));
            List<Advertisement> reports = unconfirmedRuns.listDueReports();
            leasesByNodeId.forEach((nodeId, lease) -> {
                if (!reports.isEmpty()) {
                    new DirectoryRequest.ReportRuns(reports).sendToNode(environment.transport(), nodeId);
                }
                lease.renewalCount++;
                lease.unansweredCount++;
                new DirectoryRequest.RenewLease(lease.leaseId, advertisement)
                        .sendToNode(environment.transport(), nodeId);
            });
        }
        return getRenewalDueNs();
    }

    private long getRenewalDueNs() {
        return lastRenewalNs + (advertiser.isUrgent() ? URGENT_RENEWAL_INTERVAL_NS : LEASE_RENEWAL_INTERVAL_NS);
    }

    private void replaceLeases(long nowNs) {
        for (int nodeId : List.copyOf(leasesByNodeId.keySet())) {
            Lease lease = Objects.requireNonNull(leasesByNodeId.get(nodeId));
            if (lease.unansweredCount >= MAX_UNANSWERED_COUNT) {
                leasesByNodeId.remove(nodeId);
                failureTimesNs.put(nodeId, nowNs);
            } else if (lease.gapDetected && lease.renewalCount >= MIN_RENEWALS_BETWEEN_SYNCS) {
                startLease(nodeId);
            }
        }
        if (embedded) {
            if (leasesByNodeId.isEmpty()) {
                startLease(environment.nodeId());
            }
        } else {
            for (int count = leasesByNodeId.size(); count < DEDICATED_LEASE_COUNT; count++) {
                selectNode().ifPresent(node -> startLease(node.nodeId()));
            }
            rebalanceLeases();
        }
    }

    /** Moves one lease from the node with the most, while all three are healthy. */
    private void rebalanceLeases() {
        Int2IntCounterMap counts = countLeases();
        int sourceId = leasesByNodeId.keySet().stream()
                .max(Comparator.comparingInt(counts::get))
                .orElse(0);
        if (counts.get(sourceId) <= TARGET_LEASES_PER_NODE
                || leasesByNodeId.values().stream()
                        .anyMatch(lease -> lease.unansweredCount > 0 || lease.batchNumber < 0)
                || environment.random().nextInt(RENEWALS_PER_MOVE) != 0) {
            return;
        }
        Lease lease = leasesByNodeId.remove(sourceId);
        selectNode()
                .map(NodeDescriptor::nodeId)
                .filter(nodeId -> counts.get(nodeId) + 1 < counts.get(sourceId))
                .ifPresentOrElse(this::startLease, () -> leasesByNodeId.put(sourceId, lease));
    }

    private Int2IntCounterMap countLeases() {
        var counts = new Int2IntCounterMap(0);
        directory
                .listAvailableGateways()
                .forEach(gateway -> gateway.leaseNodeIds().forEach(counts::incrementAndGet));
        return counts;
    }

    private void startLease(int nodeId) {
        leasesByNodeId.put(nodeId, new Lease(environment.random().nextLong()));
    }

    /** A disconnected gateway's directory may be stale, so it tries all nodes in turn. */
    private Optional<NodeDescriptor> selectNode() {
        List<NodeDescriptor> nodes = directory.listNodes().stream()
                .map(Advertisement.Node::descriptor)
                .toList();
        List<NodeDescriptor> leased = nodes.stream()
                .filter(node -> leasesByNodeId.containsKey(node.nodeId()))
                .toList();
        Set<String> usedDomains =
                leased.stream().map(NodeDescriptor::failureDomain).collect(Collectors.toSet());
        Set<String> usedZones = leased.stream().map(NodeDescriptor::zone).collect(Collectors.toSet());
        boolean connected = findConnectedSinceNs().isPresent();
        Int2IntCounterMap counts = countLeases();
        return nodes.stream()
                .filter(node -> !leasesByNodeId.containsKey(node.nodeId()) && node.nodeId() != environment.nodeId())
                .min(Comparator.comparing((NodeDescriptor node) -> connected && directory.isSuspected(node.nodeId()))
                        .thenComparing(node -> usedDomains.contains(node.failureDomain()))
                        .thenComparingLong(node -> failureTimesNs.getOrDefault(node.nodeId(), Long.MIN_VALUE))
                        .thenComparing(node -> usedZones.contains(node.zone()))
                        .thenComparingInt(node -> counts.get(node.nodeId()))
                        .thenComparingLong(node -> -RendezvousHash.computeWeight(environment.nodeId(), node.nodeId())));
    }
}
