package dev.throng.simulation.crowd;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.DirectoryRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.Service;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.IntSupplier;

/** The control traffic of dedicated gateways: each holds three leases, already balanced, and advertises its share of the sessions. */
final class SyntheticGateways {
    static final int FIRST_ID = 2_001;

    private static final int SESSION_CAPACITY = 16_000;
    /** 3% of a gateway's default capacity. */
    private static final int SESSION_STEP = 160;

    private SyntheticGateways() {}

    static void startGateways(WorldCluster cluster, int gatewayCount, IntSupplier avatarCount) {
        var random = new SplittableRandom(1);
        int nodeCount = cluster.definition.founders().size();
        var leaseCounts = new int[nodeCount + 1];
        int maxLeaseCount = Math.ceilDiv(3 * gatewayCount, nodeCount - 2) + 1;
        for (int gatewayId = FIRST_ID; gatewayId < FIRST_ID + gatewayCount; gatewayId++) {
            List<Integer> nodeIds = random.ints(1, nodeCount + 1)
                    .filter(nodeId -> leaseCounts[nodeId] < maxLeaseCount)
                    .distinct()
                    .limit(3)
                    .sorted()
                    .boxed()
                    .toList();
            nodeIds.forEach(nodeId -> leaseCounts[nodeId]++);
            NodeDescriptor descriptor = cluster.createDescriptor(gatewayId);
            int offset = random.nextInt(SESSION_STEP);
            cluster.loop.scheduleAfter(
                    random.nextLong(250_000_000),
                    () -> renewLeases(
                            cluster,
                            descriptor,
                            nodeIds,
                            () -> (avatarCount.getAsInt() / gatewayCount + offset) / SESSION_STEP));
        }
    }

    private static void renewLeases(
            WorldCluster cluster, NodeDescriptor descriptor, List<Integer> nodeIds, IntSupplier stepCount) {
        int step = stepCount.getAsInt();
        byte[] request = DirectoryRequest.CODEC.encode(new DirectoryRequest.RenewLease(
                descriptor.bootNonce(),
                new Advertisement.Gateway(
                        descriptor, step + 1L, false, nodeIds, false, step * SESSION_STEP, SESSION_CAPACITY)));
        nodeIds.forEach(
                nodeId -> cluster.getNode(nodeId).receiveMessage(descriptor.nodeId(), Service.DIRECTORY, request));
        cluster.loop.scheduleAfter(250_000_000, () -> renewLeases(cluster, descriptor, nodeIds, stepCount));
    }
}
