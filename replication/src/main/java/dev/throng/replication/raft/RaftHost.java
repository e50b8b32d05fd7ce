package dev.throng.replication.raft;

import dev.throng.protocol.node.Component;
import dev.throng.protocol.node.Directory;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.NodeEnvironment;
import dev.throng.protocol.node.Service;
import dev.throng.replication.ReplicationLimits;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.ShardHost;
import dev.throng.replication.log.Membership;
import dev.throng.replication.log.Recovery;
import dev.throng.replication.log.ReplicaStore;
import dev.throng.replication.log.Snapshot;
import dev.throng.replication.storage.Storage;
import java.time.Duration;
import java.util.Collection;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.function.IntFunction;
import org.jspecify.annotations.Nullable;

/** Routes messages to a node's replicas, creates and deletes them, and drives their shared log and heartbeat. */
public final class RaftHost implements ShardHost {
    /** The entry bytes after which a background step returns to the sockets. */
    private static final int BACKGROUND_STEP_BYTES = 8 << 10;

    private final HostContext context;
    private final Inbox inbox;
    private final long bootNonce;
    private final StateMachineFactory stateMachineFactory;
    private final SnapshotReceiver snapshotReceiver;
    private final Set<Integer> hostedShardIds = new HashSet<>();
    private final Map<Integer, ShardDefinition> pendingDefinitions = new LinkedHashMap<>();
    private final Map<Integer, List<byte[]>> firstSnapshots = new HashMap<>();
    private final SequencedSet<RaftReplica> backgroundQueue = new LinkedHashSet<>();
    private boolean backgroundWorkAllowed = true;
    private boolean recovered;
    private long nextHeartbeatNs;
    /** While it is set, the host sends and receives nothing. */
    private @Nullable Runnable onInitialShardsStored;

    public RaftHost(
            NodeEnvironment environment,
            NodeDescriptor node,
            Directory directory,
            StateMachineFactory stateMachineFactory,
            Storage storage,
            ReplicationLimits limits,
            Duration failureTimeout) {
        if (node.bootNonce() == Message.NO_NONCE) {
            throw new IllegalArgumentException("bootNonce must not be " + Message.NO_NONCE);
        }
        this.context = new HostContext(environment, node, directory, storage, limits, failureTimeout);
        this.inbox = new Inbox(context);
        this.bootNonce = node.bootNonce();
        this.stateMachineFactory = stateMachineFactory;
        this.snapshotReceiver = new SnapshotReceiver(context);
    }

    @Override
    public void createShard(ShardDefinition definition) {
        List<Integer> nodeIds = definition.members().stream()
                .map(ShardDefinition.Member::nodeId)
                .toList();
        if (nodeIds.size() != Membership.VOTER_COUNT || new HashSet<>(nodeIds).size() != nodeIds.size()) {
            throw new IllegalArgumentException("shardId=%d needs %d distinct members, but has nodeIds=%s"
                    .formatted(definition.shardId(), Membership.VOTER_COUNT, nodeIds));
        }
        if (definition.members().contains(new ShardDefinition.Member(context.nodeId, bootNonce))) {
            pendingDefinitions.putIfAbsent(definition.shardId(), definition);
        }
    }

    @Override
    public void createInitialShards(
            List<ShardDefinition> definitions, IntFunction<List<byte[]>> snapshots, Runnable onStored) {
        if (recovered) {
            throw new IllegalStateException("createInitialShards must precede the first poll and message");
        }
        definitions.forEach(definition -> pendingDefinitions.put(definition.shardId(), definition));
        definitions.forEach(
                definition -> firstSnapshots.put(definition.shardId(), snapshots.apply(definition.shardId())));
        onInitialShardsStored = onStored;
    }

    @Override
    public void onMessage(int senderNodeId, Service service, byte[] batch) {
        inbox.addBatch(senderNodeId, batch);
        context.lock.runLocked(this::handleEvents);
    }

    @Override
    public long poll() {
        context.pollDueClockNs = context.lock.callLocked(this::runDueWork);
        context.flushTransport();
        return context.pollDueClockNs;
    }

    @Override
    public Component createIoComponent(Runnable wakeWorld, Runnable wakeIo) {
        context.lock.setIoThreadWakeUp(wakeIo);
        return new RaftIo(context, inbox, wakeWorld);
    }

    private void handleEvents() {
        if (!recovered) {
            recoverReplicas();
        }
        context.advanceTime();
        context.lock.runDeferredActions();
        dispatchMessages();
    }

