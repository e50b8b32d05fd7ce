package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.view.ClientView;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Limits;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells one session's client where its standbys belong, and redirects it when the gateway drains, sheds or balances. */
final class SessionPlacement {
    private static final long URGENT_REPEAT_NS = TimeUnit.SECONDS.toNanos(2);

    /** A client that cannot follow a redirect must not use up the planned ones. */
    private static final long BALANCE_REPEAT_NS = TimeUnit.SECONDS.toNanos(30);

    /** The voice frames that a gateway holds back after a resume must leave before those of the session's next gateway. */
    private static final long MIN_SESSION_AGE_NS = 2 * Limits.TICK_NS;

    private final SessionContext context;
    private final ClientChannel channel;
    private final long startNs;
    private long lastRedirectNs = Long.MIN_VALUE;
    private List<Endpoint> announcedCandidates = List.of();

    SessionPlacement(SessionContext context, ClientChannel channel) {
        this.context = context;
        this.channel = channel;
        startNs = context.nanoTime();
    }

    void update(@Nullable ClientView view, long nowNs) {
        StandbyCandidates standbys = context.cluster().standbys();
        List<Endpoint> candidates = standbys.getEndpoints();
        boolean first = announcedCandidates.isEmpty();
        if (!candidates.equals(announcedCandidates)
                && channel.isWritable()
                && (first || standbys.tryTakeUpdate(nowNs))) {
            announcedCandidates = candidates;
            channel.sendMessage(new GatewayMessage.StandbyCandidates(
                    candidates, first ? standbys.reserveOpeningDelayMs(nowNs) : 0));
        }
        GatewayMessage.Redirect redirect = takeRedirect(nowNs);
        if (redirect != null) {
            if (view != null) {
                view.prepareMigration();
            }
            // The standby that the client chose after the previous redirect may be why it is still here.
            sendRedirect(
                    redirect.gateway(),
                    lastRedirectNs == Long.MIN_VALUE ? redirect.alternativeIds() : List.of(),
                    nowNs);
        }
    }

    /** Redirects a new login if this gateway is shedding, and returns whether it did. */
    boolean tryRedirectLogin(long nowNs) {
        List<Endpoint> targets = context.cluster().migrations().getLoginTargets();
        if (!targets.isEmpty()) {
            sendRedirect(drawTarget(targets), List.of(), nowNs);
        }
        return !targets.isEmpty();
    }

    private void sendRedirect(Endpoint target, List<Integer> alternativeIds, long nowNs) {
        lastRedirectNs = nowNs;
        context.counters().increment(Counter.REDIRECTS);
        channel.sendMessage(new GatewayMessage.Redirect(target, alternativeIds));
    }

    private GatewayMessage.@Nullable Redirect takeRedirect(long nowNs) {
        MigrationPacer migrations = context.cluster().migrations();
        boolean draining = migrations.isDraining();
        if (!draining && !migrations.hasPlannedRedirects()) {
            return null;
        }
        long repeatNs = draining || migrations.isShedding() ? URGENT_REPEAT_NS : BALANCE_REPEAT_NS;
        if (nowNs - repeatNs < lastRedirectNs || nowNs - startNs < MIN_SESSION_AGE_NS || !channel.isWritable()) {
            return null;
        }
        if (!draining) {
            return migrations.takePlannedRedirect();
        }
        List<Endpoint> targets = context.cluster().standbys().getDrainTargets();
        return !targets.isEmpty() && migrations.tryTakeRedirect()
                ? new GatewayMessage.Redirect(
                        drawTarget(targets),
                        targets.stream().map(Endpoint::nodeId).toList())
                : null;
    }

    private Endpoint drawTarget(List<Endpoint> targets) {
        return targets.get(context.random().nextInt(targets.size()));
    }
}
