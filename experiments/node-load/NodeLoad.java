import dev.throng.gateway.stream.*;
import dev.throng.loadtest.scenario.*;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.game.*;
import dev.throng.protocol.node.*;
import dev.throng.server.fault.SkewedClock;
import dev.throng.server.net.*;
import dev.throng.server.registry.DefinitionFormat;
import dev.throng.server.security.*;
import dev.throng.world.cluster.DirectoryTopology;
import java.net.InetSocketAddress;
import java.nio.file.*;
import java.util.*;
import java.util.concurrent.atomic.*;
import org.HdrHistogram.*;
import org.agrona.collections.LongHashSet;

/**
 * Loads real node processes as dedicated gateways would, without clients, mirrors or views: it logs a scenario's avatars in,
 * subscribes to every region, and sends each avatar's dance in two batches per tick. It checks nothing. A third of the ground is a
 * field, whose avatars are spread over all gateways, which all cover it. Each other square kilometre belongs to one gateway.
 *
 * <p>Arguments: CLUSTER_DIRECTORY SCENARIO SCALE GATEWAY_COUNT FIRST_PORT
 */
public final class NodeLoad implements Component {
    private static final long[] LEADS_NS = {19_000_000, 4_000_000};
    private static final double FIRST_BATCH_FRACTION = 0.7;
    private static final int ACTION_INTERVAL_TICKS = 90;
    private static final int RESEND_TICKS = 6;
    private static final LongAdder APPLIED_COUNT = new LongAdder();
    private static final LongAccumulator MAX_GAP_NS = new LongAccumulator(Math::max, 0);
    private static final LongAdder STREAM_BYTES = new LongAdder();
    private static final CellSet.Disc REACH = new CellSet.Disc(1_000);
    /** The times from a tick until its frame was published, until an update arrived, and until one arrived at a town's gateway. */
    private static final Map<String, Histogram> HISTOGRAMS = new TreeMap<>(Map.of(
            "1 published", new ConcurrentHistogram(2), "2 received", new ConcurrentHistogram(2), "3 town", new ConcurrentHistogram(2)));

    private static final class Dancer {
        long id;
        PlannedGroup group;
        int batchIndex;
        int regionId;
        int sessionEpoch;
        GatewayRequest.Login login;
        int stalledTickCount;
        long version;
        long appliedSequence;
        long sentSequence;
    }

    private static final class Region {
        final Dancer[] dancersBySlot = new Dancer[32_768];
        final ByteWriter records = new ByteWriter();
        int inputCount;
        long attemptId;
        long layoutId;
        long frameNumber = -1;
        long frameTimeNs = Long.MAX_VALUE;
        long term;
        BitSet coveredSlots = new BitSet();
        int townCount;
    }

    private final NodeDescriptor descriptor;
    private final Transport transport;
    private final Directory directory;
    private final List<Dancer> dancers;
    private final Map<Long, Dancer> dancersById = new HashMap<>();
    private final org.agrona.collections.Int2ObjectHashMap<Region> regions = new org.agrona.collections.Int2ObjectHashMap<>();
    /** Updates are applied before the next batch, so that this process takes little CPU from the nodes while they send. */
    private final List<Runnable> updates = new ArrayList<>();
    private final VersionRecord record = new VersionRecord();
    private final long startNs = System.nanoTime() + 2_000_000_000L;
    private final byte[] filter;
    private long tickTimeNs;
    private long dueNs;
    private long batchCount;

