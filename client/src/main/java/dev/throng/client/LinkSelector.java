package dev.throng.client;

import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.game.Limits;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * Decides which connection carries the session. The active connection is suspect while it is closed or silent, its uplink is
 * stalled, or its gateway reports a disconnection from the cluster. The session then moves to the first other connection that answers a
 * ping, or the session's ticket, as connected.
 */
final class LinkSelector implements GatewayLink.Owner {
    /** The session, which sees only the active connection. */
    interface Owner {
        /** Starts the session on a new active connection. */
        void onActivated(GatewayLink link);

        /** Returns whether the session continues with a resume instead of a login. */
        boolean isLoggedIn();

        /** Returns the sequence number of the oldest unacknowledged input, or 0 if there is none. */
        long findOldestPendingSequence();

        /** Returns how long the oldest unacknowledged input has waited, or 0 if there is none. */
        long measureInputWaitNs();

        void onBytesReceived(int byteCount);

        void onViewFrame(byte[] bytes, int offset, int length);

        void onSessionMessage(GatewayLink link, GatewayMessage message);

        void onConnectionFailure(String address, String reason);

        void onEnded(int closeCode, String reason);

        /** Ends the session, whose state may be inconsistent after {@code exception}. The caller rethrows it. */
        void onException(Throwable exception);

        /** Asks for a call to {@link #poll} at {@code timeNs} or sooner. */
        void requestPoll(long timeNs);
    }

    private static final long MAINTENANCE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** It exceeds the time for which a full gateway's worth of migrations queues at the target. */
    private static final long MIGRATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /**
     * A resume adds its round trip to the wait of every pending input. So a migration is deferred while the oldest has waited for a time
     * in this range: behind a slow gateway and a slow leader, but still within its deadline.
     */
    private static final long MIN_DEFERRING_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(300);

    private static final long MAX_DEFERRING_WAIT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** Allows for the evacuation of the slow leader. A repeated redirect does not extend it. */
    private static final long MAX_DEFERRAL_NS = TimeUnit.SECONDS.toNanos(2);

    /** After this long without a message, a suspect active connection may be half-open. */
    private static final long HALF_OPEN_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A lost or unlisted standby is replaced after one to three times this long, when a failure's resumes are over. */
    private static final long REPLACEMENT_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Owner owner;
    private final ClientLoop loop;
    private final RandomGenerator random;
    private final Supplier<String> tokenSupplier;
    private final LinkPool pool;
    private final TicketFailover tickets;
    private final SilenceTimer silence;
    private final UplinkMonitor uplink;
    private final TokenRejections rejections = new TokenRejections();
    private final FailoverBackoff backoff = new FailoverBackoff();
    private @Nullable GatewayLink active;
    private @Nullable GatewayLink migrationTarget;
    private long migrationDeadlineNs;
    private long deferralEndNs;

    /** Once the migration's target is ready, the input whose acknowledgement the switch awaits; otherwise 0. */
    private long migrationSequence;

    private long avatarId;

    /** In the future while the {@link FailoverBackoff} delays the failover. */
    private long suspectedSinceNs = GatewayLink.NEVER;

    /** Whether the current suspicion has outlasted the wait for the standbys. */
    private boolean dialing;

    private long replacementDueNs = Long.MIN_VALUE;
    private long suspendedUntilNs = Long.MIN_VALUE;
    private long maintenanceDueNs = Long.MIN_VALUE;
    private boolean reading = true;

    /** Up to this time, the messages are those that arrived while the client did not read. */
    private long backlogEndNs = Long.MIN_VALUE;

    LinkSelector(
            Owner owner,
            ClientLoop loop,
            Connector connector,
            RandomGenerator random,
            LoginOptions options,
            SilenceTimer silence,
            UplinkMonitor uplink) {
        this.owner = owner;
        this.loop = loop;
        this.random = random;
        this.silence = silence;
        this.uplink = uplink;
        tokenSupplier = options.token();
        pool = new LinkPool(loop, connector, random, this, options.gatewayAddresses());
        tickets = new TicketFailover(loop, connector, this, tokenSupplier);
        silence.restart(loop.nanoTime());
    }

    @Nullable
    GatewayLink getActiveLink() {
        return active;
    }

    /** Closes every connection, and opens none before {@code resumeTimeNs}. */
    void disconnect(long resumeTimeNs) {
        pool.resetAttempts(active == null ? null : active.getAddress());
        pool.closeLinks();
        tickets.onDisconnected();
        active = null;
        migrationTarget = null;
        clearSuspicion();
        suspendedUntilNs = resumeTimeNs;
    }

