package dev.throng.world.shard;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.replication.Replica;
import dev.throng.replication.channel.ChannelPump;
import dev.throng.replication.channel.Channels;
import dev.throng.world.feed.FeedLog;
import dev.throng.world.feed.FeedSlice;
import dev.throng.world.settings.SettingsLeader;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * One term as leader of a shard. A region proposes on the node's ticks, a home shard when it has work and {@link HomePacer} allows, and an idle
 * shard never. Commands are planned from the committed state, so one planned entry is in flight at a time. While its commit
 * takes longer than a tick, a region proposes entries without commands, so that inputs wait for only their own commit.
 * A node that lacks CPU time does not: its entries and frames become fewer and larger, until it keeps up with them.
 */
public final class Leadership {
    /** A shard is reported as unavailable after this long without a leader or a commit. A failover is shorter. */
    public static final long UNAVAILABLE_TIMEOUT_NS = TimeUnit.SECONDS.toNanos(2);

    private static final int HASH_INTERVAL_ENTRIES = 20;

    /** A state hash needs a moment without an entry in flight, which a region with slow commits makes only this often. */
    private static final int MAX_HASH_INTERVAL_ENTRIES = 400;

    private static final int MAX_REGION_ENTRIES_IN_FLIGHT = 3;

    /** An outage counts as at most this long, so that it neither expires every trade nor logs everybody out. */
    private static final int MAX_ELAPSED_MS = 2_000;

    /** An entry in flight. {@code delayNs} is the time from its tick until it had been proposed. */
    private record Proposal(
            boolean planned, List<Channels.Batch> batches, int inputCount, long proposedNs, long delayNs) {}

    private final NodeContext context;
    private final Replica replica;
    private final long term;

    private final Outbox outbox;
    private final ShardState state;
    private final ShardLeader leader;
    private final ChannelPump pump;
    private final SettingsLeader settingsLeader;
    private final boolean home;
    private final long startNs;
    private final HomePacer homePacer;
    private final TickTimer timer;
    private final HandoffTimer handoffTimer;
    private final ArrayDeque<Proposal> proposals = new ArrayDeque<>();
    private final Map<Integer, Command.Redirect> redirectsByHomeId = new TreeMap<>();

    /** An entry that the replica declined during a leadership transfer, to propose again if the transfer fails. */
    private byte @Nullable [] declinedEntry;

    private boolean plannedEntryInFlight;
    private boolean tickDue = true;
    private long dueNs;
    private long stateTimeNs;
    private int unhashedEntryCount = HASH_INTERVAL_ENTRIES;

    /** The hash of the current state for the next entry, or 0. */
    private long stateHash;

    /** The greatest Lamport clock that has come with a batch. */
    private long receivedFeedOrder;

    private long advertisementCount;

    private final ReplicaHealth health;

    Leadership(
            NodeContext context,
            Replica replica,
            long term,
            Outbox outbox,
            ShardState state,
            ShardLeader leader,
            long lastApplyNs) {
        this.context = context;
        this.replica = replica;
        this.term = term;

        this.outbox = outbox;
        this.state = state;
        this.leader = leader;
        this.pump = new ChannelPump(
                replica.getShardId(), outbox.getChannels(), new DirectoryLink(context, state, outbox.getFeed()));
        this.settingsLeader = new SettingsLeader(context, state);
        this.home = ShardIds.isHome(replica.getShardId());
        this.startNs = context.nanoTime();
        this.dueNs = startNs;
        this.health = new ReplicaHealth(replica, startNs);
        this.timer = new TickTimer(context.getStages(), startNs);
        this.handoffTimer = new HandoffTimer(outbox.getChannels(), replica.getPrecedingOutageNs(), startNs);
        this.stateTimeNs = lastApplyNs;
        this.homePacer = new HomePacer(lastApplyNs);
    }

    public int getShardId() {
        return replica.getShardId();
    }

    public Replica getReplica() {
        return replica;
    }

    public ShardLeader getLeader() {
        return leader;
    }

    public VersionedSettings getSettings() {
        return state.getSettings();
    }

    public long getStartNs() {
        return startNs;
    }

    public int countOutboxMessages() {
        return outbox.countMessages();
    }

    public Advertisement.Shard createAdvertisement() {
        long nowNs = context.nanoTime();
        boolean proposalOverdue =
                !proposals.isEmpty() && nowNs - proposals.element().proposedNs >= UNAVAILABLE_TIMEOUT_NS;
        Advertisement.Shard shard = leader.createAdvertisement(term, ++advertisementCount);
        return (home ? shard : addUnadvertisedPeers(shard))
                .withReplication(advertisementCount, health.describeReplication(nowNs, proposalOverdue));
    }

