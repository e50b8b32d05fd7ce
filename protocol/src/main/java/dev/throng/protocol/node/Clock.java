package dev.throng.protocol.node;

/** Monotonic time with an arbitrary origin. Protocol code never reads the system's clocks. */
public interface Clock {
    long nanoTime();
}
