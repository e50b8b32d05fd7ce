package dev.throng.world.migration;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.Roster;
import dev.throng.world.entity.Invitations;
import java.util.List;
import java.util.OptionalLong;

/** An avatar's side of friend groups in formats 2 to 5. */
final class LegacyMemberships {
    private static final int MAX_FORMAT_3_INVITATIONS = 16;

    private static final long ENDED_CLAIM_VERSION = Long.MAX_VALUE;

    private final LegacyOutbox sender;

    LegacyMemberships(LegacyOutbox sender) {
        this.sender = sender;
    }

    void applyToken(LegacyAvatar avatar, LegacyIdentity token, Roster admittedRoster) {
        boolean format3 = isFormat3Entry();
        LegacyIdentity claims =
                format3 ? (avatar.isSuperseded(token) ? null : token) : avatar.findEffectiveClaims(token);
        if (claims == null) {
            onRosterChanged(avatar, admittedRoster);
            return;
        }
        long partyId = claims.party().groupId();
        long formerPartyId = format3 ? avatar.claimedParty.groupId() : avatar.getClaimedPartyId();
        if (!format3) {
            if (avatar.mayHaveUnrecordedClaim() && avatar.groupId() != partyId) {
                sender.sendToGroup(new LegacyGroupMessage.WithdrawIfListed(
                        new LegacyGroupMessage.Withdraw(avatar.groupId(), avatar.id, avatar.ownershipEpoch)));
            }
            avatar.recordExpiry(claims);
        }
        avatar.acceptToken(claims);
        if (partyId != formerPartyId) {
            withdraw(avatar, formerPartyId);
        }
        if (!hasOpenClaim(avatar, partyId)) {
            avatar.claimedParty = new Roster(partyId, 0, List.of());
        }
        onRosterChanged(avatar, admittedRoster);
        if (partyId != 0) {
            sender.sendToGroup(
                    new LegacyGroupMessage.Claim(claims, avatar.ownershipEpoch, avatar.claimedParty.version()));
        }
    }

    void applyFormat2Token(LegacyAvatar avatar, boolean performer, Roster roster) {
        avatar.setPerformer(performer);
        if (roster.groupId() == avatar.groupId()) {
            if (roster.memberIds().contains(avatar.id)) {
                onRosterChanged(avatar, roster);
            } else if (isNewer(roster, avatar.pendingRoster)) {
                avatar.pendingRoster = roster;
            }
        } else if (avatar.pendingRoster.groupId() == 0 && roster.memberIds().contains(avatar.id)) {
            if (avatar.groupId() != 0) {
                sender.sendToGroup(new LegacyGroupMessage.Leave(avatar.groupId(), avatar.id, 0));
            }
            avatar.setRoster(roster);
        }
    }

    void reportPresence(LegacyAvatar avatar, boolean online) {
        if (avatar.groupId() != 0) {
            var presence = new LegacyGroupMessage.Presence(
                    avatar.groupId(), avatar.id, online, avatar.getRoster().version());
            sender.sendToGroup(
                    isFormat3Entry()
                            ? presence
                            : new LegacyGroupMessage.OrderedPresence(presence, avatar.ownershipEpoch));
        }
    }

    ActionStatus join(LegacyAvatar avatar, long groupId, boolean create) {
        if (avatar.groupId() != 0) {
            return ActionStatus.ALREADY_IN_GROUP;
        }
        var join = new LegacyGroupMessage.Join(groupId, avatar.id, avatar.lastInputSequence(), create);
        OptionalLong rosterVersion = avatar.invitations.findRosterVersion(groupId);
        if (rosterVersion.isPresent()) {
            return requestChange(avatar, new LegacyGroupMessage.AcceptInvitation(join, rosterVersion.getAsLong()));
        }
        return create || avatar.invitedGroupIds.containsLong(groupId)
                ? requestChange(avatar, join)
                : ActionStatus.NOT_INVITED;
    }

    ActionStatus leave(LegacyAvatar avatar) {
        long groupId = avatar.groupId();
        if (groupId == 0) {
            return ActionStatus.NOT_IN_GROUP;
        }
        ActionStatus status = requestChange(
                avatar,
                isFormat3Entry()
                        ? new LegacyGroupMessage.Leave(groupId, avatar.id, avatar.lastInputSequence())
                        : new LegacyGroupMessage.OrderedLeave(
                                groupId, avatar.id, avatar.lastInputSequence(), avatar.ownershipEpoch));
        if (status == ActionStatus.PENDING && sender.getEntryFormatVersion() >= 5 && hasOpenClaim(avatar, groupId)) {
            avatar.claimedParty = new Roster(groupId, ENDED_CLAIM_VERSION, List.of());
        }
        return status;
    }

    boolean canChatToGroup(LegacyAvatar avatar) {
        return avatar.groupId() != 0 && (isFormat3Entry() || avatar.pendingRoster.groupId() != avatar.groupId());
    }

    ActionStatus invite(LegacyAvatar inviter, long targetId, int regionHint) {
        if (inviter.groupId() == 0) {
            return ActionStatus.NOT_IN_GROUP;
        }
        LegacyEntityMessage.Origin origin = LegacyEntityMessage.Origin.of(inviter);
        sender.sendToEntity(
                targetId,
                regionHint,
                isFormat3Entry()
                        ? new LegacyEntityMessage.Format3Invite(origin, inviter.groupId())
                        : new LegacyEntityMessage.Invite(
                                origin, inviter.groupId(), inviter.getRoster().version()));
        return ActionStatus.PENDING;
    }

