package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.Step;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.game.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The layout of the mirror's rows: four {@code long}s for each handle, with one writer and any number of readers.
 *
 * <pre>
 * HEAD      version (low 32 bits) | the first-tier entry that leads to it, or else the {@link EntityStatus}
 * SAMPLE    version (low 11 bits) | how many versions the sample may skip (5) | the second-tier entry (48)
 * POSITION  performer (1) | avatar (1) | {@link PackedPosition}
 * STAMP     last input (low 32 bits) | frame number (low 20) | level steps (5) | write count (6) | write in progress (1)
 * </pre>
 *
 * HEAD and SAMPLE are each complete, so a view sends the usual update from one load. STAMP is a sequence lock for the rest.
 */
@SuppressWarnings("EnumOrdinal") // A status is stored in a row.
public final class EntityRows {
    static final int FIELD_COUNT = 4;
    static final int FRAME_MASK = (1 << 20) - 1;
    static final long AVATAR = 1L << PackedPosition.BIT_COUNT;
    static final long PERFORMER = AVATAR << 1;

    private static final int HEAD = 0;
    private static final int SAMPLE = 1;
    private static final int POSITION = 2;
    private static final int STAMP = 3;
    private static final long WRITE_IN_PROGRESS = 1;
    static final int SAMPLE_VERSION_MASK = (1 << 11) - 1;

    /** This many steps move an entity by no more than a sample can express: 2,048 cm horizontally and 512 cm in z. */
    private static final int MAX_SAMPLE_GAP = 16;

    private static final EntityStatus[] STATUSES = EntityStatus.values();
    private static final int LIVE = EntityStatus.LIVE.ordinal();
    private static final VarHandle FIELDS = MethodHandles.arrayElementVarHandle(long[].class);

    private EntityRows() {}

    public static long getHead(long[] rows, int handle) {
        return (long) FIELDS.getOpaque(rows, handle * FIELD_COUNT + HEAD);
    }

    public static long getSample(long[] rows, int handle) {
        return (long) FIELDS.getOpaque(rows, handle * FIELD_COUNT + SAMPLE);
    }

    static long getPosition(long[] rows, int handle) {
        return (long) FIELDS.getOpaque(rows, handle * FIELD_COUNT + POSITION);
    }

    public static int getVersionBits(long head) {
        return (int) (head >> 32);
    }

    /** Returns whether the low bytes of {@code head} are a first-tier entry. */
    public static boolean hasEntry(long head) {
        return (head & (ViewFormat.SHORT_STEP | ViewFormat.LONG_STEP)) != 0;
    }

    public static boolean isLive(long head) {
        return (head & 0xFF) >= LIVE;
    }

    public static EntityStatus getStatus(long head) {
        return STATUSES[Math.min((int) head & 0xFF, LIVE)];
    }

    /** Returns how many versions the sample is ahead of {@code versionBits}, modulo 2,048. */
    public static int getSampleGap(long sample, int versionBits) {
        return ((int) (sample >>> 53) - versionBits) & SAMPLE_VERSION_MASK;
    }

    public static int getMaxSampleGap(long sample) {
        return (int) (sample >>> 48) & 31;
    }

    /** Applies the next version. Unless it is {@code plain}, views take it from the frame, which has its events. */
    static void applyStep(long[] rows, int handle, int step, long inputCount, long frameNumber, boolean plain) {
        int offset = handle * FIELD_COUNT;
        long stamp = rows[offset + STAMP];
        long version = getVersionBits(rows[offset + HEAD]) + 1L;
        int dz = Step.getDz(step);
        long position = rows[offset + POSITION] + PackedPosition.pack(Step.getDx(step), Step.getDy(step), dz);
        int maxGap = Math.min(getMaxSampleGap(rows[offset + SAMPLE]) + 1, MAX_SAMPLE_GAP);
        // Without a branch, since a jumping crowd makes dz == 0 unpredictable.
        int levelCount = Math.min(((int) stamp >> 7 & 31) + 1, MAX_SAMPLE_GAP) & ~((dz | -dz) >> 31);
        long sample = ViewEntries.encodeSample(version, position, Step.getHeading(step), levelCount < maxGap);
        beginWrite(rows, handle);
        FIELDS.setOpaque(rows, offset + POSITION, position);
        FIELDS.setOpaque(rows, offset + SAMPLE, version << 53 | (long) maxGap << 48 | sample);
        FIELDS.setOpaque(
                rows,
                offset + HEAD,
                version << 32 | Integer.toUnsignedLong(plain ? ViewEntries.encodeStep(step) : LIVE));
        endWrite(rows, offset, (stamp >> 32) + inputCount, frameNumber, levelCount);
    }

    static void beginWrite(long[] rows, int handle) {
        int offset = handle * FIELD_COUNT + STAMP;
        FIELDS.setOpaque(rows, offset, rows[offset] | WRITE_IN_PROGRESS);
        VarHandle.storeStoreFence();
    }

    /** Completes a write that {@link #beginWrite} has begun. */
    static void writeState(long[] rows, int handle, EntityState state, EntityStatus status, long frameNumber) {
        int offset = handle * FIELD_COUNT;
        long position = PackedPosition.pack(state.x(), state.y(), state.z());
        long flags = (Ids.isAvatar(state.id()) ? AVATAR : 0) | (state.performer() ? PERFORMER : 0);
        long sample = ViewEntries.encodeSample(state.version(), position, state.heading(), true);
        FIELDS.setOpaque(rows, offset + POSITION, flags | position);
        FIELDS.setOpaque(rows, offset + SAMPLE, state.version() << 53 | sample);
        FIELDS.setOpaque(rows, offset + HEAD, state.version() << 32 | status.ordinal());
        endWrite(rows, offset, state.lastInputSequence(), frameNumber, 0);
    }

    static void markUnknown(long[] rows, int handle) {
        int offset = handle * FIELD_COUNT + HEAD;
        FIELDS.setOpaque(rows, offset, rows[offset] >> 32 << 32 | EntityStatus.UNKNOWN.ordinal());
    }

    /** Copies a row and its state, and returns false if a write interfered. */
    static boolean tryRead(long[] rows, EntityState[] states, int handle, EntitySnapshot snapshot) {
        int offset = handle * FIELD_COUNT;
        long stamp = (long) FIELDS.getAcquire(rows, offset + STAMP);
        long head = getHead(rows, handle);
        long sample = getSample(rows, handle);
        long position = getPosition(rows, handle);
        EntityState state = states[handle];
        VarHandle.loadLoadFence();
        if ((stamp & WRITE_IN_PROGRESS) != 0 || stamp != (long) FIELDS.getOpaque(rows, offset + STAMP)) {
            return false;
        }
        snapshot.base = state;
        snapshot.status = getStatus(head);
        snapshot.version = extendBits(state.version(), getVersionBits(head));
        snapshot.lastInputSequence = extendBits(state.lastInputSequence(), (int) (stamp >> 32));
        snapshot.position = position;
        snapshot.heading = ViewEntries.getSampleHeading(sample);
        snapshot.frameBits = (int) stamp >>> 12;
        return true;
    }

    private static long extendBits(long earlierValue, int lowBits) {
        return earlierValue + Integer.toUnsignedLong(lowBits - (int) earlierValue);
    }

    private static void endWrite(long[] rows, int offset, long lastInputSequence, long frameNumber, long levelCount) {
        long writeCount = (rows[offset + STAMP] + 1) & 0x7E;
        FIELDS.setRelease(
                rows,
                offset + STAMP,
                lastInputSequence << 32 | (frameNumber & FRAME_MASK) << 12 | levelCount << 7 | writeCount);
    }
}
