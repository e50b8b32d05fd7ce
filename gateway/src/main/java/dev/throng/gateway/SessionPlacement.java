package dev.throng.gateway;

import dev.throng.gateway.SessionCounters.Counter;
import dev.throng.gateway.view.Views;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells one session's client where its active connection and its standbys belong. */
final class SessionPlacement {
    /** An avatar that has walked over a border may walk back, so its session waits for one to two times this long. */
    private static final long WALK_DELAY_NS = TimeUnit.SECONDS.toNanos(3);

    private static final long REDIRECT_REPEAT_NS = TimeUnit.SECONDS.toNanos(3);

    /** The handoff that follows a teleport may wait for credit. */
    private static final long TELEPORT_WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    private static final long NOT_DUE = Long.MAX_VALUE;

    private final GatewayContext context;
    private final ClientChannel channel;
    private long redirectDueNs = NOT_DUE;
    private long promptUntilNs = Long.MIN_VALUE;
    private boolean redirected;
    private int nearbyNodesVersion;

    SessionPlacement(GatewayContext context, ClientChannel channel) {
        this.context = context;
        this.channel = channel;
    }

    /** Redirects a login whose view has not opened, and returns whether it did. */
    boolean redirectLogin(int regionId) {
        Endpoint target = context.migrations().findTarget(regionId);
        if (target != null) {
            sendRedirect(target, regionId);
        }
        return target != null;
    }

    void expediteRedirect() {
        promptUntilNs = context.nanoTime() + TELEPORT_WINDOW_NS;
        redirected = false;
    }

    void update(int regionId, Views.@Nullable View view, long nowNs) {
        NearbyNodes nearbyNodes = context.nearbyNodes();
        if (nearbyNodesVersion != nearbyNodes.getVersion()
                && (nearbyNodesVersion == 0 || nearbyNodes.tryTakeUpdate(nowNs))
                && channel.offerMessage(nearbyNodes.getMessage())) {
            nearbyNodesVersion = nearbyNodes.getVersion();
        }

        MigrationPacer migrations = context.migrations();
        if (!migrations.isMisplaced(regionId)) {
            redirectDueNs = NOT_DUE;
            redirected = false;
            return;
        }
        if (redirectDueNs == NOT_DUE) {
            redirectDueNs =
                    nowNs + WALK_DELAY_NS + context.environment().random().nextLong(WALK_DELAY_NS);
        }
        boolean prompt = !redirected && (nowNs < promptUntilNs || migrations.isDrainRedirectDue());
        if (prompt) {
            redirectDueNs = nowNs;
        }
        if (nowNs >= redirectDueNs && channel.isWritable()) {
            Endpoint target = migrations.findTarget(regionId);
            if (target != null && migrations.tryTakeRedirect(target.nodeId())) {
                if (view != null) {
                    view.prepareMigration();
                }
                sendRedirect(target, regionId);
            }
        }
    }

    private void sendRedirect(Endpoint target, int regionId) {
        redirected = true;
        redirectDueNs = context.nanoTime() + REDIRECT_REPEAT_NS;
        context.counters().increment(Counter.REDIRECTS);
        channel.sendMessage(new GatewayMessage.Redirect(target, regionId));
    }
}
