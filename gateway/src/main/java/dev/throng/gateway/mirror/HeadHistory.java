package dev.throng.gateway.mirror;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.util.Arrays;

/**
 * The layout of each entity's latest heads ({@link EntityRows}): a ring by version. From it a late view copies a version without reading
 * a frame, so that an overloaded thread can catch up.
 */
public final class HeadHistory {
    public static final int HEAD_COUNT = 16;

    private static final VarHandle HEADS = MethodHandles.arrayElementVarHandle(long[].class);

    private HeadHistory() {}

    /** The caller checks the head's version, since it can be another. */
    public static long getHead(long[] history, int handle, int versionBits) {
        return (long) HEADS.getOpaque(history, getOffset(handle, versionBits));
    }

    static void setHead(long[] history, int handle, int versionBits, long head) {
        HEADS.setOpaque(history, getOffset(handle, versionBits), head);
    }

    static void clearHeads(long[] history, int handle) {
        for (int versionBits = 0; versionBits < HEAD_COUNT; versionBits++) {
            setHead(history, handle, versionBits, 0);
        }
    }

    /** Returns a copy of {@code history} for {@code capacity} handles. */
    static long[] grow(long[] history, int capacity) {
        return Arrays.copyOf(history, capacity * HEAD_COUNT);
    }

    private static int getOffset(int handle, int versionBits) {
        return handle * HEAD_COUNT + (versionBits & (HEAD_COUNT - 1));
    }
}
