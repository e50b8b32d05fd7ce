import dev.throng.loadtest.cluster.*;
import dev.throng.protocol.codec.*;
import dev.throng.protocol.game.*;
import dev.throng.protocol.node.*;
import dev.throng.replication.channel.Channels;
import dev.throng.replication.storage.*;
import dev.throng.rules.GameRules;
import dev.throng.server.SpillFile;
import dev.throng.server.fault.SkewedClock;
import dev.throng.server.net.*;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.world.cluster.DirectoryTopology;
import dev.throng.world.entity.*;
import dev.throng.world.home.HomeState;
import dev.throng.world.shard.*;
import java.lang.management.ManagementFactory;
import java.net.InetSocketAddress;
import java.nio.file.*;
import java.util.*;

/** Measures what stored avatars cost. See README.md. */
public final class HomeStorage {
    private static final int BATCH_SIZE = 1_000;
    private static final int GROUP_SIZE = 5;
    private static final int AVATAR_TABLE = 0;
    private static final int GROUP_TABLE = 3;
    private static final int PARTY_TABLE = 4;

    record Group(Roster roster, List<Long> onlineMemberIds) {}

    record Member(long avatarId, long ownershipEpoch) {}

    record Party(long groupId, long issuedAtMs, long expiresAtMs, List<Member> members) {}

    public static void main(String[] arguments) throws Exception {
        int avatarCount = Integer.parseInt(arguments[1]);
        if (arguments[0].equals("fill")) {
            fillCluster(Path.of(arguments[2]), avatarCount, Integer.parseInt(arguments[3]));
        } else if (arguments[0].equals("watch")) {
            watchCluster(Path.of(arguments[2]), Integer.parseInt(arguments[1]));
        } else {
            for (int round = 0; round < 3; round++) {
                measureShard(avatarCount);
            }
        }
    }

    /** Returns regular players: full histories of results and sessions, 8 items, and a party of five. */
    private static List<ChannelMessage> createBatch(ClusterDefinition cluster, int batchIndex) {
        var random = new SplittableRandom(batchIndex);
        var memberships = new Interactions(new Outbox(1, cluster)).getMemberships();
        List<ChannelMessage.Row> avatars = new ArrayList<>(), groups = new ArrayList<>(), parties = new ArrayList<>();
        for (int index = 0; index < BATCH_SIZE; index += GROUP_SIZE) {
            long firstId = 20_000_000L + (long) batchIndex * BATCH_SIZE + index;
            var roster = new Roster(firstId, 1, java.util.stream.LongStream.range(firstId, firstId + GROUP_SIZE).boxed().toList());
            groups.add(new ChannelMessage.Row(firstId, GROUP_CODEC.encode(new Group(roster, List.of()))));
            parties.add(new ChannelMessage.Row(firstId, PARTY_CODEC.encode(new Party(
                    firstId, 1_800_000_000_000L, 1_900_000_000_000L, roster.memberIds().stream().map(id -> new Member(id, 500)).toList()))));
            for (long id : roster.memberIds()) {
                Avatar avatar = Avatar.create(id, new byte[0]);
                avatar.spawn(new Position(random.nextInt(Limits.WORLD_SIZE), random.nextInt(Limits.WORLD_SIZE), 0));
                memberships.applyToken(avatar, new Identity(id, false, roster, 1_800_000_000_000L, 1_900_000_000_000L), roster);
                for (int session = 0; session < 8; session++) {
                    avatar.startSession(random.nextLong(1, Ids.MAX_ID));
                    avatar.endSession();
                }
                // The sequence numbers of 20 hours of play, with an action every 5 s.
                long sequence = 20 * 3_600 * 20;
                for (int result = 0; result < Limits.MAX_UNRESOLVED_ACTIONS; result++) {
                    avatar.complete(sequence += random.nextInt(1, 200), ActionStatus.OK);
                }
                avatars.add(new ChannelMessage.Row(id, avatar.encodeForHandoff()));
            }
        }
        return List.of(new ChannelMessage.CopyRows(AVATAR_TABLE, 0, avatars), new ChannelMessage.CopyRows(GROUP_TABLE, 0, groups),
                new ChannelMessage.CopyRows(PARTY_TABLE, 0, parties));
    }

