package dev.throng.gateway.datagram;

import dev.throng.protocol.datagram.DatagramFormat;
import java.util.ArrayList;
import java.util.List;
import org.agrona.collections.IntArrayList;
import org.jspecify.annotations.Nullable;

/** Delivers the datagrams of one read in stages: it finds all their connections, and prefetches them, before it delivers the first. */
public final class ReceiveBatch<A> {
    /** The datagrams of one read, by index. */
    public interface Datagrams<A> {
        /** Fills {@code datagram}, and returns a length of at most {@link DatagramFormat#MAX_DATAGRAM_BYTES}. */
        int copyDatagram(int index, byte[] datagram);

        /** Returns the source address, which is {@code expected} itself if the two are equal. */
        A getAddress(int index, @Nullable A expected);
    }

    /** Keeps a batch's datagrams and connections in the CPU's cache. */
    public static final int CAPACITY = 32;

    private final DatagramServer<A> server;
    private final byte[][] datagrams = new byte[CAPACITY][DatagramFormat.MAX_DATAGRAM_BYTES];
    private final int[] lengths = new int[CAPACITY];

    // The datagrams that name an open connection.
    private final IntArrayList indexes = new IntArrayList();
    private final List<DatagramConnection<A>> connections = new ArrayList<>();

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    public ReceiveBatch(DatagramServer<A> server) {
        this.server = server;
    }

    /** {@code count} is at most {@link #CAPACITY}. */
    public void deliverDatagrams(Datagrams<A> source, int count) {
        indexes.clear();
        connections.clear();
        for (int index = 0; index < count; index++) {
            lengths[index] = source.copyDatagram(index, datagrams[index]);
        }
        for (int index = 0; index < count; index++) {
            DatagramConnection<A> connection = server.findConnection(datagrams[index], lengths[index]);
            if (connection != null) {
                indexes.addInt(index);
                connections.add(connection);
            } else {
                server.receiveOtherDatagram(
                        source.getAddress(index, null), datagrams[index], lengths[index], server.clock.nanoTime());
            }
        }
        prefetchConnections();
        long nowNs = server.clock.nanoTime();
        for (int position = 0; position < connections.size(); position++) {
            DatagramConnection<A> connection = connections.get(position);
            int index = indexes.getInt(position);
            A address = source.getAddress(index, connection.findVerifiedAddress());
            connection.receiveDatagram(address, datagrams[index], lengths[index], nowNs);
        }
    }

    /** The CPU overlaps the cache misses of several iterations only if a loop's body is short. */
    private void prefetchConnections() {
        long checksum = 0;
        for (int position = 0; position < connections.size(); position++) {
            checksum += connections.get(position).getEndpoint().prefetchDecryption();
        }
        for (int position = 0; position < connections.size(); position++) {
            checksum += connections.get(position).prefetchMessageState();
        }
        for (int position = 0; position < connections.size(); position++) {
            checksum += connections.get(position).getEndpoint().prefetchWindows();
        }
        for (int position = 0; position < connections.size(); position++) {
            checksum += connections.get(position).prefetchAddress();
        }
        prefetchChecksum = checksum;
    }
}
