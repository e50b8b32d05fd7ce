package dev.throng.gateway;

import dev.throng.gateway.group.SessionGroups;
import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.view.ClientView;
import dev.throng.gateway.view.ViewOwner;
import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.GroupCursor;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.InputRecords;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/** A session's stay on one connection, from {@code Login} or {@code Resume} until {@code Release} or the close. */
final class Session implements ViewOwner {
    private enum State {
        /** Awaits the owner's answer to a login. */
        LOGGING_IN,
        /** Awaits the owner's answer to a resume, and queues inputs. */
        RESUMING,
        STREAMING,
        /** Has lost its view, and relays inputs until the client resumes in a new session object. */
        RESET_REQUIRED,
        CLOSED;

        boolean canBecome(State next) {
            return switch (this) {
                case LOGGING_IN -> next == RESUMING || next == STREAMING || next == CLOSED;
                case RESUMING -> next == STREAMING || next == CLOSED;
                case STREAMING -> next == RESET_REQUIRED || next == CLOSED;
                case RESET_REQUIRED -> next == CLOSED;
                case CLOSED -> false;
            };
        }
    }

    private static final long PENDING_DELAY_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long ATTACH_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(15);

    /** A stall longer than a failover suggests that inputs go to the wrong region, or that the session has ended. */
    private static final long SEARCH_STALL_NS = TimeUnit.MILLISECONDS.toNanos(300);

    /**
     * The least time between the starts of two searches, so that a region that is behind gets few. It is also the longest time for
     * which a session goes without its owner's confirmation, which no client can withhold.
     */
    private static final long SEARCH_INTERVAL_NS = TimeUnit.SECONDS.toNanos(1);

    /** A client that runs, and reaches the gateway, sends a message at least every 40 s. */
    private static final long ABSENT_CLIENT_SILENCE_NS = TimeUnit.SECONDS.toNanos(50);

    /** A teleport to within the first tier's range of a group member counts as joining it. */
    private static final int STRAGGLER_DISTANCE = 10_000;

    /** After a restart of the whole cluster, a region is unknown until it has a leader. Inputs wait for it at most this long. */
    private static final long DIRECTORY_FILL_NS = TimeUnit.SECONDS.toNanos(30);

    private final SessionContext context;
    private final ClientChannel channel;
    private final Identity identity;
    private final long sessionId;
    private final long startNs;
    private final InputRelay relay;
    private final SessionVoice voice;
    private final SessionGroups groups;
    private final SessionPlacement placement;
    private final SessionHeartbeat heartbeat;
    private final SessionQueue queue;
    private final Set<Long> pinnedIds = new LinkedHashSet<>();
    private State state = State.LOGGING_IN;
    private ClientMessage.@Nullable Login login;
    private @Nullable OwnerSearch search;
    private GatewayRequest.@Nullable LoginChallenge unansweredChallenge;

    /** When the client last showed that it awaits its login on this connection. */
    private long loginConfirmedNs;

    /** From this running time on, the session has had no answer. */
    private long startRunningNs;

    private @Nullable ClientView view;
    private int sessionEpoch;
    private int otherSessionEpoch;
    private long minVersion;
    private long nextSearchNs = Long.MIN_VALUE;

    /** When the owner last answered a search, or acknowledged an input that this session had relayed. */
    private long sessionConfirmedNs;

    private byte[] cursor = {};
    private List<GroupCursor> groupCursors = List.of();

    /** Up to this time, each frame may postpone {@link #checkTimeouts} for as long as inputs are acknowledged. */
    private long settledUntilNs = Long.MIN_VALUE;

    private boolean pendingSent;
    private boolean frameSent;
    private boolean logoutConfirmed;

    /**
     * Held back for the view's first frame. A client that changed gateways between the two would have no cursor, and
     * would need a reset.
     */
    private GatewayMessage.@Nullable Attached unsentAttached;

