package dev.throng.client;

import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.GroupCursor;
import dev.throng.protocol.game.EntityEvent;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** A session's positions in its groups' streams. The gateway sets them, and each resume returns them. */
final class GroupCursors {
    private final ClientListener listener;
    private final Map<Long, GroupCursor> cursorsByGroupId = new LinkedHashMap<>(2);

    GroupCursors(ClientListener listener) {
        this.listener = listener;
    }

    List<GroupCursor> listCursors() {
        return List.copyOf(cursorsByGroupId.values());
    }

    /** Call it for each attempt of the login. */
    void clear() {
        cursorsByGroupId.clear();
    }

    void onPosition(GatewayMessage.GroupPosition position) {
        cursorsByGroupId.put(position.cursor().groupId(), position.cursor());
        if (position.gap()) {
            listener.onGroupChatGap(position.cursor().groupId());
        }
    }

    /** {@code speaker} is null if the view lacks it. */
    void onChat(GatewayMessage.GroupChat chat, @Nullable EntityView speaker) {
        cursorsByGroupId.computeIfPresent(chat.groupId(), (_, cursor) -> cursor.withSequence(chat.sequence()));
        listener.onGroupChat(
                Objects.requireNonNullElseGet(speaker, () -> new AbsentSpeaker(chat.speakerId(), chat.groupId())),
                new EntityEvent.Chatted(chat.inputSequence(), chat.groupId(), chat.text()));
    }

    void onEnded(GatewayMessage.GroupEnded ended) {
        cursorsByGroupId.remove(ended.groupId());
        if (ended.gap()) {
            listener.onGroupChatGap(ended.groupId());
        }
    }
}
