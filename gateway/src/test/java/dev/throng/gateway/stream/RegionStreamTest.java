package dev.throng.gateway.stream;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.Service;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

/** Gateways derive stale marks from a frame's time, so no later frame may have been committed by then. */
class RegionStreamTest {
    private static final int REGION_ID = 65;
    private static final long SECOND_NS = TimeUnit.SECONDS.toNanos(1);

    private long nowNs = 10 * SECOND_NS;
    private final List<StreamReply> replies = new ArrayList<>();
    private final StreamPublisher publisher = new StreamPublisher(new NodeEnvironment(
            1,
            () -> nowNs,
            new SplittableRandom(1),
            (_, _, message) -> replies.add(StreamReply.CODEC.decode(message))));
    private final RegionStreams.Stream stream = publisher.openStream(REGION_ID, List.of());

    @Test
    void frameThatNewLeaderAppliedAsFollowerIsNotFresh() {
        stream.publishFrame(1, 2, List.of());
        stream.setLeader(true);

        subscribe();

        assertThat(((StreamReply.Subscribed) replies.getLast())
                        .update()
                        .timing()
                        .publishTimeNs())
                .isLessThanOrEqualTo(nowNs - SECOND_NS);
    }

    @Test
    void frameThatLeaderPublishesAfterStallIsDatedByItsTick() {
        stream.setLeader(true);
        subscribe();
        long tickNs = nowNs;
        publisher.onTick(tickNs);

        nowNs += SECOND_NS;
        stream.publishFrame(1, 1, List.of());

        assertThat(((StreamReply.Tick) replies.getLast()).update().timing().publishTimeNs())
                .isEqualTo(tickNs + 2 * Limits.TICK_NS);
    }

    @Test
    void layoutOfLargeRegionSurvivesSnapshotInBoundedChunks() {
        var world = new FakeWorld(1, 1);
        world.addRegion(Rectangle.WORLD, 1);
        List<FakeEntity> entities = world.addCrowd(400_000, Rectangle.WORLD);
        RegionStreams.Stream source = publisher.openStream(REGION_ID, entities);
        source.importFrames(0, List.of());
        source.publishFrame(1, 1, List.of());
        List<byte[]> chunks = source.exportFrames();

        RegionStreams.Stream restored = publisher.openStream(REGION_ID, entities);
        restored.importFrames(1, chunks);

        assertThat(chunks).allMatch(chunk -> chunk.length < (1 << 20) + Long.BYTES);
        assertThat(restored.exportFrames()).containsExactlyElementsOf(chunks);
    }

    private void subscribe() {
        publisher.onMessage(
                2,
                Service.STREAM,
                StreamRequest.CODEC.encode(new StreamRequest.Subscribe(
                        REGION_ID, 1, 0, 0, -1, new byte[0], 1, StreamFilter.NONE.encode(), false)));
    }
}
