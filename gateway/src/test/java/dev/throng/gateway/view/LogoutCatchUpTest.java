package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Rectangle;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** A client logs out while its view is several frames' worth of versions behind. */
class LogoutCatchUpTest {
    private final FakeWorld world = new FakeWorld(1, 1);

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void lastVersionFollowsTheVersionsOfOtherEntries(boolean logsOutInCatchUp) {
        world.addRegion(Rectangle.WORLD, 1);
        FakeEntity listener = world.addEntity(1, 1_000, 1_000);
        List<FakeEntity> crowd = world.addCrowd(90, new Rectangle(0, 0, 2_000, 2_000));
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(2_000);
        client.writable = false;
        for (int round = 0; round < 5; round++) {
            crowd.forEach(speaker -> speaker.addEvent(new EntityEvent.Chatted(speaker.version(), 0, "a".repeat(200))));
            world.runFor(1_000);
        }

        listener.forcedShardId = world.getHomeId();
        world.runFor(logsOutInCatchUp ? 0 : 500);
        client.writable = true;
        for (int elapsedMs = 0;
                elapsedMs < 2_000 && !client.reportedRegionIds.contains(world.getHomeId());
                elapsedMs++) {
            world.runFor(1);
        }

        assertThat(client.reportedRegionIds).contains(world.getHomeId());
        assertThat(client.resetCount).isZero();
        assertThat(client.events.stream()
                        .filter(EntityEvent.Chatted.class::isInstance)
                        .count())
                .isEqualTo(5L * crowd.size());
    }

    /** The cursor still has the strangers from before a teleport, and the view must reject those first. */
    @Test
    void lastVersionFollowsAFailoverAtOnceAlthoughTheCursorHasAStrangerOutOfRange() {
        world.addRegion(Rectangle.WORLD, 1);
        FakeEntity listener = world.addEntity(1, 1_000, 1_000);
        FakeEntity stranger = world.addEntity(2, 1_100, 1_000);
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(2_000);
        client.disconnect();
        listener.addEvent(new EntityEvent.Teleported(1, 0, 1_000_000, 0, 0));
        world.runFor(Limits.TICK_MS);
        listener.forcedShardId = world.getHomeId();
        world.runFor(200);

        client.connect(1, world.attachAfterLogout(listener));
        world.runFor(3 * Limits.TICK_MS);

        assertThat(client.reportedRegionIds).contains(world.getHomeId());
        assertThat(client.leftIds).contains(stranger.id());
    }

    /** No own version shows a removal that follows the logout, and only a resume asks the home shard for the roster. */
    @Test
    void showsNoPositionFromAfterRemovalThatFollowsLogout() {
        world.addRegion(Rectangle.WORLD, 1);
        FakeEntity listener = world.addEntity(1, 1_000, 1_000);
        FakeEntity member = world.addEntity(2, 2_000_000, 1_000);
        listener.roster = new Roster(7, 2, List.of(1L, 2L));
        member.roster = listener.roster;
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(2_000);
        client.writable = false;
        listener.forcedShardId = world.getHomeId();
        world.runFor(500);
        member.addEvent(new EntityEvent.GroupChanged(new Roster(7, 3, List.of(2L))));
        world.runFor(500);
        member.addEvent(new EntityEvent.Teleported(2, 1, 1_000_000, 0, 0));
        world.runFor(500);

        client.writable = true;
        world.runFor(Limits.TICK_MS);

        assertThat(client.decoder.getEntities()).as("x of the former member").noneMatch(seen -> seen.x() > 2_500_000);
    }

    /** The member's roster never shows the removal. With {@code joinsInCatchUp}, an unsent own version adds the member. */
    @ParameterizedTest
    @CsvSource({"false, false", "false, true", "true, false", "true, true"})
    void sendsDistantMemberOnlyUpToLogout(boolean joinsInCatchUp, boolean logsInDuringCatchUp) {
        world.addRegion(Rectangle.WORLD, 1);
        var both = new Roster(7, 2, List.of(1L, 2L));
        FakeEntity listener = world.addEntity(1, 1_000, 1_000);
        FakeEntity member = world.addEntity(2, 2_000_000, 1_000);
        listener.roster = joinsInCatchUp ? new Roster(7, 1, List.of(1L)) : both;
        member.roster = joinsInCatchUp ? Roster.NONE : both;
        member.forcedShardId = logsInDuringCatchUp ? world.getHomeId() : -1;
        CheckedClient client = world.connectClient(listener, 1);
        world.runFor(2_000);
        client.writable = false;
        if (logsInDuringCatchUp) {
            world.logIn(member);
        }
        if (joinsInCatchUp) {
            listener.addEvent(new EntityEvent.GroupChanged(both));
            member.addEvent(new EntityEvent.GroupChanged(both));
        }
        world.runFor(500);
        member.addEvent(new EntityEvent.Chatted(1, 0, "before the logout"));
        world.runFor(2_000);
        long versionAtLogout = member.version();
        listener.forcedShardId = world.getHomeId();
        world.runFor(500);
        member.addEvent(new EntityEvent.Teleported(2, 1, 1_000_000, 0, 0));
        world.runFor(500);

        assertThat(client.mirroredGroupIds).as("groups for voice").endsWith(0L);
        client.writable = true;
        world.runFor(500);

        assertThat(client.maxSeenX).as("maxSeenX").isLessThan(2_500_000);
        if (joinsInCatchUp || logsInDuringCatchUp) {
            // A member enters at its latest version, which is private by now.
            assertThat(client.maxSeenX).as("maxSeenX").isLessThan(2_000_000);
        } else {
            assertThat(client.leftVersions.getLast()).isBetween(versionAtLogout, versionAtLogout + 2);
            assertThat(client.events)
                    .filteredOn(EntityEvent.Chatted.class::isInstance)
                    .hasSize(1);
        }
        assertThat(client.reportedRegionIds).contains(world.getHomeId());
        assertThat(client.resetCount).isZero();
    }
}
