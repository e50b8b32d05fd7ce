package dev.throng.gateway;

import dev.throng.protocol.client.GatewayMessage;
import java.util.concurrent.TimeUnit;

/** Tells one session's client of each change of the gateway's health, and repeats that while the session has no view frames. It also reports a late thread. */
final class SessionHeartbeat {
    private static final long INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(70);

    /** A client allows 1.5 s of silence after each report. */
    private static final long LATENESS_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(250);

    private static final byte[] LATE = GatewayMessage.CODEC.encode(new GatewayMessage.Late());

    private final HealthReporter reporter;
    private final ClusterHealth health;
    private final ClientChannel channel;
    private long dueNs;
    private long latenessDueNs = Long.MIN_VALUE;

    SessionHeartbeat(ClusterHealth health, HealthReporter reporter, ClientChannel channel, long nowNs) {
        this.reporter = reporter;
        this.health = health;
        this.channel = channel;
        dueNs = nowNs + INTERVAL_NS;
    }

    /** Call it before a frame is sent. The report travels in the frame's packet, so it costs a late thread no system call. */
    void queueLateness(long nowNs) {
        if (reporter.isLate(nowNs) && nowNs >= latenessDueNs) {
            latenessDueNs = nowNs + LATENESS_INTERVAL_NS;
            channel.offerWithNextFrame(LATE);
        }
    }

    void poll(boolean sendsFrames, long nowNs) {
        boolean connected = !health.isDisconnected(nowNs);
        if ((connected != channel.isReportedConnected() || (!sendsFrames && nowNs >= dueNs)) && channel.isWritable()) {
            dueNs = nowNs + INTERVAL_NS;
            queueLateness(nowNs);
            channel.sendHealth(connected);
        }
    }
}
