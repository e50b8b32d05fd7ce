package dev.throng.client;

import dev.throng.protocol.client.ClientMessage;
import dev.throng.protocol.client.CloseCode;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** Decides which connection carries the session: at the start, in a migration, and in a failover. */
final class LinkSelector implements GatewayLink.Owner {
    /** The session, which sees only the active connection. */
    interface Owner {
        /** Starts the session on a new active connection. {@code regionHint} is from a redirect, or 0. */
        void onActivated(GatewayLink link, int regionHint);

        void onBytesReceived(int byteCount);

        void onViewFrame(byte[] bytes, int offset, int length);

        void onSessionMessage(GatewayLink link, GatewayMessage message);

        void onConnectionFailure(String address, String reason);

        void onEnded(int closeCode, String reason);

        /** Asks for a call to {@link #poll} at {@code timeNs} or sooner. */
        void requestPoll(long timeNs);
    }

    private static final long MAINTENANCE_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** It exceeds the time for which a full gateway's worth of migrations queues at the target. */
    private static final long MIGRATION_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** Most suspicions end with the active gateway's pong, so the standbys are pinged only this long before a switch. */
    private static final long STANDBY_PROBE_LEAD_NS = TimeUnit.MILLISECONDS.toNanos(75);

    /** A lost or unlisted standby is replaced after one to three times this long, when a failure's resumes are over. */
    private static final long REPLACEMENT_DELAY_NS = TimeUnit.SECONDS.toNanos(1);

    private final Owner owner;
    private final Clock clock;
    private final RandomGenerator random;
    private final Supplier<String> tokenSupplier;
    private final LinkPool pool;
    private final FailureDetector detector;
    private @Nullable GatewayLink active;
    private @Nullable GatewayLink migrationTarget;
    private int migrationRegionId;
    private long migrationDeadlineNs;

    /** Whether the active gateway has sent its first list, which reflects the client's move and not a failure. */
    private boolean nearbyNodesReceived;

    private long avatarId;
    private long suspectedSinceNs = GatewayLink.NEVER;
    private long standbysProbedSinceNs = GatewayLink.NEVER;
    private long replacementDueNs = Long.MIN_VALUE;
    private long suspendedUntilNs = Long.MIN_VALUE;
    private long maintenanceDueNs = Long.MIN_VALUE;
    private boolean reading = true;

    LinkSelector(
            Owner owner,
            Clock clock,
            Connector connector,
            RandomGenerator random,
            LoginOptions options,
            FailureDetector detector) {
        this.owner = owner;
        this.clock = clock;
        this.random = random;
        this.detector = detector;
        tokenSupplier = options.token();
        pool = new LinkPool(clock, connector, random, this, options.gatewayAddresses());
        detector.restart(clock.nanoTime());
    }

    @Nullable
    GatewayLink getActiveLink() {
        return active;
    }

    /** Closes every connection, and opens none before {@code resumeTimeNs}. */
    void disconnect(long resumeTimeNs) {
        pool.resetAttempts(active == null ? null : active.getAddress());
        pool.closeLinks();
        active = null;
        migrationTarget = null;
        clearSuspicion();
        suspendedUntilNs = resumeTimeNs;
    }

