package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteReader;

/** A range of loss rates, and the parity that suits it. Every acknowledgement reports one, by ordinal. */
enum LossLevel {
    /** No parity. */
    NONE,

    /** A large segment shares its parity with the next one, which limits the added bytes to about a half. */
    LOW,

    /** Parity follows every write. */
    HIGH,

    /** The loss indicates congestion, which parity would aggravate and hide from the congestion window. */
    CONGESTED;

    private static final LossLevel[] VALUES = values();

    static LossLevel readLevel(ByteReader reader) {
        return VALUES[reader.readBounded(VALUES.length - 1)];
    }
}
