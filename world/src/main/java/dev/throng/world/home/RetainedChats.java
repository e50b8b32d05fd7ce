package dev.throng.world.home;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.GroupChat;
import dev.throng.world.shard.StateHash;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.function.Consumer;
import java.util.function.LongPredicate;
import org.agrona.collections.Long2ObjectHashMap;

/** The replicated recent chats of a home shard's groups. A group without recent chat has no state here. */
final class RetainedChats {
    /** In the shard's time, which never runs faster than a clock. */
    static final int RETENTION_MS = 30_000;
    /** Keeps one group from displacing the others' chats. It exceeds what a full group can have unanswered. */
    static final int MAX_GROUP_BYTES = 4 << 20;

    static final int MAX_SHARD_BYTES = 32 << 20;

    private record StoredChat(long groupId, long sequence, long expiryMs, byte[] encoding) {}

    private static final class ChatQueue {
        final long groupId;
        /** Oldest first, and never empty. */
        final ArrayDeque<StoredChat> chats = new ArrayDeque<>(2);

        int byteCount;

        ChatQueue(long groupId) {
            this.groupId = groupId;
        }
    }

    private final Long2ObjectHashMap<ChatQueue> queuesByGroupId = new Long2ObjectHashMap<>();

    /** Oldest first, which is the order of expiry. */
    private final SequencedSet<StoredChat> allChats = new LinkedHashSet<>();

    private final StateHash hasher = new StateHash();
    private final Consumer<GroupChat> expiryListener;
    private long nowMs;
    private long byteCount;
    private long hash;

    /** {@code expiryListener} gets each chat that is dropped for its age or for room. */
    RetainedChats(Consumer<GroupChat> expiryListener) {
        this.expiryListener = expiryListener;
    }

    /** {@code chat} must follow the retained ones of its group. */
    void addChat(GroupChat chat) {
        ChatQueue queue = appendChat(chat, nowMs + RETENTION_MS, GroupChat.CODEC.encode(chat));
        while (queue.byteCount > MAX_GROUP_BYTES) {
            expireFirstChat(queue);
        }
    }

    /** Call it once for each entry. */
    void advanceTime(int elapsedMs) {
        nowMs += elapsedMs;
        while (!allChats.isEmpty() && (allChats.getFirst().expiryMs <= nowMs || byteCount > MAX_SHARD_BYTES)) {
            expireFirstChat(getQueue(allChats.getFirst()));
        }
    }

    /** Returns the group's chats after {@code afterSequence}, oldest first, up to the one that reaches {@code maxBytes}. */
    List<GroupChat> listChats(long groupId, long afterSequence, int maxBytes) {
        ChatQueue queue = queuesByGroupId.get(groupId);
        if (queue == null) {
            return List.of();
        }
        // Nearly every reader is at the end.
        var unread = new ArrayDeque<StoredChat>();
        for (Iterator<StoredChat> iterator = queue.chats.descendingIterator(); iterator.hasNext(); ) {
            StoredChat stored = iterator.next();
            if (stored.sequence <= afterSequence) {
                break;
            }
            unread.addFirst(stored);
        }
        List<GroupChat> chats = new ArrayList<>();
        for (int listedBytes = 0; listedBytes < maxBytes && !unread.isEmpty(); ) {
            byte[] encoding = unread.remove().encoding;
            listedBytes += encoding.length;
            chats.add(GroupChat.CODEC.decode(encoding));
        }
        return chats;
    }

    /** Returns the sequence of the group's latest retained chat, or 0. */
    long findLastSequence(long groupId) {
        ChatQueue queue = queuesByGroupId.get(groupId);
        return queue == null ? 0 : queue.chats.getLast().sequence;
    }

    /** Removes the groups that {@code filter} accepts, and returns their encoded chats, each group's in order. */
    List<byte[]> removeGroups(LongPredicate filter) {
        List<byte[]> encodings = new ArrayList<>();
        for (StoredChat stored : List.copyOf(allChats)) {
            if (filter.test(stored.groupId)) {
                encodings.add(removeFirstChat(getQueue(stored)).encoding);
            }
        }
        return encodings;
    }

    long getHash() {
        return hash + nowMs;
    }

    void write(ByteWriter writer) {
        writer.writeVarint(nowMs);
        writer.writeVarint(allChats.size());
        for (StoredChat stored : allChats) {
            writer.writeVarint(stored.expiryMs);
            writer.writeBytes(stored.encoding);
        }
    }

    void read(ByteReader reader) {
        removeGroups(_ -> true);
        nowMs = reader.readVarint();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            long expiryMs = reader.readVarint();
            byte[] encoding = reader.readBytes();
            appendChat(GroupChat.CODEC.decode(encoding), expiryMs, encoding);
        }
    }

    private ChatQueue appendChat(GroupChat chat, long expiryMs, byte[] encoding) {
        ChatQueue queue = queuesByGroupId.computeIfAbsent(chat.audience().groupId(), ChatQueue::new);
        var stored = new StoredChat(queue.groupId, chat.sequence(), expiryMs, encoding);
        queue.chats.add(stored);
        allChats.add(stored);
        updateTotals(queue, stored, 1);
        return queue;
    }

    private ChatQueue getQueue(StoredChat stored) {
        return Objects.requireNonNull(queuesByGroupId.get(stored.groupId));
    }

    private void expireFirstChat(ChatQueue queue) {
        expiryListener.accept(GroupChat.CODEC.decode(removeFirstChat(queue).encoding));
    }

    private StoredChat removeFirstChat(ChatQueue queue) {
        StoredChat stored = queue.chats.remove();
        allChats.remove(stored);
        if (queue.chats.isEmpty()) {
            queuesByGroupId.remove(queue.groupId);
        }
        updateTotals(queue, stored, -1);
        return stored;
    }

    /** Adds {@code stored} to the totals with {@code sign} 1, or subtracts it with -1. */
    private void updateTotals(ChatQueue queue, StoredChat stored, int sign) {
        queue.byteCount += sign * stored.encoding.length;
        byteCount += (long) sign * stored.encoding.length;
        hash += sign * (stored.expiryMs + hasher.hashBytes(stored.encoding, 0, stored.encoding.length));
    }
}
