package dev.throng.gateway;

import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;

/**
 * The parts of a gateway that its cluster thread owns. A session thread uses them from a task in {@code tasks}, except for the
 * methods that allow any thread.
 */
record ClusterContext(
        TaskQueue tasks,
        ClusterLink link,
        Mirror mirror,
        InputBatcher batcher,
        VoiceRelay voice,
        NearbyNodes nearbyNodes,
        ConnectivityProbe probe,
        MigrationPacer migrations) {

    static ClusterContext create(
            NodeEnvironment environment,
            NodeDescriptor descriptor,
            Directory directory,
            Counters counters,
            Runnable wake) {
        var link = new ClusterLink(environment.transport(), directory);
        var mirror = new Mirror(environment, directory, counters, wake);
        var nearbyNodes = new NearbyNodes(Endpoint.of(descriptor), directory);
        return new ClusterContext(
                new TaskQueue(wake),
                link,
                mirror,
                new InputBatcher(mirror, link, counters, environment.clock().nanoTime()),
                new VoiceRelay(environment, directory, link, counters),
                nearbyNodes,
                new ConnectivityProbe(
                        environment.clock(),
                        environment.transport(),
                        nearbyNodes,
                        directory.getCluster().founders().size()),
                new MigrationPacer(environment.clock()));
    }
}
