package dev.throng.server;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;

/** Finds free loopback ports below the ephemeral range. */
public final class FreePorts {
    private FreePorts() {}

    /** Returns the first of {@code portCount} consecutive free ports. */
    public static int findRange(int portCount) {
        while (true) {
            int firstPort = ThreadLocalRandom.current().nextInt(10_000, 32_000);
            if (IntStream.range(firstPort, firstPort + portCount).allMatch(FreePorts::isFree)) {
                return firstPort;
            }
        }
    }

    private static boolean isFree(int port) {
        try (var _ = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
