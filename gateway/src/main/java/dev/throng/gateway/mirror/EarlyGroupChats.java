package dev.throng.gateway.mirror;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * The recent group chats whose roster lists an avatar that the mirror did not have in that group. The frame with that avatar's join can
 * be on its way. The mirror's thread writes, and any thread may use the public methods.
 */
public final class EarlyGroupChats {
    /** @param receivedNs the running clock's time */
    public record Chat(long publishTimeNs, long receivedNs) {}

    /** By listener, an immutable map from each speaker to its latest such chat. */
    private final Map<Long, Map<Long, Chat>> chatsByListenerId = new ConcurrentHashMap<>();

    /** Returns the latest chat of each speaker, by its identifier. */
    public Map<Long, Chat> findChats(long listenerId) {
        return chatsByListenerId.getOrDefault(listenerId, Map.of());
    }

    void addChat(long listenerId, long speakerId, Chat chat) {
        var chatsBySpeakerId = new HashMap<>(findChats(listenerId));
        chatsBySpeakerId.put(speakerId, chat);
        chatsByListenerId.put(listenerId, chatsBySpeakerId);
    }

    /** Removes the listeners whose chats were all received before {@code minReceivedNs}. */
    void removeChatsBefore(long minReceivedNs) {
        chatsByListenerId
                .values()
                .removeIf(chats -> chats.values().stream().allMatch(chat -> chat.receivedNs() < minReceivedNs));
    }
}
