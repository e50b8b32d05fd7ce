package dev.throng.world.home;

import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import dev.throng.world.entity.TokenTimes;
import java.util.List;

/**
 * The member list of a party's newest login token. It outlives the group, so that an older token cannot restore it.
 *
 * @param issuedAtMs see {@link Identity}
 * @param expiresAtMs see {@link Identity}
 * @param pendingIds the avatars in the stored roster that have not joined. No other avatar learns of them
 * @param unadmittedIds the offline members for which no admission has counted capacity. They are not stragglers
 * @param minInvitationVersion invitations from earlier roster versions are void.
 */
record Party(
        long groupId,
        long issuedAtMs,
        long expiresAtMs,
        List<Member> members,
        List<Long> pendingIds,
        List<Long> unadmittedIds,
        long minInvitationVersion) {
    /** {@code ownershipEpoch} orders the avatar's claims, withdrawals and presences, which come from different shards. */
    record Member(long avatarId, long ownershipEpoch) {}

    /** Returns a party that any token replaces. */
    static Party createWithoutToken(Roster roster) {
        return new Party(
                roster.groupId(),
                0,
                0,
                roster.memberIds().stream().map(id -> new Member(id, 0)).toList(),
                List.of(),
                List.of(),
                0);
    }

    /** Returns the row of a group that was created in the world. It is stored only while it has {@code unadmittedIds}. */
    static Party createForWorldGroup(long groupId) {
        return new Party(groupId, 0, 0, List.of(), List.of(), List.of(), 1);
    }

    /** A token with an issue time is newer than any without. Among those without, the later expiry is newer. */
    boolean isNewerThan(Identity token) {
        boolean hasIssueTime = issuedAtMs != 0 || token.issuedAtMs() != 0;
        boolean invalid =
                hasIssueTime ? TokenTimes.isInFuture(issuedAtMs, token) : expiresAtMs > Identity.MAX_EXPIRES_AT_MS;
        if (invalid) {
            return false;
        }
        return hasIssueTime ? issuedAtMs > token.issuedAtMs() : expiresAtMs > token.expiresAtMs();
    }

    List<Long> listMemberIds() {
        return members.stream().map(Member::avatarId).toList();
    }

    /** Returns whether {@code avatarIds} equals {@link #listMemberIds}. */
    private boolean hasMemberIds(List<Long> avatarIds) {
        boolean equal = avatarIds.size() == members.size();
        for (int index = 0; equal && index < members.size(); index++) {
            equal = avatarIds.get(index) == members.get(index).avatarId;
        }
        return equal;
    }

    /** Returns the epoch of the member's latest message, or 0. */
    long findOwnershipEpoch(long avatarId) {
        for (Member member : members) {
            if (member.avatarId == avatarId) {
                return member.ownershipEpoch;
            }
        }
        return 0;
    }

    Party withToken(Identity token) {
        List<Long> memberIds = token.party().memberIds();
        List<Member> listed = hasMemberIds(memberIds)
                ? members
                : memberIds.stream()
                        .distinct()
                        .sorted()
                        .map(id -> new Member(id, findOwnershipEpoch(id)))
                        .toList();
        return new Party(
                groupId,
                token.issuedAtMs(),
                token.expiresAtMs(),
                listed,
                pendingIds,
                unadmittedIds,
                minInvitationVersion);
    }

    Party withOwnershipEpoch(long avatarId, long ownershipEpoch) {
        List<Member> updated = members.stream()
                .map(member -> member.avatarId == avatarId ? new Member(avatarId, ownershipEpoch) : member)
                .toList();
        return new Party(groupId, issuedAtMs, expiresAtMs, updated, pendingIds, unadmittedIds, minInvitationVersion);
    }

    Party withPendingIds(List<Long> avatarIds) {
        return new Party(groupId, issuedAtMs, expiresAtMs, members, avatarIds, unadmittedIds, minInvitationVersion);
    }

    Party withUnadmittedIds(List<Long> avatarIds) {
        return new Party(groupId, issuedAtMs, expiresAtMs, members, pendingIds, avatarIds, minInvitationVersion);
    }

    Party withMinInvitationVersion(long rosterVersion) {
        return new Party(groupId, issuedAtMs, expiresAtMs, members, pendingIds, unadmittedIds, rosterVersion);
    }
}
