package dev.throng.world.region;

import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.AdmissionStatus;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.ShardIds;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.Replica;
import dev.throng.world.admin.AreaListing;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityCursor;
import dev.throng.world.entity.EntityTable;
import dev.throng.world.entity.Movements;
import dev.throng.world.partition.LeafLoad;
import dev.throng.world.shard.Capacity;
import dev.throng.world.shard.ChannelMessage;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.ShardLeader;
import dev.throng.world.shard.ShardRules;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** The leader of a region: it fills each tick's entry, and grants reservations. */
public final class RegionLeader implements ShardLeader {
    /** A region's time advances only with its entries, so one that has emptied writes a few until its hints expire. */
    private static final long IDLE_ENTRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    /** An avatar's own burst allowance covers a shorter outage. */
    private static final long MIN_CREDITED_OUTAGE_NS = TimeUnit.SECONDS.toNanos(2);

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final RegionState state;
    private final ReservationLedger ledger;
    private final InputForwarder forwarder;
    private final MovePlanner moves;

    private final Attachments attachments;
    private final LeafMeters meters;
    private final SlowCommits slowCommits;
    private final InputBacklog inputs;
    private final RulesEvaluations evaluations;
    private final ObjectEvaluations objectEvaluations;
    private final List<Command> queuedCommands = new ArrayList<>();
    private final Map<Long, Consumer<Boolean>> callbacksByTransferId = new HashMap<>();
    private final long startNs;
    private long releasedNs;
    private long uncreditedOutageNs;
    private boolean leavesChanged;

    public RegionLeader(NodeContext context, NodeLoad nodeLoad, RegionState state, long precedingOutageNs) {
        this.context = context;
        this.nodeLoad = nodeLoad;
        this.state = state;
        this.startNs = context.nanoTime();
        this.releasedNs = startNs;

        this.forwarder = new InputForwarder(context::sendToShard);
        this.moves = new MovePlanner(context, state, forwarder, new OverflowPolicy(context, nodeLoad));
        this.attachments = new Attachments(context, state);
        this.inputs = new InputBacklog(state.getEntities(), attachments::sendFenced);

        this.slowCommits = new SlowCommits(context::nanoTime);
        this.meters = new LeafMeters(context, state, moves);
        this.ledger = new ReservationLedger(context, nodeLoad, state, meters);
        // The former leader may have released the leaves in which these stand.
        listAvatars()
                .forEach(entity ->
                        entity.setDisplaced(!getBounds().isWithin(entity.x(), entity.y(), MovePlanner.BORDER_MARGIN)));
        Supplier<ShardRules> currentRules = () -> context.getRules().selectRules(state.getSettings());
        this.evaluations = new RulesEvaluations(currentRules);
        listAvatars().forEach(avatar -> evaluations.updateAvatar((Avatar) avatar));
        this.objectEvaluations = new ObjectEvaluations(currentRules, state.getSharedObjects());
        onOutageEnded(precedingOutageNs);
        state.setLeader(new Observer());
        nodeLoad.add(this);
    }

    @Override
    public void onRequest(int gatewayNodeId, GatewayRequest request) {
        switch (request) {
            case GatewayRequest.Inputs batch -> {
                inputs.addBatch(gatewayNodeId, batch.records());
                forwarder.onBatch(batch);
            }
            case GatewayRequest.Attach attach -> attachments.onAttach(gatewayNodeId, attach, ledger.hasRecentCommit());
            case GatewayRequest.Locate locate ->
                locate.avatarIds().forEach(id -> attachments.sendLocation(gatewayNodeId, id));
            case GatewayRequest.Gather gather -> moves.onGather(gather);
            case GatewayRequest.WaitForTeleport _, GatewayRequest.SuspendLogin _, GatewayRequest.SubscribeGroups _ -> {}
            case GatewayRequest.Login _ ->
                throw new IllegalStateException("regionId=%d received a login".formatted(getRegionId()));
        }
    }

    @Override
    public void onMessage(int senderNodeId, WorldMessage.ForShard message) {
        switch (message) {
            case WorldMessage.ReservationRequest request -> {
                // The source repeats an unanswered request.
                if (ShardIds.isHome(request.sourceShardId()) || !slowCommits.isEpisodeRecent()) {
                    ledger.onRequest(request);
                }
            }
            case WorldMessage.ReservationRelease release -> ledger.onRelease(release.key());
            case WorldMessage.ForwardedInputs forwarded -> inputs.addBatch(0, forwarded.records());
            case WorldMessage.ReservationReply reply -> moves.onReservationReply(reply);
            default ->
                throw new IllegalStateException("regionId=%d received message=%s".formatted(getRegionId(), message));
        }
    }

