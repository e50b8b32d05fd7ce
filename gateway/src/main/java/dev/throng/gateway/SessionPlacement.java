package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.view.ClientView;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells one session's client where its standbys belong, and redirects it to drain or to balance the gateway. */
final class SessionPlacement {
    private static final long DRAIN_REPEAT_NS = TimeUnit.SECONDS.toNanos(2);

    /** A client that cannot follow a redirect must not use up the planned ones. */
    private static final long BALANCE_REPEAT_NS = TimeUnit.SECONDS.toNanos(30);

    private final SessionContext context;
    private final ClientChannel channel;
    private long lastRedirectNs = Long.MIN_VALUE;
    private List<Endpoint> announcedCandidates = List.of();

    SessionPlacement(SessionContext context, ClientChannel channel) {
        this.context = context;
        this.channel = channel;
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
        Endpoint target = takeRedirectTarget(candidates, nowNs);
        if (target != null) {
            if (view != null) {
                view.prepareMigration();
            }
            lastRedirectNs = nowNs;
            context.counters().increment(Counter.REDIRECTS);
            channel.sendMessage(new GatewayMessage.Redirect(target));
        }
    }

    private @Nullable Endpoint takeRedirectTarget(List<Endpoint> candidates, long nowNs) {
        MigrationPacer migrations = context.cluster().migrations();
        boolean draining = migrations.isDraining();
        if (nowNs - (draining ? DRAIN_REPEAT_NS : BALANCE_REPEAT_NS) < lastRedirectNs || !channel.isWritable()) {
            return null;
        }
        if (!draining) {
            return migrations.takePlannedTarget();
        }
        return !candidates.isEmpty() && migrations.tryTakeRedirect()
                ? candidates.get(context.random().nextInt(candidates.size()))
                : null;
    }
}
