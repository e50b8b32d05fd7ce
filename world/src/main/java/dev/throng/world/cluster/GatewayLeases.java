package dev.throng.world.cluster;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DirectoryUpdate;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.world.shard.NodeContext;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** Feeds this node's advertisements to the gateways that hold a lease on it, and detects the failure of gateways. */
final class GatewayLeases {
    /** 1.5 s. Counting checks instead of time keeps a stall of this node from expiring a lease. */
    private static final int TIMEOUT_CHECK_COUNT = 15;

    private static final int REMOVAL_INTERVAL_CHECK_COUNT = 100;

    private static final class Lease {
        final long leaseId;
        long batchNumber;

        Lease(long leaseId) {
            this.leaseId = leaseId;
        }
    }

    private final NodeContext context;
    private final Directory directory;
    private final Map<Integer, Lease> leasesByGatewayId = new TreeMap<>();
    /** Also has the gateways that advertise a lease on an earlier run of this node. */
    private final Map<Integer, Long> expiryChecksByGatewayId = new TreeMap<>();

    private final List<DirectoryUpdate> unsent = new ArrayList<>();
    private long sentNs;
    private long dueNs = Long.MAX_VALUE;
    private long checkCount;
    private boolean scanDue;

    GatewayLeases(NodeContext context) {
        this.context = context;
        this.directory = context.getDirectory();
        this.sentNs = context.nanoTime();
    }

    void renewLease(int gatewayId, long leaseId) {
        expiryChecksByGatewayId.put(gatewayId, checkCount + TIMEOUT_CHECK_COUNT);
        Lease lease = leasesByGatewayId.get(gatewayId);
        if (lease != null && lease.leaseId == leaseId) {
            context.sendToGateway(gatewayId, new WorldNotice.Advertised(leaseId, lease.batchNumber, List.of()));
        } else {
            leasesByGatewayId.put(gatewayId, new Lease(leaseId));
            context.sendToGateway(
                    gatewayId, new WorldNotice.Advertised(leaseId, 0, List.copyOf(directory.listAdvertisements())));
            context.getMetrics().increment("gatewayDirectorySyncs");
        }
    }

    /** Call it with each advertisement that the directory has accepted. */
    void onAccepted(Advertisement advertisement, DirectoryUpdate update, Dissemination dissemination) {
        if (!leasesByGatewayId.isEmpty()) {
            unsent.add(update);
            dueNs = Math.min(dueNs, sentNs + dissemination.intervalNs);
        }
        if (advertisement instanceof Advertisement.Gateway gateway && !gateway.suspected()) {
            scanDue |= areLeaseNodesSuspected(gateway);
            if (gateway.leaseNodeIds().contains(context.getNodeId())) {
                expiryChecksByGatewayId.putIfAbsent(gateway.getGatewayId(), checkCount + TIMEOUT_CHECK_COUNT);
            }
        }
        scanDue |= advertisement instanceof Advertisement.Suspicion;
    }

    /** Returns when to call again. */
    long sendDueBatch(long nowNs) {
        if (nowNs >= dueNs) {
            sentNs = nowNs;
            dueNs = Long.MAX_VALUE;
            leasesByGatewayId.forEach((gatewayId, lease) -> context.sendToGateway(
                    gatewayId, new WorldNotice.Advertised(lease.leaseId, ++lease.batchNumber, unsent)));
            unsent.clear();
        }
        return dueNs;
    }

    /** Returns the gateways whose lease here has expired, and those that no node monitors any more. Call it every 100 ms. */
    List<Advertisement.Gateway> checkGateways() {
        if (++checkCount % REMOVAL_INTERVAL_CHECK_COUNT == 0) {
            directory.removeExpiredGateways();
        }
        List<Advertisement.Gateway> failed = new ArrayList<>();
        expiryChecksByGatewayId.entrySet().removeIf(expiry -> {
            if (checkCount < expiry.getValue()) {
                return false;
            }
            leasesByGatewayId.remove(expiry.getKey());
            Advertisement.Gateway gateway = directory.findGateway(expiry.getKey());
            if (gateway != null && gateway.leaseNodeIds().contains(context.getNodeId())) {
                failed.add(gateway);
            }
            return true;
        });
        if (scanDue) {
            scanDue = false;
            directory.listGateways().stream()
                    .filter(this::areLeaseNodesSuspected)
                    .forEach(failed::add);
        }
        return failed;
    }

    private boolean areLeaseNodesSuspected(Advertisement.Gateway gateway) {
        return gateway.leaseNodeIds().stream().allMatch(directory::isSuspected);
    }
}
