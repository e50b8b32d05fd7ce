package dev.throng.world.shard;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.settings.RulesVersion;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.channel.Channels;
import dev.throng.world.admin.AvatarCall;
import dev.throng.world.entity.EntityMessage;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.entity.RulesOutcome;
import java.util.List;

/** A leader's decision, which takes effect when its entry commits. Applying it checks again that it still holds. */
public sealed interface Command {
    /** A command of a region. */
    sealed interface ForRegion extends Command {}

    /** A command of a home shard. */
    sealed interface ForHome extends Command {}

    /** Hands entities to the region of {@code target}, which granted {@code reservationKey} at that frame. */
    @Tag(2)
    record Release(List<Long> entityIds, FrameReference target, long reservationKey) implements ForRegion {}

    /** Completes a pending teleport, and releases everyone that it moves unless {@code target} is this region. */
    @Tag(3)
    record LandTeleport(long avatarId, FrameReference target, long reservationKey) implements ForRegion {}

    @Tag(4)
    record RefuseTeleport(long avatarId) implements ForRegion {}

    /** Cuts {@code leaves} out of the region's own and sends them, unless the epoch of one is outdated. */
    @Tag(25)
    record TransferLeaves(long transferId, int targetRegionId, List<ChannelMessage.MovedLeaf> leaves)
            implements ForRegion {}

    /** Joins the region's sibling leaves within {@code subtree}. */
    @Tag(26)
    record CoalesceLeaves(Rectangle subtree) implements ForRegion {}

    /** Gives every avatar in the region the movement budget of an outage of {@code outageMs}, so that its backlog applies at once. */
    @Tag(27)
    record CreditOutage(int outageMs) implements ForRegion {}

    /** Completes the avatar's oldest pending custom action, if it has {@code sequence} and the avatar still has {@code ownershipEpoch}. */
    @Tag(40)
    record CompleteCustomAction(
            long avatarId, long ownershipEpoch, long sequence, RulesVersion rules, RulesOutcome outcome)
            implements ForRegion {}

    /** Gives an avatar that has never been online the state that the game rules have created for it. */
    @Tag(41)
    record InitializeCustomState(long avatarId, RulesVersion rules, RulesOutcome outcome) implements ForHome {}

    /** Sends {@code credit} after the unacknowledged handoffs of its avatars to {@code targetRegionId}. */
    @Tag(51)
    record CreditHandoffs(int targetRegionId, ChannelMessage.HandoffCredit credit) implements ForRegion {}

    @Tag(8)
    record AdmitGroup(Roster roster) implements ForHome {}

    /** Offers the item to the avatar, if the item is new, or its latest grant was refusal number {@code refusalCount}. */
    @Tag(75)
    record StartGrant(long avatarId, long itemId, int refusalCount, long requestKey) implements ForHome {
        /** Creates a grant without a request identifier. */
        public StartGrant(long avatarId, long itemId, int refusalCount) {
            this(avatarId, itemId, refusalCount, 0);
        }
    }

    @Tag(10)
    record DefineShard(ShardDefinition definition) implements ForHome {}

    /** Refuses one member's login. {@code newDecision} replaces the group's earlier refusal instead of extending it. */
    @Tag(11)
    record RefuseGroup(long groupId, long avatarId, long sessionId, boolean newDecision) implements ForHome {}

    @Tag(12)
    record ForgetVerdict(long groupId) implements ForHome {}

    @Tag(13)
    record ReplaceSession(Identity identity, long sessionId) implements ForRegion {}

    /** Hands an offline avatar to {@code regionId}. {@code roster} is the group that admitted it, or none. */
    @Tag(14)
    record LogIn(Identity identity, Roster roster, Position spawn, int regionId, long reservationKey)
            implements ForHome {}

    /** Hands an offline avatar to {@code regionId} with its expired session, at its saved position.  */
    @Tag(50)
    record RestoreSession(long avatarId, long sessionId, int regionId) implements ForHome {}

    /** Applies the token of a login that awaits its admission. */
    @Tag(15)
    record UpdateParty(GroupMessage.Claim claim) implements ForHome {}

    /**
     * A home shard's answer to a message for a range that it has given away. It has applied the messages up to
     * {@code received}, and will apply no later one that belongs to its {@code childIds}.
     */
    @Tag(28)
    record Redirect(Channels.Acknowledgement received, List<Integer> childIds) implements ForRegion, ForHome {}

    /** Switches to {@code settings} if they are newer. It applies before everything else in its entry. */
    @Tag(160)
    record AdoptSettings(VersionedSettings settings) implements ForRegion, ForHome {}

    /** Raises the feed's Lamport clock to that of the sources of the entry's messages, before they apply. */
    @Tag(170)
    record AdvanceFeedOrder(long order) implements ForRegion, ForHome {}

    /** Completes the shared object's first queued message, if that has {@code messageNumber} and the object still has {@code ownershipEpoch}. */
    @Tag(171)
    record CompleteObjectCall(
            long objectId, long ownershipEpoch, long messageNumber, RulesVersion rules, RulesOutcome outcome)
            implements ForRegion {}

    /** As {@link CallAvatar}, for a shared object. */
    @Tag(172)
    record CallObject(long objectId, EntityMessage.ObjectCall call) implements ForHome {}

    /** Puts an operator's call into the channels, which lead to the avatar wherever it is. */
    @Tag(161)
    record CallAvatar(AvatarCall call) implements ForHome {}

    /** A step of a home shard's split. */
    sealed interface ForSplit extends ForHome {}

    /** Records a candidate for the next child before any replica is created, so an identifier never has two memberships. */
    @Tag(29)
    record DefineChild(ShardDefinition definition) implements ForSplit {}

    /** Starts to copy rows to a candidate that is in service. */
    @Tag(30)
    record StartSplit(int childId) implements ForSplit {}

    /** Copies or deletes the next slice of rows. */
    @Tag(31)
    record AdvanceSplit() implements ForSplit {}

    /** Abandons the copy to {@code childId}, which then never gets a range. It has no effect after the fence. */
    @Tag(52)
    record AbortSplit(int childId) implements ForSplit {}
}
