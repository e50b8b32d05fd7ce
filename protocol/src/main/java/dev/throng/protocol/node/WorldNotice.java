package dev.throng.protocol.node;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.AvatarState;
import java.util.List;

/** A message from a world component to a gateway. */
public sealed interface WorldNotice {
    RecordCodec<WorldNotice> CODEC = RecordCodec.of(WorldNotice.class);

    /**
     * What a node has accepted, for the {@link Directory} of a gateway that holds a lease on it.
     *
     * @param batchNumber 0 for the whole directory, and one more with each later batch that is not empty
     */
    @Tag(1)
    record Advertised(long leaseId, long batchNumber, List<DirectoryUpdate> updates) implements WorldNotice {}

    @Tag(2)
    record EchoReply(long sentNs) implements WorldNotice {}

    /**
     * Where {@code senderShardId} last knew the avatar to be, or to be going. From the home shard, {@code regionId} 0
     * means offline; from a region it means unknown, which includes an avatar that is still on its way there.
     */
    @Tag(3)
    record Located(int senderShardId, long avatarId, int regionId, long ownershipEpoch) implements WorldNotice {}

    @Tag(4)
    record LoginRefused(long avatarId, long sessionId) implements WorldNotice {}

    /** The position of the session's login or teleport in the queue. A teleport's is 0 when its turn has come. */
    @Tag(104)
    record QueuePosition(long avatarId, long sessionId, int position) implements WorldNotice {}

    @Tag(160)
    record LoginBanned(long avatarId, long sessionId, String reason) implements WorldNotice {}

    /**
     * {@code state} is the avatar's latest version, which {@code ownerNodeId} wrote.
     *
     * @param membershipChanges the session's recent changes of roster, oldest first
     */
    @Tag(5)
    record Attached(
            int regionId,
            int ownerNodeId,
            long sessionId,
            int sessionEpoch,
            AvatarState state,
            List<MembershipChange> membershipChanges)
            implements WorldNotice {}

    /** The avatar's session is now {@code sessionId} with {@code sessionEpoch}; every other session has ended. */
    @Tag(6)
    record Fenced(long avatarId, long sessionId, int sessionEpoch) implements WorldNotice {}

    /** {@code sessionId} has had the avatar and has ended, so its late or repeated login has no effect. */
    @Tag(7)
    record LoginSuperseded(long avatarId, long sessionId) implements WorldNotice {}

    /**
     * The avatar was offline in an entry that its home shard proposed after {@code sessionId} had asked to resume.
     *
     * @param restorable whether that session is the avatar's last and has expired, and the request did not ask to restore it
     */
    @Tag(8)
    record Offline(long avatarId, long sessionId, boolean restorable) implements WorldNotice {
        public Offline(long avatarId, long sessionId) {
            this(avatarId, sessionId, false);
        }
    }

    /** Replaces {@link Offline} if the logout of {@code sessionId} was applied, and no session has had the avatar since. */
    @Tag(21)
    record LogoutApplied(long sessionId, AvatarState state, SessionEnd end) implements WorldNotice {
        /** Returns the attachment as of the last version. It names no owner, which a resumed view takes from the frames. */
        public Attached createAttachment(int sessionEpoch) {
            var lastState = new AvatarState(
                    state.avatarId(),
                    state.version(),
                    state.lastInputSequence(),
                    state.position(),
                    state.heading(),
                    end.roster(),
                    state.itemIds(),
                    state.openTrades(),
                    state.recentResults(),
                    state.customState(),
                    state.roles(),
                    state.blockedIds(),
                    state.muted());
            return new Attached(end.regionId(), 0, sessionId, sessionEpoch, lastState, end.membershipChanges());
        }
    }

    /**
     * A recent session of the avatar ended with {@code version} in {@code regionId}. It precedes the home shard's {@link Located}.
     */
    @Tag(20)
    record LoggedOut(long avatarId, int regionId, long version) implements WorldNotice {}

    /** Asks the gateway to repeat a login with {@code challenge}, if the client still awaits it. */
    @Tag(40)
    record LoginChallenged(long avatarId, long sessionId, GatewayRequest.LoginChallenge challenge)
            implements WorldNotice {}

    /** A home shard's updates for a lease of {@link GatewayRequest.SubscribeGroups}. {@code batchNumber} counts them from 0. */
    @Tag(100)
    record GroupUpdates(
            int shardId, long leaseId, long batchNumber, List<GroupUpdate> updates, List<GroupGateways> gateways)
            implements WorldNotice {}

    /** The gateways that subscribe to a group. It answers each read, and follows each change. */
    record GroupGateways(long groupId, List<Integer> gatewayNodeIds) {}

    @Tag(170)
    record ClockReading(long sentNs, long clusterTimeNs) implements WorldNotice {}
}
