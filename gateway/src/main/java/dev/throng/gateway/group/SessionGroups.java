package dev.throng.gateway.group;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.GroupCursor;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GroupUpdate;
import dev.throng.protocol.node.WorldNotice;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The group streams that one session reads: its group's, and each former group's up to the leave. The client gets a cursor before the
 * version or the attachment that puts it into a group, and keeps it until it has had both sides of the leave: its own version and the
 * stream's event. Call every method on the session's thread.
 */
public final class SessionGroups {
    /** The session's side. */
    public interface Client {
        /** Returns whether the client has had a view frame, and keeps up. */
        boolean isWritable();

        void sendMessage(GatewayMessage message);

        /** Sends the chat at once, or in the packet of the next view frame. Call it only if {@link #isWritable}. */
        void sendChat(GatewayMessage.GroupChat chat);

        /** Returns whether the client gets no chat of {@code otherId}. */
        default boolean hasBlocked(long otherId) {
            return false;
        }

        /** Reports the online members of the avatar's group, when they have changed. */
        void onPresenceChange(List<Long> onlineMemberIds);
    }

    private static final long NO_LOGOUT = -1;

    private final long avatarId;
    private final GroupSubscriptions subscriptions;
    private final Executor clusterThread;
    private final Client client;
    /** The cluster thread calls it. */
    private final Consumer<GroupUpdate> updateHandler;
    /** Oldest first. */
    private final List<GroupReader> readers = new ArrayList<>(1);
    /** The group in the latest own version that the client has been sent, or null while a resumed view has not caught up. */
    private @Nullable Long ownGroupId;

    private List<Long> onlineMemberIds = List.of();
    /** Whether {@link #onFrameSent} can have work. */
    private boolean reviewDue;

    /** The own chat that precedes the logout, 0 if there is none, or {@link #NO_LOGOUT}. */
    private long lastChatInputSequence = NO_LOGOUT;

    private boolean finishing;
    /** The groups whose readers {@link #close} has removed. */
    private List<Long> closedGroupIds = List.of();

    public SessionGroups(
            long avatarId,
            GroupSubscriptions subscriptions,
            Executor clusterThread,
            Executor sessionThread,
            Client client) {
        this.avatarId = avatarId;
        this.subscriptions = subscriptions;
        this.clusterThread = clusterThread;
        this.client = client;
        updateHandler = update -> sessionThread.execute(() -> onUpdate(update));
    }

    /** Starts a login at the head of its group's stream. */
    public void startLogin(Roster roster) {
        setOwnRoster(roster, false);
    }

    /** Continues from {@code cursors}, which are the client's claim. A group that the avatar has not been in lately ends with a gap. */
    public void startResume(WorldNotice.Attached attached, List<GroupCursor> cursors) {
        for (GroupCursor cursor : cursors) {
            long groupId = cursor.groupId();
            if (groupId != attached.state().roster().groupId()
                    && attached.membershipChanges().stream().noneMatch(change -> change.previousGroupId() == groupId)) {
                client.sendMessage(new GatewayMessage.GroupEnded(groupId, true));
            } else if (findReader(groupId) == null) {
                addReader(new GroupReader(avatarId, cursor, client));
            }
        }
    }

    /** Call it for each roster in the own avatar's versions, before their frame is sent. */
    public void onRosterEvent(Roster roster) {
        if (roster.groupId() != 0 && findReader(roster.groupId()) == null) {
            var cursor = new GroupCursor(roster.groupId(), 0, roster.version());
            addReader(new GroupReader(avatarId, cursor, client));
            client.sendMessage(new GatewayMessage.GroupPosition(cursor, false));
        }
        // A reader must not end before the frame has been sent.
        ownGroupId = null;
    }

    /** Call it once the client has been sent the attachment's version, and after each later frame that changes the roster. */
    public void onRosterSent(Roster roster) {
        setOwnRoster(roster, true);
    }

    public void onFrameSent() {
        if (reviewDue) {
            reviewReaders();
        }
    }

    /** As {@link dev.throng.protocol.node.Prefetchable#prefetchState}, for {@link #onFrameSent}. */
    public long prefetchState() {
        return reviewDue ? 1 : 0;
    }

    /** Returns whether the view may send its first frame, which completes a login. */
    public boolean canStartView() {
        return readers.stream().noneMatch(GroupReader::isLoginPositionAwaited);
    }

