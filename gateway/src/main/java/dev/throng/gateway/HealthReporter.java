package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.DISCONNECTED_PING_POLL_INTERVAL_NS;
import static dev.throng.gateway.GatewayTiming.LATENESS_THRESHOLD_NS;
import static dev.throng.gateway.GatewayTiming.LATE_PING_DELAY_NS;
import static dev.throng.gateway.GatewayTiming.PING_POLL_INTERVAL_NS;
import static dev.throng.gateway.GatewayTiming.SHEDDING_PING_DELAY_NS;

import java.util.LinkedHashMap;
import java.util.Map;

/**
 * Answers the pings of one session thread. A positive answer makes a client with a silent gateway switch. So it is delayed after
 * a stall of this thread, and after a disconnection: the client's gateway may be recovering from the same cause.
 */
final class HealthReporter {

    private static final class Request {
        long earliestAnswerNs;
        long deadlineNs;
        boolean disconnectionReported;
    }

    private final ClusterContext cluster;
    private final Map<HealthRequester, Request> requests = new LinkedHashMap<>();
    private boolean inputAcknowledged;
    private long lateUntilNs = Long.MIN_VALUE;
    private long delayedUntilNs = Long.MIN_VALUE;
    private long answerDueNs = Long.MIN_VALUE;
    private long polledNs;

    HealthReporter(ClusterContext cluster) {
        this.cluster = cluster;
    }

    void onInputAcknowledged() {
        inputAcknowledged = true;
    }

    /** Returns whether the thread has just been late, or is now: a starved one can read its sockets for seconds without a poll. */
    boolean isLate(long nowNs) {
        return nowNs < lateUntilNs || nowNs - polledNs >= LATENESS_THRESHOLD_NS;
    }

    /** Returns whether the thread has missed its polls, so that the next one sends the overdue frames. */
    boolean isAfterStall(long nowNs) {
        return nowNs - polledNs >= 2 * GatewayTiming.SESSION_SWEEP_INTERVAL_NS;
    }

    void onPing(HealthRequester requester, long nowNs) {
        Request request = requests.get(requester);
        if (request == null) {
            request = new Request();
            request.deadlineNs = nowNs + LATE_PING_DELAY_NS;
            request.earliestAnswerNs = nowNs + (cluster.migrations().isShedding() ? SHEDDING_PING_DELAY_NS : 0);
            requests.put(requester, request);
        }
        request.disconnectionReported = false;
    }

    /** Returns when to call again. The thread has had work due for {@code backlogNs}, and has done none of it for {@code stallNs}. */
    long poll(long nowNs, long backlogNs, long stallNs) {
        polledNs = nowNs;
        if (inputAcknowledged) {
            inputAcknowledged = false;
            cluster.health().confirmConnection(nowNs);
        }
        boolean disconnected = cluster.health().isDisconnected(nowNs);
        if (backlogNs >= LATENESS_THRESHOLD_NS) {
            lateUntilNs = nowNs + LATE_PING_DELAY_NS;
        }
        if (disconnected || stallNs >= LATENESS_THRESHOLD_NS) {
            delayedUntilNs = nowNs + LATE_PING_DELAY_NS;
        }
        if (!requests.isEmpty() && nowNs >= answerDueNs) {
            answerDueNs = nowNs + (disconnected ? DISCONNECTED_PING_POLL_INTERVAL_NS : PING_POLL_INTERVAL_NS);
            answerRequests(disconnected, nowNs);
        }
        return requests.isEmpty() ? Long.MAX_VALUE : answerDueNs;
    }

    private void answerRequests(boolean disconnected, long nowNs) {
        boolean confirmed = cluster.health().isConfirmed(nowNs);
        if (!confirmed && !disconnected) {
            cluster.tasks().execute(cluster.health()::requestCheck);
            return;
        }
        for (var iterator = requests.entrySet().iterator(); iterator.hasNext(); ) {
            Map.Entry<HealthRequester, Request> entry = iterator.next();
            HealthRequester requester = entry.getKey();
            Request request = entry.getValue();
            if (requester.isClosed()) {
                iterator.remove();
            } else if (disconnected) {
                request.deadlineNs = nowNs + LATE_PING_DELAY_NS;
                if (!request.disconnectionReported) {
                    request.disconnectionReported = true;
                    requester.sendHealth(false);
                }
            } else if (nowNs >= Math.max(request.earliestAnswerNs, Math.min(delayedUntilNs, request.deadlineNs))) {
                iterator.remove();
                requester.sendHealth(true);
            }
        }
    }
}
