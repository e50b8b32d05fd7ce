package dev.throng.simulation.network;

import dev.throng.client.DatagramSockets;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Function;

/** A client's UDP socket that, from its first batch on, keeps datagrams until they are read, as the bots' sockets of a large run do. */
final class PolledSocket implements DatagramSockets.Socket, DatagramSockets.Receiver {
    private record Arrival(byte[] datagram, long timeNs) {}

    private final ClientNetwork network;
    private final DatagramSockets.Receiver receiver;
    private final DatagramSockets.Socket socket;
    private final ArrayDeque<Arrival> arrivals = new ArrayDeque<>();
    private boolean polled;

    PolledSocket(
            ClientNetwork network,
            DatagramSockets.Receiver receiver,
            Function<DatagramSockets.Receiver, DatagramSockets.Socket> opener) {
        this.network = network;
        this.receiver = receiver;
        socket = opener.apply(this);
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        socket.sendDatagram(datagram, length);
    }

    @Override
    public void requestRead() {
        polled |= network.batchRunning;
        network.requestedSockets.add(this);
    }

    @Override
    public void close() {
        arrivals.clear();
        socket.close();
    }

    @Override
    public void onDatagram(byte[] datagram, int length) {
        if (polled) {
            arrivals.add(new Arrival(Arrays.copyOf(datagram, length), network.nanoTime()));
        } else {
            receiver.onDatagram(datagram, length);
        }
    }

    @Override
    public void onProtocolError(String reason) {
        receiver.onProtocolError(reason);
    }

    void deliverDatagrams() {
        for (Arrival arrival; (arrival = arrivals.poll()) != null; ) {
            network.readDelayNs = network.nanoTime() - arrival.timeNs();
            receiver.onDatagram(arrival.datagram(), arrival.datagram().length);
        }
        network.readDelayNs = 0;
    }
}
