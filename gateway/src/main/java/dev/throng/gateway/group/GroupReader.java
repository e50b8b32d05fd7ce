package dev.throng.gateway.group;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.GroupCursor;
import dev.throng.protocol.game.RosterVersions;
import dev.throng.protocol.node.GroupChat;
import dev.throng.protocol.node.GroupUpdate;
import org.jspecify.annotations.Nullable;

/** One session's position in one group's stream. It sends its client each later chat whose audience has the avatar, in order. */
final class GroupReader {
    /** What the reader waits for. Any state can follow any other. */
    enum State {
        /** It has every event of the latest update, and waits for the next. */
        CURRENT,
        /** It has skipped an update, and reads again once its client is writable. */
        BEHIND,
        /** It waits for the answer to a read. */
        READING
    }

    final long groupId;
    State state = State.BEHIND;
    /** The latest roster of the group that the client has had. */
    long ownRosterVersion;
    /** The input of the avatar's latest chat that the reader has passed, or 0. */
    long ownChatInputSequence;

    private final long avatarId;
    private final long joinRosterVersion;
    private final SessionGroups.Client client;
    /** The client has had all that it is owed up to here. It is {@link GroupSubscriptions#HEAD} until the first update. */
    private long sequence;
    /** Whether the client was in the group before the head at which the reader starts. */
    private final boolean startsWithGap;

    private GroupUpdate.@Nullable Head head;

    GroupReader(long avatarId, GroupCursor cursor, SessionGroups.Client client) {
        this(avatarId, cursor.groupId(), cursor.sequence(), cursor.joinRosterVersion(), false, client);
    }

    private GroupReader(
            long avatarId,
            long groupId,
            long sequence,
            long joinRosterVersion,
            boolean startsWithGap,
            SessionGroups.Client client) {
        this.avatarId = avatarId;
        this.groupId = groupId;
        this.sequence = sequence;
        this.joinRosterVersion = joinRosterVersion;
        this.startsWithGap = startsWithGap;
        this.client = client;
        ownRosterVersion = joinRosterVersion;
    }

    static GroupReader createAtHead(long avatarId, long groupId, boolean startsWithGap, SessionGroups.Client client) {
        return new GroupReader(avatarId, groupId, GroupSubscriptions.HEAD, 0, startsWithGap, client);
    }

    long getSequence() {
        return sequence;
    }

    GroupUpdate.@Nullable Head findHead() {
        return head;
    }

    /** Returns whether the client is at a login that must not complete yet, since a resume would have no cursor. */
    boolean isLoginPositionAwaited() {
        return sequence == GroupSubscriptions.HEAD && !startsWithGap;
    }

    /** Returns whether the stream has shown a leave that the client has had too, and every chat before it. */
    boolean hasReadLeave() {
        return state == State.CURRENT
                && head != null
                && head.sequence() == sequence
                && head.roster().version() >= ownRosterVersion
                && !head.roster().memberIds().contains(avatarId);
    }

    /** Returns whether the home shard has deleted the group, and with it any chat that the client lacks. */
    boolean isGroupDeleted() {
        return state == State.CURRENT && head != null && head.roster().version() == 0;
    }

    void applyUpdate(GroupUpdate update) {
        head = update.head();
        if (sequence == GroupSubscriptions.HEAD) {
            sequence = head.sequence();
            sendCursor(startsWithGap);
        }
        boolean contiguous = update.afterSequence() <= sequence;
        if (contiguous) {
            sendChats(update);
        }
        if (state != State.READING || (contiguous && update.requested())) {
            state = sequence >= head.sequence() ? State.CURRENT : State.BEHIND;
        }
    }

    private void sendChats(GroupUpdate update) {
        long expiredSequence = update.head().expiredSequence();
        if (expiredSequence > sequence && followsJoin(update.head().expiredRosterVersion())) {
            if (!client.isWritable()) {
                return;
            }
            sequence = expiredSequence;
            sendCursor(true);
        }
        boolean skipped = false;
        for (GroupChat chat : update.chats()) {
            if (chat.sequence() <= sequence) {
                continue;
            }
            if (!client.isWritable()) {
                return;
            }
            sequence = chat.sequence();
            if (chat.speakerId() == avatarId) {
                ownChatInputSequence = chat.inputSequence();
            }
            skipped = !followsJoin(chat.audience().version())
                    || !chat.audience().memberIds().contains(avatarId)
                    || client.hasBlocked(chat.speakerId());
            if (!skipped) {
                client.sendChat(new GatewayMessage.GroupChat(
                        groupId, sequence, chat.speakerId(), chat.inputSequence(), chat.text()));
            }
        }
        sequence = Math.max(sequence, update.lastSequence());
        if (skipped) {
            // The expiry of that chat must not look like a gap after a resume.
            sendCursor(false);
        }
    }

    private boolean followsJoin(long storedRosterVersion) {
        return RosterVersions.isSameOrLater(groupId, storedRosterVersion, joinRosterVersion);
    }

    private void sendCursor(boolean gap) {
        client.sendMessage(
                new GatewayMessage.GroupPosition(new GroupCursor(groupId, sequence, joinRosterVersion), gap));
    }
}
