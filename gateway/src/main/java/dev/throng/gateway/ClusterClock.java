package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.CLOCK_READ_INTERVAL_NS;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClockOffsetEstimator;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.WorldNotice;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * A gateway's estimate of the nodes' logical clock, which it keeps only while the settings have cues. That clock follows the node
 * furthest ahead, so the greatest of several readings is the best.
 */
final class ClusterClock {
    private static final int NODE_COUNT = 3;
    private static final long UNKNOWN_OFFSET_NS = Long.MAX_VALUE;

    private final Map<Integer, ClockOffsetEstimator> estimatorsByNodeId = new TreeMap<>();
    private long readDueNs = Long.MIN_VALUE;

    /** The gateway's clock minus the cluster's. */
    private volatile long offsetNs = UNKNOWN_OFFSET_NS;

    /** Any thread may call it. */
    OptionalLong findTimeMs(long nowNs) {
        long knownOffsetNs = offsetNs;
        return knownOffsetNs == UNKNOWN_OFFSET_NS
                ? OptionalLong.empty()
                : OptionalLong.of(TimeUnit.NANOSECONDS.toMillis(nowNs - knownOffsetNs));
    }

    /** Returns when to call again. */
    long poll(NodeEnvironment environment, Directory directory) {
        if (directory.getSettings().cues().isEmpty()) {
            if (!estimatorsByNodeId.isEmpty()) {
                estimatorsByNodeId.clear();
                offsetNs = UNKNOWN_OFFSET_NS;
            }
            return Long.MAX_VALUE;
        }
        if (environment.clock().nanoTime() >= readDueNs) {
            List<Integer> nodeIds = directory.listNodes().stream()
                    .map(Advertisement.Node::getNodeId)
                    .sorted(Comparator.comparing(directory::isSuspected)
                            .thenComparingLong(nodeId -> RendezvousHash.computeWeight(environment.nodeId(), nodeId)))
                    .limit(NODE_COUNT)
                    .toList();
            estimatorsByNodeId.keySet().retainAll(nodeIds);
            long nowNs = environment.clock().nanoTime();
            readDueNs = nowNs + CLOCK_READ_INTERVAL_NS;
            for (int nodeId : nodeIds) {
                estimatorsByNodeId.computeIfAbsent(nodeId, _ -> new ClockOffsetEstimator());
                new DirectoryRequest.ReadClock(nowNs).sendToNode(environment.transport(), nodeId);
            }
        }
        return readDueNs;
    }

    void onReading(int nodeId, WorldNotice.ClockReading reading, long nowNs) {
        ClockOffsetEstimator estimator = estimatorsByNodeId.get(nodeId);
        if (estimator != null) {
            estimator.onAnswer(reading.sentNs(), reading.clusterTimeNs(), nowNs);
            offsetNs = estimatorsByNodeId.values().stream()
                    .filter(ClockOffsetEstimator::isMeasured)
                    .mapToLong(ClockOffsetEstimator::getOffsetNs)
                    .min()
                    .orElseThrow();
        }
    }
}
