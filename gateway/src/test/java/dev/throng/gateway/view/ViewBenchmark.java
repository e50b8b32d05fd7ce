package dev.throng.gateway.view;

import dev.throng.gateway.view.fixture.FakeEntity;
import dev.throng.gateway.view.fixture.FakeNode;
import dev.throng.gateway.view.fixture.FakeWorld;
import dev.throng.gateway.view.fixture.FrameSink;
import dev.throng.protocol.client.EntityView;
import dev.throng.protocol.client.ViewDecoder;
import dev.throng.protocol.client.ViewListener;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldNotice;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Measures one gateway thread that mirrors a whole field, without sockets. The field has 0.67 avatars per square metre, all changing on
 * every tick, and the viewers stand in groups at random positions. {@code docs/views.md} has the command and its arguments.
 */
public final class ViewBenchmark {
    private static final int SQUARE_CENTIMETRES_PER_AVATAR = 15_000;
    private static final int GROUP_SPREAD_CENTIMETRES = 400;

    /** The scenarios' distribution: a size, and its share of the groups. */
    private static final int[][] GROUP_SIZE_WEIGHTS = {{1, 200}, {2, 300}, {5, 400}, {12, 150}, {25, 40}, {50, 15}};

    private static final int LOGINS_PER_TICK = 1_000;
    private static final int ROUND_TICKS = 60;
    private static final int ROUND_COUNT = 5;
    private static final int GATEWAY_NODE_ID = 2;
    private static final int STANDBY_NODE_ID = 3;

    private final class Client extends FrameSink implements ViewListener {
        final ViewDecoder decoder;
        final int index = clients.size();
        long byteCount;
        long frameCount;
        long updateCount;

        @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
        long checksum;

        Client(FakeEntity avatar) {
            super(avatar);
            this.decoder = new ViewDecoder(avatar.id(), this);
        }

