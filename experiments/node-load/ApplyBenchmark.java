package dev.throng.world.region;

import dev.throng.gateway.stream.StreamPublisher;
import dev.throng.protocol.access.AccessArea;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.*;
import dev.throng.protocol.node.*;
import dev.throng.protocol.settings.*;

import dev.throng.world.cluster.InitialLayout;
import dev.throng.world.entity.Avatar;
import dev.throng.world.shard.*;
import java.lang.management.ManagementFactory;
import java.util.*;
import java.util.stream.*;

/**
 * Runs a leader and four followers of 4,800 dancers, and prints the thread's CPU time per avatar for each stage. The caches are emptied
 * before the inputs arrive and before the replicas apply them. The optional argument is a number of access areas: a floor around the
 * dancers, then walls every 20 m.
 */
public final class ApplyBenchmark {
    private static final int REGION_COUNT = 5;
    private static final int AVATAR_COUNT = 4_800;
    private static final int TICKS_PER_ROUND = 100;
    private static final int BATCH_SIZE = 20;
    private static final java.lang.management.ThreadMXBean THREADS = ManagementFactory.getThreadMXBean();
    private static final int[] BALLAST = new int[8 << 20];

    public static void main(String[] arguments) {
        var cluster = new ClusterDefinition(1, IntStream.rangeClosed(1, 5)
                .mapToObj(id -> new NodeDescriptor(id, id, "node-" + id, "", "", "", 8_000)).toList());
        var streams = new StreamPublisher(new NodeEnvironment(1, System::nanoTime, new Random(1), (_, _, _) -> {}));
        List<Long> avatarIds = LongStream.rangeClosed(1, AVATAR_COUNT).map(index -> 5 * index).boxed().collect(Collectors.toList());
        List<RegionState> regions = new ArrayList<>();
        for (int index = 0; index < REGION_COUNT; index++) {
            var region = new RegionState(new InitialLayout(cluster), new Outbox(65 + 64 * index, cluster), streams);
            region.setSettings(createSettings(arguments.length == 0 ? 0 : Integer.parseInt(arguments[0])));
            for (long avatarId : avatarIds) {
                Avatar avatar = Avatar.create(avatarId, new byte[0]);
                avatar.spawn(new Position(100_000, 100_000, 0));
                region.applyMessage(new Directory(cluster, System::nanoTime).getHomeMap().findShardId(avatarId), new ChannelMessage.Handoff(0, 0, avatar.encodeForHandoff()));
            }
            regions.add(region);
        }
        var random = new Random(1);
        Collections.shuffle(avatarIds, random);
        var backlog = new InputBacklog(regions.getFirst().getEntities(), (_, _) -> {});
        regions.forEach(region -> region.finishEntry(new Entry(0, 1, 50, 0, List.of(), List.of(), List.of(), List.of())));
        long sequence = 0;
        for (int round = 0; round < 12; round++) {
            var totalsNs = new long[4];
            for (int tick = 0; tick < TICKS_PER_ROUND; tick++) {
                sequence++;
                var records = new ByteWriter();
                List<byte[]> batches = new ArrayList<>();
                for (int index = 0; index < AVATAR_COUNT; index++) {
                    var input = new Input(random.nextInt(-9, 10), random.nextInt(-9, 10), 0, random.nextInt(256),
                            random.nextInt(90) == 0 ? new Action.Emote(1) : null);
                    InputRecords.write(records, avatarIds.get(index), 0, sequence, input, 0);
                    if ((index + 1) % BATCH_SIZE == 0) {
                        batches.add(records.toByteArray());
                        records.clear();
                    }
                }
                emptyCaches();
                totalsNs[0] += measureCpuTime(() -> batches.forEach(batch -> backlog.addBatch(1, batch)));
                List<Entry.InputBatch> inputs = new ArrayList<>();
                totalsNs[1] += measureCpuTime(() -> backlog.collectInputs(inputs));
                var entry = new Entry(0, 1, 50, 0, List.of(), List.of(), List.of(), inputs);
                emptyCaches();
                totalsNs[2] += measureCpuTime(() -> regions.forEach(region -> region.finishEntry(entry))) / REGION_COUNT;
                backlog.onCommitted();
                if (tick % 20 == 10) {
                    totalsNs[3] += measureCpuTime(() -> regions.forEach(RegionState::computeHash)) / REGION_COUNT;
                }
            }
            emptyCaches();
            System.out.printf("snapshotUs=%d; ", measureCpuTime(() -> Snapshots.write(Entry.FORMAT_VERSION, regions.getLast()::write)) / 1000);
            System.out.printf("ns per avatar-tick: arrival=%d proposal=%d; for each replica: apply=%d hash=%d%n",
                    Arrays.stream(totalsNs).mapToObj(totalNs -> totalNs / TICKS_PER_ROUND / AVATAR_COUNT).toArray());
        }
    }

    private static void emptyCaches() {
        for (int index = 0; index < BALLAST.length; index += 16) {
            BALLAST[index]++;
        }
    }

    private static long measureCpuTime(Runnable work) {
        long startNs = THREADS.getCurrentThreadCpuTime();
        work.run();
        return THREADS.getCurrentThreadCpuTime() - startNs;
    }

    private static VersionedSettings createSettings(int areaCount) {
        List<AccessArea> areas = IntStream.range(0, areaCount).mapToObj(index -> {
            int x = 85_000 + index % 16 * 2_000;
            int y = 85_000 + index / 16 * 2_000;
            return index == 0
                    ? new AccessArea("floor", x, y, x + 30_000, y + 30_000, false, List.of(), List.of(), List.of(), 0, 0)
                    : new AccessArea("wall", x, y, x + 500, y + 20, true, List.of(), List.of(), List.of(), 0, 0);
        }).toList();
        return VersionedSettings.INITIAL.createSuccessor(1, Settings.DEFAULT.withAccessAreas(areas));
    }
}
