package dev.throng.loadtest.bots;

import dev.throng.client.ClientListener;
import dev.throng.client.ClientLoop;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.loadtest.scenario.Scenario;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Trade;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.TreeMap;

/** A loop in virtual time, whose clients talk to a minimal world that applies each input after a delay. */
final class FakeWorld implements ClientLoop {
    private static final long DELAY_NS = 130_000_000;

    private record Task(long timeNs, long index, Runnable runnable) {}

    private final PriorityQueue<Task> tasks =
            new PriorityQueue<>(Comparator.comparingLong(Task::timeNs).thenComparingLong(Task::index));
    private final Map<String, Identity> identitiesByToken = new HashMap<>();
    private long taskCount;
    private long nowNs;
    final TreeMap<Long, Avatar> avatars = new TreeMap<>();
    boolean refusingLogins;
    boolean refusingTeleports;
    int loginCount;

    String issueToken(Identity identity) {
        identitiesByToken.put(identity.toString(), identity);
        return identity.toString();
    }

    void runUntil(double seconds) {
        long endNs = Scenario.toNanos(seconds);
        while (!tasks.isEmpty() && tasks.peek().timeNs <= endNs) {
            Task task = tasks.remove();
            nowNs = Math.max(nowNs, task.timeNs);
            task.runnable.run();
        }
        nowNs = endNs;
    }

    /** Advances the clock without running a task. */
    void stallUntil(double seconds) {
        nowNs = Scenario.toNanos(seconds);
    }

    @Override
    public long nanoTime() {
        return nowNs;
    }

    @Override
    public void schedule(long timeNs, Runnable task) {
        tasks.add(new Task(timeNs, taskCount++, task));
    }

    @Override
    public ThrongClient login(LoginOptions options, ClientListener listener) {
        loginCount++;
        var avatar = new Avatar(identitiesByToken.get(options.token().get()), options.spawn(), listener);
        schedule(nowNs + DELAY_NS, () -> {
            if (refusingLogins) {
                listener.onClosed(ClientListener.CloseReason.REFUSED, "full");
            } else {
                avatars.put(avatar.id(), avatar);
                listener.onLoggedIn(avatar.getState());
                listener.onEnter(avatar);
            }
        });
        return avatar;
    }

    final class Avatar implements ThrongClient, EntityView {
        final Identity identity;
        final List<Input> inputs = new ArrayList<>();
        final List<Long> sendTimesNs = new ArrayList<>();
        private final ClientListener listener;
        private Object attachment;
        private long version = 1;
        private long appliedSequence;
        private int z;
        int x;
        int y;
        int voiceFrameCount;
        int reconnectCount;
        int readingPauseCount;
        boolean reading = true;
        boolean closed;

        private Avatar(Identity identity, Position spawn, ClientListener listener) {
            this.identity = identity;
            this.listener = listener;
            x = spawn.x();
            y = spawn.y();
        }

        double getDistance(double otherX, double otherY) {
            return Math.hypot(x - otherX, y - otherY);
        }

        <T extends Action> List<T> getActions(Class<T> type) {
            return inputs.stream()
                    .map(Input::action)
                    .filter(type::isInstance)
                    .map(type::cast)
                    .toList();
        }

        void publish(EntityEvent... events) {
            version++;
            listener.onUpdate(this, List.of(events));
            listener.onAcknowledged(this, appliedSequence);
        }

        @Override
        public long sendInput(Input input) {
            inputs.add(input);
            sendTimesNs.add(nowNs);
            schedule(nowNs + DELAY_NS, () -> apply(input));
            return inputs.size();
        }

        private void apply(Input input) {
            appliedSequence++;
            x += input.dx();
            y += input.dy();
            z += input.dz();
            ActionStatus status = ActionStatus.OK;
            if (input.action() instanceof Action.Teleport teleport) {
                status = refusingTeleports ? ActionStatus.REFUSED : teleport(teleport);
            } else if (input.action() instanceof Action.OfferTrade offer) {
                var opened = new EntityEvent.TradeOpened(
                        new Trade(id(), appliedSequence, offer.targetId(), offer.itemId(), 0));
                avatars.get(offer.targetId()).publish(opened);
                publish(opened);
            }
            publish();
            if (input.action() != null) {
                listener.onActionResult(appliedSequence, status);
            }
            if (input.action() instanceof Action.Logout) {
                closed = true;
                listener.onClosed(ClientListener.CloseReason.LOGGED_OUT, "");
            }
        }

        private ActionStatus teleport(Action.Teleport teleport) {
            int dx = teleport.destination().x() - x;
            int dy = teleport.destination().y() - y;
            List<Avatar> moved = avatars.values().stream()
                    .filter(other -> other == this
                            || (teleport.withGroup()
                                    && other.groupId() == groupId()
                                    && other.getDistance(x, y) <= Limits.GROUP_RADIUS))
                    .toList();
            for (Avatar avatar : moved) {
                avatar.x += dx;
                avatar.y += dy;
            }
            return ActionStatus.OK;
        }

        @Override
        public AvatarState getState() {
            return new AvatarState(
                    id(),
                    version,
                    appliedSequence,
                    new Position(x, y, z),
                    0,
                    identity.party(),
                    List.of(Ids.getStarterItemId(id(), 0)),
                    List.of(),
                    List.of(),
                    new byte[0]);
        }

        @Override
        public boolean canSendAction() {
            return true;
        }

        @Override
        public void sendVoice(byte[] frame) {
            voiceFrameCount++;
        }

        @Override
        public void setPinned(long avatarId, boolean pinned) {}

        @Override
        public void setWaitingForTeleport(boolean waiting) {}

        @Override
        public Collection<? extends EntityView> getEntities() {
            return avatars.values();
        }

        @Override
        public EntityView findEntity(long entityId) {
            return avatars.get(entityId);
        }

        @Override
        public void reconnect(long delayMs) {
            reconnectCount++;
        }

        @Override
        public void setReading(boolean newReading) {
            reading = newReading;
            readingPauseCount += newReading ? 0 : 1;
        }

        @Override
        public void close() {
            closed = true;
        }

        @Override
        public long id() {
            return identity.avatarId();
        }

        @Override
        public long version() {
            return version;
        }

        @Override
        public int ownerNodeId() {
            return 1;
        }

        @Override
        public int regionId() {
            return 65;
        }

        @Override
        public int x() {
            return x;
        }

        @Override
        public int y() {
            return y;
        }

        @Override
        public int z() {
            return z;
        }

        @Override
        public int heading() {
            return 0;
        }

        @Override
        public long groupId() {
            return identity.party().groupId();
        }

        @Override
        public boolean performer() {
            return identity.performer();
        }

        @Override
        public long itemId() {
            return 0;
        }

        @Override
        public byte[] customState() {
            return new byte[0];
        }

        @Override
        public Tier tier() {
            return Tier.FIRST;
        }

        @Override
        public boolean stale() {
            return false;
        }

        @Override
        public Object attachment() {
            return attachment;
        }

        @Override
        public void attach(Object newAttachment) {
            attachment = newAttachment;
        }
    }
}
