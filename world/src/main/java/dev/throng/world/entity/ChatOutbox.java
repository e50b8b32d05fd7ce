package dev.throng.world.entity;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Limits;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps an avatar's group chats, and a leave that follows them, in order. Only the messages of one owner share a channel, so after a
 * handoff the next ones wait until the earlier chats are answered.
 *
 * @param unansweredCount the chats that the owner with {@code ownershipEpoch} has sent, and that have no reply yet
 */
record ChatOutbox(int unansweredCount, long ownershipEpoch, List<GroupMessage> queued) {
    static final ChatOutbox EMPTY = new ChatOutbox(0, 0, List.of());
    static final RecordCodec<ChatOutbox> CODEC = RecordCodec.of(ChatOutbox.class);
    /** Holds the unresolved actions of a session, and those of the session that it has replaced. */
    private static final int MAX_MESSAGE_COUNT = 2 * Limits.MAX_UNRESOLVED_ACTIONS;

    boolean isEmpty() {
        return unansweredCount == 0;
    }

    boolean isFull() {
        return unansweredCount + queued.size() >= MAX_MESSAGE_COUNT;
    }

    /** Sends or queues {@code message} at the owner with {@code currentEpoch}, and returns the new outbox. */
    ChatOutbox addMessage(GroupMessage message, long currentEpoch, MessageSender sender) {
        if (!isEmpty() && currentEpoch != ownershipEpoch) {
            return new ChatOutbox(
                    unansweredCount,
                    ownershipEpoch,
                    Stream.concat(queued.stream(), Stream.of(message)).toList());
        }
        sender.sendToGroup(message);
        return message instanceof GroupMessage.Chat ? new ChatOutbox(unansweredCount + 1, currentEpoch, queued) : this;
    }

    /** Counts a reply, sends the queued messages if it was the last, and returns the new outbox. */
    ChatOutbox applyReply(long currentEpoch, MessageSender sender) {
        if (unansweredCount > 1) {
            return new ChatOutbox(unansweredCount - 1, ownershipEpoch, queued);
        }
        ChatOutbox next = EMPTY;
        for (GroupMessage message : queued) {
            next = next.addMessage(message, currentEpoch, sender);
        }
        return next;
    }
}