    @Override
    public boolean hasPendingWork() {
        return !isEmptyRegion()
                || inputs.hasBatches()
                || !queuedCommands.isEmpty()
                || ledger.hasDeferredRequests()
                || attachments.hasPendingWork()
                || (state.getHints().hasExpiringHints() && ledger.getCommitAgeNs() >= IDLE_ENTRY_INTERVAL_NS);
    }

    @Override
    public boolean isEmptyRegion() {
        return state.getEntities().getAll().isEmpty();
    }

    @Override
    public void collect(List<Command> commands, List<Entry.InputBatch> entryInputs) {
        forwarder.startEntry();
        attachments.collect(commands);
        evaluations.collectCommands(commands);
        objectEvaluations.collectCommands(commands);
        moves.collect(getBounds(), commands);
        if (uncreditedOutageNs > 0) {
            commands.add(new Command.CreditOutage((int)
                    Math.min(TimeUnit.NANOSECONDS.toMillis(uncreditedOutageNs), Movements.MAX_CREDITED_OUTAGE_MS)));
            uncreditedOutageNs = 0;
        }
        commands.addAll(queuedCommands);
        queuedCommands.clear();
        inputs.collectInputs(entryInputs);
    }

    @Override
    public void collectInputs(List<Entry.InputBatch> entryInputs) {
        slowCommits.onCommitOverdue();
        inputs.collectInputs(entryInputs);
    }

    @Override
    public void onCommitted() {
        onInputsCommitted();
        attachments.onCommitted();
        slowCommits.onCommitted();
        forwarder.onCommitted(context.nanoTime());
    }

    @Override
    public void onInputsCommitted() {
        inputs.onCommitted();
        ledger.onCommitted();
        objectEvaluations.startCalls();
    }

    /** A new leader has two measurements of one outage, the time without a leader and that without entries, so the greater counts. */
    @Override
    public void onOutageEnded(long outageNs) {
        if (outageNs >= MIN_CREDITED_OUTAGE_NS && state.hasAvatars()) {
            uncreditedOutageNs = Math.max(uncreditedOutageNs, outageNs);
        }
    }

    @Override
    public void onTick() {
        ledger.removeExpired();
        attachments.removeExpiredDepartures();
    }

    @Override
    public Advertisement.Shard createAdvertisement(long term, long sequence) {
        EntityTable entities = state.getEntities();
        List<Advertisement.Performer> performers = new ArrayList<>();
        for (EntityCursor entity = entities.createCursor(); entity.moveToNextAvatar(); ) {
            if (entity.performer()) {
                performers.add(new Advertisement.Performer(entity.id(), entity.x(), entity.y()));
            }
        }
        List<LeafLoad> loads = meters.listLoads();
        return new Advertisement.Shard(
                getRegionId(),
                term,
                sequence,
                context.getNodeId(),
                loads.stream()
                        .map(load -> new Leaf(load.getBounds(), load.leaf().epoch()))
                        .toList(),
                Coverage.compute(getBounds(), entities),
                performers,
                countAvatars(),
                loads.stream().map(LeafLoad::history).toList(),
                state.getTerritory().listAddedTargetIds(),
                Advertisement.Replication.UNKNOWN);
    }

    @Override
    public void close() {
        state.setLeader(null);
        evaluations.cancelAll();
        objectEvaluations.cancelAll();
        nodeLoad.remove(this);
    }

    public int getRegionId() {
        return state.getRegionId();
    }

    /** Returns the time since this leader started or last released leaves. */
    public long getReleaseAgeMs() {
        return TimeUnit.NANOSECONDS.toMillis(context.nanoTime() - releasedNs);
    }

    public int countAvatars() {
        return state.getEntities().getAvatarCount();
    }

    public List<LeafLoad> listLeafLoads() {
        return meters.listLoads();
    }

    /** Returns whether the leaves have changed since the last call. */
    public boolean takeLeavesChanged() {
        boolean changed = leavesChanged;
        leavesChanged = false;
        return changed;
    }

