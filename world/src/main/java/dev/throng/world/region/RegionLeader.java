package dev.throng.world.region;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.Leaf;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.replication.Replica;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityTable;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.Entry;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Seat;
import dev.throng.world.shard.ShardLeader;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.Collectors;

/** The leader of a region: it fills each tick's entry, and grants credit. */
public final class RegionLeader implements ShardLeader {
    private static final int MAX_INPUT_BYTES_PER_TICK = 1 << 20;

    /** A region's time advances only with its entries, so one that has emptied writes a few until its hints expire. */
    private static final long IDLE_ENTRY_INTERVAL_NS = TimeUnit.MILLISECONDS.toNanos(1_500);

    private final NodeContext context;
    private final NodeLoad nodeLoad;
    private final RegionState state;
    private final SeatLedger ledger;
    private final SeatIntake intake;
    private final MovePlanner moves;
    private final Residents residents = new Residents();
    private final Attachments attachments;
    private final SessionRenewal sessionRenewal;
    private final RegionDemand demand;
    private final List<Entry.InputBatch> inputs = new ArrayList<>();
    private final ByteWriter deferredInputs = new ByteWriter();
    private final List<Command> treeCommands = new ArrayList<>();
    private final int previousNodeId;
    private final int inheritedAvatarCount;
    private RectangleSet advertisedBounds = RectangleSet.EMPTY;
    private boolean leavingPool;
    private String treeChangeReason = "";
    private int inputBytes;
    private boolean treeCommandInFlight;

    public RegionLeader(NodeContext context, NodeLoad nodeLoad, RegionState state) {
        this.context = context;
        this.nodeLoad = nodeLoad;
        this.state = state;
        this.ledger = new SeatLedger(context, nodeLoad, state);
        this.intake = new SeatIntake(context, state);
        this.moves = new MovePlanner(context, state);
        this.attachments = new Attachments(context, state);
        this.sessionRenewal = new SessionRenewal(context.getDirectory(), context.nanoTime());

        Advertisement.Shard previous = context.getDirectory().findShard(state.getRegionId());
        this.previousNodeId = previous == null ? 0 : previous.leaderNodeId();
        this.inheritedAvatarCount =
                Math.max(state.getEntities().getAvatarCount(), previous == null ? 0 : previous.avatarCount());
        this.demand = new RegionDemand(context, nodeLoad.getAreaPool(), this, ledger, previous);
        state.setLeader(new Observer());
        nodeLoad.add(this);
    }

    @Override
    public void onRequest(int gatewayNodeId, GatewayRequest request) {
        switch (request) {
            case GatewayRequest.Inputs batch -> {
                if (inputBytes < MAX_INPUT_BYTES_PER_TICK) {
                    inputs.add(new Entry.InputBatch(gatewayNodeId, batch.records()));
                    inputBytes += batch.records().length;
                }
            }
            case GatewayRequest.Attach attach -> attachments.onAttach(gatewayNodeId, attach, intake.hasRecentCommit());
            case GatewayRequest.Locate locate ->
                locate.avatarIds().forEach(id -> attachments.sendLocation(gatewayNodeId, id));
            case GatewayRequest.Gather gather -> moves.onGather(gather);
            case GatewayRequest.Login _ ->
                throw new IllegalStateException("regionId=%d received a login".formatted(getRegionId()));
        }
    }

    @Override
    public void onMessage(int senderNodeId, WorldMessage.ForShard message) {
        switch (message) {
            case WorldMessage.SeatRequest request -> onSeatRequest(request);
            case WorldMessage.SeatReply reply -> moves.onSeatReply(reply);
            default ->
                throw new IllegalStateException("regionId=%d received message=%s".formatted(getRegionId(), message));
        }
    }

    @Override
    public boolean hasPendingWork() {
        return !isEmptyRegion()
                || !inputs.isEmpty()
                || !treeCommands.isEmpty()
                || intake.hasDeferredRequests()
                || attachments.hasPendingWork()
                || (state.getHints().hasExpiringHints() && intake.getCommitAgeNs() >= IDLE_ENTRY_INTERVAL_NS);
    }

    @Override
    public boolean isEmptyRegion() {
        return state.getEntities().getAll().isEmpty();
    }

