package dev.throng.client.netty;

import dev.throng.client.DatagramSockets;
import io.netty.util.concurrent.Future;
import java.net.InetSocketAddress;
import java.util.Arrays;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A UDP socket that opens once its host name is resolved. Until then it keeps only the latest datagram. */
final class ResolvingUdpSocket implements DatagramSockets.Socket {
    private DatagramSockets.@Nullable Socket socket;
    private byte @Nullable [] waitingDatagram;
    private boolean closed;

    private ResolvingUdpSocket() {}

    /** {@code opener} gets the text of the address, on the thread of {@code resolution}. */
    static DatagramSockets.Socket openSocket(
            Future<InetSocketAddress> resolution, Function<String, DatagramSockets.Socket> opener) {
        if (resolution.isSuccess()) {
            return opener.apply(resolution.getNow().getAddress().getHostAddress());
        }
        var resolving = new ResolvingUdpSocket();
        resolution.addListener(_ -> {
            if (resolution.isSuccess() && !resolving.closed) {
                resolving.onOpened(openSocket(resolution, opener));
            }
        });
        return resolving;
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        if (socket == null) {
            waitingDatagram = Arrays.copyOf(datagram, length);
        } else {
            socket.sendDatagram(datagram, length);
        }
    }

    @Override
    public void requestRead() {
        if (socket != null) {
            socket.requestRead();
        }
    }

    @Override
    public void startPolling() {
        if (socket != null) {
            socket.startPolling();
        }
    }

    @Override
    public void close() {
        closed = true;
        if (socket != null) {
            socket.close();
        }
    }

    private void onOpened(DatagramSockets.Socket opened) {
        socket = opened;
        if (waitingDatagram != null) {
            opened.sendDatagram(waitingDatagram, waitingDatagram.length);
            waitingDatagram = null;
        }
    }
}
