package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.IDLE_TIMEOUT_SECONDS;
import static dev.throng.gateway.GatewayTiming.LOGIN_WINDOW_NS;
import static dev.throng.gateway.GatewayTiming.TICKET_GRACE_NS;
import static dev.throng.gateway.GatewayTiming.TICKET_IDLE_TIMEOUT_SECONDS;

import dev.throng.gateway.metrics.Counter;
import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.InputQueue;
import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.game.Identity;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.jspecify.annotations.Nullable;

/** One client connection: authentication, limits and dispatch. It carries at most one {@link Session} at a time. */
final class ClientChannel implements ClientConnection.Handler, HealthRequester {
    private static final int MESSAGES_PER_SECOND = 200;
    private static final int BURST_MESSAGES = 2000;
    private static final int SESSION_START_COST = 100;
    private static final int PIN_COST = 5;
    private static final int BYTES_PER_SECOND = 64 << 10;
    private static final int BURST_BYTES = 512 << 10;

    /** A message can take a segment, its parity and a retransmission, and the frames take acknowledgements. */
    private static final int PACKETS_PER_SECOND = 1000;

    private static final int BURST_PACKETS = 10_000;

    /** The most bytes of answers that are queued for a client that does not read. */
    private static final int MAX_UNREAD_ANSWER_BYTES = 128 << 10;

    private static final int STANDBY_PADDING_BYTES = 1300;
    private static final int MAX_CLOSE_REASON_BYTES = 123;

    private static final byte[] READY = GatewayMessage.CODEC.encode(new GatewayMessage.Ready());

    private final SessionContext context;
    private final Executor tokenExecutor;
    private final ClientConnection connection;
    private final long openedNs;
    private final SendRateLimit messageBudget;
    private final SendRateLimit byteBudget;
    private final SendRateLimit packetBudget;
    private final AtomicBoolean evicted = new AtomicBoolean();
    private @Nullable Identity identity;
    private volatile @Nullable Session session;

    /** The running time of the latest message, or of the opening. */
    private long idleSinceNs;

    /** The same on the gateway's clock. */
    private long lastMessageNs;

    /** The messages that have arrived while the token is being verified. The rate limits bound them. */
    private @Nullable List<byte[]> deferredMessages;

    /** The index of {@link #session} in the {@link SessionTable}. */
    private int sessionIndex;

    /** The client's name of the latest session. */
    private long clientSessionId;

    /** The claims of the ticket that has authenticated the connection, which can then only resume that ticket's session. */
    private Tickets.@Nullable Claims ticket;

    private boolean ticketRequested;
    private int unreadAnswerBytes;
    private int sessionStartCount;
    private boolean prepared;
    private boolean reportedConnected = true;
    private volatile boolean closed;

    ClientChannel(SessionContext context, Executor tokenExecutor, ClientConnection connection) {
        this.context = context;
        this.tokenExecutor = tokenExecutor;
        this.connection = connection;
        openedNs = context.nanoTime();

        idleSinceNs = context.runningClock().nanoTime();
        lastMessageNs = openedNs;
        messageBudget = new SendRateLimit(MESSAGES_PER_SECOND, BURST_MESSAGES, IDLE_TIMEOUT_SECONDS, openedNs);
        byteBudget = new SendRateLimit(BYTES_PER_SECOND, BURST_BYTES, IDLE_TIMEOUT_SECONDS, openedNs);
        packetBudget = new SendRateLimit(PACKETS_PER_SECOND, BURST_PACKETS, IDLE_TIMEOUT_SECONDS, openedNs);
    }

    /** Runs {@code task} on this connection's thread. Any thread may call this, {@link #getSession} and {@link #isClosed}. */
    void execute(Runnable task) {
        context.tasks().execute(task);
    }

    @Nullable
    Session getSession() {
        return session;
    }

    @Override
    public boolean isClosed() {
        return closed;
    }

    /** Any thread may call it. */
    long getOpenedNs() {
        return openedNs;
    }

    /** Returns true only once, so that two threads do not displace the same standby. Any thread may call it. */
    boolean tryMarkEvicted() {
        return evicted.compareAndSet(false, true);
    }

