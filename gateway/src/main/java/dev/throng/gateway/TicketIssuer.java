package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.game.Identity;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;

/** Answers one connection's requests for resumption tickets. A request that cannot be granted gets no answer. */
record TicketIssuer(SessionContext context, ClientChannel channel, Executor tokenExecutor) {
    /** {@code sessionId} is the client's name of the connection's session, and {@code identity} that of the connection. */
    void onRequest(TicketMessage.Request request, Identity identity, long sessionId) {
        if (!request.token().isEmpty()) {
            var _ = context.shared()
                    .verifier
                    .verifyTokenAsync(request.token(), tokenExecutor)
                    .thenAccept(renewed -> {
                        if (renewed.avatarId() == identity.avatarId()) {
                            channel.execute(() -> sendGrant(renewed, sessionId, 0));
                        }
                    });
        } else if (!channel.isTicketBased()) {
            // Otherwise each ticket would yield the next, and no token would ever be verified again.
            sendGrant(identity, sessionId, TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - channel.getOpenedNs()));
        }
    }

    private void sendGrant(Identity identity, long sessionId, long verificationAgeMs) {
        Tickets tickets = context.shared().verifier.findTickets();
        TicketMessage.Grant grant = tickets == null
                ? null
                : tickets.issueTicket(context.shared().cluster.clusterId(), identity, sessionId, verificationAgeMs);
        if (grant != null && channel.offerMessage(TicketMessage.CODEC.encode(grant))) {
            context.counters().increment(Counter.TICKETS_ISSUED);
        }
    }
}
