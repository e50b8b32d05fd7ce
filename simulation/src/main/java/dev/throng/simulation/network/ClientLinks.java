package dev.throng.simulation.network;

import dev.throng.client.ClientTransport;
import dev.throng.simulation.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * The clients' transport, and the impairments of their links. Delays and rates apply to each direction.
 *
 * @param delayNs added to the cluster's client latency
 * @param lossRate the share of datagrams that are lost, and of WebSocket messages that wait for a retransmission
 * @param maxJitterNs the largest random delay of a datagram, which reorders them
 * @param meanDisruptionIntervalNs how often a UDP socket is blocked or gets a new address, or 0 for never
 */
public record ClientLinks(
        ClientTransport transport,
        long delayNs,
        double lossRate,
        double duplicationRate,
        long maxJitterNs,
        long meanDisruptionIntervalNs) {
    public static final ClientLinks CLEAN_WEBSOCKET = new ClientLinks(ClientTransport.WEBSOCKET, 0, 0, 0, 0, 0);

    public static ClientLinks createLossy(ClientTransport transport, int roundTripMs, double lossRate) {
        return new ClientLinks(transport, TimeUnit.MILLISECONDS.toNanos(roundTripMs) / 2, lossRate, 0, 0, 0);
    }

    public ClientLinks withTransport(ClientTransport newTransport) {
        return new ClientLinks(newTransport, delayNs, lossRate, duplicationRate, maxJitterNs, meanDisruptionIntervalNs);
    }

    public ClientLinks withoutImpairments() {
        return new ClientLinks(transport, delayNs, 0, 0, 0, 0);
    }

    boolean drawLoss(RandomGenerator random) {
        return lossRate > 0 && random.nextDouble() < lossRate;
    }

    /** Runs {@code delivery} once, twice or never, after {@code pathDelayNs} and the jitter. */
    public void transmitDatagram(EventLoop loop, RandomGenerator random, long pathDelayNs, Runnable delivery) {
        int copyCount = random.nextDouble() < duplicationRate ? 2 : 1;
        for (int index = 0; index < copyCount; index++) {
            if (!drawLoss(random)) {
                loop.scheduleAfter(pathDelayNs + random.nextLong(maxJitterNs + 1), delivery);
            }
        }
    }
}
