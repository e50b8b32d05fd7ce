package dev.throng.world.migration;

import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Teleports in formats 2 to 5. */
final class LegacyTeleports {
    private static final int UNIT_RADIUS = Limits.GROUP_RADIUS + 500;
    private static final int LOCAL_DISTANCE = 20_000;

    private static final int HOTSPOT_DISTANCE = 50_000;

    private final LegacyEntityTable entities;

    private final LegacyOutbox sender;

    LegacyTeleports(LegacyEntityTable entities, LegacyOutbox sender) {
        this.sender = sender;
        this.entities = entities;
    }

    ActionStatus start(LegacyAvatar actor, Action.Teleport action, boolean admitted) {
        if (actor.pendingTeleport != null) {
            return ActionStatus.BUSY;
        }
        Position destination = action.destination();
        if (admitted || actor.isWithin(destination.x(), destination.y(), LOCAL_DISTANCE)) {
            moveTravellers(actor, action);
            return ActionStatus.OK;
        }
        actor.pendingTeleport = new LegacyAvatar.PendingTeleport(actor.lastInputSequence(), action, 0);
        actor.markChanged();
        return ActionStatus.PENDING;
    }

    void advanceTime(LegacyAvatar avatar, int elapsedMs) {
        LegacyAvatar.PendingTeleport pending = avatar.pendingTeleport;
        if (pending != null) {
            avatar.pendingTeleport =
                    new LegacyAvatar.PendingTeleport(pending.sequence(), pending.action(), pending.ageMs() + elapsedMs);
        }
        LegacyMemberSearch search = avatar.memberSearch;
        if (search != null && search.isComplete()) {
            finish(avatar, search.found() ? ActionStatus.OK : ActionStatus.REFUSED);
        }
    }

    void refuseEntry(@Nullable LegacyAvatar actor) {
        if (actor == null || actor.pendingTeleport == null || actor.memberSearch != null) {
            return;
        }
        Position destination = actor.pendingTeleport.action().destination();
        if (sender.getEntryFormatVersion() > 3 && actor.isWithin(destination.x(), destination.y(), HOTSPOT_DISTANCE)) {
            finish(actor, ActionStatus.OK);
            return;
        }
        List<Long> memberIds = new ArrayList<>(actor.getRoster().memberIds());
        listTravellers(actor, actor.pendingTeleport.action())
                .forEach(traveller -> memberIds.remove(Long.valueOf(traveller.id())));
        if (memberIds.isEmpty() || sender.getEntryFormatVersion() <= 3) {
            finish(actor, ActionStatus.REFUSED);
        } else {
            actor.memberSearch = LegacyMemberSearch.startSearch(actor, actor.pendingTeleport, memberIds, sender);
        }
    }

    List<LegacyAvatar> finish(@Nullable LegacyAvatar actor, ActionStatus status) {
        LegacyAvatar.PendingTeleport pending = actor == null ? null : actor.pendingTeleport;
        if (actor == null || pending == null) {
            return List.of();
        }
        actor.pendingTeleport = null;
        actor.memberSearch = null;

        List<LegacyAvatar> travellers = status == ActionStatus.OK ? moveTravellers(actor, pending.action()) : List.of();
        actor.complete(pending.sequence(), status);
        return travellers;
    }

    private List<LegacyAvatar> moveTravellers(LegacyAvatar actor, Action.Teleport action) {
        int dx = action.destination().x() - actor.x();
        int dy = action.destination().y() - actor.y();
        int dz = action.destination().z() - actor.z;
        List<LegacyAvatar> travellers = listTravellers(actor, action);
        travellers.forEach(traveller -> traveller.move(dx, dy, dz));
        return travellers;
    }

    private List<LegacyAvatar> listTravellers(LegacyAvatar actor, Action.Teleport action) {
        List<LegacyAvatar> travellers = new ArrayList<>(List.of(actor));
        if (action.withGroup()) {
            List<LegacyAvatar> members = actor.getRoster().memberIds().stream()
                    .map(entities::findAvatar)
                    .filter(member -> member != null && member.id != actor.id && member.groupId() == actor.groupId())
                    .toList();
            LegacyAvatar anchor = findAnchor(actor, members);
            members.stream()
                    .filter(member -> isNear(member, actor) || isNear(member, anchor))
                    .forEach(travellers::add);
        }
        return travellers;
    }

    private static LegacyAvatar findAnchor(LegacyAvatar actor, List<LegacyAvatar> members) {
        List<LegacyAvatar> anchors = new ArrayList<>();
        for (LegacyAvatar member : members) {
            if (member.id < actor.id && anchors.stream().noneMatch(anchor -> isNear(member, anchor))) {
                if (isNear(actor, member)) {
                    return member;
                }
                anchors.add(member);
            }
        }
        return actor;
    }

    private static boolean isNear(LegacyAvatar first, LegacyAvatar second) {
        return first.isWithin(second.x(), second.y(), UNIT_RADIUS);
    }
}
