package dev.throng.gateway;

import static dev.throng.gateway.GatewayTiming.BALANCE_REDIRECT_REPEAT_NS;
import static dev.throng.gateway.GatewayTiming.LOGIN_REDIRECT_TIMEOUT_NS;
import static dev.throng.gateway.GatewayTiming.MAX_TICKET_DURATION_NS;
import static dev.throng.gateway.GatewayTiming.MIN_SESSION_AGE_NS;
import static dev.throng.gateway.GatewayTiming.MIN_TICKET_DURATION_NS;
import static dev.throng.gateway.GatewayTiming.URGENT_REDIRECT_REPEAT_NS;

import dev.throng.gateway.area.AreaBalancer;
import dev.throng.gateway.area.AreaKeys;
import dev.throng.gateway.metrics.Counter;
import dev.throng.gateway.view.ClientView;
import dev.throng.protocol.client.Endpoint;
import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.datagram.TicketMessage;
import dev.throng.protocol.game.AvatarState;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells one session's client where to fail over, and redirects it when the gateway drains, sheds or balances, or serves another area. */
final class SessionPlacement implements AreaBalancer.MovableSession {

    private static final long NEVER = Long.MAX_VALUE;

    private final SessionContext context;
    private final ClientChannel channel;
    private final long startNs;
    private int areaKey;

    /** When to ask the client of a ticket connection to open a WebSocket. */
    private long webSocketDueNs = NEVER;

    private long lastRedirectNs = Long.MIN_VALUE;
    private List<Endpoint> announcedCandidates = List.of();
    private volatile @Nullable Endpoint requestedTarget;

    SessionPlacement(SessionContext context, ClientChannel channel) {
        this.context = context;
        this.channel = channel;
        startNs = context.nanoTime();
    }

    void update(@Nullable ClientView view, long nowNs) {
        StandbyCandidates standbys = context.cluster().standbys();
        List<Endpoint> candidates = standbys.getEndpoints();
        boolean first = announcedCandidates.isEmpty();
        if (!hasAnnounced(candidates) && channel.isWritable() && (first || standbys.tryTakeUpdate(nowNs))) {
            announcedCandidates = candidates;
            sendTicketTargets();
            channel.sendMessage(new GatewayMessage.StandbyCandidates(
                    candidates, first && !channel.usesTickets() ? standbys.reserveOpeningDelayMs(nowNs) : 0));
        }
        GatewayMessage.Redirect redirect = takeRedirect(nowNs);
        if (redirect == null && isWebSocketDue(nowNs)) {
            redirect = new GatewayMessage.Redirect(standbys.getOwnEndpoint(), List.of());
        }
        if (redirect != null) {
            if (view != null) {
                view.prepareMigration();
            }
            // The standby that the client chose after the previous redirect may be why it is still here.
            sendRedirect(
                    redirect.gateway(),
                    lastRedirectNs == Long.MIN_VALUE ? redirect.alternativeIds() : List.of(),
                    nowNs);
        }
    }

    void sendTicketTargets() {
        if (channel.usesTickets() && !announcedCandidates.isEmpty()) {
            byte[] message = TicketMessage.CODEC.encode(
                    new TicketMessage.Targets(context.cluster().standbys().selectTicketTargets(areaKey)));
            channel.sendBytes(message, 0, message.length);
        }
    }

    /** Returns whether {@link #update} has nothing to do until the gateway's candidates or redirects change. */
    boolean isSettled() {
        return requestedTarget == null
                && webSocketDueNs == NEVER
                && hasAnnounced(context.cluster().standbys().getEndpoints());
    }

    @SuppressWarnings(
            "ReferenceEquality") // Only a change replaces the list, and every sweep asks until it is announced.
    private boolean hasAnnounced(List<Endpoint> candidates) {
        return candidates == announcedCandidates;
    }