    long prefetchConnection() {
        return connection.prefetchState();
    }

    @Override
    public long prefetchMessageState() {
        Session current = session;
        return messageBudget.prefetchState()
                + byteBudget.prefetchState()
                + packetBudget.prefetchState()
                + (current == null ? 0 : current.prefetchInputState());
    }

    boolean isWritable() {
        return !closed && connection.isWritable();
    }

    @Override
    public void onMessage(byte[] bytes, int offset, int length) {
        if (closed) {
            return;
        }
        idleSinceNs = context.runningClock().nanoTime();
        long nowNs = context.getLatestNs();
        lastMessageNs = nowNs;
        if (!chargeMessage(length, nowNs)) {
            return;
        }
        if (deferredMessages == null) {
            handleMessage(bytes, offset, length, nowNs);
        } else {
            deferredMessages.add(Arrays.copyOfRange(bytes, offset, offset + length));
        }
    }

    @Override
    public void onControlMessage(int length) {
        if (!closed) {
            chargeMessage(length, context.nanoTime());
        }
    }

    @Override
    public void onPacket() {
        if (!closed) {
            charge(packetBudget, 1, context.getLatestNs());
        }
        if (isTicketBased()) {
            idleSinceNs = context.runningClock().nanoTime();
        }
    }

    @Override
    public boolean tryReplaceAcknowledgement(long nowNs) {
        return session != null && isWritable() && session.tryReplaceAcknowledgement(nowNs);
    }

    void authenticateByTicket(Tickets.Claims claims) {
        identity = claims.identity();
        ticket = claims;
        context.shared().avatars.addChannel(identity.avatarId(), this);
    }

    boolean isTicketBased() {
        return ticket != null;
    }

    /** Returns whether the client fails over with a ticket, so that it needs targets and opens no standbys. */
    boolean usesTickets() {
        return isTicketBased() || ticketRequested;
    }

    private void onTicketRequest(Identity claims, TicketMessage.Request request, long nowNs) {
        Session current = requireSession();
        if (request.token().isEmpty() || charge(messageBudget, SESSION_START_COST - 1, nowNs)) {
            new TicketIssuer(context, this, tokenExecutor).onRequest(request, claims, clientSessionId);
            if (!ticketRequested) {
                ticketRequested = true;
                current.onTicketRequested();
            }
        }
    }

    private void handleMessage(byte[] bytes, int offset, int length, long nowNs) {
        try {
            if (length == 0 || length > SessionLimits.MAX_CLIENT_MESSAGE_BYTES) {
                throw new MalformedMessageException(
                        "messageBytes=%d must be in 1..%d".formatted(length, SessionLimits.MAX_CLIENT_MESSAGE_BYTES));
            }
            if (identity == null) {
                authenticate(bytes, offset, length);
            } else if (bytes[offset] == InputQueue.MESSAGE_TAG) {
                requireSession().onInputMessage(new ByteReader(bytes, offset + 1, length - 1));
            } else if (bytes[offset] == TicketMessage.REQUEST_TAG) {
                var request = TicketMessage.CODEC.decode(Arrays.copyOfRange(bytes, offset, offset + length));
                onTicketRequest(identity, (TicketMessage.Request) request, nowNs);
            } else {
                dispatch(identity, decodeMessage(bytes, offset, length), nowNs);
            }
        } catch (MalformedMessageException e) {
            closeMalformed(e);
        }
    }

    /** The client could never catch up, and each attempt would leave it further behind. */
    @Override
    public void onDownlinkOverloaded() {
        if (session != null) {
            session.resetView();
        }
    }

    @Override
    public void onClosed() {
        if (!closed) {
            closed = true;
            endSession();
            context.shared().connectionCount.decrementAndGet();
            context.shared().avatars.removeChannel(identity == null ? 0 : identity.avatarId(), this);
        }
    }

    void close(int code, String reason) {
        if (!closed) {
            if (session != null) {
                session.queueVoice();
            }
            onClosed();
            String asciiReason = reason.replaceAll("[^ -~]", "?");
            connection.close(code, asciiReason.substring(0, Math.min(asciiReason.length(), MAX_CLOSE_REASON_BYTES)));
        }
    }

