package dev.throng.world.shard;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Position;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Advertisement;
import dev.throng.protocol.node.AdvertisementVersion;
import dev.throng.protocol.node.DirectoryUpdate;
import dev.throng.protocol.node.FrameReference;
import dev.throng.protocol.settings.VersionedSettings;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.channel.Channels;
import dev.throng.world.admin.AreaListing;
import dev.throng.world.admin.AvatarCall;
import dev.throng.world.admin.AvatarReport;
import dev.throng.world.admin.ObjectReport;
import dev.throng.world.entity.GroupMessage;
import dev.throng.world.feed.FeedSlice;
import java.util.List;

/** A message between world components. Any may be lost, so each request is repeated until it is answered. */
public sealed interface WorldMessage {
    RecordCodec<WorldMessage> CODEC = RecordCodec.of(WorldMessage.class);

    /** A message for the leader of a shard; other nodes drop it. */
    sealed interface ForShard extends WorldMessage {
        int shardId();
    }

    /**
     * A message whose receiver commits something that depends on the sender's state. The receiver must run under the sender's
     * {@code settingsVersion} first, so that no entity returns to older settings and no backup holds an effect without its cause.
     */
    sealed interface Ordered extends ForShard {
        long settingsVersion();
    }

    /** A message of the gossip protocol. */
    sealed interface ForGossip extends WorldMessage {}

    /** The sender's logical clock. */
    @Tag(14)
    record ClockSample(long timeNs, boolean settled, Slowness slowness) implements ForGossip {}

    /** The share of time for which the sender stalls, that of its ticks which short stalls delay, and the peers whose messages reach it late. */
    record Slowness(int stallPercent, int lateTickPercent, List<Integer> lateNodeIds) {}

    /**
     * New advertisements; a heartbeat has none.
     *
     * @param batchNumber grows by one with each batch to this receiver that has updates
     * @param stalenessNs for how long the sender has lacked the batches of most of its own peers
     */
    @Tag(1)
    record GossipBatch(
            ClockSample clock, long bootNonce, long batchNumber, long stalenessNs, List<DirectoryUpdate> updates)
            implements ForGossip {}

    /**
     * Sets the sender's subscription, and asks for the advertisements that are newer than {@code versions}.
     *
     * @param prunedOriginIds a bit set of the nodes whose routine advertisements the sender gets from other peers
     * @param whole whether it asks for the whole directory, or only for the origins that its last request had pruned and this one does not
     */
    @Tag(15)
    record SyncRequest(long requestId, byte[] prunedOriginIds, boolean whole, List<AdvertisementVersion> versions)
            implements ForGossip {}

    /** What the requester lacks of all that the sender knew at {@code batchNumber}. An unsolicited one has {@code requestId} 0. */
    @Tag(16)
    record SyncReply(long requestId, long bootNonce, long batchNumber, List<Advertisement> advertisements)
            implements ForGossip {}

    /** {@code feedOrder} is the source's Lamport clock, which the target's events exceed once it has applied the batch. */
    @Tag(2)
    record ChannelBatch(int shardId, long settingsVersion, long feedOrder, Channels.Batch batch) implements Ordered {}

    /** Reads the settings. {@code proposals} is empty, or has a version to commit first if it is the next one. */
    @Tag(160)
    record SettingsRequest(int shardId, long requestId, List<VersionedSettings> proposals) implements ForShard {}

    @Tag(161)
    record SettingsReply(long requestId, VersionedSettings settings) implements WorldMessage {}

    @Tag(170)
    record FeedRequest(int shardId, long requestId, long afterSequence, int maxBytes) implements ForShard {}

    @Tag(171)
    record FeedReply(long requestId, FeedSlice slice) implements WorldMessage {}

    @Tag(172)
    record ObjectRequest(int shardId, Command.CallObject command) implements ForShard {}

    @Tag(173)
    record ObjectReply(long callId, ObjectReport report) implements WorldMessage {}

