package dev.throng.protocol.datagram;

/** Records which of the latest 64 packet numbers have arrived. Older ones count as replayed. Numbers start at 1. */
final class ReplayWindow {
    /** A packet is lost once a packet with a number this much higher has arrived. */
    private static final int REORDERING_THRESHOLD = 3;

    /** A longer gap is an outage, which parity could not repair. */
    private static final int MAX_COUNTED_GAP = 16;

    private long highestNumber;

    /** Bit {@code n} stands for {@code highestNumber - n}. */
    private long receivedBits = -1;

    boolean isFresh(long packetNumber) {
        long age = highestNumber - packetNumber;
        return packetNumber > 0 && (age < 0 || (age < Long.SIZE && (receivedBits >>> age & 1) == 0));
    }

    long getHighestNumber() {
        return highestNumber;
    }

    /** Records a fresh, authentic packet, and returns the number of earlier packets that now count as lost. */
    int recordPacket(long packetNumber) {
        long advance = packetNumber - highestNumber;
        if (advance < 0) {
            receivedBits |= 1L << -advance;
            return 0;
        }
        highestNumber = packetNumber;
        receivedBits = advance < Long.SIZE ? receivedBits << advance | 1 : 1;
        return advance > MAX_COUNTED_GAP
                ? 0
                : Long.bitCount(~receivedBits >>> REORDERING_THRESHOLD & ((1L << advance) - 1));
    }
}
