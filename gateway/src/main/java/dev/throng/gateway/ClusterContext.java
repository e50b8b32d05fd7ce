package dev.throng.gateway;

import dev.throng.gateway.area.AreaBalancer;
import dev.throng.gateway.group.GroupSubscriptions;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.Mirror;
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
        GroupSubscriptions groups,
        StandbyCandidates standbys,
        ClusterHealth health,
        LatenessMonitor lateness,
        MigrationPacer migrations,
        MigrationArrivals arrivals,
        AreaBalancer areas) {

    static ClusterContext create(
            NodeEnvironment environment,
            NodeDescriptor descriptor,
            Directory directory,
            Counters counters,
            Runnable wake) {
        var link = new ClusterLink(environment.transport(), directory);
        var mirror = new Mirror(environment, directory, counters, wake);
        var groups = new GroupSubscriptions(environment, directory);
        return new ClusterContext(
                new TaskQueue(wake),
                link,
                mirror,
                new InputBatcher(environment, new InputTargets(mirror), counters),
                new VoiceRelay(environment, directory, groups, counters),
                groups,
                new StandbyCandidates(descriptor, directory, environment.clock().nanoTime()),
                new ClusterHealth(descriptor, environment.transport(), directory),
                new LatenessMonitor(environment.clock().nanoTime()),
                new MigrationPacer(environment.clock()),
                new MigrationArrivals(mirror),
                new AreaBalancer(descriptor.nodeId(), environment.random()));
    }
}
