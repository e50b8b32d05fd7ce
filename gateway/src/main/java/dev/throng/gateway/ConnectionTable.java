package dev.throng.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** One session thread's connections and sessions. Closed ones leave the lists at the next sweep, so any call may close one. */
final class ConnectionTable {
    private final SharedState shared;
    private final List<ClientChannel> channels = new ArrayList<>();
    private final List<Session> sessions = new ArrayList<>();

    private final AtomicInteger sessionCount = new AtomicInteger();

    ConnectionTable(SharedState shared) {
        this.shared = shared;
    }

    /** Any thread may call it. */
    int getSessionCount() {
        return sessionCount.get();
    }

    boolean hasSessions() {
        return !sessions.isEmpty();
    }

    /** Returns the gateway's number of connections, this one included. */
    int addChannel(ClientChannel channel) {
        channels.add(channel);
        return shared.connectionCount.incrementAndGet();
    }

    void onAuthenticated(long avatarId, ClientChannel channel) {
        shared.avatars.addChannel(avatarId, channel);
    }

    /** {@code avatarId} is 0 for a connection that never authenticated. */
    void onChannelClosed(long avatarId, ClientChannel channel) {
        shared.connectionCount.decrementAndGet();
        shared.avatars.removeChannel(avatarId, channel);
    }

    void addSession(Session session) {
        sessions.add(session);
        sessionCount.incrementAndGet();
        shared.sessionCount.incrementAndGet();
    }

    void onSessionClosed() {
        sessionCount.decrementAndGet();
        shared.sessionCount.decrementAndGet();
    }

    void sweepSessions(Consumer<Session> action) {
        sessions.removeIf(Session::isClosed);
        sessions.forEach(action);
    }

    void sweepChannels(Consumer<ClientChannel> action) {
        channels.removeIf(ClientChannel::isClosed);
        channels.forEach(action);
    }
}
