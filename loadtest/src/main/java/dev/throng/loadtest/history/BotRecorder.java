package dev.throng.loadtest.history;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.client.CrowdSummary;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.UpdateBatch;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.node.Prefetchable;
import java.util.List;
import java.util.SplittableRandom;
import org.jspecify.annotations.Nullable;

/**
 * Records one login of one bot. The bot passes it every listener callback and tells it what it sends, all on the bot's
 * thread. It owns {@link EntityView#attachment()}. In a large run most bots audit only their own avatar among the entities of
 * their view; see {@link Sampling#isViewAudited}.
 */
public final class BotRecorder implements ClientListener, Prefetchable {
    private static final long NO_TIME = Long.MIN_VALUE;

    /** A poll costs about ten cache misses, and no audit but that of the view needs one every tick. */
    private static final int UNAUDITED_POLL_INTERVAL = 8;

    private final Session session;
    private final HistoryRecorder history;
    private final Relations relations;
    private final ActivityLog activity;
    private final InputAudit inputs;
    private final ActionAudit actions;
    private final ViewAudit view;
    private final MemberAudit members;
    private final GroupChatAudit groupChats;
    private final LatencySampler latency;
    private final ViewSampler viewSampler;
    private final VoiceAudit voice;
    private final ArrivalSampler arrivals;
    private final boolean viewAudited;
    private final long avatarId;
    private @Nullable ClientLoop loop;
    private long frameTimeUs = NO_TIME;
    private boolean reconnecting;
    private long reconnectDeadlineUs;
    private boolean reading = true;
    private boolean ended;
    private int regionId;
    private int ownerNodeId = -1;
    private int gatewayNodeId = -1;

    BotRecorder(Session session, boolean viewAudited, long loginDueUs) {
        this.viewAudited = viewAudited;
        avatarId = session.avatarId;
        this.session = session;
        history = session.history;
        var random = new SplittableRandom(history.plan.seed() * 31 + session.avatarId);
        relations = new Relations(session);
        activity = new ActivityLog(session);
        inputs = new InputAudit(session, activity);
        actions = new ActionAudit(session, relations);
        latency = new LatencySampler(session, relations, random);
        view = new ViewAudit(session, new ChatAudit(session), latency);
        members = new MemberAudit(session, relations);
        groupChats = new GroupChatAudit(session, relations);
        viewSampler = new ViewSampler(session, relations, view, random);
        voice = new VoiceAudit(session, relations);
        arrivals = new ArrivalSampler(session, loginDueUs);
    }

    /** Sets the view of the bot's client. Call it directly after the login has started. */
    public void setView(ClientView clientView) {
        session.setView(clientView);
    }

    /** Sets the loop of the bot's client, which tells how long each message has waited in its socket. */
    public void setLoop(ClientLoop clientLoop) {
        loop = clientLoop;
    }

    @Override
    public long prefetchState() {
        return session.prefetchState()
                + activity.prefetchState()
                + inputs.prefetchState()
                + actions.prefetchState()
                + view.prefetchState()
                + (latency.hasProbes() ? 1 : 0);
    }

    /** Records an input that was due at {@code dueNs}. It also drives the periodic checks, so call it at 20 Hz. */
    public void onInputSent(long sequence, Input input, long dueNs) {
        if (!session.online) {
            return;
        }
        long nowUs = history.getTimeUs();
        long dueUs = history.toTimeUs(dueNs);
        frameTimeUs = NO_TIME;
        session.onTick(dueUs, nowUs);
        if (reconnecting) {
            updateAbsence();
        }
        boolean current = inputs.isCurrent(nowUs);
        activity.advance(nowUs, current);
        activity.countInput(nowUs - dueUs);
        inputs.onSent(sequence, input, dueUs);
        if (input.action() != null) {
            groupChats.onActionSent(sequence, input.action(), dueUs);
            actions.onSent(sequence, input.action(), dueUs);
            if (input.action() instanceof Action.Teleport) {
                arrivals.onTeleportSent(dueUs);
            }
        }
        if (viewAudited && !session.wasAbsentSince(nowUs)) {
            activity.countObservations(view.getFirstTierCount(), view.getMarkedCount());
        }
        if (viewAudited || sequence % UNAUDITED_POLL_INTERVAL == 0) {
            pollAudits(nowUs);
        }
    }

    /** Returns the next 60-byte frame to pass to {@code sendVoice} at once. */
    public byte[] createVoiceFrame() {
        return voice.createFrame(history.getTimeUs());
    }

    public void onPinChange(long avatarId, boolean pinned) {
        relations.setPinned(avatarId, pinned, history.getTimeUs());
    }

    /** Records a deliberate reconnect. The client is absent until its next {@link #onGatewayChange}, if that is timely. */
    public void onReconnect(long delayMs) {
        reconnecting = true;
        reconnectDeadlineUs = history.getTimeUs() + delayMs * 1000 + Allowances.MAX_RECONNECT_US;
        view.onReconnect(delayMs);
        arrivals.onReconnect(history.getTimeUs() + delayMs * 1000);
        updateAbsence();
    }

