package dev.throng.replication.log;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;

/** One change to a replica's durable state. */
sealed interface WalRecord {
    RecordCodec<WalRecord> CODEC = RecordCodec.of(WalRecord.class);

    int shardId();

    /** Replaces the log from {@code index} on with {@code entry}. {@code commitIndex} is less than {@code index}. */
    @Tag(1)
    record Entry(int shardId, long index, long previousTerm, long commitIndex, LogEntry entry) implements WalRecord {}

    /** A replica votes only while it raises its term, so the term alone records the vote. */
    @Tag(2)
    record Term(int shardId, long term) implements WalRecord {}

    /** The replica has caught up and counted once, so that after a restart it may vote from this disk. */
    @Tag(3)
    record Established(int shardId) implements WalRecord {}
}
