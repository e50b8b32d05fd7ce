package dev.throng.gateway.view;

import dev.throng.gateway.view.fixture.BenchmarkWorld;
import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeNode;
import dev.throng.gateway.view.fixture.FrameSink;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.ViewDecoder;
import dev.throng.protocol.client.ViewListener;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import javax.management.JMException;
import javax.management.ObjectName;

/** Measures a gateway's mirror and views on one thread, without sockets. {@code journal/views.md} has the command and its arguments. */
public final class ViewBenchmark {
    private static final int LOGINS_PER_TICK = 1_000;
    private static final int ROUND_TICKS = 112;
    private static final int GATEWAY_NODE_ID = 2;
    private static final com.sun.management.ThreadMXBean THREADS =
            (com.sun.management.ThreadMXBean) ManagementFactory.getThreadMXBean();

    /** The avatars that the gateway mirrors, and how many of them have their session on it. */
    private record Workload(int fieldAvatarCount, int fieldViewCount, int townAvatarCount, int townViewCount) {}

    private static final Map<String, Workload> WORKLOADS = Map.of(
            "main-job", new Workload(60_000, 420, 7_000, 2_780),
            "large-field", new Workload(60_000, 420, 0, 0),
            "small-field", new Workload(5_400, 1_400, 0, 0),
            "towns", new Workload(0, 0, 7_000, 2_780));

    /** The views of the field or of the towns, which are timed apart. */
    private final class Population {
        final String name;
        final ViewService views = node.addViewService(crowd.world.random.split());
        final List<Client> clients = new ArrayList<>();
        long pollNs;

        /** The part of {@link #pollNs} in polls that sent a frame, which is on the latency path. */
        long burstNs;

        long allocatedBytes;
        long decodeNs;
        long frameBytes;

        Population(String name) {
            this.name = name;
        }

        long pollViews() {
            long startBytes = THREADS.getCurrentThreadAllocatedBytes();
            int startSize = frames.size();
            long startNs = System.nanoTime();
            long dueNs = views.poll();
            long durationNs = System.nanoTime() - startNs;
            pollNs += durationNs;
            burstNs += frames.size() > startSize ? durationNs : 0;
            allocatedBytes += THREADS.getCurrentThreadAllocatedBytes() - startBytes;
            return dueNs;
        }

        void openViews() {
            for (Client client : clients) {
                var attached = crowd.world.attachAvatar(client.avatar);
                client.view = views.openView(attached, client.decoder.exportCursor(), client);
            }
        }

        void printTotals(int tickCount) {
            double viewTicks = (double) clients.size() * tickCount;
            if (viewTicks > 0) {
                System.out.printf(
                        " | %s %.2f us, %.2f in bursts, %.0f B allocated, decode %.2f us, %.0f kbit/s",
                        name,
                        pollNs / viewTicks / 1e3,
                        burstNs / viewTicks / 1e3,
                        allocatedBytes / viewTicks,
                        decodeNs / viewTicks / 1e3,
                        frameBytes / viewTicks * Byte.SIZE / Limits.TICK_MS);
            }
            pollNs = 0;
            burstNs = 0;
            allocatedBytes = 0;
            decodeNs = 0;
            frameBytes = 0;
        }
    }

    private final class Client extends FrameSink implements ViewListener {
        final Population population;
        final ViewDecoder decoder;
        final int index = clients.size();

        @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
        long checksum;

        Client(FakeEntity avatar, Population population) {
            super(avatar);
            this.population = population;
            decoder = new ViewDecoder(avatar.id(), this);
        }

        @Override
        public void onUpdate(EntityView entity, List<EntityEvent> events) {
            checksum += entity.id() + entity.version() + entity.x() + entity.y() + entity.z() + entity.heading();
        }

        @Override
        public boolean isWritable() {
            return writable;
        }

        @Override
        public void sendFrame(byte[] bytes, int offset, int length) {
            frames.writeVarint(index);
            frames.writeVarint(length);
            frames.writeRaw(bytes, offset, length);
        }
    }

    private final Workload workload;
    private final BenchmarkWorld crowd;
    private final FakeNode node;
    private final List<Population> populations;
    private final List<Client> clients = new ArrayList<>();

    /** Keeps a tick's frames, so that decoding is timed apart from encoding. */
    private final ByteWriter frames = new ByteWriter(32 << 20);

    /** The frames of the last client, each after its length, for the benchmark of the TypeScript decoder. */
    private final ByteWriter recordedFrames = new ByteWriter();

    private int ticksPerFrame = 1;
    private boolean writable = true;

    private ViewBenchmark(Workload workload) {
        this.workload = workload;
        crowd = new BenchmarkWorld(workload.fieldAvatarCount);
        node = crowd.world.getNode(GATEWAY_NODE_ID);
        populations = List.of(new Population("field"), new Population("towns"));
        node.viewPoller = () -> Math.min(
                node.views.poll(),
                Math.min(
                        populations.getFirst().pollViews(),
                        populations.getLast().pollViews()));
    }