    /**
     * Reads the heads while the region applies the logout, so that its acknowledgement waits for no further round trip.
     *
     * @param chatInputSequence the input of the session's last group chat, or 0
     */
    public void onLogoutRelayed(long chatInputSequence) {
        if (lastChatInputSequence == NO_LOGOUT) {
            lastChatInputSequence = chatInputSequence;
            readers.forEach(this::startRead);
        }
    }

    /**
     * Returns whether the client has been sent its own chats, and every other that preceded its logout. The first call is for the session's
     * last version. If {@code timedOut}, the other streams end with a gap.
     */
    public boolean tryFinishStreams(boolean timedOut) {
        if (!finishing) {
            finishing = true;
            if (lastChatInputSequence == NO_LOGOUT
                    || readers.stream().noneMatch(reader -> reader.ownChatInputSequence >= lastChatInputSequence)) {
                readers.forEach(this::startRead);
            }
        }
        List<GroupReader> unfinished = readers.stream()
                .filter(reader -> reader.state != GroupReader.State.CURRENT)
                .toList();
        if (timedOut) {
            unfinished.forEach(reader -> endReader(reader, true));
        }
        return timedOut || unfinished.isEmpty();
    }

    /** The client keeps its cursors for its next resume. */
    public void close() {
        closedGroupIds = readers.stream().map(reader -> reader.groupId).toList();
        List.copyOf(readers).forEach(this::removeReader);
    }

    /**
     * Tells a client whose session ends without a last view frame that it may lack chat of each group that it was reading.
     *
     * @param cursors those of a resume that has not been started
     */
    public void abortStreams(List<GroupCursor> cursors, Roster finalRoster) {
        Set<Long> groupIds = new LinkedHashSet<>(closedGroupIds);
        cursors.forEach(cursor -> groupIds.add(cursor.groupId()));
        readers.forEach(reader -> groupIds.add(reader.groupId));
        if (finalRoster.groupId() != 0) {
            groupIds.add(finalRoster.groupId());
        }
        close();
        groupIds.forEach(groupId -> client.sendMessage(new GatewayMessage.GroupEnded(groupId, true)));
    }

    private void setOwnRoster(Roster roster, boolean gapIfUnread) {
        ownGroupId = roster.groupId();
        GroupReader reader = findReader(roster.groupId());
        if (reader == null && roster.groupId() != 0) {
            reader = GroupReader.createAtHead(avatarId, roster.groupId(), gapIfUnread, client);
            addReader(reader);
        }
        if (reader != null) {
            reader.ownRosterVersion = roster.version();
        }
        reviewReaders();
    }

    private void onUpdate(GroupUpdate update) {
        GroupReader reader = findReader(update.getGroupId());
        if (reader != null) {
            reader.applyUpdate(update);
            reviewReaders();
        }
    }

    private void reviewReaders() {
        reviewDue = false;
        for (int index = readers.size() - 1; index >= 0; index--) {
            GroupReader reader = readers.get(index);
            if (reader.state == GroupReader.State.BEHIND) {
                if (client.isWritable()) {
                    startRead(reader);
                } else {
                    reviewDue = true;
                }
            }
            if (ownGroupId == null) {
                continue;
            }
            if (ownGroupId == reader.groupId) {
                reportPresence(reader.findHead());
            } else if (reader.hasReadLeave() || reader.isGroupDeleted()) {
                endReader(reader, reader.isGroupDeleted());
            }
        }
    }

    private void reportPresence(GroupUpdate.@Nullable Head head) {
        if (head != null && !head.onlineMemberIds().equals(onlineMemberIds)) {
            onlineMemberIds = head.onlineMemberIds();
            client.onPresenceChange(onlineMemberIds);
        }
    }

    private @Nullable GroupReader findReader(long groupId) {
        for (GroupReader reader : readers) {
            if (reader.groupId == groupId) {
                return reader;
            }
        }
        return null;
    }

    private void addReader(GroupReader reader) {
        if (readers.size() == SessionLimits.MAX_GROUP_CURSOR_COUNT) {
            endReader(readers.getFirst(), true);
        }
        readers.add(reader);
        startRead(reader);
    }

    private void startRead(GroupReader reader) {
        reader.state = GroupReader.State.READING;
        long afterSequence = reader.getSequence();
        clusterThread.execute(() -> subscriptions.readStream(reader.groupId, afterSequence, updateHandler));
    }

    private void endReader(GroupReader reader, boolean gap) {
        removeReader(reader);
        client.sendMessage(new GatewayMessage.GroupEnded(reader.groupId, gap));
    }

    private void removeReader(GroupReader reader) {
        readers.remove(reader);
        clusterThread.execute(() -> subscriptions.removeReader(reader.groupId, updateHandler));
    }
}
