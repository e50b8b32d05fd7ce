package dev.throng.world.region;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Position;
import dev.throng.world.entity.AccessControl;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.EntityTable;
import dev.throng.world.entity.MemberSearch;
import dev.throng.world.entity.MessageSender;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Teleports in a region's replicated state. One that is a new entry somewhere waits until the leader has reservations. */
final class Teleports {
    /** A teleport this short is movement within the same crowd. */
    static final int LOCAL_DISTANCE = 20_000;

    /** A teleport this short starts inside the hotspot of its destination, so it is no new entry even if that is full. */
    private static final int HOTSPOT_DISTANCE = 50_000;

    private final GroupUnits units;

    private final MessageSender sender;
    private final AccessControl access;
    private final ObjIntConsumer<Position> refusalListener;

    /** {@code refusalListener} receives the destination and the traveller count of each teleport that ends as refused. */
    Teleports(
            EntityTable entities,
            MessageSender sender,
            AccessControl access,
            ObjIntConsumer<Position> refusalListener) {
        this.access = access;
        this.refusalListener = refusalListener;
        this.sender = sender;
        this.units = new GroupUnits(entities);
    }

    /** {@code admitted} is set if the travellers need no reservation at the destination. */
    ActionStatus start(Avatar actor, Action.Teleport action, boolean admitted) {
        if (actor.pendingTeleport != null) {
            return ActionStatus.BUSY;
        }
        Position destination = action.destination();
        Map<Avatar, Position> landings = findLandings(actor, action);
        if (landings.isEmpty()) {
            return ActionStatus.FORBIDDEN;
        }
        if (admitted || actor.isWithin(destination.x(), destination.y(), LOCAL_DISTANCE)) {
            moveTravellers(actor, actor.lastInputSequence(), landings);
            return ActionStatus.OK;
        }
        actor.pendingTeleport = new Avatar.PendingTeleport(actor.lastInputSequence(), action, 0);
        actor.emit(new EntityEvent.ActionResult(actor.lastInputSequence(), ActionStatus.PENDING));
        return ActionStatus.PENDING;
    }

    void advanceTime(Avatar avatar, int elapsedMs) {
        Avatar.PendingTeleport pending = avatar.pendingTeleport;
        if (pending != null) {
            avatar.pendingTeleport =
                    new Avatar.PendingTeleport(pending.sequence(), pending.action(), pending.ageMs() + elapsedMs);
        }
        MemberSearch search = avatar.memberSearch;
        if (search != null && search.isComplete()) {
            finish(avatar, search.found() ? ActionStatus.OK : ActionStatus.REFUSED);
        }
    }

    /** Refuses the actor's pending teleport, if any, unless it stays in one hotspot or a member of its group stands at the destination. */
    void refuseEntry(@Nullable Avatar actor) {
        if (actor == null || actor.pendingTeleport == null || actor.memberSearch != null) {
            return;
        }
        Position destination = actor.pendingTeleport.action().destination();
        if (actor.isWithin(destination.x(), destination.y(), HOTSPOT_DISTANCE)) {
            finish(actor, ActionStatus.OK);
            return;
        }
        List<Long> memberIds = new ArrayList<>(actor.getRoster().memberIds());
        listTravellers(actor, actor.pendingTeleport.action())
                .forEach(traveller -> memberIds.remove(Long.valueOf(traveller.id())));
        if (memberIds.isEmpty()) {
            finish(actor, ActionStatus.REFUSED);
        } else {
            actor.memberSearch = MemberSearch.startSearch(actor, actor.pendingTeleport, memberIds, sender);
        }
    }

    /** Ends the actor's pending teleport, if any, with {@code status}, and returns the avatars that it moved. */
    List<Avatar> finish(@Nullable Avatar actor, ActionStatus status) {
        Avatar.PendingTeleport pending = actor == null ? null : actor.pendingTeleport;
        if (actor == null || pending == null) {
            return List.of();
        }
        actor.pendingTeleport = null;
        actor.memberSearch = null;
        if (status == ActionStatus.REFUSED) {
            refusalListener.accept(
                    pending.action().destination(),
                    listTravellers(actor, pending.action()).size());
        }
        // The areas, the roles and the companions can have changed since the start.
        Map<Avatar, Position> landings = status == ActionStatus.OK ? findLandings(actor, pending.action()) : Map.of();
        moveTravellers(actor, pending.sequence(), landings);
        actor.complete(
                pending.sequence(), status == ActionStatus.OK && landings.isEmpty() ? ActionStatus.FORBIDDEN : status);
        return List.copyOf(landings.keySet());
    }

    /** Returns the avatars that the teleport would move. */
    List<Avatar> listTravellers(Avatar actor, Action.Teleport action) {
        return action.withGroup() ? units.listCompanions(actor) : List.of(actor);
    }

    /**
     * Returns where each traveller lands, or nothing if access areas forbid that for one of them. A traveller keeps its offset from the
     * actor, unless that position is closed to it.
     */
    private Map<Avatar, Position> findLandings(Avatar actor, Action.Teleport action) {
        Position destination = action.destination();
        Map<Avatar, Position> landings = new LinkedHashMap<>();
        for (Avatar traveller : listTravellers(actor, action)) {
            Position landing = access.findLanding(
                    traveller,
                    destination.x() + traveller.x() - actor.x(),
                    destination.y() + traveller.y() - actor.y(),
                    destination.z() + traveller.z() - actor.z());
            if (landing == null) {
                landing = access.findLanding(traveller, destination.x(), destination.y(), destination.z());
            }
            if (landing == null) {
                return Map.of();
            }
            landings.put(traveller, landing);
        }
        return landings;
    }

    private static void moveTravellers(Avatar actor, long sequence, Map<Avatar, Position> landings) {
        landings.forEach((traveller, landing) -> {
            traveller.emit(new EntityEvent.Teleported(
                    actor.id(),
                    sequence,
                    landing.x() - traveller.x(),
                    landing.y() - traveller.y(),
                    landing.z() - traveller.z()));
            traveller.moveTo(landing);
        });
    }
}
