package dev.throng.protocol.link;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Measures by how much one link's {@link Service#GATEWAY_REQUEST} messages exceed its least one-way delay. The receiver subtracts each packet's send time from its
 * own clock, takes off the least such difference of the last 1 to 2 s, which removes the clocks' offset, and reports the rest in the
 * headers of the opposite direction. Of a tick's input batches only the last counts, since the others travel at busier phases.
 */
final class JitterMeter {
    private static final long WINDOW_NS = TimeUnit.SECONDS.toNanos(1);

    /** All batches for one tick leave within this time. */
    private static final int SAME_TICK_US = Limits.TICK_MS * 1000 / 2;

    private boolean measured;
    private int latestSendTimeUs;
    private int latestJitterUs = Packet.NO_JITTER;
    private long windowStartNs;
    private int minDifferenceUs;
    private int windowMinDifferenceUs;
    private int unreportedJitterUs = Packet.NO_JITTER;
    private int outboundJitterUs = Packet.NO_JITTER;
    private int outboundMinDifferenceUs;

    /** Returns the value of {@link Packet#sendTimeUs}, which wraps around. */
    static int toWireTimeUs(long clockNs) {
        return (int) Math.floorDiv(clockNs, 1000);
    }

    void onPacket(Packet packet, long clockNs) {
        if (packet.jitterUs() != Packet.NO_JITTER) {
            outboundJitterUs = Math.max(outboundJitterUs, packet.jitterUs());
            outboundMinDifferenceUs = packet.minDifferenceUs();
        }
        // Other messages arrive at other phases of the tick, when the receiver's network is busier.
        if (packet.service() != Service.GATEWAY_REQUEST) {
            return;
        }
        int differenceUs = toWireTimeUs(clockNs) - packet.sendTimeUs();
        if (!measured || clockNs - windowStartNs >= WINDOW_NS) {
            boolean adjacent = measured && clockNs - windowStartNs < 2 * WINDOW_NS;
            minDifferenceUs = adjacent ? windowMinDifferenceUs : differenceUs;
            windowMinDifferenceUs = differenceUs;
            windowStartNs = clockNs;
            measured = true;
        }
        windowMinDifferenceUs += Math.min(0, differenceUs - windowMinDifferenceUs);
        minDifferenceUs += Math.min(0, differenceUs - minDifferenceUs);
        if (packet.sendTimeUs() - latestSendTimeUs >= SAME_TICK_US) {
            unreportedJitterUs = Math.max(unreportedJitterUs, latestJitterUs);
        }
        latestSendTimeUs = packet.sendTimeUs();
        latestJitterUs = Math.clamp(differenceUs - minDifferenceUs, 0, Packet.MAX_JITTER_US);
    }

    /** Returns the value of {@link Packet#jitterUs} for the next packet. */
    int takeReportUs() {
        int jitterUs = Math.max(unreportedJitterUs, latestJitterUs);
        latestJitterUs = Packet.NO_JITTER;
        unreportedJitterUs = Packet.NO_JITTER;
        return jitterUs;
    }

    int getMinDifferenceUs() {
        return minDifferenceUs;
    }

    /** See {@link Transport#takeTransit}. */
    Transport.@Nullable Transit takeOutboundTransit() {
        int jitterUs = outboundJitterUs;
        outboundJitterUs = Packet.NO_JITTER;
        return jitterUs == Packet.NO_JITTER
                ? null
                : new Transport.Transit(outboundMinDifferenceUs, TimeUnit.MICROSECONDS.toNanos(jitterUs));
    }
}
