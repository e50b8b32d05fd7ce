package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.PublishedEntity;
import dev.throng.protocol.node.RegionStreams;
import dev.throng.protocol.node.Service;
import java.lang.management.ManagementFactory;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.agrona.collections.Int2ObjectHashMap;
import org.agrona.collections.IntHashSet;
import org.agrona.collections.LongHashSet;

/** Compares the product's mask for each subscriber with sections that are encoded once. README.md describes the load. */
public final class FrameCutBenchmark {
    private static final int FIELD_COUNT = 1_200;
    private static final int TOWN_COUNT = 3_300;
    private static final int SUBSCRIBER_COUNT = 120;
    private static final int TICK_COUNT = 2_000;
    private static final int FIELD_X = 1_000_000;
    private static final int TOWN_X = 2_000_000;
    private static final int Y = 1_000_000;
    private static final int TOWN_SIDE = 40_000;
    private static final int SECTION_BITS = 12;
    static final List<EntityEvent> EMOTE = List.of(new EntityEvent.Emoted(1));

    static final class Avatar implements PublishedEntity {
        long id;
        long version;
        int cacheIndex;
        int x;
        int y;
        int dx;
        int dy;
        List<EntityEvent> events = List.of();

        public long id() { return id; }
        public int getCacheIndex() { return cacheIndex; }
        public long version() { return version; }
        public long ownershipEpoch() { return 1; }
        public int ownerNodeId() { return 1; }
        public int x() { return x; }
        public int y() { return y; }
        public int z() { return 0; }
        public int heading() { return 0; }
        public long lastInputSequence() { return version; }
        public long groupId() { return 0; }
        public boolean performer() { return false; }
        public long itemId() { return 0; }
        public byte[] customState() { return new byte[0]; }
        public List<EntityEvent> events() { return events; }
        public FrameReference arrival() { return null; }
        public FrameReference departure() { return null; }
    }

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<Avatar> avatars = new ArrayList<>();
    private final List<CellSet> subscriberCells = new ArrayList<>();
    private final Int2ObjectHashMap<ByteWriter> sections = new Int2ObjectHashMap<>();
    private long byteCount;

    private FrameCutBenchmark() {
        for (int index = 0; index < FIELD_COUNT + TOWN_COUNT; index++) {
            var avatar = new Avatar();
            avatar.id = index + 1;
            avatar.cacheIndex = index;
            boolean fan = random.nextInt(FIELD_COUNT + TOWN_COUNT) < FIELD_COUNT;
            avatar.x = fan ? FIELD_X + random.nextInt(4_500) : TOWN_X + random.nextInt(TOWN_SIDE);
            avatar.y = Y + random.nextInt(fan ? 4_500 : TOWN_SIDE);
            avatars.add(avatar);
        }
        var disc = new CellSet.Disc(11_200);
        for (int index = 0; index < SUBSCRIBER_COUNT; index++) {
            var cells = new CellSet();
            cells.addDisc(CellSet.findCell(PackedPosition.pack(FIELD_X, Y, 0)), disc);
            for (int viewer = 0; viewer < (index < 2 ? 100 : index < 20 ? 1 : 0); viewer++) {
                long position = PackedPosition.pack(TOWN_X + random.nextInt(TOWN_SIDE), Y + random.nextInt(TOWN_SIDE), 0);
                cells.addDisc(CellSet.findCell(position), disc);
            }
            subscriberCells.add(cells);
        }
    }

    public static void main(String[] arguments) {
        for (int round = 0; round < 4; round++) {
            for (String method : List.of("follower", "masks", "sections, copied", "sections, by reference")) {
                new FrameCutBenchmark().measureMethod(method);
            }
        }
    }

    private void measureMethod(String method) {
        var publisher = new StreamPublisher(
                new NodeEnvironment(1, () -> 0, random.split(), (_, _, message) -> byteCount += message.length));
        RegionStreams.Stream stream = publisher.openStream(65, avatars);
        stream.publishFrame(1, 1, avatars);
        stream.setLeader(method.equals("masks"));
        for (int index = 0; index < SUBSCRIBER_COUNT; index++) {
            byte[] filter = new StreamFilter(subscriberCells.get(index), new LongHashSet()).encode();
            publisher.onMessage(index + 2, Service.STREAM, StreamRequest.CODEC.encode(
                    new StreamRequest.Subscribe(65, 1, 0, 0, -1, new byte[0], 1, filter, false)));
        }
        List<int[]> sectionKeys = subscriberCells.stream().map(FrameCutBenchmark::listSectionKeys).toList();
        byteCount = 0;
        long totalNs = 0;
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            avatars.forEach(this::moveAvatar);
            long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
            stream.publishFrame(tick + 2, 1, avatars);
            if (method.startsWith("sections")) {
                sendSections(sectionKeys, method.endsWith("copied"));
            }
            totalNs += ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs;
        }
        System.out.printf("%s: %.0f us per tick, %.1f MB/s%n", method, totalNs / 1e3 / TICK_COUNT, byteCount * 20 / 1e6 / TICK_COUNT);
    }

    private void moveAvatar(Avatar avatar) {
        avatar.version++;
        avatar.dx = random.nextInt(-12, 13);
        avatar.dy = random.nextInt(-12, 13);
        avatar.x += avatar.dx;
        avatar.y += avatar.dy;
        avatar.events = random.nextInt(90) == 0 ? EMOTE : List.of();
    }

    /** A lower bound: it sends no slots, no states for an entity that changes its section, no counts and no header. */
    private void sendSections(List<int[]> sectionKeys, boolean copies) {
        sections.values().forEach(ByteWriter::clear);
        for (Avatar avatar : avatars) {
            ByteWriter section = sections.computeIfAbsent(getSectionKey(avatar.x, avatar.y), _ -> new ByteWriter());
            section.writePacked(Step.encode(avatar.dx, avatar.dy, 0, 0) | 1, Integer.BYTES);
            if (!avatar.events.isEmpty()) {
                section.writeRaw(new byte[11], 0, 11);
            }
        }
        var encoded = new Int2ObjectHashMap<byte[]>();
        sections.forEachInt((key, section) -> encoded.put(key, section.toByteArray()));
        for (int[] keys : sectionKeys) {
            List<byte[]> parts = new ArrayList<>();
            int length = 0;
            for (int key : keys) {
                byte[] part = encoded.get(key);
                if (part != null) {
                    parts.add(part);
                    length += part.length;
                }
            }
            if (copies) {
                var message = new ByteWriter(length);
                parts.forEach(part -> message.writeRaw(part, 0, part.length));
                length = message.size();
            }
            byteCount += length;
        }
    }

    private static int[] listSectionKeys(CellSet cells) {
        var keys = new IntHashSet();
        for (int originX : new int[] {FIELD_X, TOWN_X}) {
            for (int x = originX - 2_000; x < originX + TOWN_SIDE + 2_000; x += 1_000) {
                for (int y = Y - 2_000; y < Y + TOWN_SIDE + 2_000; y += 1_000) {
                    if (cells.contains(CellSet.findCell(PackedPosition.pack(x, y, 0)))) {
                        keys.add(getSectionKey(x, y));
                    }
                }
            }
        }
        return keys.stream().mapToInt(Integer::intValue).toArray();
    }

    private static int getSectionKey(int x, int y) {
        return (y >> SECTION_BITS) << 16 | x >> SECTION_BITS;
    }
}