    void setReading(boolean reading) {
        if (this.reading != reading) {
            this.reading = reading;
            backlogEndNs = loop.nanoTime() + Limits.TICK_NS;
            tickets.restartTrial();
            clearSuspicion();
            silence.restart(loop.nanoTime());
            pool.listLinks().forEach(link -> link.setReading(reading));
        }
    }

    /** Does the work that is due, and returns when to call it again. */
    long poll(long nowNs) {
        if (nowNs < suspendedUntilNs) {
            return suspendedUntilNs;
        }
        long dueNs = reading ? checkActiveLink(nowNs) : GatewayLink.NEVER;
        if (nowNs >= maintenanceDueNs) {
            maintainLinks(nowNs);
        }
        return Math.min(dueNs, maintenanceDueNs);
    }

    @Override
    public void onOpen(GatewayLink link) {
        if (link.isTicketBased()) {
            link.onWelcome(Objects.requireNonNull(link.getEndpoint()));
            owner.requestPoll(loop.nanoTime());
        } else {
            link.sendMessage(new ClientMessage.Hello(SessionLimits.PROTOCOL_VERSION, tokenSupplier.get()));
        }
    }

    @Override
    public void onMessage(GatewayLink link, byte[] bytes, int offset, int length) {
        try {
            handleMessage(link, bytes, offset, length);
        } catch (RuntimeException | Error e) {
            owner.onException(e);
            throw e;
        }
    }

    private void handleMessage(GatewayLink link, byte[] bytes, int offset, int length) {
        owner.onBytesReceived(length);
        if (link == active) {
            silence.onMessage(length > 0 && bytes[offset] == MessageFragments.FRAGMENT_TAG, link.getLastReceiveNs());
            if (link.isUdpActive()) {
                tickets.recordUdpMessage(link.getLastReceiveNs());
            }
        }
        try {
            if (length > 0 && MessageFragments.isFragmentTag(bytes[offset])) {
                onFragment(link, bytes, offset, length);
            } else {
                decodeMessage(link, bytes, offset, length);
            }
        } catch (MalformedMessageException e) {
            link.onClosed(CloseCode.PROTOCOL_ERROR, "malformed message from the gateway: " + e.getMessage());
        }
    }

    @Override
    public void onProgress(GatewayLink link) {
        if (link == active) {
            silence.restart(loop.nanoTime());
        }
    }

    @Override
    public void onClosed(GatewayLink link, int code, String reason) {
        if (link.isTicketBased() && link != active && link != migrationTarget) {
            owner.requestPoll(loop.nanoTime());
            return;
        }
        boolean endsSession = link == active
                ? CloseCode.isFinal(code)
                : (code == CloseCode.UNAUTHORIZED || code == CloseCode.UNSUPPORTED_VERSION)
                        && rejections.recordRejection(link.getAddress(), pool.listGatewayAddresses(), loop.nanoTime())
                        && !pool.hasLiveLink(loop.nanoTime());
        if (endsSession) {
            owner.onEnded(code, reason);
            return;
        }
        if (link == active) {
            active = null;
        } else if (link == migrationTarget) {
            migrationTarget = null;
        }
        if (!link.isWelcomed()) {
            pool.onAttemptFailed();
            if (code == CloseCode.UNAVAILABLE) {
                pool.onUnavailable(link);
            }
        } else {
            postponeReplacement();
        }
        owner.requestPoll(loop.nanoTime());
        try {
            owner.onConnectionFailure(link.getAddress(), reason);
        } catch (RuntimeException | Error e) {
            owner.onException(e);
            throw e;
        }
    }

    private void onFragment(GatewayLink link, byte[] bytes, int offset, int length) {
        var message = link.getFragments().addFragment(bytes, offset, length);
        if (message != null) {
            decodeMessage(link, message.array(), 0, message.size());
        }
    }

    private void decodeMessage(GatewayLink link, byte[] bytes, int offset, int length) {
        if (length == 0 || bytes[offset] != GatewayMessage.VIEW_FRAME_TAG) {
            if (length == 0
                    || (bytes[offset] != TicketMessage.GRANT_TAG && bytes[offset] != TicketMessage.TARGETS_TAG)) {
                dispatch(link, GatewayMessage.CODEC.decode(bytes, offset, length));
            } else if (link == active) {
                tickets.onMessage(TicketMessage.CODEC.decode(bytes, offset, length));
            }
        } else if (link == active) {
            if (!silence.isSlow()) {
                backoff.recordTimelyFrame();
            }
            owner.onViewFrame(bytes, offset, length);
            if (migrationSequence != 0 && migrationSequence != owner.findOldestPendingSequence()) {
                onMigrationAcknowledged();
            }
        }
    }

