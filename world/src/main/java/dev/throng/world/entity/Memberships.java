package dev.throng.world.entity;

import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Roster;
import java.util.List;
import java.util.OptionalLong;

/** An avatar's side of friend groups. The group's home shard decides every change, one at a time per avatar. */
public final class Memberships {

    /** The version of a claim that a leave has ended. No roster is newer, so none brings the avatar back. */
    private static final long ENDED_CLAIM_VERSION = Long.MAX_VALUE;

    private final MessageSender sender;

    Memberships(MessageSender sender) {
        this.sender = sender;
    }

    /**
     * Applies the claims of a login, unless the avatar has had a newer token.
     *
     * @param admittedRoster the group that admitted the login, or {@link Roster#NONE}
     */
    public void applyToken(Avatar avatar, Identity token, Roster admittedRoster) {
        Identity claims = avatar.findEffectiveClaims(token);
        if (claims == null) {
            onRosterChanged(avatar, admittedRoster);
            return;
        }
        long partyId = claims.party().groupId();
        long formerPartyId = avatar.getClaimedPartyId();

        if (avatar.mayHaveUnrecordedClaim() && avatar.groupId() != partyId) {
            sender.sendToGroup(new GroupMessage.WithdrawIfListed(
                    new GroupMessage.Withdraw(avatar.groupId(), avatar.id, avatar.ownershipEpoch)));
        }
        avatar.recordExpiry(claims);
        avatar.acceptToken(claims);
        if (partyId != formerPartyId) {
            withdraw(avatar, formerPartyId);
        }
        if (!hasOpenClaim(avatar, partyId)) {
            avatar.claimedParty = new Roster(partyId, 0, List.of());
        }
        onRosterChanged(avatar, admittedRoster);
        if (partyId != 0) {
            sender.sendToGroup(new GroupMessage.Claim(claims, avatar.ownershipEpoch, avatar.claimedParty.version()));
        }
    }

    public void reportPresence(Avatar avatar, boolean online) {
        if (avatar.groupId() != 0) {
            var presence = new GroupMessage.Presence(
                    avatar.groupId(), avatar.id, online, avatar.getRoster().version());
            sender.sendToGroup(new GroupMessage.OrderedPresence(presence, avatar.ownershipEpoch));
        }
    }

    ActionStatus join(Avatar avatar, long groupId, boolean create) {
        if (avatar.groupId() != 0) {
            return ActionStatus.ALREADY_IN_GROUP;
        }
        var join = new GroupMessage.Join(groupId, avatar.id, avatar.lastInputSequence(), create);
        OptionalLong rosterVersion = avatar.invitations.findRosterVersion(groupId);
        if (rosterVersion.isPresent()) {
            return requestChange(avatar, new GroupMessage.AcceptInvitation(join, rosterVersion.getAsLong()));
        }
        return create ? requestChange(avatar, join) : ActionStatus.NOT_INVITED;
    }

    ActionStatus leave(Avatar avatar) {
        long groupId = avatar.groupId();
        if (groupId == 0) {
            return ActionStatus.NOT_IN_GROUP;
        }
        ActionStatus status = requestChange(
                avatar,
                new GroupMessage.OrderedLeave(groupId, avatar.id, avatar.lastInputSequence(), avatar.ownershipEpoch));
        if (status == ActionStatus.PENDING) {
            endClaim(avatar, groupId);
        }
        return status;
    }

    /** Unlike a leave, this awaits no answer. */
    void removeFromGroup(Avatar avatar) {
        long groupId = avatar.groupId();
        if (groupId != 0) {
            endClaim(avatar, groupId);
            removeInvitations(avatar, groupId);
            withdraw(avatar, groupId);
        }
    }

    /** The group's home shard numbers the chat, and answers. No chat follows a leave, even before that has its answer. */
    ActionStatus sendChat(Avatar avatar, String text) {
        if (avatar.groupId() == 0 || avatar.pendingRoster.groupId() == avatar.groupId()) {
            return ActionStatus.NOT_IN_GROUP;
        }
        if (avatar.chatOutbox.isFull()) {
            return ActionStatus.BUSY;
        }
        sendAfterChats(avatar, new GroupMessage.Chat(avatar.groupId(), avatar.id, avatar.lastInputSequence(), text));
        return ActionStatus.PENDING;
    }

    void onChatReply(Avatar avatar, EntityMessage.ChatReply reply) {
        avatar.chatOutbox = avatar.chatOutbox.applyReply(avatar.ownershipEpoch, sender);
        avatar.complete(reply.sequence(), reply.status());
    }

