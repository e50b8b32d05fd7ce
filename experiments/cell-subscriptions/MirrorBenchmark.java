package dev.throng.gateway.stream;

import dev.throng.gateway.metrics.Counters;
import dev.throng.gateway.mirror.DemandCollector;
import dev.throng.gateway.mirror.Mirror;
import dev.throng.loadtest.scenario.*;
import dev.throng.loadtest.scenario.ScenarioSource;
import dev.throng.loadtest.scenario.Step;
import dev.throng.protocol.game.*;
import dev.throng.protocol.node.*;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.*;

/** The largest mirror of the main job, with the product's publishers and mirror, without sockets or views. README.md describes it. */
public final class MirrorBenchmark {
    private static final int GATEWAY_COUNT = 120;
    private static final int REGION_COUNT = 110;
    private static final int LEAF_AVATAR_COUNT = 1_000;
    private static final int GATEWAY_ID = 500;
    private static final CellSet.Disc REACH = new CellSet.Disc(11_200);

    private record Message(int senderId, int receiverId, byte[] bytes) {}

    private final SplittableRandom random = new SplittableRandom(1);
    private final List<FrameCutBenchmark.Avatar> avatars = new ArrayList<>();
    private final ArrayDeque<Message> messages = new ArrayDeque<>();
    private long nowNs;

    public static void main(String[] arguments) {
        List<PlannedGroup> groups = new ArrayList<>(
                Plan.create(ScenarioSource.read(Path.of("scenarios/headliner.json"), 1, null).load()).getGroups());
        groups.sort(Comparator.comparingLong(group ->
                Long.expand(group.spawn().x(), 0x5555555555555555L) | Long.expand(group.spawn().y(), 0xAAAAAAAAAAAAAAAAL)));
        // Each argument is the mean number of a fan's two teleports that has happened.
        for (String progress : arguments) {
            new MirrorBenchmark().measurePhase(groups, Double.parseDouble(progress));
        }
    }

    private void measurePhase(List<PlannedGroup> groups, double progress) {
        for (PlannedGroup group : groups) {
            Position position = group.spawn();
            int teleportCount = (int) (progress + random.nextDouble());
            for (PlannedStep step : group.steps()) {
                if (step.step().command() instanceof Step.Teleport && teleportCount-- > 0) {
                    position = step.destination();
                }
            }
            for (int index = 0; index < group.size(); index++) {
                var avatar = new FrameCutBenchmark.Avatar();
                avatar.id = avatars.size() + 1;
                avatar.x = Math.clamp(position.x() + random.nextInt(-300, 300), 10_000, Limits.WORLD_SIZE - 10_000);
                avatar.y = Math.clamp(position.y() + random.nextInt(-300, 300), 10_000, Limits.WORLD_SIZE - 10_000);
                avatars.add(avatar);
            }
        }
        var sizes = new IntSummaryStatistics();
        List<FrameCutBenchmark.Avatar> largest = List.of();
        for (int gateway = 0; gateway < GATEWAY_COUNT; gateway++) {
            var viewers = avatars.subList(gateway * avatars.size() / GATEWAY_COUNT, (gateway + 1) * avatars.size() / GATEWAY_COUNT);
            var cells = new CellSet();
            viewers.forEach(viewer -> cells.addDisc(CellSet.findCell(getPosition(viewer)), REACH));
            int size = (int) avatars.stream().filter(avatar -> cells.contains(CellSet.findCell(getPosition(avatar)))).count();
            largest = size > sizes.getMax() ? viewers : largest;
            sizes.accept(size);
        }
        System.out.printf("teleports %.2f: mirrors mean %.0f, max %d%n", progress, sizes.getAverage(), sizes.getMax());
        runGateway(largest);
    }

