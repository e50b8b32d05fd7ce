package dev.throng.world.region;

import dev.throng.protocol.game.Limits;
import dev.throng.world.entity.Avatar;
import dev.throng.world.entity.Entity;
import dev.throng.world.entity.EntityTable;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** Finds the members of a group that stand together in one region, and therefore move as a unit. Callers change only their rows and events. */
final class GroupUnits {
    /** Wider than {@link Limits#GROUP_RADIUS}, so that a member at the limit is not handed back and forth. */
    static final int RADIUS = Limits.GROUP_RADIUS + 500;

    private final EntityTable entities;

    GroupUnits(EntityTable entities) {
        this.entities = entities;
    }

    /** Returns the entity whose position decides where {@code entity} belongs: the lowest identifier of its unit. */
    Entity findAnchor(Entity entity) {
        return entity instanceof Avatar avatar && avatar.groupId() != 0 ? findAnchorMember(avatar) : entity;
    }

    /** Returns {@code anchor} and the members whose anchor it is. */
    List<Avatar> listUnit(Avatar anchor) {
        return listMembers(
                anchor,
                member -> isNear(member, anchor) && findAnchorMember(member).id() == anchor.id());
    }

    /** Returns {@code actor} and the members that stand with it or with its anchor. */
    List<Avatar> listCompanions(Avatar actor) {
        Avatar anchor = findAnchorMember(actor);
        return listMembers(actor, member -> isNear(member, actor) || isNear(member, anchor));
    }

    private Avatar findAnchorMember(Avatar avatar) {
        long firstId = avatar.getFirstMemberId();
        Avatar first = firstId < avatar.id() ? findMember(avatar, firstId) : null;
        return first != null && isNear(avatar, first) ? first : searchRoster(avatar);
    }

    private Avatar searchRoster(Avatar avatar) {
        List<Avatar> anchors = new ArrayList<>(2);
        for (long memberId : avatar.getRoster().memberIds()) {
            Avatar member = memberId < avatar.id() ? findMember(avatar, memberId) : null;
            if (member != null && (anchors.isEmpty() || anchors.stream().noneMatch(anchor -> isNear(member, anchor)))) {
                if (isNear(avatar, member)) {
                    return member;
                }
                anchors.add(member);
            }
        }
        return avatar;
    }

    private List<Avatar> listMembers(Avatar first, Predicate<Avatar> included) {
        List<Avatar> members = new ArrayList<>(List.of(first));
        for (long memberId : first.getRoster().memberIds()) {
            Avatar member = findMember(first, memberId);
            if (member != null && memberId != first.id() && included.test(member)) {
                members.add(member);
            }
        }
        return members;
    }

    private @Nullable Avatar findMember(Avatar avatar, long memberId) {
        return entities.findReadOnly(memberId) instanceof Avatar member && member.groupId() == avatar.groupId()
                ? member
                : null;
    }

    private static boolean isNear(Avatar first, Avatar second) {
        return first.isWithin(second.x(), second.y(), RADIUS);
    }
}
