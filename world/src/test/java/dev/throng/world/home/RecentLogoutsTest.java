package dev.throng.world.home;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.ClusterDefinition;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldNotice;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Outbox;
import dev.throng.world.shard.WorldTiming;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class RecentLogoutsTest {
    private static final int REGION_ID = ShardIds.of(1, 1);
    private static final long AVATAR_ID = 1;

    private final NodeDescriptor node = new NodeDescriptor(1, 1, "domain", "", "", "", 100);
    private final ClusterDefinition cluster = new ClusterDefinition(1, List.of(node));
    private final int homeId = cluster.getHomeShardId(0);
    private final List<WorldNotice> notices = new ArrayList<>();
    private long nowNs;
    private final NodeContext context = new NodeContext(
            new NodeEnvironment(
                    1,
                    () -> nowNs,
                    new SplittableRandom(1),
                    (_, _, message) -> notices.add(WorldNotice.CODEC.decode(message))),
            node,
            cluster,
            WorldTiming.DEFAULT);
    private final HomeState state =
            new HomeState(cluster, new Outbox(homeId, cluster), context.getMetrics(), BlobStore.HEAP);

    @Test
    void newLeaderReportsRegionOfLogoutForTenSeconds() {
        Entity online = applyLoginAndLogout();
        nowNs += TimeUnit.SECONDS.toNanos(20);
        var leader = new HomeLeader(context, state);
        var offline = new WorldNotice.Located(homeId, AVATAR_ID, 0, 0);

        assertThat(locateAvatar(leader))
                .containsExactly(new WorldNotice.LoggedOut(AVATAR_ID, REGION_ID, online.version()), offline);
        nowNs += TimeUnit.SECONDS.toNanos(11);
        assertThat(locateAvatar(leader)).containsExactly(offline);
    }

    private Entity applyLogin() {
        applyCommand(new Command.LogIn(
                new Identity(AVATAR_ID, false, Roster.NONE), Roster.NONE, new Position(1, 1, 0), REGION_ID, 0));
        return Entity.read(new ByteReader(Avatar.create(AVATAR_ID, new byte[0]).encodeForHandoff()));
    }

    private void applyCommand(Command command) {
        state.finishEntry(new Entry(0, 1, Limits.TICK_MS, 0, List.of(), List.of(), List.of(command), List.of()));
    }

    private Entity applyLoginAndLogout() {
        Entity online = applyLogin();
        state.applyMessage(REGION_ID, new ChannelMessage.Handoff(5, 0, online.encodeForHandoff()));
        return online;
    }

    private List<WorldNotice> locateAvatar(HomeLeader leader) {
        leader.onCommitted();
        notices.clear();
        leader.onRequest(3, new GatewayRequest.Locate(homeId, List.of(AVATAR_ID)));
        return notices;
    }
}
