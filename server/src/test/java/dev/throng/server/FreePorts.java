package dev.throng.server;

import java.io.IOException;
import java.io.UncheckedIOException;

/** Reserves loopback ports below the ephemeral range. */
public final class FreePorts {
    private FreePorts() {}

    /** Returns the first port of {@code blockCount} consecutive blocks of {@link LoopbackPorts}. */
    public static int reserveBlocks(int blockCount) {
        try {
            return LoopbackPorts.reserveBlocks(blockCount, 10_000, 32_000);
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
