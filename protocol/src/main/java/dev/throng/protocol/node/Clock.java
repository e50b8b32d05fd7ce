package dev.throng.protocol.node;

/** Monotonic time with an arbitrary origin. Protocol code never reads the system's clocks. */
public interface Clock {
    long nanoTime();

    /** Returns the calling thread's CPU time, with an arbitrary origin. In virtual time, a thread always has a CPU. */
    default long getThreadCpuTimeNs() {
        return nanoTime();
    }
}
