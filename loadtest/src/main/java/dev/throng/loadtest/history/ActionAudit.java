package dev.throng.loadtest.history;

import dev.throng.loadtest.history.HistoryRecord.DeadlineKind;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import java.util.List;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Checks one final outcome per action and the own inventory (P2), and records what other clients must agree with. */
final class ActionAudit {
    private static final long MAX_FINAL_AGE_US = (Limits.TRADE_TIMEOUT_MS + 2_000) * 1000L;

    private static final class UnresolvedAction {
        final Action action;
        final long dueUs;
        boolean pending;
        boolean chatDelivered;
        boolean eventsLost;

        UnresolvedAction(Action action, long dueUs) {
            this.action = action;
            this.dueUs = dueUs;
        }
    }

    private final Session session;
    private final Relations relations;
    private final TreeMap<Long, UnresolvedAction> unresolvedActions = new TreeMap<>();

    /** Chats whose result came before the update that holds their event; both belong to the same version. */
    private final TreeMap<Long, UnresolvedAction> acceptedChats = new TreeMap<>();

    private final Set<Long> itemIds = new TreeSet<>();
    private long loginSequence = -1;
    private boolean logoutRequested;

    ActionAudit(Session session, Relations relations) {
        this.session = session;
        this.relations = relations;
    }

    boolean isSettled() {
        return unresolvedActions.isEmpty() && !relations.hasOpenTrade();
    }

    boolean isLogoutRequested() {
        return logoutRequested;
    }

    List<Long> getItemIds() {
        return List.copyOf(itemIds);
    }

    void setState(AvatarState state, long nowUs) {
        if (loginSequence < 0) {
            loginSequence = state.lastInputSequence();
        }
        itemIds.clear();
        state.itemIds().forEach(itemId -> addItem(itemId, state.version()));
        relations.setState(state, nowUs);
    }

    void onReset(AvatarState state, long nowUs) {
        unresolvedActions.values().forEach(unresolved -> unresolved.eventsLost = true);
        acceptedChats.clear();
        setState(state, nowUs);
    }

    void onSent(long sequence, Action action, long dueUs) {
        if (action instanceof Action.LeaveGroup) {
            session.leavingGroupId = session.roster.groupId();
        }
        unresolvedActions.put(sequence, new UnresolvedAction(action, dueUs));
        if (action instanceof Action.Logout && !logoutRequested) {
            logoutRequested = true;
            session.history.append(new HistoryRecord.LogoutSent(session.sessionId));
        }
        if (isComparedAcrossClients(action)) {
            session.history.append(new HistoryRecord.ActionSent(session.avatarId, sequence, dueUs, action));
        }
    }

    void onResult(long sequence, ActionStatus status) {
        UnresolvedAction unresolved = unresolvedActions.get(sequence);
        if (unresolved == null || (status == ActionStatus.PENDING && unresolved.pending)) {
            if (sequence > loginSequence) {
                session.reportViolation(Promise.P2, "got an extra result %s for input %d", status, sequence);
            }
            return;
        }
        if (isComparedAcrossClients(unresolved.action)) {
            session.history.append(
                    new HistoryRecord.ActionAnswered(session.avatarId, sequence, unresolved.action, status));
        }
        if (status == ActionStatus.PENDING) {
            unresolved.pending = true;
            return;
        }
        unresolvedActions.remove(sequence);
        if (unresolved.action instanceof Action.LeaveGroup) {
            onLeaveAnswered(status);
        }
        session.history.counters.refusedCount.add(status == ActionStatus.REFUSED ? 1 : 0);
        if (unresolved.action instanceof Action.Chat chat && !chat.groupOnly() && !unresolved.eventsLost) {
            if (status == ActionStatus.OK && !unresolved.chatDelivered) {
                acceptedChats.put(sequence, unresolved);
            } else if (status != ActionStatus.OK && unresolved.chatDelivered) {
                session.reportViolation(Promise.P2, "saw its chat %d, which was rejected as %s", sequence, status);
            }
        }
    }

    long prefetchState() {
        return acceptedChats.size();
    }

    void onOwnUpdate(long version, List<EntityEvent> events, long nowUs) {
        for (int index = 0; index < events.size(); index++) {
            EntityEvent event = events.get(index);
            switch (event) {
                case EntityEvent.ItemAdded added -> addItem(added.itemId(), version);
                case EntityEvent.ItemRemoved removed -> removeItem(removed.itemId(), version);
                case EntityEvent.Chatted chat -> onOwnChat(version, chat);
                case EntityEvent.Pushed _,
                        EntityEvent.Teleported _,
                        EntityEvent.TradeOpened _,
                        EntityEvent.TradeClosed _,
                        EntityEvent.GroupChanged _ -> {
                    relations.onOwnEvent(event, version, nowUs);
                    session.history.append(new HistoryRecord.OwnEvent(session.avatarId, version, event));
                }
                default -> {}
            }
        }
        if (!acceptedChats.isEmpty()) {
            session.reportViolation(
                    Promise.P3, "never saw its accepted chats %s by version %d", acceptedChats.keySet(), version);
            acceptedChats.clear();
        }
    }

    void audit(@Nullable AvatarState state, long nowUs) {
        if (state != null && !state.itemIds().stream().sorted().toList().equals(getItemIds())) {
            session.reportViolation(
                    Promise.P2, "ends with items %s, but its events add up to %s", state.itemIds(), itemIds);
        }
        unresolvedActions.forEach((sequence, unresolved) -> {
            if (nowUs - unresolved.dueUs > MAX_FINAL_AGE_US) {
                session.reportMissedDeadline(
                        DeadlineKind.ACTION_UNANSWERED,
                        session.avatarId,
                        unresolved.dueUs,
                        "had no final result for input %d, %s, at the final audit",
                        sequence,
                        unresolved.action);
            }
        });
    }

    private void onOwnChat(long version, EntityEvent.Chatted chat) {
        UnresolvedAction sent = acceptedChats.containsKey(chat.sequence())
                ? acceptedChats.remove(chat.sequence())
                : unresolvedActions.get(chat.sequence());
        if (sent != null && sent.action.equals(new Action.Chat(false, chat.text()))) {
            sent.chatDelivered = true;
        } else {
            session.reportViolation(
                    Promise.P2,
                    "saw a chat %d of its own in version %d that it never sent or that was rejected",
                    chat.sequence(),
                    version);
        }
        ChatAudit.publishChat(session, new ChatAudit.Message(version, chat));
    }

    private void addItem(long itemId, long version) {
        if (!itemIds.add(itemId)) {
            session.reportViolation(Promise.P2, "holds item %d twice in version %d", itemId, version);
        }
    }

    private void removeItem(long itemId, long version) {
        if (!itemIds.remove(itemId)) {
            session.reportViolation(Promise.P2, "lost item %d in version %d, but did not hold it", itemId, version);
        }
    }

    /** A rejected leave keeps the avatar in its group, unless it had already left or another leave is unresolved. */
    private void onLeaveAnswered(ActionStatus status) {
        if (status != ActionStatus.OK
                && status != ActionStatus.NOT_IN_GROUP
                && unresolvedActions.values().stream().noneMatch(other -> other.action instanceof Action.LeaveGroup)) {
            session.leavingGroupId = 0;
        }
    }

    private static boolean isComparedAcrossClients(Action action) {
        return action instanceof Action.Push
                || action instanceof Action.Teleport
                || action instanceof Action.OfferTrade
                || action instanceof Action.AcceptTrade
                || action instanceof Action.Drop
                || action instanceof Action.Pickup;
    }
}
