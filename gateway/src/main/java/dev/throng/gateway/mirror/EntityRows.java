package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.Step;
import dev.throng.protocol.game.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The layout of the mirror's rows, with one writer and any number of readers. A row is half a cache line, and STAMP is its sequence lock.
 *
 * <pre>
 * POSITION  prominent (1) | avatar (1) | {@link PackedPosition}
 * STEP      version (low 32 bits) | the {@link Step} that leads to it, or only a heading (31) | may have events (1)
 * STAMP     last input (low 32 bits) | frame number (low 20) | has an encoded head (1) | write count (10) | write in progress (1)
 * HISTORY   {@link EntityStatus} (2) | turn of the latest encoded step (8) | the latest version that changed an attribute (low 16 bits)
 *           | the latest version that is a state (low 16 bits)
 * </pre>
 *
 * An age that wraps around is too small, which only makes a view send more than it needs to.
 */
@SuppressWarnings("EnumOrdinal") // A status is stored in a row.
final class EntityRows {
    static final int FRAME_MASK = (1 << 20) - 1;
    static final long AVATAR = 1L << PackedPosition.BIT_COUNT;

    /** A performer or a shared object, which a view has whatever the crowd around it. */
    static final long PROMINENT = AVATAR << 1;

    /** Completes the cache line of an array's 16-byte header. ZGC aligns an array of over 256 KiB to a page. */
    static final int PADDING_LENGTH = 6;

    private static final int POSITION = 0;
    private static final int STEP = 1;
    private static final int STAMP = 2;
    private static final int HISTORY = 3;
    private static final int ROW_LENGTH = 4;

    private static final int MAY_HAVE_EVENTS = 1;
    private static final long WRITE_IN_PROGRESS = 1;
    private static final long WRITE_COUNT_MASK = 0x7FE;
    private static final long ENCODED = 0x800;
    private static final int FRAME_SHIFT = 12;
    private static final int AGE_BITS = 16;
    private static final int AGE_MASK = (1 << AGE_BITS) - 1;
    private static final int TURN_SHIFT = 32;
    private static final int STATUS_SHIFT = 62;
    private static final EntityStatus[] STATUSES = EntityStatus.values();
    private static final VarHandle FIELDS = MethodHandles.arrayElementVarHandle(long[].class);

    private EntityRows() {}

    /** Returns a copy of {@code rows} for {@code capacity} handles. */
    static long[] grow(long[] rows, int capacity) {
        return Arrays.copyOf(rows, getOffset(capacity));
    }

    static long getPosition(long[] rows, int handle) {
        return rows[getOffset(handle) + POSITION];
    }

    /** Returns whether the latest version is a step that {@link #encodeStep} has encoded. */
    static boolean isEncoded(long[] rows, int handle) {
        return (rows[getOffset(handle) + STAMP] & ENCODED) != 0;
    }

    /** Returns the view's field for the next version. Call it before {@link #applyStep}. */
    static long encodeStep(long[] rows, int handle, int step) {
        int offset = getOffset(handle);
        int previousStep = (int) rows[offset + STEP];
        long history = rows[offset + HISTORY];
        long turn = StepCodes.getTurn(step, previousStep);
        FIELDS.setOpaque(rows, offset + HISTORY, (history & ~(0xFFL << TURN_SHIFT)) | turn << TURN_SHIFT);
        return StepCodes.createField(
                isEncoded(rows, handle)
                        ? StepCodes.encodePredicted(step, previousStep, (int) (history >> TURN_SHIFT))
                        : StepCodes.encodeUnpredicted(step));
    }

    /** Applies the next version, and returns the low bits of its number. */
    static long applyStep(long[] rows, int handle, int step, long inputCount, long frameNumber, boolean encoded) {
        int offset = getOffset(handle);
        long stamp = rows[offset + STAMP];
        long version = (rows[offset + STEP] >> Integer.SIZE) + 1;
        long position = rows[offset + POSITION] + Step.getDisplacement(step);
        // Only a record's step has no input count.
        int flaggedStep = (step & ~MAY_HAVE_EVENTS) | (Step.getInputCount(step) - 1) >>> (Integer.SIZE - 1);
        FIELDS.setOpaque(rows, offset + STAMP, stamp | WRITE_IN_PROGRESS);
        VarHandle.storeStoreFence();
        rows[offset + STEP] = version << Integer.SIZE | Integer.toUnsignedLong(flaggedStep);
        rows[offset + POSITION] = position;
        endWrite(rows, offset, stamp, (stamp >> Integer.SIZE) + inputCount, frameNumber, encoded ? ENCODED : 0);
        return version;
    }