    public void onMessage(int senderNodeId, WorldMessage.ForShard message) {
        switch (message) {
            // The source repeats a message that has overtaken the gossip of its settings.
            case WorldMessage.Ordered ordered
            when !settingsLeader.canAdoptVersion(ordered.settingsVersion()) ->
                context.getMetrics().increment("messagesAheadOfSettings");
            case WorldMessage.ChannelBatch batch -> {
                receivedFeedOrder = Math.max(receivedFeedOrder, batch.feedOrder());
                pump.onBatch(batch.batch());
            }
            case WorldMessage.SettingsRequest request -> settingsLeader.onRequest(senderNodeId, request);
            case WorldMessage.ChannelAcknowledgement acknowledgement ->
                pump.onAcknowledgement(acknowledgement.acknowledgement(), context.nanoTime());
            case WorldMessage.ChannelRedirect(int _, long _, Command.Redirect redirect) ->
                redirectsByHomeId.put(redirect.received().targetShardId(), redirect);
            default -> leader.onMessage(senderNodeId, message);
        }
    }

    /** Any applied event is committed, so a deposed leader's answer is right too. */
    public void answerFeedRequest(int senderNodeId, WorldMessage.FeedRequest request) {
        FeedSlice slice = outbox.getFeed().readSlice(getShardId(), request.afterSequence(), request.maxBytes());
        context.sendToNode(senderNodeId, new WorldMessage.FeedReply(request.requestId(), slice));
    }

    public void onRequest(int gatewayNodeId, GatewayRequest request) {
        if (!home && request instanceof GatewayRequest.Inputs batch) {
            timer.onInputs(batch, context.nanoTime());
        }
        leader.onRequest(gatewayNodeId, request);
    }

    public void onTick(long tickNs) {
        if (!tickDue) {
            // A stalled thread skips ticks, and its delay counts from the first of them.
            timer.onTickDue(Math.min(tickNs, dueNs + Limits.TICK_NS));
        }
        tickDue = true;
        dueNs = tickNs;
        health.onTick(context.nanoTime());
        leader.onTick();
        flushChannels();
        if (declinedEntry != null && replica.propose(declinedEntry)) {
            declinedEntry = null;
        }
    }

    public void flushChannels() {
        pump.flush(context.nanoTime());
    }

    public boolean isTickInFlight() {
        return !proposals.isEmpty() && !home;
    }

    /** Hashes the state if the next entry should carry a hash. Only that entry can change the state. */
    public void prepareStateHash() {
        if (proposals.isEmpty() && unhashedEntryCount >= HASH_INTERVAL_ENTRIES) {
            unhashedEntryCount = 0;
            stateHash = StateHash.hashShard(outbox, state);
        }
    }

    /** Proposes an entry if one is due, and returns whether it did. On a late node, none joins one in flight. */
    public boolean proposeIfDue(long nowNs, boolean nodeLate) {
        if (!canPropose(nodeLate) || !(home ? getHomeDelayNs(nowNs) <= 0 : tickDue)) {
            return false;
        }
        tickDue = false;
        boolean hasWork = hasPendingWork();
        if (hasWork) {
            homePacer.onProposal(nowNs);
            propose(nowNs);
        }
        return hasWork;
    }

    /** Returns the time until an entry is due, apart from ticks. */
    public long getProposalDelayNs(long nowNs) {
        return home && proposals.isEmpty() && hasPendingWork() ? getHomeDelayNs(nowNs) : Limits.TICK_NS;
    }

    /** A region can hold avatars without ever having had a leaf, as after an upgrade. Some other region then has a channel with it. */
    private Advertisement.Shard addUnadvertisedPeers(Advertisement.Shard region) {
        Stream<Integer> unadvertisedIds = outbox.getChannels().getPeerShardIds().stream()
                .filter(peerId -> context.getDirectory().findShard(peerId) == null
                        && !ShardIds.isHome(peerId)
                        && !ShardIds.isInitialRegion(peerId));
        return region.withAddedTargetIds(Stream.concat(region.addedTargetIds().stream(), unadvertisedIds)
                .distinct()
                .toList());
    }

    private long getHomeDelayNs(long nowNs) {
        return leader.hasFullEntry() ? 0 : homePacer.getDelayNs(nowNs, dueNs);
    }

