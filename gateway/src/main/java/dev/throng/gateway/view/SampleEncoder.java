package dev.throng.gateway.view;

import dev.throng.gateway.mirror.EntitySnapshot;
import dev.throng.gateway.mirror.EntityStatus;
import dev.throng.gateway.mirror.EntityTable;
import dev.throng.gateway.mirror.HeaderTable;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.protocol.client.Pose;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.codec.BitWriter;
import java.util.Arrays;
import java.util.stream.IntStream;

/**
 * Writes the update of a second-tier list. An entity is in the same list in every view, and a thread's views update the same list in a
 * round. So the first view that needs an entity's sample encodes it against the previous round's, and the others copy it.
 *
 * <pre>
 * slot  VERSIONS  the previous sample's version (low 32 bits) | the gap to this one's (32)
 *       ROUND     the round of this sample
 *       FIELD     the {@link BitWriter} field of the entry, for a client that has the previous sample
 *       POSE      the limit of a short snapshot (4) | the limit of a sample (4) | {@link Pose}
 * handoff  a {@link PackedPosition} and a {@link StateEncoder#getOwner}, in a second array, if the limit of a short snapshot is not 0
 * </pre>
 *
 * An encoding covers the gaps below its limit. Both limits are 0 unless the entity is live. A handoff needs a snapshot, since only that
 * names an owner, but its observers read nothing from the mirror.
 */
final class SampleEncoder {
    /** The format allows one more list. A cycle of 400 ms leaves slack for a stall within the promised 2 Hz. */
    static final int LIST_COUNT = 8;

    private static final int VERSIONS = 0;
    private static final int ROUND = 1;
    private static final int FIELD = 2;
    private static final int POSE = 3;
    private static final int SLOT_LENGTH = 4;
    private static final int HANDOFF_LENGTH = 2;
    private static final int SAMPLE_LIMIT_SHIFT = 56;
    private static final int SNAPSHOT_LIMIT_SHIFT = 60;

    /** A handle is reused only many seconds after its entity was live, so a reference of this age is of the same entity. */
    private static final int MAX_REFERENCE_AGE = 2 * LIST_COUNT;

    /** A field's low bits are its length, so a shift by the field makes room for it. */
    private static final int[] GAP_FIELDS = IntStream.rangeClosed(0, ViewFormat.SNAPSHOT)
            .map(SampleEncoder::createGapField)
            .toArray();

    private static final HeaderTable HEADERS = HeaderTable.create(PoseCode.SAMPLE);

    private final EntityTable table;
    private final FrameBuffer frame;
    private final EntitySnapshot entity = new EntitySnapshot();
    private final long[][] slotsByList = new long[1 + LIST_COUNT][0];
    private final long[][] handoffsByList = new long[1 + LIST_COUNT][0];
    private long[] fields = {};

    /** The entries that lack a field, in order. */
    private int[] pendingIndexes = {};

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    SampleEncoder(EntityTable table, FrameBuffer frame) {
        this.table = table;
        this.frame = frame;
    }

    /** Each group of {@link #LIST_COUNT} consecutive handles has one in each list. */
    static int getListIndex(int handle) {
        return 1 + (handle + handle / LIST_COUNT) % LIST_COUNT;
    }

    /** Writes each entity's sample of {@code round}, which is positive, and counts it as sent. */
    void writeUpdate(int listIndex, long[] entries, int size, long round, long ownPosition) {
        long[] slots = reserveSlots(listIndex, size);
        int pendingCount = copySamples(slots, entries, size, round);
        int snapshotCount = pendingCount == 0 ? 0 : encodeSamples(slots, entries, pendingCount, round);
        frame.writeCommand(ViewFormat.UPDATE, listIndex);
        int writtenCount = 0;
        for (int pending = 0; pending < snapshotCount; pending++) {
            int index = pendingIndexes[pending];
            frame.bits.writeFields(fields, writtenCount, index);
            if (!tryWriteShortSnapshot(slots, handoffsByList[listIndex], entries, index, ownPosition)) {
                writeSnapshot(entries, index, ownPosition);
            }
            writtenCount = index + 1;
        }
        frame.bits.writeFields(fields, writtenCount, size);
        frame.bits.alignToByte();
    }

