package dev.throng.world.migration;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.replication.storage.BlobStore;
import dev.throng.world.home.HashedTable;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;

/** The rosters of a home shard in formats 2 to 5. */
final class LegacyGroups {
    record Group(Roster roster, List<Long> onlineMemberIds) {}

    private record ClaimOutcome(LegacyParty party, List<Long> memberIds, boolean accepted) {}

    private final LegacyOutbox sender;
    private final HashedTable<Group> groups = HashedTable.of(Group.class, group -> group.roster.groupId());
    private final HashedTable<LegacyParty> parties = new HashedTable<>(
            LegacyParty.class,
            BlobStore.HEAP,
            LegacyParty::groupId,
            (writer, party) -> party.write(writer),
            LegacyParty::read);

    private final Set<Long> unpublishedGroupIds = new TreeSet<>();

    LegacyGroups(LegacyOutbox sender) {
        this.sender = sender;
    }

    Roster filterRoster(Roster roster, long avatarId) {
        return filterRoster(roster, avatarId, listPendingIds(roster.groupId()));
    }

    boolean hasOnlineMember(long groupId) {
        Group group = groups.get(groupId);
        return group != null && !group.onlineMemberIds.isEmpty();
    }

    List<Long> listUnadmittedIds(long groupId) {
        LegacyParty party = parties.get(groupId);
        return party == null ? List.of() : party.unadmittedIds();
    }

    void revokeAdmissions(long groupId) {
        LegacyParty party =
                isParty(groupId) || isFormat3Entry() ? parties.get(groupId) : LegacyParty.createForWorldGroup(groupId);
        if (party != null && party.isUpgraded()) {
            storeUnadmittedIds(party, listOfflineIds(getGroup(groupId)));
        }
    }

    void removeUnadmittedIds(long groupId, List<Long> avatarIds) {
        LegacyParty party = parties.get(groupId);
        if (party != null && party.unadmittedIds().stream().anyMatch(avatarIds::contains)) {
            storeUnadmittedIds(
                    party,
                    party.unadmittedIds().stream()
                            .filter(id -> !avatarIds.contains(id))
                            .toList());
        }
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

    void createFormat3Party(Roster party) {
        if (isFormat3Entry() && groups.get(party.groupId()) == null) {
            List<Long> memberIds =
                    party.memberIds().stream().distinct().sorted().toList();
            groups.put(new Group(new Roster(party.groupId(), 1, memberIds), List.of()));
        }
    }

    boolean needsUpgrade(long groupId) {
        Group group = isParty(groupId) ? groups.get(groupId) : null;
        return group != null && !getParty(group.roster).isUpgraded();
    }

    void upgradeParty(long groupId) {
        if (isFormat3Entry() || !needsUpgrade(groupId)) {
            return;
        }
        Group group = getGroup(groupId);
        List<Long> offlineIds = listOfflineIds(group);
        parties.put(getParty(group.roster).withMinInvitationVersion(1).withPendingIds(offlineIds));
        if (!offlineIds.isEmpty()) {
            Roster roster = storeNextVersion(group, group.roster.memberIds(), group.onlineMemberIds, false).roster;
            sendRoster(group.onlineMemberIds, roster);
            offlineIds.forEach(id -> sendQuery(id, roster));
        }
    }

    void updateParty(LegacyGroupMessage.Claim claim) {
        upgradeParty(claim.groupId());
        applyClaim(getGroup(claim.groupId()), claim, false);
    }

    void apply(LegacyGroupMessage message) {
        upgradeParty(message.groupId());
        Group group = getGroup(message.groupId());
        long avatarId = message.avatarId();
        boolean member = group.roster.memberIds().contains(avatarId);
        switch (message) {
            case LegacyGroupMessage.Join join -> applyJoin(group, join, 0);
            case LegacyGroupMessage.AcceptInvitation accept -> applyJoin(group, accept.join(), accept.rosterVersion());
            case LegacyGroupMessage.Leave leave -> applyLeave(group, avatarId, leave.sequence());
            case LegacyGroupMessage.OrderedLeave leave -> {
                tryAdvanceEpoch(leave.groupId(), avatarId, leave.ownershipEpoch());
                applyLeave(group, avatarId, leave.sequence());
            }
            case LegacyGroupMessage.Claim claim -> applyClaim(group, claim, true);
            case LegacyGroupMessage.Withdraw withdraw -> applyWithdrawal(group, withdraw);
            case LegacyGroupMessage.WithdrawIfListed(LegacyGroupMessage.Withdraw withdraw) -> {
                if (getParty(group.roster).listMemberIds().contains(avatarId)) {
                    applyWithdrawal(group, withdraw);
                }
            }
            case LegacyGroupMessage.Presence presence -> {
                if (member) {
                    applyPresence(group, presence);
                }
            }
            case LegacyGroupMessage.OrderedPresence(LegacyGroupMessage.Presence presence, long ownershipEpoch) -> {
                if (member && tryAdvanceEpoch(message.groupId(), avatarId, ownershipEpoch)) {
                    applyPresence(group, presence);
                }
            }
            case LegacyGroupMessage.NotJoined _ -> {
                if (member) {
                    markPending(group, avatarId);
                }
            }
        }
    }

    void publishRosters() {
        for (long groupId : unpublishedGroupIds) {
            Roster roster = getGroup(groupId).roster;
            sendRoster(filterRoster(roster, 0).memberIds(), roster);
        }
        unpublishedGroupIds.clear();
    }

    private boolean isFormat3Entry() {
        return sender.getEntryFormatVersion() <= 3;
    }

    private Group getGroup(long groupId) {
        Group group = groups.get(groupId);
        return group != null ? group : new Group(new Roster(groupId, 0, List.of()), List.of());
    }

    private LegacyParty getParty(Roster roster) {
        return Objects.requireNonNullElseGet(
                parties.get(roster.groupId()), () -> LegacyParty.createWithoutToken(roster));
    }

    private List<Long> listPendingIds(long groupId) {
        LegacyParty party = parties.get(groupId);
        return party == null ? List.of() : party.pendingIds();
    }

    private void applyJoin(Group group, LegacyGroupMessage.Join join, long invitationVersion) {
        List<Long> memberIds = group.roster.memberIds();
        ActionStatus status = ActionStatus.OK;
        if (memberIds.isEmpty() && !join.create()) {
            status = ActionStatus.NOT_FOUND;
        } else if (isParty(join.groupId())
                && invitationVersion < getParty(group.roster).minInvitationVersion()) {
            status = ActionStatus.NOT_INVITED;
        } else if (!memberIds.contains(join.avatarId()) && memberIds.size() == Limits.MAX_GROUP_SIZE) {
            status = ActionStatus.GROUP_FULL;
        } else {
            group = changeMembership(group, join.avatarId(), true);
        }
        sendReply(join.avatarId(), join.sequence(), status, group.roster);
    }

    private static ClaimOutcome evaluateClaim(Roster roster, LegacyParty known, LegacyGroupMessage.Claim claim) {
        LegacyParty party = known.isNewerThan(claim.identity()) ? known : known.withToken(claim.identity());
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
            return new ClaimOutcome(party, memberIds, false);
        }
        boolean full = memberIds.size() == Limits.MAX_GROUP_SIZE;
        return new ClaimOutcome(
                party.withOwnershipEpoch(avatarId, claim.ownershipEpoch()),
                full ? memberIds : setMember(memberIds, avatarId, true),
                true);
    }

