package dev.throng.client;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.InputQueue;
import dev.throng.protocol.client.SenderClock;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.client.ViewDecoder;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.settings.Cue;
import java.util.Collection;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** The client's end of a session: what must survive a change of connection. {@link LinkSelector} makes those changes. */
final class ClientSession implements ThrongClient, LinkSelector.Owner, ViewTap.Owner, ClientTimer.Task {
    /** A pending login replaces an older session only after a ping, which shows that its client still awaits it. */
    private static final long LOGIN_CONFIRMATION_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(400);

    private final ClientLoop loop;
    private final ClientListener listener;
    private final Position spawn;
    private final boolean preferSavedPosition;
    private final long sessionId;
    private final long startNs;
    private final SilenceTimer silence = new SilenceTimer();
    private final UplinkMonitor uplink = new UplinkMonitor(silence);
    private final SilenceAdjustment silenceAdjustment;
    private final LinkSelector links;
    private final ClientTimer timer;
    private final InputQueue inputs = new InputQueue();

    /** The send times of the latest inputs, by sequence number modulo the length. */
    private final long[] inputTimesNs = new long[32];

    private final UnresolvedActions actions = new UnresolvedActions();
    private final MovePredictor predictor = new MovePredictor();
    private final InputCoalescer coalescer = new InputCoalescer();
    private final QueueWait queue = new QueueWait();
    private final VoiceFilter voiceFilter = new VoiceFilter();
    private final GroupCursors groupCursors;
    private final CueTimer cues;
    private final Set<Long> pinnedIds = new LinkedHashSet<>();
    private final ByteWriter writer = new ByteWriter();
    private @Nullable OwnAvatar avatar;
    private @Nullable ViewTap tap;
    private @Nullable ViewDecoder decoder;

    /** The login's answer, which takes effect with the first frame. Without a frame there is no cursor to resume from. */
    private GatewayMessage.@Nullable Attached pendingAttached;

    private EntityEvent.@Nullable Kicked kick;
    private int sessionEpoch;

    /** The gateway that serves the session on a ticket connection, or 0. The later move to a WebSocket there is no change of gateway. */
    private int ticketGatewayId;

    private long attachRequestNs;
    private long voiceSequence;
    private long logoutSequence;
    private boolean pendingReported;
    private boolean resetRequired;
    private boolean loggedOut;
    private boolean closed;

    ClientSession(
            ClientLoop loop,
            Connector connector,
            RandomGenerator random,
            LoginOptions options,
            ClientListener listener) {
        this.loop = loop;
        this.listener = listener;
        groupCursors = new GroupCursors(listener);
        cues = new CueTimer(listener);
        spawn = options.spawn();
        preferSavedPosition = options.preferSavedPosition();
        startNs = loop.nanoTime();
        silenceAdjustment = new SilenceAdjustment(startNs);
        sessionId = random.nextLong(1, Ids.MAX_ID + 1);
        timer = new ClientTimer(loop, this);
        links = new LinkSelector(this, loop, connector, random, options, silence, uplink);
    }

    void start() {
        requestPoll(links.poll(loop.nanoTime()));
    }

    /** As {@link DatagramSockets.Socket#requestRead}. */
    void requestRead() {
        if (findActiveConnection() instanceof Connector.Connection connection) {
            connection.requestRead();
        }
    }

    /** As {@link dev.throng.protocol.node.Prefetchable#prefetchState}, for a frame and an input. */
    long prefetchState() {
        Connector.Connection connection = findActiveConnection();
        return silence.getDeadlineNs()
                + (uplink.isStalled() ? 1 : 0)
                + timer.prefetchState()
                + (avatar == null ? 0 : avatar.getVersion())
                + inputTimesNs[Math.floorMod(inputs.getLastSequence() + 1, inputTimesNs.length)]
                + inputs.prefetchState()
                + writer.array().length
                + (actions.isFull() ? 1 : 0)
                + (decoder == null ? 0 : decoder.prefetchState())
                + (connection == null ? 0 : connection.prefetchState());
    }

    /** As {@link ClientTimer#onVisit}. */
    void onVisit(long nowNs) {
        if (findActiveConnection() instanceof Connector.Connection connection) {
            connection.onVisit(nowNs);
        }
        timer.onVisit(nowNs);
    }

