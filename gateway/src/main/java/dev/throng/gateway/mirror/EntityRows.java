package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.Step;
import dev.throng.protocol.client.Pose;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.client.ViewFormat;
import dev.throng.protocol.game.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The layout of the mirror's rows, with one writer and any number of readers. Views mostly read HEAD and SAMPLE, so those pairs
 * fill the array from its start, where a crowd's fit a core's cache. The other fields fill it from its end.
 *
 * <pre>
 * HEAD      version (low 18 bits) | turn (8) | {@link EntityStatus} (2) | the {@link PoseCode#STEP} that leads to it, or 0 (36)
 * SAMPLE    version (low 12 bits) | steps in the window (4) | {@link PoseCode#SAMPLE} (48)
 * EARLIER   the heads of the two previous versions
 * STEP      version (low 32 bits) | the {@link Step} that leads to it, or only a heading, with an input count of 0
 * WINDOW    {@link MotionWindow}
 * POSITION  performer (1) | avatar (1) | {@link PackedPosition}
 * STAMP     last input (low 32 bits) | frame number (low 20) | attribute age (5) | write count (6) | write in progress (1)
 * </pre>
 *
 * A field with a version is complete, so a view sends the usual update from one load. STAMP is a sequence lock for the rest.
 */
@SuppressWarnings("EnumOrdinal") // A status is stored in a row.
public final class EntityRows {
    public static final int HEAD_COUNT = 3;

    static final int FRAME_MASK = (1 << 20) - 1;
    static final int SAMPLE_VERSION_MASK = (1 << 12) - 1;
    static final long AVATAR = 1L << PackedPosition.BIT_COUNT;
    static final long PERFORMER = AVATAR << 1;

    private static final int HEAD = 0;
    private static final int SAMPLE = 1;
    private static final int PAIR_LENGTH = 2;

    private static final int EARLIER = 0;
    private static final int STEP = 2;
    private static final int WINDOW = 3;
    private static final int POSITION = 4;
    private static final int STAMP = 5;
    private static final int FIELD_COUNT = 6;

    private static final int STATUS_SHIFT = 36;
    private static final int TURN_SHIFT = 38;
    private static final int HEAD_VERSION_SHIFT = 46;
    private static final int HEAD_VERSION_MASK = (1 << 18) - 1;
    private static final int STEP_COUNT_SHIFT = 48;
    private static final int SAMPLE_VERSION_SHIFT = 52;
    private static final int MAX_ATTRIBUTE_AGE = 31;
    private static final long WRITE_IN_PROGRESS = 1;
    private static final long POSE_BITS = PackedPosition.pack(0xFFFF, 0xFFFF, 0x7FFF);

    private static final EntityStatus[] STATUSES = EntityStatus.values();
    private static final long LIVE = (long) EntityStatus.LIVE.ordinal() << STATUS_SHIFT;
    private static final long STATUS_MASK = 3L << STATUS_SHIFT;
    private static final VarHandle FIELDS = MethodHandles.arrayElementVarHandle(long[].class);

    private EntityRows() {}

    /** Returns a copy of {@code rows} for {@code capacity} handles. */
    static long[] growRows(long[] rows, int capacity) {
        int oldCapacity = rows.length / (PAIR_LENGTH + FIELD_COUNT);
        var grown = new long[capacity * (PAIR_LENGTH + FIELD_COUNT)];
        System.arraycopy(rows, 0, grown, 0, oldCapacity * PAIR_LENGTH);
        System.arraycopy(
                rows,
                getOffset(rows, oldCapacity - 1),
                grown,
                getOffset(grown, oldCapacity - 1),
                oldCapacity * FIELD_COUNT);
        return grown;
    }

    /** Loads a row into the cache, and returns a value without meaning. */
    static long prefetchRow(long[] rows, int handle) {
        int offset = getOffset(rows, handle);
        return rows[handle * PAIR_LENGTH] + rows[offset + EARLIER] + rows[offset + STAMP];
    }

    public static long getHead(long[] rows, int handle) {
        return (long) FIELDS.getOpaque(rows, handle * PAIR_LENGTH + HEAD);
    }

    /** Returns the head of {@code age} versions ago, which is below {@link #HEAD_COUNT}. The caller checks its version. */
    public static long getEarlierHead(long[] rows, int handle, int age) {
        return age == 0 ? getHead(rows, handle) : getField(rows, handle, EARLIER + age - 1);
    }

    public static long getSample(long[] rows, int handle) {
        return (long) FIELDS.getOpaque(rows, handle * PAIR_LENGTH + SAMPLE);
    }

    /** Returns a field whose low 32 bits are a {@link Step}, if {@link #isStepTo} says so. */
    public static long getLatestStep(long[] rows, int handle) {
        return getField(rows, handle, STEP);
    }

    static long getPosition(long[] rows, int handle) {
        return getField(rows, handle, POSITION);
    }

    public static boolean isStepTo(long latestStep, int versionBits) {
        return (int) (latestStep >> 32) == versionBits && Step.getInputCount((int) latestStep) != 0;
    }

    /** Returns how many versions the head is ahead of {@code versionBits}, modulo 2^18, which is over three hours. */
    public static int getHeadGap(long head, int versionBits) {
        return ((int) (head >>> HEAD_VERSION_SHIFT) - versionBits) & HEAD_VERSION_MASK;
    }

    public static boolean hasStep(long head) {
        return PoseCode.getHeader(head) != 0;
    }

    public static long getStepCode(long head) {
        return head & ~(-1L << STATUS_SHIFT);
    }

    public static boolean isLive(long head) {
        return (head & STATUS_MASK) == LIVE;
    }

    public static EntityStatus getStatus(long head) {
        return STATUSES[(int) ((head & STATUS_MASK) >> STATUS_SHIFT)];
    }

    /** Returns how many versions the sample is ahead of {@code versionBits}, modulo 4,096. */
    public static int getSampleGap(long sample, int versionBits) {
        return ((int) (sample >>> SAMPLE_VERSION_SHIFT) - versionBits) & SAMPLE_VERSION_MASK;
    }

    public static int getMaxSampleGap(long sample) {
        return Math.min(getStepCount(sample), ViewFormat.MAX_GAP);
    }

    public static long getSampleCode(long sample) {
        return sample & ~(-1L << STEP_COUNT_SHIFT);
    }

    /** Applies the next version. Unless it is {@code plain}, views take it from the frame, which has its events. */
    static void applyStep(long[] rows, int handle, int step, long inputCount, long frameNumber, boolean plain) {
        int offset = getOffset(rows, handle);
        long stamp = rows[offset + STAMP];
        long latestStep = rows[offset + STEP];
        long version = (latestStep >> 32) + 1;
        beginWrite(rows, handle);
        FIELDS.setOpaque(rows, offset + STEP, version << 32 | Integer.toUnsignedLong(step | 1));
        advanceHeads(rows, handle, version, step, (int) latestStep, plain);
        advanceSample(rows, handle, version, step);
        endWrite(rows, offset, (stamp >> 32) + inputCount, frameNumber, getAttributeAge(stamp) + 1);
    }

    static void beginWrite(long[] rows, int handle) {
        int offset = getOffset(rows, handle) + STAMP;
        FIELDS.setOpaque(rows, offset, rows[offset] | WRITE_IN_PROGRESS);
        VarHandle.storeStoreFence();
    }

    /** Completes a write that {@link #beginWrite} has begun. {@code previous} is the state that {@code state} replaces. */
    static void writeState(
            long[] rows, int handle, EntityState previous, EntityState state, EntityStatus status, long frameNumber) {
        int offset = getOffset(rows, handle);
        long version = state.version();
        boolean keepsAttributes = version == extendBits(previous.version(), (int) (rows[offset + STEP] >> 32)) + 1
                && hasSameAttributes(previous, state);
        long flags = (Ids.isAvatar(state.id()) ? AVATAR : 0) | (state.performer() ? PERFORMER : 0);
        FIELDS.setOpaque(rows, offset + POSITION, flags | PackedPosition.pack(state.x(), state.y(), state.z()));
        FIELDS.setOpaque(
                rows, offset + STEP, version << 32 | Integer.toUnsignedLong(Step.encode(0, 0, 0, state.heading())));
        FIELDS.setOpaque(rows, handle * PAIR_LENGTH + SAMPLE, version << SAMPLE_VERSION_SHIFT);
        long head = createHead(version, status);
        FIELDS.setOpaque(rows, offset + EARLIER + 1, head);
        FIELDS.setOpaque(rows, offset + EARLIER, head);
        FIELDS.setOpaque(rows, handle * PAIR_LENGTH + HEAD, head);
        int attributeAge = keepsAttributes ? getAttributeAge(rows[offset + STAMP]) + 1 : 0;
        rows[offset + WINDOW] = MotionWindow.EMPTY;
        endWrite(rows, offset, state.lastInputSequence(), frameNumber, attributeAge);
    }

    static void markUnknown(long[] rows, int handle) {
        int offset = handle * PAIR_LENGTH + HEAD;
        FIELDS.setOpaque(rows, offset, createHead(rows[offset] >>> HEAD_VERSION_SHIFT, EntityStatus.UNKNOWN));
    }

    /** Copies a row and its state, and returns false if a write interfered. */
    static boolean tryRead(long[] rows, EntityState[] states, int handle, EntitySnapshot snapshot) {
        long stamp = (long) FIELDS.getAcquire(rows, getOffset(rows, handle) + STAMP);
        long head = getHead(rows, handle);
        long latestStep = getLatestStep(rows, handle);
        long position = getPosition(rows, handle);
        EntityState state = states[handle];
        VarHandle.loadLoadFence();
        if ((stamp & WRITE_IN_PROGRESS) != 0 || stamp != getField(rows, handle, STAMP)) {
            return false;
        }
        snapshot.base = state;
        snapshot.status = getStatus(head);
        snapshot.version = extendBits(state.version(), (int) (latestStep >> 32));
        snapshot.lastInputSequence = extendBits(state.lastInputSequence(), (int) (stamp >> 32));
        snapshot.position = position;
        snapshot.heading = Step.getHeading((int) latestStep);
        snapshot.frameBits = (int) stamp >>> 12;
        snapshot.attributeAge = getAttributeAge(stamp);
        return true;
    }

    private static int getOffset(long[] rows, int handle) {
        return rows.length - (handle + 1) * FIELD_COUNT;
    }

    private static long getField(long[] rows, int handle, int field) {
        return (long) FIELDS.getOpaque(rows, getOffset(rows, handle) + field);
    }

    private static long createHead(long version, EntityStatus status) {
        return version << HEAD_VERSION_SHIFT | (long) status.ordinal() << STATUS_SHIFT;
    }

    private static int getStepCount(long sample) {
        return (int) (sample >> STEP_COUNT_SHIFT) & 15;
    }

    private static int getAttributeAge(long stamp) {
        return (int) stamp >> 7 & MAX_ATTRIBUTE_AGE;
    }

    private static void advanceHeads(long[] rows, int handle, long version, int step, int previousStep, boolean plain) {
        int offset = getOffset(rows, handle);
        long previousHead = rows[handle * PAIR_LENGTH + HEAD];
        FIELDS.setOpaque(rows, offset + EARLIER + 1, rows[offset + EARLIER]);
        FIELDS.setOpaque(rows, offset + EARLIER, previousHead);
        long code = Step.getInputCount(previousStep) == 0
                ? StepCodes.encodeUnpredicted(step)
                : StepCodes.encodePredicted(step, previousStep, (int) (previousHead >> TURN_SHIFT));
        long turn = StepCodes.getTurn(step, previousStep);
        FIELDS.setOpaque(
                rows,
                handle * PAIR_LENGTH + HEAD,
                version << HEAD_VERSION_SHIFT | turn << TURN_SHIFT | LIVE | (plain ? code : 0));
    }

    private static void advanceSample(long[] rows, int handle, long version, int step) {
        int offset = getOffset(rows, handle);
        long position =
                rows[offset + POSITION] + PackedPosition.pack(Step.getDx(step), Step.getDy(step), Step.getDz(step));
        FIELDS.setOpaque(rows, offset + POSITION, position);
        int stepCount = getStepCount(rows[handle * PAIR_LENGTH + SAMPLE]);
        int turn = (int) (rows[handle * PAIR_LENGTH + HEAD] >> TURN_SHIFT) & 0xFF;
        long window = MotionWindow.addStep(rows[offset + WINDOW], stepCount, step, turn);
        rows[offset + WINDOW] = window;
        long pose = Long.compress(position, POSE_BITS) | Pose.pack(0, 0, 0, Step.getHeading(step));
        long code = PoseCode.SAMPLE.encodePose(pose, MotionWindow.getSampleHeader(window));
        long nextStepCount = MotionWindow.getNextStepCount(stepCount);
        FIELDS.setOpaque(
                rows,
                handle * PAIR_LENGTH + SAMPLE,
                version << SAMPLE_VERSION_SHIFT | nextStepCount << STEP_COUNT_SHIFT | code);
    }

    private static boolean hasSameAttributes(EntityState first, EntityState second) {
        return first.id() == second.id()
                && first.groupId() == second.groupId()
                && first.performer() == second.performer()
                && first.itemId() == second.itemId()
                && Arrays.equals(first.customState(), second.customState());
    }

    private static long extendBits(long earlierValue, int lowBits) {
        return earlierValue + Integer.toUnsignedLong(lowBits - (int) earlierValue);
    }

    private static void endWrite(long[] rows, int offset, long lastInputSequence, long frameNumber, int attributeAge) {
        long writeCount = (rows[offset + STAMP] + 1) & 0x7E;
        FIELDS.setRelease(
                rows,
                offset + STAMP,
                lastInputSequence << 32
                        | (frameNumber & FRAME_MASK) << 12
                        | (long) Math.min(attributeAge, MAX_ATTRIBUTE_AGE) << 7
                        | writeCount);
    }
}
