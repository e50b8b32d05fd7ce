package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.EntityState;
import dev.throng.gateway.stream.PackedPosition;
import dev.throng.gateway.stream.Step;
import dev.throng.protocol.client.Pose;
import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.game.Ids;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;

/**
 * The layout of the mirror's rows, with one writer and any number of readers. A row is one cache line, and views
 * mostly read only HEAD or SAMPLE.
 *
 * <pre>
 * HEAD      version (low 18 bits) | turn (8) | {@link EntityStatus} (2) | the {@link PoseCode#STEP} that leads to it (36),
 *           or header 0 below the number of that step in {@link RecentEvents}, if it has one
 * SAMPLE    version (low 12 bits) | steps in the window (4) | {@link PoseCode#SAMPLE} (48)
 * STEP      version (low 32 bits) | the {@link Step} that leads to it, or only a heading (30) | may have events (1) | is a step (1)
 * WINDOW    {@link MotionWindow}
 * POSITION  performer (1) | avatar (1) | {@link PackedPosition}
 * STAMP     last input (low 32 bits) | frame number (low 20) | attribute age (5) | write count (6) | write in progress (1)
 * </pre>
 *
 * A field with a version is complete, so a view sends the usual update from one load. STAMP is a sequence lock for the rest.
 */
@SuppressWarnings("EnumOrdinal") // A status is stored in a row.
public final class EntityRows {
    static final int FRAME_MASK = (1 << 20) - 1;
    static final int SAMPLE_VERSION_MASK = (1 << 12) - 1;
    static final long AVATAR = 1L << PackedPosition.BIT_COUNT;
    static final long PERFORMER = AVATAR << 1;

    private static final int HEAD = 0;
    private static final int SAMPLE = 1;
    private static final int STEP = 2;
    private static final int WINDOW = 3;
    private static final int POSITION = 4;
    private static final int STAMP = 5;

    private static final int STATUS_SHIFT = 36;
    private static final int TURN_SHIFT = 38;
    private static final int HEAD_VERSION_SHIFT = 46;
    private static final int HEAD_VERSION_MASK = (1 << 18) - 1;
    private static final int STEP_COUNT_SHIFT = 48;
    private static final int SAMPLE_VERSION_SHIFT = 52;
    private static final int MAX_ATTRIBUTE_AGE = 31;
    private static final int IS_STEP = 1;
    private static final int MAY_HAVE_EVENTS = 2;
    private static final long WRITE_IN_PROGRESS = 1;
    private static final long POSE_BITS = PackedPosition.pack(0xFFFF, 0xFFFF, 0x7FFF);

    private static final EntityStatus[] STATUSES = EntityStatus.values();
    private static final long LIVE = (long) EntityStatus.LIVE.ordinal() << STATUS_SHIFT;
    private static final long STATUS_MASK = 3L << STATUS_SHIFT;
    private static final VarHandle FIELDS = MethodHandles.arrayElementVarHandle(long[].class);

    private EntityRows() {}

    public static long getHead(long[] rows, int handle) {
        return getField(rows, handle, HEAD);
    }

    public static long getSample(long[] rows, int handle) {
        return getField(rows, handle, SAMPLE);
    }

    /** Returns a field whose low 32 bits are a {@link Step}, if {@link #isStepTo} says so. */
    public static long getLatestStep(long[] rows, int handle) {
        return getField(rows, handle, STEP);
    }

    static long getPosition(long[] rows, int handle) {
        return getField(rows, handle, POSITION);
    }

