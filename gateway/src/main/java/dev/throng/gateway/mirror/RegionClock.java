package dev.throng.gateway.mirror;

import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.Transport;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * One tick of a region.
 *
 * @param tickTimeNs a time at which a message can still leave for it, as {@link LeaderClock} converts it
 * @param leaderTickNs its time on the leader's clock, or {@link #UNKNOWN_TIME_NS}
 * @param offsetNs the best estimate of the gateway's clock minus the leader's
 */
public record RegionClock(long tickTimeNs, long leaderTickNs, long offsetNs) {
    private static final long UNKNOWN_TIME_NS = GatewayRequest.Inputs.UNKNOWN_TIME_NS;

    /** A greater slack shows a step of a clock or another leader. */
    private static final long MAX_SLACK_NS = TimeUnit.MILLISECONDS.toNanos(5);

    static RegionClock ofUnknownLeader(long tickTimeNs) {
        return new RegionClock(tickTimeNs, UNKNOWN_TIME_NS, 0);
    }

    public long toLeaderTimeNs(long timeNs) {
        return leaderTickNs == UNKNOWN_TIME_NS ? UNKNOWN_TIME_NS : timeNs - offsetNs;
    }

    /** {@link #tickTimeNs} is early by a renewal's wait for two busy threads. {@code transit} is measured between the I/O threads. */
    public long findLastSendTimeNs(Transport.@Nullable Transit transit) {
        long slackNs = transit == null || leaderTickNs == UNKNOWN_TIME_NS
                ? 0
                : transit.computeSlackNs(tickTimeNs, leaderTickNs);
        return tickTimeNs + (Math.abs(slackNs) <= MAX_SLACK_NS ? slackNs : 0);
    }
}
