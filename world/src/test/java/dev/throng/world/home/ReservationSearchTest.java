package dev.throng.world.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.ShardIds;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ReservationSender;
import dev.throng.world.shard.WorldMessage;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The spawn point's owner never answers, and each of 100 empty nodes grants a request after a fixed delay. */
class ReservationSearchTest {
    private static final int NODE_COUNT = 100;
    private static final long AVATAR_ID = 1;

    private record Grant(long dueNs, int regionId) {}

    private final Queue<Grant> grants = new ArrayDeque<>();
    private long nowNs;

    @ParameterizedTest
    @CsvSource({
        "ENTRY, 200, 2800",
        "ENTRY, 400, 3000",
        "ENTRY, 2000, 4600",
        "STRAGGLER, 200, 600",
        "STRAGGLER, 400, 800",
        "STRAGGLER, 2000, 2400"
    })
    void searchEndsWithItsFirstGrantHoweverLate(Reservation.Kind kind, int grantDelayMs, int maxDurationMs) {
        NodeContext context = createContext(TimeUnit.MILLISECONDS.toNanos(grantDelayMs));
        ClusterDefinition cluster = context.getCluster();
        int homeId = cluster.getHomeShardId(0);
        var state = new HomeState(cluster, new Outbox(homeId, cluster), context.getMetrics(), BlobStore.HEAP);
        var reservations = new ReservationSender(context, homeId);
        var search = new ReservationSearch(
                context, reservations, new SessionQuota(context, state), AVATAR_ID, new Position(1, 1, 0), 1, kind);

        for (; search.getGrantedRegionId() == 0 && nowNs < TimeUnit.MINUTES.toNanos(10); nowNs += Limits.TICK_NS) {
            while (!grants.isEmpty() && grants.element().dueNs <= nowNs) {
                search.onAnswer(grants.remove().regionId, true);
            }
            search.advance();
            reservations.flush();
        }

        assertThat(TimeUnit.NANOSECONDS.toMillis(nowNs))
                .as("search duration in ms")
                .isLessThan(maxDurationMs);
    }

    private NodeContext createContext(long grantDelayNs) {
        var environment = new NodeEnvironment(1, () -> nowNs, new SplittableRandom(1), (_, _, message) -> {
            var request = (WorldMessage.ReservationRequest) WorldMessage.CODEC.decode(message);
            grants.add(new Grant(nowNs + grantDelayNs, request.shardId()));
        });
        NodeDescriptor own = createDescriptor(1);
        var context = new NodeContext(environment, own, new ClusterDefinition(1, List.of(own)), WorldTiming.DEFAULT);
        context.getDirectory().update(new Advertisement.Gateway(own, 1, false, List.of(1), false, 0, 1_000));
        for (int nodeId = 1; nodeId <= NODE_COUNT; nodeId++) {
            int regionId = ShardIds.of(nodeId, ShardIds.FIRST_ADDED_SLOT);
            context.getDirectory().update(new Advertisement.Node(createDescriptor(nodeId), 1, false, 0, regionId));
            context.getDirectory()
                    .update(new Advertisement.Shard(
                            regionId,
                            1,
                            1,
                            nodeId,
                            List.of(),
                            List.of(),
                            List.of(),
                            0,
                            List.of(),
                            List.of(),
                            Advertisement.Replication.UNKNOWN,
                            0,
                            0,
                            0,
                            Advertisement.QueueHead.NONE));
        }
        return context;
    }

    private static NodeDescriptor createDescriptor(int nodeId) {
        return new NodeDescriptor(nodeId, 1, "domain-" + nodeId, "", "", "", 100);
    }
}
