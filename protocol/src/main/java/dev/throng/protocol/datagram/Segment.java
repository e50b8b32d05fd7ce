package dev.throng.protocol.datagram;

/** A numbered part of the message stream. Nobody mutates its range of {@code bytes}. */
record Segment(long sequence, byte[] bytes, int offset, int length) {
    /** Combines this segment with the start of {@code parity}, by exclusive or. */
    void xorInto(byte[] parity) {
        for (int index = 0; index < length; index++) {
            parity[index] ^= bytes[offset + index];
        }
    }
}
