package dev.throng.server.registry;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.FreePorts;
import dev.throng.server.security.Credentials;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ConnectionDiagnosisTest {
    private final int port = FreePorts.reserveBlocks(1);
    private final String address = "127.0.0.1:" + port;

    @Test
    void namesClosedPorts() throws IOException {
        var diagnosis =
                new ConnectionDiagnosis(Ensemble.parseEmbedded(String.join(",", address, address, address), null));
        assertThat(diagnosis.describeEnsemble()).contains("0 of 3 servers reachable", address + ": cannot connect");
        assertThat(ConnectionDiagnosis.describePeers(List.of(new NodeDescriptor(7, 1, "domain", address, "", "", 1))))
                .contains("nodeId=7 at " + address + ": cannot connect");

        try (var _ = new ServerSocket(port, 10, InetAddress.getLoopbackAddress())) {
            assertThat(diagnosis.describeEnsemble()).contains("127.0.0.1:%d: cannot connect".formatted(port + 2));
            try (var _ = new ServerSocket(port + 2, 10, InetAddress.getLoopbackAddress())) {
                assertThat(diagnosis.describeEnsemble()).contains("3 of 3 servers reachable", "no quorum");
            }
        }
    }

    @Test
    void namesCertificateOfAnotherAuthority(@TempDir Path directory) throws IOException {
        Credentials own = Credentials.generate(directory.resolve("own"), List.of());
        Credentials other = Credentials.generate(directory.resolve("other"), List.of());
        try (ServerSocket listener = other.createMutualContext()
                .getServerSocketFactory()
                .createServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
            Thread.startVirtualThread(() -> {
                try (Socket socket = listener.accept()) {
                    var _ = socket.getInputStream().read();
                } catch (IOException _) {
                    // The client refuses the certificate.
                }
            });
            assertThat(new ConnectionDiagnosis(Ensemble.parseExternal(address, own)).describeEnsemble())
                    .contains(address + ": the TLS handshake fails", "PKIX");
        }
    }
}