    /** The arguments are a workload and any number of phases. */
    public static void main(String[] arguments) throws IOException {
        if (arguments.length < 2 || !WORKLOADS.containsKey(arguments[0])) {
            throw new IllegalArgumentException("arguments=%s must be one of workloads=%s and at least one phase"
                    .formatted(Arrays.toString(arguments), WORKLOADS.keySet()));
        }
        var benchmark = new ViewBenchmark(WORKLOADS.get(arguments[0]));
        benchmark.fillWorld();
        benchmark.measureRound("warm-up", 2 * ROUND_TICKS);
        Arrays.stream(arguments).skip(1).forEach(benchmark::measurePhase);
        String framesFile = System.getProperty("framesFile");
        if (framesFile != null) {
            Files.write(Path.of(framesFile), benchmark.recordedFrames.toByteArray());
            System.out.printf(
                    "%s has the frames of avatarId=%d%n",
                    framesFile, benchmark.clients.getLast().avatar.id());
        }
    }

    /** The crowd arrives after the viewers, so neighbours have distant handles, as in a gateway that has been running. */
    private void fillWorld() {
        addClients(crowd.addGroups(workload.townViewCount, false), populations.getLast());
        crowd.addGroups(workload.townAvatarCount - workload.townViewCount, false);
        addClients(crowd.addGroups(workload.fieldViewCount, true), populations.getFirst());
        crowd.world.runFor(1_000);
        populations.forEach(Population::openViews);
        node.pollViews();
        for (int count = workload.fieldViewCount; count < workload.fieldAvatarCount; count += LOGINS_PER_TICK) {
            crowd.addGroups(Math.min(LOGINS_PER_TICK, workload.fieldAvatarCount - count), true);
            crowd.runTick();
            decodeFrames();
        }
    }

    private void addClients(List<FakeEntity> avatars, Population population) {
        for (FakeEntity avatar : avatars) {
            clients.add(new Client(avatar, population));
            population.clients.add(clients.getLast());
        }
    }

    private void measurePhase(String phase) {
        crowd.fieldWalks = phase.equals("walkers");
        crowd.actionsPerMinute = phase.equals("cheer") ? 600 : 12;
        crowd.tradesPerMinute = phase.equals("traders") ? 20 : 1;
        crowd.handoffsPerTick = phase.equals("split") ? 150 : 0;
        ticksPerFrame = phase.equals("late") ? 3 : 1;
        switch (phase) {
            case "steady", "walkers", "cheer", "traders", "split", "late" -> {}
            case "objects" -> crowd.addObjects(4 * workload.fieldAvatarCount);
            case "resume" -> {
                long openBytes = measureHeapBytes();
                for (Client client : clients) {
                    client.view.close();
                    client.view = null;
                }
                System.out.printf("a view held %d bytes%n", (openBytes - measureHeapBytes()) / clients.size());
                crowd.world.runFor(300);
                populations.forEach(Population::openViews);
                node.pollViews();
            }
            default -> throw new IllegalArgumentException("phase=%s is unknown".formatted(phase));
        }
        measureRound(phase, phase.equals("resume") ? 20 : ROUND_TICKS);
    }

    private static long measureHeapBytes() {
        try {
            String histogram = (String) ManagementFactory.getPlatformMBeanServer()
                    .invoke(
                            new ObjectName("com.sun.management:type=DiagnosticCommand"),
                            "gcClassHistogram",
                            new Object[] {null},
                            new String[] {String[].class.getName()});
            return Long.parseLong(
                    histogram.substring(histogram.strip().lastIndexOf(' ')).strip());
        } catch (JMException e) {
            throw new IllegalStateException("the JVM has no class histogram", e);
        }
    }

    private void decodeFrames() {
        for (var reader = new ByteReader(frames.array(), 0, frames.size()); reader.hasRemaining(); ) {
            Client client = clients.get((int) reader.readVarint());
            int length = reader.readLength();
            long startNs = System.nanoTime();
            client.decoder.decodeFrame(reader.array(), reader.position(), length, crowd.world.network.nanoTime());
            client.population.decodeNs += System.nanoTime() - startNs;
            client.population.frameBytes += length;
            if (client.index == clients.size() - 1) {
                recordedFrames.writeVarint(length);
                recordedFrames.writeRaw(reader.array(), reader.position(), length);
            }
            reader.skip(length);
        }
        frames.clear();
    }

    private void measureRound(String name, int tickCount) {
        Map<String, Long> before = node.getCounters();
        node.ingestNs = 0;
        node.indexNs = 0;
        for (int tick = 1; tick <= tickCount; tick++) {
            writable = tick % ticksPerFrame == 0;
            crowd.runTick();
            decodeFrames();
        }
        Map<String, Long> counts = node.getCounters();
        counts.replaceAll((counter, count) -> count - before.get(counter));
        System.out.printf(
                "%-8s per tick: apply %.2f ms (%.1f ns an update), index %.2f ms; %.2f frames a view, %.1f%% on the fast path",
                name,
                node.ingestNs / 1e6 / tickCount,
                (double) node.ingestNs / counts.get("streamUpdates"),
                node.indexNs / 1e6 / tickCount,
                (double) counts.get("viewFrames") / tickCount / clients.size(),
                100.0 * counts.getOrDefault("viewFastFrames", 0L) / counts.get("viewFrames"));
        populations.forEach(population -> population.printTotals(tickCount));
        System.out.println();
    }
}
