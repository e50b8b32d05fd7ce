package dev.throng.loadtest.history;

import dev.throng.client.ClientListener.CloseReason;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.game.Action;
import dev.throng.protocol.game.ActionStatus;
import dev.throng.protocol.game.AvatarState;
import dev.throng.protocol.game.EntityEvent;
import dev.throng.protocol.game.Identity;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.game.Roster;
import dev.throng.protocol.node.Rectangle;
import dev.throng.protocol.node.WorldStatus;
import dev.throng.protocol.telemetry.CpuAllocation;
import dev.throng.protocol.telemetry.Telemetry;
import java.util.List;
import java.util.function.UnaryOperator;

/**
 * One piece of evidence. Times are microseconds from the start of the scenario on the recording process's clock, and
 * each record is stored with the time at which it was written. Changing a record changes {@link HistoryFormat#VERSION}.
 */
public sealed interface HistoryRecord {
    RecordCodec<HistoryRecord> CODEC = RecordCodec.of(HistoryRecord.class);

    /** The first record of a history. */
    @Tag(1)
    record RunStarted(RunPlan plan) implements HistoryRecord {}

    /** The wall-clock time that the process took as the scenario's time 0. It directly follows {@link RunStarted}. */
    @Tag(60)
    record StartScheduled(long epochMs) implements HistoryRecord {}

    /** The process was told to end the scenario at {@code endUs}. */
    @Tag(150)
    record StopScheduled(long endUs) implements HistoryRecord {}

    /** A server exited by itself or did not return after a fault, which fails the run. */
    @Tag(61)
    record ServerFailed(String message) implements HistoryRecord {}

    /** A fault could not be injected as its scenario lists it, which voids the run. */
    @Tag(62)
    record InjectionFailed(String message) implements HistoryRecord {}

    /** The recording process knows that the histories lack evidence for {@code names}, keys of a report's {@code unchecked}. */
    @Tag(63)
    record EvidenceMissing(List<String> names, String reason) implements HistoryRecord {}

    /** The replicas of each shard that a node leads. It follows the node's {@link ServerSample}. */
    @Tag(64)
    record ReplicaSample(int nodeId, List<ReplicaSet> shards) implements HistoryRecord {}

    /** {@code healthyNodeIds} are the members that count toward a commit. */
    record ReplicaSet(int shardId, List<Integer> memberNodeIds, List<Integer> healthyNodeIds) {}

    /** The last record of a complete history. */
    @Tag(2)
    record RunEnded() implements HistoryRecord {}

    @Tag(3)
    record FaultStarted(int faultId, FaultKind kind, List<Integer> nodeIds) implements HistoryRecord {}

    @Tag(4)
    record FaultEnded(int faultId) implements HistoryRecord {}

    /** The part of a {@link WorldStatus} that the checker uses. Counters are totals since the process started. */
    @Tag(5)
    record ServerSample(
            int nodeId,
            long bootNonce,
            int capacity,
            boolean draining,
            List<RegionArea> regions,
            long repartitionMoveCount,
            long splitCount,
            long mergeCount,
            long tickOverrunCount,
            long divergenceCount,
            long maxTickUs,
            long maxNeighbourSkewUs,
            List<WorldStatus.TreeChange> changes,
            List<WorldStatus.Refusal> refusals,
            long cpuMs,
            long residentBytes)
            implements HistoryRecord {}

    /** The session capacity of a dedicated or embedded gateway; 0 while it drains. */
    @Tag(45)
    record GatewayCapacity(int gatewayId, int sessionCapacity) implements HistoryRecord {}

    /** The avatars in a gateway's mirror, and the bytes that a server's process has sent to other zones. */
    @Tag(152)
    record ServerFanOut(int serverId, long mirroredAvatarCount, long bytesAcrossZones) implements HistoryRecord {}

    /** The availability zone of a node that has one. */
    @Tag(153)
    record NodeZone(int nodeId, String zone) implements HistoryRecord {}

    /** The CPUs of a server. Servers with one {@code host} share a machine. */
    @Tag(52)
    record ServerCpus(int serverId, String host, CpuAllocation cpus) implements HistoryRecord {}

    /** A region that a node leads; {@code area} is empty for a spare. */
    record RegionArea(int regionId, List<Rectangle> area) {}

    /** The telemetry of a server or a bot process since its previous sample. */
    @Tag(40)
    record TelemetrySample(String process, Telemetry interval) implements HistoryRecord {}

    /** A violation that one process can prove by itself, and that no fault exempts. */
    @Tag(6)
    record Violation(Promise promise, long count, String message) implements HistoryRecord {}

