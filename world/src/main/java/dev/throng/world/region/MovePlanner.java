package dev.throng.world.region;

import dev.throng.protocol.game.Position;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.GatewayRequest;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityCursor;
import dev.throng.world.shard.Command;
import dev.throng.world.shard.NodeContext;
import dev.throng.world.shard.Reservation;
import dev.throng.world.shard.ReservationClient;
import dev.throng.world.shard.WorldMessage;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.LongHashSet;

/**
 * Decides which entities leave a region, and releases them against reservations. Without one an entity stays, and is
 * simulated wherever it stands. Group members standing together move as one unit, by the position of the lowest
 * identifier among them.
 */
final class MovePlanner {
    static final int BORDER_MARGIN = 200;
    private static final int MIN_STAY_MS = 1_000;

    /** Beyond this distance from the area, after a teleport, the minimum stay does not apply. */
    private static final int DISTANT = 10_000;

    private static final int MAX_RELEASES_PER_TICK = 300;

    /** A handoff costs each view of the avatar a snapshot, and a split concerns the views of a whole crowd at once. */
    private static final int MAX_SPLIT_SNAPSHOTS_PER_TICK = 150_000;

    /** An avatar is in about this many views at most. */
    private static final int MAX_VIEWS_PER_AVATAR = 1_000;

    private static final long GATHER_LIFETIME_NS = TimeUnit.MILLISECONDS.toNanos(250);

    /** A teleport without an answer lands with its current owner, which already has capacity for it. */
    private static final int TELEPORT_TIMEOUT_MS = 4_000;

    /** Covers a reservation's lifetime and the handoff that uses it. */
    private static final long FORMER_AREA_LIFETIME_NS = TimeUnit.SECONDS.toNanos(1);

    private record Gathering(int regionId, long expiryNs) {}

    private record FormerArea(RectangleSet bounds, long expiryNs) {}

    private final NodeContext context;
    private final RegionState state;
    private final ReservationClient reservations;
    private final InputForwarder forwarder;
    private final GroupUnits units;
    private final ObjectMover objects;
    private final OverflowPolicy overflow;
    private final Long2ObjectHashMap<Gathering> gatherings = new Long2ObjectHashMap<>();
    private final LongHashSet leavingIds = new LongHashSet();
    private final List<FormerArea> formerAreas = new ArrayList<>();
    private int releaseCount;

    MovePlanner(NodeContext context, RegionState state, InputForwarder forwarder, OverflowPolicy overflow) {
        this.overflow = overflow;
        this.forwarder = forwarder;
        this.context = context;
        this.state = state;
        this.units = new GroupUnits(state.getEntities());
        this.reservations = new ReservationClient(context, state.getRegionId());
        this.objects = new ObjectMover(context.getDirectory(), state, reservations);
    }

    /** Returns whether a teleport of {@code avatarId} waited for a reservation on another node in the last tick. */
    boolean isLeaving(long avatarId) {
        return !leavingIds.isEmpty() && leavingIds.contains(avatarId);
    }

    /** Marks the avatars that {@code formerBounds} kept and {@code bounds} do not. They leave without a margin. */
    void markDisplaced(RectangleSet formerBounds, RectangleSet bounds) {
        formerAreas.add(new FormerArea(formerBounds, context.nanoTime() + FORMER_AREA_LIFETIME_NS));
        for (Entity entity : state.getEntities().listAvatars()) {
            int x = entity.x();
            int y = entity.y();
            if (!entity.isDisplaced() && !bounds.contains(x, y)) {
                entity.setDisplaced(formerBounds.contains(x, y)
                        || (formerBounds.isWithin(x, y, BORDER_MARGIN) && !bounds.isWithin(x, y, BORDER_MARGIN)));
            }
        }
    }

