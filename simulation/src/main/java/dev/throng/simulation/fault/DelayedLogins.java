package dev.throng.simulation.fault;

import dev.throng.protocol.node.GatewayRequest;
import dev.throng.protocol.node.Service;
import dev.throng.simulation.cluster.SimulatedCluster;
import dev.throng.simulation.runtime.EventLoop;
import java.util.concurrent.TimeUnit;
import java.util.random.RandomGenerator;

/**
 * Delivers a login's {@link GatewayRequest.Attach} again later. It stands for the copy of a gateway that was cut off just
 * after sending it, and whose client went on elsewhere. Partitions alone almost never start at that moment.
 */
final class DelayedLogins {
    /** Too short for an avatar to end more sessions than it remembers. */
    private static final long MAX_DELAY_NS = TimeUnit.SECONDS.toNanos(3);

    private DelayedLogins() {}

    /** Repeats each login that is sent until {@code endNs}. */
    static void scheduleCopies(long endNs, SimulatedCluster cluster, FaultInjector injector, RandomGenerator random) {
        EventLoop loop = cluster.getLoop();
        cluster.getPeerNetwork().observeDeliveries(Service.GATEWAY_REQUEST, (message, redelivery) -> {
            if (loop.nanoTime() < endNs
                    && GatewayRequest.CODEC.decode(message) instanceof GatewayRequest.Attach attach
                    && !attach.resume()) {
                injector.countFault("delayedLogin");
                loop.scheduleAfter(random.nextLong(MAX_DELAY_NS), redelivery);
            }
        });
    }
}