    @Tag(174)
    record AreaRequest(int shardId, long requestId, AreaListing.Query query) implements ForShard {}

    /** {@code listing} is an encoded {@link AreaListing}. */
    @Tag(175)
    record AreaReply(int regionId, long requestId, byte[] listing) implements WorldMessage {}

    @Tag(162)
    record AvatarRequest(int shardId, AvatarCall call) implements ForShard {}

    @Tag(163)
    record AvatarReply(long callId, AvatarReport report) implements WorldMessage {}

    @Tag(3)
    record ChannelAcknowledgement(int shardId, long settingsVersion, Channels.Acknowledgement acknowledgement)
            implements Ordered {}

    /** Asks the source of a rejected channel message to commit {@code redirect}. */
    @Tag(31)
    record ChannelRedirect(int shardId, long settingsVersion, Command.Redirect redirect) implements Ordered {}

    /** Input records that reached the source of a handoff after it had proposed the release. */
    @Tag(30)
    record ForwardedInputs(int shardId, byte[] records) implements ForShard {}

    @Tag(4)
    record ReservationRequest(int shardId, int sourceShardId, List<Reservation> reservations) implements ForShard {}

    /** Reservations in neither list are waiting. {@code target} is the granting region's latest committed frame. */
    @Tag(5)
    record ReservationReply(int shardId, FrameReference target, List<Long> grantedKeys, List<Long> refusedKeys)
            implements ForShard {}

    /** Ends the reservation of {@code key} before it expires. It is not repeated, since the expiry covers its loss. */
    @Tag(32)
    record ReservationRelease(int shardId, long key) implements ForShard {}

    /**
     * Asks a group's home shard whether a member may log in.
     *
     * @param group the roster that the asker knows
     * @param claims the login's claim of a party, or none
     * @param loginAgeMs the time since the client's first attempt of this login
     * @param displacedMs how long the login had waited when a later login of its avatar stopped displacing it, or 0
     * @param priority whether the avatar has a priority role
     */
    @Tag(6)
    record AdmissionRequest(
            int shardId,
            int sourceShardId,
            long avatarId,
            long sessionId,
            Roster group,
            List<GroupMessage.Claim> claims,
            Position spawn,
            long loginAgeMs,
            long displacedMs,
            boolean priority)
            implements ForShard {}

    /** Answers an {@link AdmissionRequest} of a group that waits in the queue. The request must still be repeated. */
    @Tag(195)
    record AdmissionQueued(int shardId, long avatarId, long sessionId, int position) implements ForShard {}

    /**
     * The answer to the request of {@code sessionId}.
     *
     * @param regionId holds the group's reservation; it is 0 for a straggler, who needs a reservation of its own
     */
    @Tag(7)
    record AdmissionReply(
            int shardId,
            long settingsVersion,
            long avatarId,
            long sessionId,
            boolean admitted,
            Roster roster,
            int regionId)
            implements Ordered {}

    /** Asks a node to take leaves into {@code regionId}, provided that its load with their {@code demand} is at most {@code maxLoad}. */
    @Tag(8)
    record TransferOffer(long transferId, int regionId, int demand, int forecast, int fanOut, int maxLoad)
            implements WorldMessage {}

    @Tag(9)
    record TransferReply(long transferId, boolean accepted) implements WorldMessage {}

    /** Asks the first home shard for another region, beyond the sender's greatest advertised shard identifier. */
    @Tag(10)
    record RegionRequest(int shardId, int knownShardId) implements ForShard {}

    @Tag(11)
    record CreateShard(ShardDefinition definition) implements WorldMessage {}

    @Tag(12)
    record GrantRequest(int shardId, long requestId, Command.StartGrant command) implements ForShard {}

    /** The latest grant of the item was for {@code avatarId}, which has accepted it if {@code refusalCount} is 0, and otherwise refused it. */
    @Tag(13)
    record GrantReply(long requestId, long avatarId, int refusalCount, boolean requestRefused)
            implements WorldMessage {}
}