    private boolean canPropose(boolean nodeLate) {
        return proposals.isEmpty()
                || (!home
                        && !nodeLate
                        && proposals.size() < MAX_REGION_ENTRIES_IN_FLIGHT
                        && declinedEntry == null
                        && unhashedEntryCount < MAX_HASH_INTERVAL_ENTRIES);
    }

    private boolean hasPendingWork() {
        return leader.hasPendingWork()
                || pump.hasPendingWork()
                || !redirectsByHomeId.isEmpty()
                || settingsLeader.hasPendingWork();
    }

    void onCommitted(long applyStartNs, long startCpuTimeNs) {
        Proposal proposal = proposals.remove();
        timer.onCommitted(proposal.inputCount, proposal.proposedNs, applyStartNs, context.nanoTime());
        pump.onCommitted(proposal.batches, context.nanoTime());
        settingsLeader.onCommitted();
        if (proposal.planned) {
            plannedEntryInFlight = false;
            leader.onCommitted();
        } else {
            leader.onInputsCommitted();
        }
        if (!home) {
            context.getCapacityMeter().addCost(context.getThreadCpuTimeNs() - startCpuTimeNs);
            context.getMetrics().recordTick(proposal.delayNs + context.nanoTime() - applyStartNs);
        }
    }

    private void propose(long nowNs) {
        long startCpuTimeNs = context.getThreadCpuTimeNs();
        // A shard that has an entry in flight in every background window gets no other opportunity.
        if (unhashedEntryCount >= 2 * HASH_INTERVAL_ENTRIES) {
            prepareStateHash();
        }
        long elapsedMs = Math.max(0, TimeUnit.NANOSECONDS.toMillis(nowNs - stateTimeNs));
        stateTimeNs += TimeUnit.MILLISECONDS.toNanos(elapsedMs);
        List<Command> commands = new ArrayList<>();
        List<Entry.InputBatch> inputs = new ArrayList<>();
        settingsLeader.collectCommands(commands);
        boolean planned = !plannedEntryInFlight;
        if (planned) {
            commands.addAll(redirectsByHomeId.values());
            redirectsByHomeId.clear();
            leader.collect(commands, inputs);
            if (!home) {
                handoffTimer.collectCommands(nowNs, commands);
            }
        } else {
            leader.collectInputs(inputs);
        }
        List<Channels.Batch> batches = pump.takeBatches();
        if (!batches.isEmpty() && receivedFeedOrder > outbox.getFeed().getOrder()) {
            commands.add(new Command.AdvanceFeedOrder(receivedFeedOrder));
        }
        // The batches can install avatars, whose timers must not count the time for which the region was empty.
        int maxElapsedMs = leader.isEmptyRegion() && !batches.isEmpty() ? Limits.TICK_MS : MAX_ELAPSED_MS;
        byte[] entry = new Entry(
                        context.getRules()
                                .selectRules(state.getSettings())
                                .getVersion()
                                .rulesId(),
                        context.getNodeId(),
                        (int) Math.min(elapsedMs, maxElapsedMs),
                        stateHash,
                        pump.takeAcknowledgements(),
                        batches,
                        commands,
                        inputs)
                .encode();
        stateHash = 0;
        unhashedEntryCount++;
        plannedEntryInFlight = true;
        int inputCount = timer.onProposal(dueNs, nowNs);
        declinedEntry = replica.propose(entry) ? null : entry;
        proposals.add(new Proposal(planned, batches, inputCount, nowNs, context.nanoTime() - dueNs));
        if (!home) {
            context.getCapacityMeter().addCost(context.getThreadCpuTimeNs() - startCpuTimeNs);
        }
    }

    private record DirectoryLink(NodeContext context, ShardState state, FeedLog feed) implements ChannelPump.Link {
        @Override
        public long findLeaderTerm(int shardId) {
            return context.getDirectory().findShard(shardId) instanceof Advertisement.Shard shard ? shard.term() : 0;
        }

        @Override
        public void sendBatch(int targetShardId, Channels.Batch batch) {
            context.sendToShard(new WorldMessage.ChannelBatch(
                    targetShardId, state.getSettings().version(), feed.getOrder(), batch));
        }

        @Override
        public void sendAcknowledgement(int sourceShardId, Channels.Acknowledgement acknowledgement) {
            context.sendToShard(new WorldMessage.ChannelAcknowledgement(
                    sourceShardId, state.getSettings().version(), acknowledgement));
        }
    }
}