    void closeMalformed(MalformedMessageException cause) {
        context.counters().increment(Counter.PROTOCOL_ERRORS);
        close(CloseCode.PROTOCOL_ERROR, String.valueOf(cause.getMessage()));
    }

    void closeTimedOut(String reason) {
        context.counters().increment(Counter.CONNECTION_TIMEOUTS);
        close(CloseCode.UNAVAILABLE, reason);
    }

    /** Sends a message that the client must receive, even if it does not keep up. */
    void sendMessage(GatewayMessage message) {
        byte[] bytes = GatewayMessage.CODEC.encode(message);
        unreadAnswerBytes = isWritable() ? 0 : unreadAnswerBytes + bytes.length;
        sendBytes(bytes, 0, bytes.length);
    }

    @Override
    public void sendHealth(boolean connected) {
        reportedConnected = connected;
        sendMessage(new GatewayMessage.Health(
                connected, new byte[connected && session == null ? STANDBY_PADDING_BYTES : 0]));
    }

    /** A client leaves a connection whose last health report is negative. It would return to the gateway that redirects it, in a loop. */
    void offerReady() {
        if (!reportedConnected) {
            sendHealth(true);
        }
        offerMessage(READY);
    }

    boolean isReportedConnected() {
        return reportedConnected;
    }

    void sendBytes(byte[] bytes, int offset, int length) {
        if (closed) {
            return;
        }
        if (length <= MessageFragments.MAX_FRAGMENT_BYTES) {
            connection.send(bytes, offset, length);
            return;
        }
        int index = 0;
        for (; length - index > MessageFragments.MAX_PAYLOAD_BYTES; index += MessageFragments.MAX_PAYLOAD_BYTES) {
            connection.enqueue(MessageFragments.encodeFragment(bytes, offset + index, length - index));
        }
        byte[] lastFragment = MessageFragments.encodeFragment(bytes, offset + index, length - index);
        connection.send(lastFragment, 0, lastFragment.length);
    }

    /** Sends an encoded message unless the client does not keep up, and returns whether it did. */
    boolean offerMessage(byte[] message) {
        boolean writable = isWritable();
        if (writable) {
            connection.send(message, 0, message.length);
        }
        return writable;
    }

    /** As {@link #offerMessage}, but the message waits for the next view frame, which saves a TCP segment. */
    boolean offerWithNextFrame(byte[] message) {
        boolean writable = isWritable();
        if (writable) {
            connection.enqueue(message);
        }
        return writable;
    }

    /** Returns the time since the client's latest message. It includes this gateway's pauses, as a logout timeout does. */
    long getIdleNs() {
        return context.nanoTime() - lastMessageNs;
    }

    /** The session's timeouts need no check before {@code timeNs}. */
    void postponeSessionCheck(long timeNs) {
        context.sessions().setCheckTime(sessionIndex, timeNs);
    }

    void checkTimeouts(long runningNs) {
        int helloTimeoutMs = context.shared().options.helloTimeoutMs();
        int idleTimeoutSeconds = isTicketBased() ? TICKET_IDLE_TIMEOUT_SECONDS : IDLE_TIMEOUT_SECONDS;
        if (identity == null && runningNs - idleSinceNs >= TimeUnit.MILLISECONDS.toNanos(helloTimeoutMs)) {
            closeTimedOut("no hello within helloTimeoutMs=" + helloTimeoutMs);
        } else if (runningNs - idleSinceNs >= TimeUnit.SECONDS.toNanos(idleTimeoutSeconds)) {
            closeTimedOut("no message within idleTimeoutSeconds=" + idleTimeoutSeconds);
        } else if (context.cluster().migrations().isDraining()
                && (session == null || context.cluster().migrations().isDrainOverdue())) {
            close(CloseCode.UNAVAILABLE, "gateway is draining");
        } else if (context.nanoTime() - openedNs >= TICKET_GRACE_NS) {
            tryCloseExpiredTicket();
        }
    }

