package dev.throng.protocol.node;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Position;
import java.util.Collection;
import java.util.List;
import java.util.stream.Collectors;

/**
 * A message from a gateway to the leader of a shard. A node that does not lead the shard drops it, so the gateway
 * repeats each request until it sees the effect, and at once when the shard's advertised leader changes.
 */
public sealed interface GatewayRequest {
    RecordCodec<GatewayRequest> CODEC = RecordCodec.of(GatewayRequest.class);

    int shardId();

    /** Sends this request to the known leader of its shard. Without one it is lost, as it may be anyway. */
    default void sendToLeader(Transport transport, Directory directory) {
        int leaderNodeId = directory.findLeaderNodeId(shardId());
        if (leaderNodeId != 0) {
            transport.send(leaderNodeId, Service.GATEWAY_REQUEST, CODEC.encode(this));
        }
    }

    /**
     * Asks the avatar's home shard to bring it online at {@code spawn}. The answer is {@link WorldNotice.Located}, also
     * for an avatar that was online and stays where it is, or {@link WorldNotice.LoginRefused}, within 4.5 s.
     *
     * @param ageMs the time since the client's first attempt of this login
     * @param preferSavedPosition whether the position of the last logout, if there is one, replaces {@code spawn}
     * @param challenge from the latest {@link WorldNotice.LoginChallenged}, which answers a new login without a valid one
     */
    @Tag(1)
    record Login(
            int shardId,
            Identity identity,
            long sessionId,
            Position spawn,
            long ageMs,
            boolean preferSavedPosition,
            LoginChallenge challenge)
            implements GatewayRequest {
        /** Creates a login's first request. */
        public Login(
                int shardId,
                Identity identity,
                long sessionId,
                Position spawn,
                long ageMs,
                boolean preferSavedPosition) {
            this(shardId, identity, sessionId, spawn, ageMs, preferSavedPosition, LoginChallenge.NONE);
        }

        public Login withChallenge(LoginChallenge newChallenge) {
            return new Login(shardId, identity, sessionId, spawn, ageMs, preferSavedPosition, newChallenge);
        }
    }

    /** Proves that a request was sent after {@code issuedNs} on the home leader's clock, when the avatar had {@code sessionEpoch}. */
    record LoginChallenge(long issuedNs, int sessionEpoch) {
        public static final LoginChallenge NONE = new LoginChallenge(0, -1);
    }

    /**
     * Binds a session to an avatar. With {@code resume} false, the owner commits a new session epoch that fences
     * every other {@code sessionId}; a repeat changes nothing. With {@code resume} true it only checks. The answer is
     * {@link WorldNotice.Attached}, {@link WorldNotice.Fenced}, {@link WorldNotice.LoginSuperseded} or {@link WorldNotice.Located}.
     * A home shard answers {@link WorldNotice.Offline} or {@link WorldNotice.Located}.
     *
     * @param identity its claims take effect with the new session epoch
     * @param replacedSessionEpoch the epoch of the session that a login replaces, or 0 if unknown. If the avatar has a
     *     session with another epoch, nothing changes and the answer is {@link WorldNotice.Fenced} with that epoch. So a
     *     delayed request cannot fence a session that started after it was sent. With {@code resume} it is the session's
     *     own epoch: an owner that has had no such session answers {@link WorldNotice.Offline}, since a restore has ended it.
     * @param minRestoredSequence unless it is {@link #NO_RESTORATION}, a home shard brings the avatar back with this session, if that
     *     has expired and its inputs up to this sequence are applied
     */
    @Tag(2)
    record Attach(
            int shardId,
            Identity identity,
            long sessionId,
            boolean resume,
            int replacedSessionEpoch,
            long minRestoredSequence)
            implements GatewayRequest {
        public static final long NO_RESTORATION = -1;

        public Attach(int shardId, Identity identity, long sessionId, boolean resume, int replacedSessionEpoch) {
            this(shardId, identity, sessionId, resume, replacedSessionEpoch, NO_RESTORATION);
        }

        public long avatarId() {
            return identity.avatarId();
        }
    }

    /** Asks a home shard or a region where avatars are. Each gets a {@link WorldNotice.Located}. */
    @Tag(3)
    record Locate(int shardId, List<Long> avatarIds) implements GatewayRequest {
        /** Asks each avatar's home shard, with one request for each shard. */
        public static void sendToHomes(Collection<Long> avatarIds, Transport transport, Directory directory) {
            if (!avatarIds.isEmpty()) {
                avatarIds.stream()
                        .collect(Collectors.groupingBy(directory.getHomeMap()::findShardId))
                        .forEach((homeId, ids) -> new Locate(homeId, ids).sendToLeader(transport, directory));
            }
        }
    }

    /**
     * Records written by {@link InputRecords}. The next tick applies, in order, each input that follows the avatar's
     * last one in its current session epoch. It ignores repeats, and keeps the others outside the log for a time. An input of a
     * fenced session is answered with {@link WorldNotice.Fenced}.
     *
     * <p>The other components serve telemetry and the forwarding of late inputs. {@code dueTimeNs} and {@code sendTimeNs} are when the batch should have
     * left and when it did, on the leader's clock.
     */
    @Tag(4)
    record Inputs(int shardId, byte[] records, int inputCount, long dueTimeNs, long sendTimeNs)
            implements GatewayRequest {
        public static final long UNKNOWN_TIME_NS = 0;

        /** Creates a batch that telemetry ignores. */
        public Inputs(int shardId, byte[] records) {
            this(shardId, records, 0, UNKNOWN_TIME_NS, UNKNOWN_TIME_NS);
        }
    }

    /**
     * Reports that the avatar stands within {@link Limits#GROUP_RADIUS} of its group's lowest-id online member, whom
     * another region owns. The owner hands it to that region. Repeat it every 200 ms while it holds.
     */
    @Tag(5)
    record Gather(int shardId, long avatarId, int anchorRegionId) implements GatewayRequest {}

    /**
     * Renews and changes the gateway's lease on a home shard's group streams. Another {@code leaseId} ends the previous lease. The answer
     * is a {@link WorldNotice.GroupUpdates} with an update for each read, and one follows each later change of those groups.
     */
    @Tag(100)
    record SubscribeGroups(int shardId, long leaseId, List<Long> unsubscribedGroupIds, List<GroupRead> reads)
            implements GatewayRequest {}

    /** Asks the avatar's home shard for a {@link WorldNotice.QueuePosition} of a refused teleport. Repeat it every second. */
    @Tag(170)
    record WaitForTeleport(int shardId, long avatarId, long sessionId, int travellerCount) implements GatewayRequest {}

    /**
     * Tells the avatar's home shard that the connection of a {@link Login} has closed. Until a gateway repeats that login, it is not
     * admitted, and keeps its queue position for a few seconds. It is sent once; if it is lost, the login only times out.
     */
    @Tag(171)
    record SuspendLogin(int shardId, long avatarId, long sessionId) implements GatewayRequest {}

    record GroupRead(long groupId, long afterSequence) {}
}
