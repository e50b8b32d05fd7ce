package dev.throng.gateway;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;

/** One session thread's connections and sessions. A closed connection leaves the list at the next sweep, so any call may close one. */
final class ConnectionTable {
    private final SharedState shared;
    private final List<ClientChannel> channels = new ArrayList<>();
    private final SessionTable sessions = new SessionTable();

    private final AtomicInteger sessionCount = new AtomicInteger();

    ConnectionTable(SharedState shared) {
        this.shared = shared;
    }

    /** Any thread may call it. */
    int getSessionCount() {
        return sessionCount.get();
    }

    SessionTable getSessions() {
        return sessions;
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

    /** Returns the session's index in {@link #getSessions}. */
    int addSession(Session session) {
        sessionCount.incrementAndGet();
        shared.sessionCount.incrementAndGet();
        return sessions.addSession(session);
    }

    void removeSession(int index) {
        sessions.removeSession(index);
        sessionCount.decrementAndGet();
        shared.sessionCount.decrementAndGet();
    }

    void sweepChannels(Consumer<ClientChannel> action) {
        channels.removeIf(ClientChannel::isClosed);
        channels.forEach(action);
    }
}
