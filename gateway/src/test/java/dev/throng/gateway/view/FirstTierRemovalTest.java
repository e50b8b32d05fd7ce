package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.gateway.mirror.SpatialIndex;
import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.RunningClock;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** When a selection removes a distant member from the first tier. */
class FirstTierRemovalTest {
    private static final Roster GROUP = new Roster(7, 2, List.of(1L, 2L));

    private final FakeWorld world = new FakeWorld(1, 2);
    private FakeEntity listener;
    private CheckedClient client;

    @BeforeEach
    void createWorld() {
        world.addRegion(new Rectangle(0, 0, 1_000_000, Limits.WORLD_SIZE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        listener = world.addEntity(1, 1_000, 1_000);
        listener.roster = GROUP;
        client = world.connectClient(listener, 1);
        world.runFor(5_000);
    }

    @Test
    void removesDistantFormerMember() {
        FakeEntity speaker = logInSpeaker();
        world.runFor(3_000);
        assertThat(client.findTier(speaker)).isEqualTo(Tier.FIRST);
        listener.addEvent(new EntityEvent.GroupChanged(Roster.NONE));
        world.runFor(1_000);
        assertThat(client.findTier(speaker)).isNull();
    }

    /** On a dedicated gateway, the mirror's thread can apply the logout between a frame's update and its selection. */
    @Test
    void keepsMemberWhoseLastVersionIsUnsent() {
        FakeEntity speaker = logInSpeaker();
        world.runFor(2_000);
        Mirror mirror = world.getNode(1).mirror;
        var context = new ViewContext(
                mirror, mirror.addReader(() -> {}), world.random, new RunningClock(world.network), new Counters());
        var interests = new Interests(context, world.attachAvatar(listener), false, client);
        var lists = new ViewLists(context, new ViewRecord(0, client, 0, 0), interests);
        for (long avatarId : GROUP.memberIds()) {
            int handle = mirror.table.readEntity(avatarId, EntityTable.NO_HANDLE, context.snapshot);
            lists.first.addEntry(avatarId, handle, context.snapshot.version, context.snapshot.getNextShardId(), 0);
        }
        SpatialIndex index = mirror.getIndex();
        assertThat(index.findPosition(lists.first.getHandle(1))).isNotEqualTo(SpatialIndex.NO_POSITION);

        speaker.forcedShardId = world.getHomeId();
        world.runFor(2 * Limits.TICK_MS);
        int ownHandle = lists.first.getHandle(0);
        context.selector.rankEntities(index, mirror.table.getCapacity(), 1_000, 1_000, 2_400);
        lists.applySelection(
                index,
                interests.listRequiredHandles(index, ownHandle, index.findPosition(ownHandle)),
                mirror.getNowMs());

        assertThat(lists.first.containsEntity(2)).isTrue();
    }

    private FakeEntity logInSpeaker() {
        FakeEntity speaker = world.addEntity(2, 900_000, 1_000);
        speaker.roster = GROUP;
        while (speaker.getRegionId() == 0) {
            world.runFor(5);
        }
        return speaker;
    }
}
