package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.ABSENT_CLIENT_SILENCE_NS;
import static dev.throng.gateway.GatewayTiming.SEARCH_INTERVAL_NS;
import static dev.throng.gateway.GatewayTiming.SEARCH_STALL_NS;

import dev.throng.gateway.group.SessionGroups;
import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.view.ClientView;
import dev.throng.gateway.view.ViewOwner;
import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongHashSet;
import org.jspecify.annotations.Nullable;

/** A session's stay on one connection, from {@code Login} or {@code Resume} until {@code Release} or the close. {@link SessionState} lists its states. */
final class Session implements ViewOwner {

    private final SessionContext context;
    private final ClientChannel channel;
    private final Identity identity;
    private final long sessionId;
    private final long startNs;
    private final InputRelay relay;
    private final SessionVoice voice;
    private final LongHashSet blockedIds = new LongHashSet();
    private final SessionGroups groups;
    private final SessionPlacement placement;
    private final SessionHeartbeat heartbeat;
    private final SessionQueue queue;
    private final Set<Long> pinnedIds = new LinkedHashSet<>();
    private volatile SessionState state = SessionState.NEW;
    private @Nullable ClientView view;
    private int sessionEpoch;

    /** When the owner last answered a search, or acknowledged an input that this session had relayed. */
    private long sessionConfirmedNs;

    /** Up to this time, each frame may postpone {@link #checkTimeouts} for as long as inputs are acknowledged. */
    private long settledUntilNs = Long.MIN_VALUE;

    // A punctual session has none of these three.
    private @Nullable SessionStart start;
    private @Nullable PendingLogin login;
    private @Nullable OwnerSearch search;

    private long minVersion;
    private long nextSearchNs = Long.MIN_VALUE;
    private boolean logoutConfirmed;

    Session(SessionContext context, ClientChannel channel, Identity identity, long sessionId) {
        this.context = context;
        this.channel = channel;
        this.identity = identity;
        this.sessionId = sessionId;
        startNs = context.nanoTime();
        relay = new InputRelay(context, identity.avatarId(), action -> InputHints.findHint(context, view, action));
        voice = new SessionVoice(context, channel, identity.avatarId(), this::hasBlocked);
        groups = new SessionGroups(
                identity.avatarId(),
                context.cluster().groups(),
                context.cluster().tasks(),
                context.tasks(),
                new GroupClient());
        placement = new SessionPlacement(context, channel);
        queue = new SessionQueue(context, channel);
        heartbeat = new SessionHeartbeat(context.cluster().health(), context.health(), channel, startNs);
    }

    long getSessionId() {
        return sessionId;
    }

    ClientChannel getChannel() {
        return channel;
    }

    boolean isClosed() {
        return state == SessionState.CLOSED;
    }

    boolean isResetRequired() {
        return state == SessionState.RESET_REQUIRED;
    }

    /** Returns null unless the session is logging in. */
    @Nullable
    PendingLogin findLogin() {
        return login;
    }

    void login(ClientMessage.Login request) {
        transitionTo(SessionState.LOGGING_IN);
        start = new SessionStart(null, context.runningClock().nanoTime());
        login = new PendingLogin(context, this, identity, request);
        if (!placement.tryRedirectLogin(startNs)) {
            login.startSearch();
        }
    }

    void resume(ClientMessage.Resume resume) {
        transitionTo(SessionState.RESUMING);
        sessionEpoch = resume.sessionEpoch();
        minVersion = resume.version();
        start = new SessionStart(resume, context.runningClock().nanoTime());
        pinnedIds.addAll(resume.pinnedIds());
        relay.acknowledge(resume.acknowledgedSequence());
        context.views().prefetchRegions(resume.cursor());
        startSearch(resume.regionId());
    }

    long prefetchInputState() {
        return relay.prefetchState();
    }

    void onInputMessage(ByteReader reader) {
        requireLoggedIn();
        relay.onInputMessage(reader);
        if (relay.hasRelayedLogout()) {
            groups.onLogoutRelayed(relay.getGroupChatSequence());
        }
    }

