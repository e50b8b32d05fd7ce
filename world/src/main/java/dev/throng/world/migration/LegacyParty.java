package dev.throng.world.migration;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Roster;
import java.util.List;

/** The member list of a party's newest login token. {@code minInvitationVersion} is 0 until format 4 has upgraded the party. */
record LegacyParty(
        long groupId,
        long issuedAtMs,
        long expiresAtMs,
        List<Member> members,
        List<Long> pendingIds,
        List<Long> unadmittedIds,
        long minInvitationVersion) {
    record Member(long avatarId, long ownershipEpoch) {}

    record Format3Fields(long groupId, long issuedAtMs, long expiresAtMs, List<Member> members) {}

    record Format4Fields(List<Long> pendingIds, List<Long> unadmittedIds, long minInvitationVersion) {}

    private static final RecordCodec<Format3Fields> FORMAT_3_CODEC = RecordCodec.of(Format3Fields.class);
    private static final RecordCodec<Format4Fields> FORMAT_4_CODEC = RecordCodec.of(Format4Fields.class);

    static LegacyParty createWithoutToken(Roster roster) {
        return new LegacyParty(
                roster.groupId(),
                0,
                0,
                roster.memberIds().stream().map(id -> new Member(id, 0)).toList(),
                List.of(),
                List.of(),
                0);
    }

    static LegacyParty createForWorldGroup(long groupId) {
        return new LegacyParty(groupId, 0, 0, List.of(), List.of(), List.of(), 1);
    }

    static LegacyParty read(ByteReader reader) {
        Format3Fields first = FORMAT_3_CODEC.read(reader);
        Format4Fields second =
                reader.hasRemaining() ? FORMAT_4_CODEC.read(reader) : new Format4Fields(List.of(), List.of(), 0);
        return new LegacyParty(
                first.groupId,
                first.issuedAtMs,
                first.expiresAtMs,
                first.members,
                second.pendingIds,
                second.unadmittedIds,
                second.minInvitationVersion);
    }

    void write(ByteWriter writer) {
        FORMAT_3_CODEC.write(writer, new Format3Fields(groupId, issuedAtMs, expiresAtMs, members));
        if (isUpgraded()) {
            FORMAT_4_CODEC.write(writer, new Format4Fields(pendingIds, unadmittedIds, minInvitationVersion));
        }
    }

    boolean isUpgraded() {
        return minInvitationVersion != 0;
    }

    boolean isNewerThan(LegacyIdentity token) {
        boolean hasIssueTime = issuedAtMs != 0 || token.issuedAtMs() != 0;
        boolean invalid =
                hasIssueTime ? token.expiresBefore(issuedAtMs) : expiresAtMs > LegacyIdentity.MAX_EXPIRES_AT_MS;
        if (invalid && isUpgraded()) {
            return false;
        }
        return hasIssueTime ? issuedAtMs > token.issuedAtMs() : expiresAtMs > token.expiresAtMs();
    }

    List<Long> listMemberIds() {
        return members.stream().map(Member::avatarId).toList();
    }

    long findOwnershipEpoch(long avatarId) {
        return members.stream()
                .filter(member -> member.avatarId == avatarId)
                .mapToLong(Member::ownershipEpoch)
                .findFirst()
                .orElse(0);
    }

    LegacyParty withToken(LegacyIdentity token) {
        List<Long> memberIds =
                token.party().memberIds().stream().distinct().sorted().toList();
        List<Member> listed = memberIds.equals(listMemberIds())
                ? members
                : memberIds.stream()
                        .map(id -> new Member(id, findOwnershipEpoch(id)))
                        .toList();
        return new LegacyParty(
                groupId,
                token.issuedAtMs(),
                token.expiresAtMs(),
                listed,
                pendingIds,
                unadmittedIds,
                minInvitationVersion);
    }

    LegacyParty withOwnershipEpoch(long avatarId, long ownershipEpoch) {
        List<Member> updated = members.stream()
                .map(member -> member.avatarId == avatarId ? new Member(avatarId, ownershipEpoch) : member)
                .toList();
        return new LegacyParty(
                groupId, issuedAtMs, expiresAtMs, updated, pendingIds, unadmittedIds, minInvitationVersion);
    }

    LegacyParty withPendingIds(List<Long> avatarIds) {
        return new LegacyParty(
                groupId, issuedAtMs, expiresAtMs, members, avatarIds, unadmittedIds, minInvitationVersion);
    }

    LegacyParty withUnadmittedIds(List<Long> avatarIds) {
        return new LegacyParty(groupId, issuedAtMs, expiresAtMs, members, pendingIds, avatarIds, minInvitationVersion);
    }

    LegacyParty withMinInvitationVersion(long rosterVersion) {
        return new LegacyParty(groupId, issuedAtMs, expiresAtMs, members, pendingIds, unadmittedIds, rosterVersion);
    }
}
