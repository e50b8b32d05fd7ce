package dev.throng.world.shard;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.Replica;
import dev.throng.testing.ExpectedFailure;
import dev.throng.world.cluster.ShardAvailability;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class ShardHealthTest {
    private static final NodeDescriptor NODE = new NodeDescriptor(1, 1, "domain", "", "", "", 100);
    private static final ClusterDefinition CLUSTER = new ClusterDefinition(1, List.of(NODE));
    private static final int REGION_ID = ShardIds.of(1, ShardIds.INITIAL_REGION_SLOT);
    private static final int ADDED_REGION_ID = ShardIds.of(6, ShardIds.FIRST_ADDED_SLOT);

    private final NodeContext context = new NodeContext(
            new NodeEnvironment(1, () -> 0, new SplittableRandom(1), (_, _, _) -> {}),
            NODE,
            CLUSTER,
            WorldTiming.DEFAULT);

    @Test
    void missesRegionThatHasAChannelButHasNeverHadALeaf() {
        var outbox = new Outbox(REGION_ID, CLUSTER);
        outbox.send(ADDED_REGION_ID, new ChannelMessage.ObjectRemoved(1));
        var leadership = new Leadership(
                context,
                createStub(
                        Replica.class,
                        Map.of(
                                "getShardId",
                                REGION_ID,
                                "getMemberNodeIds",
                                List.of(1),
                                "getHealthyNodeIds",
                                List.of(1),
                                "getPrecedingOutageNs",
                                0L)),
                1,
                outbox,
                createStub(ShardState.class, Map.of()),
                createStub(ShardLeader.class, Map.of("createAdvertisement", createAdvertisement(REGION_ID))),
                0);
        context.getDirectory().update(new Advertisement.Node(NODE, 1, false, 0, 0));
        context.getDirectory().update(createAdvertisement(CLUSTER.getHomeShardId(0)));
        context.getDirectory().update(leadership.createAdvertisement());
        assertThat(getHealth(OptionalLong.of(0)).unavailableShardIds()).containsExactly(ADDED_REGION_ID);

        context.getDirectory().update(createAdvertisement(ADDED_REGION_ID));
        assertThat(getHealth(OptionalLong.of(0)).unavailableShardIds()).isEmpty();
        assertThat(leadership.createAdvertisement().addedTargetIds()).isEmpty();
    }

    @Test
    void onlySurvivorCountsEveryShardAsUnderReplicated() {
        assertThat(getHealth(OptionalLong.empty()).underReplicatedShardCount()).isEqualTo(2);
    }

    @Test
    @ExpectedFailure("sum over a connected and an isolated node")
    void isolatedNodeCountsNoShardAgain() {
        assertThat(getHealth(OptionalLong.of(0)).underReplicatedShardCount()
                        + getHealth(OptionalLong.empty()).underReplicatedShardCount())
                .as("sum over a connected and an isolated node")
                .isEqualTo(2);
    }

    private WorldStatus.Health getHealth(OptionalLong connectedSinceNs) {
        return new ShardAvailability(1, context.getDirectory(), context::nanoTime, () -> connectedSinceNs)
                .getHealth(List.of());
    }

    private static Advertisement.Shard createAdvertisement(int shardId) {
        return new Advertisement.Shard(shardId, 1, 1, 1, List.of(), List.of(), List.of(), 0);
    }

    private static <T> T createStub(Class<T> type, Map<String, Object> resultsByMethodName) {
        return type.cast(Proxy.newProxyInstance(
                type.getClassLoader(),
                new Class<?>[] {type},
                (_, method, _) -> resultsByMethodName.get(method.getName())));
    }
}
