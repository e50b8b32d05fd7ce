package dev.throng.world.shard;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.replication.LazyChunks;
import dev.throng.replication.Replica;
import dev.throng.replication.StateMachine;
import dev.throng.replication.channel.Channels;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.admin.AvatarCall;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.admin.ObjectReport;
import dev.throng.world.backup.ShardCut;
import dev.throng.world.cluster.ReplicaPlacement;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
import dev.throng.world.migration.LegacyShard;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * One replica of a region or home shard: applies entries, and holds a {@link Leadership} while it leads.
 *
 * <p>A new shard enters service with its first entry, which is proposed only when all five replicas exist. A missing
 * replica looks like a wiped one, so a shard that had only three could not recover from the loss of one more.
 *
 * <p>Snapshots and entries of earlier formats go to a {@link LegacyShard}, whose state is converted at the first entry of the current
 * format. That is the same log index on every replica.
 */
public final class ShardReplica implements StateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);

    /** The node's set of led shards. */
    public interface Listener {
        /** Asks for a call to {@link ShardReplica#tryEnterService} on each tick, until it returns true. */
        void onNewShardLed(ShardReplica replica);

        void onLeadershipStarted(Leadership leadership);

        void onLeadershipEnded(Leadership leadership);
    }

    private final NodeContext context;
    private final Replica replica;
    private final Outbox outbox;
    private final ShardState state;
    private final VersionedRules rules;
    private final Supplier<ShardLeader> leaderFactory;
    private final Listener listener;
    private final EntryGapTimer gapTimer;
    private final BlobStore avatarStore;
    private @Nullable LegacyShard legacy;
    private @Nullable Leadership leadership;
    private long lastApplyNs;
    private long leaderTerm;
    private boolean inService;
    private boolean diverged;

    /** The leader of the current entry if this replica verifies that entry's outcomes, and otherwise 0. */
    private int verifiedLeaderNodeId;

    public ShardReplica(
            NodeContext context,
            Replica replica,
            Outbox outbox,
            ShardState state,
            VersionedRules rules,
            BlobStore avatarStore,
            Supplier<ShardLeader> leaderFactory,
            Listener listener) {
        this.context = context;
        this.replica = replica;
        this.outbox = outbox;
        this.state = state;
        this.rules = rules;
        this.avatarStore = avatarStore;
        this.leaderFactory = leaderFactory;
        this.listener = listener;
        this.lastApplyNs = context.nanoTime();
        this.gapTimer = new EntryGapTimer(lastApplyNs);
        state.setOutcomeListener(this::verifyOutcome);
        state.setReportListener(this::sendReport);
        state.getObjectReplies().setReportListener(this::sendObjectReport);
    }

    @Override
    public void apply(byte[] bytes) {
        if (Entry.readFormatVersion(bytes) != Entry.FORMAT_VERSION) {
            applyLegacyEntry(bytes);
            return;
        }
        if (legacy != null) {
            legacy.convertTo(outbox, state);
            legacy = null;
            context.getMetrics().increment("shardsConverted");
        }

        lastApplyNs = context.nanoTime();
        long startCpuTimeNs = leadership == null ? 0 : context.getThreadCpuTimeNs();
        Entry entry = Entry.decode(bytes);
        gapTimer.onEntry(lastApplyNs, entry.elapsedMs(), state.hasAvatars());

        verifiedLeaderNodeId = leadership == null && entry.defersRulesCalls() ? entry.ownerNodeId() : 0;
        // A leader applies only its own entries, whose hashes it has computed from this state.
        if (leadership == null && entry.stateHash() != 0 && entry.stateHash() != StateHash.hashShard(outbox, state)) {
            reportDivergence();
        }

        applyLeadingCommands(entry);
        outbox.getFeed().advanceTime(entry.elapsedMs(), state.getSettings().values());
        Channels channels = outbox.getChannels();
        entry.acknowledgements().forEach(channels::acknowledge);
        for (Channels.Batch batch : entry.batches()) {
            channels.deliver(
                    batch, payload -> tryApplyMessage(batch.sourceShardId(), ChannelMessage.CODEC.decode(payload)));
        }
        state.finishEntry(entry);

        inService = true;
        if (leadership != null) {
            leadership.onCommitted(lastApplyNs, startCpuTimeNs);
            reportOutage(leadership, lastApplyNs);
        } else if (leaderTerm != 0) {
            startLeadership();
        }
    }

    @Override
    public List<byte[]> takeSnapshot() {
        if (legacy != null) {
            return legacy.takeSnapshot();
        }
        return inService ? Snapshots.write(Entry.FORMAT_VERSION, this::writeState) : List.of();
    }

    @Override
    public void restoreSnapshot(List<byte[]> chunks) {
        gapTimer.onSnapshotRestored(context.nanoTime());
        inService = !chunks.isEmpty() && Snapshots.readFormatVersion(chunks) == Entry.FORMAT_VERSION;
        legacy = null;
        if (inService) {
            Snapshots.read(chunks, this::readState);
        } else if (!chunks.isEmpty()) {
            getLegacyShard().restoreSnapshot(chunks);
        }
    }

    @Override
    public void onLeadershipAcquired(long term) {
        context.getMetrics().increment("leadershipsAcquired");
        leaderTerm = term;
        if (inService) {
            startLeadership();
        } else {
            listener.onNewShardLed(this);
        }
    }

    /** Proposes the first entry of the current format, in a new shard once all replicas exist. Returns false while this leader has yet to propose it. */
    public boolean tryEnterService() {
        if (leaderTerm == 0) {
            return true;
        }
        var first = new Entry(
                rules.selectRules(state.getSettings()).getVersion().rulesId(),
                context.getNodeId(),
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of());
        return inService
                || ((legacy != null || replica.getHealthyNodeIds().size() >= ReplicaPlacement.REPLICA_COUNT)
                        && replica.propose(first.encode()));
    }

    @Override
    public void onLeadershipLost() {
        leaderTerm = 0;
        if (leadership != null) {
            leadership.getLeader().close();
            listener.onLeadershipEnded(leadership);
            leadership = null;
        }
    }

    @Override
    public void onClosed() {
        state.close();
    }

    /** Applies the commands that precede the entry's messages. */
    private void applyLeadingCommands(Entry entry) {
        for (Command command : entry.commands()) {
            if (command instanceof Command.AdoptSettings adopt
                    && adopt.settings().isNewerThan(state.getSettings())) {
                // The leader leaves the snapshot to its followers, whose entries no tick waits for.
                if (leadership == null
                        && adopt.settings().backupVersion()
                                > state.getSettings().version()) {
                    context.getBackupCuts()
                            .addCut(
                                    state.getSettings().version(),
                                    adopt.settings().version(),
                                    takeCut());
                }
                state.setSettings(adopt.settings());
                rules.recordSettings(adopt.settings());
            } else if (command instanceof Command.AdvanceFeedOrder advance) {
                outbox.getFeed().advanceOrder(advance.order());
            }
        }
    }

    private ShardCut takeCut() {
        List<Integer> requiredIds = new ArrayList<>(outbox.listDependentShardIds());
        if (state.findCopyTargetId() != 0) {
            requiredIds.add(state.findCopyTargetId());
        }
        return new ShardCut(
                new ShardCut.Header(
                        replica.getShardId(),
                        requiredIds,
                        outbox.getChannels().listSequences(),
                        state.getSettings().rules().listRulesIds()),
                takeSnapshot());
    }

    private List<byte[]> writeState(ByteWriter writer) {
        boolean hasSettings = state.getSettings().isNewerThan(VersionedSettings.INITIAL);
        writer.writeByte(hasSettings ? 1 : 0);
        if (hasSettings) {
            VersionedSettings.CODEC.write(writer, state.getSettings());
        }
        outbox.write(writer);
        return LazyChunks.concatenateLists(outbox.getFeed().write(writer), state.write(writer));
    }

    private void readState(ByteReader reader, List<byte[]> chunks) {
        state.setSettings(
                reader.readBounded(1) == 1 ? VersionedSettings.CODEC.read(reader) : VersionedSettings.INITIAL);
        rules.recordSettings(state.getSettings());
        outbox.read(reader);
        state.read(reader, outbox.getFeed().read(reader, chunks));
    }

    private LegacyShard getLegacyShard() {
        if (legacy == null) {
            legacy = new LegacyShard(replica.getShardId(), context.getCluster(), rules.getSource(), avatarStore);
        }
        return legacy;
    }

    private void applyLegacyEntry(byte[] bytes) {
        if (inService) {
            throw new IllegalStateException(
                    "shardId=%d has an entry of formatVersion=%d after one of formatVersion=%d; releases must not run in one cluster"
                            .formatted(replica.getShardId(), Entry.readFormatVersion(bytes), Entry.FORMAT_VERSION));
        }
        if (!getLegacyShard().applyEntry(bytes)) {
            reportDivergence();
        }
    }

    private boolean tryApplyMessage(int sourceShardId, ChannelMessage message) {
        boolean admitted = state.admitMessage(sourceShardId, message);
        if (admitted) {
            state.applyMessage(sourceShardId, message);
        }
        return admitted;
    }

    private void verifyOutcome(RulesVersion version, RulesCall call, RulesOutcome outcome) {
        if (verifiedLeaderNodeId != 0) {
            context.getRulesVerifier()
                    .startVerification(replica.getShardId(), verifiedLeaderNodeId, version.rulesId(), call, outcome);
        }
    }

    private void sendReport(AvatarCall call, AvatarReport report) {
        if (leadership != null) {
            context.sendToNode(call.nodeId(), new WorldMessage.AvatarReply(call.callId(), report));
        }
    }

    private void sendObjectReport(EntityMessage.ObjectCall call, ObjectReport report) {
        if (leadership != null) {
            context.sendToNode(call.nodeId(), new WorldMessage.ObjectReply(call.callId(), report));
        }
    }

    private void startLeadership() {
        leadership = new Leadership(context, replica, leaderTerm, outbox, state, leaderFactory.get(), lastApplyNs);
        reportOutage(leadership, context.nanoTime());
        listener.onLeadershipStarted(leadership);
    }

    private void reportOutage(Leadership current, long nowNs) {
        long outageNs = gapTimer.takeOutageNs(nowNs, state.hasAvatars());
        if (outageNs > 0) {
            current.getLeader().onOutageEnded(outageNs);
        }
    }

    private void reportDivergence() {
        context.getMetrics().increment(WorldStatus.STATE_DIVERGENCES);
        if (!diverged) {
            diverged = true;
            LOG.error("shardId={} has another state hash than its leader", replica.getShardId());
        }
    }
}
