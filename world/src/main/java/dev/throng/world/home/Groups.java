package dev.throng.world.home;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.game.RosterVersions;
import dev.throng.protocol.node.GroupUpdate;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.entity.MessageSender;
import dev.throng.world.home.GroupStreams.Group;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * The replicated rosters of the groups that one home shard owns.
 *
 * <p>A stored roster includes the pending avatars, which a party lists but which have not joined. They count towards its size. A roster
 * that is sent to an avatar has only those that have joined, and that avatar itself. Only an avatar's own message makes it join.
 */
final class Groups {

    /** {@code accepted} tells whether the party lists the claimant, and no later message of it has arrived. */
    private record ClaimOutcome(Party party, List<Long> memberIds, boolean accepted) {}

    private final MessageSender sender;
    private final GroupStreams streams;
    private final HashedTable<Party> parties = HashedTable.createCaching(Party.class, Party::groupId);

    /** The groups whose members get the roster once, after the entry's messages. It is empty between entries. */
    private final Set<Long> unpublishedGroupIds = new TreeSet<>();

    Groups(MessageSender sender, GroupStreams streams) {
        this.streams = streams;
        this.sender = sender;
    }

    /** Returns the stored roster, which includes the pending avatars. */
    @Nullable
    Roster findRoster(long groupId) {
        Group group = streams.findGroup(groupId);
        return group == null ? null : group.roster();
    }

    /** Returns the stored {@code roster} without the pending avatars other than {@code avatarId}. */
    Roster filterRoster(Roster roster, long avatarId) {
        return filterRoster(roster, avatarId, listPendingIds(roster.groupId()));
    }

    /** See {@link GroupStreams#readStream}. */
    GroupUpdate readStream(long groupId, long afterSequence, boolean requested) {
        return streams.readStream(groupId, afterSequence, requested, roster -> filterRoster(roster, 0));
    }

    boolean hasOnlineMember(long groupId) {
        Group group = streams.findGroup(groupId);
        return group != null && !group.onlineMemberIds().isEmpty();
    }

    /** Counts the pending avatars too. */
    int countOfflineMembers(long groupId) {
        Group group = streams.getGroup(groupId);
        return group.roster().memberIds().size() - group.onlineMemberIds().size();
    }

    /** Returns the offline members of a group for which no admission has counted capacity. */
    List<Long> listUnadmittedIds(long groupId) {
        Party party = parties.get(groupId);
        return party == null ? List.of() : party.unadmittedIds();
    }

    /** Call it when a group enters the world: earlier admissions hold no capacity any more. */
    void revokeAdmissions(long groupId) {
        Party party = isParty(groupId) ? parties.get(groupId) : Party.createForWorldGroup(groupId);
        if (party != null) {
            storeUnadmittedIds(party, listOfflineIds(streams.getGroup(groupId)));
        }
    }

    void removeUnadmittedIds(long groupId, List<Long> avatarIds) {
        Party party = parties.get(groupId);
        if (party != null && party.unadmittedIds().stream().anyMatch(avatarIds::contains)) {
            storeUnadmittedIds(
                    party,
                    party.unadmittedIds().stream()
                            .filter(id -> !avatarIds.contains(id))
                            .toList());
        }
    }

    HashedTable<?> getGroupTable() {
        return streams.getGroupTable();
    }

    HashedTable<?> getPartyTable() {
        return parties;
    }

    /** Returns whether applying {@code claim} would change who is in an existing party. */
    boolean changesRoster(GroupMessage.Claim claim) {
        Roster roster = findRoster(claim.groupId());
        return roster != null
                && !evaluateClaim(roster, getParty(roster), claim).memberIds.equals(roster.memberIds());
    }

    /** Applies the member list of a login that can still fail, so the claimant does not join. */
    void updateParty(GroupMessage.Claim claim) {
        applyClaim(streams.getGroup(claim.groupId()), claim, false);
    }

