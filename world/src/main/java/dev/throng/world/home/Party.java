package dev.throng.world.home;

import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import java.util.List;

/**
 * The member list of a party's newest login token. It outlives the group, so that an older token cannot restore it.
 *
 * @param issuedAtMs see {@link Identity}
 * @param expiresAtMs see {@link Identity}
 */
record Party(long groupId, long issuedAtMs, long expiresAtMs, List<Member> members) {
    /** {@code ownershipEpoch} orders the avatar's claims and withdrawals, which come from different shards. */
    record Member(long avatarId, long ownershipEpoch) {}

    /** Returns a party that any token replaces. */
    static Party createWithoutToken(Roster roster) {
        return new Party(
                roster.groupId(),
                0,
                0,
                roster.memberIds().stream().map(id -> new Member(id, 0)).toList());
    }

    /** A token with an issue time is newer than any without. Among those without, the later expiry is newer. */
    boolean isNewerThan(Identity token) {
        return issuedAtMs != 0 || token.issuedAtMs() != 0
                ? issuedAtMs > token.issuedAtMs()
                : expiresAtMs > token.expiresAtMs();
    }

    List<Long> listMemberIds() {
        return members.stream().map(Member::avatarId).toList();
    }

    /** Returns the epoch of the member's latest message, or 0. */
    long findOwnershipEpoch(long avatarId) {
        return members.stream()
                .filter(member -> member.avatarId == avatarId)
                .mapToLong(Member::ownershipEpoch)
                .findFirst()
                .orElse(0);
    }

    Party withToken(Identity token) {
        List<Long> memberIds =
                token.party().memberIds().stream().distinct().sorted().toList();
        List<Member> listed = memberIds.equals(listMemberIds())
                ? members
                : memberIds.stream()
                        .map(id -> new Member(id, findOwnershipEpoch(id)))
                        .toList();
        return new Party(groupId, token.issuedAtMs(), token.expiresAtMs(), listed);
    }

    Party withOwnershipEpoch(long avatarId, long ownershipEpoch) {
        List<Member> updated = members.stream()
                .map(member -> member.avatarId == avatarId ? new Member(avatarId, ownershipEpoch) : member)
                .toList();
        return new Party(groupId, issuedAtMs, expiresAtMs, updated);
    }
}