    /** Proposes {@code transfer} in the next tick. If it commits in this term, {@code callback} learns whether it released the leaves. */
    public void proposeTransfer(Command.TransferLeaves transfer, Consumer<Boolean> callback) {
        queuedCommands.add(transfer);
        callbacksByTransferId.put(transfer.transferId(), callback);
    }

    public void proposeCoalescing(Rectangle subtree) {
        var command = new Command.CoalesceLeaves(subtree);
        if (!queuedCommands.contains(command)) {
            queuedCommands.add(command);
        }
    }

    @Override
    public WorldStatus.ShardStatus getStatus(Replica replica) {
        EntityTable entities = state.getEntities();
        List<Entity> avatars = listAvatars();
        return new WorldStatus.ShardStatus(
                getRegionId(),
                false,
                meters.listStatuses(),
                meters.listLoads().stream().map(LeafLoad::getBounds).toList(),
                Coverage.computeBoxes(avatars),
                entities.getAvatarCount(),
                entities.getAll().size() - entities.getAvatarCount(),
                replica.getMemberNodeIds(),
                replica.getHealthyNodeIds(),
                null,
                CrowdFinder.findDensestCrowd(avatars));
    }

    public int countHints() {
        return state.getHints().size();
    }

    long getStartNs() {
        return startNs;
    }

    int countWaiting() {
        return ledger.countWaiting();
    }

    int countWaitingStragglers() {
        return ledger.countWaitingStragglers();
    }

    boolean hasLargeReservation() {
        return ledger.hasLargeReservation();
    }

    int countAdmitted() {
        return state.getEntities().getAvatarCount() + ledger.getReservedCount();
    }

    void measureLeaves(Flow flow) {
        meters.measureLeaves(ledger.listDemand(), flow);
    }

    public AreaListing listArea(AreaListing.Query query) {
        return AreaListing.listRegion(state.getEntities(), query);
    }

    public List<Entity> listAvatars() {
        return state.getEntities().listAvatars();
    }

    private RectangleSet getBounds() {
        return state.getTerritory().getBounds();
    }

    private final class Observer implements RegionObserver {
        @Override
        public void onInstalled(Entity entity, long reservationKey) {
            ledger.onInstalled(reservationKey);
            if (entity instanceof Avatar avatar) {
                moves.markDisplacedArrival(avatar, getBounds());
                evaluations.updateAvatar(avatar);
            }
        }

        @Override
        public void onTeleportRefused(Position destination, int travellerCount) {
            boolean full = context.getClusterLoad().isFull(travellerCount, Capacity.ENTRY);
            context.getMetrics()
                    .recordRefusal(
                            WorldStatus.Refusal.Kind.TELEPORT,
                            full ? AdmissionStatus.Reason.NODES_FULL : AdmissionStatus.Reason.HOTSPOT_FULL,
                            destination,
                            travellerCount);
        }

        @Override
        public void onRulesCallsChanged(Avatar avatar) {
            evaluations.updateAvatar(avatar);
        }

        @Override
        public void onDeparted(Entity entity) {
            evaluations.removeAvatar(entity.id());
        }

        @Override
        public void onReleased(Entity entity) {
            if (entity instanceof Avatar avatar) {
                attachments.onReleased(avatar);
                count(WorldStatus.HANDOFFS);
                // A handoff within the node changes no owning server.
                if (entity.isDisplaced()
                        && nodeLoad.findLeader(Objects.requireNonNull(entity.departure())
                                        .shardId())
                                == null) {
                    count(WorldStatus.REPARTITION_MOVES);
                }
            }
        }

        @Override
        public void onTransferApplied(Command.TransferLeaves transfer, boolean released, RectangleSet formerBounds) {
            if (released) {
                releasedNs = context.nanoTime();
                leavesChanged = true;
                meters.onLeavesReplaced();
                moves.markDisplaced(formerBounds, getBounds());
            }
            Objects.requireNonNull(callbacksByTransferId.remove(transfer.transferId()))
                    .accept(released);
        }

        @Override
        public void onLeavesInstalled(ChannelMessage.InstallLeaves message) {
            leavesChanged = true;
            meters.onLeavesInstalled(message.leaves());
            nodeLoad.onTransferInstalled(message.transferId());
        }

        @Override
        public void onLeavesCoalesced() {
            leavesChanged = true;
            meters.onLeavesReplaced();
        }

        @Override
        public void count(String name) {
            context.getMetrics().increment(name);
        }
    }
}