    private static final RecordCodec<Group> GROUP_CODEC = RecordCodec.of(Group.class);
    private static final RecordCodec<Party> PARTY_CODEC = RecordCodec.of(Party.class);

    private static void measureShard(int avatarCount) {
        var cluster = new ClusterDefinition(1, List.of(new NodeDescriptor(1, 1, "domain", "", "", "", 1)));
        BlobStore store = Boolean.getBoolean("heap") ? BlobStore.HEAP : SpillFile.open(Path.of(System.getProperty("java.io.tmpdir")));
        var parentOutbox = new Outbox(cluster.getHomeShardId(0), cluster);
        var childOutbox = new Outbox(ShardIds.ofAddedHome(1, 1), cluster);
        var parent = new HomeState(cluster, parentOutbox, GameRules.NONE, null, store);
        var child = new HomeState(cluster, childOutbox, GameRules.NONE, null, store);
        createBatch(cluster, 0);
        long emptyBytes = measureHeapBytes();
        for (int index = 0; index < avatarCount / BATCH_SIZE; index++) {
            createBatch(cluster, index).forEach(message -> parent.applyMessage(0, message));
            applyCommand(parent, new Command.AdvanceSplit());
        }
        long heapBytes = measureHeapBytes() - emptyBytes;
        var writer = new ByteWriter();
        List<List<byte[]>> snapshots = new ArrayList<>();
        double snapshotMs = measureCpuMs(() -> snapshots.add(parent.write(writer)));
        List<byte[]> chunks = List.copyOf(snapshots.getFirst());
        double restoreMs = measureCpuMs(() -> parent.read(new ByteReader(writer.toByteArray()), Entry.FORMAT_VERSION, chunks));
        double[] maxStepMs = new double[2];
        var pump = new dev.throng.replication.channel.ChannelPump(1, parentOutbox.getChannels(), new dev.throng.replication.channel.ChannelPump.Link() {
            public long findLeaderTerm(int shardId) {
                return 1;
            }

            public void sendBatch(int targetShardId, Channels.Batch batch) {
                maxStepMs[1] = Math.max(maxStepMs[1], measureCpuMs(() ->
                        batch.payloads().forEach(payload -> child.applyMessage(1, ChannelMessage.CODEC.decode(payload)))));
            }

            public void sendAcknowledgement(int sourceShardId, Channels.Acknowledgement acknowledgement) {}
        });
        applyCommand(parent, new Command.StartSplit(childOutbox.getShardId()));
        int stepCount = 0;
        for (long hash = 0; hash != (hash = parent.computeHash()); stepCount++) {
            maxStepMs[0] = Math.max(maxStepMs[0], measureCpuMs(() -> applyCommand(parent, new Command.AdvanceSplit())));
            pump.flush(0);
            parentOutbox.getChannels().listPendingAcknowledgements().forEach(parentOutbox.getChannels()::acknowledge);
        }
        System.out.printf("heapBytesPerAvatar=%d snapshotMs=%.2f restoreMs=%.1f stepCount=%d maxParentStepMs=%.1f maxChildStepMs=%.1f childRange=%s%n",
                heapBytes / avatarCount, snapshotMs, restoreMs, stepCount, maxStepMs[0], maxStepMs[1], child.getRange());
    }

    private static void applyCommand(HomeState state, Command command) {
        state.finishEntry(new Entry(Entry.FORMAT_VERSION, 0, 1, 0, 0, List.of(), List.of(), List.of(command), List.of()));
    }

    private static long measureHeapBytes() {
        System.gc();
        return ManagementFactory.getMemoryMXBean().getHeapMemoryUsage().getUsed();
    }

    private static double measureCpuMs(Runnable task) {
        long startNs = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        task.run();
        return (ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNs) / 1e6;
    }

