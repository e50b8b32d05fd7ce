package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntityMotion;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.EventCodes;
import dev.throng.gateway.mirror.Heads;
import dev.throng.gateway.mirror.RecentEvents;
import dev.throng.gateway.mirror.StepCodes;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.SessionLimits;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import dev.throng.protocol.codec.ByteReader;
import org.jspecify.annotations.Nullable;

/**
 * Writes the first-tier entries that the mirror's {@link Heads} have: those of a live entity that is unchanged, or whose missing versions
 * are recent steps. It counts their versions as sent. One instance serves one thread.
 */
final class FirstTierEncoder {
    /** A short run ignores the frame limit, but one version can hold 17 KB of chat. Beyond this size a frame gets only plain steps. */
    static final int HARD_FRAME_LIMIT_BYTES = SessionLimits.MAX_GATEWAY_MESSAGE_BYTES / 2;

    /** A client that catches up gets the remaining versions in further frames once a frame has this size, so a slow link shows progress. */
    private static final int MIN_FRAME_LIMIT_BYTES = 4 << 10;

    /** A late gateway sends fewer frames, so each tick that it has missed adds room for more than a tick's versions. */
    private static final int LATE_TICK_BYTES = 32 << 10;

    private static final int MAX_FRAME_LIMIT_BYTES = 1 << 20;

    /** A run of this many versions is no catch-up, and is sent whatever the frame limit. */
    private static final int SHORT_RUN_LENGTH = 3;

    /** The room in {@link #fields} for each entry: a run's count and its steps, or one step with short events. */
    private static final int MAX_ENTRY_FIELD_COUNT = 1 + Heads.HISTORY_LENGTH;

    private static final int MAX_SKIP_COUNT = (1 << ViewFormat.SKIP_BITS) - 1;
    private static final long UNCHANGED_FIELD = BitWriter.createField(ViewFormat.UNCHANGED, PoseCode.HEADER_BITS);

    private final EntityTable table;
    private final FrameBuffer frame;
    private final EntityMotion motion = new EntityMotion();
    private final ByteReader eventReader = new ByteReader(new byte[0]);

    // The versions of one entry, oldest first.
    private final long[] runFields = new long[Heads.HISTORY_LENGTH];
    private final RecentEvents.@Nullable Entry[] runEvents = new RecentEvents.Entry[Heads.HISTORY_LENGTH];

    /** The {@link BitWriter} fields that follow the frame's bits. */
    private long[] fields = {};

    private int fieldCount;

    /** The bits after the frame's last whole byte, up to the end of {@link #fields}. */
    private int bitCount;

    /** The events that {@link #canWriteOwnEntry} has found. */
    private RecentEvents.@Nullable Entry ownEvents;

    private int maxFrameBytes;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    FirstTierEncoder(EntityTable table, FrameBuffer frame) {
        this.table = table;
        this.frame = frame;
    }

    /** Returns whether {@link #writeOwnEntry} can bring {@code entry} to the version of {@code own}. */
    boolean canWriteOwnEntry(long entry, EntityMotion own) {
        int gap = own.versionBits - Entries.getVersion(entry);
        ownEvents = null;
        return own.status == EntityStatus.LIVE
                && Entries.getHandle(entry) != EntityTable.NO_HANDLE
                && (gap == 0
                        || (gap == 1 && own.stepCount > 0 && (!own.mayHaveEvents || tryFindOwnEvents(entry, own))));
    }

    private boolean tryFindOwnEvents(long entry, EntityMotion own) {
        long head = Heads.getHead(table.getHeads(), Entries.getHandle(entry));
        ownEvents = Heads.isLiveAt(head, own.versionBits) ? findEvents(head) : null;
        return ownEvents != null && EventCodes.hasOnlyPrivateResults(openEvents(ownEvents));
    }

    private RecentEvents.@Nullable Entry findEvents(long head) {
        return Heads.hasStep(head) ? null : table.recentEvents.findEntry(Heads.getEventsNumber(head));
    }

    private ByteReader openEvents(RecentEvents.Entry events) {
        eventReader.wrap(
                events.frameBytes(), events.eventsOffset(), events.frameBytes().length - events.eventsOffset());
        return eventReader;
    }

    /** {@code lateTickCount} ticks have passed without a frame although the client was not known to be unwritable. */
    void beginUpdate(long lateTickCount) {
        maxFrameBytes = (int) Math.min(MIN_FRAME_LIMIT_BYTES + lateTickCount * LATE_TICK_BYTES, MAX_FRAME_LIMIT_BYTES);
        frame.writeCommand(ViewFormat.UPDATE, ViewFormat.FIRST_TIER_LIST);
    }

