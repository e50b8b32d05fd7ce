package dev.throng.client;

import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.datagram.TicketMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Holds a session's resumption ticket, and presents it to other gateways while the active connection is suspect. */
final class TicketFailover {
    /** A client relies on its ticket for this long after UDP has last worked, or has had its first chance. */
    private static final long UDP_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** Standbys open this long before a ticket expires, while its token is still valid. */
    private static final long EXPIRY_MARGIN_NS = TimeUnit.SECONDS.toNanos(20);

    private static final long MIN_RENEWAL_INTERVAL_NS = TimeUnit.SECONDS.toNanos(10);

    private final ClientLoop loop;
    private final Connector connector;
    private final GatewayLink.Owner owner;
    private final Supplier<String> tokenSupplier;

    /** The connections of the current suspicion that have not been taken. */
    private final List<GatewayLink> attempts = new ArrayList<>();

    private TicketMessage.@Nullable Grant grant;
    private List<TicketMessage.Target> targets = List.of();
    private long expiryNs = Long.MIN_VALUE;
    private long renewalDueNs = GatewayLink.NEVER;
    private long lastUdpMessageNs = Long.MIN_VALUE;
    private long trialEndNs = Long.MIN_VALUE;
    private boolean standbysRequired;

    TicketFailover(ClientLoop loop, Connector connector, GatewayLink.Owner owner, Supplier<String> tokenSupplier) {
        this.loop = loop;
        this.connector = connector;
        this.owner = owner;
        this.tokenSupplier = tokenSupplier;
        standbysRequired = !connector.supportsTickets();
    }

    /** Call it after the session has started on {@code link}. */
    void onActivated(GatewayLink link) {
        restartTrial();
        if (connector.supportsTickets() && !link.isTicketBased()) {
            requestTicket(link, "");
        }
    }

    /** Gives UDP time to start, on a new connection or after a time in which the client did not read. */
    void restartTrial() {
        if (!standbysRequired) {
            trialEndNs = loop.nanoTime() + UDP_TIMEOUT_NS;
        }
    }

    void recordUdpMessage(long nowNs) {
        lastUdpMessageNs = nowNs;
    }

    /** The next connection is a WebSocket, since the application has closed this one and no gateway has failed. */
    void onDisconnected() {
        lastUdpMessageNs = Long.MIN_VALUE;
    }

    void onMessage(TicketMessage message) {
        if (message instanceof TicketMessage.Targets received) {
            targets = received.targets();
        } else if (message instanceof TicketMessage.Grant received) {
            grant = received;
            long lifetimeNs = TimeUnit.MILLISECONDS.toNanos(received.lifetimeMs());
            expiryNs = loop.nanoTime() + lifetimeNs;
            renewalDueNs = loop.nanoTime() + Math.max(lifetimeNs / 2, MIN_RENEWAL_INTERVAL_NS);
        }
    }

    /** Renews the ticket if that is due, and returns whether the client needs standbys. */
    boolean maintainTicket(GatewayLink active, long nowNs) {
        if (nowNs >= renewalDueNs && isUdpWorking(nowNs)) {
            requestTicket(active, tokenSupplier.get());
        }
        standbysRequired = nowNs >= trialEndNs
                && !(isUdpWorking(nowNs) && !targets.isEmpty() && nowNs + EXPIRY_MARGIN_NS < expiryNs);
        return standbysRequired;
    }

    /** Presents the ticket to the targets other than {@code suspect}, once for each suspicion. */
    void startAttempts(@Nullable Endpoint suspect, long nowNs) {
        if (attempts.isEmpty() && grant != null && nowNs < expiryNs && isUdpWorking(nowNs)) {
            for (TicketMessage.Target target : targets) {
                if (suspect == null || suspect.nodeId() != target.gateway().nodeId()) {
                    var link = new GatewayLink(owner, loop, target.gateway().address(), target.gateway());
                    link.connectWithTicket(connector, target, grant);
                    attempts.add(link);
                }
            }
        }
    }

    /** Removes and returns a connection to a gateway that can serve the resume, or returns null. */
    @Nullable
    GatewayLink takeOpenedLink() {
        for (GatewayLink link : attempts) {
            if (link.isOpen() && link.isWelcomed()) {
                attempts.remove(link);
                return link;
            }
        }
        return null;
    }

    boolean hasAttempted() {
        return !attempts.isEmpty();
    }

    boolean isAnswerExpected() {
        return attempts.stream().anyMatch(GatewayLink::isOpen);
    }

    void endAttempts() {
        attempts.forEach(GatewayLink::close);
        attempts.clear();
    }

    private boolean isUdpWorking(long nowNs) {
        return lastUdpMessageNs > nowNs - UDP_TIMEOUT_NS;
    }

    private void requestTicket(GatewayLink link, String token) {
        renewalDueNs = loop.nanoTime() + MIN_RENEWAL_INTERVAL_NS;
        byte[] message = TicketMessage.CODEC.encode(new TicketMessage.Request(token));
        link.sendBytes(message, message.length);
    }
}
