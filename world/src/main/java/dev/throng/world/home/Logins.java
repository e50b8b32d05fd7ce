package dev.throng.world.home;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ShardRules;
import dev.throng.world.shard.WorldMessage;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The logins that a home shard's leader is deciding: first a new avatar's custom state, then the group's admission, then a reservation, then the release.
 * A login advances on its own requests, answers, commit and timer, so its cost does not depend on how many others are pending.
 */
final class Logins {
    static final int MAX_PENDING_COUNT = 65_536;

    /** An admission request is repeated after half of the login's wait, within these bounds. */
    private static final long MIN_REPEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(150);

    private static final long MAX_REPEAT_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(500);

    /** A login that no gateway has repeated for this long was abandoned. */
    private static final long ABANDON_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(5);

    /** A login that no gateway has repeated for this long yields to an earlier one. */
    private static final long REPLACEMENT_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(1);

    /** A login of this age no longer waits behind a later one, since its answer is due within 5 s. */
    private static final long MAX_WAIT_BEHIND_LATER_LOGIN_NS = TimeUnit.SECONDS.toNanos(4);

    /** A request that returns an older challenge may have been held up by a broken link. */
    private static final long CHALLENGE_LIFETIME_NS = TimeUnit.SECONDS.toNanos(3);

    private static final class Login {
        final GatewayRequest.Login request;
        final Position spawn;

        /** When this leader first received the login. */
        final long receivedNs;

        /** The time from {@code receivedNs} until a later login of the avatar stopped displacing this one, or 0. */
        final long displacedNs;

        /** The gateways that await an answer. */
        final Set<Integer> gatewayNodeIds = new TreeSet<>();

        final Map<Long, EarlierLogin> earlierLoginsBySessionId = new LinkedHashMap<>();
        Roster roster = Roster.NONE;

        @Nullable
        EntrySearch search;

        /** Null unless this is the avatar's first login. */
        @Nullable
        CompletableFuture<Command.InitializeCustomState> initialState;

        /** The earliest start that a request implies. One that was delayed in transit implies too late a start. */
        long startNs;

        long requestNs;
        int requestGatewayNodeId;
        long admissionRequestNs;

        /** The position that the group's home shard has reported, or 0. */
        int groupQueuePosition;

        /** Whether the gateway that sent the latest request has yet to be told the queue position. */
        boolean positionDue;

        boolean priority;
        boolean repeated;
        boolean proposed;
        boolean refused;

        Login(GatewayRequest.Login request, Position spawn, long startNs, long receivedNs, long displacedNs) {
            this.receivedNs = receivedNs;
            this.displacedNs = displacedNs;
            this.request = request;
            this.spawn = spawn;
            this.startNs = startNs;
        }

        void addEarlierLogin(int gatewayNodeId, GatewayRequest.Login earlierRequest, long earlierStartNs) {
            earlierLoginsBySessionId.put(
                    earlierRequest.sessionId(), new EarlierLogin(gatewayNodeId, earlierRequest, earlierStartNs));
        }

        boolean awaitsInitialState() {
            return initialState != null && (!initialState.isDone() || isInitialStateAborted());
        }

        boolean isInitialStateAborted() {
            return initialState != null
                    && initialState.isDone()
                    && initialState.join().outcome().kind() == RulesOutcome.Kind.ABORTED;
        }

        /** Returns whether no client awaits the login. It takes no room until it is repeated. */
        boolean isSuspended() {
            return gatewayNodeIds.isEmpty();
        }

        long getAvatarId() {
            return request.identity().avatarId();
        }
    }

    /** A login that waits behind a later one of the same avatar. */
    private record EarlierLogin(int gatewayNodeId, GatewayRequest.Login request, long startNs) {}

    private final NodeContext context;
    private final HomeState state;
    private final EntrySearch.Services searchServices;
    private final ProposalQueue proposals;
    private final StepTimers timers = new StepTimers();
    private final Map<Long, Login> logins = new LinkedHashMap<>();