    ActionStatus onInvite(LegacyAvatar avatar, LegacyEntityMessage.Invite invite) {
        long inviterId = invite.origin().actorId();
        var invitation = new Invitations.Invitation(
                invite.groupId(), invite.rosterVersion(), inviterId, avatar.getSessionEpoch());
        if (!avatar.invitations.hasRoomFor(invitation)) {
            return ActionStatus.BUSY;
        }
        avatar.invitations = avatar.invitations.withInvitation(invitation);
        avatar.markChanged();
        return ActionStatus.OK;
    }

    void onFormat3Invite(LegacyAvatar avatar, LegacyEntityMessage.Format3Invite invite) {
        avatar.invitedGroupIds.removeLong(invite.groupId());
        if (avatar.invitedGroupIds.size() == MAX_FORMAT_3_INVITATIONS) {
            avatar.invitedGroupIds.removeAt(0);
        }
        avatar.invitedGroupIds.addLong(invite.groupId());
        avatar.markChanged();
    }

    void onReply(LegacyAvatar avatar, LegacyEntityMessage.GroupReply reply) {
        if (reply.status() == ActionStatus.OK) {
            Roster roster = isNewer(avatar.pendingRoster, reply.roster()) ? avatar.pendingRoster : reply.roster();
            if (!reply.roster().memberIds().contains(avatar.id)
                    || !roster.memberIds().contains(avatar.id)) {
                roster = Roster.NONE;
            }
            removeInvitations(avatar, roster.groupId());
            setRoster(avatar, roster);
        }
        if (!avatar.isOnline()) {
            reportPresence(avatar, false);
        }
        avatar.pendingRoster = Roster.NONE;
        avatar.complete(reply.sequence(), reply.status());
        followParty(avatar, reply.roster());
    }

    void onRosterPublished(LegacyAvatar avatar, Roster roster) {
        onRosterChanged(avatar, roster);
        long groupId = roster.groupId();
        if (!isFormat3Entry()
                && groupId != avatar.groupId()
                && !hasOpenClaim(avatar, groupId)
                && groupId != avatar.pendingRoster.groupId()
                && roster.memberIds().contains(avatar.id)) {
            sender.sendToGroup(new LegacyGroupMessage.NotJoined(groupId, avatar.id));
        }
    }

    void onQuery(LegacyAvatar avatar, Roster roster) {
        onRosterChanged(avatar, roster);
        if (avatar.groupId() == roster.groupId()) {
            reportPresence(avatar, avatar.isOnline());
        }
    }

    private void onRosterChanged(LegacyAvatar avatar, Roster roster) {
        if (isNewer(roster, avatar.getRoster()) && roster.memberIds().contains(avatar.id)) {
            setRoster(avatar, roster);
        } else if (isNewer(roster, avatar.getRoster())) {
            removeInvitations(avatar, roster.groupId());
            setRoster(avatar, Roster.NONE);
        } else if (isNewer(roster, avatar.pendingRoster)) {
            avatar.pendingRoster = roster;
        }
        followParty(avatar, roster);
    }

    private void followParty(LegacyAvatar avatar, Roster received) {
        if (isNewer(received, avatar.claimedParty)) {
            avatar.claimedParty = received;
        }
        Roster party = avatar.claimedParty;
        if (avatar.pendingRoster.groupId() != 0 || party.memberIds().isEmpty()) {
            return;
        }
        avatar.claimedParty = new Roster(party.groupId(), party.version(), List.of());
        if (avatar.groupId() != party.groupId() && party.memberIds().contains(avatar.id)) {
            withdraw(avatar, avatar.groupId());
            setRoster(avatar, party);
            if (avatar.isOnline()) {
                reportPresence(avatar, true);
            }
        }
    }

    private void withdraw(LegacyAvatar avatar, long groupId) {
        if (groupId != 0) {
            sender.sendToGroup(new LegacyGroupMessage.Withdraw(groupId, avatar.id, avatar.ownershipEpoch));
            if (avatar.groupId() == groupId) {
                setRoster(avatar, Roster.NONE);
            }
        }
    }

    private ActionStatus requestChange(LegacyAvatar avatar, LegacyGroupMessage message) {
        if (avatar.pendingRoster.groupId() != 0) {
            return ActionStatus.BUSY;
        }
        avatar.pendingRoster = new Roster(message.groupId(), 0, List.of());
        sender.sendToGroup(message);
        return ActionStatus.PENDING;
    }

    private boolean isFormat3Entry() {
        return sender.getEntryFormatVersion() <= 3;
    }

    private static boolean hasOpenClaim(LegacyAvatar avatar, long partyId) {
        return avatar.claimedParty.groupId() == partyId && avatar.claimedParty.version() != ENDED_CLAIM_VERSION;
    }

    private static void removeInvitations(LegacyAvatar avatar, long groupId) {
        avatar.invitedGroupIds.removeLong(groupId);
        avatar.invitations = avatar.invitations.withoutGroup(groupId);
    }

    private static boolean isNewer(Roster candidate, Roster known) {
        return candidate.groupId() == known.groupId() && candidate.version() > known.version();
    }

    private void setRoster(LegacyAvatar avatar, Roster roster) {
        if (!isFormat3Entry()) {
            avatar.recordMembershipChanges(roster);
        }
        avatar.setRoster(roster);
        avatar.markChanged();
    }
}