    void apply(GroupMessage message) {
        Group group = streams.getGroup(message.groupId());
        long avatarId = message.avatarId();
        boolean member = group.roster().memberIds().contains(avatarId);
        switch (message) {
            case GroupMessage.Join join -> applyJoin(group, join, 0);
            case GroupMessage.AcceptInvitation accept -> applyJoin(group, accept.join(), accept.rosterVersion());
            case GroupMessage.OrderedLeave leave -> {
                // The avatar awaits the reply, so the leave applies even if a later message has overtaken it.
                tryAdvanceEpoch(leave.groupId(), avatarId, leave.ownershipEpoch());
                applyLeave(group, avatarId, leave.sequence());
            }
            case GroupMessage.Claim claim -> applyClaim(group, claim, true);
            case GroupMessage.Withdraw withdraw -> applyWithdrawal(group, withdraw);
            case GroupMessage.WithdrawIfListed(GroupMessage.Withdraw withdraw) -> {
                if (getParty(group.roster()).listMemberIds().contains(avatarId)) {
                    applyWithdrawal(group, withdraw);
                }
            }
            case GroupMessage.Presence presence -> {
                if (member) {
                    applyPresence(group, presence);
                }
            }
            case GroupMessage.OrderedPresence(GroupMessage.Presence presence, long ownershipEpoch) -> {
                if (member && tryAdvanceEpoch(message.groupId(), avatarId, ownershipEpoch)) {
                    applyPresence(group, presence);
                }
            }
            case GroupMessage.Chat _ ->
                throw new IllegalArgumentException("message=%s changes no roster".formatted(message));
            case GroupMessage.NotJoined _ -> {
                if (member) {
                    markPending(group, avatarId);
                }
            }
        }
    }

    /** Call it after the entry's messages. The members of a party join together, and would otherwise each get every version. */
    void publishRosters() {
        for (long groupId : unpublishedGroupIds) {
            Roster roster = streams.getGroup(groupId).roster();
            sendRoster(filterRoster(roster, 0).memberIds(), roster);
        }
        unpublishedGroupIds.clear();
    }

    private Party getParty(Roster roster) {
        return Objects.requireNonNullElseGet(parties.get(roster.groupId()), () -> Party.createWithoutToken(roster));
    }

    private List<Long> listPendingIds(long groupId) {
        Party party = parties.get(groupId);
        return party == null ? List.of() : party.pendingIds();
    }

    private void applyJoin(Group group, GroupMessage.Join join, long invitationVersion) {
        List<Long> memberIds = group.roster().memberIds();
        ActionStatus status = ActionStatus.OK;
        if (memberIds.isEmpty() && !join.create()) {
            status = ActionStatus.NOT_FOUND;
        } else if (isParty(join.groupId())
                && invitationVersion < getParty(group.roster()).minInvitationVersion()) {
            status = ActionStatus.NOT_INVITED;
        } else if (!memberIds.contains(join.avatarId()) && memberIds.size() == Limits.MAX_GROUP_SIZE) {
            status = ActionStatus.GROUP_FULL;
        } else {
            group = changeMembership(group, join.avatarId(), true);
        }
        sendReply(join.avatarId(), join.sequence(), status, group.roster());
    }

    /**
     * A token with another member list removes everyone whom it does not list, and adds those whom the previous list
     * lacked. The same list again changes nobody else, so it does not undo what the players did in the world.
     */
    private static ClaimOutcome evaluateClaim(Roster roster, Party known, GroupMessage.Claim claim) {
        Party party = known.isNewerThan(claim.identity()) ? known : known.withToken(claim.identity());
        List<Long> knownIds = known.listMemberIds();
        List<Long> listedIds = party.members().equals(known.members()) ? knownIds : party.listMemberIds();
        List<Long> memberIds = listedIds.equals(knownIds)
                ? roster.memberIds()
                : listedIds.stream()
                        .filter(id ->
                                !knownIds.contains(id) || roster.memberIds().contains(id))
                        .toList();
        long avatarId = claim.avatarId();
        if (!listedIds.contains(avatarId) || claim.ownershipEpoch() < party.findOwnershipEpoch(avatarId)) {
            return new ClaimOutcome(party, memberIds, false);
        }
        // Invited avatars can have filled the group since this member left it.
        boolean full = memberIds.size() == Limits.MAX_GROUP_SIZE;
        return new ClaimOutcome(
                party.withOwnershipEpoch(avatarId, claim.ownershipEpoch()),
                full ? memberIds : setMember(memberIds, avatarId, true),
                true);
    }