    /** Prints the nodes' figures for each 10 s. The disk of node 1 is wiped after three quarters of the time. */
    private static void watchCluster(Path stateDirectory, int seconds) throws Exception {
        try (var cluster = LocalCluster.start(ClusterOptions.forLoadTest(stateDirectory, 5, 1_200, null))) {
            System.out.println(String.join(",", cluster.getClientAddresses()));
            long maxTickMicros = 0;
            for (int second = 1; second <= seconds; second++) {
                Thread.sleep(1_000);
                var statuses = cluster.fetchStatuses();
                maxTickMicros = Math.max(maxTickMicros, statuses.stream().mapToLong(status -> status.world().maxTickMicros()).max().orElse(0));
                if (second % 10 == 0) {
                    System.out.printf("%d s: maxTickMs=%.1f residentMiB=%s online=%s checkpoints=%d homes=%s%n", second, maxTickMicros / 1e3,
                            statuses.stream().map(status -> status.residentBytes() >> 20).toList(),
                            statuses.stream().map(status -> status.world().countAvatars()).toList(),
                            statuses.stream().mapToLong(status -> status.world().counters().get("raftCheckpoints")).sum(),
                            statuses.stream().flatMap(status -> status.world().shards().stream()).map(WorldStatus.ShardStatus::storage)
                                    .filter(Objects::nonNull).map(home -> home.avatarCount() + (home.splitting() ? "*" : "")).toList());
                    maxTickMicros = 0;
                }
                if (second == seconds * 3 / 4) {
                    cluster.wipe(1);
                    cluster.restart(1);
                }
            }
        }
    }

    /** Sends the rows as a parent would to the only home shard, which must not split meanwhile. */
    private static void fillCluster(Path stateDirectory, int avatarCount, int port) throws Exception {
        var nodes = LocalCluster.start(ClusterOptions.forLoadTest(stateDirectory, 5, 1_200, null), List.of("--home-split-bytes=" + Integer.MAX_VALUE));
        var storedCount = new java.util.concurrent.atomic.AtomicInteger();
        ClusterDefinition cluster = DefinitionFormat.decode("definition.json", Files.readAllBytes(stateDirectory.resolve("node-1/data/definition.json")));
        var descriptor = new NodeDescriptor(1001, new Random().nextLong(), "fill", "127.0.0.1:" + port, "wss://127.0.0.1:" + port, "https://127.0.0.1:" + port, 0);
        var addresses = new PeerAddresses();
        cluster.founders().forEach(addresses::update);
        var network = new PeerNetwork(descriptor, new InetSocketAddress("127.0.0.1", port),
                new Sockets(null, null),
                addresses, new NetworkCounters(), DuplicateListener.NONE, null, new ComponentLoop("fill", new SkewedClock(), Throwable::printStackTrace));
        network.setIdentity(ClusterIdentity.of(cluster, 0));
        network.getGatewayTransport().startComponent(() -> new Component() {
            long dueNs = System.nanoTime();

            public void onMessage(int senderNodeId, Service service, byte[] message) {}

            public long poll() {
                if (System.nanoTime() >= dueNs && storedCount.get() < avatarCount) {
                    int batchIndex = storedCount.get() / BATCH_SIZE;
                    var batch = new Channels.Batch(ShardIds.of(1001, 1), 3L * batchIndex + 1,
                            createBatch(cluster, batchIndex).stream().map(ChannelMessage.CODEC::encode).toList());
                    byte[] message = WorldMessage.CODEC.encode(new WorldMessage.ChannelBatch(cluster.getHomeShardId(0), 0, batch));
                    cluster.founders().forEach(node -> network.getGatewayTransport().send(node.nodeId(), Service.WORLD, message));
                    dueNs = System.nanoTime() + 100_000_000L;
                }
                return dueNs;
            }
        }, _ -> new DirectoryTopology(new Directory(cluster, new SkewedClock()), new SkewedClock()));
        network.startAccepting();
        while (storedCount.get() < avatarCount) {
            nodes.fetchStatuses().stream().flatMap(status -> status.world().shards().stream()).filter(WorldStatus.ShardStatus::home)
                    .forEach(home -> storedCount.set(home.storage().avatarCount()));
        }
        System.exit(0);
    }
}
