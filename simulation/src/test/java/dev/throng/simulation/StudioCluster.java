package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.Cue;
import dev.throng.protocol.settings.Settings;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.rules.GameRules;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import dev.throng.world.WorldNode;
import dev.throng.world.admin.AvatarCommand;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A simulated cluster whose regions and home shards split early, with an operator and players. */
final class StudioCluster {
    static final Settings UNLIMITED_CHAT =
            Settings.DEFAULT.withChatRate(Settings.MAX_CHATS_PER_MINUTE, Settings.MAX_CHAT_BURST);

    private static final int NODE_COUNT = 6;
    private static final int NODE_CAPACITY = 40;
    private static final WorldTiming EARLY_HOME_SPLITS = WorldTiming.DEFAULT.withHomeSplits(2_000, 5);
    private static final int TIMEOUT_MS = 20_000;

    record StartedCue(Cue cue, long lateMs, long loopTimeNs) {}

    /** A client that sends one step in each tick. */
    final class Player implements ClientListener {
        final ThrongClient client;
        int dx;
        int dy;
        long sentSequence;

        @Nullable
        CloseReason closeReason;

        String closeDetail = "";

        final List<Integer> queuePositions = new ArrayList<>();

        final List<StartedCue> startedCues = new ArrayList<>();
        final List<String> chats = new ArrayList<>();
        int voiceFrameCount;
        int emoteCount;
        private final Map<Long, ActionStatus> results = new HashMap<>();

        Player(Identity identity, Position spawn, boolean preferSavedPosition) {
            String token = cluster.getTokens().issueToken(identity);
            var options = new LoginOptions(cluster.listClientAddresses(), () -> token, spawn, preferSavedPosition);
            client = cluster.getClientNetwork().login(options, this);
            loop.schedulePeriodically(Limits.TICK_NS, () -> {
                if (client.canSendInput()) {
                    sentSequence = client.sendInput(new Input(dx, dy, 0, 0, null));
                }
            });
        }

        AvatarState getState() {
            return Objects.requireNonNull(client.getState());
        }

        Position getPosition() {
            return getState().position();
        }

        long sendAction(Action action) {
            return client.sendInput(new Input(0, 0, 0, 0, action));
        }

        ActionStatus waitForResult(long sequence) {
            runUntil(() -> results.getOrDefault(sequence, ActionStatus.PENDING) != ActionStatus.PENDING);
            return Objects.requireNonNull(results.get(sequence));
        }

        ActionStatus runAction(Action action) {
            return waitForResult(sendAction(action));
        }

        @Override
        public void onActionResult(long sequence, ActionStatus status) {
            results.put(sequence, status);
        }

        @Override
        public void onCue(Cue cue, long lateMs) {
            startedCues.add(new StartedCue(cue, lateMs, loop.nanoTime()));
        }

        @Override
        public void onQueuePosition(int position) {
            queuePositions.add(position);
        }

        @Override
        public void onUpdate(EntityView entity, List<EntityEvent> events) {
            for (EntityEvent event : events) {
                if (event instanceof EntityEvent.Chatted chat) {
                    chats.add(chat.text());
                } else if (event instanceof EntityEvent.Emoted) {
                    emoteCount++;
                }
            }
        }

        @Override
        public void onVoice(long speakerId, byte[] frame) {
            voiceFrameCount++;
        }

        @Override
        public void onClosed(CloseReason reason, String detail) {
            closeReason = reason;
            closeDetail = detail;
        }
    }

    final EventLoop loop = new EventLoop();
    final SimulatedCluster cluster;

    private long requestCount;

    StudioCluster() {
        this(EARLY_HOME_SPLITS);
    }

    StudioCluster(WorldTiming timing) {
        cluster = createCluster(timing);
        runForMs(5_000);
    }

    StudioCluster(GameRules rules) {
        cluster = createCluster(EARLY_HOME_SPLITS);
        cluster.setRules(rules);
        runForMs(5_000);
    }

    /** Raises the rate of chat beyond what any client can send, for tests of its delivery. It takes effect once the cluster runs. */
    static void removeChatLimit(SimulatedCluster cluster) {
        proposeFirstSettings(cluster, UNLIMITED_CHAT);
    }

