package dev.throng.world.home;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GroupChat;
import dev.throng.protocol.node.GroupUpdate;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.shard.ChannelMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongConsumer;
import java.util.function.LongPredicate;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/**
 * The replicated streams of a home shard's groups. Each chat, and each change of a group's members or of their presence, takes the
 * group's next sequence number. Chats are retained for a time; the other events only change the group's row. See docs/home-shards.md.
 */
final class GroupStreams {
    /** A reader that lacks more asks again, so a catch-up is paced by its client. */
    private static final int MAX_UPDATE_BYTES = 16 << 10;
    /** A message must fit in one entry of the child. */
    private static final int MAX_TRANSFER_MESSAGE_BYTES = 256 << 10;

    /** A group's row. The other components are those of {@link GroupUpdate.Head}, but {@code roster} includes the pending avatars. */
    record Group(
            Roster roster,
            List<Long> onlineMemberIds,
            long sequence,
            long expiredSequence,
            long expiredRosterVersion) {}

    private final HashedTable<Group> groups = HashedTable.createCaching(Group.class, group -> group.roster.groupId());
    private final RetainedChats chats = new RetainedChats(this::recordExpiry);
    private LongConsumer changeListener = _ -> {};

    HashedTable<Group> getGroupTable() {
        return groups;
    }

    RetainedChats getChats() {
        return chats;
    }

    /** Sets the leader's listener for the identifier of each group that has a new event. */
    void setChangeListener(LongConsumer listener) {
        changeListener = listener;
    }

    @Nullable
    Group findGroup(long groupId) {
        return groups.get(groupId);
    }

    /** Returns an empty group if there is none. */
    Group getGroup(long groupId) {
        Group group = groups.get(groupId);
        return group != null ? group : new Group(new Roster(groupId, 0, List.of()), List.of(), 0, 0, 0);
    }

    /** Appends a change of the members or of their presence, and returns the new row. */
    Group appendChange(Roster roster, List<Long> onlineMemberIds) {
        Group changed = storeNextSequence(getGroup(roster.groupId()), roster, onlineMemberIds);
        if (isDissolved(changed)) {
            // The last members must still read their leaves, so the row stays until this chat to nobody expires.
            chats.addChat(new GroupChat(changed.sequence, 0, 0, "", roster));
        }
        return changed;
    }

    /** Appends {@code chat} if its speaker is a member, and returns the action's status. */
    ActionStatus appendChat(GroupMessage.Chat chat) {
        Group group = getGroup(chat.groupId());
        if (!group.roster.memberIds().contains(chat.avatarId())) {
            return ActionStatus.NOT_IN_GROUP;
        }
        long sequence = storeNextSequence(group, group.roster, group.onlineMemberIds).sequence;
        chats.addChat(new GroupChat(sequence, chat.avatarId(), chat.sequence(), chat.text(), group.roster));
        return ActionStatus.OK;
    }

    /** Reads the stream after {@code afterSequence}, or from its head if that is earlier. */
    GroupUpdate readStream(long groupId, long afterSequence, boolean requested, UnaryOperator<Roster> rosterFilter) {
        Group group = getGroup(groupId);
        List<GroupChat> unread = chats.listChats(groupId, afterSequence, MAX_UPDATE_BYTES);
        boolean partial = !unread.isEmpty() && unread.getLast().sequence() < chats.findLastSequence(groupId);
        return new GroupUpdate(
                new GroupUpdate.Head(
                        group.sequence,
                        rosterFilter.apply(group.roster),
                        group.onlineMemberIds,
                        group.expiredSequence,
                        group.expiredRosterVersion),
                Math.min(afterSequence, group.sequence),
                partial ? unread.getLast().sequence() : group.sequence,
                unread,
                requested);
    }

    /** Passes the chats of the {@code moved} groups to {@code childSender}. Call it at the fence, when the child has their rows. */
    void transferChats(LongPredicate moved, Consumer<ChannelMessage> childSender) {
        List<byte[]> encodings = new ArrayList<>();
        int byteCount = 0;
        for (byte[] encoding : chats.removeGroups(moved)) {
            encodings.add(encoding);
            byteCount += encoding.length;
            if (byteCount >= MAX_TRANSFER_MESSAGE_BYTES) {
                childSender.accept(new ChannelMessage.MoveChats(List.copyOf(encodings)));
                encodings.clear();
                byteCount = 0;
            }
        }
        if (!encodings.isEmpty()) {
            childSender.accept(new ChannelMessage.MoveChats(encodings));
        }
    }

    /** The retention of the parent's chats starts again. */
    void installChats(ChannelMessage.MoveChats moved) {
        moved.chats().forEach(encoding -> chats.addChat(GroupChat.CODEC.decode(encoding)));
    }

    private Group storeNextSequence(Group group, Roster roster, List<Long> onlineMemberIds) {
        var next = new Group(
                roster, onlineMemberIds, group.sequence + 1, group.expiredSequence, group.expiredRosterVersion);
        groups.put(next);
        changeListener.accept(roster.groupId());
        return next;
    }

    private void recordExpiry(GroupChat chat) {
        long groupId = chat.audience().groupId();
        Group group = getGroup(groupId);
        if (isDissolved(group) && chats.findLastSequence(groupId) == 0) {
            groups.remove(groupId);
        } else {
            groups.put(new Group(
                    group.roster,
                    group.onlineMemberIds,
                    group.sequence,
                    chat.sequence(),
                    chat.audience().version()));
        }
    }

    /** An empty party is kept, so that its versions still grow when a token fills it again. */
    private static boolean isDissolved(Group group) {
        return group.roster.memberIds().isEmpty() && group.roster.groupId() > Ids.MAX_STUDIO_ID;
    }
}
