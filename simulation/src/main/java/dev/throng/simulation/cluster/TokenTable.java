package dev.throng.simulation.cluster;

import dev.throng.gateway.Tickets;
import dev.throng.gateway.TokenVerifier;
import dev.throng.protocol.game.Identity;
import dev.throng.simulation.runtime.EventLoop;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Login tokens without signatures: a token is the index of its identity. */
public final class TokenTable implements TokenVerifier {
    private final List<Identity> identities = new ArrayList<>();
    private final Tickets tickets;

    TokenTable(EventLoop loop) {
        tickets = new Tickets(Tickets.deriveMasterKey(new byte[] {1}), () -> Instant.EPOCH.plusNanos(loop.nanoTime()));
    }

    @Override
    public Tickets findTickets() {
        return tickets;
    }

    public String issueToken(Identity identity) {
        identities.add(identity);
        return Integer.toString(identities.size() - 1);
    }

    @Override
    public Identity verifyToken(String token) {
        return identities.get(Integer.parseInt(token));
    }
}
