package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import org.junit.jupiter.api.Test;

class LoopbackPortsTest {
    @Test
    void neverAllocatesReservedBlockWhosePortsAreNotBoundYet() {
        int firstPort = FreePorts.reserveBlocks(2);
        assertThat(LoopbackPorts.findUsedPort(firstPort, 2)).isEmpty();
        assertThatIOException()
                .isThrownBy(() -> LoopbackPorts.reserveBlocks(1, firstPort, firstPort + 2 * LoopbackPorts.BLOCK_SIZE))
                .withMessageContaining("found no 8 consecutive free ports");
    }

    @Test
    void findsUsedPortInLaterBlock() throws IOException {
        int firstPort = FreePorts.reserveBlocks(2);
        int usedPort = firstPort + 2 * LoopbackPorts.BLOCK_SIZE - 2;
        try (var _ = new ServerSocket(usedPort, 1, InetAddress.getLoopbackAddress())) {
            assertThat(LoopbackPorts.findUsedPort(firstPort, 2)).hasValue(usedPort);
        }
    }
}