    public static boolean isStepTo(long latestStep, int versionBits) {
        return (int) (latestStep >> 32) == versionBits && (latestStep & IS_STEP) != 0;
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

    /** Returns the number in {@link RecentEvents} of a head without a step. */
    public static int getEventsNumber(long head) {
        return (int) (getStepCode(head) >> PoseCode.HEADER_BITS);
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

    /** Returns the greatest gap over which the sample is valid. */
    public static int getStepCount(long sample) {
        return (int) (sample >> STEP_COUNT_SHIFT) & 15;
    }

    public static long getSampleCode(long sample) {
        return sample & ~(-1L << STEP_COUNT_SHIFT);
    }

    /** Applies the next version. {@code eventsNumber} is its number in {@link RecentEvents}, if other clients see its events. */
    static void applyStep(
            long[] rows, long[] history, int handle, int step, long inputCount, long frameNumber, int eventsNumber) {
        int offset = CacheLines.getOffset(handle);
        beginWrite(rows, handle);
        int previousStep = (int) rows[offset + STEP];
        long version = (rows[offset + STEP] >> 32) + 1;
        // Only a record's step has no input count.
        int flags = Step.getInputCount(step) == 0 ? IS_STEP | MAY_HAVE_EVENTS : IS_STEP;
        FIELDS.setOpaque(
                rows, offset + STEP, version << 32 | Integer.toUnsignedLong((step & ~MAY_HAVE_EVENTS) | flags));
        int turn = StepCodes.getTurn(step, previousStep);
        advanceSample(rows, offset, version, step, turn);
        long code = eventsNumber == RecentEvents.NO_NUMBER
                ? encodeStep(step, previousStep, rows[offset + HEAD])
                : (long) eventsNumber << PoseCode.HEADER_BITS;
        long head = version << HEAD_VERSION_SHIFT | (long) turn << TURN_SHIFT | LIVE | code;
        HeadHistory.setHead(history, handle, (int) version, head);
        FIELDS.setOpaque(rows, offset + HEAD, head);
        long stamp = rows[offset + STAMP];
        endWrite(rows, offset, (stamp >> 32) + inputCount, frameNumber, getAttributeAge(stamp) + 1);
    }

    static void beginWrite(long[] rows, int handle) {
        int offset = CacheLines.getOffset(handle) + STAMP;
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
        int offset = CacheLines.getOffset(handle);
        long version = state.version();
        long flags = (Ids.isAvatar(state.id()) ? AVATAR : 0) | (state.performer() ? PERFORMER : 0);
        FIELDS.setOpaque(rows, offset + POSITION, flags | PackedPosition.pack(state.x(), state.y(), state.z()));
        FIELDS.setOpaque(
                rows,
                offset + STEP,
                version << 32
                        | Integer.toUnsignedLong(
                                Step.encode(0, 0, 0, state.heading()) | (mayHaveEvents ? MAY_HAVE_EVENTS : 0)));
        FIELDS.setOpaque(rows, offset + SAMPLE, version << SAMPLE_VERSION_SHIFT);
        FIELDS.setOpaque(rows, offset + HEAD, createHead(version, status));
        rows[offset + WINDOW] = MotionWindow.EMPTY;
        endWrite(rows, offset, state.lastInputSequence(), frameNumber, attributeAge);
    }

    static void markUnknown(long[] rows, int handle) {
        int offset = CacheLines.getOffset(handle) + HEAD;
        FIELDS.setOpaque(rows, offset, createHead(rows[offset] >>> HEAD_VERSION_SHIFT, EntityStatus.UNKNOWN));
    }

    /** Copies a row and its attributes, and returns false if a write interfered. */
    static boolean tryRead(long[] rows, long[] attributes, byte[][] customStates, int handle, EntitySnapshot snapshot) {
        long stamp = (long) FIELDS.getAcquire(rows, CacheLines.getOffset(handle) + STAMP);
        long head = getHead(rows, handle);
        long latestStep = getLatestStep(rows, handle);
        long position = getPosition(rows, handle);
        snapshot.base.loadLine(attributes, customStates, handle);
        VarHandle.loadLoadFence();
        if ((stamp & WRITE_IN_PROGRESS) != 0 || stamp != getField(rows, handle, STAMP)) {
            return false;
        }
        snapshot.status = getStatus(head);
        snapshot.version = extendBits(snapshot.base.version, (int) (latestStep >> 32));
        snapshot.lastInputSequence = extendBits(snapshot.base.lastInputSequence, (int) (stamp >> 32));
        snapshot.position = position;
        snapshot.heading = Step.getHeading((int) latestStep);
        snapshot.mayHaveEvents = (latestStep & MAY_HAVE_EVENTS) != 0;
        snapshot.frameBits = (int) stamp >>> 12;
        snapshot.attributeAge = getAttributeAge(stamp);
        return true;
    }

    private static long getField(long[] rows, int handle, int field) {
        return (long) FIELDS.getOpaque(rows, CacheLines.getOffset(handle) + field);
    }

    private static long createHead(long version, EntityStatus status) {
        return version << HEAD_VERSION_SHIFT | (long) status.ordinal() << STATUS_SHIFT;
    }

    private static int getAttributeAge(long stamp) {
        return (int) stamp >> 7 & MAX_ATTRIBUTE_AGE;
    }

    private static long encodeStep(int step, int previousStep, long previousHead) {
        return (previousStep & IS_STEP) == 0
                ? StepCodes.encodeUnpredicted(step)
                : StepCodes.encodePredicted(step, previousStep, (int) (previousHead >> TURN_SHIFT));
    }

    private static void advanceSample(long[] rows, int offset, long version, int step, int turn) {
        long position = rows[offset + POSITION] + Step.getDisplacement(step);
        rows[offset + POSITION] = position;
        int stepCount = getStepCount(rows[offset + SAMPLE]);
        long window = MotionWindow.addStep(rows[offset + WINDOW], stepCount, step, turn);
        rows[offset + WINDOW] = window;
        long pose = Long.compress(position, POSE_BITS) | Pose.pack(0, 0, 0, Step.getHeading(step));
        long code = PoseCode.SAMPLE.encodePose(pose, MotionWindow.getSampleHeader(window));
        long nextStepCount = MotionWindow.getNextStepCount(stepCount);
        FIELDS.setOpaque(
                rows, offset + SAMPLE, version << SAMPLE_VERSION_SHIFT | nextStepCount << STEP_COUNT_SHIFT | code);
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