    Session(SessionContext context, ClientChannel channel, Identity identity, long sessionId) {
        this.context = context;
        this.channel = channel;
        this.identity = identity;
        this.sessionId = sessionId;
        startNs = context.nanoTime();
        startRunningNs = context.runningClock().nanoTime();
        loginConfirmedNs = startNs;
        relay = new InputRelay(context, identity.avatarId(), this::findHint);
        voice = new SessionVoice(context, channel, identity.avatarId());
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
        return state == State.CLOSED;
    }

    boolean isResetRequired() {
        return state == State.RESET_REQUIRED;
    }

    void login(ClientMessage.Login request) {
        login = request;
        if (!placement.tryRedirectLogin(startNs)) {
            startLogin(request);
        }
    }

    private void startLogin(ClientMessage.Login request) {
        var attempt = new OwnerSearch.Login(
                request.spawn(),
                startNs - TimeUnit.MILLISECONDS.toNanos(request.ageMs()),
                request.preferSavedPosition());
        search = new OwnerSearch(context, identity, sessionId, attempt, 0);
        // After a pause, the release of an abandoned login is in the same batch, and the login must have no effect.
        context.tasks().execute(() -> {
            if (search != null) {
                search.sendRequest();
            }
        });
    }

    void resume(ClientMessage.Resume resume) {
        transitionTo(State.RESUMING);
        sessionEpoch = resume.sessionEpoch();
        minVersion = resume.version();
        cursor = resume.cursor();
        groupCursors = resume.groupCursors();
        pinnedIds.addAll(resume.pinnedIds());
        relay.acknowledge(resume.acknowledgedSequence());
        context.views().prefetchRegions(cursor);
        startSearch(resume.regionId());
    }

    long prefetchInputState() {
        return relay.prefetchState();
    }

    void onInputMessage(ByteReader reader) {
        requireLoggedIn();
        relay.onInputMessage(reader);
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
                state == State.RESUMING ? relay.getAcknowledgedSequence() : GatewayRequest.Attach.NO_RESTORATION;
        if (search != null && search.onLocated(located, minRestoredSequence)) {
            search.sendRequest();
        }
    }