    private boolean tryCloseExpiredTicket() {
        if (ticket == null
                || !Objects.requireNonNull(context.shared().verifier.findTickets())
                        .isExpired(ticket)) {
            return false;
        }
        close(CloseCode.UNAVAILABLE, "ticket has expired at expiresAtMs=" + ticket.expiresAtMs());
        return true;
    }

    private void authenticate(byte[] bytes, int offset, int length) {
        var reader = new ByteReader(bytes, offset, length);
        if (reader.readUnsignedByte() != ClientMessage.HELLO_TAG) {
            throw new MalformedMessageException("the first message must be Hello");
        }
        long version = reader.readSigned();
        if (version != SessionLimits.PROTOCOL_VERSION) {
            close(
                    CloseCode.UNSUPPORTED_VERSION,
                    "version=%d differs from supportedVersion=%d".formatted(version, SessionLimits.PROTOCOL_VERSION));
            return;
        }
        String token = ((ClientMessage.Hello) decodeMessage(bytes, offset, length)).token();
        CompletableFuture<Identity> result = context.shared().verifier.verifyTokenAsync(token, tokenExecutor);
        if (result.isDone()) {
            completeAuthentication(result);
        } else {
            deferredMessages = new ArrayList<>();
            var _ = result.whenComplete((_, _) -> execute(() -> completeAuthentication(result)));
        }
    }

    private void completeAuthentication(CompletableFuture<Identity> result) {
        List<byte[]> messages = Objects.requireNonNullElse(deferredMessages, List.of());
        deferredMessages = null;
        if (closed) {
            return;
        }
        if (result.isCompletedExceptionally()) {
            context.counters().increment(Counter.TOKENS_REFUSED);
            close(CloseCode.UNAUTHORIZED, String.valueOf(result.exceptionNow().getMessage()));
            return;
        }
        int maxConnectionCount = context.shared().options.maxConnectionCount();
        // This connection may carry a resume, which idle standbys must not lock out.
        if (context.shared().connectionCount.get() > maxConnectionCount
                && !context.shared().avatars.evictStandby(context.nanoTime())) {
            context.counters().increment(Counter.CONNECTIONS_REFUSED);
            close(CloseCode.UNAVAILABLE, "gateway has reached maxConnectionCount=" + maxConnectionCount);
            return;
        }
        identity = result.resultNow();
        context.shared().avatars.addChannel(identity.avatarId(), this);
        sendWelcome(identity);
        for (byte[] message : messages) {
            if (!closed) {
                handleMessage(message, 0, message.length, context.nanoTime());
            }
        }
    }

    private void dispatch(Identity claims, ClientMessage message, long nowNs) {
        if (unreadAnswerBytes > MAX_UNREAD_ANSWER_BYTES && !isWritable()) {
            close(CloseCode.UNAVAILABLE, "client does not read its answers");
            return;
        }
        switch (message) {
            case ClientMessage.Hello _ -> throw new MalformedMessageException("Hello must be sent only once");
            case ClientMessage.Login login -> {
                requireIdle();
                if (isTicketBased()) {
                    throw new MalformedMessageException("Login needs a token instead of a ticket");
                } else if (nowNs - openedNs > LOGIN_WINDOW_NS) {
                    closeTimedOut("Login needs a new connection");
                } else if (chargeSessionStart(nowNs)) {
                    startSession(claims, login.sessionId()).login(login);
                }
            }
            case ClientMessage.Resume resume -> {
                if (ticket != null && resume.sessionId() != ticket.sessionId()) {
                    throw new MalformedMessageException(
                            "sessionId=%d differs from that of the ticket".formatted(resume.sessionId()));
                }
                if (tryCloseExpiredTicket()) {
                    return;
                }
                if (session != null && session.isResetRequired()) {
                    endSession();
                }
                requireIdle();
                if (chargeSessionStart(nowNs)) {
                    startSession(claims, resume.sessionId()).resume(resume);
                }
            }
            case ClientMessage.Release _ -> {
                requireSession();
                endSession();
                sendWelcome(claims);
            }
            case ClientMessage.Prepare _ -> {
                requireIdle();
                prepared = true;
                context.cluster()
                        .tasks()
                        .execute(() -> context.cluster().arrivals().admitMigration(this, claims.avatarId()));
            }
            case ClientMessage.Ping _ -> {
                context.counters().increment(Counter.PINGS);
                context.health().onPing(this, nowNs);
                if (session != null && session.findLogin() instanceof PendingLogin login) {
                    // After a stall, the release of an abandoned login follows its pings in the same batch.
                    context.tasks().execute(login::confirmLogin);
                }
            }
            case ClientMessage.WaitForTeleport _ -> requireSession().waitForTeleport();
            case ClientMessage.Pin pin -> {
                if (charge(messageBudget, PIN_COST - 1, nowNs)) {
                    requireSession().setPinned(pin.avatarId(), pin.pinned());
                }
            }
            case ClientMessage.Voice voice -> requireSession().onVoice(voice);
            case ClientMessage.ClockRequest request -> requireSession().onClockRequest(request);
        }
    }

