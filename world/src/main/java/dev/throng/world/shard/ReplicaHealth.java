package dev.throng.world.shard;

import dev.throng.protocol.node.Advertisement;
import dev.throng.replication.Replica;
import java.util.List;
import org.agrona.collections.Long2LongHashMap;

/** When a leader last found its replicas healthy. A brief lag changes no advertisement. */
final class ReplicaHealth {
    private static final long NEVER = Long.MIN_VALUE;

    private final Replica replica;
    private final long startNs;
    private final Long2LongHashMap healthyTimesNs = new Long2LongHashMap(NEVER);

    /** When healthy voters were last in enough failure domains to acknowledge an entry. */
    private long enoughDomainsNs;

    ReplicaHealth(Replica replica, long startNs) {
        this.replica = replica;
        this.startNs = startNs;
        enoughDomainsNs = startNs;
    }

    void onTick(long nowNs) {
        List<Integer> healthyNodeIds = replica.getHealthyNodeIds();
        for (int nodeId : healthyNodeIds) {
            healthyTimesNs.put(nodeId, nowNs);
        }
        if (healthyNodeIds.size() >= Replica.MIN_DOMAIN_COUNT) {
            enoughDomainsNs = nowNs;
        }
    }

    /** {@code proposalOverdue} is whether an entry has waited too long for its commit. */
    Advertisement.Replication describeReplication(long nowNs, boolean proposalOverdue) {
        // A voter that was promoted since the last tick would otherwise count as lagging.
        onTick(nowNs);
        long oldestNs = nowNs - Leadership.UNAVAILABLE_TIMEOUT_NS;
        List<Integer> memberNodeIds = replica.getMemberNodeIds();
        return new Advertisement.Replication(
                memberNodeIds,
                !proposalOverdue && enoughDomainsNs - oldestNs > 0,
                memberNodeIds.stream()
                        .filter(nodeId -> healthyTimesNs.getOrDefault(nodeId.longValue(), startNs) - oldestNs <= 0)
                        .toList());
    }
}
