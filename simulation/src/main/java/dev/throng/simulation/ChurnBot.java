package dev.throng.simulation;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.loadtest.bots.BotEnvironment;
import dev.throng.loadtest.bots.BotSwarm;
import dev.throng.loadtest.history.BotRecorder;
import dev.throng.loadtest.history.ClientView;
import dev.throng.loadtest.history.RecordingListener;
import dev.throng.loadtest.scenario.PlannedGroup;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.Trade;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * An avatar that does what scenario bots do not: it logs out and in again, logs in while it is online, and creates,
 * joins and leaves groups, all while it teleports, trades and pushes.
 */
final class ChurnBot {
    /** The population whose avatars are played by this class. Its teleport steps supply the destinations. */
    static final String POPULATION_NAME = "churn";

    private static final int MEAN_TICKS_PER_ACTION = 5;
    private static final int MEAN_TICKS_PER_DUPLICATE_LOGIN = 200;
    private static final int MEAN_TICKS_PER_LOGIN = 10;
    private static final int MAX_SESSION_COUNT = 3;
    private static final int MAX_STEP = 40;
    private static final long MIN_SETTLE_NS = TimeUnit.SECONDS.toNanos(2);
    private static final long MAX_SETTLE_NS = TimeUnit.SECONDS.toNanos(BotSwarm.MAX_SETTLE_SECONDS);

    private final BotEnvironment environment;
    private final Identity identity;
    private final List<Position> destinations;
    private final List<Long> peerIds;
    private final long endNs;
    private final RandomGenerator random;
    private final List<BotLogin> logins = new ArrayList<>();
    private boolean finished;

    /** Starts the bot. {@code peerIds} are the avatars that it invites. */
    ChurnBot(BotEnvironment environment, PlannedGroup group, List<Long> peerIds, long endNs, RandomGenerator random) {
        this.environment = environment;
        this.peerIds = peerIds;
        this.endNs = endNs;
        this.random = random;
        identity = new Identity(group.firstAvatarId(), false, Roster.NONE);
        destinations = group.steps().stream()
                .map(step -> Objects.requireNonNull(step.destination()))
                .toList();
        environment.loop().schedule(environment.startNs() + group.joinNs(), this::onTick);
    }

    boolean isFinished() {
        return finished;
    }

    private void onTick() {
        long nowNs = environment.loop().nanoTime();
        logins.removeIf(login -> login.closed);
        boolean settled = logins.stream().allMatch(login -> login.recorder.isSettled());
        if (nowNs >= endNs + (settled ? MIN_SETTLE_NS : MAX_SETTLE_NS)) {
            logins.forEach(BotLogin::finish);
            finished = true;
            return;
        }
        int meanTickCount = logins.isEmpty() ? MEAN_TICKS_PER_LOGIN : MEAN_TICKS_PER_DUPLICATE_LOGIN;
        if (nowNs < endNs && logins.size() < MAX_SESSION_COUNT && random.nextInt(meanTickCount) == 0) {
            logins.add(new BotLogin(nowNs));
        }
        logins.forEach(login -> login.sendInput(nowNs));
        environment.loop().schedule(nowNs + Limits.TICK_NS, this::onTick);
    }

    private <T> T drawElement(List<T> elements) {
        return elements.get(random.nextInt(elements.size()));
    }

    private final class BotLogin implements ClientListener {
        private final BotRecorder recorder;
        private final ThrongClient client;
        private final ArrayDeque<Action> replies = new ArrayDeque<>();
        private boolean playing;
        private boolean closed;

        BotLogin(long nowNs) {
            recorder = environment.recorder().startSession(identity, POPULATION_NAME, false, nowNs);
            String token = environment.tokenIssuer().apply(identity);
            var options = new LoginOptions(environment.gatewayAddresses(), () -> token, drawElement(destinations));
            client = environment.loop().login(options, new RecordingListener(recorder, this));
            recorder.setView(ClientView.of(client));
        }

        @Override
        public void onLoggedIn(AvatarState state) {
            playing = true;
        }

        @Override
        public void onUpdate(EntityView entity, List<EntityEvent> events) {
            for (EntityEvent event : events) {
                if (event instanceof EntityEvent.Invited invited) {
                    replies.add(new Action.JoinGroup(invited.groupId()));
                } else if (event instanceof EntityEvent.TradeOpened(Trade trade)
                        && trade.receiverId() == identity.avatarId()) {
                    replies.add(new Action.AcceptTrade(trade.offererId(), trade.offerSequence(), 0));
                }
            }
        }

        @Override
        public void onClosed(CloseReason reason, String detail) {
            playing = false;
            closed = true;
        }

        void sendInput(long nowNs) {
            if (!playing || !client.canSendInput()) {
                return;
            }
            Action action = null;
            if (client.canSendAction() && !replies.isEmpty()) {
                action = replies.remove();
            } else if (client.canSendAction() && nowNs < endNs && random.nextInt(MEAN_TICKS_PER_ACTION) == 0) {
                action = drawAction(Objects.requireNonNull(client.getState()));
            }
            var input = new Input(
                    random.nextInt(-MAX_STEP, MAX_STEP + 1), random.nextInt(-MAX_STEP, MAX_STEP + 1), 0, 0, action);
            playing = !(action instanceof Action.Logout);
            recorder.onInputSent(client.sendInput(input), input, nowNs);
        }

        private Action drawAction(AvatarState state) {
            long peerId = drawElement(peerIds);
            long itemId = state.itemIds().isEmpty() ? Ids.getStarterItemId(peerId, 0) : drawElement(state.itemIds());
            boolean grouped = state.roster().groupId() != 0;
            return switch (random.nextInt(20)) {
                case 0 -> new Action.Logout();
                case 1, 2 -> grouped ? new Action.LeaveGroup() : new Action.CreateGroup();
                case 3, 4, 5 -> new Action.InviteToGroup(peerId);
                case 6, 7, 8, 9 -> new Action.Teleport(drawElement(destinations), grouped && random.nextBoolean());
                case 10, 11, 12, 13 -> new Action.OfferTrade(peerId, itemId, 0);
                case 14, 15 -> new Action.Chat(grouped, "message " + state.lastInputSequence());
                default -> new Action.Push(peerId, random.nextInt(Limits.MAX_PUSH), -random.nextInt(Limits.MAX_PUSH));
            };
        }

        void finish() {
            recorder.audit(client.getState());
            client.close();
        }
    }
}