    void onOffline(WorldNotice.Offline offline) {
        if (search == null || state == State.LOGGING_IN || offline.sessionId() != sessionId) {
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
        if (search == null || state == State.LOGGING_IN || logout.sessionId() != sessionId) {
            return;
        }

        search = null;
        sessionConfirmedNs = context.nanoTime();
        logoutConfirmed = true;
        if (state == State.STREAMING && unsentAttached == null) {
            return;
        }

        if (state == State.RESUMING && cursor.length > 0) {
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
                state == State.RESUMING ? groupCursors : List.of(),
                logout.state().roster());
        closeOffline(true);
    }

    void onLoginChallenged(WorldNotice.LoginChallenged challenged) {
        if (state == State.LOGGING_IN && challenged.sessionId() == sessionId) {
            unansweredChallenge = challenged.challenge();
            if (context.nanoTime() - loginConfirmedNs < PENDING_DELAY_NS) {
                answerChallenge();
            }
        }
    }

    void onLoginRefused(long refusedSessionId) {
        if (state == State.LOGGING_IN && refusedSessionId == sessionId && search != null && search.getRegionId() == 0) {
            context.counters().increment(Counter.LOGINS_REFUSED);
            channel.close(CloseCode.REFUSED, "no server has capacity for the login");
        }
    }

    void onQueuePosition(WorldNotice.QueuePosition notice) {
        if (notice.sessionId() == sessionId && (state == State.LOGGING_IN || isAttached())) {
            startRunningNs = context.runningClock().nanoTime();
            queue.onPosition(notice.position(), state == State.LOGGING_IN);
        }
    }

    void waitForTeleport() {
        requireLoggedIn();
        queue.waitForTeleport(identity.avatarId(), sessionId);
    }

    void onLoginBanned(WorldNotice.LoginBanned banned) {
        if (state == State.LOGGING_IN && banned.sessionId() == sessionId) {
            channel.close(CloseCode.BANNED, banned.reason());
        }
    }

    void onLoginSuperseded(long supersededSessionId) {
        if (state == State.LOGGING_IN && supersededSessionId == sessionId) {
            closeFenced();
        }
    }

    void onFenced(WorldNotice.Fenced fenced) {
        if (state == State.LOGGING_IN) {
            otherSessionEpoch = Math.max(otherSessionEpoch, fenced.sessionEpoch());
            if (search != null && context.nanoTime() - startNs < PENDING_DELAY_NS) {
                search.onOtherSession(otherSessionEpoch);
            }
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

    /**
     * Lets a login bring its avatar online or replace the session that it has found, since its client still awaits it. The client of a
     * pending login may have lost this connection unnoticed, got its answer elsewhere, and started that very session.
     */
    void confirmLogin() {
        if (state == State.LOGGING_IN && search != null) {
            loginConfirmedNs = context.nanoTime();
            answerChallenge();
            search.onOtherSession(otherSessionEpoch);
        }
    }

    void onAttached(WorldNotice.Attached attached) {
        if (search == null || attached.sessionId() != sessionId) {
            return;
        }
        if (state != State.LOGGING_IN && attached.sessionEpoch() != sessionEpoch) {
            onFenced(new WorldNotice.Fenced(identity.avatarId(), sessionId, attached.sessionEpoch()));
            return;
        }
        AvatarState avatar = attached.state();
        if (avatar.version() < minVersion || avatar.lastInputSequence() < relay.getAcknowledgedSequence()) {
            return; // The answer comes from a deposed leader, or was overtaken.
        }
        search = null;
        sessionConfirmedNs = context.nanoTime();
        if (isAttached()) {
            relay.onVersion(avatar.lastInputSequence(), attached.regionId());
        } else if (state != State.LOGGING_IN || !placement.tryRedirectToArea(avatar, sessionConfirmedNs)) {
            startStreaming(attached);
        }
    }

    void onLeaderChange(IntHashSet shardIds) {
        if (search != null) {
            search.onLeaderChange(shardIds);
        }
        if (isAttached() && shardIds.contains(relay.getRegionId())) {
            relay.resendInputs(Counter.LEADER_CHANGE_RESENDS);
        }
    }

    void checkTimeouts(long nowNs, long runningNs) {
        voice.queueFrames();
        if (state != State.LOGGING_IN || !queue.pollLogin(nowNs)) {
            heartbeat.poll(frameSent && state == State.STREAMING, nowNs);
        }

        if (search != null) {
            search.checkTimeout(nowNs);
        } else if (login != null && state == State.LOGGING_IN && placement.isLoginRedirectExpired(nowNs)) {
            startLogin(login);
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
            if (unsentAttached == null) {
                placement.update(view, nowNs);
            }

        } else if (runningNs - startRunningNs >= ATTACH_TIMEOUT_NS) {
            channel.closeTimedOut("the avatar's owner has not answered");
            return;
        }
        if ((state == State.LOGGING_IN || unsentAttached != null)
                && !pendingSent
                && nowNs - startNs >= PENDING_DELAY_NS) {
            pendingSent = true;
            channel.sendMessage(new GatewayMessage.LoginPending());
        }
        boolean settled = frameSent && search == null && channel.isReportedConnected() && placement.isSettled();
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
        transitionTo(State.CLOSED);
        placement.close();
        context.accessAreas().removeSession(this);
        search = null;
        voice.setRoster(Roster.NONE);
        groups.close();
        if (view != null) {
            view.close();
            view = null;
        }
    }

    @Override
    public long prefetchState() {
        return relay.getAcknowledgedSequence() + voice.prefetchState() + channel.prefetchConnection();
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
        if (state == State.STREAMING) {
            sendAttached();
            frameSent = true;
            channel.postponeSessionCheck(Math.min(settledUntilNs, relay.getNextCheckNs(context.getLatestNs())));
            voice.queueFrames();
            heartbeat.queueLateness(context.getLatestNs());
            channel.sendBytes(bytes, offset, length);
            groups.onFrameSent();
        }
    }

    @Override
    public void onOwnVersion(long lastInputSequence, int regionId) {
        if (state != State.STREAMING) {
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
        if (state == State.STREAMING) {
            groups.onRosterEvent(roster);
        }
    }

    @Override
    public void onRosterSent(Roster roster) {
        if (state == State.STREAMING) {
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
        if (state == State.STREAMING) {
            transitionTo(State.RESET_REQUIRED);
            view = null;
            // Without a view, the session would not learn that it has left the group.
            voice.setRoster(Roster.NONE);
            groups.close();
            context.counters().increment(Counter.RESETS);
            sendAttached();
            channel.sendMessage(new GatewayMessage.ResetRequired());
        }
    }

    private void answerChallenge() {
        if (search != null && unansweredChallenge != null) {
            search.answerChallenge(unansweredChallenge);
            unansweredChallenge = null;
        }
    }

    /** Returns whether an expired session gets a reset, whose resume restores it. One whose client is present but sends no input ends. */
    private boolean mayResume() {
        return state != State.STREAMING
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
        boolean resumed = state == State.RESUMING;
        context.counters().increment(resumed ? Counter.RESUMES : Counter.LOGINS);
        transitionTo(State.STREAMING);
        sessionEpoch = attached.sessionEpoch();
        if (cursor.length == 0) {
            unsentAttached = new GatewayMessage.Attached(sessionEpoch, attached.state());
        } else {
            channel.sendMessage(new GatewayMessage.Resumed());
        }
        voice.start(logoutConfirmed ? Roster.NONE : attached.state().roster(), resumed);
        context.accessAreas().addSession(this);
        relay.start(attached);
        queue.setRoster(attached.state().roster());
        if (resumed) {
            groups.startResume(attached, groupCursors);
        } else {
            groups.startLogin(attached.state().roster());
        }
        placement.start(attached.state());
        try {
            ClientView opened = context.views().openView(attached, cursor, this);
            if (state == State.STREAMING) {
                view = opened;
                pinnedIds.forEach(avatarId -> opened.setPinned(avatarId, true));
            }
        } catch (MalformedMessageException e) {
            channel.closeMalformed(e);
        }
        cursor = new byte[0];
    }

    private void sendAttached() {
        if (unsentAttached != null) {
            channel.sendMessage(unsentAttached);
            unsentAttached = null;
        }
    }

    private void closeFenced() {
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

    private int findHint(Action action) {
        return switch (action) {
            case Action.Targeted targeted -> findRegionHint(targeted.targetId());
            case Action.Teleport(Position destination, boolean _)
            when view != null && view.isNearGroupMember(destination.x(), destination.y(), STRAGGLER_DISTANCE) ->
                InputRecords.STRAGGLER_HINT;
            default -> 0;
        };
    }

    /** A ground object that the mirror lacks, as just after a resume, is found from the region that created it. */
    private int findRegionHint(long entityId) {
        int regionId = context.views().findRegionId(entityId);
        int creatorId = Ids.getAllocatingRegionId(entityId);
        if (regionId != 0 || ShardIds.isHome(creatorId)) {
            return regionId;
        }
        if (context.shared().shardIds.contains(creatorId)) {
            return creatorId;
        }
        return !context.shared().directoryComplete
                        && context.runningClock().nanoTime() - context.startNs() < DIRECTORY_FILL_NS
                ? InputRelay.HINT_NOT_READY
                : 0;
    }

    boolean isAttached() {
        return state == State.STREAMING || state == State.RESET_REQUIRED;
    }

    private void transitionTo(State next) {
        if (!state.canBecome(next)) {
            throw new IllegalStateException(
                    "state=%s of sessionId=%d cannot become %s".formatted(state, sessionId, next));
        }
        state = next;
    }

    private void requireLoggedIn() {
        if (state == State.LOGGING_IN) {
            throw new MalformedMessageException("message needs a completed login");
        }
    }

    private final class GroupClient implements SessionGroups.Client {
        @Override
        public boolean isWritable() {
            return frameSent && channel.isWritable();
        }

        @Override
        public void sendMessage(GatewayMessage message) {
            channel.sendMessage(message);
        }

        @Override
        public void onPresenceChange(List<Long> onlineMemberIds) {
            if (view != null) {
                view.setOnlineMembers(onlineMemberIds);
            }
        }
    }
}