    boolean tryReplaceAcknowledgement(long nowNs) {
        return state == SessionState.STREAMING && heartbeat.tryReplaceAcknowledgement(nowNs);
    }

    void onVoice(ClientMessage.Voice message) {
        requireLoggedIn();
        voice.speak(sessionEpoch, message);
    }

    void onClockRequest(ClientMessage.ClockRequest request) {
        channel.sendMessage(new GatewayMessage.ClockReply(
                request.clientTimeMs(), TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - startNs)));
        context.cues().sendClusterTime(channel, request.clientTimeMs(), context.nanoTime());
    }

    @Nullable
    ClientView findView() {
        return view;
    }

    void setPinned(long avatarId, boolean pinned) {
        boolean changed = pinned ? pinnedIds.add(avatarId) : pinnedIds.remove(avatarId);
        if (pinnedIds.size() > SessionLimits.MAX_PIN_COUNT) {
            throw new MalformedMessageException("client exceeds maxPinCount=" + SessionLimits.MAX_PIN_COUNT);
        }
        if (changed && view != null) {
            view.setPinned(avatarId, pinned);
        }
    }

    void onLocated(WorldNotice.Located located) {
        long minRestoredSequence =
                state == SessionState.RESUMING ? relay.getAcknowledgedSequence() : GatewayRequest.Attach.NO_RESTORATION;
        if (findSearch() instanceof OwnerSearch current && current.onLocated(located, minRestoredSequence)) {
            current.sendRequest();
        }
    }

    void onOffline(WorldNotice.Offline offline) {
        if (search == null || offline.sessionId() != sessionId) {
            return;
        }
        if (offline.restorable() && mayResume()) {
            resetView();
        } else {
            closeOffline(false);
        }
    }

    /** The client gets its last results before the close: from the view while their frames are retained, and otherwise by a reset. */
    void onLogoutApplied(WorldNotice.LogoutApplied logout) {
        if (search == null || logout.sessionId() != sessionId) {
            return;
        }

        search = null;
        sessionConfirmedNs = context.nanoTime();
        logoutConfirmed = true;
        if (state.hasView() && !isAttachedUnsent()) {
            return;
        }

        SessionStart resume = state == SessionState.RESUMING ? start : null;
        if (resume != null && resume.cursor.length > 0) {
            if (logout.end().regionId() != 0) {
                startStreaming(logout.createAttachment(sessionEpoch));
                if (view != null) {
                    view.retainMembers(logout.state().roster());
                }
                return;
            }

            channel.sendMessage(new GatewayMessage.Resumed());
            channel.sendMessage(new GatewayMessage.ResetRequired());
        }

        // This also answers a Resume with an empty cursor that is still on its way.
        channel.sendMessage(new GatewayMessage.Attached(sessionEpoch, logout.state()));
        groups.abortStreams(
                resume == null ? List.of() : resume.groupCursors, logout.state().roster());
        closeOffline(true);
    }

    void onQueuePosition(WorldNotice.QueuePosition notice) {
        if (notice.sessionId() == sessionId && (login != null || isAttached())) {
            if (start != null) {
                start.restartTimeout(context.runningClock().nanoTime());
            }
            queue.onPosition(notice.position(), login != null);
        }
    }

    void waitForTeleport() {
        requireLoggedIn();
        queue.waitForTeleport(identity.avatarId(), sessionId);
    }

    void onFenced(WorldNotice.Fenced fenced) {
        if (login != null) {
            login.onOtherSession(fenced.sessionEpoch());
            return;
        }
        boolean superseded = fenced.sessionEpoch() > sessionEpoch
                || (fenced.sessionEpoch() == sessionEpoch && fenced.sessionId() != sessionId);
        // A logout fences its own session, and the notice can overtake the frame with the last version.
        boolean awaitingLastFrame = relay.hasRelayedLogout() && search == null;
        if (superseded && !awaitingLastFrame) {
            closeFenced();
        }
    }

    void onAttached(WorldNotice.Attached attached) {
        if (findSearch() == null || attached.sessionId() != sessionId) {
            return;
        }
        if (state != SessionState.LOGGING_IN && attached.sessionEpoch() != sessionEpoch) {
            onFenced(new WorldNotice.Fenced(identity.avatarId(), sessionId, attached.sessionEpoch()));
            return;
        }
        AvatarState avatar = attached.state();
        if (avatar.version() < minVersion || avatar.lastInputSequence() < relay.getAcknowledgedSequence()) {
            return; // The answer comes from a deposed leader, or was overtaken.
        }
        stopSearch();
        sessionConfirmedNs = context.nanoTime();
        if (isAttached()) {
            relay.onVersion(avatar.lastInputSequence(), attached.regionId());
        } else if (state != SessionState.LOGGING_IN || !placement.tryRedirectToArea(avatar, sessionConfirmedNs)) {
            startStreaming(attached);
        }
    }

    void onLeaderChange(IntHashSet shardIds) {
        if (findSearch() instanceof OwnerSearch current) {
            current.onLeaderChange(shardIds);
        }
        if (isAttached() && shardIds.contains(relay.getRegionId())) {
            relay.resendInputs(Counter.LEADER_CHANGE_RESENDS);
        }
    }

    void checkTimeouts(long nowNs, long runningNs) {
        voice.queueFrames();
        if (login == null || !queue.pollLogin(nowNs)) {
            heartbeat.poll(state == SessionState.STREAMING, nowNs);
        }

        if (findSearch() instanceof OwnerSearch current) {
            current.checkTimeout(nowNs);
        } else if (login != null && placement.isLoginRedirectExpired(nowNs)) {
            login.startSearch();
        }
        if (isAttached()) {
            if (relay.isResendDue(nowNs)) {
                recoverInputs(nowNs);
            }
            relay.relayInputs();
            if (!relay.hasInputsInFlight() && nowNs - sessionConfirmedNs >= SEARCH_INTERVAL_NS) {
                // A region reports a fence only in answer to an input or a search.
                searchOwner(nowNs);
            }
            if (!isAttachedUnsent()) {
                placement.update(view, nowNs);
            }
        }
        if (start != null) {
            start.checkTimeouts(channel, state, nowNs - startNs, runningNs);
        }
        boolean settled = state == SessionState.STREAMING
                && search == null
                && channel.isReportedConnected()
                && placement.isSettled();
        settledUntilNs = settled ? sessionConfirmedNs + SEARCH_INTERVAL_NS : Long.MIN_VALUE;
    }

    void onTicketRequested() {
        placement.sendTicketTargets();
    }

    void queueVoice() {
        voice.queueFrames();
    }

    void resetView() {
        if (view != null) {
            view.close();
            onResetRequired();
        }
    }

    /** Only {@link ClientChannel} calls this. */
    void close() {
        transitionTo(SessionState.CLOSED);
        placement.close();
        context.accessAreas().removeSession(this);
        if (login != null) {
            login.onConnectionClosed();
        }
        stopSearch();
        login = null;
        voice.setRoster(Roster.NONE);
        groups.close();
        if (view != null) {
            view.close();
            view = null;
        }
    }

    @Override
    public long prefetchState() {
        return relay.getAcknowledgedSequence()
                + voice.prefetchState()
                + groups.prefetchState()
                + channel.prefetchConnection();
    }

    @Override
    public long getStartNs() {
        return startNs;
    }

    @Override
    public boolean isWritable() {
        return channel.isWritable();
    }

    @Override
    public boolean isMigrationTarget() {
        return channel.isPrepared();
    }

    @Override
    public void sendFrame(byte[] bytes, int offset, int length) {
        if (state == SessionState.OPENING_VIEW) {
            transitionTo(SessionState.STREAMING);
            completeStart();
        }
        if (state == SessionState.STREAMING) {
            channel.postponeSessionCheck(Math.min(settledUntilNs, relay.getNextCheckNs(context.getLatestNs())));
            voice.queueFrames();
            if (context.health().isLate(context.getLatestNs())) {
                heartbeat.queueLateness(context.getLatestNs());
            }
            channel.sendBytes(bytes, offset, length);
            groups.onFrameSent();
        }
    }

    @Override
    public void onOwnVersion(long lastInputSequence, int regionId) {
        if (!state.hasView()) {
            return;
        }
        if (lastInputSequence > relay.getAcknowledgedSequence()) {
            context.health().onInputAcknowledged();
            // Without an input in flight, the progress can be that of a later session.
            if (relay.hasInputsInFlight()) {
                search = null;
                sessionConfirmedNs = context.getLatestNs();
            }
        }
        if (ShardIds.isHome(regionId)) {
            context.tasks().execute(() -> onLastVersionSent(lastInputSequence));
        } else {
            relay.onVersion(lastInputSequence, regionId);
        }
    }

    @Override
    public boolean canStartView() {
        return groups.canStartView();
    }

    @Override
    public void onRosterEvent(Roster roster) {
        if (state.hasView()) {
            groups.onRosterEvent(roster);
        }
    }

    @Override
    public void onRosterSent(Roster roster) {
        if (state.hasView()) {
            voice.setRoster(logoutConfirmed ? Roster.NONE : roster);
            groups.onRosterSent(roster);
            queue.setRoster(roster);
        }
    }

    @Override
    public boolean tryFinishGroupChat(boolean timedOut) {
        return groups.tryFinishStreams(timedOut);
    }

    @Override
    public boolean hasBlocked(long otherId) {
        return !blockedIds.isEmpty() && blockedIds.contains(otherId);
    }

    @Override
    public void onBlockChanged(long otherId, boolean blocked) {
        var _ = blocked ? blockedIds.add(otherId) : blockedIds.remove(otherId);
    }

    @Override
    public void onMuteChanged(boolean muted) {
        voice.setMuted(muted);
    }

    @Override
    public void onMirroredGroupChange(long groupId) {
        voice.setMirroredGroupId(groupId);
    }

    @Override
    public void onSessionStarted(int startedSessionEpoch) {
        if (startedSessionEpoch > sessionEpoch) {
            context.tasks().execute(this::closeFenced);
        } else if (startedSessionEpoch == sessionEpoch) {
            // The session was restored, and no version shows what happened to the offline avatar.
            context.tasks().execute(this::resetView);
        }
    }

    @Override
    public void onResetRequired() {
        if (state.hasView()) {
            transitionTo(SessionState.RESET_REQUIRED);
            view = null;
            // Without a view, the session would not learn that it has left the group.
            voice.setRoster(Roster.NONE);
            groups.close();
            context.counters().increment(Counter.RESETS);
            completeStart();
            channel.sendMessage(new GatewayMessage.ResetRequired());
        }
    }

    private @Nullable OwnerSearch findSearch() {
        return login == null ? search : login.findSearch();
    }

    private void stopSearch() {
        search = null;
        if (login != null) {
            login.stopSearch();
        }
    }

    /** Returns whether an expired session gets a reset, whose resume restores it. One whose client is present but sends no input ends. */
    private boolean mayResume() {
        return !state.hasView()
                || relay.getLastSequence() > relay.getAcknowledgedSequence()
                || channel.getIdleNs() >= ABSENT_CLIENT_SILENCE_NS;
    }

    /** Acts only on what the region has shown. Its silence, or a late thread here, would otherwise cause more work for both. */
    private void recoverInputs(long nowNs) {
        long confirmedNs = view == null ? nowNs : view.confirmOwnVersion();
        if (relay.isResendDue(confirmedNs)) {
            relay.resendInputs(Counter.STALL_RESENDS);
            if (relay.getStallNs(confirmedNs) >= SEARCH_STALL_NS) {
                searchOwner(nowNs);
            }
        }
    }

    private void searchOwner(long nowNs) {
        if (search == null && nowNs >= nextSearchNs) {
            nextSearchNs = nowNs + SEARCH_INTERVAL_NS;
            startSearch(relay.getRegionId());
        }
    }

    private void startSearch(int regionHint) {
        search = OwnerSearch.createForResume(context, identity, sessionId, sessionEpoch, regionHint);
        search.sendRequest();
    }

    private void startStreaming(WorldNotice.Attached attached) {
        boolean resumed = state == SessionState.RESUMING;
        context.counters().increment(resumed ? Counter.RESUMES : Counter.LOGINS);
        transitionTo(SessionState.OPENING_VIEW);
        login = null;
        SessionStart request = Objects.requireNonNull(start);
        sessionEpoch = attached.sessionEpoch();
        if (request.cursor.length == 0) {
            request.unsentAttached = new GatewayMessage.Attached(sessionEpoch, attached.state());
        } else {
            channel.sendMessage(new GatewayMessage.Resumed());
        }
        voice.setMuted(attached.state().muted());
        blockedIds.addAll(attached.state().blockedIds());
        voice.start(logoutConfirmed ? Roster.NONE : attached.state().roster(), resumed);
        context.accessAreas().addSession(this);
        relay.start(attached);
        queue.setRoster(attached.state().roster());
        if (resumed) {
            groups.startResume(attached, request.groupCursors);
        } else {
            groups.startLogin(attached.state().roster());
        }
        placement.start(attached.state());
        try {
            ClientView opened = context.views().openView(attached, request.cursor, this);
            if (state.hasView()) {
                view = opened;
                pinnedIds.forEach(avatarId -> opened.setPinned(avatarId, true));
            }
        } catch (MalformedMessageException e) {
            channel.closeMalformed(e);
        }
    }

    private boolean isAttachedUnsent() {
        return start != null && start.unsentAttached != null;
    }

    /** Precedes the first frame, or the reset that replaces it. */
    private void completeStart() {
        if (start != null && start.unsentAttached != null) {
            channel.sendMessage(start.unsentAttached);
        }
        start = null;
    }

    void closeFenced() {
        if (isClosed()) {
            return;
        }
        context.counters().increment(Counter.SESSIONS_FENCED);
        channel.close(CloseCode.FENCED, "another login has taken the avatar");
    }

    private void onLastVersionSent(long lastInputSequence) {
        boolean loggedOut = logoutConfirmed || relay.isLogoutApplied(lastInputSequence);
        if (!loggedOut && mayResume()) {

            resetView();
        } else {
            closeOffline(loggedOut);
        }
    }

    private void closeOffline(boolean loggedOut) {
        if (isClosed()) {
            return;
        }
        if (loggedOut) {
            context.counters().increment(Counter.LOGOUTS);
            channel.close(CloseCode.LOGGED_OUT, "logged out");
        } else {
            context.counters().increment(Counter.SESSIONS_EXPIRED);
            channel.close(CloseCode.EXPIRED, "the avatar is offline, or the world was restored from a backup");
        }
    }

    boolean isAttached() {
        return state.isAttached();
    }

    private void transitionTo(SessionState next) {
        if (!state.canBecome(next)) {
            throw new IllegalStateException(
                    "state=%s of sessionId=%d cannot become %s".formatted(state, sessionId, next));
        }
        state = next;
    }

    private void requireLoggedIn() {
        if (state == SessionState.LOGGING_IN) {
            throw new MalformedMessageException("message needs a completed login");
        }
    }

    private final class GroupClient implements SessionGroups.Client {
        @Override
        public boolean isWritable() {
            return state == SessionState.STREAMING && channel.isWritable();
        }

        @Override
        public void sendMessage(GatewayMessage message) {
            channel.sendMessage(message);
        }

        @Override
        public void sendChat(GatewayMessage.GroupChat chat) {
            if (context.chatPackets().tryTake(1, context.getLatestNs())) {
                channel.sendMessage(chat);
            } else {
                channel.offerWithNextFrame(GatewayMessage.CODEC.encode(chat));
            }
        }

        @Override
        public boolean hasBlocked(long otherId) {
            return Session.this.hasBlocked(otherId);
        }

        @Override
        public void onPresenceChange(List<Long> onlineMemberIds) {
            if (view != null) {
                view.setOnlineMembers(onlineMemberIds);
            }
        }
    }
}
