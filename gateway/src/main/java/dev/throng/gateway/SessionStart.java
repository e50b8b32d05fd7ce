package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.ATTACH_TIMEOUT_NS;
import static dev.throng.gateway.GatewayTiming.PENDING_DELAY_NS;

import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.GroupCursor;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a {@link Session} needs only until its first frame or its reset. */
final class SessionStart {

    /** Empty for a new view. */
    final byte[] cursor;

    final List<GroupCursor> groupCursors;

    /**
     * Held back for the view's first frame. A client that changed gateways between the two would have no cursor, and would need a
     * reset.
     */
    GatewayMessage.@Nullable Attached unsentAttached;

    /** From this running time on, the session has had no answer. */
    private long startRunningNs;

    private boolean pendingReported;

    /** {@code resume} is null for a login. */
    SessionStart(ClientMessage.@Nullable Resume resume, long runningNs) {
        cursor = resume == null ? new byte[0] : resume.cursor();
        groupCursors = resume == null ? List.of() : resume.groupCursors();
        startRunningNs = runningNs;
    }

    void restartTimeout(long runningNs) {
        startRunningNs = runningNs;
    }

    /** {@code ageNs} is the time since the login or resume. */
    void checkTimeouts(ClientChannel channel, SessionState state, long ageNs, long runningNs) {
        if (!state.isAttached() && runningNs - startRunningNs >= ATTACH_TIMEOUT_NS) {
            channel.closeTimedOut("the avatar's owner has not answered");
        } else if ((state == SessionState.LOGGING_IN || unsentAttached != null)
                && !pendingReported
                && ageNs >= PENDING_DELAY_NS) {
            pendingReported = true;
            channel.sendMessage(new GatewayMessage.LoginPending());
        }
    }
}