    /** A missed deadline from {@code startUs} until the record's time. The checker decides if a fault exempts it. */
    @Tag(7)
    record MissedDeadline(DeadlineKind kind, long observerId, long subjectId, long startUs, String detail)
            implements HistoryRecord {}

    /** The ordinal is the value on disk: append only. */
    enum DeadlineKind {
        UNMARKED_STALENESS,
        SECOND_TIER_RATE,
        CROWD_SUMMARY_RATE,
        UNENTITLED_RESET,
        INPUT_UNACKNOWLEDGED,
        ACTION_UNANSWERED;

        /** Two updates a second, each of which may take as long as the latency goal. */
        public static final long MAX_SECOND_TIER_AGE_US = 600_000;

        /** One second, and the time that a frame may take. */
        public static final long MAX_SUMMARY_AGE_US = 1_250_000;
    }

    /** {@code sessionId} is unique within one history. */
    @Tag(8)
    record LoginStarted(int sessionId, Claims identity, String population, boolean slowReader, long dueUs)
            implements HistoryRecord {
        public LoginStarted(int sessionId, Identity identity, String population, boolean slowReader, long dueUs) {
            this(
                    sessionId,
                    new Claims(identity.avatarId(), identity.performer(), identity.party()),
                    population,
                    slowReader,
                    dueUs);
        }
    }

    /** The bot audits only its own avatar among the entities of its view. It follows {@link LoginStarted}. */
    @Tag(151)
    record ViewUnaudited(long avatarId) implements HistoryRecord {}

    /** The process's bots read their UDP sockets once per tick, and date each datagram by the kernel's timestamp. */
    @Tag(154)
    record SocketsPolled() implements HistoryRecord {}

    /** The part of an {@link Identity} that a history stores. */
    record Claims(long avatarId, boolean performer, Roster party) {}

    @Tag(9)
    record LoginPending(int sessionId) implements HistoryRecord {}

    /** The login was told its position in the queue. */
    @Tag(170)
    record LoginQueued(int sessionId) implements HistoryRecord {}

    /** The session sent its first {@code Logout}. */
    @Tag(28)
    record LogoutSent(int sessionId) implements HistoryRecord {}

    @Tag(10)
    record LoggedIn(int sessionId, AvatarState state) implements HistoryRecord {}

    /** The end of a session, or its final audit if {@code reason} is {@code CLOSED_BY_APPLICATION}. */
    @Tag(11)
    record SessionEnded(
            int sessionId,
            CloseReason reason,
            String detail,
            boolean logoutRequested,
            long version,
            long acknowledgedSequence,
            List<Long> itemIds)
            implements HistoryRecord {}

    /** The client lost versions of its own avatar, and so the events in them. */
    @Tag(12)
    record StateReset(AvatarState state) implements HistoryRecord {}

    /** The bot has stopped reading or dropped its connections on purpose, or has returned. */
    @Tag(13)
    record AbsenceChanged(long avatarId, boolean absent) implements HistoryRecord {}

    /** {@code handoffDelayUs} is the input delay at a change of region, and -1 otherwise or for an absent client. */
    @Tag(14)
    record RouteChanged(long avatarId, int regionId, int ownerNodeId, int gatewayNodeId, long handoffDelayUs)
            implements HistoryRecord {}

    /**
     * One second of one bot. It is stored in an {@link ActivityBatch}, and read with a time up to 1 s after its own.
     *
     * @param coordinates x and y at the start of each of the second's slots, as differences from the previous slot
     * @param currentSlotMask the slots in which the client was online and its own avatar was up to date
     * @param lateInputCount the inputs that the bot itself sent more than one tick after they were due
     * @param maxDelayUs the longest time from an input's due time, {@code maxDelayDueUs}, to its acknowledgement;
     *     it is stored rounded up to a millisecond
     * @param byteCount a multiple of {@link #BYTE_COUNT_UNIT}; the remainder counts in the next second
     * @param observationCount first-tier avatars summed over the bot's ticks, of which {@code markedCount} were stale
     */
    @Tag(15)
    record Activity(
            long avatarId,
            int second,
            List<Integer> coordinates,
            int currentSlotMask,
            int inputCount,
            int lateInputCount,
            long maxDelayUs,
            long maxDelayDueUs,
            int observationCount,
            int markedCount,
            long byteCount)
            implements HistoryRecord {
        public static final int SLOTS_PER_SECOND = 4;
        public static final int BYTE_COUNT_UNIT = 200;
        public static final long SLOT_US = 1_000_000 / SLOTS_PER_SECOND;

        public Activity {
            Limits.requireRange("coordinateCount", coordinates.size(), 2 * SLOTS_PER_SECOND, 2 * SLOTS_PER_SECOND);
        }
    }

