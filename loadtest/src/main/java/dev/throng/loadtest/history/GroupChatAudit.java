package dev.throng.loadtest.history;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.agrona.collections.Long2LongHashMap;

/**
 * Checks that one client gets each chat of its group intact, once and in its speaker's order, and no other (P3), and that its own rejected
 * chats have no effect (P2). It needs no view, and does not use the stream's numbers.
 */
final class GroupChatAudit {
    /** At the final audit, a chat is missing if its speaker had the confirmation this long ago. It covers two failovers. */
    private static final long MAX_DELIVERY_US = 5_000_000;

    /** The promised retention, less the delay of a delivery. */
    private static final long MIN_RETENTION_US = 28_000_000;

    /** Exceeds the chats that a group sends in the 15 s for which a speaker's client may not read. */
    private static final int MAX_UNMATCHED_CHAT_COUNT = 16_384;

    record Chat(long speakerId, EntityEvent.Chatted event) {}

    /** A chat whose input was due at {@code dueUs}, and whose speaker had it back, or had its result, at {@code confirmedUs}. */
    record ConfirmedChat(Chat chat, long dueUs, long confirmedUs) {}

    private static final class SentChat {
        final String text;
        final long dueUs;
        boolean answered;
        boolean received;
        boolean published;

        SentChat(String text, long dueUs) {
            this.text = text;
            this.dueUs = dueUs;
        }
    }

    private final Session session;
    private final Relations relations;
    private final Map<Long, SentChat> sentChatsBySequence = new HashMap<>(0);
    private final Long2LongHashMap lastSequencesBySpeakerId = new Long2LongHashMap(0);
    /** The received chats that their speakers have not published yet. */
    private final Set<Chat> unmatchedChats = new LinkedHashSet<>(0);
    /** The chats that are owed while the client stays in its group. */
    private final List<ConfirmedChat> awaitedChats = new ArrayList<>(0);
    /** The chats that were confirmed before the client asked to leave or to log out. They are owed in any case. */
    private final List<ConfirmedChat> chatsBeforeExit = new ArrayList<>(0);

    private long loginSequence;
    /** The login or the latest gap. The client is owed no chat that was sent earlier. */
    private long startUs;

    private long receivedUs;
    private long resetUs = Long.MIN_VALUE;
    private boolean logoutRequested;

    GroupChatAudit(Session session, Relations relations) {
        this.session = session;
        this.relations = relations;
    }

    void onLogin(long lastInputSequence, long nowUs) {
        loginSequence = lastInputSequence;
        startUs = nowUs;
        receivedUs = nowUs;
    }

    void onReset(long nowUs) {
        resetUs = nowUs;
    }

    /** Call it before {@link Session#leavingGroupId} changes. */
    void onActionSent(long sequence, Action action, long dueUs) {
        if (action instanceof Action.Chat chat && chat.groupOnly()) {
            sentChatsBySequence.put(sequence, new SentChat(chat.text(), dueUs));
        } else if (action instanceof Action.LeaveGroup || action instanceof Action.Logout) {
            poll();
            chatsBeforeExit.addAll(awaitedChats);
            awaitedChats.clear();
            logoutRequested |= action instanceof Action.Logout;
        }
    }

    void onResult(long sequence, ActionStatus status, long nowUs) {
        SentChat sent = sentChatsBySequence.get(sequence);
        if (sent == null || status == ActionStatus.PENDING) {
            return;
        }
        sent.answered = true;
        if (status != ActionStatus.OK && sent.received) {
            session.reportViolation(Promise.P2, "saw its group chat %d, which was rejected as %s", sequence, status);
        } else if (status == ActionStatus.OK && session.groupChangedUs < sent.dueUs) {
            publishChat(sent, new EntityEvent.Chatted(sequence, session.roster.groupId(), sent.text), nowUs);
        }
        if (status != ActionStatus.OK || sent.received) {
            sentChatsBySequence.remove(sequence);
        }
    }

