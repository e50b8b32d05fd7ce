package dev.throng.replication.raft;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.replication.ShardDefinition;
import dev.throng.replication.log.LogEntry;
import dev.throng.replication.log.Snapshot;
import java.util.List;

/** A message between the replicas of a shard. A batch is a version byte, the sender's failure domain and the messages. */
sealed interface Message {
    RecordCodec<Message> CODEC = RecordCodec.of(Message.class);
    int VERSION = 2;

    /** The nonce of a node that has no replica of the shard. */
    long NO_NONCE = 0;

    int shardId();

    @Tag(1)
    record Create(ShardDefinition definition) implements Message {
        @Override
        public int shardId() {
            return definition.shardId();
        }
    }

    /**
     * Entries, or a heartbeat if there are none.
     *
     * @param stream grows whenever the leader rewinds, so that it rewinds once for all rejections of one gap
     */
    @Tag(2)
    record Append(
            int shardId,
            long term,
            int stream,
            long previousIndex,
            long previousTerm,
            long commitIndex,
            List<LogEntry> entries)
            implements Message {}

    /** The follower's log matches the leader's, and is fsynced, up to {@code durableIndex}. See {@link HostContext#isSlow}. */
    @Tag(3)
    record Accepted(int shardId, long term, long nonce, boolean counted, long durableIndex, boolean slow)
            implements Message {}

    /** The follower needs the entries after {@code retryIndex}, or has a greater term, or has no replica. */
    @Tag(4)
    record Rejected(int shardId, long term, long nonce, int stream, long retryIndex) implements Message {}

    /** {@code term} is the sender's current one, which a pre-vote does not raise. The response echoes the random {@code round}. */
    @Tag(5)
    record VoteRequest(int shardId, long round, boolean preVote, long term, long lastIndex, long lastTerm)
            implements Message {}

    /** {@code maxTerm} and {@code supportsRecovery} include what the sender's {@link RecoveryWitness} has seen. */
    @Tag(6)
    record VoteResponse(
            int shardId,
            long round,
            long maxTerm,
            long nonce,
            Standing standing,
            boolean granted,
            boolean supportsRecovery)
            implements Message {
        VoteResponse withStanding(Standing newStanding) {
            return new VoteResponse(shardId, round, maxTerm, nonce, newStanding, granted, supportsRecovery);
        }
    }

    /** The committed membership entry at {@code index} and {@code term} excludes the receiver. */
    @Tag(7)
    record Removed(int shardId, long index, long term) implements Message {}

    /** Tells a follower whose log ends at {@code lastIndex} to campaign without a pre-vote. */
    @Tag(8)
    record TimeoutNow(int shardId, long term, long lastIndex, long commitIndex) implements Message {}

    /** {@code part} holds the chunks from {@code firstChunk} on, of {@code chunkCount} in all. */
    @Tag(9)
    record SnapshotPart(int shardId, long term, long transferId, int firstChunk, int chunkCount, Snapshot part)
            implements Message {}

    @Tag(10)
    record SnapshotProgress(int shardId, long transferId, int receivedChunkCount) implements Message {}

    /** Answers an append while the replica writes its base checkpoint. {@code progressBytes} changes while its disk works. */
    @Tag(11)
    record Installing(int shardId, long term, long nonce, long progressBytes) implements Message {}
}
