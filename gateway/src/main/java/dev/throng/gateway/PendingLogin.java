package dev.throng.gateway;

import dev.throng.gateway.metrics.Counter;
import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.WorldNotice;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A {@link Session}'s login, until its avatar's owner has accepted it. */
final class PendingLogin {
    private final SessionContext context;
    private final Session session;
    private final Identity identity;
    private final OwnerSearch.Login attempt;

    /** Null while the client has time to follow a redirect. */
    private @Nullable OwnerSearch search;

    private GatewayRequest.@Nullable LoginChallenge unansweredChallenge;

    /** When the client last showed that it awaits its login on this connection. */
    private long confirmedNs;

    private int otherSessionEpoch;

    PendingLogin(SessionContext context, Session session, Identity identity, ClientMessage.Login request) {
        this.context = context;
        this.session = session;
        this.identity = identity;
        confirmedNs = session.getStartNs();
        attempt = new OwnerSearch.Login(
                request.spawn(),
                confirmedNs - TimeUnit.MILLISECONDS.toNanos(request.ageMs()),
                request.preferSavedPosition());
    }

    @Nullable
    OwnerSearch findSearch() {
        return search;
    }

    void startSearch() {
        search = new OwnerSearch(context, identity, session.getSessionId(), attempt, 0);
        // After a pause, the release of an abandoned login is in the same batch, and the login must have no effect.
        context.tasks().execute(() -> {
            if (search != null) {
                search.sendRequest();
            }
        });
    }

    void stopSearch() {
        search = null;
    }

    void onConnectionClosed() {
        if (search != null) {
            search.suspendLogin();
        }
    }

    /**
     * Lets the login bring its avatar online or replace the session that it has found, since its client still awaits it. The client of a
     * pending login may have lost this connection unnoticed, got its answer elsewhere, and started that very session.
     */
    void confirmLogin() {
        if (search != null) {
            confirmedNs = context.nanoTime();
            answerChallenge();
            search.onOtherSession(otherSessionEpoch);
        }
    }

    void onChallenged(WorldNotice.LoginChallenged challenged) {
        if (challenged.sessionId() == session.getSessionId()) {
            unansweredChallenge = challenged.challenge();
            if (context.nanoTime() - confirmedNs < GatewayTiming.PENDING_DELAY_NS) {
                answerChallenge();
            }
        }
    }

    void onRefused(long sessionId) {
        if (sessionId == session.getSessionId() && search != null && search.getRegionId() == 0) {
            context.counters().increment(Counter.LOGINS_REFUSED);
            stopSearch();
            session.getChannel().close(CloseCode.REFUSED, "no server has capacity for the login");
        }
    }

    void onBanned(WorldNotice.LoginBanned banned) {
        if (banned.sessionId() == session.getSessionId()) {
            session.getChannel().close(CloseCode.BANNED, banned.reason());
        }
    }

    void onSuperseded(long sessionId) {
        if (sessionId == session.getSessionId()) {
            session.closeFenced();
        }
    }

    void onOtherSession(int sessionEpoch) {
        otherSessionEpoch = Math.max(otherSessionEpoch, sessionEpoch);
        if (search != null && context.nanoTime() - session.getStartNs() < GatewayTiming.PENDING_DELAY_NS) {
            search.onOtherSession(otherSessionEpoch);
        }
    }

    private void answerChallenge() {
        if (search != null && unansweredChallenge != null) {
            search.answerChallenge(unansweredChallenge);
            unansweredChallenge = null;
        }
    }
}