    @Tag(16)
    record ActionSent(long avatarId, long sequence, long dueUs, Action action) implements HistoryRecord {}

    /** It repeats {@code action}, since two sessions of one avatar can send different ones under one {@code sequence}. */
    @Tag(17)
    record ActionAnswered(long avatarId, long sequence, Action action, ActionStatus status) implements HistoryRecord {}

    /** A push, teleport, trade or group event in a version of the client's own avatar. */
    @Tag(18)
    record OwnEvent(long avatarId, long version, EntityEvent event) implements HistoryRecord {}

    /** The process's first observation of a sampled version, for comparison with other processes. */
    @Tag(19)
    record VersionSeen(long entityId, long version, int ownerNodeId, int digest) implements HistoryRecord {}

    /** {@link VersionSeen} records of the few seconds after this record's time; see {@link VersionColumns}. */
    @Tag(24)
    @SuppressWarnings("ArrayRecordComponent")
    record VersionBatch(byte[] entityIds, byte[] versions, byte[] ownerNodeIds, byte[] digests)
            implements HistoryRecord {}

    /** {@link Activity} records as they are stored; see {@link HistoryReader#decodeActivities}. */
    @Tag(25)
    record ActivityBatch(List<byte[]> columns) implements HistoryRecord {}

    /** The process's first observation of a ground object. */
    @Tag(20)
    record ObjectSeen(long objectId, long itemId, int x, int y) implements HistoryRecord {}

    /**
     * The time from an input's due time until one observer had its effect; a lower bound if it never arrived.
     *
     * @param sendLagMs the part of the latency by which the subject's bot sent the input late, rounded down
     * @param weight the number of observer and subject pairs that the sample stands for
     * @param related whether the observer is required at any distance: itself, its group and trade partners
     * @param pinned whether the observer has pinned the subject, and so is required within 500 m
     */
    @Tag(21)
    record LatencySample(
            long observerId,
            long subjectId,
            long dueUs,
            long latencyUs,
            int sendLagMs,
            int weight,
            boolean related,
            boolean pinned,
            boolean crossBorder)
            implements HistoryRecord {}

    /** The time from sending a voice frame until one member had it, at the record's time, rounded up; a lower bound if it never arrived. */
    @Tag(22)
    record VoiceSample(long listenerId, long speakerId, int latencyMs) implements HistoryRecord {}

    /**
     * A client's view at the record's time: the entities in {@code slice}, and its own avatar, relations, pins and performers.
     *
     * @param relatedIds the group members and trade partners of at least the last second
     * @param pinnedIds the avatars that have been pinned, and not related, for at least the last second
     * @param crowd the latest crowd summary, in some samples only
     */
    @Tag(23)
    record ViewSample(
            long observerId,
            ViewSlice slice,
            List<Long> firstTierIds,
            List<Long> secondTierIds,
            List<Long> relatedIds,
            List<Long> pinnedIds,
            List<CrowdCells> crowd)
            implements HistoryRecord {
        ViewSample mapIds(UnaryOperator<List<Long>> mapper) {
            return new ViewSample(
                    observerId,
                    slice,
                    mapper.apply(firstTierIds),
                    mapper.apply(secondTierIds),
                    relatedIds,
                    pinnedIds,
                    crowd);
        }
    }

    /** How a view filled after a login or an own teleport that was due at {@code dueUs} and landed at {@code arrivedUs}. */
    @Tag(26)
    record ViewFilled(long avatarId, boolean teleport, long dueUs, long arrivedUs, List<Step> steps)
            implements HistoryRecord {
        /** The view held {@code avatarCount} other avatars within 100 m at {@code elapsedUs} after the due time. */
        public record Step(long elapsedUs, int avatarCount) {}
    }

    /** The time from the end of a deliberate absence until the client's first acknowledgement. */
    @Tag(27)
    record Reconnected(long avatarId, long durationUs) implements HistoryRecord {}

    /** A {@link CrowdSummary} that arrived at {@code receivedUs}. */
    record CrowdCells(long receivedUs, int minX, int minY, int cellSize, int columnCount, List<Integer> counts) {
        public CrowdCells {
            Limits.requireRange("cellSize", cellSize, 1, Integer.MAX_VALUE);
            Limits.requireRange("columnCount", columnCount, 1, Integer.MAX_VALUE);
        }
    }
}
