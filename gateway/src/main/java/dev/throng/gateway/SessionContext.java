package dev.throng.gateway;

import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.view.ViewService;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.RunningClock;
import dev.throng.protocol.node.TokenBucket;
import java.util.random.RandomGenerator;

/**
 * What the connections and sessions of one session thread share.
 *
 * @param runningClock times the waits after which a connection is closed, a view is reset, or a region counts as nonexistent
 * @param chatPackets the group chats that get a packet of their own; in a cheer the others wait for their client's next frame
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
        SessionTable sessions,
        AccessAreaSender accessAreas,
        CueSender cues,
        HealthReporter health,
        Counters counters,
        TokenBucket chatPackets,
        TaskQueue tasks,
        long startNs) {
    /** They take about 1% of the thread's time. */
    private static final int CHAT_PACKETS_PER_SECOND = 1_000;

    private static final int BURST_CHAT_PACKETS = 4 * Limits.MAX_GROUP_SIZE;

    static SessionContext create(
            SharedState shared, ClusterContext cluster, Clock clock, RandomGenerator random, Runnable wake) {
        var counters = new Counters();
        var sessions = new SessionTable(shared);
        var runningClock = new RunningClock(clock);
        return new SessionContext(
                shared,
                cluster,
                clock,
                runningClock,
                random,
                new ViewService(cluster.mirror(), wake, random, runningClock, counters),
                cluster.batcher().createBuffer(),
                sessions,
                new AccessAreaSender(shared, sessions),
                new CueSender(shared, sessions),
                new HealthReporter(cluster),
                counters,
                new TokenBucket(CHAT_PACKETS_PER_SECOND, BURST_CHAT_PACKETS, clock.nanoTime()),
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