    static void proposeFirstSettings(SimulatedCluster cluster, Settings values) {
        cluster.getNodes()
                .getFirst()
                .findProcess()
                .orElseThrow()
                .getWorld()
                .getSettingsClient()
                .proposeSettings(VersionedSettings.INITIAL.createSuccessor(1, values), new CompletableFuture<>());
    }

    Player startLogin(long avatarId, Position spawn, String... roles) {
        return new Player(new Identity(avatarId, false, Roster.NONE).withRoles(List.of(roles)), spawn, false);
    }

    Player startLogin(Identity identity, Position spawn) {
        return new Player(identity, spawn, false);
    }

    /** Returns once the login has an outcome. */
    Player logIn(long avatarId, Position spawn, String... roles) {
        return waitForLogin(startLogin(avatarId, spawn, roles));
    }

    Player logInAtSavedPosition(long avatarId, String... roles) {
        var identity = new Identity(avatarId, false, Roster.NONE).withRoles(List.of(roles));
        return waitForLogin(new Player(identity, new Position(0, 0, 0), true));
    }

    /** Returns once every shard and client has them. */
    void changeSettings(Settings values) {
        var current = new CompletableFuture<VersionedSettings>();
        getWorld().getSettingsClient().readSettings(current);
        var result = new CompletableFuture<VersionedSettings>();
        getWorld().getSettingsClient().proposeSettings(waitForResult(current).createSuccessor(1, values), result);
        assertThat(waitForResult(result).values()).isEqualTo(values);
        runForMs(200);
    }

    AvatarReport runCommand(long avatarId, AvatarCommand command) {
        return waitForResult(startCommand(getWorld(), avatarId, --requestCount, command));
    }

    CompletableFuture<AvatarReport> startCommand(
            WorldNode world, long avatarId, long requestKey, AvatarCommand command) {
        var result = new CompletableFuture<AvatarReport>();
        world.getAvatarClient().applyCommand(avatarId, requestKey, command, result);
        return result;
    }

    AvatarReport describeAvatar(long avatarId) {
        var result = new CompletableFuture<AvatarReport>();
        getWorld().getAvatarClient().describeAvatar(avatarId, result);
        return waitForResult(result);
    }

    /** Returns the world of the first running node. */
    WorldNode getWorld() {
        return cluster.getNodes().stream()
                .flatMap(node -> node.findProcess().stream())
                .findFirst()
                .orElseThrow()
                .getWorld();
    }

    SimulatedNode findOwner(Player player) {
        return cluster.getNodes()
                .get(Objects.requireNonNull(player.client.findEntity(
                                        player.getState().avatarId()))
                                .ownerNodeId()
                        - 1);
    }

    void cutPower() {
        cluster.getServers().forEach(server -> server.stop(true));
        cluster.getServers().forEach(SimulatedNode::start);
        runUntil(cluster::isReady);
    }

    long sumCounter(String name) {
        return cluster.sumCounters().getOrDefault(name, 0L);
    }

    void assertNoDivergence() {
        assertThat(sumCounter(WorldStatus.STATE_DIVERGENCES)).isZero();
    }

    <T> T waitForResult(CompletableFuture<T> result) {
        runUntil(result::isDone);
        return result.join();
    }

    void runUntil(BooleanSupplier condition) {
        for (int elapsedMs = 0; !condition.getAsBoolean(); elapsedMs += 10) {
            assertThat(elapsedMs).as("elapsedMs").isLessThan(TIMEOUT_MS);
            runForMs(10);
        }
    }

    void runForMs(int durationMs) {
        loop.runFor(TimeUnit.MILLISECONDS.toNanos(durationMs));
    }

    Player waitForLogin(Player player) {
        runUntil(() -> player.client.getState() != null || player.closeReason != null);
        return player;
    }

    private SimulatedCluster createCluster(WorldTiming timing) {
        return new SimulatedCluster(
                loop,
                ClusterProfile.createDataCentre(NODE_COUNT, NODE_CAPACITY)
                        .withGatewayCount(2)
                        .withWorldTiming(timing),
                new SplittableRandom(1));
    }
}
