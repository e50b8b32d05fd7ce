package dev.throng.gateway.mirror;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.stream.StreamReply;
import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.node.Rectangle;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class ReplyQueueTest {
    private final List<Long> handledNumbers = new ArrayList<>();
    private final ReplyQueue queue =
            new ReplyQueue(received -> handledNumbers.add(received.reply().layoutId()));

    @Test
    void townOvertakesCrowdButNoReplyOfItsOwnRegion() {
        addTick(65, 1, true);
        addTick(66, 2, true);
        addTick(65, 3, true);
        addTick(67, 4, false);
        addTick(66, 5, false);
        assertThat(handledNumbers).containsExactly(4L, 2L, 5L);

        assertThat(queue.handleSlice()).isFalse();
        assertThat(handledNumbers).containsExactly(4L, 2L, 5L, 1L, 3L);
    }

    @Test
    void backlogStaysBoundedWhenRepliesOutpaceTheSmallestSlice() {
        for (int pollCount = 0; pollCount < 200; pollCount++) {
            IntStream.range(0, 50).forEach(number -> addTick(65, number, true));
            assertThat(queue.handleSlice()).isTrue();
        }
        assertThat(handledNumbers).hasSizeGreaterThan(200 * 50 - 700);
    }

    @Test
    void viewsOfCrowdOnManyGatewaysStayCompleteThroughLosses() {
        int gatewayCount = 17;
        var world = new FakeWorld(1, gatewayCount);
        world.addRegion(new Rectangle(0, 0, 1_000, 2_000), 1);
        world.addRegion(Rectangle.WORLD, 2);
        List<FakeEntity> crowd = world.addCrowd(150, new Rectangle(0, 0, 2_000, 2_000));
        List<CheckedClient> clients = IntStream.range(0, gatewayCount)
                .mapToObj(index -> world.connectClient(crowd.get(index), index + 1))
                .toList();
        world.runFor(2_000);
        world.network.lossProbability = 0.02;
        world.runFor(3_000);
        world.network.lossProbability = 0;
        world.runFor(2_000);
        List<Boolean> flags = new ArrayList<>();
        world.network.dropped = message -> {
            if (message.length > 150 && StreamReply.CODEC.decode(message) instanceof StreamReply.Tick tick) {
                flags.add(tick.crowdOnly());
            }
            return false;
        };

        clients.forEach(CheckedClient::assertNearestVisible);
        assertThat(flags).containsOnly(true);
    }

    /** The layout's identifier carries {@code number}. */
    private void addTick(int regionId, long number, boolean crowdOnly) {
        byte[] empty = {};
        var update = new StreamReply.Update(
                0, 0, StreamReply.Kind.NEXT, new StreamReply.Timing(0, 0, 0), 0, empty, 0, List.of(), empty, empty);
        queue.addReply(new ReplyQueue.Received(1, new StreamReply.Tick(regionId, number, crowdOnly, update)));
    }
}