    private long[] reserveSlots(int listIndex, int size) {
        if (fields.length < size) {
            fields = new long[2 * size];
            pendingIndexes = new int[fields.length];
        }
        int length = getOffset(table.getCapacity()) + SLOT_LENGTH;
        if (slotsByList[listIndex].length < length) {
            slotsByList[listIndex] = Arrays.copyOf(slotsByList[listIndex], length);
            handoffsByList[listIndex] = Arrays.copyOf(handoffsByList[listIndex], getHandoffOffset(length));
        }
        return slotsByList[listIndex];
    }

    /** Copies the fields that fit their entries, and returns how many entries remain. */
    private int copySamples(long[] slots, long[] entries, int size, long round) {
        long[] output = fields;
        int[] pending = pendingIndexes;
        int pendingCount = 0;
        for (int index = 0; index < size; index++) {
            long entry = entries[index];
            int offset = getOffset(Entries.getHandle(entry));
            long versions = slots[offset + VERSIONS];
            if (((versions ^ entry) >>> Integer.SIZE | (slots[offset + ROUND] ^ round)) == 0) {
                output[index] = slots[offset + FIELD];
                entries[index] = entry + (versions << Integer.SIZE);
            } else {
                pending[pendingCount++] = index;
            }
        }
        return pendingCount;
    }

    /** Encodes the pending entries that a sample can express, and returns how many remain. */
    private int encodeSamples(long[] slots, long[] entries, int pendingCount, long round) {
        long checksum = 0;
        for (int pending = 0; pending < pendingCount; pending++) {
            checksum += table.prefetchMotion(Entries.getHandle(entries[pendingIndexes[pending]]));
        }
        int snapshotCount = 0;
        for (int pending = 0; pending < pendingCount; pending++) {
            int index = pendingIndexes[pending];
            int handle = Entries.getHandle(entries[index]);
            int offset = getOffset(handle);
            if (slots[offset + ROUND] != round) {
                takeSample(slots, offset, handle, round);
            }
            if (!tryEncodeEntry(slots, offset, entries, index)) {
                pendingIndexes[snapshotCount++] = index;
            }
        }
        prefetchChecksum = checksum;
        return snapshotCount;
    }

    private void takeSample(long[] slots, int offset, int handle, long round) {
        table.readMotion(handle, entity);
        long snapshotLimit = 0;
        if (entity.stepCount < ViewFormat.MAX_GAP) {
            table.readEntity(handle, entity);
            snapshotLimit = getLimit(entity.attributeAge);
            long[] handoffs = handoffsByList[getListIndex(handle)];
            handoffs[getHandoffOffset(offset)] = entity.position;
            handoffs[getHandoffOffset(offset) + 1] = StateEncoder.getOwner(entity.base);
        }
        long gapLimit = getLimit(entity.stepCount);
        long pose = snapshotLimit << SNAPSHOT_LIMIT_SHIFT
                | gapLimit << SAMPLE_LIMIT_SHIFT
                | Pose.pack(
                        PackedPosition.getX(entity.position),
                        PackedPosition.getY(entity.position),
                        PackedPosition.getZ(entity.position),
                        entity.heading);
        long reference = slots[offset + POSE];
        int gap = entity.versionBits - getSampleVersion(slots[offset + VERSIONS]);
        boolean continues = round - slots[offset + ROUND] <= MAX_REFERENCE_AGE
                && getSampleLimit(reference) > 0
                && gap > 0
                && gap < gapLimit;
        slots[offset + VERSIONS] = continues
                ? (long) (entity.versionBits - gap) << Integer.SIZE | gap
                : (long) entity.versionBits << Integer.SIZE;
        slots[offset + ROUND] = round;
        slots[offset + FIELD] = continues ? createSampleField(gap, pose, findHeader(pose, reference)) : GAP_FIELDS[0];
        slots[offset + POSE] = pose;
    }

