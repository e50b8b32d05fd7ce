package dev.throng.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalInt;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/**
 * Allocates loopback ports that are bound later, or by another process. Ports come in aligned blocks, and a listener
 * on a block's last port reserves the block against every process that allocates this way, until this process exits.
 */
public final class LoopbackPorts {
    public static final int BLOCK_SIZE = 8;

    private static final int MAX_SEARCH_ATTEMPTS = 100;
    private static final InetAddress HOST = InetAddress.ofLiteral("127.0.0.1");

    /** Keeps the listeners reachable, since the garbage collector closes an unreachable one. */
    private static final List<ServerSocket> RESERVATIONS = new ArrayList<>();

    private LoopbackPorts() {}

    /** Reserves consecutive free blocks from {@code minPort} up to but excluding {@code portLimit}, and returns their first port. */
    public static synchronized int reserveBlocks(int blockCount, int minPort, int portLimit) throws IOException {
        for (int attempt = 0; attempt < MAX_SEARCH_ATTEMPTS; attempt++) {
            int firstPort = BLOCK_SIZE
                    * ThreadLocalRandom.current()
                            .nextInt(Math.ceilDiv(minPort, BLOCK_SIZE), portLimit / BLOCK_SIZE - blockCount + 1);
            if (tryReserveBlocks(firstPort, blockCount)) {
                return firstPort;
            }
        }
        throw new IOException("found no %d consecutive free ports from port=%d to port=%d"
                .formatted(blockCount * BLOCK_SIZE, minPort, portLimit - 1));
    }

    /** Returns a port of the blocks that cannot be bound. It skips the last port of each, which no server uses. */
    public static OptionalInt findUsedPort(int firstPort, int blockCount) {
        return IntStream.range(firstPort, firstPort + blockCount * BLOCK_SIZE)
                .filter(port -> (port - firstPort + 1) % BLOCK_SIZE != 0 && !isFree(port))
                .findFirst();
    }

    /** Probes the other ports only after it holds the blocks, since a probe would make their owner's bind fail. */
    private static boolean tryReserveBlocks(int firstPort, int blockCount) throws IOException {
        List<ServerSocket> listeners = new ArrayList<>();
        boolean reserved;
        try {
            for (int blockNumber = 1; blockNumber <= blockCount; blockNumber++) {
                listeners.add(new ServerSocket(firstPort + blockNumber * BLOCK_SIZE - 1, 1, HOST));
            }
            reserved = findUsedPort(firstPort, blockCount).isEmpty();
        } catch (IOException _) {
            reserved = false;
        }
        if (reserved) {
            RESERVATIONS.addAll(listeners);
        } else {
            for (ServerSocket listener : listeners) {
                listener.close();
            }
        }
        return reserved;
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, HOST)) {
            return true;
        } catch (IOException _) {
            return false;
        }
    }
}