    private void applyClaim(Group group, LegacyGroupMessage.Claim claim, boolean joins) {
        LegacyParty known = getParty(group.roster);
        ClaimOutcome outcome = evaluateClaim(group.roster, known, claim);
        List<Long> formerIds = group.roster.memberIds();
        List<Long> memberIds = outcome.memberIds;
        LegacyParty party = outcome.party;
        boolean changed = !memberIds.equals(formerIds);
        boolean removes =
                !memberIds.containsAll(formerIds) || !party.listMemberIds().containsAll(known.listMemberIds());
        if (!isFormat3Entry()) {
            changed |= removes;
            party = party.withPendingIds(memberIds.stream()
                            .filter(id -> !formerIds.contains(id)
                                    || known.pendingIds().contains(id))
                            .toList())
                    .withUnadmittedIds(memberIds.stream()
                            .filter(id -> !formerIds.contains(id)
                                    || known.unadmittedIds().contains(id))
                            .toList())
                    .withMinInvitationVersion(
                            removes ? getNextVersion(group.roster, true) : Math.max(1, known.minInvitationVersion()));
        }
        parties.put(party);
        Set<Long> recipientIds = new TreeSet<>();
        if (changed) {
            recipientIds.addAll(formerIds);
            recipientIds.addAll(memberIds);
            recipientIds.removeAll(party.pendingIds());
            group = storeNextVersion(
                    group,
                    memberIds,
                    group.onlineMemberIds.stream().filter(memberIds::contains).toList(),
                    removes);
        }
        if (joins && outcome.accepted) {
            group = markJoined(group, claim.avatarId());
        }
        if (claim.rosterVersion() < group.roster.version() && !isPublicationDue(claim.avatarId(), group.roster)) {
            recipientIds.add(claim.avatarId());
        }
        sendRoster(List.copyOf(recipientIds), group.roster);
        for (long pendingId : listPendingIds(claim.groupId())) {
            if (!formerIds.contains(pendingId)) {
                sendQuery(pendingId, group.roster);
            }
        }
    }

    private void applyWithdrawal(Group group, LegacyGroupMessage.Withdraw withdraw) {
        long avatarId = withdraw.avatarId();
        if (tryAdvanceEpoch(withdraw.groupId(), avatarId, withdraw.ownershipEpoch())
                && group.roster.memberIds().contains(avatarId)) {
            sendRoster(List.of(avatarId), changeMembership(group, avatarId, false).roster);
        }
    }

    private void applyLeave(Group group, long avatarId, long sequence) {
        Roster roster = changeMembership(group, avatarId, false).roster;
        if (sequence != 0) {
            sendReply(avatarId, sequence, ActionStatus.OK, roster);
        }
    }

