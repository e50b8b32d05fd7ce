package dev.throng.gateway.stream;

import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.Service;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.collections.LongHashSet;

/** The CPU time for which 152 gateways hold the world thread of a town's leader that gets a part of the field. */
public final class FilterBenchmark {
    private static final int GATEWAY_COUNT = 152;
    private static long sentBytes;

    public static void main(String[] arguments) {
        var world = new FakeWorld(1, 1);
        world.addRegion(Rectangle.WORLD, 1);
        List<FakeEntity> entities = new ArrayList<>();
        for (int group = 0; group < 1_000; group++) {
            int x = group % 4 == 0 ? 100_000 + group * 5 : 1_000_000 + group * 100;
            entities.addAll(world.addCrowd(5, new Rectangle(x, 100_000, x + 400, 100_400)));
        }
        for (int round = 0; round < 30; round++) {
            var publisher = new StreamPublisher(
                    new NodeEnvironment(1, () -> 0, new SplittableRandom(1), (_, _, message) -> sentBytes += message.length));
            var stream = publisher.openStream(65, entities);
            stream.setLeader(true);
            for (int frameNumber = 1; frameNumber <= 12; frameNumber++) {
                stream.publishFrame(frameNumber, 1, entities);
            }
            String result = "keyframes " + subscribeAll(publisher, 1, 11_200) + "; added cells "
                    + subscribeAll(publisher, 2, 15_000) + "; removed cells " + subscribeAll(publisher, 3, 11_200);
            if (round >= 27) {
                System.out.println(result);
            }
        }
    }

    private static String subscribeAll(StreamPublisher publisher, int version, int radius) {
        var cells = new CellSet();
        cells.addDisc(CellSet.findCell(PackedPosition.pack(102_000, 100_000, 0)), new CellSet.Disc(radius));
        byte[] request = StreamRequest.CODEC.encode(new StreamRequest.Subscribe(
                65, 1, 0, 0, -1, new byte[0], version, new StreamFilter(cells, new LongHashSet()).encode(), false));
        sentBytes = 0;
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (int gatewayId = 0; gatewayId < GATEWAY_COUNT; gatewayId++) {
            publisher.onMessage(1_001 + gatewayId, Service.STREAM, request);
        }
        return "%.1f ms, %.1f MB".formatted(
                (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1e6, sentBytes / 1e6);
    }
}
