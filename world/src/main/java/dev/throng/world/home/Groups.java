package dev.throng.world.home;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.entity.MessageSender;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** The replicated rosters of the groups that one home shard owns. */
final class Groups {
    private record Group(Roster roster, List<Long> onlineMemberIds) {}

    private record ClaimOutcome(Party party, List<Long> memberIds) {}

    private final MessageSender sender;
    private final HashedTable<Group> groups = HashedTable.of(Group.class, group -> group.roster.groupId());
    private final HashedTable<Party> parties = HashedTable.of(Party.class, Party::groupId);

    Groups(MessageSender sender) {
        this.sender = sender;
    }

    @Nullable
    Roster findRoster(long groupId) {
        Group group = groups.get(groupId);
        return group == null ? null : group.roster;
    }

    boolean hasOnlineMember(long groupId) {
        Group group = groups.get(groupId);
        return group != null && !group.onlineMemberIds.isEmpty();
    }

    int size() {
        return groups.size();
    }

    HashedTable<?> getGroupTable() {
        return groups;
    }

    HashedTable<?> getPartyTable() {
        return parties;
    }

    void createParty(Roster party) {
        if (groups.get(party.groupId()) == null) {
            List<Long> memberIds =
                    party.memberIds().stream().distinct().sorted().toList();
            groups.put(new Group(new Roster(party.groupId(), 1, memberIds), List.of()));
        }
    }

    /** Returns whether applying {@code claim} would change who is in an existing party. */
    boolean changesRoster(GroupMessage.Claim claim) {
        Roster roster = findRoster(claim.groupId());
        return roster != null && !evaluateClaim(roster, claim).memberIds.equals(roster.memberIds());
    }

    void apply(GroupMessage message) {
        Group group = getGroup(message.groupId());
        long avatarId = message.avatarId();
        boolean member = group.roster.memberIds().contains(avatarId);
        switch (message) {
            case GroupMessage.Join join -> {
                ActionStatus status = ActionStatus.OK;
                if (group.roster.memberIds().isEmpty() && !join.create()) {
                    status = ActionStatus.NOT_FOUND;
                } else if (!member && group.roster.memberIds().size() == Limits.MAX_GROUP_SIZE) {
                    status = ActionStatus.GROUP_FULL;
                } else {
                    group = changeMembership(group, avatarId, true);
                }
                sender.sendToEntity(avatarId, 0, new EntityMessage.GroupReply(join.sequence(), status, group.roster));
            }
            case GroupMessage.Leave leave -> {
                Roster roster = changeMembership(group, avatarId, false).roster;
                if (leave.sequence() != 0) {
                    sender.sendToEntity(
                            avatarId, 0, new EntityMessage.GroupReply(leave.sequence(), ActionStatus.OK, roster));
                }
            }
            case GroupMessage.Claim claim -> applyClaim(group, claim);
            case GroupMessage.Withdraw withdraw -> applyWithdrawal(group, withdraw);
            case GroupMessage.Presence presence -> {
                if (member) {
                    groups.put(new Group(group.roster, setMember(group.onlineMemberIds, avatarId, presence.online())));
                    if (presence.rosterVersion() < group.roster.version()) {
                        sendRoster(avatarId, group.roster);
                    }
                }
            }
        }
    }

    private Group getGroup(long groupId) {
        Group group = groups.get(groupId);
        return group != null ? group : new Group(new Roster(groupId, 0, List.of()), List.of());
    }