    @Override
    public void collect(List<Command> commands, List<Entry.InputBatch> entryInputs) {
        attachments.collect(commands);
        sessionRenewal.collectCommands(context.nanoTime(), commands);
        // A merged region hands its ground objects on once its avatars have left, or it would never become spare.
        moves.collect(
                getArea().leaves().isEmpty() && countAvatars() == 0 ? RectangleSet.EMPTY : getServedBounds(), commands);
        treeCommandInFlight = !treeCommands.isEmpty();
        commands.addAll(treeCommands);
        treeCommands.clear();
        if (deferredInputs.size() > 0) {
            entryInputs.add(new Entry.InputBatch(0, deferredInputs.toByteArray()));
            deferredInputs.clear();
        }
        entryInputs.addAll(inputs);
        inputs.clear();
        inputBytes = 0;
    }

    @Override
    public void onCommitted() {
        treeCommandInFlight = false;
        intake.onCommitted();
        attachments.onCommitted();
    }

    @Override
    public void onTick() {
        ledger.removeExpired();
    }

    @Override
    public Advertisement.Shard createAdvertisement(long term, long sequence) {
        List<Entity> entities = state.getEntities().getAll();
        List<Advertisement.Performer> performers = new ArrayList<>();
        for (Entity entity : entities) {
            if (entity.performer()) {
                performers.add(new Advertisement.Performer(entity.id(), entity.x(), entity.y()));
            }
        }
        advertisedBounds = getCoveredBounds();
        return new Advertisement.Shard(
                getRegionId(),
                term,
                sequence,
                context.getNodeId(),
                getArea().parentId(),
                getArea().leaves(),
                Coverage.compute(advertisedBounds, entities),
                performers,
                // The guests that it is handing over must not make its next leader take it for populated.
                leavingPool ? residents.getAvatars().size() : countAreaAvatars(),
                demand.getPeak(),
                getArea().isCutFromCrowd() ? demand.getOccupancy().getCrowdedBounds() : Rectangle.EMPTY);
    }

    @Override
    public void close() {
        state.setLeader(null);
        nodeLoad.remove(this);
    }

    public int getRegionId() {
        return state.getRegionId();
    }

    public Area getArea() {
        return state.getTerritory().getArea();
    }

    public boolean isSpare() {
        return getArea().leaves().isEmpty() && state.getEntities().getAll().isEmpty() && getLoad() == 0;
    }

    public RegionDemand getDemand() {
        return demand;
    }

    /** Returns the node that led the region before this leader, or 0. */
    public int getPreviousNodeId() {
        return previousNodeId;
    }

    public boolean isParked() {
        return ledger.isParked();
    }

    /** While the region is parked, crossings into it wait. They count as its demand, but not as its node's. */
    public void setParked(boolean parked) {
        ledger.setParked(parked);
        nodeLoad.getAreaPool().refresh();
    }

    /** While {@code leaving} the {@link AreaPool}, the region hands its guests to the node's other regions. */
    public void setLeavingPool(boolean leaving) {
        if (leavingPool != leaving) {
            leavingPool = leaving;
            nodeLoad.getAreaPool().refresh();
        }
    }

    /** Returns the avatars that the region or its area had when this leader started. */
    public int getInheritedAvatarCount() {
        return inheritedAvatarCount;
    }

    /** Returns the avatars that the region owns. */
    public int countAvatars() {
        return state.getEntities().getAvatarCount();
    }

    /** Returns the avatars that the region owns in the areas of the node's other regions. */
    public int countGuests() {
        return residents.getGuestCount();
    }

    /** Returns the avatars that the region would own if the node's regions did not pool their areas. */
    int countAreaAvatars() {
        return Math.max(0, countAvatars() - countGuests() - residents.getLeavingCount())
                + residents.getOwnedElsewhereCount();
    }

    /** Returns whether the area has changed since the last call, or the pool since the last advertisement. */
    public boolean takeAreaChanged() {
        return state.getTerritory().takeChanged() || !advertisedBounds.equals(getCoveredBounds());
    }

    public boolean isChangingTree() {
        return treeCommandInFlight || !treeCommands.isEmpty();
    }

    /** Proposes a split or merge in the next tick. */
    public void changeTree(Command.ForRegion command, String reason) {
        treeCommands.add(command);
        treeChangeReason = reason;
    }

    @Override
    public WorldStatus.ShardStatus getStatus(Replica replica) {
        EntityTable entities = state.getEntities();
        return new WorldStatus.ShardStatus(
                getRegionId(),
                false,
                getArea().parentId(),
                getArea().listOwnBounds(),
                Coverage.computeBoxes(entities.getAll().stream()
                        .filter(Avatar.class::isInstance)
                        .toList()),
                entities.getAvatarCount(),
                entities.getAll().size() - entities.getAvatarCount(),
                replica.getMemberNodeIds(),
                replica.getHealthyNodeIds());
    }

