package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteReader;

/** The first byte of a decrypted datagram is the ordinal of its type. */
public enum PacketType {
    ACKNOWLEDGEMENT,
    SEGMENT,

    /** A segment that a parity packet will cover, so the receiver retains it after delivery. */
    PROTECTED_SEGMENT,
    PARITY,

    /** A client's request for a challenge of the maximum size. */
    PROBE,

    /** A random token from the gateway. */
    CHALLENGE,

    /** The token of a challenge, which proves that the client receives at its source address. */
    RESPONSE,
    /** A copy of the previous segment, and a new one. */
    SEGMENT_PAIR,
    /** The gateway's first packet on a ticket connection. See {@link TicketAnswer}. */
    VERDICT;

    private static final PacketType[] VALUES = values();

    static PacketType readType(ByteReader reader) {
        return VALUES[reader.readBounded(VALUES.length - 1)];
    }
}
