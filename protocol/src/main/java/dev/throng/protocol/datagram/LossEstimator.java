package dev.throng.protocol.datagram;

/** An exponentially weighted average of the loss rate of incoming packets, before any repair. */
final class LossEstimator {
    private static final double PACKET_WEIGHT = 1.0 / 512;

    /** One loss keeps the average above this for about 700 packets. */
    private static final double LOW_RATE = 0.0005;

    private static final double HIGH_RATE = 0.02;
    private static final double CONGESTED_RATE = 0.15;

    private double lossRate;

    /** Counts one packet that has arrived, and {@code lostCount} that have not. */
    void recordPacket(int lostCount) {
        // Without the cutoff the rate would decay to subnormal values, on which arithmetic is slow.
        lossRate = lossRate < LOW_RATE ? 0 : lossRate;
        lossRate += PACKET_WEIGHT * (lostCount - (lostCount + 1) * lossRate);
    }

    LossLevel getLevel() {
        if (lossRate < HIGH_RATE) {
            return lossRate < LOW_RATE ? LossLevel.NONE : LossLevel.LOW;
        }
        return lossRate < CONGESTED_RATE ? LossLevel.HIGH : LossLevel.CONGESTED;
    }
}
