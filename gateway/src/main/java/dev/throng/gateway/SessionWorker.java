package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.CHANNEL_SWEEP_INTERVAL_NS;
import static dev.throng.gateway.GatewayTiming.MAX_SWEEP_DELAY_NS;
import static dev.throng.gateway.GatewayTiming.SESSION_SWEEP_INTERVAL_NS;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.view.ViewService;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.node.DutyCycle;
import dev.throng.protocol.telemetry.Stage;
import dev.throng.protocol.telemetry.StageRecorder;
import java.util.List;
import java.util.concurrent.Executor;
import org.agrona.collections.IntHashSet;

/**
 * The connections, sessions and views of one session thread. An input takes the path {@link ClientChannel}, {@link Session},
 * {@link InputRelay}, {@link InputBuffer}; frames come back from the {@link ViewService}. Call every public method on that thread.
 */
public final class SessionWorker implements DutyCycle {

    /** How many connections beyond the limit may await authentication, after which each displaces a standby or is closed. */
    private static final int MAX_EXCESS_CONNECTION_COUNT = 500;

    private final SessionContext context;
    private final SessionTable sessions;
    private final StageRecorder stages;
    private final WorkMeter work;
    private List<Endpoint> sweptCandidates = List.of();
    private boolean sessionSweepScheduled;
    private long sessionSweepDueNs = Long.MIN_VALUE;
    private long channelSweepDueNs = Long.MIN_VALUE;

    /** Since when frames or sweeps have been due without interruption, or when the next is due. */
    private long busySinceNs = Long.MAX_VALUE;

    private long polledNs = Long.MIN_VALUE;

    SessionWorker(SessionContext context, WorkMeter work) {
        this.work = work;
        this.context = context;
        sessions = context.sessions();
        stages = context.cluster().mirror().getStages().createChild();
    }

    /** Takes a connection whose WebSocket handshake has completed. It may close it before it returns. */
    public ClientConnection.Handler acceptConnection(ClientConnection connection) {
        return acceptConnection(connection, Runnable::run);
    }

    /** As {@link #acceptConnection(ClientConnection)}, but the login token is verified on {@code tokenExecutor}. */
    public ClientConnection.Handler acceptConnection(ClientConnection connection, Executor tokenExecutor) {
        return openChannel(connection, tokenExecutor);
    }

    /** A ticket connection's requests for further tickets have their tokens verified on {@code tokenExecutor}. */
    public TicketAcceptor createTicketAcceptor(Executor tokenExecutor) {
        return new TicketAcceptor(context, connection -> openChannel(connection, tokenExecutor));
    }

    private ClientChannel openChannel(ClientConnection connection, Executor tokenExecutor) {
        var channel = new ClientChannel(context, tokenExecutor, connection);
        int connectionCount = sessions.addChannel(channel);
        int maxConnectionCount = context.shared().options.maxConnectionCount();
        if (context.cluster().migrations().isDraining()) {
            channel.close(CloseCode.UNAVAILABLE, "gateway is draining");
        } else if (connectionCount - MAX_EXCESS_CONNECTION_COUNT > maxConnectionCount) {
            channel.close(CloseCode.UNAVAILABLE, "gateway has reached maxConnectionCount=" + maxConnectionCount);
        }
        context.counters().increment(channel.isClosed() ? Counter.CONNECTIONS_REFUSED : Counter.CONNECTIONS_ACCEPTED);
        return channel;
    }