    boolean isPrepared() {
        return prepared;
    }

    private boolean chargeMessage(int length, long nowNs) {
        return charge(messageBudget, 1, nowNs) && charge(byteBudget, length, nowNs);
    }

    private boolean chargeSessionStart(long nowNs) {
        sessionStartCount++;
        return charge(messageBudget, SESSION_START_COST - 1, nowNs);
    }

    private Session startSession(Identity claims, long newClientSessionId) {
        clientSessionId = newClientSessionId;
        long sessionId = context.shared().cluster.toWorldSessionId(clientSessionId);
        context.shared().avatars.notifySessions(claims.avatarId(), other -> {
            if (other.getSessionId() == sessionId) {
                other.getChannel().close(CloseCode.UNAVAILABLE, "session has moved to another connection");
            }
        });
        var started = new Session(context, this, claims, sessionId);
        sessionIndex = context.sessions().addSession(started);
        session = started;
        return started;
    }

    private void endSession() {
        if (session != null) {
            session.close();
            session = null;
            context.sessions().removeSession(sessionIndex);
        }
    }

    private void sendWelcome(Identity claims) {
        Endpoint self = context.cluster().standbys().getOwnEndpoint();
        if (context.shared().shardIds.isEmpty()) {
            close(CloseCode.UNAVAILABLE, "gateway is starting");
        } else {
            sendMessage(new GatewayMessage.Welcome(claims.avatarId(), self));
        }
    }

    private boolean charge(SendRateLimit budget, int cost, long nowNs) {
        SendRateLimit.Verdict verdict = budget.takeTokens(cost, nowNs);
        if (verdict == SendRateLimit.Verdict.ALLOWED) {
            return true;
        }
        context.counters().increment(Counter.RATE_LIMIT_CLOSURES);
        if (verdict == SendRateLimit.Verdict.BACKLOG_EXCEEDED) {
            close(CloseCode.UNAVAILABLE, "backlog exceeds the rate limit of maxDelaySeconds=" + IDLE_TIMEOUT_SECONDS);
        } else if (sessionStartCount > 1) {
            // Failovers, redirects and resets set the rate of a client's resumes, and each resume retransmits its
            // inputs.
            close(
                    CloseCode.UNAVAILABLE,
                    "traffic with sessionStartCount=%d exceeds the rate limit".formatted(sessionStartCount));
        } else {
            close(
                    CloseCode.RATE_LIMITED,
                    "client exceeds messagesPerSecond=%d, bytesPerSecond=%d or packetsPerSecond=%d"
                            .formatted(MESSAGES_PER_SECOND, BYTES_PER_SECOND, PACKETS_PER_SECOND));
        }
        return false;
    }

    private Session requireSession() {
        if (session == null) {
            throw new MalformedMessageException("message needs a preceding Login or Resume");
        }
        return session;
    }

    private void requireIdle() {
        if (session != null) {
            throw new MalformedMessageException("message needs a connection without a session");
        }
    }

    private static ClientMessage decodeMessage(byte[] bytes, int offset, int length) {
        return ClientMessage.CODEC.decode(Arrays.copyOfRange(bytes, offset, offset + length));
    }
}