    static void beginWrite(long[] rows, int handle) {
        int offset = getOffset(handle) + STAMP;
        FIELDS.setOpaque(rows, offset, rows[offset] | WRITE_IN_PROGRESS);
        VarHandle.storeStoreFence();
    }

    /** Completes a write that {@link #beginWrite} has begun. */
    static void writeState(
            long[] rows,
            int handle,
            EntityState state,
            EntityStatus status,
            long frameNumber,
            int attributeAge,
            boolean mayHaveEvents) {
        int offset = getOffset(handle);
        long version = state.version();
        long flags = (Ids.isAvatar(state.id()) ? AVATAR : 0)
                | (state.performer() || Ids.isSharedObject(state.id()) ? PROMINENT : 0);
        int step = Step.encode(0, 0, 0, state.heading()) | (mayHaveEvents ? MAY_HAVE_EVENTS : 0);
        rows[offset + POSITION] = flags | PackedPosition.pack(state.x(), state.y(), state.z());
        rows[offset + STEP] = version << Integer.SIZE | Integer.toUnsignedLong(step);
        rows[offset + HISTORY] = (long) status.ordinal() << STATUS_SHIFT
                | ((version - attributeAge) & AGE_MASK) << AGE_BITS
                | (version & AGE_MASK);
        endWrite(rows, offset, rows[offset + STAMP], state.lastInputSequence(), frameNumber, 0);
    }

    /** Returns the low bits of the row's version. */
    static long markUnknown(long[] rows, int handle) {
        int offset = getOffset(handle);
        long status = (long) EntityStatus.UNKNOWN.ordinal() << STATUS_SHIFT;
        FIELDS.setOpaque(rows, offset + HISTORY, (rows[offset + HISTORY] & ~(-1L << STATUS_SHIFT)) | status);
        return rows[offset + STEP] >> Integer.SIZE;
    }

    /** Copies a row, and returns the stamp for {@link #isUnchanged}. */
    static long readRow(long[] rows, int handle, EntityMotion motion) {
        int offset = getOffset(handle);
        long stamp = (long) FIELDS.getAcquire(rows, offset + STAMP);
        long history = (long) FIELDS.getOpaque(rows, offset + HISTORY);
        long latestStep = rows[offset + STEP];
        int versionBits = (int) (latestStep >> Integer.SIZE);
        motion.position = rows[offset + POSITION];
        motion.status = STATUSES[(int) (history >>> STATUS_SHIFT)];
        motion.versionBits = versionBits;
        motion.inputSequenceBits = (int) (stamp >> Integer.SIZE);
        motion.step = (int) latestStep;
        motion.heading = Step.getHeading((int) latestStep);
        motion.mayHaveEvents = (latestStep & MAY_HAVE_EVENTS) != 0;
        motion.frameBits = (int) stamp >>> FRAME_SHIFT;
        motion.stepCount = (versionBits - (int) history) & AGE_MASK;
        motion.attributeAge = (versionBits - ((int) history >> AGE_BITS)) & AGE_MASK;
        return stamp;
    }

    /** Returns whether no write has interfered with what was read since {@link #readRow} returned {@code stamp}. */
    static boolean isUnchanged(long[] rows, int handle, long stamp) {
        VarHandle.loadLoadFence();
        return (stamp & WRITE_IN_PROGRESS) == 0 && stamp == (long) FIELDS.getOpaque(rows, getOffset(handle) + STAMP);
    }

    private static int getOffset(int handle) {
        return PADDING_LENGTH + handle * ROW_LENGTH;
    }

    private static void endWrite(
            long[] rows, int offset, long previousStamp, long lastInputSequence, long frameNumber, long flags) {
        long writeCount = (previousStamp + 2) & WRITE_COUNT_MASK;
        FIELDS.setRelease(
                rows,
                offset + STAMP,
                lastInputSequence << Integer.SIZE | (frameNumber & FRAME_MASK) << FRAME_SHIFT | flags | writeCount);
    }
}