    /** When this leader first received each login that another one has displaced. Its timeout does not restart if it is resumed. */
    private final Map<Long, Long> receivedNsByDisplacedSessionId = new HashMap<>();

    Logins(HomeState state, EntrySearch.Services searchServices, ProposalQueue proposals) {
        this.context = searchServices.context();
        this.state = state;
        this.searchServices = searchServices;
        this.proposals = proposals;
    }

    void onRequest(LoginInbox.Request received) {
        int gatewayNodeId = received.gatewayNodeId();
        GatewayRequest.Login request = received.login();
        long avatarId = request.identity().avatarId();
        if (!state.ownsId(avatarId)) {
            return;
        }
        if (state.findLocation(avatarId) != null) {
            sendLocation(gatewayNodeId, avatarId);
            return;
        }
        String banReason = state.findBanReason(avatarId);
        if (banReason != null) {
            context.sendToGateway(gatewayNodeId, new WorldNotice.LoginBanned(avatarId, request.sessionId(), banReason));
            return;
        }
        if (state.isEndedSession(avatarId, request.sessionId())) {
            sendSuperseded(gatewayNodeId, request);
            return;
        }
        long startNs = received.arrivalNs() - TimeUnit.MILLISECONDS.toNanos(request.ageMs());
        Login login = logins.get(avatarId);
        if ((login == null || login.request.sessionId() != request.sessionId())
                && !verifyChallenge(gatewayNodeId, request)) {
            return;
        }

        if (login != null && login.request.sessionId() != request.sessionId() && !isReplaceable(login, startNs)) {
            login.addEarlierLogin(gatewayNodeId, request, startNs);
            receivedNsByDisplacedSessionId.putIfAbsent(request.sessionId(), context.nanoTime());
            // The gateway learns when the avatar is online. Otherwise it repeats its request.
            login.gatewayNodeIds.add(gatewayNodeId);
            return;
        }
        if (login == null || login.request.sessionId() != request.sessionId()) {
            if (login == null && logins.size() == MAX_PENDING_COUNT) {
                return;
            }
            Position savedPosition = request.preferSavedPosition() ? state.findSavedPosition(avatarId) : null;
            Position spawn =
                    state.findSpawn(request.identity(), savedPosition == null ? request.spawn() : savedPosition);
            if (spawn == null) {
                sendRefused(gatewayNodeId, request);
                return;
            }
            CompletableFuture<Command.InitializeCustomState> initialState =
                    login == null ? createInitialState(avatarId) : login.initialState;
            Login replaced = login;
            long nowNs = context.nanoTime();
            long receivedNs =
                    Objects.requireNonNullElse(receivedNsByDisplacedSessionId.remove(request.sessionId()), nowNs);
            login = new Login(request, spawn, startNs, receivedNs, nowNs - receivedNs);
            if (replaced != null && startNs - replaced.startNs > 0) {
                login.addEarlierLogin(replaced.requestGatewayNodeId, replaced.request, replaced.startNs);
                receivedNsByDisplacedSessionId.put(replaced.request.sessionId(), replaced.receivedNs);
            }
            login.roster = state.predictRoster(request.identity());
            login.admissionRequestNs = context.nanoTime() - REPLACEMENT_TIMEOUT_NS;
            login.initialState = initialState;
            login.priority = context.getDirectory()
                    .getSettings()
                    .values()
                    .admission()
                    .hasPriority(state.predictRoles(request.identity()));
            logins.put(avatarId, login);
        }
        if (!login.proposed && context.nanoTime() - login.requestNs >= Limits.TICK_NS) {
            fenceOverdueLogins(login);
        }
        login.repeated |= !login.gatewayNodeIds.isEmpty();
        login.gatewayNodeIds.add(gatewayNodeId);
        login.requestNs = context.nanoTime();
        login.requestGatewayNodeId = gatewayNodeId;
        login.positionDue = true;
        login.startNs += Math.min(0, startNs - login.startNs);
        advance(login);
    }