    /** Returns how much the frame may grow before catch-ups wait for the next one. */
    int getRemainingBytes() {
        return maxFrameBytes - frame.writer.size() - bitCount / Byte.SIZE;
    }

    /** The own avatar's versions have an extra field. */
    void writeOwnEntry(long[] entries, EntityMotion own, long lastInputSequence) {
        long entry = entries[0];
        if (own.versionBits == Entries.getVersion(entry)) {
            frame.writeField(UNCHANGED_FIELD);
            return;
        }
        long head = Heads.getHead(table.getHeads(), Entries.getHandle(entry));
        long field = Heads.hasStep(head) && Heads.getGap(head, own.versionBits) == 0 ? Heads.getStepField(head) : 0;
        if (ownEvents != null) {
            EventCodes.writeEvents(openEvents(ownEvents), EventCodes.Audience.OWN_CLIENT, frame.bits);
            field = ownEvents.stepField();
        }
        frame.writeField(field != 0 && isPredicted(entry) ? field : createUnpredictedField(own.step));
        frame.bits.writeNumber(lastInputSequence);
        entries[0] = (entry + Entries.ONE_VERSION) | FirstTierList.PREDICTED;
    }

    /** Writes the entries from {@code fromIndex} on, and returns the index of the first that it cannot write, or {@code size}. */
    int writeEntries(long[] entries, int fromIndex, int size) {
        if (fields.length < size * MAX_ENTRY_FIELD_COUNT) {
            fields = new long[2 * size * MAX_ENTRY_FIELD_COUNT];
        }
        bitCount = frame.bits.getPendingCount();
        int index = encodePlainSteps(entries, fromIndex, size);
        while (index < size && tryEncodeRun(entries, index)) {
            index = encodePlainSteps(entries, index + 1, size);
        }
        flushFields();
        return index;
    }

    /** Loads each entry's next {@code gap} heads into the cache. */
    void prefetchEarlierHeads(long[] entries, int size, int gap) {
        long[] history = table.getHeadHistory();
        long checksum = 0;
        for (int index = 0; index < size; index++) {
            int handle = Entries.getHandle(entries[index]);
            int version = Entries.getVersion(entries[index]);
            checksum += Heads.getEarlierHead(history, handle, version + 1)
                    + Heads.getEarlierHead(history, handle, version + gap);
        }
        prefetchChecksum = checksum;
    }

    /** Encodes the entries that lack one predicted version, or only predicted steps, and returns the index of the first other one. */
    private int encodePlainSteps(long[] entries, int fromIndex, int size) {
        long[] heads = table.getHeads();
        long[] output = fields;
        int count = fieldCount;
        int bits = bitCount;
        int index = fromIndex;
        for (; index < size; index++) {
            long entry = entries[index];
            long head = Heads.getHead(heads, Entries.getHandle(entry));
            int gap = Heads.getGap(head, Entries.getVersion(entry));
            long field;
            if (gap == 1 && Heads.hasStep(head) && isPredicted(entry)) {
                field = Heads.getStepField(head);
            } else if (gap == 1
                    && isPredicted(entry)
                    && findEvents(head) instanceof RecentEvents.Entry found
                    && found.eventFields().length <= MAX_ENTRY_FIELD_COUNT - 2) {
                long headerField = EventCodes.createHeaderField(bits);
                output[count++] = headerField;
                bits += (byte) headerField;
                for (long eventField : found.eventFields()) {
                    output[count++] = eventField;
                    bits += (byte) eventField;
                }
                field = found.stepField();
            } else if (Heads.isLiveAt(head, Entries.getVersion(entry))) {
                int skipCount = countUnchanged(heads, entries, index + 1, Math.min(size, index + 1 + MAX_SKIP_COUNT));
                index += skipCount;
                field = skipCount == 0 ? UNCHANGED_FIELD : createSkipField(skipCount);
            } else if (gap > 1
                    && Heads.hasStep(head)
                    && isPredicted(entry)
                    && gap <= getMaxRunLength(bits)
                    && tryLoadRun(entry, gap, count)) {
                for (int endIndex = count + gap; count < endIndex; count++) {
                    bits += (byte) output[count];
                }
                field = output[count];
            } else {
                break;
            }
            output[count++] = field;
            bits += (byte) field;
            entries[index] += gap * Entries.ONE_VERSION;
        }
        fieldCount = count;
        bitCount = bits;
        return index;
    }