    /** Marks an avatar that a split overtook on its way here. A minimum stay would hold the room that the split was to free. */
    void markDisplacedArrival(Avatar avatar, RectangleSet bounds) {
        if (!bounds.contains(avatar.x(), avatar.y())
                && formerAreas.stream().anyMatch(area -> area.bounds.contains(avatar.x(), avatar.y()))) {
            avatar.setDisplaced(true);
        }
    }

    void onReservationReply(WorldMessage.ReservationReply reply) {
        reservations.onReply(reply);
    }

    /** A request names one member, and moves that member's whole unit. */
    void onGather(GatewayRequest.Gather gather) {
        Entity member = state.getEntities().find(gather.avatarId());
        if (gather.anchorRegionId() != state.getRegionId() && member != null) {
            gatherings.put(
                    findAnchor(member).id(),
                    new Gathering(gather.anchorRegionId(), context.nanoTime() + GATHER_LIFETIME_NS));
        }
    }

    /** Plans one tick for a region that keeps the entities within {@code served}. */
    void collect(RectangleSet served, List<Command> commands) {
        long nowNs = context.nanoTime();
        reservations.removeExpired();
        gatherings.values().removeIf(gathering -> nowNs - gathering.expiryNs >= 0);
        formerAreas.removeIf(area -> nowNs - area.expiryNs >= 0);
        releaseCount = 0;
        leavingIds.clear();
        int viewsPerAvatar = Math.clamp(state.getEntities().getAvatarCount(), 1, MAX_VIEWS_PER_AVATAR);
        int maxDisplacedCount = Math.min(MAX_RELEASES_PER_TICK, MAX_SPLIT_SNAPSHOTS_PER_TICK / viewsPerAvatar);
        boolean overflowing = overflow.startTick();

        for (EntityCursor row = state.getEntities().createCursor(); row.moveToNextAvatar(); ) {
            Gathering gathering = gatherings.isEmpty() ? null : gatherings.get(row.id());
            if (row.findAvatarWithTimers() instanceof Avatar avatar && avatar.pendingTeleport != null) {
                planTeleport(avatar, avatar.pendingTeleport, served, commands);
            } else if (gathering != null && findAnchor(row.peekEntity()).id() == row.id()) {
                planRelease(row.peekEntity(), gathering.regionId, Reservation.Kind.STRAGGLER, true, commands);
            } else if (overflowing
                    && releaseCount < maxDisplacedCount
                    && planOverflow(row.peekEntity(), served, commands)) {
                continue;
            } else if (served.contains(row.x(), row.y())) {
                row.setDisplaced(false);
            } else if (releaseCount < (row.isDisplaced() ? maxDisplacedCount : MAX_RELEASES_PER_TICK)) {
                planCrossing(row.peekEntity(), served, commands);
            }
        }
        objects.collectReleases(served, commands);
        reservations.flush();
    }

    /** Returns whether the unit of {@code entity} overflows, and so must not ask the owner of its position too. */
    private boolean planOverflow(Entity entity, RectangleSet served, List<Command> commands) {
        if (findAnchor(entity).id() != entity.id()) {
            return false;
        }
        int ownerRegionId = served.contains(entity.x(), entity.y())
                ? state.getRegionId()
                : context.getDirectory().findRegionId(entity.x(), entity.y());
        var anchor = (Avatar) entity;
        int unitSize = units.listUnit(anchor).size();
        // The stragglers may belong to an incomplete unit, and would follow it from node to node.
        if (overflow.isOnlyForStragglers()
                && unitSize < anchor.getRoster().memberIds().size()) {
            return false;
        }
        int regionId = overflow.chooseRegionId(entity.id(), unitSize, ownerRegionId);
        if (regionId != 0) {
            entity.setDisplaced(true);
            planRelease(entity, regionId, Reservation.Kind.DISPLACED, true, commands);
        }
        return regionId != 0;
    }

