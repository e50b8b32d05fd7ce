package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.view.ClientView;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells one session's client where its standbys belong, and redirects it while the gateway drains. */
final class SessionPlacement {
    private static final long REDIRECT_REPEAT_NS = TimeUnit.SECONDS.toNanos(3);

    private final SessionContext context;
    private final ClientChannel channel;
    private long redirectDueNs = Long.MIN_VALUE;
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
        MigrationPacer migrations = context.cluster().migrations();
        if (migrations.isDraining() && nowNs >= redirectDueNs && channel.isWritable()) {
            List<Endpoint> targets = candidates;
            if (!targets.isEmpty() && migrations.tryTakeRedirect()) {
                if (view != null) {
                    view.prepareMigration();
                }
                redirectDueNs = nowNs + REDIRECT_REPEAT_NS;
                context.counters().increment(Counter.REDIRECTS);
                channel.sendMessage(
                        new GatewayMessage.Redirect(targets.get(context.random().nextInt(targets.size()))));
            }
        }
    }
}
