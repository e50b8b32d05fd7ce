package dev.throng.simulation.network;

import dev.throng.client.DatagramSockets;
import dev.throng.simulation.runtime.EventLoop;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** A client's UDP socket, behind a NAT that may block it or change its address. */
final class ClientDatagramSocket implements DatagramSockets.Socket {
    private static final long MAX_BLOCKED_NS = TimeUnit.SECONDS.toNanos(3);

    private final EventLoop loop;
    private final RandomGenerator random;
    private final Supplier<ClientLinks> links;
    private final long delayNs;
    private final GatewayPort port;
    private final DatagramSockets.Receiver receiver;
    private ClientAddress address = new ClientAddress(this);
    private long upstreamBlockedUntilNs;
    private long downstreamBlockedUntilNs;
    private boolean closed;

    ClientDatagramSocket(
            EventLoop loop,
            RandomGenerator random,
            Supplier<ClientLinks> links,
            long delayNs,
            GatewayPort port,
            DatagramSockets.Receiver receiver) {
        this.loop = loop;
        this.random = random;
        this.links = links;
        this.delayNs = delayNs;
        this.port = port;
        this.receiver = receiver;
        scheduleDisruption();
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        if (loop.nanoTime() >= upstreamBlockedUntilNs) {
            byte[] copy = Arrays.copyOf(datagram, length);
            ClientAddress source = address;
            links.get().transmitDatagram(loop, random, delayNs, () -> port.receiveDatagram(source, copy));
        }
    }

    @Override
    public void close() {
        closed = true;
    }

    void sendDownstream(ClientAddress destination, byte[] datagram) {
        loop.recordTrace(Arrays.hashCode(datagram));
        if (loop.nanoTime() >= downstreamBlockedUntilNs && !port.isObstructed()) {
            links.get().transmitDatagram(loop, random, delayNs + port.getSendDelayNs(), () -> {
                if (!closed && destination == address) {
                    receiver.onDatagram(datagram, datagram.length);
                }
            });
        }
    }

    private void scheduleDisruption() {
        if (!closed && links.get().meanDisruptionIntervalNs() > 0) {
            loop.scheduleAfter(
                    (long) (links.get().meanDisruptionIntervalNs() * random.nextExponential()), this::disruptPath);
        }
    }

    private void disruptPath() {
        if (links.get().meanDisruptionIntervalNs() == 0) {
            return;
        }
        long blockedUntilNs = loop.nanoTime() + random.nextLong(MAX_BLOCKED_NS);
        if (random.nextBoolean()) {
            address = new ClientAddress(this);
        }
        if (random.nextBoolean()) {
            upstreamBlockedUntilNs = blockedUntilNs;
        }
        if (random.nextBoolean()) {
            downstreamBlockedUntilNs = blockedUntilNs;
        }
        scheduleDisruption();
    }
}