    private void applyClaim(Group group, GroupMessage.Claim claim, boolean joins) {
        Party known = getParty(group.roster());
        ClaimOutcome outcome = evaluateClaim(group.roster(), known, claim);
        List<Long> formerIds = group.roster().memberIds();
        List<Long> memberIds = outcome.memberIds;
        Party party = outcome.party;
        boolean changed = !memberIds.equals(formerIds);
        // An avatar that has left is removed from the list alone.
        boolean removes = lacksAny(memberIds, formerIds) || lacksAny(party.listMemberIds(), known.listMemberIds());

        changed |= removes;
        if (changed) {
            party = party.withPendingIds(listAddedOrMarkedIds(memberIds, formerIds, known.pendingIds()))
                    .withUnadmittedIds(listAddedOrMarkedIds(memberIds, formerIds, known.unadmittedIds()));
        }
        party = party.withMinInvitationVersion(
                removes ? RosterVersions.getNextVersion(group.roster()) : Math.max(1, known.minInvitationVersion()));
        parties.put(party);
        Set<Long> recipientIds = new TreeSet<>();
        if (changed) {
            recipientIds.addAll(formerIds);
            recipientIds.addAll(memberIds);
            recipientIds.removeAll(party.pendingIds());
            group = storeNextVersion(
                    group,
                    memberIds,
                    group.onlineMemberIds().stream().filter(memberIds::contains).toList());
        }
        if (joins && outcome.accepted) {
            group = markJoined(group, claim.avatarId());
        }
        if (claim.rosterVersion() < group.roster().version() && !isPublicationDue(claim.avatarId(), group.roster())) {
            recipientIds.add(claim.avatarId());
        }
        sendRoster(List.copyOf(recipientIds), group.roster());
        for (long pendingId : changed ? listPendingIds(claim.groupId()) : List.<Long>of()) {
            if (!formerIds.contains(pendingId)) {
                sendQuery(pendingId, group.roster());
            }
        }
    }

    private void applyWithdrawal(Group group, GroupMessage.Withdraw withdraw) {
        long avatarId = withdraw.avatarId();
        if (tryAdvanceEpoch(withdraw.groupId(), avatarId, withdraw.ownershipEpoch())
                && group.roster().memberIds().contains(avatarId)) {
            // The avatar is told too, since a later join can have overtaken this message.
            sendRoster(
                    List.of(avatarId), changeMembership(group, avatarId, false).roster());
        }
    }

    private void applyLeave(Group group, long avatarId, long sequence) {
        Roster roster = changeMembership(group, avatarId, false).roster();
        if (sequence != 0) {
            sendReply(avatarId, sequence, ActionStatus.OK, roster);
        }
    }

    private void applyPresence(Group group, GroupMessage.Presence presence) {
        long avatarId = presence.avatarId();
        Roster roster = markJoined(group, avatarId).roster();
        if (presence.online()) {
            removeUnadmittedIds(presence.groupId(), List.of(avatarId));
        }
        streams.appendChange(roster, setMember(group.onlineMemberIds(), avatarId, presence.online()));
        if (presence.rosterVersion() < roster.version()) {
            sendCurrentRoster(avatarId, roster);
        }
    }

    /** Records the epoch of a listed avatar's message. Returns false if a later message has overtaken it. */
    private boolean tryAdvanceEpoch(long groupId, long avatarId, long ownershipEpoch) {
        Party party = parties.get(groupId);
        if (party != null) {
            if (ownershipEpoch < party.findOwnershipEpoch(avatarId)) {
                return false;
            }
            parties.put(party.withOwnershipEpoch(avatarId, ownershipEpoch));
        }
        return true;
    }

    private void storeUnadmittedIds(Party party, List<Long> avatarIds) {
        if (isParty(party.groupId()) || !avatarIds.isEmpty()) {
            parties.put(party.withUnadmittedIds(avatarIds));
        } else {
            parties.remove(party.groupId());
        }
    }

    private Group markJoined(Group group, long avatarId) {
        return setPending(group.roster().groupId(), avatarId, false)
                ? storeUnpublishedVersion(group, group.onlineMemberIds())
                : group;
    }