    /** Records that the bot stops or resumes reading. */
    public void onReadingChange(boolean newReading) {
        reading = newReading;
        view.onReadingChange(history.getTimeUs());
        updateAbsence();
    }

    /** Returns whether the session has ended, or has no unresolved action, open trade or overdue input. */
    public boolean isSettled() {
        return ended || (session.online && actions.isSettled() && inputs.hasNoOverdueInput(history.getTimeUs()));
    }

    /** Records the final audit and ends the recording. {@code state} is the client's, or null before login. */
    public void audit(@Nullable AvatarState state) {
        if (session.online) {
            long nowUs = history.getTimeUs();
            inputs.audit(nowUs);
            actions.audit(state, nowUs);
            groupChats.audit(nowUs);
        }
        endSession(CloseReason.CLOSED_BY_APPLICATION, "final audit");
    }

    @Override
    public void onQueuePosition(int position) {
        history.append(new HistoryRecord.LoginQueued(session.sessionId));
    }

    @Override
    public void onAccessAreas(List<AccessArea> areas) {
        inputs.onAccessAreas(areas, history.getTimeUs());
    }

    @Override
    public void onLoginPending() {
        history.append(new HistoryRecord.LoginPending(session.sessionId));
    }

    @Override
    public void onLoggedIn(AvatarState state) {
        if (ended) {
            return;
        }
        if (session.online || state.avatarId() != session.avatarId) {
            session.reportViolation(Promise.P1, "was given an extra or foreign avatar %d", state.avatarId());
            return;
        }
        long nowUs = getEventTimeUs();
        history.append(new HistoryRecord.LoggedIn(session.sessionId, state));
        history.counters.avatarCount.increment();
        session.onTick(nowUs, nowUs);
        inputs.onLogin(state, nowUs);
        groupChats.onLogin(state.lastInputSequence(), nowUs);
        actions.setState(state, nowUs);
        activity.start(nowUs);
        view.start(nowUs);
        members.startView(nowUs);
        viewSampler.start(nowUs);
        arrivals.onArrival(nowUs);
        session.online = true;
        session.firstVersion = state.version();
        history.addSession(session);
    }

    @Override
    public void onStateReset(AvatarState state) {
        if (session.online) {
            long nowUs = getEventTimeUs();
            history.append(new HistoryRecord.StateReset(state));
            activity.advance(nowUs, inputs.isCurrent(nowUs));
            inputs.onReset(state, nowUs);
            groupChats.onReset(nowUs);
            members.startView(nowUs);
            actions.onReset(state, nowUs);
        }
    }

    @Override
    public void onActionResult(long sequence, ActionStatus status) {
        if (session.online) {
            actions.onResult(sequence, status);
            groupChats.onResult(sequence, status, getEventTimeUs());
        }
    }

    @Override
    public void onGroupChat(EntityView speaker, EntityEvent.Chatted chat) {
        if (session.online) {
            groupChats.onChat(speaker.id(), chat, getEventTimeUs());
        }
    }

    @Override
    public void onGroupChatGap(long groupId) {
        if (session.online) {
            groupChats.onGap(groupId, getEventTimeUs());
        }
    }

    @Override
    public void onVoice(long speakerId, byte[] frame) {
        if (session.online) {
            voice.onFrame(speakerId, frame, getEventTimeUs());
        }
    }

    @Override
    public void onGatewayChange(int nodeId) {
        gatewayNodeId = nodeId;
        reconnecting = false;
        updateAbsence();
        recordRoute(-1);
    }

    @Override
    public void onBytesReceived(int byteCount) {
        activity.countBytes(byteCount);
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        if (reason == CloseReason.REFUSED) {
            history.counters.refusedCount.increment();
        } else if (reason == CloseReason.LOGGED_OUT && session.online) {
            groupChats.onLoggedOut();
        }
        endSession(reason, detail);
    }

    @Override
    public void onEnter(EntityView entity) {
        if (session.online && !Ids.isAvatar(entity.id())) {
            history.getEntity(entity.id()).recordObject(entity);
        }
        if (isAudited(entity)) {
            view.onEnter(entity, getFrameTimeUs());
            if (entity.id() == session.avatarId) {
                inputs.onOwnEntry(entity);
            }
        }
    }

    @Override
    public void onUpdate(EntityView entity, List<EntityEvent> events) {
        if (isAudited(entity) && view.onUpdate(entity, events, getFrameTimeUs())) {
            inputs.onOwnUpdate(events, frameTimeUs);
            arrivals.onOwnUpdate(events, frameTimeUs);
            actions.onOwnUpdate(entity.version(), events, frameTimeUs);
        }
    }