    ActionStatus invite(Avatar inviter, long targetId, int regionHint) {
        if (inviter.groupId() == 0) {
            return ActionStatus.NOT_IN_GROUP;
        }
        EntityMessage.Origin origin = EntityMessage.Origin.of(inviter);
        sender.sendToEntity(
                targetId,
                regionHint,
                new EntityMessage.Invite(
                        origin, inviter.groupId(), inviter.getRoster().version()));
        return ActionStatus.PENDING;
    }

    ActionStatus onInvite(Avatar avatar, EntityMessage.Invite invite) {
        long inviterId = invite.origin().actorId();
        var invitation = new Invitations.Invitation(
                invite.groupId(), invite.rosterVersion(), inviterId, avatar.getSessionEpoch());
        if (!avatar.invitations.hasRoomFor(invitation)) {
            return ActionStatus.BUSY;
        }
        avatar.invitations = avatar.invitations.withInvitation(invitation);
        avatar.emit(new EntityEvent.Invited(invite.groupId(), inviterId));
        return ActionStatus.OK;
    }

    void onReply(Avatar avatar, EntityMessage.GroupReply reply) {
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
            // The group counts a new member as online, and this one logged out before it knew the group.
            reportPresence(avatar, false);
        }
        avatar.pendingRoster = Roster.NONE;
        avatar.complete(reply.sequence(), reply.status());
        followParty(avatar, reply.roster());
    }

    /** A delayed message of the avatar can make a party take it for a member after it has left, which this corrects. */
    void onRosterPublished(Avatar avatar, Roster roster) {
        onRosterChanged(avatar, roster);
        long groupId = roster.groupId();
        if (groupId != avatar.groupId()
                && !hasOpenClaim(avatar, groupId)
                && groupId != avatar.pendingRoster.groupId()
                && roster.memberIds().contains(avatar.id)) {
            sender.sendToGroup(new GroupMessage.NotJoined(groupId, avatar.id));
        }
    }

    void onQuery(Avatar avatar, Roster roster) {
        onRosterChanged(avatar, roster);
        if (avatar.groupId() == roster.groupId()) {
            reportPresence(avatar, avatar.isOnline());
        }
    }

    private void onRosterChanged(Avatar avatar, Roster roster) {
        if (isNewer(roster, avatar.getRoster()) && roster.memberIds().contains(avatar.id)) {
            setRoster(avatar, roster);
        } else if (isNewer(roster, avatar.getRoster())) {
            removeInvitations(avatar, roster.groupId());
            setRoster(avatar, Roster.NONE);
        } else if (isNewer(roster, avatar.pendingRoster)) {
            // It overtook the reply to the join on another route.
            avatar.pendingRoster = roster;
        }
        followParty(avatar, roster);
    }

    /** Moves the avatar into the party of its token, once that lists it and no change of group is unanswered. */
    private void followParty(Avatar avatar, Roster received) {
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

    private void withdraw(Avatar avatar, long groupId) {
        if (groupId != 0) {
            sender.sendToGroup(new GroupMessage.Withdraw(groupId, avatar.id, avatar.ownershipEpoch));
            if (avatar.groupId() == groupId) {
                setRoster(avatar, Roster.NONE);
            }
        }
    }

    private ActionStatus requestChange(Avatar avatar, GroupMessage message) {
        if (avatar.pendingRoster.groupId() != 0) {
            return ActionStatus.BUSY;
        }
        avatar.pendingRoster = new Roster(message.groupId(), 0, List.of());
        sendAfterChats(avatar, message);
        return ActionStatus.PENDING;
    }

    private void sendAfterChats(Avatar avatar, GroupMessage message) {
        avatar.chatOutbox = avatar.chatOutbox.addMessage(message, avatar.ownershipEpoch, sender);
    }

    private static void endClaim(Avatar avatar, long groupId) {
        if (hasOpenClaim(avatar, groupId)) {
            avatar.claimedParty = new Roster(groupId, ENDED_CLAIM_VERSION, List.of());
        }
    }

    private static boolean hasOpenClaim(Avatar avatar, long partyId) {
        return avatar.claimedParty.groupId() == partyId && avatar.claimedParty.version() != ENDED_CLAIM_VERSION;
    }

    private static void removeInvitations(Avatar avatar, long groupId) {
        avatar.invitations = avatar.invitations.withoutGroup(groupId);
    }

    private static boolean isNewer(Roster candidate, Roster known) {
        return candidate.groupId() == known.groupId() && candidate.version() > known.version();
    }

    private void setRoster(Avatar avatar, Roster roster) {

        avatar.recordMembershipChanges(roster);

        avatar.setRoster(roster);
        avatar.emit(new EntityEvent.GroupChanged(roster));
    }
}
