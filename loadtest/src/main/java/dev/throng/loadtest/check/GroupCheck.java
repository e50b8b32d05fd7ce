package dev.throng.loadtest.check;

import dev.throng.loadtest.check.AvatarRegistry.Group;
import dev.throng.loadtest.history.HistoryRecord;
import dev.throng.loadtest.history.Promise;
import dev.throng.protocol.game.Limits;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Checks that members who have stood together for 2 s have one owner (P6). */
final class GroupCheck implements Check {
    private static final long TOGETHER_US = 2_000_000;

    /** The group radius, less the error of sampled positions. */
    private static final int RADIUS = Limits.GROUP_RADIUS - 100;

    /** Two clients learn of one handoff at different times, so owners must differ without interruption over this many slots. */
    private static final int MIN_MISMATCH_SLOTS = 2;

    private static final class Member {
        long anchorId;
        long togetherSinceUs;
        int mismatchSlotCount;
    }

    private final Run run;

    /** By {@link Avatar#index}. */
    private final List<Member> members = new ArrayList<>();

    GroupCheck(Run run) {
        this.run = run;
    }

    /** Returns the other members who certainly stood with {@code avatar} until shortly before it moved at {@code timeUs}. */
    static List<Avatar> findStandingWith(Run run, Avatar avatar, long timeUs) {
        long endUs = timeUs - Run.SECOND_US / 2;
        long startUs = endUs - TOGETHER_US - Run.SECOND_US / 2;
        Group group = run.avatars.findGroup(avatar.groupId);
        if (group == null || group.changedUs > startUs) {
            return List.of();
        }
        List<Snapshot> snapshots = run.positions.getSnapshots(startUs, endUs);
        Avatar anchor = findAnchor(group, snapshots.getLast());
        if (anchor == null || snapshots.stream().anyMatch(snapshot -> findAnchor(group, snapshot) != anchor)) {
            return List.of();
        }
        // A fault can delay a join or the gathering. After both, members move as a unit whatever the faults.
        List<Avatar> standing = group.members.stream()
                .filter(member -> snapshots.stream().allMatch(snapshot -> isTogether(snapshot, anchor, member)))
                .filter(member -> !run.exemptions.isGatheringExempt(anchor, member, new Interval(startUs, timeUs))
                        || (member.findRegionId(endUs) == anchor.findRegionId(endUs)
                                && !isJoinDelayed(run, anchor, member, endUs)))
                .toList();
        if (!standing.contains(avatar) || wereSeparated(avatar, anchor, endUs, timeUs)) {
            return List.of();
        }
        return standing.stream()
                .filter(member -> member != avatar && !wereSeparated(avatar, member, endUs, timeUs))
                .toList();
    }

    /** Returns whether a fault hit the later join of the two, and the anchor's roster still lacked the member at {@code timeUs}. */
    private static boolean isJoinDelayed(Run run, Avatar anchor, Avatar member, long timeUs) {
        long joinedUs = Math.max(anchor.groupJoinedUs, member.groupJoinedUs);
        return !anchor.hadListed(member.id, timeUs)
                && run.exemptions.isGatheringExempt(anchor, member, new Interval(joinedUs, joinedUs + Run.SECOND_US));
    }

    /** Returns whether an earlier teleport moved only one of the two, after {@code startUs} and before {@code actor}'s own. */
    private static boolean wereSeparated(Avatar actor, Avatar member, long startUs, long teleportUs) {
        return actor.wasTeleportedWithout(member, startUs, teleportUs - 1)
                || member.wasTeleportedWithout(actor, startUs, teleportUs + ViewCheck.MAX_LEAD_US);
    }

    @Override
    public void onSlot(Snapshot snapshot) {
        while (members.size() < run.avatars.getAll().size()) {
            members.add(new Member());
        }
        run.forEachConcurrently(run.avatars.listGroups(), group -> checkGroup(group, snapshot));
    }

    private void checkGroup(Group group, Snapshot snapshot) {
        Avatar anchor = findAnchor(group, snapshot);
        for (Avatar avatar : group.members) {
            Member member = members.get(avatar.index);
            boolean together =
                    anchor != null && group.changedUs < snapshot.getTimeUs() && isTogether(snapshot, anchor, avatar);
            if (anchor != null && together && member.anchorId == anchor.id) {
                compareOwners(snapshot.getTimeUs(), anchor, avatar, member);
            } else {
                member.anchorId = anchor != null && together ? anchor.id : 0;
                member.togetherSinceUs = snapshot.getTimeUs();
                member.mismatchSlotCount = 0;
            }
        }
    }

    private void compareOwners(long timeUs, Avatar anchor, Avatar avatar, Member member) {
        if (timeUs - member.togetherSinceUs < TOGETHER_US
                || avatar.findOwnerNodeId(timeUs) == anchor.findOwnerNodeId(timeUs)) {
            member.mismatchSlotCount = 0;
            return;
        }
        // A sample can fall between the frames that tell two members of one handoff, and the next between those of
        // another.
        if (anchor.sharedOwnerWith(avatar, new Interval(timeUs - HistoryRecord.Activity.SLOT_US, timeUs))) {
            member.mismatchSlotCount = 0;
        }
        var together = new Interval(timeUs - TOGETHER_US, timeUs);
        if (run.exemptions.isTimed(together)
                && !run.exemptions.isGatheringExempt(anchor, avatar, together)
                && ++member.mismatchSlotCount == MIN_MISMATCH_SLOTS) {
            run.findings.reportTiming(
                    Promise.P6,
                    timeUs,
                    "avatars %d and %d of group %d have stood together for %.2f s, and in the last two samples their owners were nodes %d and %d",
                    anchor.id,
                    avatar.id,
                    avatar.groupId,
                    (timeUs - member.togetherSinceUs) / 1e6,
                    anchor.findOwnerNodeId(timeUs),
                    avatar.findOwnerNodeId(timeUs));
        }
    }

    /** Returns the member with the lowest identifier that is in the world. */
    private static @Nullable Avatar findAnchor(Group group, Snapshot snapshot) {
        for (Avatar member : group.members) {
            if (snapshot.contains(member)) {
                return member;
            }
        }
        return null;
    }

    private static boolean isTogether(Snapshot snapshot, Avatar first, Avatar second) {
        return snapshot.isCurrent(first) && snapshot.isCurrent(second) && snapshot.getDistance(first, second) <= RADIUS;
    }
}