    /** Redirects a new login if this gateway is shedding or full, and returns whether it did. */
    boolean tryRedirectLogin(long nowNs) {
        List<Endpoint> targets = channel.isPrepared()
                ? List.of()
                : context.cluster().migrations().getLoginTargets();
        if (!targets.isEmpty()) {
            sendRedirect(drawTarget(targets), List.of(), nowNs);
        }
        return !targets.isEmpty();
    }

    /** Redirects a login whose avatar is in another gateway's area, and returns whether it did. No login is redirected twice. */
    boolean tryRedirectToArea(AvatarState avatar, long nowNs) {
        Endpoint target = lastRedirectNs == Long.MIN_VALUE && !channel.isPrepared()
                ? context.cluster().areas().takeLoginTarget(computeAreaKey(avatar))
                : null;
        if (target != null) {
            context.counters().increment(Counter.AREA_REDIRECTS);
            sendRedirect(target, List.of(), nowNs);
        }
        return target != null;
    }

    boolean isLoginRedirectExpired(long nowNs) {
        return nowNs - lastRedirectNs >= LOGIN_REDIRECT_TIMEOUT_NS;
    }

    void start(AvatarState avatar) {
        areaKey = computeAreaKey(avatar);
        context.cluster().areas().addSession(this, areaKey);
        if (channel.isTicketBased()) {
            long nowNs = context.nanoTime();
            int delayMs = context.cluster().standbys().reserveOpeningDelayMs(nowNs);
            webSocketDueNs = nowNs
                    + Math.max(
                            context.random().nextLong(MIN_TICKET_DURATION_NS, MAX_TICKET_DURATION_NS),
                            TimeUnit.MILLISECONDS.toNanos(delayMs));
        }
    }

    void close() {
        context.cluster().areas().removeSession(this);
    }

    @Override
    public void requestMove(Endpoint target) {
        requestedTarget = target;
    }

    private static int computeAreaKey(AvatarState avatar) {
        long groupId = avatar.roster().groupId();
        return AreaKeys.computeKey(avatar.position(), groupId == 0 ? avatar.avatarId() : groupId);
    }

    private void sendRedirect(Endpoint target, List<Integer> alternativeIds, long nowNs) {
        lastRedirectNs = nowNs;
        context.counters().increment(Counter.REDIRECTS);
        channel.sendMessage(new GatewayMessage.Redirect(target, alternativeIds));
    }

    private GatewayMessage.@Nullable Redirect takeRedirect(long nowNs) {
        MigrationPacer migrations = context.cluster().migrations();
        boolean draining = migrations.isDraining();
        Endpoint areaTarget = requestedTarget;
        if (areaTarget != null) {
            requestedTarget = null;
        } else if (!draining && !migrations.hasPlannedRedirects()) {
            return null;
        }
        long repeatNs = draining || migrations.isShedding() ? URGENT_REDIRECT_REPEAT_NS : BALANCE_REDIRECT_REPEAT_NS;
        if (nowNs - repeatNs < lastRedirectNs || nowNs - startNs < MIN_SESSION_AGE_NS || !channel.isWritable()) {
            return null;
        }
        if (!draining) {
            return areaTarget == null
                    ? migrations.takePlannedRedirect()
                    : new GatewayMessage.Redirect(areaTarget, List.of());
        }
        List<Endpoint> targets = context.cluster().standbys().getDrainTargets();
        return !targets.isEmpty() && migrations.tryTakeRedirect()
                ? new GatewayMessage.Redirect(
                        drawTarget(targets),
                        targets.stream().map(Endpoint::nodeId).toList())
                : null;
    }

    private boolean isWebSocketDue(long nowNs) {
        MigrationPacer migrations = context.cluster().migrations();
        return nowNs >= webSocketDueNs
                && nowNs - BALANCE_REDIRECT_REPEAT_NS >= lastRedirectNs
                && channel.isWritable()
                && !migrations.isDraining()
                && !migrations.isShedding()
                && !context.health().isLate(nowNs);
    }

    private Endpoint drawTarget(List<Endpoint> targets) {
        return targets.get(context.random().nextInt(targets.size()));
    }
}
