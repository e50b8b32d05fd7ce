package dev.throng.gateway;

import dev.throng.protocol.client.CloseCode;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.agrona.collections.Long2ObjectHashMap;

/** A gateway's connections and sessions. Closed ones leave the lists at the next sweep, so any call may close one. */
final class ConnectionTable {
    /** A client has one connection per gateway; the others are half-closed leftovers, or belong to a second login. */
    private static final int MAX_CONNECTIONS_PER_AVATAR = 4;

    private final GatewayOptions options;
    private final List<ClientChannel> channels = new ArrayList<>();
    private final List<Session> sessions = new ArrayList<>();
    private final Long2ObjectHashMap<List<ClientChannel>> channelsByAvatar = new Long2ObjectHashMap<>();
    private int connectionCount;
    private int sessionCount;

    ConnectionTable(GatewayOptions options) {
        this.options = options;
    }

    GatewayOptions getOptions() {
        return options;
    }

    int getConnectionCount() {
        return connectionCount;
    }

    int getSessionCount() {
        return sessionCount;
    }

    void addChannel(ClientChannel channel) {
        channels.add(channel);
        connectionCount++;
    }

    void onAuthenticated(long avatarId, ClientChannel channel) {
        List<ClientChannel> siblings = channelsByAvatar.computeIfAbsent(avatarId, _ -> new ArrayList<>(1));
        if (siblings.size() >= MAX_CONNECTIONS_PER_AVATAR) {
            siblings.stream()
                    .filter(sibling -> sibling.getSession() == null)
                    .findFirst()
                    .orElse(siblings.getFirst())
                    .close(CloseCode.UNAVAILABLE, "avatar exceeds maxConnections=" + MAX_CONNECTIONS_PER_AVATAR);
        }
        siblings.add(channel);
    }

    /** {@code avatarId} is 0 for a connection that never authenticated. */
    void onChannelClosed(long avatarId, ClientChannel channel) {
        connectionCount--;
        List<ClientChannel> siblings = channelsByAvatar.get(avatarId);
        if (siblings != null && siblings.remove(channel) && siblings.isEmpty()) {
            channelsByAvatar.remove(avatarId);
        }
    }

    void addSession(Session session) {
        sessions.add(session);
        sessionCount++;
    }

    void onSessionClosed() {
        sessionCount--;
    }

    /** Returns a copy of the avatar's open sessions. */
    List<Session> findSessions(long avatarId) {
        List<Session> found = new ArrayList<>(1);
        for (ClientChannel channel : channelsByAvatar.getOrDefault(avatarId, List.of())) {
            Session session = channel.getSession();
            if (session != null) {
                found.add(session);
            }
        }
        return found;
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
