package dev.throng.protocol.node;

/** Protocol code that one thread drives and that does no I/O. An exception from it is a violated invariant and stops the server. */
public interface DutyCycle {
    /**
     * Does the work that is due, and returns the {@link Clock} time by which to call it again. The driver also calls it
     * after each batch of other calls, so it is cheap when nothing is due.
     */
    long poll();

    /** The driver may call it once the output of a poll has left, so that the cycle can measure what that cost. */
    default void onFlushed() {}
}
