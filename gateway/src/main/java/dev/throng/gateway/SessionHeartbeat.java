package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.HEARTBEAT_INTERVAL_NS;
import static dev.throng.gateway.GatewayTiming.LATE_REPORT_INTERVAL_NS;

import dev.throng.protocol.client.GatewayMessage;

/** Tells one session's client of each change of the gateway's health, and repeats that while the session has no view frames. It also reports a late thread. */
final class SessionHeartbeat {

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
        dueNs = nowNs + HEARTBEAT_INTERVAL_NS;
    }

    /** Call it before a frame is sent. The report travels in the frame's packet, so it costs a late thread no system call. */
    void queueLateness(long nowNs) {
        if (tryTakeReport(nowNs)) {
            channel.offerWithNextFrame(LATE);
        }
    }

    /**
     * A separate acknowledgement costs half as much as the overdue frame. After a stall that frame follows at once. A late thread sends
     * its report instead, after which the client expects no packet for a second.
     */
    boolean tryReplaceAcknowledgement(long nowNs) {
        if (tryTakeReport(nowNs)) {
            channel.offerMessage(LATE);
        }
        return reporter.isLate(nowNs) || reporter.isAfterStall(nowNs);
    }

    void poll(boolean sendsFrames, long nowNs) {
        boolean connected = !health.isDisconnected(nowNs);
        // A report of lateness makes the client wait, so a late thread sends no heartbeat without one.
        boolean due = !sendsFrames && nowNs >= (reporter.isLate(nowNs) ? Math.max(dueNs, latenessDueNs) : dueNs);
        if ((connected != channel.isReportedConnected() || due) && channel.isWritable()) {
            dueNs = nowNs + HEARTBEAT_INTERVAL_NS;
            queueLateness(nowNs);
            channel.sendHealth(connected);
        }
    }

    private boolean tryTakeReport(long nowNs) {
        boolean due = reporter.isLate(nowNs) && nowNs >= latenessDueNs;
        latenessDueNs = due ? nowNs + LATE_REPORT_INTERVAL_NS : latenessDueNs;
        return due;
    }
}
