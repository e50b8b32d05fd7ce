package dev.throng.world.region;

import dev.throng.protocol.codec.ByteWriter;
import java.util.ArrayList;
import java.util.List;

/** One session's input records at a region's leader, by sequence, until the committed state shows that they have been applied. */
final class SessionInputs {
    /** Twice a gateway's window, since a session that has changed gateways can have two. */
    private static final int MAX_RECORD_COUNT = 128;

    /** Inputs can precede their avatar by the source's commit, and should be in the entry that installs it. */
    private static final int SPECULATIVE_ENTRY_COUNT = 4;

    /** Covers the inputs in flight at an ordinary handoff. Later ones wait until the avatar is here. */
    private static final int SPECULATIVE_RECORD_COUNT = 8;

    /** One encoded record within its batch. */
    static final class InputRecord {
        final long sequence;
        final int cost;
        final byte[] batch;
        final int offset;
        final int length;

        /** The latest entry that has the record, or 0. */
        long entryNumber;

        InputRecord(long sequence, int cost, byte[] batch, int offset, int length) {
            this.sequence = sequence;
            this.cost = cost;
            this.batch = batch;
            this.offset = offset;
            this.length = length;
        }
    }

    final long avatarId;
    final int sessionEpoch;

    /** The gateway that sent the latest record, or 0 if all were forwarded. */
    int gatewayNodeId;

    /** The latest entry for which a record was applicable, or the last one before the oldest record arrived. */
    long activeEntryNumber;

    private final List<InputRecord> records = new ArrayList<>(4);
    private int speculationCount;

    /** The selected records that have not been written yet. */
    private int nextIndex;

    private int endIndex;

    SessionInputs(long avatarId, int sessionEpoch) {
        this.avatarId = avatarId;
        this.sessionEpoch = sessionEpoch;
    }

    boolean isEmpty() {
        return records.isEmpty();
    }

    /** Drops the records that arrived after the avatar had left, since their timeout would also drop those for its return. */
    void discardEarlierStay() {
        if (speculationCount > SPECULATIVE_ENTRY_COUNT) {
            records.clear();
            speculationCount = 0;
        }
    }

    /** Ignores a repeated sequence. Beyond the limit, the last record is dropped, and its gateway resends it. */
    void addRecord(InputRecord record) {
        int index = records.size();
        while (index > 0 && records.get(index - 1).sequence > record.sequence) {
            index--;
        }
        if (index == 0 || records.get(index - 1).sequence != record.sequence) {
            records.add(index, record);
            if (records.size() > MAX_RECORD_COUNT) {
                records.removeLast();
            }
        }
    }

    /**
     * Drops the records up to {@code lastSequence}, and selects those that the next entry would apply: they follow without a gap, the movement budget
     * covers them, and no entry after {@code committedEntryNumber} applies them. Returns whether any record is applicable.
     */
    boolean selectApplicable(long lastSequence, int movementBudget, long committedEntryNumber) {
        int appliedCount = 0;
        while (appliedCount < records.size() && records.get(appliedCount).sequence <= lastSequence) {
            appliedCount++;
        }
        records.subList(0, appliedCount).clear();
        speculationCount = 0;
        int budget = movementBudget;
        endIndex = 0;
        while (endIndex < records.size()
                && records.get(endIndex).sequence == lastSequence + 1 + endIndex
                && records.get(endIndex).cost <= budget) {
            budget -= records.get(endIndex++).cost;
        }
        // A record that is in an earlier entry than its predecessor follows a gap there.
        long minEntryNumber = committedEntryNumber + 1;
        nextIndex = 0;
        while (nextIndex < endIndex && records.get(nextIndex).entryNumber >= minEntryNumber) {
            minEntryNumber = records.get(nextIndex++).entryNumber;
        }
        return endIndex > 0;
    }

    /** Selects the first records of an avatar that the committed state lacks, for the case that the next entry installs it. */
    void selectSpeculative() {
        nextIndex = 0;
        endIndex =
                speculationCount++ < SPECULATIVE_ENTRY_COUNT ? Math.min(records.size(), SPECULATIVE_RECORD_COUNT) : 0;
    }

    boolean hasSelectedRecord() {
        return nextIndex < endIndex;
    }

    void writeSelectedRecord(ByteWriter writer, long entryNumber) {
        InputRecord record = records.get(nextIndex++);
        record.entryNumber = entryNumber;
        writer.writeRaw(record.batch, record.offset, record.length);
    }
}
