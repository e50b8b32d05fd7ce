package dev.throng.gateway;

import dev.throng.protocol.node.Prefetchable;
import java.util.concurrent.TimeUnit;

/**
 * Enforces a token bucket on the times at which a client sends, from the times at which its messages arrive. A stalled
 * link delivers a backlog at once, so only the total since the connection opened can prove a violation.
 */
final class SendRateLimit implements Prefetchable {
    enum Verdict {
        ALLOWED,
        /** The client may be compliant, but only if a message was delayed by more than {@code maxDelaySeconds}. */
        BACKLOG_EXCEEDED,
        RATE_EXCEEDED
    }

    private final long tokenNs;
    private final long maxBacklogNs;

    /** The earliest time by which a compliant client can have sent all that has arrived. */
    private long earliestSendNs;

    /** As {@link #earliestSendNs}, for a client whose messages are delayed by at most {@code maxDelaySeconds}. */
    private long earliestRecentSendNs;

    SendRateLimit(int tokensPerSecond, int burstTokens, int maxDelaySeconds, long nowNs) {
        tokenNs = TimeUnit.SECONDS.toNanos(1) / tokensPerSecond;
        maxBacklogNs = tokenNs * (burstTokens + tokensPerSecond * maxDelaySeconds);
        earliestSendNs = nowNs - burstTokens * tokenNs;
        earliestRecentSendNs = nowNs - maxBacklogNs;
    }

    @Override
    public long prefetchState() {
        return earliestSendNs;
    }

    Verdict takeTokens(int tokenCount, long nowNs) {
        earliestSendNs += tokenCount * tokenNs;
        if (earliestSendNs > nowNs) {
            return Verdict.RATE_EXCEEDED;
        }
        earliestRecentSendNs = Math.max(earliestRecentSendNs, nowNs - maxBacklogNs) + tokenCount * tokenNs;
        return earliestRecentSendNs > nowNs ? Verdict.BACKLOG_EXCEEDED : Verdict.ALLOWED;
    }
}
