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
    private int nearbyNodesVersion;

    SessionPlacement(SessionContext context, ClientChannel channel) {
        this.context = context;
        this.channel = channel;
    }

    void update(int regionId, @Nullable ClientView view, long nowNs) {
        NearbyNodes nearbyNodes = context.cluster().nearbyNodes();
        int version = nearbyNodes.getVersion();
        if (nearbyNodesVersion != version
                && (nearbyNodesVersion == 0 || nearbyNodes.tryTakeUpdate(nowNs))
                && channel.offerMessage(nearbyNodes.getMessage())) {
            nearbyNodesVersion = version;
        }
        MigrationPacer migrations = context.cluster().migrations();
        if (migrations.isDraining() && nowNs >= redirectDueNs && channel.isWritable()) {
            List<Endpoint> targets = nearbyNodes.getEndpoints();
            if (!targets.isEmpty() && migrations.tryTakeRedirect()) {
                if (view != null) {
                    view.prepareMigration();
                }
                redirectDueNs = nowNs + REDIRECT_REPEAT_NS;
                context.counters().increment(Counter.REDIRECTS);
                channel.sendMessage(
                        new GatewayMessage.Redirect(targets.get(context.random().nextInt(targets.size())), regionId));
            }
        }
    }
}
