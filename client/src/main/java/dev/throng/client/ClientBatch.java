package dev.throng.client;

import java.util.ArrayList;
import java.util.List;

/**
 * Implements {@link ClientLoop#runBatch} for one loop. Each stage runs for all clients before the next starts, so that its code stays in
 * the CPU's caches. See journal/bot-cost.md.
 */
final class ClientBatch {
    private final ClientLoop loop;
    private final DatagramSockets sockets;
    private final List<DatagramConnection> unflushedConnections = new ArrayList<>();
    private boolean running;

    @SuppressWarnings("UnusedVariable") // The store keeps the compiler from removing the loads.
    private long prefetchChecksum;

    ClientBatch(ClientLoop loop, DatagramSockets sockets) {
        this.loop = loop;
        this.sockets = sockets;
    }

    void run(List<ThrongClient> clients, Runnable task) {
        running = true;
        try {
            for (int index = 0; index < clients.size(); index++) {
                ((ClientSession) clients.get(index)).requestRead();
            }
            for (int index = 0; index < clients.size(); index++) {
                prefetchChecksum += ((ClientSession) clients.get(index)).prefetchState();
            }
            sockets.readRequestedSockets();
            long nowNs = loop.nanoTime();
            for (int index = 0; index < clients.size(); index++) {
                ((ClientSession) clients.get(index)).onVisit(nowNs);
            }
            task.run();
        } finally {
            running = false;
            flushConnections();
        }
    }

    boolean isRunning() {
        return running;
    }

    /** Flushes {@code connection} at the end of the running batch. */
    void requestFlush(DatagramConnection connection) {
        unflushedConnections.add(connection);
    }

    private void flushConnections() {
        for (int index = 0; index < unflushedConnections.size(); index++) {
            unflushedConnections.get(index).flushMessages();
        }
        unflushedConnections.clear();
    }
}