    /** The avatar is asked again, since its later claim can have overtaken its denial. */
    private void markPending(Group group, long avatarId) {
        if (setPending(group.roster().groupId(), avatarId, true)) {
            sendQuery(
                    avatarId,
                    storeUnpublishedVersion(group, setMember(group.onlineMemberIds(), avatarId, false))
                            .roster());
        }
    }

    /** Returns whether the group is a party, and this has changed it. */
    private boolean setPending(long groupId, long avatarId, boolean pending) {
        Party party = parties.get(groupId);
        if (party == null || !isParty(groupId) || party.pendingIds().contains(avatarId) == pending) {
            return false;
        }
        parties.put(party.withPendingIds(setMember(party.pendingIds(), avatarId, pending)));
        return true;
    }

    private Group changeMembership(Group group, long avatarId, boolean member) {
        setPending(group.roster().groupId(), avatarId, false);
        removeUnadmittedIds(group.roster().groupId(), List.of(avatarId));
        Group changed = storeNextVersion(
                group,
                setMember(group.roster().memberIds(), avatarId, member),
                setMember(group.onlineMemberIds(), avatarId, member));
        sendRoster(setMember(filterRoster(changed.roster(), 0).memberIds(), avatarId, false), changed.roster());
        return changed;
    }

    private Group storeUnpublishedVersion(Group group, List<Long> onlineMemberIds) {
        unpublishedGroupIds.add(group.roster().groupId());
        return storeNextVersion(group, group.roster().memberIds(), onlineMemberIds);
    }

    private Group storeNextVersion(Group group, List<Long> memberIds, List<Long> onlineMemberIds) {
        return streams.appendChange(
                new Roster(group.roster().groupId(), RosterVersions.getNextVersion(group.roster()), memberIds),
                onlineMemberIds);
    }

    private boolean isPublicationDue(long avatarId, Roster roster) {
        return unpublishedGroupIds.contains(roster.groupId())
                && roster.memberIds().contains(avatarId)
                && !listPendingIds(roster.groupId()).contains(avatarId);
    }

    private void sendCurrentRoster(long avatarId, Roster roster) {
        if (!isPublicationDue(avatarId, roster)) {
            sendRoster(List.of(avatarId), roster);
        }
    }

    private void sendRoster(List<Long> avatarIds, Roster roster) {
        List<Long> pendingIds = listPendingIds(roster.groupId());
        for (long avatarId : avatarIds) {
            sender.sendToEntity(
                    avatarId, 0, new EntityMessage.RosterChanged(filterRoster(roster, avatarId, pendingIds)));
        }
    }

    private void sendQuery(long avatarId, Roster roster) {
        sender.sendToEntity(avatarId, 0, new EntityMessage.MembershipQuery(filterRoster(roster, avatarId)));
    }

    private void sendReply(long avatarId, long sequence, ActionStatus status, Roster roster) {
        sender.sendToEntity(
                avatarId, 0, new EntityMessage.GroupReply(sequence, status, filterRoster(roster, avatarId)));
    }

    private static boolean isParty(long groupId) {
        return groupId <= Ids.MAX_STUDIO_ID;
    }

    private static boolean lacksAny(List<Long> ids, List<Long> requiredIds) {
        return !ids.equals(requiredIds) && !ids.containsAll(requiredIds);
    }

    private static List<Long> listAddedOrMarkedIds(List<Long> memberIds, List<Long> formerIds, List<Long> markedIds) {
        return memberIds.stream()
                .filter(id -> !formerIds.contains(id) || markedIds.contains(id))
                .toList();
    }

    private static List<Long> listOfflineIds(Group group) {
        return group.roster().memberIds().stream()
                .filter(id -> !group.onlineMemberIds().contains(id))
                .toList();
    }

    private static Roster filterRoster(Roster roster, long avatarId, List<Long> pendingIds) {
        int versionOffset = pendingIds.indexOf(avatarId) + 1;
        return new Roster(
                roster.groupId(),
                roster.version() + versionOffset,
                roster.memberIds().stream()
                        .filter(id -> id == avatarId || !pendingIds.contains(id))
                        .toList());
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