    /**
     * A token with another member list removes everyone whom it does not list, and adds those whom the previous list
     * lacked. The same list again changes nobody else, so it does not undo what the players did in the world.
     */
    private ClaimOutcome evaluateClaim(Roster roster, GroupMessage.Claim claim) {
        Party known =
                Objects.requireNonNullElseGet(parties.get(roster.groupId()), () -> Party.createWithoutToken(roster));
        Party party = known.isNewerThan(claim.identity()) ? known : known.withToken(claim.identity());
        List<Long> knownIds = known.listMemberIds();
        List<Long> listedIds = party.listMemberIds();
        List<Long> memberIds = listedIds.equals(knownIds)
                ? roster.memberIds()
                : listedIds.stream()
                        .filter(id ->
                                !knownIds.contains(id) || roster.memberIds().contains(id))
                        .toList();
        long avatarId = claim.avatarId();
        if (!listedIds.contains(avatarId) || claim.ownershipEpoch() < party.findOwnershipEpoch(avatarId)) {
            return new ClaimOutcome(party, memberIds);
        }
        // Invited avatars can have filled the group since this member left it.
        boolean full = memberIds.size() == Limits.MAX_GROUP_SIZE;
        return new ClaimOutcome(
                party.withOwnershipEpoch(avatarId, claim.ownershipEpoch()),
                full ? memberIds : setMember(memberIds, avatarId, true));
    }

    private void applyClaim(Group group, GroupMessage.Claim claim) {
        ClaimOutcome outcome = evaluateClaim(group.roster, claim);
        parties.put(outcome.party);
        Roster roster = group.roster;
        Set<Long> recipientIds = new TreeSet<>();
        if (!outcome.memberIds.equals(roster.memberIds())) {
            recipientIds.addAll(roster.memberIds());
            recipientIds.addAll(outcome.memberIds);
            List<Long> onlineIds = group.onlineMemberIds.stream()
                    .filter(outcome.memberIds::contains)
                    .toList();
            roster = storeNextVersion(group, outcome.memberIds, onlineIds).roster;
        }
        if (claim.rosterVersion() < roster.version()) {
            recipientIds.add(claim.avatarId());
        }
        for (long recipientId : recipientIds) {
            sendRoster(recipientId, roster);
        }
    }

    private void applyWithdrawal(Group group, GroupMessage.Withdraw withdraw) {
        long avatarId = withdraw.avatarId();
        Party party = parties.get(withdraw.groupId());
        if (party != null) {
            if (withdraw.ownershipEpoch() < party.findOwnershipEpoch(avatarId)) {
                return;
            }
            parties.put(party.withOwnershipEpoch(avatarId, withdraw.ownershipEpoch()));
        }
        if (group.roster.memberIds().contains(avatarId)) {
            // The avatar is told too, since a later join can have overtaken this message.
            sendRoster(avatarId, changeMembership(group, avatarId, false).roster);
        }
    }

    private Group changeMembership(Group group, long avatarId, boolean member) {
        Group changed = storeNextVersion(
                group,
                setMember(group.roster.memberIds(), avatarId, member),
                setMember(group.onlineMemberIds, avatarId, member));
        for (long memberId : changed.roster.memberIds()) {
            if (memberId != avatarId) {
                sendRoster(memberId, changed.roster);
            }
        }
        return changed;
    }

    /** An empty party is kept, so that its versions still grow when a token fills it again. */
    private Group storeNextVersion(Group group, List<Long> memberIds, List<Long> onlineMemberIds) {
        long groupId = group.roster.groupId();
        var changed = new Group(new Roster(groupId, group.roster.version() + 1, memberIds), onlineMemberIds);
        if (memberIds.isEmpty() && parties.get(groupId) == null) {
            groups.remove(groupId);
        } else {
            groups.put(changed);
        }
        return changed;
    }

    private void sendRoster(long avatarId, Roster roster) {
        sender.sendToEntity(avatarId, 0, new EntityMessage.RosterChanged(roster));
    }

    /** Returns {@code ids} in ascending order, with or without {@code id}. */
    private static List<Long> setMember(List<Long> ids, long id, boolean present) {
        Set<Long> changed = new TreeSet<>(ids);
        if (present) {
            changed.add(id);
        } else {
            changed.remove(id);
        }
        return List.copyOf(changed);
    }
}