    private long runDueWork() {
        handleEvents();
        context.storage.poll();
        createPendingShards();
        if (onInitialShardsStored != null) {
            if (context.replicas.values().stream().anyMatch(RaftReplica::isInstalling)) {
                context.wal.flushRecords();
                return Math.min(
                        context.toClockTime(context.getNowNs() + Timing.HEARTBEAT_INTERVAL_NS),
                        context.getStorageDueNs());
            }
            onInitialShardsStored.run();
            onInitialShardsStored = null;
        }
        context.recordWorldProgress();
        boolean heartbeat = context.getNowNs() >= nextHeartbeatNs;
        if (heartbeat) {
            context.heartbeatClockNs = context.getClockNs();
            nextHeartbeatNs = context.getNowNs() + Timing.HEARTBEAT_INTERVAL_NS;
            snapshotReceiver.expireTransfers();
        }
        if (heartbeat || context.getNowNs() >= context.replicaPollNs) {
            pollReplicas(heartbeat);
        }
        context.wal.flushRecords();
        context.outbox.flushBatches(heartbeat);
        if (backgroundWorkAllowed) {
            runBackgroundStep();
        }
        boolean workPending = !pendingDefinitions.isEmpty() || (backgroundWorkAllowed && !backgroundQueue.isEmpty());
        long deadlineNs = workPending ? context.getNowNs() : Math.min(nextHeartbeatNs, context.replicaPollNs);
        return Math.min(context.toClockTime(deadlineNs), context.getStorageDueNs());
    }

    @Override
    public boolean isLate() {
        return context.timeouts.isLate();
    }

    @Override
    public void scheduleHeartbeat(long delayNs) {
        nextHeartbeatNs = context.lock.callLocked(context::getNowNs) + delayNs;
    }

    @Override
    public void setDiskCopied(boolean copied) {
        context.diskCopied = copied;
    }

    @Override
    public void setBackgroundWorkAllowed(boolean allowed) {
        backgroundWorkAllowed = allowed;
    }

    @Override
    public List<Integer> listStoredShardIds() {
        return context.lock.callLocked(() -> context.replicas.values().stream()
                .filter(replica -> replica.store.getCommitIndex() > 0)
                .map(RaftReplica::getShardId)
                .toList());
    }

    @Override
    public Map<String, Long> getCounters() {
        return context.lock.callLocked(this::readCounters);
    }

    private Map<String, Long> readCounters() {
        Map<String, Long> counters = new LinkedHashMap<>();
        for (Counter counter : Counter.values()) {
            counters.put(counter.metricName, context.getCount(counter));
        }
        Collection<RaftReplica> replicas = context.replicas.values();
        counters.put("raftReplicas", (long) replicas.size());
        counters.put(
                "raftLeaders", replicas.stream().filter(RaftReplica::isLeader).count());
        counters.put(
                "raftUncountedReplicas",
                replicas.stream().filter(replica -> !replica.isCounted()).count());
        counters.put(
                "raftLogBytes",
                replicas.stream()
                        .map(RaftReplica::getLog)
                        .mapToLong(log -> log.countBytes(0, log.getLastIndex()))
                        .sum());
        counters.put("raftSentBatches", context.outbox.getSentBatchCount());
        counters.put("raftSentBytes", context.outbox.getSentBytes());
        counters.put("walSyncs", context.wal.getSyncCount());
        counters.put("walWrittenBytes", context.wal.getWrittenBytes());
        counters.put("walSegments", (long) context.wal.getSegmentCount());
        return counters;
    }

    /** Polls the replicas that have had an event or reached a deadline, and all of them on a heartbeat. */
    private void pollReplicas(boolean heartbeat) {
        // A state machine may propose to any shard while it applies, so all of them apply before any sends.
        for (RaftReplica replica : context.replicas.values()) {
            if (heartbeat || replica.isPollDue()) {
                replica.applyCommittedEntries();
            }
        }
        context.replicaPollNs = Long.MAX_VALUE;
        for (RaftReplica replica : context.replicas.values()) {
            if (heartbeat || replica.isPollDue()) {
                replica.poll(heartbeat);
            }
            if (heartbeat && replica.hasBackgroundWork()) {
                backgroundQueue.add(replica);
            }
            context.replicaPollNs = Math.min(context.replicaPollNs, replica.getPollTimeNs());
        }
    }

