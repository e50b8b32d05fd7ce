package dev.throng.client.netty;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.client.DatagramSockets;
import io.netty.util.concurrent.Future;
import io.netty.util.concurrent.GlobalEventExecutor;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** The lookup blocks until {@code answer} is completed, as the system's does with a silent name server. */
@Timeout(60)
class BackgroundResolverTest {
    private final CompletableFuture<InetAddress> answer = new CompletableFuture<>();
    private final AtomicInteger lookupCount = new AtomicInteger();
    private final BackgroundResolver resolver = new BackgroundResolver(_ -> {
        lookupCount.incrementAndGet();
        return new InetAddress[] {answer.join()};
    });

    @Test
    void sharesOneLookupAndDelaysNoAddress() throws InterruptedException {
        Future<InetSocketAddress> first = resolveHost("gateway.invalid");
        Future<InetSocketAddress> second = resolveHost("gateway.invalid");
        assertThat(resolveHost("127.0.0.2").sync().isSuccess()).isTrue();
        assertThat(first.isDone()).isFalse();

        answer.complete(InetAddress.ofLiteral("127.0.0.3"));
        assertThat(first.sync().getNow())
                .isEqualTo(second.sync().getNow())
                .isEqualTo(new InetSocketAddress("127.0.0.3", 1));
        assertThat(lookupCount).hasValue(1);
    }

    @Test
    void sendsLatestDatagramOnceNameIsResolved() {
        var sent = new CompletableFuture<String>();
        DatagramSockets.Socket socket =
                ResolvingUdpSocket.openSocket(resolveHost("gateway.invalid"), address -> new DatagramSockets.Socket() {
                    @Override
                    public void sendDatagram(byte[] datagram, int length) {
                        sent.complete(datagram[0] + " to " + address);
                    }

                    @Override
                    public void close() {}
                });
        socket.sendDatagram(new byte[] {1}, 1);
        socket.sendDatagram(new byte[] {2}, 1);

        answer.complete(InetAddress.ofLiteral("127.0.0.3"));
        assertThat(sent.join()).isEqualTo("2 to 127.0.0.3");
    }

    private Future<InetSocketAddress> resolveHost(String host) {
        return resolver.getResolver(GlobalEventExecutor.INSTANCE).resolve(InetSocketAddress.createUnresolved(host, 1));
    }
}
