package dev.throng.server.net;

import dev.throng.gateway.datagram.DatagramServer;
import dev.throng.protocol.datagram.DatagramFormat;
import io.netty.buffer.ByteBuf;
import java.net.InetSocketAddress;

/** Collects the datagrams that one session thread has read, and prefetches all their connections before it delivers the first. */
final class ReceiveBatch {
    private static final int CAPACITY = 32;

    private final SessionThread thread;
    private final DatagramServer<InetSocketAddress> server;
    private final InetSocketAddress[] sources = new InetSocketAddress[CAPACITY];
    private final byte[][] datagrams = new byte[CAPACITY][DatagramFormat.MAX_DATAGRAM_BYTES];
    private final int[] lengths = new int[CAPACITY];
    private int size;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    ReceiveBatch(SessionThread thread, DatagramServer<InetSocketAddress> server) {
        this.thread = thread;
        this.server = server;
    }

    /** Copies {@code content}, and delivers the batch if it is full. */
    void addDatagram(InetSocketAddress source, ByteBuf content) {
        sources[size] = source;
        lengths[size] = content.readableBytes();
        content.getBytes(content.readerIndex(), datagrams[size], 0, lengths[size]);
        if (++size == CAPACITY) {
            deliverDatagrams();
        }
    }

    void deliverDatagrams() {
        if (size == 0) {
            return;
        }
        try {
            for (int index = 0; index < size; index++) {
                prefetchChecksum += server.prefetchConnection(datagrams[index], lengths[index]);
            }
            for (int index = 0; index < size; index++) {
                server.receiveDatagram(sources[index], datagrams[index], lengths[index]);
            }
        } catch (Throwable e) {
            thread.loop.fail(e);
        }
        size = 0;
        thread.onClientInput();
    }
}