    private void dispatch(GatewayLink link, GatewayMessage message) {
        switch (message) {
            case GatewayMessage.Welcome welcome -> onWelcome(link, welcome);
            case GatewayMessage.Health health -> {
                boolean wasDisconnected = link.isDisconnected();
                link.onHealth(health.connected());
                if (!health.connected() && !wasDisconnected) {
                    pool.onDisconnected(link, active);
                }
                if (!health.connected() || suspectedSinceNs != GatewayLink.NEVER) {
                    owner.requestPoll(loop.nanoTime());
                }
                if (link == active) {
                    owner.onSessionMessage(link, message);
                }
            }
            case GatewayMessage.Ready _ when link == migrationTarget && link.isWelcomed() -> onMigrationReady();
            case GatewayMessage.Ready _ -> {}
            case GatewayMessage.Redirect redirect when link == active -> startMigration(redirect);
            case GatewayMessage.StandbyCandidates candidates
            when link == active -> onStandbyCandidates(link, candidates);
            // The gateway can have failed since. One that is still late repeats its report.
            case GatewayMessage.Late _ when loop.nanoTime() < backlogEndNs -> {}
            case GatewayMessage.Late _
            when link == active -> {
                silence.onGatewayLate(loop.nanoTime());
                link.onGatewayLate();
                owner.onSessionMessage(link, message);
            }
            case GatewayMessage.Voice _ -> owner.onSessionMessage(link, message);
            default -> {
                if (link == active) {
                    owner.onSessionMessage(link, message);
                }
            }
        }
    }

    /** A failed node leaves the lists of all clients at once, and their TLS handshakes must not come in one burst. */
    private void onStandbyCandidates(GatewayLink link, GatewayMessage.StandbyCandidates candidates) {
        if (pool.updateCandidates(candidates.gateways(), link)) {
            postponeReplacement();
        }
        if (migrationTarget != null && !migrationTarget.isOpen()) {
            migrationTarget = null;
        }
        replacementDueNs =
                Math.max(replacementDueNs, loop.nanoTime() + TimeUnit.MILLISECONDS.toNanos(candidates.delayMs()));
    }

    private void onWelcome(GatewayLink link, GatewayMessage.Welcome welcome) {
        if (avatarId != 0 && welcome.avatarId() != avatarId) {
            owner.onEnded(
                    CloseCode.UNAUTHORIZED,
                    "token names avatarId=%d instead of avatarId=%d".formatted(welcome.avatarId(), avatarId));
            return;
        }
        avatarId = welcome.avatarId();
        link.onWelcome(welcome.gateway());
        rejections.clear();
        if (active == null) {
            activate(link);
        } else if (link == migrationTarget) {
            link.sendMessage(new ClientMessage.Prepare());
        } else if (suspectedSinceNs != GatewayLink.NEVER) {
            owner.requestPoll(loop.nanoTime());
        }
    }

    private void startMigration(GatewayMessage.Redirect redirect) {
        GatewayLink target =
                pool.findStandby(redirect.alternativeIds()).orElseGet(() -> pool.connectTo(redirect.gateway()));
        if (target != active) {
            if (migrationTarget == null) {
                deferralEndNs = loop.nanoTime() + MAX_DEFERRAL_NS;
            }
            migrationTarget = target;
            migrationSequence = 0;
            migrationDeadlineNs = loop.nanoTime() + MIGRATION_TIMEOUT_NS;
            if (target.isWelcomed()) {
                target.sendMessage(new ClientMessage.Prepare());
            }
        }
    }

    /** A switch just after an acknowledgement lets the resume's round trip overlap the wait for the next tick. */
    private void onMigrationReady() {
        migrationSequence = owner.findOldestPendingSequence();
        if (migrationSequence == 0) {
            completeMigration();
        }
    }

    private void onMigrationAcknowledged() {
        long waitNs = owner.measureInputWaitNs();
        if (waitNs >= MIN_DEFERRING_WAIT_NS && waitNs < MAX_DEFERRING_WAIT_NS && loop.nanoTime() < deferralEndNs) {
            migrationSequence = owner.findOldestPendingSequence();
        } else {
            completeMigration();
        }
    }

    private void completeMigration() {
        migrationSequence = 0;
        // In a stall the target may be the node that is cut off. The redirect is repeated if it still holds.
        if (migrationTarget != null && !migrationTarget.isDisconnected() && suspectedSinceNs == GatewayLink.NEVER) {
            activate(migrationTarget);
        }
    }

