package dev.throng.world.shard;

import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.Replica;
import dev.throng.replication.StateMachine;
import dev.throng.replication.channel.Channels;
import dev.throng.world.cluster.ReplicaPlacement;
import dev.throng.world.entity.RulesCall;
import dev.throng.world.entity.RulesOutcome;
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
 */
public final class ShardReplica implements StateMachine {
    private static final Logger LOG = LoggerFactory.getLogger(ShardReplica.class);
    private static final int AMBIGUOUS_FORMAT_VERSION = 3;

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
    private @Nullable Leadership leadership;
    private long lastApplyNs;
    private long leaderTerm;
    private boolean inService;
    private boolean diverged;

    /** Whether an entry has called a jar's rules since the state last matched a leader's hash. */
    private boolean rulesCalledSinceMatch;

    /** Whether the state stems from a snapshot, and has matched no leader's hash since. */
    private boolean snapshotUnverified;

    /** The leader of the current entry if this replica verifies that entry's outcomes, and otherwise 0. */
    private int verifiedLeaderNodeId;

    public ShardReplica(
            NodeContext context,
            Replica replica,
            Outbox outbox,
            ShardState state,
            VersionedRules rules,
            Supplier<ShardLeader> leaderFactory,
            Listener listener) {
        this.context = context;
        this.replica = replica;
        this.outbox = outbox;
        this.state = state;
        this.rules = rules;
        this.leaderFactory = leaderFactory;
        this.listener = listener;
        this.lastApplyNs = context.nanoTime();
        this.gapTimer = new EntryGapTimer(lastApplyNs);
        state.setOutcomeListener(this::verifyOutcome);
    }

    @Override
    public void apply(byte[] bytes) {
        lastApplyNs = context.nanoTime();
        long startCpuTimeNs = leadership == null ? 0 : context.getThreadCpuTimeNs();
        Entry entry = Entry.decode(bytes);
        gapTimer.onEntry(lastApplyNs, entry.elapsedMs(), state.hasAvatars());
        rules.selectRules(entry);
        verifiedLeaderNodeId =
                leadership == null && entry.defersRulesCalls() && entry.rulesId() == rules.getNodeRulesId()
                        ? entry.ownerNodeId()
                        : 0;
        // A leader applies only its own entries, whose hashes it has computed from this state.
        if (leadership == null && entry.stateHash() != 0) {
            compareHash(entry);
        }
        long previousCallCount = rules.getJarCallCount();
        outbox.setEntryFormatVersion(entry.formatVersion());
        state.setApplyTime(lastApplyNs);
        adoptSettings(entry);
        Channels channels = outbox.getChannels();
        entry.acknowledgements().forEach(channels::acknowledge);
        for (Channels.Batch batch : entry.batches()) {
            channels.deliver(
                    batch, payload -> tryApplyMessage(batch.sourceShardId(), ChannelMessage.CODEC.decode(payload)));
        }
        state.finishEntry(entry);
        rulesCalledSinceMatch |= rules.getJarCallCount() != previousCallCount;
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
        return inService ? Snapshots.write(outbox, state) : List.of();
    }

    @Override
    public void restoreSnapshot(List<byte[]> chunks) {
        gapTimer.onSnapshotRestored(context.nanoTime());
        inService = !chunks.isEmpty();
        snapshotUnverified = inService;
        if (inService) {
            Snapshots.read(chunks, outbox, state);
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

    /** Proposes the first entry if all replicas exist. Returns false while this leader has yet to propose it. */
    public boolean tryEnterService() {
        if (leaderTerm == 0) {
            return true;
        }
        var first = new Entry(
                Entry.FORMAT_VERSION,
                rules.getNodeRulesId(),
                context.getNodeId(),
                0,
                0,
                List.of(),
                List.of(),
                List.of(),
                List.of());
        return inService
                || (replica.getHealthyNodeIds().size() >= ReplicaPlacement.REPLICA_COUNT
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

    private void adoptSettings(Entry entry) {
        for (Command command : entry.commands()) {
            if (command instanceof Command.AdoptSettings adopt
                    && adopt.settings().isNewerThan(state.getSettings())) {
                state.setSettings(adopt.settings());
            }
        }
    }

    private boolean tryApplyMessage(int sourceShardId, ChannelMessage message) {
        boolean admitted = state.admitMessage(sourceShardId, message);
        if (admitted) {
            state.applyMessage(sourceShardId, message);
        }
        return admitted;
    }

    private void verifyOutcome(RulesCall call, RulesOutcome outcome) {
        if (verifiedLeaderNodeId != 0) {
            context.getRulesVerifier().startVerification(replica.getShardId(), verifiedLeaderNodeId, call, outcome);
        }
    }

    private void startLeadership() {
        leadership = new Leadership(
                context, replica, leaderTerm, rules.getNodeRulesId(), outbox, state, leaderFactory.get(), lastApplyNs);
        reportOutage(leadership, context.nanoTime());
        listener.onLeadershipStarted(leadership);
    }

    private void reportOutage(Leadership current, long nowNs) {
        long outageNs = gapTimer.takeOutageNs(nowNs, state.hasAvatars());
        if (outageNs > 0) {
            current.getLeader().onOutageEnded(outageNs);
        }
    }

    private void compareHash(Entry entry) {
        if (entry.stateHash() == StateHash.hashShard(entry.formatVersion(), outbox, state)) {
            rulesCalledSinceMatch = false;
            snapshotUnverified = false;
        } else {
            reportDivergence(entry);
        }
    }

    private void reportDivergence(Entry entry) {
        boolean rulesMayBeCause =
                rulesCalledSinceMatch || (snapshotUnverified && entry.rulesId() != VersionedRules.NO_RULES_ID);
        // Unreleased builds wrote this version with other meanings, and nothing else explains the difference.
        if (entry.formatVersion() == AMBIGUOUS_FORMAT_VERSION && !rulesMayBeCause) {
            throw new IllegalStateException(
                    ("shardId=%d has an entry of formatVersion=%d that replays to another state than its leader had: an unreleased build"
                                    + " wrote this data directory, and this release cannot interpret it")
                            .formatted(replica.getShardId(), entry.formatVersion()));
        }
        context.getMetrics().increment(WorldStatus.STATE_DIVERGENCES);
        if (!diverged) {
            diverged = true;
            LOG.error(
                    "shardId={} differs from its leader on nodeId={}: the game rules are not deterministic,"
                            + " or the nodes run different rules",
                    replica.getShardId(),
                    entry.ownerNodeId());
        }
    }
}
