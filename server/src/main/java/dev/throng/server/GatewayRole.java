package dev.throng.server;

import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.server.net.ClusterIdentity;
import dev.throng.server.net.CpuAffinity;
import dev.throng.server.net.PeerNetwork;
import dev.throng.server.registry.Coordination;
import dev.throng.server.registry.DefinitionStore;
import dev.throng.server.registry.NodeRegistry;
import dev.throng.world.shard.VersionedRules;

/** Starts a dedicated gateway. It has no disk, so each start reads the cluster definition from ZooKeeper. */
record GatewayRole(DedicatedGatewayOptions options, ServerContext context) implements ServerRole {
    @Override
    public long planHeapBytes() {
        return HeapSizer.computeGatewayBytes(options.sessionThreadCount);
    }

    @Override
    public Coordination createCoordination() {
        return new Coordination(
                new NodeRegistry(options.getEnsemble(), context.descriptor(), 0, DefinitionStore.NONE), null);
    }

    @Override
    public Components startComponents(ClusterDefinition definition, PeerNetwork network) {
        definition.founders().forEach(founder -> GatewayComponents.requireDistinctId(options.nodeId, founder));
        network.setIdentity(ClusterIdentity.of(definition, VersionedRules.NO_RULES_ID));
        RunningGateway gateway = RunningGateway.startDedicated(
                context,
                definition,
                network.getGatewayTransport(),
                options.createGatewayOptions(),
                options.sessionThreadCount);
        if (options.sessionThreadsPinned) {
            CpuAffinity.pinThreads(gateway.sessionThreads());
        }
        return new GatewayComponents(context, gateway);
    }
}
