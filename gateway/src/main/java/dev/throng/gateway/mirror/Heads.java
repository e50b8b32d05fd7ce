package dev.throng.gateway.mirror;

import dev.throng.protocol.client.PoseCode;
import dev.throng.protocol.codec.BitWriter;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The layout of a head: an entity's version and its first-tier entry in one {@code long}, so that a view sends the usual entry from one
 * atomic load. One array has each handle's latest head. Another has a ring of the last {@link #HISTORY_LENGTH} encoded ones, from
 * which a late view copies versions without reading a frame.
 *
 * <pre>
 * head  version (low 18 bits) | {@link EntityStatus} (2) | {@link PoseCode#STEP} (36) | its length (8)
 * </pre>
 *
 * A head without a step has the length 0, below its number in {@link RecentEvents}, if it has one.
 */
@SuppressWarnings("EnumOrdinal") // A status is stored in a head.
public final class Heads {
    public static final int HISTORY_LENGTH = 16;

    private static final int STATUS_SHIFT = 44;
    private static final int VERSION_SHIFT = 46;
    private static final int VERSION_MASK = (1 << 18) - 1;
    private static final long STATUS_MASK = 3L << STATUS_SHIFT;
    private static final long LIVE = (long) EntityStatus.LIVE.ordinal() << STATUS_SHIFT;
    private static final EntityStatus[] STATUSES = EntityStatus.values();
    private static final VarHandle ELEMENTS = MethodHandles.arrayElementVarHandle(long[].class);

    private Heads() {}

    public static long getHead(long[] heads, int handle) {
        return (long) ELEMENTS.getOpaque(heads, handle);
    }

    /** The caller checks the head's version, since it can be another. */
    public static long getEarlierHead(long[] history, int handle, int versionBits) {
        return (long) ELEMENTS.getOpaque(history, getHistoryOffset(handle, versionBits));
    }

    /** Returns how many versions the head is ahead of {@code versionBits}, modulo 2^18, which is over three hours. */
    public static int getGap(long head, int versionBits) {
        return ((int) (head >>> VERSION_SHIFT) - versionBits) & VERSION_MASK;
    }

    public static boolean hasStep(long head) {
        return (byte) head != 0;
    }

    /** Returns the {@link BitWriter} field of the head's step, for a client that has the previous version as a step. */
    public static long getStepField(long head) {
        return head & ~(-1L << STATUS_SHIFT);
    }

    /** Returns the number in {@link RecentEvents} of a head without a step. */
    public static int getEventsNumber(long head) {
        return (int) (getStepField(head) >> Byte.SIZE);
    }

    public static boolean isLive(long head) {
        return (head & STATUS_MASK) == LIVE;
    }

    /** Returns whether the head is live and has the version with {@code versionBits}. */
    public static boolean isLiveAt(long head, int versionBits) {
        return (head ^ createLiveHead(versionBits, 0)) >>> STATUS_SHIFT == 0;
    }

    static EntityStatus getStatus(long head) {
        return STATUSES[(int) ((head & STATUS_MASK) >> STATUS_SHIFT)];
    }

    static long createHead(long version, EntityStatus status) {
        return version << VERSION_SHIFT | (long) status.ordinal() << STATUS_SHIFT;
    }

    static long createLiveHead(long version, long field) {
        return version << VERSION_SHIFT | LIVE | field;
    }

    static void setHead(long[] heads, int handle, long head) {
        ELEMENTS.setOpaque(heads, handle, head);
    }

    static void addToHistory(long[] history, int handle, long head) {
        ELEMENTS.setOpaque(history, getHistoryOffset(handle, (int) (head >>> VERSION_SHIFT)), head);
    }

    static void clearHistory(long[] history, int handle) {
        for (int versionBits = 0; versionBits < HISTORY_LENGTH; versionBits++) {
            ELEMENTS.setOpaque(history, getHistoryOffset(handle, versionBits), 0L);
        }
    }

    /** Returns a copy of {@code history} for {@code capacity} handles. */
    static long[] growHistory(long[] history, int capacity) {
        return Arrays.copyOf(history, capacity * HISTORY_LENGTH);
    }

    private static int getHistoryOffset(int handle, int versionBits) {
        return handle * HISTORY_LENGTH + (versionBits & (HISTORY_LENGTH - 1));
    }
}
