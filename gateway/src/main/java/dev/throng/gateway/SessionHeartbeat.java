package dev.throng.gateway;

import java.util.concurrent.TimeUnit;

/** Tells one session's client of each change of the gateway's health, and repeats that while the session has no view frames. */
final class SessionHeartbeat {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(70);

    private final ClusterHealth health;
    private final ClientChannel channel;
    private long dueNs;

    SessionHeartbeat(ClusterHealth health, ClientChannel channel, long nowNs) {
        this.health = health;
        this.channel = channel;
        dueNs = nowNs + INTERVAL_NS;
    }

    void poll(boolean sendsFrames, long nowNs) {
        boolean connected = !health.isDisconnected(nowNs);
        if ((connected != channel.isReportedConnected() || (!sendsFrames && nowNs >= dueNs)) && channel.isWritable()) {
            dueNs = nowNs + INTERVAL_NS;
            channel.sendHealth(connected);
        }
    }
}
