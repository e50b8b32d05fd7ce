package dev.throng.gateway.view;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.view.fixture.CheckedClient;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.gateway.view.fixture.FrameSink;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.RunningClock;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.junit.jupiter.api.Test;

/** Views on real threads read a mirror while another thread writes it, grows its tables and reuses its handles. */
class ConcurrentViewsTest {
    private static final int CENTRE = 100_000;
    private static final int THREAD_COUNT = 3;
    private static final Rectangle AREA = Rectangle.ofPoint(CENTRE, CENTRE).expand(800);

    private final FakeWorld world = new FakeWorld(1, 2);
    private volatile boolean finished;

    /** Polls one view without pause, and keeps its frames. */
    private final class Reader extends FrameSink implements Runnable {
        final ViewService views;
        final List<byte[]> frames = new ArrayList<>();
        final AtomicLong pollCount = new AtomicLong();

        Reader(FakeEntity avatar) {
            super(avatar);
            views = new ViewService(
                    world.getNode(1).mirror,
                    () -> {},
                    world.random.split(),
                    new RunningClock(world.network),
                    new Counters());
        }

        @Override
        public void run() {
            while (!finished) {
                views.poll();
                // A frame at an arbitrary moment, so that reads overlap the writes of a tick.
                if (frames.size() < 8 * world.network.getNowMs() / Limits.TICK_MS) {
                    view.prepareMigration();
                }
                pollCount.incrementAndGet();
            }
        }

        @Override
        public void sendFrame(byte[] bytes, int offset, int length) {
            frames.add(Arrays.copyOfRange(bytes, offset, offset + length));
        }
    }

    @Test
    void everyFrameHasTheVersionsThatTheWorldPublished() throws Exception {
        world.addRegion(new Rectangle(0, 0, CENTRE, Limits.WORLD_SIZE), 1);
        world.addRegion(Rectangle.WORLD, 2);
        world.behaviour = this::changeAtRandom;
        List<Reader> readers =
                world.addCrowd(THREAD_COUNT, AREA).stream().map(Reader::new).toList();
        readers.forEach(
                reader -> reader.view = reader.views.openView(world.attachAvatar(reader.avatar), new byte[0], reader));

        try (var executor = Executors.newFixedThreadPool(THREAD_COUNT)) {
            List<? extends Future<?>> results =
                    readers.stream().map(executor::submit).toList();
            try {
                runWorld(readers, results);
            } finally {
                finished = true;
            }
            for (Future<?> result : results) {
                result.get();
            }
        }

        for (Reader reader : readers) {
            var client = new CheckedClient(world, reader.avatar);
            reader.frames.forEach(frame -> client.decoder.decodeFrame(frame, 0, frame.length, 0));
            assertThat(client.getLag(reader.avatar)).isLessThanOrEqualTo(2);
            assertThat(client.leftIds).hasSizeGreaterThan(400);
        }
    }

    private void runWorld(List<Reader> readers, List<? extends Future<?>> results) {
        var visitors = new ArrayDeque<FakeEntity>();
        for (int round = 0; round < 80; round++) {
            visitors.addAll(world.addCrowd(10, AREA));
            while (visitors.size() > 200) {
                visitors.remove().forcedShardId = world.getHomeId();
            }
            world.runFor(500);
            for (int index = 0; index < THREAD_COUNT; index++) {
                long pollCount = readers.get(index).pollCount.get();
                while (readers.get(index).pollCount.get() < pollCount + 20
                        && !results.get(index).isDone()) {
                    LockSupport.parkNanos(100_000);
                }
            }
        }
    }

    private void changeAtRandom(FakeEntity entity) {
        int choice = world.random.nextInt(20);
        world.moveAtRandom(entity, choice == 0 ? 200 : 20);
        entity.z = choice == 1 ? world.random.nextInt(70) : entity.z;
        if (choice == 2) {
            entity.addEvent(new EntityEvent.CustomStateChanged(new byte[] {(byte) entity.version()}));
        }
    }
}
