package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.Heads;
import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeNode;
import dev.throng.gateway.view.fixture.FakeRegion;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.client.Tier;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The views of one thread share their samples, and their punctual frames need only a record. Each client checks every version. */
class FastPathTest {
    private static final int CENTRE = 100_000;
    private static final Rectangle AREA = Rectangle.ofPoint(CENTRE, CENTRE).expand(1_000);

    private FakeWorld world;
    private FakeNode gateway;
    private List<FakeEntity> crowd;
    private List<CheckedClient> clients;

    @Test
    void steadyFramesTakeTheFastPathAndReadNoRetainedFrame() {
        createWorld(1);
        long frameCount = gateway.getCounter("viewFrames");
        long fastFrameCount = gateway.getCounter("viewFastFrames");
        long selectionCount = gateway.getCounter("viewSelections");
        long historyReadCount = gateway.getCounter("viewHistoryReads");

        world.runFor(6_000);

        assertThat(gateway.getCounter("viewFastFrames") - fastFrameCount)
                .isEqualTo(gateway.getCounter("viewFrames") - frameCount)
                .isGreaterThanOrEqualTo(119L * clients.size());
        assertThat(gateway.getCounter("viewSelections") - selectionCount).isGreaterThanOrEqualTo(8L * clients.size());
        assertThat(gateway.getCounter("viewHistoryReads")).isEqualTo(historyReadCount);
        clients.getFirst().assertNearestVisible();
    }

    @Test
    void cheeringViewersStayOnTheFastPathUntilAnOwnEventConcernsTheGateway() {
        createWorld(1);
        world.behaviour = avatar -> {
            world.moveAtRandom(avatar, 20);
            if (world.random.nextBoolean()) {
                String text = "x".repeat(world.random.nextInt(1, 200));
                avatar.addEvent(
                        world.random.nextBoolean() ? new EntityEvent.Emoted(1) : new EntityEvent.Chatted(1, 0, text));
                avatar.addEvent(new EntityEvent.ActionResult(avatar.version(), ActionStatus.OK));
            }
        };
        long slowFrameCount = countSlowFrames();

        world.runFor(2_000);
        assertThat(countSlowFrames()).isEqualTo(slowFrameCount);

        crowd.getFirst().addEvent(new EntityEvent.Emoted(1));
        crowd.getFirst().addEvent(new EntityEvent.MuteChanged(true));
        world.runFor(200);
        assertThat(countSlowFrames()).isEqualTo(slowFrameCount + 1);
    }

    @Test
    void mirrorEncodesStepsOnlyWhileAFirstTierHasTheEntity() {
        createWorld(1);
        clients.stream().skip(1).forEach(CheckedClient::disconnect);

        world.runFor(6_000);

        EntityTable table = gateway.mirror.table;
        List<FakeEntity> encoded = crowd.stream()
                .filter(avatar -> Heads.hasStep(Heads.getHead(table.getHeads(), table.findHandle(avatar.id()))))
                .toList();
        assertThat(encoded)
                .containsAll(clients.getFirst().listNearestAvatars(50))
                .hasSizeLessThan(3 * crowd.size() / 4);
    }

    /** One poll a tick always finds frames to send. */
    @Test
    void selectsWithinFramesWhileThreadIsNeverIdle() {
        createWorld(1);
        gateway.viewPollIntervalMs = Limits.TICK_MS;
        world.runFor(1_000);

        FakeEntity newcomer = world.addCrowd(1, AREA).getFirst();
        newcomer.x = crowd.getFirst().x;
        newcomer.y = crowd.getFirst().y;
        world.runFor(1_000);

        assertThat(clients.getFirst().findTier(newcomer)).isEqualTo(Tier.FIRST);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void disturbedViewsKeepExactVersionsAndDoNotSlowTheSecondTierOfOthers(long seed) {
        createWorld(seed);
        CheckedClient punctual = clients.getFirst();
        punctual.maxSecondTierGapMs = 0;
        world.behaviour = this::changeAtRandom;

        for (int round = 0; round < 60; round++) {
            CheckedClient disturbed = clients.get(world.random.nextInt(1, clients.size()));
            switch (world.random.nextInt(4)) {
                case 0 -> disturbed.connect(gateway.nodeId);
                case 1 -> disturbed.view.prepareMigration();
                default -> disturbed.writable = false;
            }
            world.runFor(world.random.nextInt(10, 500));
            disturbed.writable = true;
        }
        world.behaviour = _ -> {};
        world.runFor(1_000);

        assertThat(punctual.maxSecondTierGapMs).isBetween(1L, 500L);
        for (CheckedClient client : clients) {
            assertThat(client.resetCount).isZero();
            assertThat(crowd).allMatch(avatar -> client.getLag(avatar) <= SecondTiers.LIST_COUNT + 1);
        }
    }

    @Test
    void resumeLeadsToTheFastPathAgain() {
        createWorld(1);
        clients.forEach(client -> client.connect(gateway.nodeId));
        world.runFor(2_000);
        long frameCount = gateway.getCounter("viewFrames") - gateway.getCounter("viewFastFrames");

        world.runFor(1_000);

        assertThat(gateway.getCounter("viewFrames") - gateway.getCounter("viewFastFrames"))
                .isEqualTo(frameCount);
    }

    /** A second region has avatars in the second tiers, but in no first tier. */
    @Test
    void frameWaitsForNoRegionOutsideItsFirstTier() {
        createWorld(1);
        FakeRegion lateRegion = world.regions.getLast();
        lateRegion.phaseMs = 20;
        lateRegion.commitDelayMs = 20;
        List<FakeEntity> distantCrowd =
                world.addCrowd(20, Rectangle.ofPoint(CENTRE + 6_000, CENTRE).expand(100));
        world.runFor(2_000);
        CheckedClient client = clients.getFirst();
        assertThat(distantCrowd).allMatch(avatar -> client.findTier(avatar) == Tier.SECOND);
        List<Long> phasesMs = new ArrayList<>();
        client.frameListener = () -> phasesMs.add(world.network.getNowMs() % Limits.TICK_MS);

        world.runFor(1_000);

        assertThat(phasesMs).hasSize(20).allMatch(phaseMs -> phaseMs <= world.network.maxDelayMs);
    }

    private long countSlowFrames() {
        return gateway.getCounter("viewFrames") - gateway.getCounter("viewFastFrames");
    }

    private void createWorld(long seed) {
        world = new FakeWorld(seed, 2);
        gateway = world.getNode(2);
        world.handsOffAtBounds = false;
        world.addRegion(new Rectangle(0, 0, CENTRE + 5_000, Limits.WORLD_SIZE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        crowd = world.addCrowd(260, AREA);
        clients = crowd.stream()
                .limit(5)
                .map(avatar -> world.connectClient(avatar, gateway.nodeId))
                .toList();
        world.runFor(3_000);
    }

    private void changeAtRandom(FakeEntity entity) {
        int choice = world.random.nextInt(200);
        world.moveAtRandom(entity, choice == 0 ? 200 : 20);
        entity.z = Math.clamp(entity.z + world.random.nextLong(-9, 10), 0, 300);
        switch (choice) {
            case 1, 2 -> entity.forcedShardId = world.regions.get(choice - 1).regionId;
            case 3 -> entity.addEvent(new EntityEvent.CustomStateChanged(new byte[] {(byte) entity.version()}));
            case 4, 5, 6 -> entity.addEvent(new EntityEvent.Emoted(choice));
            default -> {}
        }
    }
}
