package dev.throng.gateway;

import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.view.ViewService;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.RunningClock;
import java.util.random.RandomGenerator;

/**
 * What the connections and sessions of one session thread share.
 *
 * @param runningClock times the waits after which a connection is closed, a view is reset, or a region counts as nonexistent
 * @param tasks run at this thread's next poll: work from other threads, and work that must not happen inside a call from the views
 */
record SessionContext(
        SharedState shared,
        ClusterContext cluster,
        Clock clock,
        RunningClock runningClock,
        RandomGenerator random,
        ViewService views,
        InputBuffer inputs,
        ConnectionTable connections,
        AccessAreaSender accessAreas,
        CueSender cues,
        HealthReporter health,
        Counters counters,
        TaskQueue tasks,
        long startNs) {

    static SessionContext create(
            SharedState shared, ClusterContext cluster, Clock clock, RandomGenerator random, Runnable wake) {
        var counters = new Counters();
        var connections = new ConnectionTable(shared);
        var runningClock = new RunningClock(clock);
        return new SessionContext(
                shared,
                cluster,
                clock,
                runningClock,
                random,
                new ViewService(cluster.mirror(), wake, random, runningClock, counters),
                cluster.batcher().createBuffer(),
                connections,
                new AccessAreaSender(shared, connections),
                new CueSender(shared, connections.getSessions()),
                new HealthReporter(cluster),
                counters,
                new TaskQueue(wake),
                runningClock.nanoTime());
    }

    long nanoTime() {
        return clock.nanoTime();
    }

    /** Returns the clock's time at the start of the current poll or client message, without the cost of reading it. */
    long getLatestNs() {
        return runningClock.getLatestNs() + runningClock.getStalledNs();
    }

    void sendRequest(GatewayRequest request) {
        cluster.tasks().execute(() -> cluster.link().sendRequest(request));
    }

    void locateAvatar(long avatarId) {
        cluster.tasks().execute(() -> cluster.link().queueLocate(avatarId));
    }
}