    @Override
    public void onUpdates(UpdateBatch updates) {
        if (viewAudited && session.online) {
            view.onUpdates(updates, getFrameTimeUs());
        }
    }

    @Override
    public void onAcknowledged(EntityView ownAvatar, long lastInputSequence) {
        if (!session.online) {
            return;
        }
        long nowUs = getFrameTimeUs();
        activity.advance(nowUs, inputs.isCurrent(nowUs));
        long delayUs = inputs.onAcknowledged(ownAvatar, lastInputSequence, nowUs);
        if (!reconnecting) {
            arrivals.onAcknowledged(nowUs);
        }
        if (ownAvatar.regionId() != regionId || ownAvatar.ownerNodeId() != ownerNodeId) {
            boolean handoff = regionId != 0 && ownAvatar.regionId() != regionId;
            history.counters.handoffCount.add(handoff ? 1 : 0);
            regionId = ownAvatar.regionId();
            ownerNodeId = ownAvatar.ownerNodeId();
            recordRoute(handoff ? delayUs : -1);
        }
    }

    @Override
    public void onTierChange(EntityView entity) {
        latency.onExit(entity, getFrameTimeUs());
        if (isAudited(entity)) {
            view.onTierChange(entity, getFrameTimeUs());
        }
    }

    @Override
    public void onStaleChange(EntityView entity) {
        if (viewAudited && session.online) {
            view.onStaleChange(entity, getEventTimeUs());
        }
    }

    @Override
    public void onLeave(EntityView entity) {
        latency.onExit(entity, getFrameTimeUs());
        if (isAudited(entity)) {
            view.onLeave(entity);
        }
        if (session.online) {
            members.onLeave(entity, frameTimeUs);
        }
    }

    @Override
    public void onCrowdSummary(CrowdSummary summary) {
        viewSampler.onCrowdSummary(summary, getFrameTimeUs());
    }

    @Override
    public int[] allocateCrowdCounts(int length) {
        return viewSampler.allocateCrowdCounts(length);
    }

    @Override
    public boolean observesOtherEntities() {
        return viewAudited;
    }

    @Override
    public void onViewReset() {
        if (session.online) {
            long nowUs = getEventTimeUs();
            view.onReset(reading, nowUs);
            latency.onViewReset(nowUs);
            members.startView(nowUs);
            viewSampler.start(nowUs);
        }
    }

    @Override
    public void onFrameEnd() {
        view.onFrameEnd(getFrameTimeUs());
        if (latency.hasProbes()) {
            latency.onFrameEnd(getEventTimeUs());
        }
        arrivals.onFrameEnd(frameTimeUs);
        frameTimeUs = NO_TIME;
    }

    private void pollAudits(long nowUs) {
        if (!session.wasAbsentSince(nowUs)) {
            relations.checkDeliveries(nowUs);
        }
        members.poll(nowUs);
        groupChats.poll();
        latency.poll(regionId, nowUs);
        if (viewAudited) {
            view.poll(nowUs);
            viewSampler.poll(nowUs);
        }
        voice.poll(nowUs);
    }

    private boolean isAudited(EntityView entity) {
        return (viewAudited || entity.id() == avatarId) && session.online;
    }

    /** Returns the time at which a client that had read its socket at once would have made the current callback. */
    private long getEventTimeUs() {
        return history.getTimeUs() - (loop == null ? 0 : loop.getReadDelayNs() / 1000);
    }

    /** Returns the time at which the current frame began; its first callback starts it. */
    private long getFrameTimeUs() {
        if (frameTimeUs == NO_TIME) {
            frameTimeUs = getEventTimeUs();
            if (viewAudited && session.online) {
                view.onFrameStart(frameTimeUs);
            }
        }
        return frameTimeUs;
    }

    private void updateAbsence() {
        long nowUs = history.getTimeUs();
        boolean absent = (reconnecting && nowUs < reconnectDeadlineUs) || !reading;
        if (absent) {
            inputs.countDelayBeforeAbsence(nowUs);
        }
        session.setAbsent(absent, nowUs);
    }

    private void recordRoute(long handoffDelayUs) {
        history.append(
                new HistoryRecord.RouteChanged(session.avatarId, regionId, ownerNodeId, gatewayNodeId, handoffDelayUs));
    }

    private void endSession(CloseReason reason, String detail) {
        if (ended) {
            return;
        }
        ended = true;
        if (session.online) {
            inputs.reportDeviationsBefore(Long.MAX_VALUE);
            session.online = false;
            history.counters.avatarCount.decrement();
            activity.finish(history.getTimeUs());
            view.checkFirstTierChats();
        }
        history.append(new HistoryRecord.SessionEnded(
                session.sessionId,
                reason,
                detail,
                actions.isLogoutRequested(),
                session.version,
                inputs.getAcknowledgedSequence(),
                actions.getItemIds()));
    }
}