    void onSuspension(int gatewayNodeId, GatewayRequest.SuspendLogin suspend) {
        if (logins.get(suspend.avatarId()) instanceof Login login && login.request.sessionId() == suspend.sessionId()) {
            login.gatewayNodeIds.remove(gatewayNodeId);
        }
    }

    /** Call it when {@code later} is repeated, since only that shows that it is neither abandoned nor a delayed copy. */
    private void fenceOverdueLogins(Login later) {
        later.earlierLoginsBySessionId.values().removeIf(earlier -> {
            boolean overdue = isOverdue(earlier);
            if (overdue) {
                sendSuperseded(earlier.gatewayNodeId, earlier.request);
            }
            return overdue;
        });
    }

    private boolean isOverdue(EarlierLogin earlier) {
        return context.nanoTime() - earlier.startNs >= MAX_WAIT_BEHIND_LATER_LOGIN_NS;
    }

    /**
     * Returns whether the refusal of {@code later} also answers {@code earlier}, which otherwise starts its own decision. A party's
     * refusal covers every spawn point. Without a party, another spawn point may have room, so {@code earlier} tries it unless it is overdue.
     */
    private boolean isCoveredByRefusal(EarlierLogin earlier, Login later) {
        Roster earlierParty = earlier.request.identity().party();
        Roster laterParty = later.request.identity().party();
        return earlierParty.groupId() == laterParty.groupId()
                && earlierParty.memberIds().equals(laterParty.memberIds())
                && (laterParty.groupId() != 0 || isOverdue(earlier));
    }

    /** Answers {@code earlier} after the refusal of {@code later}, or makes its gateway repeat it without the backoff. */
    private void resolveEarlierLogin(EarlierLogin earlier, Login later) {
        if (isCoveredByRefusal(earlier, later)) {
            sendRefused(earlier.gatewayNodeId, earlier.request);
        } else if (isOverdue(earlier) && later.repeated && !isStale(later)) {
            sendSuperseded(earlier.gatewayNodeId, earlier.request);
        } else {
            sendChallenge(earlier.gatewayNodeId, earlier.request);
        }
    }

    private boolean isStale(Login login) {
        return context.nanoTime() - login.requestNs >= REPLACEMENT_TIMEOUT_NS;
    }

    void onAdmission(WorldMessage.AdmissionReply reply) {
        Login login = logins.get(reply.avatarId());
        if (login == null
                || login.request.sessionId() != reply.sessionId()
                || login.proposed
                || login.search != null
                || login.isSuspended()
                || login.awaitsInitialState()) {
            return;
        }
        login.roster = reply.roster();
        login.groupQueuePosition = 0;
        if (!reply.admitted()) {
            login.refused = true;
        } else if (reply.regionId() != 0) {
            propose(
                    login,
                    reply.regionId(),
                    Reservation.getGroupKey(reply.roster().groupId()));
        } else {
            startSearch(
                    login,
                    reply.roster().memberIds().contains(reply.avatarId())
                            ? Reservation.Kind.STRAGGLER
                            : Reservation.Kind.ENTRY);
        }
        advance(login);
    }

    void onAnswer(long avatarId, int regionId, boolean granted) {
        if (logins.get(avatarId) instanceof Login login && login.search != null) {
            login.search.onAnswer(regionId, granted);
            advance(login);
        }
    }

    void onGroupQueued(WorldMessage.AdmissionQueued queued) {
        Login login = logins.get(queued.avatarId());
        if (login != null
                && login.request.sessionId() == queued.sessionId()
                && login.search == null
                && !login.proposed) {
            login.groupQueuePosition = queued.position();
            advance(login);
        }
    }

    void onRangeChanged() {
        logins.keySet().removeIf(avatarId -> !state.ownsId(avatarId));
    }

