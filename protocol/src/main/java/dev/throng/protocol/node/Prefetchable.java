package dev.throng.protocol.node;

/**
 * State of one client, which leaves the CPU's cache between two ticks. A thread prefetches a batch of clients before it serves the
 * first, so that their cache misses overlap. See journal/gateway-cpu.md.
 */
public interface Prefetchable {
    /** Reads a field of each object that the next message needs. The caller must store the result, or the compiler removes the reads. */
    default long prefetchState() {
        return 0;
    }
}