    void onChat(long speakerId, EntityEvent.Chatted event, long nowUs) {
        receivedUs = nowUs;
        if (event.sequence() < 1) {
            session.reportViolation(Promise.P3, "got a group chat of avatar %d that names no input", speakerId);
            return;
        }
        long lastSequence = lastSequencesBySpeakerId.put(speakerId, event.sequence());
        if (event.sequence() <= lastSequence) {
            session.reportViolation(
                    Promise.P3,
                    "got group chat %d of avatar %d after chat %d",
                    event.sequence(),
                    speakerId,
                    lastSequence);
        }
        relations.onGroupDelivery(speakerId, event.groupId(), nowUs);
        if (session.history.findSession(speakerId) != null) {
            unmatchedChats.add(new Chat(speakerId, event));
            if (unmatchedChats.size() > MAX_UNMATCHED_CHAT_COUNT) {
                unmatchedChats.remove(unmatchedChats.iterator().next());
            }
        }
        if (speakerId == session.avatarId && event.sequence() > loginSequence) {
            onOwnChat(event, nowUs);
        }
    }

    /** A gap needs an interruption as long as the retention, a reset that has hidden a change of group, or a logout that cannot wait. */
    void onGap(long groupId, long nowUs) {
        long sinceUs = nowUs - MIN_RETENTION_US;
        if (receivedUs > sinceUs && resetUs < sinceUs && !session.wasAbsentSince(sinceUs) && !logoutRequested) {
            session.reportViolation(Promise.P3, "had a needless gap in the chat of group %d", groupId);
        }
        startUs = nowUs;
    }

    /** Reports each chat that a later one of its speaker has overtaken. */
    void poll() {
        checkChats(Long.MIN_VALUE, Long.MIN_VALUE);
    }

    void onLoggedOut() {
        checkChats(Long.MIN_VALUE, Long.MAX_VALUE);
    }

    void audit(long nowUs) {
        long overdueUs = session.wasAbsentSince(nowUs) ? Long.MIN_VALUE : nowUs - MAX_DELIVERY_US;
        checkChats(overdueUs, overdueUs);
    }

    private void onOwnChat(EntityEvent.Chatted event, long nowUs) {
        SentChat sent = sentChatsBySequence.get(event.sequence());
        if (sent == null || !sent.text.equals(event.text())) {
            session.reportViolation(
                    Promise.P2,
                    "saw a group chat %d of its own that it never sent or that was rejected",
                    event.sequence());
            return;
        }
        sent.received = true;
        publishChat(sent, event, nowUs);
        if (sent.answered) {
            sentChatsBySequence.remove(event.sequence());
        }
    }

    /** Tells the members in the speaker's roster of the chat, the speaker among them. */
    private void publishChat(SentChat sent, EntityEvent.Chatted event, long nowUs) {
        if (sent.published) {
            return;
        }
        sent.published = true;
        var confirmed = new ConfirmedChat(new Chat(session.avatarId, event), sent.dueUs, nowUs);
        for (long memberId : session.roster.memberIds()) {
            Session member = memberId == session.avatarId ? session : session.history.findSession(memberId);
            if (member != null && member.online) {
                member.confirmedChats.add(confirmed);
            }
        }
    }

    /** The arguments are the times of confirmation before which the chats of the two lists are overdue. */
    private void checkChats(long awaitedOverdueUs, long beforeExitOverdueUs) {
        for (ConfirmedChat confirmed; (confirmed = session.confirmedChats.poll()) != null; ) {
            awaitedChats.add(confirmed);
        }
        if (!awaitedChats.isEmpty()) {
            awaitedChats.removeIf(confirmed -> unmatchedChats.remove(confirmed.chat)
                    || !isAddressee(confirmed)
                    || checkMissingChat(confirmed, awaitedOverdueUs));
        }
        if (!chatsBeforeExit.isEmpty()) {
            chatsBeforeExit.removeIf(confirmed ->
                    unmatchedChats.remove(confirmed.chat) || checkMissingChat(confirmed, beforeExitOverdueUs));
        }
    }

    /** A client that has asked to leave or to log out may have done so before it learns of that. */
    private boolean isAddressee(ConfirmedChat confirmed) {
        return confirmed.dueUs > session.groupChangedUs
                && confirmed.chat.event.groupId() == session.roster.groupId()
                && session.leavingGroupId == 0
                && !logoutRequested;
    }

    /** Returns whether the chat has been judged. */
    private boolean checkMissingChat(ConfirmedChat confirmed, long overdueUs) {
        if (confirmed.dueUs <= startUs) {
            return true;
        }
        Chat chat = confirmed.chat;
        boolean missed = confirmed.confirmedUs < overdueUs
                || lastSequencesBySpeakerId.get(chat.speakerId) >= chat.event.sequence();
        if (missed) {
            session.reportViolation(
                    Promise.P3, "missed group chat %d of member %d", chat.event.sequence(), chat.speakerId);
        }
        return missed;
    }
}
