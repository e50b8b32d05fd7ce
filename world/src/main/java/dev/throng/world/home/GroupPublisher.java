package dev.throng.world.home;

import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.GroupUpdate;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.world.shard.NodeContext;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2LongHashMap;

/**
 * The leader's side of the gateways' subscriptions to group streams. A gateway holds one lease for all its groups, and the batches of a
 * lease are numbered, so a group causes work only when it changes. It also introduces a group's gateways to each other, for their voice.
 */
final class GroupPublisher {
    private static final long LEASE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(10);
    /** With the largest updates, a batch has about 4 MiB. */
    private static final int MAX_BATCH_UPDATE_COUNT = 256;

    private static final long NOT_SUBSCRIBED = -1;

    private static final class Lease {
        final int gatewayNodeId;
        final long leaseId;
        /** By subscribed group, the head's sequence in its latest update. */
        final Long2LongHashMap sequencesByGroupId = new Long2LongHashMap(NOT_SUBSCRIBED);

        final List<GroupUpdate> unsentUpdates = new ArrayList<>();
        final Set<Long> groupIdsWithUnsentGateways = new LinkedHashSet<>();
        long batchCount;
        long renewedNs;

        Lease(int gatewayNodeId, long leaseId) {
            this.gatewayNodeId = gatewayNodeId;
            this.leaseId = leaseId;
        }
    }

    private final NodeContext context;
    private final HomeState state;
    private final Map<Integer, Lease> leasesByGatewayId = new TreeMap<>();
    private final Map<Long, List<Lease>> leasesByGroupId = new HashMap<>();
    /** The subscribed groups that the current entry has changed. */
    private final Set<Long> changedGroupIds = new LinkedHashSet<>();
    /** The leases that have something to send. */
    private final Set<Lease> updatedLeases = new LinkedHashSet<>();

    GroupPublisher(NodeContext context, HomeState state) {
        this.context = context;
        this.state = state;
        state.getStreams().setChangeListener(groupId -> {
            if (leasesByGroupId.containsKey(groupId)) {
                changedGroupIds.add(groupId);
            }
        });
    }

    /** Answers with a batch, even an empty one, whose number shows whether earlier ones were lost. */
    void onRequest(int gatewayNodeId, GatewayRequest.SubscribeGroups request) {
        Lease lease = leasesByGatewayId.get(gatewayNodeId);
        if (lease == null || lease.leaseId != request.leaseId()) {
            if (lease != null) {
                removeSubscriptions(lease);
            }
            lease = new Lease(gatewayNodeId, request.leaseId());
            leasesByGatewayId.put(gatewayNodeId, lease);
        }
        lease.renewedNs = context.nanoTime();
        updatedLeases.add(lease);
        for (long groupId : request.unsubscribedGroupIds()) {
            if (lease.sequencesByGroupId.remove(groupId) != NOT_SUBSCRIBED) {
                removeSubscriber(groupId, lease);
            }
        }
        for (GatewayRequest.GroupRead read : request.reads()) {
            if (state.ownsId(read.groupId())) {
                if (!lease.sequencesByGroupId.containsKey(read.groupId())) {
                    leasesByGroupId
                            .computeIfAbsent(read.groupId(), _ -> new ArrayList<>(1))
                            .add(lease);
                    announceGateways(read.groupId());
                }
                lease.groupIdsWithUnsentGateways.add(read.groupId());
                addUpdate(lease, state.getGroups().readStream(read.groupId(), read.afterSequence(), true));
            }
        }
        sendBatches();
    }

    /** Call it after each commit. The gateway learns of a split by gossip, and reads the moved groups from the child. */
    void publishChanges() {
        for (long groupId : changedGroupIds) {
            GroupUpdate update = null;
            for (Lease lease : listLeases(groupId)) {
                long sequence = lease.sequencesByGroupId.get(groupId);
                if (update == null || update.afterSequence() != sequence) {
                    update = state.getGroups().readStream(groupId, sequence, false);
                }
                addUpdate(lease, update);
                updatedLeases.add(lease);
            }
        }
        changedGroupIds.clear();
        sendBatches();
    }

    void removeExpiredLeases() {
        long nowNs = context.nanoTime();
        leasesByGatewayId.values().removeIf(lease -> {
            boolean expired = nowNs - lease.renewedNs >= LEASE_TIMEOUT_NS;
            if (expired) {
                removeSubscriptions(lease);
            }
            return expired;
        });
        sendBatches();
    }

    void close() {
        state.getStreams().setChangeListener(_ -> {});
    }

    private void addUpdate(Lease lease, GroupUpdate update) {
        if (lease.unsentUpdates.size() == MAX_BATCH_UPDATE_COUNT) {
            sendBatch(lease);
        }
        lease.sequencesByGroupId.put(update.getGroupId(), update.head().sequence());
        lease.unsentUpdates.add(update);
    }

    private void announceGateways(long groupId) {
        for (Lease lease : listLeases(groupId)) {
            lease.groupIdsWithUnsentGateways.add(groupId);
            updatedLeases.add(lease);
        }
    }

    private List<Lease> listLeases(long groupId) {
        return state.ownsId(groupId) ? leasesByGroupId.getOrDefault(groupId, List.of()) : List.of();
    }

    private void sendBatches() {
        updatedLeases.forEach(this::sendBatch);
        updatedLeases.clear();
    }

    private void sendBatch(Lease lease) {
        List<WorldNotice.GroupGateways> gateways = lease.groupIdsWithUnsentGateways.stream()
                .map(groupId -> new WorldNotice.GroupGateways(
                        groupId,
                        listLeases(groupId).stream()
                                .map(other -> other.gatewayNodeId)
                                .toList()))
                .toList();
        context.sendToGateway(
                lease.gatewayNodeId,
                new WorldNotice.GroupUpdates(
                        state.getShardId(), lease.leaseId, lease.batchCount++, lease.unsentUpdates, gateways));
        lease.groupIdsWithUnsentGateways.clear();
        lease.unsentUpdates.clear();
    }

    private void removeSubscriptions(Lease lease) {
        lease.sequencesByGroupId.forEachLong((groupId, _) -> removeSubscriber(groupId, lease));
        updatedLeases.remove(lease);
    }

    private void removeSubscriber(long groupId, Lease lease) {
        leasesByGroupId.computeIfPresent(groupId, (_, leases) -> {
            leases.remove(lease);
            return leases.isEmpty() ? null : leases;
        });
        announceGateways(groupId);
    }
}
