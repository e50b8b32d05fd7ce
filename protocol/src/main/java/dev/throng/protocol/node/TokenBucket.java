package dev.throng.protocol.node;

import java.util.concurrent.TimeUnit;

/** A rate limit that starts full. */
public final class TokenBucket implements Prefetchable {
    private final long tokenNs;
    private final long burstNs;
    private long emptyAtNs;

    public TokenBucket(int tokensPerSecond, int burstTokens, long nowNs) {
        tokenNs = TimeUnit.SECONDS.toNanos(1) / tokensPerSecond;
        burstNs = tokenNs * burstTokens;
        emptyAtNs = nowNs - burstNs;
    }

    @Override
    public long prefetchState() {
        return emptyAtNs;
    }

    public boolean tryTake(int tokenCount, long nowNs) {
        long nextEmptyAtNs = Math.max(emptyAtNs, nowNs - burstNs) + tokenCount * tokenNs;
        if (nextEmptyAtNs > nowNs) {
            return false;
        }
        emptyAtNs = nextEmptyAtNs;
        return true;
    }
}
