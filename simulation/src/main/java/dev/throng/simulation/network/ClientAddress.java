package dev.throng.simulation.network;

import java.util.Arrays;

/** The source address that a gateway sees in a client's datagrams. */
final class ClientAddress {
    private final ClientDatagramSocket socket;

    ClientAddress(ClientDatagramSocket socket) {
        this.socket = socket;
    }

    void sendDatagram(byte[] datagram, int length) {
        socket.sendDownstream(this, Arrays.copyOf(datagram, length));
    }
}
