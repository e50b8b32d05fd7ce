package dev.throng.loadtest.bots;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.loadtest.history.BotRecorder;
import dev.throng.loadtest.history.ClientView;
import dev.throng.loadtest.history.RecordingListener;
import dev.throng.loadtest.scenario.Plan;
import dev.throng.loadtest.scenario.Population;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.UpdateBatch;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Position;
import java.util.List;
import java.util.Objects;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/** One avatar. It logs in once, and then sends one input per tick until it leaves or the run ends. */
final class Bot implements ClientListener {
    private enum State {
        NOT_STARTED,
        LOGGING_IN,
        PLAYING,
        LOGGING_OUT,
        CLOSED
    }

    /** How long a member is away from its group before it teleports there. */
    private static final int MAX_SEPARATED_TICKS = 2 * Ticks.PER_SECOND;

    /** With more unacknowledged inputs than this, the known position may predate a teleport. */
    private static final int MAX_FRESH_INPUT_COUNT = 10;

    private static final long NO_SEQUENCE = -1;

    private final BotContext context;
    private final BotGroup group;
    private final Identity identity;
    private final Steering steering;
    private final RandomGenerator random;
    private final ActionGenerator actions;
    private final TradeResponder trades;
    private @Nullable BotSession session;
    private @Nullable ThrongClient client;
    private State state = State.NOT_STARTED;
    private long tick;
    private int separatedTickCount;
    private boolean regroupRequested;
    private long groupTeleportSequence = NO_SEQUENCE;
    private long regroupSequence = NO_SEQUENCE;

    Bot(BotContext context, BotGroup group, Identity identity, Steering steering) {
        this.context = context;
        this.group = group;
        this.identity = identity;
        this.steering = steering;
        random = Plan.createRandom(context.seed(), identity.avatarId(), 0);
        actions = new ActionGenerator(context.targets(), identity, random);
        trades = new TradeResponder(identity.avatarId(), random);
    }

    int drawPhase(int slotCount) {
        return random.nextInt(slotCount);
    }

    Steering getSteering() {
        return steering;
    }

    /** As {@link dev.throng.protocol.node.Prefetchable#prefetchState}. */
    long prefetchState() {
        return steering.prefetchState()
                + trades.prefetchState()
                + (group.isTeleporting() ? 1 : 0)
                + (session == null ? 0 : session.getRecorder().prefetchState());
    }

    /** Returns null before the login and after the session. */
    @Nullable
    ThrongClient findOpenClient() {
        return state == State.CLOSED ? null : client;
    }

    boolean isLoggingIn() {
        return state == State.NOT_STARTED || state == State.LOGGING_IN;
    }

    boolean isPlaying() {
        return state == State.PLAYING;
    }

    /** Returns whether the bot plays, and has neither dropped its connections nor stopped reading them. */
    boolean isOnline() {
        return isPlaying() && getSession().isConnected();
    }

    boolean isSeparated() {
        return steering.isSeparated();
    }

    /** Returns the unacknowledged inputs beyond those of a client that is up to date. */
    long countBacklog() {
        return isPlaying() ? Math.max(0, steering.getUnacknowledgedCount() - MAX_FRESH_INPUT_COUNT) : 0;
    }

    boolean isSettled() {
        return session == null || state == State.CLOSED || session.getRecorder().isSettled();
    }

    void requestReconnect() {
        if (isPlaying()) {
            getSession().requestReconnect();
        }
    }

    void requestRegroup() {
        regroupRequested = true;
    }

    void onTick(long newTick, long dueNs) {
        if (newTick < group.getJoinTick() || state == State.CLOSED) {
            return;
        }
        tick = newTick;
        group.advanceTo(tick);
        if (state == State.PLAYING) {
            getSession().onTick(tick, group.isTeleporting());
            if (getSession().getClient().canSendInput()) {
                sendInput(dueNs);
            }
        } else if (state == State.NOT_STARTED && tick < context.endTick().get() && !group.isLeaving()) {
            logIn(dueNs);
        }
    }

    /** Submits the final state to the audit, and disconnects. */
    void finish() {
        if (session != null && state != State.CLOSED) {
            session.getRecorder().audit(session.getClient().getState());
            session.getClient().close();
        }
    }

    @Override
    public void onLoggedIn(AvatarState avatar) {
        state = State.PLAYING;
        onStateReset(avatar);
    }

