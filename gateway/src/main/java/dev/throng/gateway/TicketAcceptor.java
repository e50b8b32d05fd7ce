package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.protocol.datagram.TicketHello;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Admits the connections that clients open on one session thread with a resumption ticket. Call it on that thread. */
public final class TicketAcceptor {
    private final SessionContext context;
    private final Function<ClientConnection, ClientChannel> channelOpener;

    TicketAcceptor(SessionContext context, Function<ClientConnection, ClientChannel> channelOpener) {
        this.context = context;
        this.channelOpener = channelOpener;
    }

    /** Returns the ticket of {@code hello} if it is valid, and if its holder has sent {@code datagram} to this gateway. */
    public Tickets.@Nullable Ticket verifyHello(TicketHello hello, byte[] datagram) {
        Tickets tickets = context.shared().verifier.findTickets();
        Tickets.Ticket ticket = tickets != null
                        && hello.gatewayId()
                                == context.cluster().standbys().getOwnEndpoint().nodeId()
                ? tickets.openTicket(context.shared().cluster.clusterId(), hello.ticket())
                : null;
        if (ticket == null || !TicketHello.isAuthentic(datagram, ticket.secret())) {
            context.counters().increment(Counter.TICKETS_REFUSED);
            return null;
        }
        return ticket;
    }

    /** Reports to {@code requester} whether the gateway can serve a resume, at the time at which it would answer a ping. */
    public void requestHealth(HealthRequester requester) {
        if (context.cluster().migrations().isDraining()
                || context.shared().shardIds.isEmpty()) {
            requester.sendHealth(false);
        } else {
            context.health().onPing(requester, context.nanoTime());
        }
    }

    /** Takes a connection whose client has used the keys of a verified hello. It may close it before it returns. */
    public ClientConnection.Handler acceptConnection(ClientConnection connection, Tickets.Claims claims) {
        ClientChannel channel = channelOpener.apply(connection);
        if (!channel.isClosed()) {
            context.counters().increment(Counter.TICKET_CONNECTIONS);
            channel.authenticateByTicket(claims);
        }
        return channel;
    }
}