    private void runGateway(List<FrameCutBenchmark.Avatar> viewers) {
        var cluster = new ClusterDefinition(1, List.of(new NodeDescriptor(1, 1, "domain", "", "", "", 1)));
        var directory = new Directory(cluster, () -> nowNs);
        var counters = new Counters();
        var mirror = new Mirror(createEnvironment(GATEWAY_ID), directory, counters, () -> {});
        DemandCollector demand = mirror.addReader(() -> {});
        Map<Rectangle, List<FrameCutBenchmark.Avatar>> leaves = new LinkedHashMap<>();
        splitArea(Rectangle.WORLD, new ArrayList<>(avatars), leaves);
        List<Rectangle> bounds = new ArrayList<>(leaves.keySet());
        Collections.shuffle(bounds, random);
        List<StreamPublisher> publishers = new ArrayList<>();
        List<RegionStreams.Stream> streams = new ArrayList<>();
        List<List<FrameCutBenchmark.Avatar>> owned = new ArrayList<>();
        for (int index = 0; index < REGION_COUNT; index++) {
            List<Rectangle> areas = bounds.subList(index * bounds.size() / REGION_COUNT, (index + 1) * bounds.size() / REGION_COUNT);
            owned.add(areas.stream().flatMap(area -> leaves.get(area).stream()).toList());
            int[] cacheIndex = {0};
            owned.getLast().forEach(avatar -> avatar.cacheIndex = cacheIndex[0]++);
            publishers.add(new StreamPublisher(createEnvironment(index + 1)));
            streams.add(publishers.getLast().openStream(ShardIds.of(index + 1, 1), owned.getLast()));
            streams.getLast().setLeader(true);
            var shard = new Advertisement.Shard(ShardIds.of(index + 1, 1), 1, 1, index + 1, List.of(),
                    areas.stream().map(area -> area.expand(1_000)).toList(), List.of(), owned.getLast().size());
            directory.update(shard);
            mirror.onAdvertisement(shard);
        }
        long applyNs = 0;
        long pollNs = 0;
        long maxPollNs = 0;
        long byteCount = 0;
        int requestCount = 0;
        for (int tick = 1; tick <= 400; tick++) {
            if (tick == 201) {
                applyNs = pollNs = maxPollNs = byteCount = requestCount = 0;
            }
            nowNs = tick * Limits.TICK_NS;
            avatars.forEach(this::moveAvatar);
            for (int index = 0; index < REGION_COUNT; index++) {
                publishers.get(index).onTick(nowNs);
                streams.get(index).publishFrame(tick, index + 1, owned.get(index));
            }
            for (int index = tick % 4; index < viewers.size(); index += 4) {
                demand.addViewer(getPosition(viewers.get(index)));
            }
            demand.flush(mirror.getNowMs());
            for (long endNs = nowNs + Limits.TICK_NS; nowNs < endNs; ) {
                for (Message message; (message = messages.poll()) != null; ) {
                    if (message.receiverId != GATEWAY_ID) {
                        requestCount++;
                        publishers.get(message.receiverId - 1).onMessage(GATEWAY_ID, Service.STREAM, message.bytes);
                        continue;
                    }
                    long startNs = getCpuNs();
                    mirror.onStreamMessage(message.senderId, message.bytes);
                    applyNs += getCpuNs() - startNs;
                    byteCount += message.bytes.length;
                }
                long startNs = getCpuNs();
                long dueNs = mirror.poll();
                long durationNs = getCpuNs() - startNs;
                pollNs += durationNs;
                maxPollNs = Math.max(maxPollNs, durationNs);
                nowNs = messages.isEmpty() ? Math.max(nowNs, dueNs) : nowNs;
            }
        }
        Map<String, Long> totals = new HashMap<>();
        counters.addToTotals(totals);
        System.out.printf("  %d mirrored from %d regions; per tick: updates %.2f ms, polls %.2f ms; longest poll %.2f ms; %.1f MB/s; %d requests/s%n",
                totals.get("mirroredAvatars"), totals.get("streamSubscriptions"), applyNs / 200e6, pollNs / 200e6, maxPollNs / 1e6,
                byteCount / 10e6, requestCount / 10);
    }

    private NodeEnvironment createEnvironment(int nodeId) {
        return new NodeEnvironment(nodeId, () -> nowNs, random.split(), (receiverId, _, bytes) -> messages.add(new Message(nodeId, receiverId, bytes)));
    }

    /** Everyone walks a circle of 10 m at 1.4 m/s. */
    private void moveAvatar(FrameCutBenchmark.Avatar avatar) {
        double angle = avatar.id + avatar.version++ * 0.007;
        avatar.x += (int) Math.round(7 * Math.cos(angle));
        avatar.y += (int) Math.round(7 * Math.sin(angle));
        avatar.events = random.nextInt(90) == 0 ? FrameCutBenchmark.EMOTE : List.of();
    }

    private static void splitArea(Rectangle area, List<FrameCutBenchmark.Avatar> inside, Map<Rectangle, List<FrameCutBenchmark.Avatar>> leaves) {
        if (inside.size() <= LEAF_AVATAR_COUNT) {
            leaves.put(area, inside);
            return;
        }
        boolean vertical = area.maxX() - area.minX() > area.maxY() - area.minY();
        inside.sort(Comparator.comparingInt(avatar -> vertical ? avatar.x : avatar.y));
        int middle = inside.size() / 2;
        int cut = vertical ? inside.get(middle).x : inside.get(middle).y;
        splitArea(new Rectangle(area.minX(), area.minY(), vertical ? cut : area.maxX(), vertical ? area.maxY() : cut), new ArrayList<>(inside.subList(0, middle)), leaves);
        splitArea(new Rectangle(vertical ? cut : area.minX(), vertical ? area.minY() : cut, area.maxX(), area.maxY()), new ArrayList<>(inside.subList(middle, inside.size())), leaves);
    }

    private static long getPosition(FrameCutBenchmark.Avatar avatar) {
        return PackedPosition.pack(avatar.x, avatar.y, 0);
    }

    private static long getCpuNs() {
        return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
    }
}
