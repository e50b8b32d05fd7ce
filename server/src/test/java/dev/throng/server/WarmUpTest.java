package dev.throng.server;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.server.security.Credentials;
import dev.throng.server.security.TlsContexts;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Set;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WarmUpTest {
    @ParameterizedTest
    @CsvSource({"0, true, true", "100, false, false"})
    void completesSessionsAndEndsItsThreads(
            int avatarCapacity, boolean tlsEnabled, boolean udpEnabled, @TempDir Path directory) throws Exception {
        Set<Thread> earlierThreads = Thread.getAllStackTraces().keySet();

        var server = new NodeDescriptor(1, 1, "domain", "", "ws://127.0.0.1:1", "", avatarCapacity);
        TlsContexts tls = tlsEnabled
                ? TlsContexts.create(Credentials.generate(directory.resolve("credentials"), List.of()))
                : null;

        int sessionCount = WarmUp.playWorld(new WarmUp.Options(Duration.ofSeconds(6), server, tls, udpEnabled));

        assertThat(sessionCount).isPositive();
        await().untilAsserted(() ->
                assertThat(listComponentThreadNames(earlierThreads)).isEmpty());
    }

    private static List<String> listComponentThreadNames(Set<Thread> excludedThreads) {
        return Thread.getAllStackTraces().keySet().stream()
                .filter(thread -> !excludedThreads.contains(thread))
                .map(Thread::getName)
                .filter(name -> name.matches("(world|gateway|session|handshake|node-io|stream-io|throng-client).*"))
                .toList();
    }
}