    void sendLocation(int gatewayNodeId, long avatarId) {
        if (!state.ownsId(avatarId)) {
            return;
        }
        HomeState.Location location = state.findLocation(avatarId);
        context.sendToGateway(
                gatewayNodeId,
                location == null
                        ? new WorldNotice.Located(state.getShardId(), avatarId, 0, 0)
                        : new WorldNotice.Located(
                                state.getShardId(), avatarId, location.regionId(), location.ownershipEpoch()));
    }

    void onTick() {
        receivedNsByDisplacedSessionId
                .values()
                .removeIf(receivedNs -> context.nanoTime() - receivedNs >= ABANDON_TIMEOUT_NS);
        timers.takeDueKeys(context.nanoTime()).forEach(this::advanceLogin);
    }

    /** Advances the login of {@code avatarId}, if one is pending. */
    void advanceLogin(long avatarId) {
        if (logins.get(avatarId) instanceof Login login) {
            advance(login);
        }
    }

    /** Returns whether {@code request} is recent and follows the avatar's last session. Otherwise it sends a new challenge. */
    private boolean verifyChallenge(int gatewayNodeId, GatewayRequest.Login request) {
        GatewayRequest.LoginChallenge current = createChallenge(request);
        long ageNs = current.issuedNs() - request.challenge().issuedNs();
        boolean valid = request.challenge().sessionEpoch() == current.sessionEpoch()
                && ageNs >= 0
                && ageNs < CHALLENGE_LIFETIME_NS;
        if (!valid) {
            sendChallenge(gatewayNodeId, request);
        }

        return valid;
    }

    private GatewayRequest.LoginChallenge createChallenge(GatewayRequest.Login request) {
        return new GatewayRequest.LoginChallenge(
                context.nanoTime(), state.findSessionEpoch(request.identity().avatarId()));
    }

    private void sendChallenge(int gatewayNodeId, GatewayRequest.Login request) {
        context.sendToGateway(
                gatewayNodeId,
                new WorldNotice.LoginChallenged(
                        request.identity().avatarId(), request.sessionId(), createChallenge(request)));
    }

    /** Returns whether another session's login, which started at {@code otherStartNs}, decides the spawn point and the token. */
    private boolean isReplaceable(Login login, long otherStartNs) {
        return !login.proposed && (otherStartNs - login.startNs > 0 || isStale(login));
    }

    private void advance(Login login) {
        requestRoom(login);
        if (finish(login)) {
            logins.remove(login.getAvatarId());
        } else if (!login.proposed) {
            timers.scheduleStep(login.getAvatarId(), computeStepDueNs(login));
        }
    }

    private long computeStepDueNs(Login login) {
        // The rules' thread announces no result.
        if (login.awaitsInitialState()) {
            return context.nanoTime();
        }
        if (login.isSuspended()) {
            return login.requestNs + ABANDON_TIMEOUT_NS;
        }
        return Math.min(
                login.requestNs + ABANDON_TIMEOUT_NS,
                login.search == null ? computeAdmissionDueNs(login) : login.search.getStepDueNs());
    }

    private static long computeAdmissionDueNs(Login login) {
        long waitedNs = login.admissionRequestNs - login.receivedNs - login.displacedNs;
        return login.admissionRequestNs
                + (login.groupQueuePosition == 0
                        ? Math.clamp(waitedNs / 2, MIN_REPEAT_INTERVAL_NS, MAX_REPEAT_INTERVAL_NS)
                        : REPLACEMENT_TIMEOUT_NS);
    }