    /** A client that lacks the previous sample gets the widest code, which covers any {@link ViewFormat#MAX_GAP} steps. */
    private boolean tryEncodeEntry(long[] slots, int offset, long[] entries, int index) {
        long versions = slots[offset + VERSIONS];
        long pose = slots[offset + POSE];
        int gap = Math.max(0, getSampleVersion(versions) - Entries.getVersion(entries[index]));
        if (gap == (int) versions) {
            fields[index] = slots[offset + FIELD];
        } else if (gap == 0) {
            fields[index] = GAP_FIELDS[0];
        } else if (gap < getSampleLimit(pose)) {
            fields[index] = createSampleField(gap, pose, PoseCode.WIDEST_HEADER);
        } else {
            return false;
        }
        entries[index] += gap * Entries.ONE_VERSION;
        return true;
    }

    private boolean tryWriteShortSnapshot(long[] slots, long[] handoffs, long[] entries, int index, long ownPosition) {
        int offset = getOffset(Entries.getHandle(entries[index]));
        long pose = slots[offset + POSE];
        long position = handoffs[getHandoffOffset(offset)];
        int gap = getSampleVersion(slots[offset + VERSIONS]) - Entries.getVersion(entries[index]);
        if (gap >= pose >>> SNAPSHOT_LIMIT_SHIFT
                || !PackedPosition.isWithin(position, ownPosition, StrangerRange.DISTANCE)) {
            return false;
        }
        long owner = handoffs[getHandoffOffset(offset) + 1];
        frame.states.writeShortSnapshot(GAP_FIELDS[ViewFormat.SNAPSHOT], gap, position, Pose.getHeading(pose), owner);
        entries[index] += gap * Entries.ONE_VERSION;
        return true;
    }

    private void writeSnapshot(long[] entries, int index, long ownPosition) {
        table.readEntity(Entries.getHandle(entries[index]), entity);
        int sentVersion = Entries.getVersion(entries[index]);
        int gap = entity.versionBits - sentVersion;
        if (gap > 0 && StrangerRange.contains(entity.base, entity.position, ownPosition)) {
            frame.writeField(GAP_FIELDS[ViewFormat.SNAPSHOT]);
            frame.states.writeNextSnapshot(entity, sentVersion);
            entries[index] += gap * Entries.ONE_VERSION;
        } else {
            frame.writeField(GAP_FIELDS[0]);
        }
    }

    /** Returns the limit of an encoding that covers the latest {@code versionCount} versions of {@link #entity}. */
    private int getLimit(int versionCount) {
        return entity.status == EntityStatus.LIVE ? 1 + Math.min(versionCount, ViewFormat.MAX_GAP) : 0;
    }

    private static int getSampleLimit(long pose) {
        return (int) (pose >>> SAMPLE_LIMIT_SHIFT) & 15;
    }

    private static int getHandoffOffset(int slotOffset) {
        return slotOffset / SLOT_LENGTH * HANDOFF_LENGTH;
    }

    private static int getOffset(int handle) {
        return (handle >>> Integer.numberOfTrailingZeros(LIST_COUNT)) * SLOT_LENGTH;
    }

    private static int getSampleVersion(long versions) {
        return (int) (versions >> Integer.SIZE) + (int) versions;
    }

    private static int findHeader(long pose, long reference) {
        return HEADERS.findHeader(
                getRange(Pose.getX(pose) - Pose.getX(reference)) | getRange(Pose.getY(pose) - Pose.getY(reference)),
                getRange(Pose.getZ(pose) - Pose.getZ(reference)),
                getRange((byte) (Pose.getHeading(pose) - Pose.getHeading(reference))));
    }

    /** Returns a value that is as wide as the shortest two's complement form of the low 16 bits of {@code difference}. */
    private static int getRange(int difference) {
        return (short) difference ^ (short) difference << 1;
    }

    private static long createSampleField(int gap, long pose, int header) {
        int gapField = GAP_FIELDS[gap];
        return gapField
                + BitWriter.createField(
                        PoseCode.SAMPLE.encodePose(pose, header) << gapField, PoseCode.SAMPLE.getLength(header));
    }

    private static int createGapField(int gap) {
        return (int)
                (gap == ViewFormat.DEFAULT_GAP
                        ? BitWriter.createField(1, 1)
                        : BitWriter.createField((long) gap << 1, 1 + ViewFormat.GAP_BITS));
    }
}
