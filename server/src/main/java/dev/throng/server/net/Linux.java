package dev.throng.server.net;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.foreign.MemorySegment;
import java.lang.invoke.MethodHandle;
import java.util.BitSet;

/** Functions of the C library of 64-bit Linux. Use this class only where epoll is available. */
final class Linux {
    private static final MethodHandle SENDMMSG = linkFunction("sendmmsg", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT);
    private static final MethodHandle RECVMMSG =
            linkFunction("recvmmsg", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG);

    private static final MethodHandle SCHED_GETAFFINITY =
            linkFunction("sched_getaffinity", JAVA_INT, JAVA_LONG, ADDRESS);
    private static final MethodHandle SCHED_SETAFFINITY =
            linkFunction("sched_setaffinity", JAVA_INT, JAVA_LONG, ADDRESS);

    private static final MethodHandle MADVISE = linkFunction("madvise", JAVA_LONG, JAVA_LONG, JAVA_INT);

    private static final MethodHandle SETPRIORITY = linkFunction("setpriority", JAVA_INT, JAVA_INT, JAVA_INT);
    private static final int PRIO_PROCESS = 0;

    /** A mask of 8,192 CPUs, which is the kernel's maximum. */
    private static final int CPU_MASK_LENGTH = 128;

    private Linux() {}

    /** Returns the CPUs on which the calling thread may run, or none after an error. */
    static BitSet getAffinity() {
        try (var arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocate(JAVA_LONG, CPU_MASK_LENGTH);
            return (int) SCHED_GETAFFINITY.invokeExact(0, mask.byteSize(), mask) == 0
                    ? BitSet.valueOf(mask.toArray(JAVA_LONG))
                    : new BitSet();
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_getaffinity", e);
        }
    }

    /** Restricts the calling thread to {@code cpus}. */
    static boolean trySetAffinity(BitSet cpus) {
        try (var arena = Arena.ofConfined()) {
            MemorySegment mask = arena.allocateFrom(JAVA_LONG, cpus.toLongArray());
            return (int) SCHED_SETAFFINITY.invokeExact(0, mask.byteSize(), mask) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sched_setaffinity", e);
        }
    }

    /** On Linux, a nice value belongs to one thread, and to the threads that it starts afterwards. */
    static boolean trySetNiceValue(int threadId, int niceValue) {
        try {
            return (int) SETPRIORITY.invokeExact(PRIO_PROCESS, threadId, niceValue) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call setpriority", e);
        }
    }

    static boolean tryAdviseMemory(long address, long sizeBytes, int advice) {
        try {
            return (int) MADVISE.invokeExact(address, sizeBytes, advice) == 0;
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call madvise", e);
        }
    }

    /** Returns the number of messages, or -1. */
    static int sendMessages(int descriptor, long headersAddress, int count) {
        try {
            return (int) SENDMMSG.invokeExact(descriptor, headersAddress, count, 0);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sendmmsg", e);
        }
    }

    /** Returns the number of messages, or -1. */
    static int receiveMessages(int descriptor, long headersAddress, int count) {
        try {
            return (int) RECVMMSG.invokeExact(descriptor, headersAddress, count, 0, 0L);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call recvmmsg", e);
        }
    }

    @SuppressWarnings("restricted")
    private static MethodHandle linkFunction(String name, MemoryLayout... parameters) {
        Linker linker = Linker.nativeLinker();
        return linker.downcallHandle(
                linker.defaultLookup().findOrThrow(name), FunctionDescriptor.of(JAVA_INT, parameters));
    }
}