    private void requestRoom(Login login) {
        if (login.proposed || login.refused || login.isSuspended() || login.awaitsInitialState()) {
            return;
        }
        if (login.search == null && login.roster.groupId() == 0) {
            startSearch(login, Reservation.Kind.ENTRY);
        }
        EntrySearch search = login.search;
        if (search != null) {
            search.advance(attempt -> {
                attempt.advance();
                return attempt.getGrantedRegionId() != 0;
            });
            login.refused = search.isRefused();
            if (search.getGrantedRegionId() != 0) {
                propose(login, search.getGrantedRegionId(), login.getAvatarId());
            }
        } else if (context.nanoTime() - computeAdmissionDueNs(login) >= 0) {
            login.admissionRequestNs = context.nanoTime();
            context.sendToShard(new WorldMessage.AdmissionRequest(
                    context.getDirectory().getHomeMap().findShardId(login.roster.groupId()),
                    state.getShardId(),
                    login.getAvatarId(),
                    login.request.sessionId(),
                    login.roster,
                    state.listPartyClaims(login.request.identity()),
                    login.spawn,
                    TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - login.startNs),
                    TimeUnit.NANOSECONDS.toMillis(login.displacedNs),
                    login.priority));
        }
    }

    /** Answers the gateways if the login has an outcome, and returns whether it has ended. */
    private boolean finish(Login login) {
        long avatarId = login.getAvatarId();
        if (state.findLocation(avatarId) != null) {
            login.gatewayNodeIds.forEach(gatewayNodeId -> sendLocation(gatewayNodeId, avatarId));
            return true;
        }
        if (login.isInitialStateAborted() || (login.proposed && state.findBanReason(avatarId) != null)) {
            // The gateway repeats its request, which evaluates createState again or learns of the ban.
            return true;
        }
        if (login.refused) {
            login.gatewayNodeIds.forEach(gatewayNodeId -> sendRefused(gatewayNodeId, login.request));
            login.earlierLoginsBySessionId.values().forEach(earlier -> resolveEarlierLogin(earlier, login));
            return true;
        }
        int position = login.search == null ? login.groupQueuePosition : login.search.getQueuePosition();
        if (position != 0 && login.positionDue && !login.proposed) {
            login.positionDue = false;
            context.sendToGateway(
                    login.requestGatewayNodeId,
                    new WorldNotice.QueuePosition(avatarId, login.request.sessionId(), position));
        }
        return !login.proposed
                && !login.awaitsInitialState()
                && context.nanoTime() - login.requestNs >= ABANDON_TIMEOUT_NS;
    }

    private @Nullable CompletableFuture<Command.InitializeCustomState> createInitialState(long avatarId) {
        ShardRules rules = context.getRules().selectRules(state.getSettings());
        return state.needsCustomState(avatarId)
                ? rules.evaluateCall(new RulesCall.CreateState(avatarId), () -> false)
                        .thenApply(outcome -> new Command.InitializeCustomState(avatarId, rules.getVersion(), outcome))
                : null;
    }

    private void sendRefused(int gatewayNodeId, GatewayRequest.Login request) {
        context.sendToGateway(
                gatewayNodeId, new WorldNotice.LoginRefused(request.identity().avatarId(), request.sessionId()));
    }

    private void sendSuperseded(int gatewayNodeId, GatewayRequest.Login request) {
        context.getMetrics().increment("loginsSuperseded");
        context.sendToGateway(
                gatewayNodeId,
                new WorldNotice.LoginSuperseded(request.identity().avatarId(), request.sessionId()));
    }

    private void startSearch(Login login, Reservation.Kind kind) {
        login.search = new EntrySearch(searchServices, login.getAvatarId(), login.spawn, 1, kind, login.startNs);
        if (login.priority) {
            login.search.grantPriority();
        }
        login.search.backdateStart(login.displacedNs);
    }

    private void propose(Login login, int regionId, long reservationKey) {
        login.proposed = true;
        if (login.initialState != null && login.initialState.join().outcome().state().length > 0) {
            proposals.addCommand(login.initialState.join());
        }
        proposals.addCommand(
                new Command.LogIn(login.request.identity(), login.roster, login.spawn, regionId, reservationKey));
        proposals.runAfterCommit(() -> advanceLogin(login.getAvatarId()));
    }
}