    private void planCrossing(Entity entity, RectangleSet served, List<Command> commands) {
        if (isDueToCross(entity, served) && findAnchor(entity).id() == entity.id()) {
            planRelease(
                    entity,
                    context.getDirectory().findRegionId(entity.x(), entity.y()),
                    entity.isDisplaced() || served.isEmpty() ? Reservation.Kind.DISPLACED : Reservation.Kind.CROSSING,
                    false,
                    commands);
        }
    }

    private boolean isDueToCross(Entity entity, RectangleSet served) {
        int margin =
                entity.isDisplaced() ? 0 : state.getNowMs() - entity.arrivalMs >= MIN_STAY_MS ? BORDER_MARGIN : DISTANT;
        return !served.isWithin(entity.x(), entity.y(), margin);
    }

    /** Returns the entity whose position decides where {@code entity} belongs. */
    Entity findAnchor(Entity entity) {
        return units.findAnchor(entity);
    }

    private void planRelease(
            Entity anchor, int regionId, Reservation.Kind kind, boolean anywhere, List<Command> commands) {
        if (regionId == state.getRegionId()) {
            return;
        }
        List<Long> entityIds =
                units.listUnit((Avatar) anchor).stream().map(Avatar::id).toList();
        var reservation = new Reservation(anchor.id(), anchor.x(), anchor.y(), entityIds.size(), kind, anywhere);
        FrameReference target = reservations.request(regionId, reservation).getTarget();
        if (target != null) {
            commands.add(new Command.Release(entityIds, target, reservation.key()));
            releaseCount += entityIds.size();
            entityIds.forEach(id -> forwarder.addRelease(id, regionId));
            entityIds.forEach(
                    id -> Objects.requireNonNull(state.getEntities().find(id)).setDisplaced(anchor.isDisplaced()));

            if (gatherings.remove(anchor.id()) != null) {
                context.getMetrics().increment("groupGatherings");
            }
        }
    }

    private boolean hasPriority(List<Avatar> travellers) {
        return travellers.stream()
                .anyMatch(traveller -> state.getSettings().values().admission().hasPriority(traveller.listRoles()));
    }

    private void planTeleport(
            Avatar actor, Avatar.PendingTeleport pending, RectangleSet served, List<Command> commands) {
        Position destination = pending.action().destination();
        int regionId = context.getDirectory().findRegionId(destination.x(), destination.y());
        if (regionId == state.getRegionId()
                || served.contains(destination.x(), destination.y())
                || pending.ageMs() >= TELEPORT_TIMEOUT_MS) {
            commands.add(new Command.LandTeleport(actor.id(), state.getLatestFrame(), 0));
            context.getMetrics().increment("teleportsLandedWithoutHandoff");
            return;
        }
        if (actor.memberSearch != null) {
            return;
        }
        List<Avatar> travellers = state.getTeleports().listTravellers(actor, pending.action());
        travellers.forEach(traveller -> leavingIds.add(traveller.id()));
        // Each target paces only its own grants, and a burst has dozens of targets. A reservation lasts several ticks.
        if (releaseCount >= MAX_RELEASES_PER_TICK) {
            return;
        }
        int requestedCount = travellers.size();
        var reservation = new Reservation(
                Reservation.getTeleportKey(actor.id()),
                destination.x(),
                destination.y(),
                requestedCount,
                Reservation.Kind.ENTRY,
                false);
        ReservationClient.Request request = reservations.request(regionId, reservation);
        FrameReference target = request.getTarget();
        if (target != null) {
            commands.add(new Command.LandTeleport(actor.id(), target, reservation.key()));
            releaseCount += requestedCount;
            travellers.forEach(traveller -> forwarder.addRelease(traveller.id(), regionId));
        } else if (request.isRefused() && hasPriority(travellers)) {
            // Their present owner has capacity for them, and hands them over when the destination has.
            commands.add(new Command.LandTeleport(actor.id(), state.getLatestFrame(), 0));
        } else if (request.isRefused()) {
            commands.add(new Command.RefuseTeleport(actor.id()));
        }
    }
}