    private NodeLoad(NodeDescriptor descriptor, Transport transport, ClusterDefinition cluster, List<Dancer> dancers, byte[] filter) {
        this.filter = filter;
        this.descriptor = descriptor;
        this.transport = transport;
        this.dancers = dancers;
        directory = new Directory(cluster, new SkewedClock());
        dancers.forEach(dancer -> dancersById.put(dancer.id, dancer));
    }

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[0]);
        ClusterDefinition cluster = DefinitionFormat.decode("definition.json", Files.readAllBytes(directory.resolve("node-1/data/definition.json")));
        Plan plan = Plan.create(ScenarioSource.read(Path.of(arguments[1]), Double.parseDouble(arguments[2]), null).load());
        int gatewayCount = Integer.parseInt(arguments[3]);
        var random = new Random(1);
        List<Dancer> dancers = new ArrayList<>();
        for (PlannedGroup group : plan.getGroups()) {
            for (int index = 0; index < group.size(); index++) {
                var dancer = new Dancer();
                dancer.id = group.firstAvatarId() + index;
                dancer.group = group;
                dancer.batchIndex = random.nextDouble() < FIRST_BATCH_FRACTION ? 0 : 1;
                dancers.add(dancer);
            }
        }
        Collections.shuffle(dancers, random);
        var sockets = new Sockets(TlsContexts.create(new Credentials(directory.resolve("credentials"))), null);
        for (int index = 0; index < gatewayCount; index++) {
            int port = Integer.parseInt(arguments[4]) + 2 * index;
            var descriptor = new NodeDescriptor(1001 + index, random.nextLong(), "gateway-" + index, "127.0.0.1:" + port,
                    "wss://127.0.0.1:" + port, "https://127.0.0.1:" + port, 0);
            var addresses = new PeerAddresses();
            cluster.founders().forEach(addresses::update);
            var network = new PeerNetwork(
                    descriptor, new InetSocketAddress("127.0.0.1", port), sockets, addresses, new NetworkCounters(), DuplicateListener.NONE,
                    name -> new ComponentLoop(name, new SkewedClock(), Throwable::printStackTrace));
            network.setIdentity(ClusterIdentity.of(cluster, 0));
            List<Dancer> share = new ArrayList<>();
            var cells = new CellSet();
            for (Dancer dancer : dancers) {
                Position spawn = dancer.group.spawn();
                long key = isOnField(dancer) ? dancer.group.firstAvatarId() : spawn.x() / 100_000 * 64 + spawn.y() / 100_000;
                boolean own = (key * 0x9E3779B97F4A7C15L >>> 40) % gatewayCount == index;
                if (own) {
                    share.add(dancer);
                }
                if (own || isOnField(dancer)) {
                    cells.addDisc(CellSet.findCell(PackedPosition.pack(spawn.x(), spawn.y(), 0)), REACH);
                }
            }
            byte[] filter = new StreamFilter(cells, new LongHashSet()).encode();
            network.getGatewayTransport().startComponent(
                    () -> new NodeLoad(descriptor, network.getGatewayTransport(), cluster, share, filter),
                    load -> new DirectoryTopology(load.directory, new SkewedClock()));
            network.startAccepting();
        }
        for (int second = 10; ; second += 10) {
            Thread.sleep(10_000);
            System.out.printf("%d s: inputsPerTick=%d streamMBps=%.1f maxFrameGapMs=%d", second, APPLIED_COUNT.sumThenReset() / 200,
                    STREAM_BYTES.sumThenReset() / 1e7, MAX_GAP_NS.getThenReset() / 1_000_000);
            HISTOGRAMS.forEach((name, histogram) -> {
                System.out.printf("; %s p50=%.1f p99=%.1f", name.substring(2),
                        histogram.getValueAtPercentile(50) / 1e6, histogram.getValueAtPercentile(99) / 1e6);
                histogram.reset();
            });
            System.out.println();
        }
    }

    private static boolean isOnField(Dancer dancer) {
        return (dancer.group.spawn().x() / 100_000 + dancer.group.spawn().y() / 100_000) % 3 == 0;
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] message) {
        switch (service == Service.MIRROR ? StreamReply.CODEC.decode(message) : (Object) WorldNotice.CODEC.decode(message)) {
            case WorldNotice.Advertised batch ->
                AdvertisementDelta.decodeUpdates(batch.updates(), directory, (advertisement, _) -> directory.update(advertisement));
            case WorldNotice.LoginChallenged challenged ->
                dancersById.get(challenged.avatarId()).login.withChallenge(challenged.challenge()).sendToLeader(transport, directory);
            case WorldNotice.Fenced fenced -> dancersById.get(fenced.avatarId()).sessionEpoch = fenced.sessionEpoch();
            case StreamReply.Tick tick -> {
                long receivedNs = System.nanoTime();
                tickTimeNs = tick.update().timing().tickTimeNs();
                STREAM_BYTES.add(message.length);
                HISTOGRAMS.get("1 published").recordValue(tick.update().timing().publishTimeNs() - tickTimeNs);
                HISTOGRAMS.get("2 received").recordValue(receivedNs - tickTimeNs);
                HISTOGRAMS.get("3 town").recordValueWithCount(receivedNs - tickTimeNs, regions.get(tick.regionId()).townCount);
                updates.add(() -> applyUpdate(tick, tick.update()));
            }
            case StreamReply.Subscribed reply -> updates.add(() -> applyUpdate(reply, reply.update()));
            default -> {}
        }
    }

    @Override
    public long poll() {
        long nowNs = System.nanoTime();
        if (nowNs >= dueNs) {
            updates.forEach(Runnable::run);
            updates.clear();
            if ((batchCount + descriptor.nodeId()) % 16 == 0) {
                renewLeases();
            }
            sendBatch((int) (batchCount++ % 2), nowNs - startNs);
            dueNs = nowNs + Math.floorMod(tickTimeNs - LEADS_NS[(int) (batchCount % 2)] - nowNs, Limits.TICK_NS);
        }
        return dueNs;
    }

    private void renewLeases() {
        int nodeCount = directory.getCluster().founders().size();
        List<Integer> nodeIds = java.util.stream.IntStream.range(0, 3)
                .mapToObj(index -> (3 * descriptor.nodeId() + index) % nodeCount + 1).sorted().toList();
        var lease = new DirectoryRequest.RenewLease(1, new Advertisement.Gateway(descriptor, 1, false, nodeIds, false, 0, 100_000));
        nodeIds.forEach(nodeId -> lease.sendToNode(transport, nodeId));
        for (Advertisement.Shard shard : directory.getShards()) {
            if (!ShardIds.isHome(shard.shardId()) && (shard.avatarCount() > 0 || !shard.leaves().isEmpty())) {
                Region region = regions.computeIfAbsent(shard.shardId(), (int _) -> new Region());
                region.attemptId += shard.term() == region.term ? 0 : 1;
                region.term = shard.term();
                transport.send(shard.leaderNodeId(), Service.STREAM, StreamRequest.CODEC.encode(
                        new StreamRequest.Subscribe(shard.shardId(), region.attemptId, 0, region.layoutId, region.frameNumber,
                                region.coveredSlots.toByteArray(), 1, filter, false)));
            }
        }
    }

    private void sendBatch(int batchIndex, long elapsedNs) {
        regions.values().forEach(region -> region.townCount = 0);
        for (Dancer dancer : dancers) {
            Region region = regions.get(dancer.regionId);
            if (region != null && !isOnField(dancer)) {
                region.townCount++;
            }
            if (dancer.regionId == 0) {
                long ageNs = elapsedNs - dancer.group.joinNs();
                if (ageNs >= 0 && dancer.stalledTickCount++ % 20 == 0) {
                    var identity = new Identity(dancer.id, false, dancer.group.createParty(), 1_800_000_000_000L, 1_900_000_000_000L);
                    dancer.login = new GatewayRequest.Login(directory.getHomeMap().findShardId(dancer.id), identity, dancer.id * 0x9E3779B97F4A7C15L >>> 1,
                            dancer.group.spawn(), ageNs / 1_000_000, false);
                    dancer.login.sendToLeader(transport, directory);
                }
            } else if (batchIndex == (isOnField(dancer) ? 1 : dancer.batchIndex) && region != null) {
                if (++dancer.stalledTickCount % RESEND_TICKS == 0) {
                    dancer.sentSequence = dancer.appliedSequence;
                }
                dancer.sentSequence = Math.max(dancer.sentSequence, dancer.appliedSequence) + 1;
                InputRecords.write(region.records, dancer.id, dancer.sessionEpoch, dancer.sentSequence, createInput(dancer), dancer.regionId);
                region.inputCount++;
            }
        }
        regions.forEach((regionId, region) -> {
            if (region.inputCount > 0) {
                new GatewayRequest.Inputs(regionId, region.records.toByteArray(), region.inputCount, dueNs, System.nanoTime())
                        .sendToLeader(transport, directory);
                region.records.clear();
                region.inputCount = 0;
            }
        });
    }

    /** Walks a square of 80 cm, and emotes, chats and pushes at the scenarios' total rate of actions. */
    private static Input createInput(Dancer dancer) {
        long phase = dancer.sentSequence + 7 * dancer.id;
        int side = (int) (phase / 8 % 4);
        int step = (side < 2 ? 1 : -1) * (int) (4 + dancer.id % 8);
        Action action = phase % ACTION_INTERVAL_TICKS != 0 ? null : switch ((int) (phase / ACTION_INTERVAL_TICKS % 6)) {
            case 0, 1, 2 -> new Action.Emote(1);
            case 3, 4 -> new Action.Chat(phase / ACTION_INTERVAL_TICKS % 6 == 3, "A chat message of ordinary length");
            default -> new Action.Push(dancer.group.firstAvatarId(), 1, -1);
        };
        return new Input(side % 2 * step, (1 - side % 2) * step, 0, (int) (phase * 7 % 256), action);
    }

    private void applyUpdate(StreamReply reply, StreamReply.Update update) {
        Region region = regions.get(reply.regionId());
        region.layoutId = reply.layoutId();
        region.coveredSlots = PartialFrames.applyToggles(
                update.kind() == StreamReply.Kind.NEXT ? region.coveredSlots : new BitSet(), update.toggledSlots());
        if (update.kind() != StreamReply.Kind.KEYFRAME) {
            update.frames().forEach(frame -> applyFrame(new RegionFrame(reply.regionId(), reply.layoutId(), 0, true,
                    region.coveredSlots, PartialFrames.expandPart(frame.bytes(), region.coveredSlots))));
        }
        region.frameNumber = update.frameNumber();
        StateEntries.decode(update.states(), reply.regionId(), reply.layoutId(), (state, _) -> applyState(region, state));
    }

    private void applyFrame(RegionFrame frame) {
        Region region = regions.get(frame.regionId);
        MAX_GAP_NS.accumulate(System.nanoTime() - region.frameTimeNs);
        region.frameTimeNs = frame.wordCount > 0 ? System.nanoTime() : Long.MAX_VALUE;
        int wordIndex = 0;
        long appliedCount = 0;
        for (int block = 0; block < frame.blockCount; block++) {
            for (long mask = frame.getMask(block); mask != 0; mask &= mask - 1) {
                int slot = block * Long.SIZE + Long.numberOfTrailingZeros(mask);
                int word = frame.getWord(wordIndex++);
                long inputCount = dev.throng.gateway.stream.Step.getInputCount(word);
                if (inputCount == 0) {
                    record.read(frame, slot, word);
                    if (record.state != null) {
                        applyState(region, record.state);
                        continue;
                    }
                    inputCount = record.inputCount;
                }
                Dancer dancer = region.dancersBySlot[slot];
                if (dancer != null && inputCount > 0) {
                    dancer.appliedSequence += inputCount;
                    dancer.stalledTickCount = 0;
                    appliedCount += inputCount;
                }
            }
        }
        APPLIED_COUNT.add(appliedCount);
    }

    private void applyState(Region region, EntityState state) {
        Dancer dancer = dancersById.get(state.id());
        boolean newest = dancer != null && state.version() >= dancer.version;
        region.dancersBySlot[state.slot()] = newest ? dancer : null;
        if (newest) {
            dancer.version = state.version();
            dancer.regionId = state.targetShardId() == EntityState.NO_TARGET ? state.regionId() : state.targetShardId();
            dancer.appliedSequence = state.lastInputSequence();
            dancer.sentSequence = dancer.appliedSequence;
        }
    }
}