    void setReading(boolean reading) {
        if (this.reading != reading) {
            this.reading = reading;
            clearSuspicion();
            detector.restart(clock.nanoTime());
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
        link.sendMessage(new ClientMessage.Hello(SessionLimits.PROTOCOL_VERSION, tokenSupplier.get()));
    }

    @Override
    public void onMessage(GatewayLink link, byte[] bytes, int offset, int length) {
        owner.onBytesReceived(length);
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
    public void onClosed(GatewayLink link, int code, String reason) {
        boolean endsSession = link == active
                ? code >= CloseCode.LOGGED_OUT && code <= CloseCode.RATE_LIMITED
                : (code == CloseCode.UNAUTHORIZED || code == CloseCode.UNSUPPORTED_VERSION)
                        && !pool.hasLiveLink(clock.nanoTime());
        if (endsSession) {
            owner.onEnded(code, reason);
            return;
        }
        // Its removal from the list has already scheduled the replacement.
        boolean unlistedStandby = link != active && !pool.isListed(link);
        if (link == active) {
            active = null;
        } else if (link == migrationTarget) {
            migrationTarget = null;
        }
        if (!link.isWelcomed()) {
            pool.onAttemptFailed();
        } else if (!unlistedStandby) {
            postponeReplacement();
        }
        owner.requestPoll(clock.nanoTime());
        owner.onConnectionFailure(link.getAddress(), reason);
    }

    private void onFragment(GatewayLink link, byte[] bytes, int offset, int length) {
        byte[] message = link.getFragments().addFragment(bytes, offset, length);
        if (link == active) {
            detector.onFragment(message != null, clock.nanoTime());
        }
        if (message != null) {
            decodeMessage(link, message, 0, message.length);
        }
    }

    private void decodeMessage(GatewayLink link, byte[] bytes, int offset, int length) {
        if (length == 0 || bytes[offset] != GatewayMessage.VIEW_FRAME_TAG) {
            dispatch(link, GatewayMessage.CODEC.decode(Arrays.copyOfRange(bytes, offset, offset + length)));
        } else if (link == active) {
            owner.onViewFrame(bytes, offset, length);
        }
    }

    private void dispatch(GatewayLink link, GatewayMessage message) {
        switch (message) {
            case GatewayMessage.Welcome welcome -> onWelcome(link, welcome);
            case GatewayMessage.Pong _ -> {
                if (link.isWelcomed() && link.getAwaitedSinceNs() != GatewayLink.NEVER) {
                    detector.onPong(clock.nanoTime() - link.getAwaitedSinceNs());
                }
                link.onPong();
                if (suspectedSinceNs != GatewayLink.NEVER) {
                    owner.requestPoll(clock.nanoTime());
                }
            }
            case GatewayMessage.Ready _ -> {
                // In a stall the target may be the node that is cut off. The redirect is repeated if it still holds.
                if (link == migrationTarget && link.isWelcomed() && suspectedSinceNs == GatewayLink.NEVER) {
                    activate(link, migrationRegionId);
                }
            }
            case GatewayMessage.Redirect redirect when link == active -> startMigration(redirect);
            case GatewayMessage.NearbyNodes nearby when link == active -> onNearbyNodes(nearby.gateways());
            case GatewayMessage.Voice _ -> owner.onSessionMessage(link, message);
            default -> {
                if (link == active) {
                    owner.onSessionMessage(link, message);
                }
            }
        }
    }

    /** A failed node leaves the lists of all clients at once, and their TLS handshakes must not come in one burst. */
    private void onNearbyNodes(List<Endpoint> gateways) {
        if (nearbyNodesReceived && pool.hasLinkToRemovedNode(gateways)) {
            postponeReplacement();
        }
        nearbyNodesReceived = true;
        pool.setNearbyNodes(gateways);
        maintenanceDueNs = Math.min(maintenanceDueNs, clock.nanoTime() + random.nextLong(Limits.TICK_NS * 4));
    }

    private void onWelcome(GatewayLink link, GatewayMessage.Welcome welcome) {
        if (avatarId != 0 && welcome.avatarId() != avatarId) {
            owner.onEnded(
                    CloseCode.UNAUTHORIZED,
                    "token names avatarId=%d instead of avatarId=%d".formatted(welcome.avatarId(), avatarId));
            return;
        }
        avatarId = welcome.avatarId();
        if (!link.isWelcomed()) {
            detector.onWelcome(clock.nanoTime() - link.getAwaitedSinceNs());
        }
        link.onWelcome(welcome.gateway());
        if (active == null) {
            activate(link, 0);
        } else if (link == migrationTarget) {
            link.sendMessage(new ClientMessage.Prepare());
        } else if (standbysProbedSinceNs != GatewayLink.NEVER) {
            link.sendPing();
        }
    }

    private void startMigration(GatewayMessage.Redirect redirect) {
        GatewayLink target = pool.connectTo(redirect.gateway());
        if (target != active) {
            migrationTarget = target;
            migrationRegionId = redirect.regionId();
            migrationDeadlineNs = clock.nanoTime() + MIGRATION_TIMEOUT_NS;
            if (target.isWelcomed()) {
                target.sendMessage(new ClientMessage.Prepare());
            }
        }
    }

    private long checkActiveLink(long nowNs) {
        GatewayLink current = active;
        if (current != null && nowNs < detector.getSuspicionNs()) {
            if (suspectedSinceNs != GatewayLink.NEVER) {
                clearSuspicion();
                detector.endSuspicion(nowNs);
            }
            pool.resetAttempts(null);
            return detector.getSuspicionNs();
        }
        // Timeouts count from the first probe, so a client that was itself paused reads its sockets before it decides.
        suspectedSinceNs = Math.min(suspectedSinceNs, nowNs);
        boolean probeDue = detector.tryStartProbe(nowNs);
        if (probeDue && current != null && current.isWelcomed()) {
            current.sendPing();
        }
        long answerTimeoutNs = detector.getAnswerTimeoutNs(nowNs);
        long giveUpNs = current == null ? nowNs : getGiveUpNs(current, answerTimeoutNs, nowNs);
        long standbyProbeNs = giveUpNs - STANDBY_PROBE_LEAD_NS - detector.getRoundTripNs();
        if (nowNs < standbyProbeNs) {
            standbysProbedSinceNs = GatewayLink.NEVER;
            return Math.min(standbyProbeNs, detector.getProbeDueNs());
        }
        if (probeDue || standbysProbedSinceNs == GatewayLink.NEVER) {
            standbysProbedSinceNs = Math.min(standbysProbedSinceNs, nowNs);
            pool.listLinks().stream()
                    .filter(link -> link != current && link.isWelcomed())
                    .forEach(GatewayLink::sendPing);
        }
        return nowNs < giveUpNs ? Math.min(giveUpNs, detector.getProbeDueNs()) : failOver(nowNs, answerTimeoutNs);
    }

    /** Returns when the client leaves the suspect gateway, unless that answers or makes progress before. */
    private long getGiveUpNs(GatewayLink current, long answerTimeoutNs, long nowNs) {
        long limitNs = suspectedSinceNs + detector.getSuspicionLimitNs(nowNs);
        return current.getAwaitedSinceNs() == GatewayLink.NEVER
                ? limitNs
                : Math.min(limitNs, Math.max(suspectedSinceNs, current.getAwaitedSinceNs()) + answerTimeoutNs);
    }

    private void clearSuspicion() {
        suspectedSinceNs = GatewayLink.NEVER;
        standbysProbedSinceNs = GatewayLink.NEVER;
    }

    private void postponeReplacement() {
        replacementDueNs = clock.nanoTime() + REPLACEMENT_DELAY_NS + random.nextLong(2 * REPLACEMENT_DELAY_NS);
    }

    /** Switches to a standby that has answered every ping. If none does in time, it tries other gateways. */
    private long failOver(long nowNs, long answerTimeoutNs) {
        long standbyDeadlineNs = standbysProbedSinceNs + 2 * answerTimeoutNs;
        boolean hasStandby = false;
        for (GatewayLink link : pool.listLinks()) {
            if (link != active && link.isWelcomed()) {
                hasStandby = true;
                if (link.getLastAnswerNs() >= standbysProbedSinceNs && link.getAwaitedSinceNs() == GatewayLink.NEVER) {
                    detector.onFailover(nowNs);
                    postponeReplacement();
                    activate(link, 0);
                    return detector.getSuspicionNs();
                }
            }
        }
        boolean awaitsStandby = hasStandby && nowNs < standbyDeadlineNs;
        return Math.min(
                detector.getProbeDueNs(),
                awaitsStandby ? standbyDeadlineNs : pool.connectToAny(nowNs, active == null ? 0 : answerTimeoutNs));
    }

    private void activate(GatewayLink link, int regionHint) {
        GatewayLink previous = active;
        active = link;
        migrationTarget = null;
        nearbyNodesReceived = false;
        clearSuspicion();
        detector.restart(clock.nanoTime());
        // Standbys are replaced later, so that their handshakes do not compete with a wave of resumes.
        maintenanceDueNs = clock.nanoTime() + MAINTENANCE_INTERVAL_NS;
        owner.onActivated(link, regionHint);
        if (previous != null) {
            previous.sendRelease();
        }
    }

    private void maintainLinks(long nowNs) {
        maintenanceDueNs = nowNs + MAINTENANCE_INTERVAL_NS + random.nextLong(MAINTENANCE_INTERVAL_NS);
        pool.sendKeepalives(nowNs);
        if (!reading) {
            return;
        }
        if (nowNs >= migrationDeadlineNs) {
            migrationTarget = null;
        }
        pool.closeUnresponsiveLinks(active, nowNs);
        if (active != null && suspectedSinceNs == GatewayLink.NEVER && nowNs >= replacementDueNs) {
            pool.maintainStandbys(active, migrationTarget);
        }
    }
}
