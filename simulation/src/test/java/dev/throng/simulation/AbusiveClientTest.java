package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Input;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.settings.Settings;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.runtime.EventLoop;
import java.lang.management.ManagementFactory;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

/** Flooding clients and clients that never read stand among ordinary ones, in the same region and on the same gateway. */
class AbusiveClientTest {
    private static final String LONGEST_CHAT = "x".repeat(Limits.MAX_CHAT_BYTES);

    private final EventLoop loop = new EventLoop();
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedCluster cluster =
            new SimulatedCluster(loop, ClusterProfile.createDataCentre(5, 1000), random.split());
    private long nextAvatarId = 1;

    /** Sends {@code inputsPerTick} inputs in each tick, and logs in again whenever its session ends. */
    private final class Player implements ClientListener {
        final List<String> closeDetails = new ArrayList<>();
        long maxDelayNs;
        long acknowledgedCount;
        long receivedBytes;

        /** Whether the player sends nothing while it has the most unresolved actions. */
        boolean actionsOnly;

        private final long avatarId = nextAvatarId++;
        private final int inputsPerTick;
        private final boolean reading;
        private final ArrayDeque<Long> sendTimesNs = new ArrayDeque<>();
        private ThrongClient client;
        private boolean playing;
        private long acknowledgedSequence;

        Player(int inputsPerTick, boolean reading) {
            this.inputsPerTick = inputsPerTick;
            this.reading = reading;
            logIn();
            loop.scheduleAfter(
                    random.nextLong(Limits.TICK_NS), () -> loop.schedulePeriodically(Limits.TICK_NS, this::sendInputs));
        }

        @Override
        public void onLoggedIn(AvatarState state) {
            playing = true;
            sendTimesNs.clear();
            acknowledgedSequence = state.lastInputSequence();
            client.setReading(reading);
        }

        @Override
        public void onAcknowledged(EntityView ownAvatar, long lastInputSequence) {
            for (; acknowledgedSequence < lastInputSequence; acknowledgedSequence++, acknowledgedCount++) {
                maxDelayNs = Math.max(maxDelayNs, loop.nanoTime() - sendTimesNs.remove());
            }
        }

        @Override
        public void onBytesReceived(int byteCount) {
            receivedBytes += byteCount;
        }

        @Override
        public void onClosed(CloseReason reason, String detail) {
            playing = false;
            closeDetails.add(detail);
            loop.scheduleAfter(Limits.TICK_NS, this::logIn);
        }

        private void logIn() {
            String token = cluster.getTokens().issueToken(new Identity(avatarId, false, Roster.NONE));
            var spawn = new Position(1_000_000 + (int) avatarId * 10, 1_000_000, 0);
            client = cluster.getClientNetwork()
                    .login(new LoginOptions(cluster.listClientAddresses(), () -> token, spawn), this);
        }

        private void sendInputs() {
            for (int index = 0; index < inputsPerTick && playing && (!actionsOnly || client.canSendAction()); index++) {
                Action chat = inputsPerTick > 1 && client.canSendAction() ? new Action.Chat(false, LONGEST_CHAT) : null;
                sendTimesNs.add(loop.nanoTime());
                client.sendInput(new Input(0, 0, 0, random.nextInt(256), chat));
            }
        }
    }

    @Test
    void floodersAndSlowReadersDelayNobodyAndUseBoundedMemory() {
        runForSeconds(1);
        // The feed must be full before the first measurement of the heap.
        StudioCluster.proposeFirstSettings(
                cluster, StudioCluster.UNLIMITED_CHAT.withFeedRetention(30, Settings.DEFAULT.feedRetentionBytes()));
        runForSeconds(9);
        List<Player> ordinary = createPlayers(5, 1, true);
        runForSeconds(2);
        List<Player> slowReaders = createPlayers(20, 1, false);
        List<Player> overInputRate = createPlayers(5, 8, true);
        List<Player> overMessageRate = createPlayers(2, 100, true);
        ordinary.forEach(player -> player.maxDelayNs = 0);

        runForSeconds(40);
        long settledHeapBytes = measureLiveHeapBytes();
        long settledReceivedBytes = ordinary.getFirst().receivedBytes;
        runForSeconds(120);
        long heapGrowthBytes = measureLiveHeapBytes() - settledHeapBytes;

        long unreadBytes = (ordinary.getFirst().receivedBytes - settledReceivedBytes) * slowReaders.size();
        assertThat(ordinary).allSatisfy(player -> {
            assertThat(player.closeDetails).isEmpty();
            assertThat(player.acknowledgedCount).isGreaterThan(160 * 20);
            // The wait for the next tick, and its commit.
            assertThat(player.maxDelayNs).isLessThan(Limits.TICK_NS * 3 / 2);
        });
        assertThat(overInputRate)
                .allSatisfy(player -> assertThat(player.acknowledgedCount).isPositive());
        assertThat(overMessageRate)
                .allSatisfy(player -> assertThat(player.closeDetails).hasSizeGreaterThan(10));
        assertThat(heapGrowthBytes).isLessThan(unreadBytes / 4);
    }

    @Test
    void inputsAboveTheSpeedLimitCauseNoFurtherReplicationTraffic() {
        var replicatedBytes = new AtomicLong();
        cluster.getPeerNetwork()
                .observeDeliveries(Service.REPLICATION, (message, _) -> replicatedBytes.addAndGet(message.length));
        runForSeconds(1);
        StudioCluster.removeChatLimit(cluster);
        runForSeconds(9);
        List<Player> flooders = createPlayers(20, 2, true);
        flooders.forEach(player -> player.actionsOnly = true);
        runForSeconds(20);
        replicatedBytes.set(0);
        flooders.forEach(player -> player.acknowledgedCount = 0);
        runForSeconds(10);

        assertThat(flooders)
                .allSatisfy(player -> assertThat(player.acknowledgedCount).isBetween(205L, 215L));
        // Each of four followers gets each chat once.
        long chatBytes = 4L * flooders.size() * 210 * Limits.MAX_CHAT_BYTES;
        assertThat(replicatedBytes.get()).isBetween(chatBytes, chatBytes * 3 / 2);
    }

    private List<Player> createPlayers(int count, int inputsPerTick, boolean reading) {
        return LongStream.range(0, count)
                .mapToObj(_ -> new Player(inputsPerTick, reading))
                .toList();
    }

    private void runForSeconds(int seconds) {
        loop.runFor(TimeUnit.SECONDS.toNanos(seconds));
    }

    private static long measureLiveHeapBytes() {
        ManagementFactory.getMemoryMXBean().gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }
}