    @Override
    public void onStateReset(AvatarState avatar) {
        Position position = avatar.position();
        steering.onAcknowledged(position.x(), position.y(), position.z(), avatar.lastInputSequence());
        avatar.openTrades().forEach(trade -> trades.onTradeOpened(trade, tick));
    }

    @Override
    public void onAcknowledged(EntityView ownAvatar, long lastInputSequence) {
        steering.onAcknowledged(ownAvatar.x(), ownAvatar.y(), ownAvatar.z(), lastInputSequence);
    }

    @Override
    public void onUpdate(EntityView entity, List<EntityEvent> events) {
        for (int index = 0; index < events.size(); index++) {
            if (events.get(index) instanceof EntityEvent.TradeOpened opened) {
                trades.onTradeOpened(opened.trade(), tick);
            } else if (events.get(index) instanceof EntityEvent.TradeClosed closed) {
                trades.onTradeClosed(closed.offererId(), closed.offerSequence());
            }
        }
    }

    @Override
    public boolean observesOtherEntities() {
        return false;
    }

    /** A bot reacts only to events, and a batch has none. */
    @Override
    public void onUpdates(UpdateBatch updates) {}

    @Override
    public void onActionResult(long sequence, ActionStatus status) {
        if (status == ActionStatus.PENDING) {
            return;
        }
        if (sequence == groupTeleportSequence) {
            groupTeleportSequence = NO_SEQUENCE;
            group.onTeleportResult(status);
        } else if (sequence == regroupSequence) {
            regroupSequence = NO_SEQUENCE;
        }
    }

    @Override
    public void onClosed(CloseReason reason, String detail) {
        state = State.CLOSED;
        if (groupTeleportSequence != NO_SEQUENCE) {
            // The outcome is unknown. If the members did move, they return as stragglers.
            onActionResult(groupTeleportSequence, ActionStatus.CANCELLED);
        }
    }

    private void logIn(long dueNs) {
        BotEnvironment environment = context.environment();
        Population population = context.population();
        boolean slowReader = random.nextDouble() < population.slowReaderFraction();
        BotRecorder recorder = environment.recorder().startSession(identity, population.name(), slowReader, dueNs);
        String token = environment.tokenIssuer().apply(identity);
        var options = new LoginOptions(environment.gatewayAddresses(), () -> token, steering.getAssignedPosition());
        state = State.LOGGING_IN;
        client = environment.loop().login(options, new RecordingListener(recorder, this));
        recorder.setView(ClientView.of(client));
        recorder.setLoop(environment.loop());
        session = new BotSession(context, identity.avatarId(), client, recorder, slowReader, tick, random);
    }

    private void sendInput(long dueNs) {
        boolean leftBehind = steering.isSeparated()
                && !group.isTeleporting()
                && regroupSequence == NO_SEQUENCE
                && steering.getUnacknowledgedCount() <= MAX_FRESH_INPUT_COUNT;
        separatedTickCount = leftBehind ? separatedTickCount + 1 : 0;
        BotSession session = getSession();
        if (!session.getClient().canSendAction()) {
            session.sendInput(steering.createInput(null), dueNs);
        } else if (tick >= context.endTick().get()) {
            session.sendInput(steering.createInput(trades.pollFinalReply(session.getClient())), dueNs);
        } else if (group.isLeaving()) {
            state = State.LOGGING_OUT;
            session.prepareLogout();
            session.sendInput(steering.createInput(new Action.Logout()), dueNs);
        } else if (group.isTeleportDue(this)) {
            groupTeleportSequence = session.sendInput(steering.createInput(group.startTeleport(this)), dueNs);
        } else if (isRegroupDue()) {
            regroupRequested = false;
            var teleport = new Action.Teleport(steering.getAssignedPosition(), false);
            regroupSequence = session.sendInput(steering.createInput(teleport), dueNs);
        } else {
            Action reply = trades.pollReply(tick, session.getClient());
            Action action = reply != null ? reply : actions.pollAction(tick, group.getRates(), session.getClient());
            session.sendInput(steering.createInput(action), dueNs);
        }
    }

    private boolean isRegroupDue() {
        return separatedTickCount >= MAX_SEPARATED_TICKS
                || (regroupRequested && regroupSequence == NO_SEQUENCE && !group.isTeleporting());
    }

    private BotSession getSession() {
        return Objects.requireNonNull(session);
    }
}