    private void applyPresence(Group group, LegacyGroupMessage.Presence presence) {
        long avatarId = presence.avatarId();
        Roster roster = markJoined(group, avatarId).roster;
        if (presence.online()) {
            removeUnadmittedIds(presence.groupId(), List.of(avatarId));
        }
        groups.put(new Group(roster, setMember(group.onlineMemberIds, avatarId, presence.online())));
        if (presence.rosterVersion() < roster.version()) {
            sendCurrentRoster(avatarId, roster);
        }
    }

    private boolean tryAdvanceEpoch(long groupId, long avatarId, long ownershipEpoch) {
        LegacyParty party = parties.get(groupId);
        if (party != null) {
            if (ownershipEpoch < party.findOwnershipEpoch(avatarId)) {
                return false;
            }
            parties.put(party.withOwnershipEpoch(avatarId, ownershipEpoch));
        }
        return true;
    }

    private void storeUnadmittedIds(LegacyParty party, List<Long> avatarIds) {
        if (isParty(party.groupId()) || !avatarIds.isEmpty()) {
            parties.put(party.withUnadmittedIds(avatarIds));
        } else {
            parties.remove(party.groupId());
        }
    }

    private Group markJoined(Group group, long avatarId) {
        return setPending(group.roster.groupId(), avatarId, false)
                ? storeUnpublishedVersion(group, group.onlineMemberIds, false)
                : group;
    }

    private void markPending(Group group, long avatarId) {
        if (setPending(group.roster.groupId(), avatarId, true)) {
            sendQuery(
                    avatarId,
                    storeUnpublishedVersion(group, setMember(group.onlineMemberIds, avatarId, false), true).roster);
        }
    }

    private boolean setPending(long groupId, long avatarId, boolean pending) {
        LegacyParty party = parties.get(groupId);
        if (party == null || !isParty(groupId) || party.pendingIds().contains(avatarId) == pending) {
            return false;
        }
        parties.put(party.withPendingIds(setMember(party.pendingIds(), avatarId, pending)));
        return true;
    }

    private Group changeMembership(Group group, long avatarId, boolean member) {
        setPending(group.roster.groupId(), avatarId, false);
        removeUnadmittedIds(group.roster.groupId(), List.of(avatarId));
        Group changed = storeNextVersion(
                group,
                setMember(group.roster.memberIds(), avatarId, member),
                setMember(group.onlineMemberIds, avatarId, member),
                !member);
        sendRoster(setMember(filterRoster(changed.roster, 0).memberIds(), avatarId, false), changed.roster);
        return changed;
    }

    private Group storeUnpublishedVersion(Group group, List<Long> onlineMemberIds, boolean removesMember) {
        unpublishedGroupIds.add(group.roster.groupId());
        return storeNextVersion(group, group.roster.memberIds(), onlineMemberIds, removesMember);
    }

    private Group storeNextVersion(
            Group group, List<Long> memberIds, List<Long> onlineMemberIds, boolean removesMember) {
        long groupId = group.roster.groupId();
        var changed =
                new Group(new Roster(groupId, getNextVersion(group.roster, removesMember), memberIds), onlineMemberIds);
        if (memberIds.isEmpty() && parties.get(groupId) == null) {
            groups.remove(groupId);
        } else {
            groups.put(changed);
        }
        return changed;
    }

    private long getNextVersion(Roster roster, boolean removesMember) {
        return isFormat3Entry() || !isParty(roster.groupId())
                ? roster.version() + 1
                : getNextPartyVersion(roster.version(), removesMember);
    }

    /** Each removal of a member started a new generation of versions. */
    private static long getNextPartyVersion(long version, boolean removesMember) {
        int versionStep = 51;
        int generationSize = 200 * versionStep;
        return removesMember
                ? Math.ceilDiv(version + versionStep, generationSize) * generationSize
                : version + versionStep;
    }

    private boolean isPublicationDue(long avatarId, Roster roster) {
        return unpublishedGroupIds.contains(roster.groupId())
                && filterRoster(roster, 0).memberIds().contains(avatarId);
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
                    avatarId, 0, new LegacyEntityMessage.RosterChanged(filterRoster(roster, avatarId, pendingIds)));
        }
    }

    private void sendQuery(long avatarId, Roster roster) {
        sender.sendToEntity(avatarId, 0, new LegacyEntityMessage.MembershipQuery(filterRoster(roster, avatarId)));
    }

    private void sendReply(long avatarId, long sequence, ActionStatus status, Roster roster) {
        sender.sendToEntity(
                avatarId, 0, new LegacyEntityMessage.GroupReply(sequence, status, filterRoster(roster, avatarId)));
    }

    private static boolean isParty(long groupId) {
        return groupId <= Ids.MAX_STUDIO_ID;
    }

    private static List<Long> listOfflineIds(Group group) {
        return group.roster.memberIds().stream()
                .filter(id -> !group.onlineMemberIds.contains(id))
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
