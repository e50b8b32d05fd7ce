package dev.throng.server.net;

import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.foreign.MemoryLayout;
import java.lang.invoke.MethodHandle;

/** Functions of the C library of 64-bit Linux. Use this class only where epoll is available. Each returns -1 after an error. */
final class Linux {
    private static final MethodHandle SENDMMSG = linkFunction("sendmmsg", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT);
    private static final MethodHandle RECVMMSG =
            linkFunction("recvmmsg", JAVA_INT, JAVA_LONG, JAVA_INT, JAVA_INT, JAVA_LONG);

    private Linux() {}

    static int sendMessages(int descriptor, long headersAddress, int count) {
        try {
            return (int) SENDMMSG.invokeExact(descriptor, headersAddress, count, 0);
        } catch (Throwable e) {
            throw new IllegalStateException("cannot call sendmmsg", e);
        }
    }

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
