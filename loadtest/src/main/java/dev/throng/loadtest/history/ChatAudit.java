package dev.throng.loadtest.history;

import dev.throng.protocol.game.EntityEvent;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;

/** Checks that a first-tier observer gets each nearby chat once, in order and as the speaker's own client got it (P3). */
final class ChatAudit {
    /** A speaker retains all chats of this many versions: 60 s, four times the longest pause of a slow reader. */
    private static final int RETAINED_VERSIONS = 1_200;

    /** A speaker retains this many chats regardless of their age. */
    private static final int MIN_RETAINED_CHATS = 32;

    /** A chat in {@code version} of its speaker. */
    record Message(long version, EntityEvent.Chatted chat) {}

    private final Session session;

    ChatAudit(Session session) {
        this.session = session;
    }

    /** Publishes a chat of the own avatar. Call it before {@link Session#setVersion} for its version. */
    static void publishChat(Session speaker, Message message) {
        List<Message> chats = speaker.recentChats;
        int startIndex = 0;
        while (chats.size() - startIndex >= MIN_RETAINED_CHATS
                && chats.get(startIndex).version < message.version - RETAINED_VERSIONS) {
            startIndex++;
        }
        speaker.recentChats = append(chats.subList(startIndex, chats.size()), message);
        speaker.lastChatVersion = Math.max(speaker.lastChatVersion, message.version);
    }

    /** Receives all events of one version, which may have several chats. */
    void onEvents(Observation observation, List<EntityEvent> events) {
        long speakerId = observation.entity.id;
        for (int index = 0; index < events.size(); index++) {
            EntityEvent event = events.get(index);
            if (event instanceof EntityEvent.Chatted chat) {
                onChat(observation, chat);
            } else if (event instanceof EntityEvent.Private && speakerId != session.avatarId) {
                session.reportViolation(Promise.P3, "received the private event %s of avatar %d", event, speakerId);
            }
        }
        if (!observation.uncheckedChats.isEmpty()) {
            checkCompleteness(observation);
        }
    }

    /** Compares the chats in the versions that both this client and the speaker's client have received. */
    void checkCompleteness(Observation observation) {
        Session speaker = observation.entity.session;
        if (speaker == null || speaker == session) {
            return;
        }
        long lastVersion = Math.min(observation.getVersion(), speaker.version);
        // Most speakers have said nothing new, and reading their chats would cost several cache misses.
        List<Message> chats =
                speaker.lastChatVersion > observation.chatCheckedVersion ? speaker.recentChats : List.of();
        for (int index = chats.size() - 1; index >= 0; index--) {
            Message spoken = chats.get(index);
            if (spoken.version <= observation.chatCheckedVersion) {
                break;
            }
            if (spoken.version <= lastVersion && !observation.uncheckedChats.contains(spoken)) {
                session.reportViolation(
                        Promise.P3,
                        "did not get chat %d of first-tier avatar %d intact in version %d",
                        spoken.chat.sequence(),
                        speaker.avatarId,
                        spoken.version);
            }
        }
        observation.chatCheckedVersion = Math.max(observation.chatCheckedVersion, lastVersion);
        if (!observation.uncheckedChats.isEmpty()) {
            observation.uncheckedChats = observation.uncheckedChats.stream()
                    .filter(message -> message.version > lastVersion)
                    .collect(Collectors.toUnmodifiableList());
        }
    }

    private void onChat(Observation observation, EntityEvent.Chatted chat) {
        long speakerId = observation.entity.id;
        if (chat.groupId() != 0) {
            session.reportViolation(
                    Promise.P3, "got group chat %d in a version of avatar %d", chat.sequence(), speakerId);
        }
        if (chat.sequence() <= observation.lastChatSequence) {
            session.reportViolation(
                    Promise.P3,
                    "got chat %d of avatar %d after chat %d",
                    chat.sequence(),
                    speakerId,
                    observation.lastChatSequence);
        }
        observation.lastChatSequence = chat.sequence();
        if (speakerId == session.avatarId) {
            return;
        }
        if (observation.entity.session != null) {
            // A chat stays until the speaker's own client has its version; one that is evicted earlier counts as lost.
            observation.uncheckedChats =
                    append(observation.uncheckedChats, new Message(observation.getVersion(), chat));
        }
    }

    /** Returns an immutable list of {@code messages} followed by {@code message}. */
    private static <T> List<T> append(List<T> messages, T message) {
        var appended = new ArrayList<>(messages);
        appended.add(message);
        return List.copyOf(appended);
    }
}
