package dev.throng.replication;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;

/** Hashes its entries, and checks each call against the {@link Ledger} and the {@link StateMachine} contract. */
final class CheckedStateMachine implements StateMachine {
    final Replica replica;
    private final Ledger ledger;
    private final int snapshotChunkCount;
    private final Runnable concurrentWork;
    private final ArrayDeque<Long> proposedEntryIds = new ArrayDeque<>();
    long leaderTerm;
    int entryCount;
    boolean closed;
    private long hash;

    CheckedStateMachine(Replica replica, Ledger ledger, int snapshotChunkCount, Runnable concurrentWork) {
        this.concurrentWork = concurrentWork;
        this.replica = replica;
        this.ledger = ledger;
        this.snapshotChunkCount = snapshotChunkCount;
    }

    /** Proposes an entry unless {@code maxInFlight} are not yet applied. */
    void proposeEntry(int paddingBytes, int maxInFlight) {
        if (proposedEntryIds.size() < maxInFlight) {
            byte[] entry = ledger.createEntry(paddingBytes);
            if (replica.propose(entry)) {
                assertThat(leaderTerm)
                        .as("leaderTerm of a replica that accepts proposals")
                        .isPositive();
                proposedEntryIds.add(Ledger.getEntryId(entry));
            }
        }
    }

    @Override
    public void apply(byte[] entry) {
        concurrentWork.run();
        long entryId = Ledger.getEntryId(entry);
        if (closed || (leaderTerm != 0 && !Objects.equals(proposedEntryIds.poll(), entryId))) {
            throw new AssertionError("unexpected entryId=%d with closed=%b".formatted(entryId, closed));
        }
        if (leaderTerm != 0) {
            ledger.verifyDomains(replica.getShardId(), entryCount + 1, entryId);
        }
        hash = hash * 0x9E3779B97F4A7C15L + entryId;
        ledger.recordApplied(replica.getShardId(), ++entryCount, hash, entryId);
    }

    @Override
    public List<byte[]> takeSnapshot() {
        concurrentWork.run();
        return IntStream.range(0, snapshotChunkCount)
                .mapToObj(index -> ByteBuffer.allocate(1024)
                        .putInt(entryCount)
                        .putLong(hash + index)
                        .put(Ledger.createSnapshotLabel(replica.getShardId(), entryCount))
                        .array())
                .toList();
    }

    @Override
    public void restoreSnapshot(List<byte[]> chunks) {
        assertThat(leaderTerm).as("leaderTerm during a restore").isZero();
        ByteBuffer first = ByteBuffer.wrap(chunks.getFirst());
        assertThat(first.getInt(0)).as("restored entryCount").isGreaterThanOrEqualTo(entryCount);
        entryCount = first.getInt();
        hash = first.getLong();
        assertThat(Arrays.deepEquals(chunks.toArray(), takeSnapshot().toArray()))
                .as("chunks are intact")
                .isTrue();
        ledger.verifyState(replica.getShardId(), entryCount, hash);
    }

    @Override
    public void onLeadershipAcquired(long term) {
        assertThat(leaderTerm).as("previous leaderTerm").isZero();
        ledger.recordLeader(replica.getShardId(), term);
        leaderTerm = term;
    }

    @Override
    public void onLeadershipLost() {
        assertThat(leaderTerm).as("lost leaderTerm").isPositive();
        leaderTerm = 0;
        proposedEntryIds.clear();
    }

    @Override
    public void onClosed() {
        assertThat(leaderTerm).as("leaderTerm on closing").isZero();
        closed = true;
    }
}
