package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.MIN_EVICTION_AGE_NS;

import dev.throng.protocol.client.CloseCode;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;

/** A gateway's authenticated connections by avatar, over all session threads. Any thread may call it. */
final class AvatarConnections {
    /** A client has one connection per gateway; the others are half-closed leftovers, or belong to a second login. */
    private static final int MAX_CONNECTIONS_PER_AVATAR = 4;

    private final Map<Long, List<ClientChannel>> channelsByAvatarId = new ConcurrentHashMap<>();

    List<ClientChannel> findChannels(long avatarId) {
        return channelsByAvatarId.getOrDefault(avatarId, List.of());
    }

    void addChannel(long avatarId, ClientChannel channel) {
        channelsByAvatarId.merge(avatarId, List.of(channel), (siblings, _) -> {
            List<ClientChannel> channels = new ArrayList<>(siblings);
            // A ticket can be of an ended session, so its connections displace neither a token's nor an attached one.
            List<ClientChannel> rivals = siblings.stream()
                    .filter(sibling -> sibling.isTicketBased() == channel.isTicketBased())
                    .toList();
            if (rivals.size() >= MAX_CONNECTIONS_PER_AVATAR) {
                ClientChannel evicted =
                        Collections.min(rivals, Comparator.comparingInt(AvatarConnections::getEvictionRank));
                channels.remove(evicted);
                evicted.execute(() -> evicted.close(
                        CloseCode.UNAVAILABLE, "avatar exceeds maxConnections=" + MAX_CONNECTIONS_PER_AVATAR));
            }
            channels.add(channel);
            return channels;
        });
    }

    /** The oldest connection of the lowest rank is displaced. */
    private static int getEvictionRank(ClientChannel channel) {
        Session session = channel.getSession();
        return session == null ? 0 : session.isAttached() ? 2 : 1;
    }

    /** Closes one connection without a session, and returns whether there was one. */
    boolean evictStandby(long nowNs) {
        for (List<ClientChannel> channels : channelsByAvatarId.values()) {
            for (ClientChannel channel : channels) {
                if (channel.getSession() == null
                        && nowNs - channel.getOpenedNs() >= MIN_EVICTION_AGE_NS
                        && channel.tryMarkEvicted()) {
                    channel.execute(
                            () -> channel.close(CloseCode.UNAVAILABLE, "a new connection has displaced this standby"));
                    return true;
                }
            }
        }
        return false;
    }

    void removeChannel(long avatarId, ClientChannel channel) {
        channelsByAvatarId.computeIfPresent(avatarId, (_, channels) -> {
            List<ClientChannel> remaining =
                    channels.stream().filter(other -> other != channel).toList();
            return remaining.isEmpty() ? null : remaining;
        });
    }

    /** As {@link #notifySessions}, for the sessions that are logging in. */
    void notifyLogins(long avatarId, Consumer<PendingLogin> action) {
        notifySessions(avatarId, session -> {
            if (session.findLogin() instanceof PendingLogin login) {
                action.accept(login);
            }
        });
    }

    /** Passes each of the avatar's present sessions to {@code action} on that session's thread, unless it has closed by then. */
    void notifySessions(long avatarId, Consumer<Session> action) {
        for (ClientChannel channel : findChannels(avatarId)) {
            Session session = channel.getSession();
            if (session != null) {
                channel.execute(() -> {
                    if (!session.isClosed()) {
                        action.accept(session);
                    }
                });
            }
        }
    }
}