    private long checkActiveLink(long nowNs) {
        // A suspicion that has begun is not withdrawn by a later stall.
        long silenceDeadlineNs = suspectedSinceNs == GatewayLink.NEVER
                ? loop.deferTimeout(silence.getDeadlineNs())
                : silence.getDeadlineNs();
        if (active != null && !active.isDisconnected() && !uplink.isStalled() && nowNs < silenceDeadlineNs) {
            if (dialing) {
                backoff.recordAttempt();
            }
            clearSuspicion();
            pool.resetAttempts(null);
            return silenceDeadlineNs;
        }
        long delayNs = backoff.recordSuspicion(nowNs, suspectedSinceNs != GatewayLink.NEVER);
        boolean failureReported = active == null || active.isDisconnected();
        suspectedSinceNs = Math.min(suspectedSinceNs, failureReported ? nowNs : nowNs + delayNs);
        if (nowNs < suspectedSinceNs) {
            return Math.min(suspectedSinceNs, nowNs + Limits.TICK_NS);
        }
        boolean answerExpected = false;
        for (GatewayLink link : pool.listLinks()) {
            if (link != active && link.isWelcomed()) {
                if (link.getLastPingNs() < suspectedSinceNs) {
                    link.sendPing();
                } else if (link.isHealthy()) {
                    return failOver(link);
                }
                answerExpected |= link.getAwaitedSinceNs() != GatewayLink.NEVER;
            }
        }
        if (owner.isLoggedIn()) {
            tickets.startAttempts(active == null ? null : active.getEndpoint(), nowNs);
        }
        GatewayLink opened = tickets.takeOpenedLink();
        if (opened != null) {
            pool.addLink(opened);
            return failOver(opened);
        }
        answerExpected |= tickets.isAnswerExpected();
        long standbyDeadlineNs =
                loop.deferTimeout(suspectedSinceNs + LinkPool.STANDBY_TIMEOUT_NS + loop.getReadBacklogNs());
        if (answerExpected && nowNs < standbyDeadlineNs) {
            return standbyDeadlineNs;
        }
        boolean activeStalled =
                active != null && (uplink.isStalled() || active.getLastReceiveNs() <= nowNs - HALF_OPEN_TIMEOUT_NS);
        dialing = true;
        return pool.connectToAny(active, activeStalled, tickets.hasAttempted(), suspectedSinceNs, nowNs);
    }

    private long failOver(GatewayLink link) {
        postponeReplacement();
        backoff.recordFailover(active == null ? null : active.getEndpoint());
        activate(link);
        return silence.getDeadlineNs();
    }

    private void clearSuspicion() {
        suspectedSinceNs = GatewayLink.NEVER;
        dialing = false;
        tickets.endAttempts();
        rejections.clear();
    }

    private void postponeReplacement() {
        long delayNs = REPLACEMENT_DELAY_NS + random.nextLong(2 * REPLACEMENT_DELAY_NS);
        replacementDueNs = Math.max(replacementDueNs, loop.nanoTime() + delayNs);
    }

    private void activate(GatewayLink link) {
        GatewayLink previous = active;
        boolean migration = link == migrationTarget && suspectedSinceNs == GatewayLink.NEVER;
        active = link;
        migrationTarget = null;
        clearSuspicion();
        silence.onSwitch(loop.nanoTime(), migration);
        uplink.restart();
        pool.onActivated(link);
        // Standbys are replaced later, so that their handshakes do not compete with a wave of resumes.
        maintenanceDueNs = loop.nanoTime() + MAINTENANCE_INTERVAL_NS;
        owner.onActivated(link);
        link.setActive(true);
        tickets.onActivated(link);
        if (previous != null) {
            previous.sendRelease();
        }
    }

    private void maintainLinks(long nowNs) {
        maintenanceDueNs = nowNs + MAINTENANCE_INTERVAL_NS + random.nextLong(MAINTENANCE_INTERVAL_NS);
        if (replacementDueNs > nowNs) {
            maintenanceDueNs = Math.min(maintenanceDueNs, replacementDueNs);
        }
        pool.sendKeepalives(nowNs);
        if (!reading) {
            return;
        }
        if (nowNs >= migrationDeadlineNs) {
            migrationTarget = null;
        }
        pool.closeUnresponsiveLinks(active, nowNs);
        if (active != null && suspectedSinceNs == GatewayLink.NEVER && nowNs >= replacementDueNs) {
            pool.maintainStandbys(active, migrationTarget, tickets.maintainTicket(active, nowNs));
        }
    }
}