        @Override
        public void onUpdate(EntityView entity, List<EntityEvent> events) {
            updateCount++;
            // An application reads what changed, and finds its own object for the entity.
            checksum += entity.id()
                    + entity.version()
                    + entity.x()
                    + entity.y()
                    + entity.z()
                    + entity.heading()
                    + (entity.attachment() == null ? 0 : 1);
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

    private final FakeWorld world = new FakeWorld(1, STANDBY_NODE_ID);
    private final List<Client> clients = new ArrayList<>();

    /** Keeps a tick's frames, so that decoding is timed apart from encoding. */
    private final ByteWriter frames = new ByteWriter(32 << 20);

    private final int avatarCount;
    private final int fieldSize;
    private int ticksPerFrame = 1;
    private boolean writable = true;

    private ViewBenchmark(int speed, int avatarCount, int columnCount) {
        this.avatarCount = avatarCount;
        int regionSize = (int) Math.sqrt((double) avatarCount * SQUARE_CENTIMETRES_PER_AVATAR) / columnCount;
        fieldSize = regionSize * columnCount;
        world.recordsVersions = false;
        world.behaviour = entity -> moveAvatar(entity, speed);
        for (int index = 0; index < columnCount * columnCount; index++) {
            int minX = index % columnCount * regionSize;
            int minY = index / columnCount * regionSize;
            var bounds = new Rectangle(minX, minY, minX + regionSize, minY + regionSize);
            world.addRegion(bounds, 1, List.of(world.getNode(1)));
        }
    }

    public static void main(String[] arguments) {
        var benchmark = new ViewBenchmark(
                parseArgument(arguments, 0, 0), parseArgument(arguments, 2, 60_000), parseArgument(arguments, 3, 10));
        benchmark.fillField(parseArgument(arguments, 1, 2_400));
        benchmark.measureRound("warm-up", GATEWAY_NODE_ID, ROUND_TICKS);
        for (int round = 1; round <= ROUND_COUNT; round++) {
            benchmark.measureRound("steady " + round, GATEWAY_NODE_ID, ROUND_TICKS);
        }
        benchmark.ticksPerFrame = 3;
        for (int round = 1; round <= 2; round++) {
            benchmark.measureRound("one frame in three ticks " + round, GATEWAY_NODE_ID, ROUND_TICKS);
        }
        benchmark.ticksPerFrame = 1;
        for (int nodeId : List.of(STANDBY_NODE_ID, GATEWAY_NODE_ID, STANDBY_NODE_ID)) {
            benchmark.resumeViews(nodeId);
            benchmark.measureRound("next three seconds", nodeId, ROUND_TICKS);
        }
    }

    private static int parseArgument(String[] arguments, int index, int defaultValue) {
        return index < arguments.length ? Integer.parseInt(arguments[index]) : defaultValue;
    }

    /** The crowd arrives after the viewers, so neighbours have distant handles, as in a gateway that has been running. */
    private void fillField(int viewCount) {
        var field = new Rectangle(0, 0, fieldSize, fieldSize);
        while (clients.size() < viewCount) {
            addGroup(Math.min(drawGroupSize(), viewCount - clients.size()));
        }
        world.runFor(1_000);
        openViews(GATEWAY_NODE_ID);
        for (int count = viewCount; count < avatarCount; count += LOGINS_PER_TICK) {
            world.addCrowd(Math.min(LOGINS_PER_TICK, avatarCount - count), field);
            world.runFor(Limits.TICK_MS);
            decodeFrames(world.network.nanoTime());
        }
        resetTotals(world.getNode(GATEWAY_NODE_ID));
    }

    private int drawGroupSize() {
        int remainingWeight = world.random.nextInt(
                Arrays.stream(GROUP_SIZE_WEIGHTS).mapToInt(entry -> entry[1]).sum());
        int index = 0;
        while ((remainingWeight -= GROUP_SIZE_WEIGHTS[index][1]) >= 0) {
            index++;
        }
        return GROUP_SIZE_WEIGHTS[index][0];
    }

    private void addGroup(int size) {
        int minX = world.random.nextInt(fieldSize - GROUP_SPREAD_CENTIMETRES);
        int minY = world.random.nextInt(fieldSize - GROUP_SPREAD_CENTIMETRES);
        List<FakeEntity> members = world.addCrowd(
                size, new Rectangle(minX, minY, minX + GROUP_SPREAD_CENTIMETRES, minY + GROUP_SPREAD_CENTIMETRES));
        var roster = new Roster(
                members.getFirst().id(), 1, members.stream().map(FakeEntity::id).toList());
        for (FakeEntity member : members) {
            if (size > 1) {
                member.addEvent(new EntityEvent.GroupChanged(roster));
            }
            clients.add(new Client(member));
        }
    }

    private void resumeViews(int nodeId) {
        clients.forEach(client -> client.view.close());
        world.runFor(300);
        resetTotals(world.getNode(nodeId));
        openViews(nodeId);
        measureRound("first second after all resume", nodeId, 20);
    }

    /** Everyone jumps. Walkers circle with a radius of 10 m, each in its own phase. A quarter of the avatars act each second. */
    private void moveAvatar(FakeEntity avatar, int speed) {
        double angle = (double) avatar.id() + avatar.version() * speed / 1_000.0;
        world.moveAtRandom(avatar, 8);
        avatar.x = Math.clamp(avatar.x + Math.round(speed * Math.cos(angle)), 0, fieldSize - 1);
        avatar.y = Math.clamp(avatar.y + Math.round(speed * Math.sin(angle)), 0, fieldSize - 1);
        avatar.z = Math.clamp(avatar.z + world.random.nextLong(-8, 9), 0, 50);
        if (world.random.nextInt(80) == 0) {
            avatar.addEvent(
                    world.random.nextInt(3) == 0
                            ? new EntityEvent.Chatted(avatar.lastInputSequence(), 0, "what a show, play it again")
                            : new EntityEvent.Emoted(3));
            avatar.addEvent(new EntityEvent.ActionResult(avatar.lastInputSequence(), ActionStatus.OK));
        }
    }

    private void openViews(int nodeId) {
        FakeNode node = world.getNode(nodeId);
        for (Client client : clients) {
            WorldNotice.Attached attached = world.attachAvatar(client.avatar);
            byte[] cursor = client.decoder.exportCursor();
            long startNs = System.nanoTime();
            client.view = node.views.openView(attached, cursor, client);
            node.pollNs += System.nanoTime() - startNs;
        }
        node.pollViews();
    }

    private void decodeFrames(long nowNs) {
        for (var reader = new ByteReader(frames.array(), 0, frames.size()); reader.hasRemaining(); ) {
            Client client = clients.get((int) reader.readVarint());
            int length = reader.readLength();
            client.decoder.decodeFrame(reader.array(), reader.position(), length, nowNs);
            reader.skip(length);
            client.byteCount += length;
            client.frameCount++;
        }
        frames.clear();
    }

    private void measureRound(String name, int nodeId, int tickCount) {
        FakeNode node = world.getNode(nodeId);
        long previousBytes = node.getCounter("streamBytes");
        long previousUpdateCount = node.getCounter("streamUpdates");
        long decodeNs = 0;
        long maxTickNs = 0;
        long previousNs = 0;
        for (int tick = 0; tick < tickCount; tick++) {
            writable = (tick + 1) % ticksPerFrame == 0;
            world.runFor(Limits.TICK_MS);
            maxTickNs = Math.max(maxTickNs, node.ingestNs + node.indexNs + node.pollNs - previousNs);
            previousNs = node.ingestNs + node.indexNs + node.pollNs;
            long startNs = System.nanoTime();
            decodeFrames(world.network.nanoTime());
            decodeNs += System.nanoTime() - startNs;
        }
        double clientTicks = (double) clients.size() * tickCount;
        double updateCount = (double) (node.getCounter("streamUpdates") - previousUpdateCount);
        System.gc();
        System.out.printf(
                "%s: per client-tick ingest %.2f us, index %.2f us, views %.2f us, decode %.2f us, %.2f frames, %.0f updates; %.0f kbit/s;"
                        + " per entity update %.1f ns, %.2f bytes;"
                        + " longest tick %.0f ms; publish %.0f ns per avatar-tick; %d mirrored; heap with clients %d MB%n",
                name,
                node.ingestNs / clientTicks / 1e3,
                node.indexNs / clientTicks / 1e3,
                node.pollNs / clientTicks / 1e3,
                decodeNs / clientTicks / 1e3,
                clients.stream().mapToLong(client -> client.frameCount).sum() / clientTicks,
                clients.stream().mapToLong(client -> client.updateCount).sum() / clientTicks,
                clients.stream().mapToLong(client -> client.byteCount).sum() / clientTicks * 8 / Limits.TICK_MS,
                node.ingestNs / updateCount,
                (node.getCounter("streamBytes") - previousBytes) / updateCount,
                maxTickNs / 1e6,
                world.publishNs / ((double) avatarCount * tickCount),
                node.getCounter("mirrorEntities"),
                ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed() >> 20);
        resetTotals(node);
    }

    private void resetTotals(FakeNode node) {
        node.ingestNs = 0;
        node.indexNs = 0;
        node.pollNs = 0;
        world.publishNs = 0;
        for (Client client : clients) {
            client.byteCount = 0;
            client.frameCount = 0;
            client.updateCount = 0;
        }
    }
}