    @Override
    public long sendInput(Input input) {
        if (closed) {
            return 0;
        }
        requireLoggedIn();
        if (input.action() != null && actions.isFull()) {
            throw new IllegalStateException(
                    "unresolvedActions=%d has reached its limit".formatted(Limits.MAX_UNRESOLVED_ACTIONS));
        }
        if (input.action() == null && !canSendInput()) {
            return 0;
        }
        long sequence = inputs.add(input);
        long nowNs = loop.nanoTime();
        inputTimesNs[Math.floorMod(sequence, inputTimesNs.length)] = nowNs;
        if (input.action() != null) {
            actions.add(sequence);
        }
        if (input.action() instanceof Action.Logout && logoutSequence == 0) {
            logoutSequence = sequence;
        }
        if (input.action() == null && coalescer.tryHoldInput(nowNs)) {
            requestPoll(coalescer.getDueNs());
        } else {
            sendInputsFrom(sequence - coalescer.takeHeldCount());
        }
        return sequence;
    }

    @Override
    public boolean canSendInput() {
        return avatar != null && !closed && !inputs.isFull();
    }

    @Override
    public boolean canSendAction() {
        return canSendInput() && !actions.isFull();
    }

    @Override
    public void sendVoice(byte[] frame) {
        requireLoggedIn();
        sendMessage(new ClientMessage.Voice(++voiceSequence, frame));
    }

    @Override
    public void setPinned(long avatarId, boolean pinned) {
        var message = new ClientMessage.Pin(avatarId, pinned);
        if (pinned && pinnedIds.size() == SessionLimits.MAX_PIN_COUNT && !pinnedIds.contains(avatarId)) {
            throw new IllegalStateException("pinCount=%d has reached its limit".formatted(pinnedIds.size()));
        }
        if (pinned ? pinnedIds.add(avatarId) : pinnedIds.remove(avatarId)) {
            sendMessage(message);
        }
    }

    @Override
    public void setWaitingForTeleport(boolean waiting) {
        requireLoggedIn();
        queue.setAwaitingTeleport(waiting, loop.nanoTime());
    }

    @Override
    public @Nullable AvatarState getState() {
        return avatar == null ? null : avatar.getState();
    }

    @Override
    public @Nullable Position getPredictedPosition() {
        return avatar == null ? null : predictor.predictPosition(avatar.getState(), inputs);
    }

    @Override
    public List<Cue> getCurrentCues() {
        return cues.listCurrentCues(loop.nanoTime());
    }

    @Override
    public OptionalLong findClusterTimeMs() {
        return cues.findClusterTimeMs(loop.nanoTime());
    }

    @Override
    public List<AccessArea> getAccessAreas() {
        return predictor.getAreas();
    }

    @Override
    public Collection<? extends EntityView> getEntities() {
        return decoder == null ? List.of() : decoder.getEntities();
    }

    @Override
    public void forEachEntity(Consumer<EntityView> visitor) {
        if (decoder != null) {
            decoder.forEachEntity(visitor);
        }
    }

    @Override
    public @Nullable EntityView findEntity(long entityId) {
        return decoder == null ? null : decoder.findEntity(entityId);
    }