    public int countHints() {
        return state.getHints().size();
    }

    int countSeats() {
        return state.getEntities().getAvatarCount() + ledger.getReservedCount();
    }

    int getLoad() {
        return Math.max(
                Math.max(countAreaAvatars() + ledger.getReservedCount(), getDemandOnNode()),
                demand.getPromisedSeatCount());
    }

    int getDemandOnNode() {
        return isParked() ? countSeats() : demand.getCurrent();
    }

    List<Entity> getEntities() {
        return state.getEntities().getAll();
    }

    Entity findAnchor(Entity entity) {
        return moves.findAnchor(entity);
    }

    boolean isLeaving(Avatar avatar) {
        return moves.isLeaving(avatar);
    }

    RectangleSet getOwnBounds() {
        return state.getTerritory().getOwnBounds();
    }

    Residents getResidents() {
        return residents;
    }

    SeatIntake getIntake() {
        return intake;
    }

    boolean isPooled() {
        return !isParked() && !leavingPool;
    }

    private RectangleSet getServedBounds() {
        return nodeLoad.getAreaPool().getServedBounds(this);
    }

    /** Returns the area in which the region has or expects entities. Gateways do not subscribe to a region without one. */
    private RectangleSet getCoveredBounds() {
        if (!getEntities().isEmpty() || intake.hasRecentGrant()) {
            return getServedBounds();
        }
        boolean covered = !getArea().leaves().isEmpty()
                && !(isPooled() && nodeLoad.getAreaPool().hasOwner());
        return covered ? getOwnBounds() : RectangleSet.EMPTY;
    }

    /** A member that joins its group needs a seat in this very region. */
    private void onSeatRequest(WorldMessage.SeatRequest request) {
        SeatIntake ownerIntake = nodeLoad.getAreaPool().chooseOwner(this).intake;
        request.seats().stream()
                .collect(Collectors.partitioningBy(seat -> seat.kind() == Seat.Kind.STRAGGLER && seat.anywhere()))
                .forEach((joinsGroup, seats) -> {
                    if (!seats.isEmpty()) {
                        (joinsGroup ? intake : ownerIntake)
                                .submit(
                                        ledger,
                                        new WorldMessage.SeatRequest(getRegionId(), request.sourceShardId(), seats));
                    }
                });
    }

    private final class Observer implements RegionObserver {
        @Override
        public void onInstalled(Entity entity, long seatKey) {
            nodeLoad.getLeaders().forEach(leader -> leader.ledger.onInstalled(seatKey));
        }

        @Override
        public void onReleased(Entity entity) {
            if (entity instanceof Avatar) {
                count(WorldStatus.HANDOFFS);
                if (entity.displaced) {
                    count(WorldStatus.REPARTITION_MOVES);
                }
            }
        }

        @Override
        public void onInputDeferred(byte[] records, int offset, int length) {
            deferredInputs.writeRaw(records, offset, length);
        }

        @Override
        public void onInputFenced(int gatewayNodeId, Avatar avatar) {
            if (gatewayNodeId != 0) {
                attachments.sendFenced(gatewayNodeId, avatar);
            }
        }

        @Override
        public void onAreaChanged() {
            nodeLoad.getAreaPool().refresh();
        }

        @Override
        public void onAssigned() {
            leavingPool = false;
            nodeLoad.getAreaPool().refresh();
            // Only a vacant part is assigned within one node.
            boolean trimmed = nodeLoad.findLeader(getArea().parentId()) != null;
            demand.onAssigned(trimmed);
            if (!trimmed) {
                nodeLoad.onAreaAssigned();
            }
        }

        @Override
        public void onSplit(Leaf child) {
            if (nodeLoad.findLeader(child.regionId()) == null) {
                nodeLoad.onAreaShed();
            }
            context.getMetrics().recordTreeChange(false, getRegionId(), child, treeChangeReason);
        }

        @Override
        public void onMerged(Leaf child) {
            demand.onMerged(child.bounds());
            context.getMetrics().recordTreeChange(true, getRegionId(), child, treeChangeReason);
        }

        @Override
        public void count(String name) {
            context.getMetrics().increment(name);
        }
    }
}
