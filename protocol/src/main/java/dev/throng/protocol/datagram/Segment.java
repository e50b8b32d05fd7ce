package dev.throng.protocol.datagram;

/** A copy of a numbered part of the message stream, which only a link with loss needs. Nobody mutates {@code bytes}. */
record Segment(long sequence, byte[] bytes) {
    int length() {
        return bytes.length;
    }

    /** Combines this segment with the start of {@code parity}, by exclusive or. */
    void xorInto(byte[] parity) {
        for (int index = 0; index < bytes.length; index++) {
            parity[index] ^= bytes[index];
        }
    }
}
