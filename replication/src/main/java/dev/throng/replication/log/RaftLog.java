package dev.throng.replication.log;

import java.util.ArrayList;
import java.util.List;

/** The entries that a replica holds in memory: those after {@link #getBaseIndex()}. */
public final class RaftLog {
    /** {@code endOffset} is the total size of all entries up to this one. */
    private record Slot(LogEntry entry, long endOffset) {}

    private final List<Slot> slots = new ArrayList<>();
    /** The membership at the base, then that of each membership entry. */
    private final List<Membership> memberships = new ArrayList<>();

    private long baseIndex;
    private long baseTerm;
    private long baseOffset;

    RaftLog(Snapshot base) {
        baseIndex = base.index();
        baseTerm = base.term();
        memberships.add(base.membership());
    }

    public long getBaseIndex() {
        return baseIndex;
    }

    public long getLastIndex() {
        return baseIndex + slots.size();
    }

    public long getLastTerm() {
        return getTerm(getLastIndex());
    }

    /** Returns the term at {@code index}, which lies between the base and the last index. */
    public long getTerm(long index) {
        return index == baseIndex ? baseTerm : getEntry(index).term();
    }

    public boolean containsEntry(long index, long term) {
        return index >= baseIndex && index <= getLastIndex() && getTerm(index) == term;
    }

    public LogEntry getEntry(long index) {
        return getSlot(index).entry;
    }

    /** Returns the entries from {@code firstIndex} up to the one that reaches {@code maxBytes}. */
    public List<LogEntry> readEntries(long firstIndex, long maxBytes) {
        List<LogEntry> entries = new ArrayList<>();
        for (long index = firstIndex;
                index <= getLastIndex() && countBytes(firstIndex - 1, index - 1) < maxBytes;
                index++) {
            entries.add(getEntry(index));
        }
        return entries;
    }

    /** Returns the size of the retained entries after {@code afterIndex} and up to {@code lastIndex}. */
    public long countBytes(long afterIndex, long lastIndex) {
        return getEndOffset(lastIndex) - getEndOffset(afterIndex);
    }

    /** Returns the latest membership, which governs quorums whether or not it is committed. */
    public Membership getMembership() {
        return memberships.getLast();
    }

    public Membership getMembershipAt(long index) {
        for (Membership membership : memberships.reversed()) {
            if (membership.index() <= index) {
                return membership;
            }
        }
        throw new IllegalArgumentException("index=%d precedes baseIndex=%d".formatted(index, baseIndex));
    }

    /** Drops the oldest entries, up to {@code lastIndex} at most, until those up to it fit in {@code retainedBytes}. */
    public void trimPrefix(long lastIndex, long retainedBytes) {
        long newBaseIndex = baseIndex;
        while (countBytes(newBaseIndex, lastIndex) > retainedBytes) {
            newBaseIndex++;
        }
        if (newBaseIndex == baseIndex) {
            return;
        }
        baseTerm = getTerm(newBaseIndex);
        baseOffset = getEndOffset(newBaseIndex);
        slots.subList(0, (int) (newBaseIndex - baseIndex)).clear();
        baseIndex = newBaseIndex;
        while (memberships.size() > 1 && memberships.get(1).index() <= baseIndex) {
            memberships.removeFirst();
        }
    }

    /** Makes {@code entry} the last one, at {@code index}, dropping any entries from there on. */
    void putEntry(long index, LogEntry entry) {
        slots.subList((int) (index - baseIndex - 1), slots.size()).clear();
        while (getMembership().index() >= index) {
            memberships.removeLast();
        }
        slots.add(new Slot(entry, getEndOffset(index - 1) + entry.getSizeBytes()));
        if (entry.membership()) {
            memberships.add(Membership.CODEC.decode(entry.payload()));
        }
    }

    private long getEndOffset(long index) {
        return index <= baseIndex ? baseOffset : getSlot(index).endOffset;
    }

    private Slot getSlot(long index) {
        return slots.get((int) (index - baseIndex - 1));
    }
}