    @Override
    public long poll() {
        long runningNs = context.runningClock().nanoTime();
        long startNs = context.nanoTime();
        busySinceNs = Math.min(busySinceNs, startNs);
        long waitStartNs = Math.max(busySinceNs, polledNs);
        context.tasks().runTasks();
        long dueNs = context.views().poll();
        long viewsEndNs = context.nanoTime();
        long stallNs = viewsEndNs - waitStartNs;
        if (dueNs <= viewsEndNs && viewsEndNs > startNs && context.health().isLate(viewsEndNs)) {
            // Frames get as much time as the sockets have had. Clients that got none would add probes and failovers.
            dueNs = sendFramesUntil(2 * startNs - waitStartNs, dueNs);
        }
        long nowNs = context.nanoTime();
        Counters counters = context.counters();
        work.onPoll(
                startNs,
                nowNs,
                dueNs,
                counters.get(Counter.VIEW_FRAMES) + counters.get(Counter.VIEW_UNWRITABLE_FRAMES),
                (int) counters.get(Counter.VIEWS));
        if (nowNs >= channelSweepDueNs) {
            channelSweepDueNs = nowNs + CHANNEL_SWEEP_INTERVAL_NS;
            sessions.sweepChannels(channel -> channel.checkTimeouts(runningNs));
        }
        if (sessions.getSessionCount() > 0) {
            context.accessAreas().sendAreas(nowNs);
            context.cues().sendCues(nowNs);
            // An overdue frame postpones its session's check, so the frames go first.
            if (nowNs >= sessionSweepDueNs && (dueNs > nowNs || nowNs - MAX_SWEEP_DELAY_NS >= sessionSweepDueNs)) {
                if (sessionSweepScheduled) {
                    stages.recordDuration(Stage.SESSION_LAG, nowNs - sessionSweepDueNs, 1);
                }
                sessionSweepDueNs = nowNs + SESSION_SWEEP_INTERVAL_NS;
                sessions.sweepDueSessions(
                        takeCommonChange(nowNs) ? Long.MAX_VALUE : nowNs,
                        session -> session.checkTimeouts(nowNs, runningNs));
            }
            dueNs = Math.min(dueNs, sessionSweepDueNs);
        }
        sessionSweepScheduled = sessions.getSessionCount() > 0;
        dueNs = Math.min(dueNs, channelSweepDueNs);
        long backlogNs = nowNs - busySinceNs;
        if (dueNs > nowNs) {
            busySinceNs = dueNs;
        }
        dueNs = Math.min(dueNs, context.health().poll(nowNs, backlogNs, stallNs));
        polledNs = nowNs;
        return context.tasks().isEmpty() ? dueNs : nowNs;
    }

    @Override
    public void onFlushed() {
        if (work.isBusy()) {
            work.onFlushed(context.nanoTime());
        }
    }

    /** Returns when the views are due next. */
    private long sendFramesUntil(long endNs, long initialDueNs) {
        long dueNs = initialDueNs;
        for (long nowNs = context.nanoTime(); dueNs <= nowNs && nowNs < endNs; nowNs = context.nanoTime()) {
            dueNs = context.views().poll();
        }
        return dueNs;
    }

    /** Returns whether the gateway has something to tell the punctual sessions too. */
    private boolean takeCommonChange(long nowNs) {
        ClusterContext cluster = context.cluster();
        List<Endpoint> candidates = cluster.standbys().getEndpoints();
        boolean candidatesChanged = !candidates.equals(sweptCandidates);
        sweptCandidates = candidates;
        return candidatesChanged
                || cluster.health().isDisconnected(nowNs)
                || cluster.migrations().isDraining()
                || cluster.migrations().hasPlannedRedirects();
    }

    /** Any thread may call it. Nobody mutates {@code shardIds} afterwards. */
    void notifyLeaderChange(IntHashSet shardIds) {
        context.tasks().execute(() -> sessions.sweepAllSessions(session -> session.onLeaderChange(shardIds)));
    }

    /** Returns the sessions of this thread. Any thread may call it. */
    public int getSessionCount() {
        return sessions.getSessionCount();
    }

    /** Returns this thread's share of {@code counter}. */
    public long getCount(Counter counter) {
        return context.counters().get(counter);
    }

    WorkMeter getWorkMeter() {
        return work;
    }

    Counters getCounters() {
        return context.counters();
    }
}
