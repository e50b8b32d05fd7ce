package dev.throng.gateway.datagram;

import dev.throng.protocol.datagram.DatagramFormat;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/** Collects the datagrams that one session thread has read, and prefetches all their connections before it delivers the first. */
public final class ReceiveBatch<A> {
    private static final int CAPACITY = 32;

    private final DatagramServer<A> server;
    private final List<A> sources = new ArrayList<>();
    private final byte[][] datagrams = new byte[CAPACITY][DatagramFormat.MAX_DATAGRAM_BYTES];
    private final int[] lengths = new int[CAPACITY];
    private final List<DatagramConnection<A>> connections = new ArrayList<>();

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    public ReceiveBatch(DatagramServer<A> server) {
        this.server = server;
    }

    /** Copies {@code content}, of at most {@link DatagramFormat#MAX_DATAGRAM_BYTES}, and delivers the batch if it is full. */
    public void addDatagram(A source, ByteBuffer content) {
        int index = sources.size();
        sources.add(source);
        lengths[index] = content.remaining();
        content.get(datagrams[index], 0, lengths[index]);
        if (sources.size() == CAPACITY) {
            deliverDatagrams();
        }
    }

    public void deliverDatagrams() {
        prefetchConnections();
        for (int index = 0; index < sources.size(); index++) {
            server.receiveDatagram(sources.get(index), datagrams[index], lengths[index]);
        }
        sources.clear();
    }

    /** The CPU overlaps the cache misses of several iterations only if a loop's body is short. */
    private void prefetchConnections() {
        for (int index = 0; index < sources.size(); index++) {
            DatagramConnection<A> connection = server.findConnection(datagrams[index], lengths[index]);
            if (connection != null) {
                connections.add(connection);
            }
        }
        for (DatagramConnection<A> connection : connections) {
            prefetchChecksum += connection.getEndpoint().prefetchDecryption();
        }
        for (DatagramConnection<A> connection : connections) {
            prefetchChecksum += connection.getEndpoint().prefetchWindows();
        }
        for (DatagramConnection<A> connection : connections) {
            prefetchChecksum += connection.prefetchAddress();
        }
        for (DatagramConnection<A> connection : connections) {
            prefetchChecksum += connection.prefetchMessageState();
        }
        connections.clear();
    }
}