    private void runBackgroundStep() {
        long remainingBytes = BACKGROUND_STEP_BYTES;
        while (remainingBytes > 0 && !backgroundQueue.isEmpty()) {
            RaftReplica replica = backgroundQueue.getFirst();
            if (replica.hasPostponedEntries()) {
                remainingBytes -= replica.applier.applyNextEntry(0);
            } else if (backgroundQueue.removeFirst().tryStartCheckpoint()) {
                return;
            }
        }
    }

    private void recoverReplicas() {
        recovered = true;
        Recovery recovery = Recovery.recoverReplicas(context.wal);
        for (int shardId : recovery.getDamagedShardIds()) {
            hostedShardIds.add(shardId);
            context.countEvent(Counter.CORRUPT_REPLICAS);
        }
        for (Recovery.RecoveredReplica replica : recovery.getReplicas()) {
            addReplica(replica.store(), replica.snapshot());
        }
    }

    private void createPendingShards() {
        while (!pendingDefinitions.isEmpty()) {
            createReplica(Objects.requireNonNull(pendingDefinitions.remove(
                    pendingDefinitions.keySet().iterator().next())));
        }
    }

    private void createReplica(ShardDefinition definition) {
        List<byte[]> chunks = Objects.requireNonNullElse(firstSnapshots.remove(definition.shardId()), List.of());
        if (hostedShardIds.contains(definition.shardId())) {
            return;
        }
        List<Membership.Member> members = definition.members().stream()
                .map(member -> new Membership.Member(member.nodeId(), member.bootNonce(), true))
                .toList();
        // A snapshot counts as one committed entry, so a member that lacks it gets it from the leader and never starts
        // empty.
        int index = chunks.isEmpty() ? 0 : 1;
        var initial = new Snapshot(index, index, new Membership(0, 0, members, 0, false), chunks);
        addReplica(new ReplicaStore(definition.shardId(), context.wal, initial, 1), initial)
                .startNewShard(initial);
    }

    /** A second replica of a shard in one run has forgotten the votes of the first, so it needs another nonce. */
    private RaftReplica addReplica(ReplicaStore store, Snapshot snapshot) {
        long nonce = hostedShardIds.add(store.getShardId()) ? bootNonce : context.drawNonce();
        var replica = new RaftReplica(context, store, nonce, snapshot, stateMachineFactory);
        context.replicas.put(store.getShardId(), replica);
        replica.requestPoll();
        return replica;
    }

    private void dispatchMessages() {
        for (Inbox.Received next = inbox.takeMessage(); next != null; next = inbox.takeMessage()) {
            if (onInitialShardsStored == null) {
                dispatchMessage(next.senderNodeId(), next.senderDomain(), next.message());
            }
        }
    }

    private void dispatchMessage(int senderNodeId, String senderDomain, Message message) {
        RaftReplica replica = context.replicas.get(message.shardId());
        if (replica != null) {
            replica.requestPoll();
        }
        if (message instanceof Message.Create create) {
            createShard(create.definition());
            createPendingShards();
        } else if (message instanceof Message.SnapshotPart part) {
            onSnapshotPart(senderNodeId, part, replica);
        } else if (replica == null) {
            reportMissingReplica(senderNodeId, message);
        } else if (message instanceof Message.Removed removed) {
            if (replica.isSupersededBy(removed)) {
                context.replicas.remove(removed.shardId());
                backgroundQueue.remove(replica);
                replica.deleteReplica();
            }
        } else {
            replica.onMessage(senderNodeId, senderDomain, message);
        }
    }

    private void onSnapshotPart(int senderNodeId, Message.SnapshotPart part, @Nullable RaftReplica replica) {
        if (replica != null && !replica.acceptLeader(senderNodeId, part.term())) {
            return;
        }
        Snapshot snapshot = snapshotReceiver.receivePart(senderNodeId, part);
        if (snapshot == null) {
            return;
        }
        if (replica == null) {
            addReplica(new ReplicaStore(part.shardId(), context.wal, snapshot, part.term()), snapshot)
                    .joinShard(senderNodeId, snapshot);
        } else {
            replica.installSnapshot(snapshot);
        }
    }

    private void reportMissingReplica(int senderNodeId, Message message) {
        if (message instanceof Message.Append append) {
            context.outbox.sendMessage(
                    senderNodeId,
                    new Message.Rejected(append.shardId(), append.term(), Message.NO_NONCE, append.stream(), 0));
        } else if (message instanceof Message.VoteRequest request) {
            context.outbox.sendMessage(
                    senderNodeId,
                    new Message.VoteResponse(
                            request.shardId(), request.round(), 0, Message.NO_NONCE, Standing.EMPTY, true, false));
        }
    }
}