    /** Stores the fields of a run from {@code offset} on, if the history has all of its {@code gap} steps. */
    private boolean tryLoadRun(long entry, int gap, int offset) {
        long[] history = table.getHeadHistory();
        long[] output = fields;
        output[offset] = FrameBuffer.createRunField(gap);
        for (int count = 1; count <= gap; count++) {
            int version = Entries.getVersion(entry) + count;
            long head = Heads.getEarlierHead(history, Entries.getHandle(entry), version);
            if (!Heads.hasStep(head) || Heads.getGap(head, version) != 0) {
                return false;
            }
            output[offset + count] = Heads.getStepField(head);
        }
        return true;
    }

    private int getMaxRunLength(int unflushedBitCount) {
        return frame.writer.size() + unflushedBitCount / Byte.SIZE < maxFrameBytes
                ? Heads.HISTORY_LENGTH
                : SHORT_RUN_LENGTH;
    }

    /** Encodes an entry with events in a run, long events or a first step, or returns false if one of its versions is not among the heads. */
    private boolean tryEncodeRun(long[] entries, int index) {
        long entry = entries[index];
        long head = Heads.getHead(table.getHeads(), Entries.getHandle(entry));
        int gap = Heads.getGap(head, Entries.getVersion(entry));
        if (gap == 0 || gap > getMaxRunLength(bitCount) || !Heads.isLive(head)) {
            return false;
        }
        for (int offset = 0; offset < gap; offset++) {
            int version = Entries.getVersion(entry) + offset + 1;
            long stepHead =
                    gap == 1 ? head : Heads.getEarlierHead(table.getHeadHistory(), Entries.getHandle(entry), version);
            if (!Heads.isLiveAt(stepHead, version) || !tryFindStep(entry, stepHead, offset)) {
                return false;
            }
        }
        if (gap > 1) {
            addRunField(FrameBuffer.createRunField(gap));
        }
        for (int offset = 0; offset < gap; offset++) {
            RecentEvents.Entry found = runEvents[offset];
            if (found != null) {
                flushFields();
                EventCodes.writeSharedEvents(found.eventFields(), frame.bits);
                bitCount = 0;
            }
            addRunField(runFields[offset]);
        }
        entries[index] = (entry + gap * Entries.ONE_VERSION) | FirstTierList.PREDICTED;
        return true;
    }

    /** Stores the step and the events of {@code head}, which is {@code offset + 1} versions ahead of {@code entry}. */
    private boolean tryFindStep(long entry, long head, int offset) {
        boolean predicted = offset > 0 || isPredicted(entry);
        RecentEvents.Entry found = findEvents(head);
        runEvents[offset] = found;
        if (found != null) {
            runFields[offset] = predicted ? found.stepField() : createUnpredictedField(found.step());
            return frame.writer.size() <= HARD_FRAME_LIMIT_BYTES && (entry & FirstTierList.BLOCKED) == 0;
        }
        if (Heads.hasStep(head) && predicted) {
            runFields[offset] = Heads.getStepField(head);
            return true;
        }
        table.readMotion(Entries.getHandle(entry), motion);
        runFields[offset] = createUnpredictedField(motion.step);
        return motion.versionBits == Entries.getVersion(entry) + offset + 1
                && motion.stepCount > 0
                && (Heads.hasStep(head) || !motion.mayHaveEvents);
    }

    private void addRunField(long field) {
        fields[fieldCount++] = field;
        bitCount += (byte) field;
    }

    private void flushFields() {
        frame.bits.writeFields(fields, 0, fieldCount);
        fieldCount = 0;
        bitCount = frame.bits.getPendingCount();
    }

    /** Returns how many consecutive entries from {@code fromIndex} on are live and unchanged, as ground objects are. */
    private static int countUnchanged(long[] heads, long[] entries, int fromIndex, int toIndex) {
        int index = fromIndex;
        while (index < toIndex
                && Heads.isLiveAt(
                        Heads.getHead(heads, Entries.getHandle(entries[index])), Entries.getVersion(entries[index]))) {
            index++;
        }
        return index - fromIndex;
    }

    private static long createSkipField(int skipCount) {
        return BitWriter.createField(
                ViewFormat.SKIP | (long) skipCount << PoseCode.HEADER_BITS,
                PoseCode.HEADER_BITS + ViewFormat.SKIP_BITS);
    }

    /** A blocked avatar's entry counts as unpredicted, which takes it to {@link #tryFindStep} without a further test for the others. */
    private static boolean isPredicted(long entry) {
        return (entry & (FirstTierList.PREDICTED | FirstTierList.BLOCKED)) == FirstTierList.PREDICTED;
    }

    private static long createUnpredictedField(int step) {
        return StepCodes.createField(StepCodes.encodeUnpredicted(step));
    }
}