    @Override
    public void reconnect(long delayMs) {
        Limits.requireRange("delayMs", delayMs, 0, Integer.MAX_VALUE);
        long resumeTimeNs = loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs);
        links.disconnect(resumeTimeNs);
        requestPoll(resumeTimeNs);
    }

    @Override
    public void setReading(boolean reading) {
        links.setReading(reading);
    }

    @Override
    public void close() {
        end(CloseReason.CLOSED_BY_APPLICATION, "closed by the application");
    }

    @Override
    public void onActivated(GatewayLink link) {
        coalescer.onConnectionChange();
        if (avatar == null || decoder == null) {
            pendingAttached = null;
            groupCursors.clear();
            long ageMs = Math.min(TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNs), Integer.MAX_VALUE);
            attachRequestNs = loop.nanoTime();
            link.sendMessage(new ClientMessage.Login(sessionId, spawn, ageMs, preferSavedPosition));
            pinnedIds.forEach(pinnedId -> link.sendMessage(new ClientMessage.Pin(pinnedId, true)));
        } else {
            sendResume(link, avatar, resetRequired ? new byte[0] : decoder.exportCursor());
        }
    }

    @Override
    public void onViewFrame(byte[] bytes, int offset, int length) {
        completeLogin();
        if (closed) {
            return;
        }
        if (decoder == null || resetRequired) {
            throw new MalformedMessageException("view frame precedes Attached");
        }
        long nowNs = loop.nanoTime() - loop.getReadDelayNs();
        decoder.decodeFrame(bytes, offset, length, nowNs);
        adjustSilenceTimeout(decoder.getGatewayClock(), nowNs);
        boolean probeDue = monitorUplink(decoder.getGatewayClock(), nowNs);
        requestPoll(Math.min(silence.getDeadlineNs(), decoder.checkStaleness(nowNs)));
        if (queue.tryStartRequest(nowNs)) {
            sendMessage(new ClientMessage.WaitForTeleport());
        }
        if (loggedOut) {
            end(CloseReason.LOGGED_OUT, "logged out");
        } else if (kick != null) {
            end(kick.banned() ? CloseReason.BANNED : CloseReason.KICKED, kick.reason());
        } else if (decoder.getGatewayClock().tryStartRequest(nowNs) || probeDue) {
            sendClockRequest();
        }
    }

    @Override
    public boolean isLoggedIn() {
        return avatar != null && decoder != null;
    }

    @Override
    public long findOldestPendingSequence() {
        return inputs.size() == 0 ? 0 : inputs.getAcknowledgedSequence() + 1;
    }

    @Override
    public long measureInputWaitNs() {
        if (inputs.size() > inputTimesNs.length) {
            return Long.MAX_VALUE;
        }
        return inputs.size() == 0
                ? 0
                : loop.nanoTime() - inputTimesNs[Math.floorMod(findOldestPendingSequence(), inputTimesNs.length)];
    }

    @Override
    public void onBytesReceived(int byteCount) {
        listener.onBytesReceived(byteCount);
    }

    @Override
    public void onSessionMessage(GatewayLink link, GatewayMessage message) {
        if (message instanceof GatewayMessage.ResetRequired) {
            completeLogin();
        }
        switch (message) {
            case GatewayMessage.LoginPending _
            when avatar == null && !pendingReported -> {
                pendingReported = true;
                listener.onLoginPending();
            }
            case GatewayMessage.Health _
            when avatar == null && loop.nanoTime() - link.getLastSendNs() >= LOGIN_CONFIRMATION_INTERVAL_NS ->
                link.sendPing();
            case GatewayMessage.Attached attached when avatar == null -> pendingAttached = attached;
            case GatewayMessage.Attached attached -> onAttached(link, attached);
            case GatewayMessage.QueuePosition queued -> onQueuePosition(link, queued.position());
            case GatewayMessage.Late _ -> {
                coalescer.onGatewayLate(loop.nanoTime());
                listener.onGatewayLate();
            }
            case GatewayMessage.Resumed _ -> {
                silence.onResumed(loop.nanoTime());
                onServed(link);
            }
            case GatewayMessage.ClockReply reply
            when decoder != null -> {
                uplink.onReply();
                decoder.getGatewayClock()
                        .onReply(startNs + TimeUnit.MILLISECONDS.toNanos(reply.clientTimeMs()), reply.gatewayTimeMs());
            }
            case GatewayMessage.ResetRequired _
            when avatar != null -> {
                resetRequired = true;
                sendResume(link, avatar, new byte[0]);
            }
            case GatewayMessage.AccessAreas areas
            when predictor.updateAreas(areas) -> listener.onAccessAreas(areas.areas());
            case GatewayMessage.Voice voice
            when voiceFilter.accept(voice) -> listener.onVoice(voice.speakerId(), voice.frame());
            case GatewayMessage.Cues list -> {
                cues.setCues(list.cues(), loop.nanoTime());
                requestPoll(loop.nanoTime());
            }
            case GatewayMessage.ClusterTime time -> {
                cues.onClusterTime(
                        startNs + TimeUnit.MILLISECONDS.toNanos(time.clientTimeMs()),
                        time.clusterTimeMs(),
                        loop.nanoTime());
                requestPoll(loop.nanoTime());
            }
            case GatewayMessage.GroupPosition position -> groupCursors.onPosition(position);
            case GatewayMessage.GroupChat chat -> groupCursors.onChat(chat, findEntity(chat.speakerId()));
            case GatewayMessage.GroupEnded ended -> groupCursors.onEnded(ended);
            default -> {}
        }
    }

    @Override
    public void onConnectionFailure(String address, String reason) {
        listener.onConnectionFailure(address, reason);
    }

    @Override
    public void onEnded(int closeCode, String reason) {
        end(
                switch (closeCode) {
                    case CloseCode.LOGGED_OUT -> CloseReason.LOGGED_OUT;
                    case CloseCode.REFUSED -> CloseReason.REFUSED;
                    case CloseCode.FENCED -> CloseReason.FENCED;
                    case CloseCode.EXPIRED -> CloseReason.EXPIRED;
                    case CloseCode.UNAUTHORIZED -> CloseReason.UNAUTHORIZED;
                    case CloseCode.BANNED -> CloseReason.BANNED;
                    default -> CloseReason.PROTOCOL_ERROR;
                },
                reason);
    }

    @Override
    public void onException(Throwable exception) {
        end(CloseReason.PROTOCOL_ERROR, "listener threw " + exception);
    }

    @Override
    public void requestPoll(long timeNs) {
        if (!closed) {
            timer.requestRun(timeNs);
        }
    }

    @Override
    public void onTimer(boolean socketRead) {
        if (!socketRead && findActiveConnection() instanceof Connector.Connection connection) {
            connection.readSocket();
        }
        if (closed) {
            return;
        }
        try {
            poll();
        } catch (RuntimeException | Error e) {
            onException(e);
            throw e;
        }
    }

    @Override
    public void onOwnVersion(EntityView entity, List<EntityEvent> events) {
        for (int index = 0; index < events.size(); index++) {
            if (events.get(index) instanceof EntityEvent.SessionStarted started
                    && started.sessionEpoch() > sessionEpoch) {
                end(loggedOut ? CloseReason.LOGGED_OUT : CloseReason.FENCED, "another login has taken the avatar");
            } else if (events.get(index) instanceof EntityEvent.Kicked kicked) {
                kick = kicked;
            }
        }
        if (!closed) {
            requireLoggedIn().applyVersion(entity, events);
        }
    }

    @Override
    public void onAcknowledged(long lastInputSequence) {
        if (!closed) {
            requireLoggedIn().setLastInputSequence(lastInputSequence);
            inputs.acknowledge(lastInputSequence);
        }
    }

    @Override
    public void onActionResult(EntityEvent.ActionResult result) {
        if (!closed && actions.accept(result)) {
            loggedOut |= result.sequence() == logoutSequence && result.status() == ActionStatus.OK;
            listener.onActionResult(result.sequence(), result.status());
        }
    }

    private void onQueuePosition(GatewayLink link, int position) {
        if (avatar == null) {
            // A queued login gets few messages, so silence is no sign of a broken UDP path.
            link.onGatewayLate();
        }
        if (queue.acceptPosition(position, avatar != null)) {
            listener.onQueuePosition(position);
        }
    }

    private void adjustSilenceTimeout(SenderClock clock, long nowNs) {
        GatewayLink link = links.getActiveLink();
        silence.setAdjustmentNs(silenceAdjustment.recordFrame(
                clock.getRoundTripNs(), clock.getFrameDelayNs(), link != null && link.isUdpActive(), nowNs));
    }

    /** Returns whether to probe the uplink now. */
    private boolean monitorUplink(SenderClock clock, long nowNs) {
        GatewayLink link = links.getActiveLink();
        boolean probeDue = uplink.recordFrame(
                findOldestPendingSequence(),
                clock.getFrameBoundNs(),
                clock.getRoundTripNs(),
                link != null && link.isUdpActive(),
                link != null && link.isPongAwaited(),
                nowNs);
        if (probeDue && link != null) {
            link.probeWebSocket();
        }
        if (uplink.isStalled()) {
            requestPoll(nowNs);
        }
        return probeDue;
    }

    private void poll() {
        long nowNs = loop.nanoTime();
        if (nowNs >= coalescer.getDueNs()) {
            sendInputsFrom(inputs.getLastSequence() + 1 - coalescer.takeHeldCount());
        }
        requestPoll(coalescer.getDueNs());
        long backlogNs = loop.getReadBacklogNs();
        long overdueNs = nowNs - silence.getDeadlineNs();
        // The awaited frame may lie unread in the socket, and probes would put the thread further behind.
        boolean deferred = overdueNs >= 0 && overdueNs < backlogNs;
        long linkDueNs = deferred ? nowNs + Math.min(backlogNs, Limits.TICK_NS) : links.poll(nowNs);
        requestPoll(Math.min(
                linkDueNs, decoder == null || closed ? nowNs + Limits.TICK_NS : decoder.checkStaleness(nowNs)));
        if (avatar != null && !closed) {
            if (cues.tryStartRequest(nowNs)) {
                sendClockRequest();
            }
            requestPoll(cues.startNextCue(loop.nanoTime()));
        }
    }

    private void sendClockRequest() {
        sendMessage(new ClientMessage.ClockRequest(TimeUnit.NANOSECONDS.toMillis(loop.nanoTime() - startNs)));
    }

    private void completeLogin() {
        GatewayMessage.Attached attached = pendingAttached;
        if (attached != null) {
            pendingAttached = null;
            onAttached(Objects.requireNonNull(links.getActiveLink()), attached);
        }
    }

    private void onAttached(GatewayLink link, GatewayMessage.Attached attached) {
        AvatarState state = attached.state();
        ViewDecoder previousDecoder = decoder;
        sessionEpoch = attached.sessionEpoch();
        avatar = new OwnAvatar(state);
        resetRequired = false;
        onAcknowledged(state.lastInputSequence());
        if (previousDecoder == null) {
            tap = new ViewTap(state.avatarId(), this, listener);
            decoder = new ViewDecoder(state.avatarId(), tap);
        }
        silence.onViewStarted(loop.nanoTime());
        onServed(link);
        if (closed) {
            return;
        }
        if (previousDecoder == null) {
            listener.onLoggedIn(state);
            return;
        }
        previousDecoder.reset();
        if (!closed) {
            listener.onStateReset(state);
            state.recentResults().forEach(this::onActionResult);
        }
    }

    private void onServed(GatewayLink link) {
        if (decoder != null) {
            decoder.getGatewayClock().restart(attachRequestNs);
        }
        int gatewayId = Objects.requireNonNull(link.getEndpoint()).nodeId();
        boolean changed = gatewayId != ticketGatewayId;
        ticketGatewayId = link.isTicketBased() ? gatewayId : 0;
        if (changed) {
            listener.onGatewayChange(gatewayId);
        }
    }

    private void sendResume(GatewayLink link, OwnAvatar own, byte[] cursor) {
        attachRequestNs = loop.nanoTime();
        link.sendMessage(new ClientMessage.Resume(
                sessionId,
                sessionEpoch,
                own.getRegionId(),
                own.getVersion(),
                inputs.getAcknowledgedSequence(),
                List.copyOf(pinnedIds),
                cursor,
                groupCursors.listCursors()));
        sendInputsFrom(inputs.getAcknowledgedSequence() + 1);
    }

    private void sendInputsFrom(long firstSequence) {
        GatewayLink link = links.getActiveLink();
        // A resume sends the held inputs too, and they can be acknowledged before they are due.
        long sequence = Math.max(firstSequence, inputs.getAcknowledgedSequence() + 1);
        while (link != null && sequence <= inputs.getLastSequence()) {
            writer.clear();
            sequence = inputs.writeMessage(writer, sequence);
            link.sendBytes(writer.array(), writer.size());
        }
    }

    private void sendMessage(ClientMessage message) {
        GatewayLink link = links.getActiveLink();
        if (link != null) {
            link.sendMessage(message);
        }
    }

    private Connector.@Nullable Connection findActiveConnection() {
        GatewayLink link = links.getActiveLink();
        return link == null ? null : link.getConnection();
    }

    private OwnAvatar requireLoggedIn() {
        if (avatar == null) {
            throw new IllegalStateException("the session has not logged in; wait for onLoggedIn");
        }
        return avatar;
    }

    private void end(CloseReason reason, String detail) {
        if (!closed) {
            closed = true;
            links.disconnect(GatewayLink.NEVER);
            if (tap != null) {
                tap.mute();
            }
            listener.onClosed(reason, detail);
        }
    }
}
