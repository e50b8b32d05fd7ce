package dev.throng.client.netty;

import dev.throng.client.DatagramSockets;
import dev.throng.protocol.game.Limits;
import io.netty.channel.ChannelException;
import io.netty.channel.IoEvent;
import io.netty.channel.IoEventLoop;
import io.netty.channel.IoRegistration;
import io.netty.channel.epoll.EpollIoHandle;
import io.netty.channel.epoll.EpollIoOps;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.unix.FileDescriptor;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import org.jspecify.annotations.Nullable;

/**
 * One client's connected UDP socket on Linux. It has no channel or pipeline, whose objects would each be a cache miss per datagram.
 * Every failure of the socket counts as the loss of datagrams; an ICMP error is not authenticated, so it must not end anything.
 */
final class EpollUdpSocket implements DatagramSockets.Socket, EpollIoHandle {
    private static final int MAX_DRAINED_COUNT = 64;

    private static final DatagramSockets.Socket FAILED_SOCKET = new DatagramSockets.Socket() {
        @Override
        public void sendDatagram(byte[] datagram, int length) {}

        @Override
        public void close() {}
    };

    private final Socket socket;
    private final DatagramBuffer buffer;
    private final ReadBacklog backlog;
    private final DatagramSockets.Receiver receiver;
    private final @Nullable SocketPoller poller;
    private @Nullable IoRegistration registration;

    /** When the poller last read the socket. */
    long lastReadNs = System.nanoTime();

    private EpollUdpSocket(
            Socket socket,
            DatagramBuffer buffer,
            ReadBacklog backlog,
            @Nullable SocketPoller poller,
            DatagramSockets.Receiver receiver) {
        this.socket = socket;
        this.buffer = buffer;
        this.backlog = backlog;
        this.poller = poller;
        this.receiver = receiver;
    }

    /** Call it on the thread of {@code eventLoop}, where a registration completes at once. With a {@code poller}, epoll watches the socket only while it is not polled. */
    static DatagramSockets.Socket openSocket(
            IoEventLoop eventLoop,
            DatagramBuffer buffer,
            ReadBacklog backlog,
            @Nullable SocketPoller poller,
            String host,
            int port,
            DatagramSockets.Receiver receiver) {
        DatagramSockets.Socket result = FAILED_SOCKET;
        try {
            InetAddress address = InetAddress.getByName(host);
            var opened = new EpollUdpSocket(
                    LinuxSocket.newSocketDgram(address instanceof Inet6Address), buffer, backlog, poller, receiver);
            result = opened;
            opened.socket.connect(new InetSocketAddress(address, port));
            if (poller != null) {
                SocketPoller.enableTimestamps(opened.socket);
                if (receiver.isPollable()) {
                    return opened;
                }
            }
            opened.registration =
                    eventLoop.register(opened).syncUninterruptibly().getNow();
            opened.registration.submit(EpollIoOps.EPOLLIN);
        } catch (IOException | UncheckedIOException | ChannelException _) {
            result.close();
        }
        return result;
    }

    @Override
    public FileDescriptor fd() {
        return socket;
    }

    @Override
    public void sendDatagram(byte[] datagram, int length) {
        // A closed socket's descriptor number may already belong to another socket.
        if (socket.isOpen()) {
            try {
                socket.send(buffer.directBytes.put(0, datagram, 0, length), 0, length);
            } catch (IOException _) {
                // The datagram is lost.
            }
        }
    }

    @Override
    public void requestRead() {
        if (poller != null) {
            poller.requestRead(this);
        }
    }

    @Override
    public void startPolling() {
        if (poller != null && registration != null) {
            registration.cancel();
            registration = null;
        }
    }

    /** Passes the first {@code length} bytes of the thread's buffer to the receiver, unless the socket is closed. */
    void deliverDatagram(int length) {
        if (socket.isOpen()) {
            buffer.deliverDatagram(receiver, length);
        }
    }

    /** A punctual thread saves a system call by reading once per cycle. A late one would fall further behind. */
    @Override
    public void handle(IoRegistration ownRegistration, IoEvent event) {
        int maxCount = backlog.getDurationNs() > Limits.TICK_NS / 2 ? MAX_DRAINED_COUNT : 1;
        try {
            for (int count = 0; count < maxCount && socket.isOpen(); count++) {
                int length = socket.recv(buffer.directBytes, 0, buffer.bytes.length);
                if (length <= 0) {
                    return;
                }
                buffer.directBytes.get(0, buffer.bytes, 0, length);
                buffer.deliverDatagram(receiver, length);
            }
        } catch (IOException _) {
            // The next cycle reads the rest.
        }
    }

    @Override
    public void close() {
        if (registration != null) {
            registration.cancel();
        }
        try {
            socket.close();
        } catch (IOException _) {
            // Linux releases the descriptor even if the call fails.
        }
    }
}
