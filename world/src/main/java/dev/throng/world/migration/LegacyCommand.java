package dev.throng.world.migration;

import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.node.Rectangle;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.channel.Channels;
import dev.throng.world.entity.RulesOutcome;
import java.util.List;

/** A leader's decision, as formats 2 to 5 encode it. */
sealed interface LegacyCommand {
    sealed interface ForRegion extends LegacyCommand {}

    sealed interface ForHome extends LegacyCommand {}

    @Tag(1)
    record Format2ReplaceSession(long avatarId, long sessionId) implements ForRegion {}

    @Tag(2)
    record Release(List<Long> entityIds, FrameReference target, long reservationKey) implements ForRegion {}

    @Tag(3)
    record LandTeleport(long avatarId, FrameReference target, long reservationKey) implements ForRegion {}

    @Tag(4)
    record RefuseTeleport(long avatarId) implements ForRegion {}

    @Tag(5)
    record Format2Split(Rectangle bounds, List<LegacyArea.Part> parts, int mergeWindowMs) implements ForRegion {}

    @Tag(6)
    record Format2Merge(LegacyArea.Part child) implements ForRegion {}

    @Tag(25)
    record TransferLeaves(long transferId, int targetRegionId, List<LegacyChannelMessage.MovedLeaf> leaves)
            implements ForRegion {}

    @Tag(26)
    record CoalesceLeaves(Rectangle subtree) implements ForRegion {}

    @Tag(24)
    record RenewSessions() implements ForRegion {}

    @Tag(27)
    record CreditOutage(int outageMs) implements ForRegion {}

    @Tag(40)
    record CompleteCustomAction(long avatarId, long ownershipEpoch, long sequence, RulesOutcome outcome)
            implements ForRegion {}

    @Tag(41)
    record InitializeCustomState(long avatarId, RulesOutcome outcome) implements ForHome {}

    @Tag(51)
    record CreditHandoffs(int targetRegionId, LegacyChannelMessage.HandoffCredit credit) implements ForRegion {}

    @Tag(60)
    record TrackChatNotices(long avatarId, int sessionEpoch, List<LegacyChatNotice> notices) implements ForRegion {}

    @Tag(7)
    record Format2LogIn(
            long avatarId, boolean performer, Roster roster, Position spawn, int regionId, long reservationKey)
            implements ForHome {}

    @Tag(8)
    record AdmitGroup(Roster roster) implements ForHome {}

    @Tag(9)
    record GrantItem(long avatarId, long itemId) implements ForHome {}

    @Tag(75)
    record StartGrant(long avatarId, long itemId, int refusalCount) implements ForHome {}

    @Tag(10)
    record DefineShard(ShardDefinition definition) implements ForHome {}

    @Tag(11)
    record RefuseGroup(long groupId, long avatarId, long sessionId, boolean newDecision) implements ForHome {}

    @Tag(12)
    record ForgetVerdict(long groupId) implements ForHome {}

    @Tag(13)
    record ReplaceSession(LegacyIdentity identity, long sessionId) implements ForRegion {}

    @Tag(14)
    record LogIn(LegacyIdentity identity, Roster roster, Position spawn, int regionId, long reservationKey)
            implements ForHome {}

    @Tag(50)
    record RestoreSession(long avatarId, long sessionId, int regionId) implements ForHome {}

    @Tag(15)
    record UpdateParty(LegacyGroupMessage.Claim claim) implements ForHome {}

    @Tag(16)
    record UpgradeParty(long groupId) implements ForHome {}

    @Tag(28)
    record Redirect(Channels.Acknowledgement received, List<Integer> childIds) implements ForRegion, ForHome {}

    sealed interface ForSplit extends ForHome {}

    @Tag(29)
    record DefineChild(ShardDefinition definition) implements ForSplit {}

    @Tag(30)
    record StartSplit(int childId) implements ForSplit {}

    @Tag(31)
    record AdvanceSplit() implements ForSplit {}

    @Tag(52)
    record AbortSplit(int childId) implements ForSplit {}
}
