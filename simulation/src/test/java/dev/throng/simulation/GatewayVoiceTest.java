package dev.throng.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.ClientListener;
import dev.throng.client.LoginOptions;
import dev.throng.client.ThrongClient;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.simulation.cluster.ClusterProfile;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.cluster.SimulatedNode;
import dev.throng.simulation.runtime.EventLoop;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Each group spans three of five dedicated gateways. */
class GatewayVoiceTest {
    private static final int GATEWAY_COUNT = 5;
    private static final int GROUP_COUNT = 15;
    private static final int GROUP_SIZE = 3;
    private static final long FRAME_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(25);

    private final EventLoop loop = new EventLoop();
    private final SplittableRandom random = new SplittableRandom(1);
    private final SimulatedCluster cluster = new SimulatedCluster(
            loop, ClusterProfile.createDataCentre(5, 100).withGatewayCount(GATEWAY_COUNT), random.split());
    private final List<Speaker> speakers = new ArrayList<>();

    /** Sends the time in each voice frame. */
    private final class Speaker implements ClientListener {
        final Map<Long, Long> sendTimesNsBySpeakerId = new HashMap<>();
        long maxLatencyNs;
        long maxIntervalNs;

        Speaker(Identity identity, String address) {
            String token = cluster.getTokens().issueToken(identity);
            ThrongClient client = cluster.getClientNetwork()
                    .login(new LoginOptions(List.of(address), () -> token, new Position(100_000, 100_000, 0)), this);
            loop.scheduleAfter(
                    random.nextLong(Limits.TICK_NS),
                    () -> loop.schedulePeriodically(FRAME_INTERVAL_NS, () -> {
                        if (client.getState() != null) {

                            client.sendVoice(ByteBuffer.allocate(Long.BYTES)
                                    .putLong(loop.nanoTime())
                                    .array());
                        }
                    }));
        }

        @Override
        public void onVoice(long speakerId, byte[] frame) {
            long sendNs = ByteBuffer.wrap(frame).getLong();
            maxLatencyNs = Math.max(maxLatencyNs, loop.nanoTime() - sendNs);
            maxIntervalNs = Math.max(maxIntervalNs, sendNs - sendTimesNsBySpeakerId.getOrDefault(speakerId, sendNs));
            sendTimesNsBySpeakerId.put(speakerId, sendNs);
        }
    }

    @BeforeEach
    void logInGroups() {
        runSeconds(5);
        for (long groupId = 1; groupId <= GROUP_COUNT; groupId++) {
            var roster = new Roster(
                    groupId,
                    0,
                    LongStream.range(groupId * GROUP_SIZE, (groupId + 1) * GROUP_SIZE)
                            .boxed()
                            .toList());
            for (int index = 0; index < GROUP_SIZE; index++) {
                speakers.add(new Speaker(
                        new Identity(groupId * GROUP_SIZE + index, false, roster),
                        cluster.listClientAddresses().get((int) (groupId + index) % GATEWAY_COUNT)));
            }
        }
        runSeconds(3);
        speakers.forEach(speaker -> speaker.maxLatencyNs = 0);
    }

    @Test
    void sendsOneBatchPerPeerAndTickInTimeForThatTick() {
        long initialCount = countBatches();
        runSeconds(5);

        assertThat((countBatches() - initialCount) / (GATEWAY_COUNT * (GATEWAY_COUNT - 1.0)))
                .isBetween(99.0, 101.0);
        assertDelivery(1, 75);
    }

    @Test
    void losesNoFrameWhileGatewaysJoinDrainAndStop() {
        for (SimulatedNode gateway : cluster.getGateways()) {
            cluster.addGateway().start();
            gateway.findProcess().orElseThrow().setDraining(true);
            loop.runFor(TimeUnit.SECONDS.toNanos(1) + random.nextLong(Limits.TICK_NS));
            assertThat(gateway.findProcess().orElseThrow().isDrained()).isTrue();
            gateway.stop(false);
            runSeconds(4);
        }

        assertDelivery(1, 150);
    }

    @Test
    void losesNoFrameWhenGatewayClocksStep() {
        for (SimulatedNode gateway : cluster.getGateways()) {
            loop.runFor(random.nextLong(Limits.TICK_NS));
            gateway.getClock().stepForward(TimeUnit.SECONDS.toNanos(5));
        }
        runSeconds(1);

        assertDelivery(1, 150);
    }

    @Test
    void resumesWithoutWaitingForDetectionOfTwoKilledGateways() {
        cluster.getGateways().subList(0, 2).forEach(gateway -> gateway.stop(false));
        runSeconds(6);

        assertDelivery(4, 200);
    }

    /** The moved members wait for the home shard's next leader, which starts without any subscription. */
    @Test
    void resumesWithinFailoverDeadlineWhenGatewayAndHomeLeaderAreKilled() {
        stopHomeLeader();
        cluster.getGateways().getFirst().stop(false);
        runSeconds(6);

        assertDelivery(20, 500);
    }

    @Test
    void losesNoFrameWhenHomeLeaderIsKilled() {
        stopHomeLeader();
        runSeconds(12);

        assertThat(speakers).allMatch(listener -> listener.maxIntervalNs == FRAME_INTERVAL_NS);
        assertDelivery(1, 500);
    }

    private void stopHomeLeader() {
        WorldStatus leader = cluster.listStatuses().stream()
                .filter(status -> status.shards().stream().anyMatch(WorldStatus.ShardStatus::home))
                .findFirst()
                .orElseThrow();
        cluster.getNodes().get(leader.node().nodeId() - 1).stop(false);
    }

    private void assertDelivery(int maxIntervalFrames, long maxLatencyMs) {
        for (Speaker listener : speakers) {
            assertThat(listener.sendTimesNsBySpeakerId.values())
                    .hasSize(GROUP_SIZE - 1)
                    .allMatch(sendNs -> loop.nanoTime() - sendNs < 3 * Limits.TICK_NS);
            assertThat(listener.maxIntervalNs / FRAME_INTERVAL_NS).isBetween(1L, (long) maxIntervalFrames);
            assertThat(TimeUnit.NANOSECONDS.toMillis(listener.maxLatencyNs)).isLessThan(maxLatencyMs);
        }
    }

    private long countBatches() {
        return cluster.sumCounters().getOrDefault("gateway.voiceBatches", 0L);
    }

    private void runSeconds(int seconds) {
        loop.runFor(TimeUnit.SECONDS.toNanos(seconds));
    }
}
