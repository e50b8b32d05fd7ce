package dev.throng.gateway;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GatewayRequest;

/** One session's side of the home shards' queues. A queued login gets its position instead of the much more frequent heartbeats. */
final class SessionQueue {
    private final SessionContext context;
    private final ClientChannel channel;
    private int loginPosition;
    private int travellerCount = 1;
    private long dueNs = Long.MIN_VALUE;

    SessionQueue(SessionContext context, ClientChannel channel) {
        this.context = context;
        this.channel = channel;
    }

    void setRoster(Roster roster) {
        travellerCount = Math.max(1, roster.memberIds().size());
    }

    void onPosition(int position, boolean loggingIn) {
        if (loggingIn) {
            loginPosition = position;
        } else if (channel.isWritable()) {
            channel.sendMessage(new GatewayMessage.QueuePosition(position));
        }
    }

    /** Returns whether the login is queued. The health message makes the client confirm that it still waits. */
    boolean pollLogin(long nowNs) {
        if (loginPosition != 0 && channel.isWritable() && tryTakeTurn(nowNs)) {
            channel.sendMessage(new GatewayMessage.QueuePosition(loginPosition));
            channel.sendHealth(!context.cluster().health().isDisconnected(nowNs));
        }
        return loginPosition != 0;
    }

    void waitForTeleport(long avatarId, long sessionId) {
        if (tryTakeTurn(context.nanoTime())) {
            context.sendRequest(new GatewayRequest.WaitForTeleport(
                    context.shared().homeMap.findShardId(avatarId), avatarId, sessionId, travellerCount));
        }
    }

    private boolean tryTakeTurn(long nowNs) {
        boolean due = nowNs >= dueNs;
        dueNs = due ? nowNs + GatewayTiming.QUEUE_INTERVAL_NS : dueNs;
        return due;
    }
}
