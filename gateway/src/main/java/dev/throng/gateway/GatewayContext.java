package dev.throng.gateway;

import dev.throng.gateway.view.ViewService;
import dev.throng.gateway.view.Views;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.RunningClock;
import java.util.ArrayDeque;

/**
 * The parts of a gateway that its connections and sessions share.
 *
 * @param runningClock times the waits after which a connection is closed, a view is reset, or an entity or region counts as nonexistent
 * @param deferredTasks run at the next poll, for work that must not happen inside a call from the views
 */
record GatewayContext(
        NodeEnvironment environment,
        RunningClock runningClock,
        Directory directory,
        Views views,
        ClusterLink link,
        InputBatcher batcher,
        VoiceRelay voice,
        NearbyNodes nearbyNodes,
        ConnectivityProbe probe,
        MigrationPacer migrations,
        ConnectionTable connections,
        SessionCounters counters,
        ArrayDeque<Runnable> deferredTasks,
        long startNs) {

    static GatewayContext create(NodeEnvironment environment, ClusterDefinition cluster, GatewayOptions options) {
        var directory = new Directory(cluster, environment.clock());
        var link = new ClusterLink(environment.transport(), directory);
        var counters = new SessionCounters();
        var runningClock = new RunningClock(environment.clock());
        var nearbyNodes = new NearbyNodes(environment.nodeId(), directory);
        return new GatewayContext(
                environment,
                runningClock,
                directory,
                new ViewService(environment, runningClock, directory),
                link,
                new InputBatcher(environment.clock(), link, counters),
                new VoiceRelay(environment, directory, link),
                nearbyNodes,
                new ConnectivityProbe(
                        environment.clock(),
                        link,
                        nearbyNodes,
                        cluster.founders().size()),
                new MigrationPacer(environment, directory, nearbyNodes),
                new ConnectionTable(options),
                counters,
                new ArrayDeque<>(),
                runningClock.nanoTime());
    }

    long nanoTime() {
        return environment.clock().nanoTime();
    }
}
