package dev.throng.server.net;

import dev.throng.gateway.datagram.DatagramServer;
import dev.throng.gateway.datagram.ReceiveBatch;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.channel.Channel;
import io.netty.channel.socket.DatagramPacket;
import java.net.InetSocketAddress;
import java.security.SecureRandom;
import java.util.concurrent.Semaphore;

/** Connects one session thread's {@link DatagramServer} to a channel. The datagrams of a cycle share {@code sendmmsg} calls. */
final class UdpSocket {
    /** Keeps a batch in the CPU's cache until the kernel copies it. */
    private static final int MAX_BATCH_SIZE = 32;

    private static final int MAX_FORWARDED_COUNT = 8192;

    private final SessionThread thread;
    private final Channel channel;
    private final DatagramServer<InetSocketAddress> server;
    private final ReceiveBatch<InetSocketAddress> receiveBatch;
    private final Semaphore forwardingPermits = new Semaphore(MAX_FORWARDED_COUNT);
    private int batchSize;

    UdpSocket(SessionThread thread, int threadIndex, Channel channel, DatagramServer.PublicAddress publicAddress) {
        this.thread = thread;
        this.channel = channel;
        server = new DatagramServer<>(
                System::nanoTime, new SecureRandom(), threadIndex, publicAddress, this::sendDatagram);
        receiveBatch = new ReceiveBatch<>(server);
    }

    DatagramServer<InetSocketAddress> getServer() {
        return server;
    }

    /** Any thread may call it. {@code content} is valid during the call. */
    void receiveDatagram(InetSocketAddress source, ByteBuf content) {
        if (thread.loop.getEventLoop().inEventLoop()) {
            deliverInput(() -> receiveBatch.addDatagram(source, content.nioBuffer()));
        } else if (forwardingPermits.tryAcquire()) {
            byte[] copy = ByteBufUtil.getBytes(content);
            thread.loop.execute(() -> {
                forwardingPermits.release();
                deliverInput(() -> server.receiveDatagram(source, copy, copy.length));
            });
        }
    }

    /** Call it on this socket's thread. */
    void onReadComplete() {
        deliverInput(receiveBatch::deliverDatagrams);
    }

    void flushDatagrams() {
        if (batchSize > 0) {
            batchSize = 0;
            channel.flush();
        }
    }

    private void deliverInput(Runnable delivery) {
        try {
            delivery.run();
        } catch (Throwable e) {
            thread.loop.fail(e);
        }
        thread.onClientInput();
    }

    private void sendDatagram(InetSocketAddress address, byte[] datagram, int length) {
        if (!channel.isWritable()) {
            return;
        }
        thread.counters.clientBytesSent.add(length);
        ByteBuf content = channel.alloc().directBuffer(length).writeBytes(datagram, 0, length);
        var _ = channel.write(new DatagramPacket(content, address), channel.voidPromise());
        if (++batchSize == MAX_BATCH_SIZE) {
            flushDatagrams();
        } else if (batchSize == 1) {
            thread.loop.requestCycle();
        }
    }
}
