package dev.throng.client.netty;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import dev.throng.client.ClientTransport;
import dev.throng.client.DatagramSockets;
import io.netty.channel.epoll.Epoll;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.SocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class SocketPollerTest {
    private final NettyClientGroup group = new NettyClientGroup(1, null, ClientTransport.UDP, true);
    private final NettyClientLoop loop = (NettyClientLoop) group.getLoops().getFirst();
    private DatagramSocket gateway;

    private final class Client implements DatagramSockets.Receiver {
        final List<Integer> lengths = new ArrayList<>();
        final DatagramSockets.Socket socket;
        final SocketAddress address;
        long arrivalNs;
        long readDelayNs;

        Client() throws Exception {
            socket = callOnLoop(() -> {
                var opened = loop.openSocket("127.0.0.1", gateway.getLocalPort(), this);
                opened.sendDatagram(new byte[1], 1);
                return opened;
            });
            var packet = new DatagramPacket(new byte[1], 1);
            gateway.receive(packet);
            address = packet.getSocketAddress();
        }

        @Override
        public void onDatagram(byte[] datagram, int length) {
            lengths.add(length);
            readDelayNs = loop.getReadDelayNs();
            arrivalNs = loop.nanoTime() - readDelayNs;
        }

        @Override
        public void onProtocolError(String reason) {
            throw new AssertionError(reason);
        }
    }

    @BeforeEach
    void openGateway() throws Exception {
        gateway = new DatagramSocket(0, InetAddress.getByName("127.0.0.1"));
        assumeTrue(Epoll.isAvailable());
    }

    @AfterEach
    void closeSockets() {
        gateway.close();
        group.close();
    }

    @Test
    void deliversOnRequestAndNeverDatesADatagramBeforeItWasSent() throws Exception {
        var client = new Client();
        // The kernel starts to stamp packets shortly after the first socket has asked for it.
        do {
            int previousCount = client.lengths.size();
            long sendNs = System.nanoTime();
            sendDatagram(client, 7);
            Thread.sleep(30);
            assertThat(callOnLoop(client.lengths::size)).isEqualTo(previousCount);
            readUntil(List.of(client), previousCount + 1);
            assertThat(client.arrivalNs).isGreaterThan(sendNs);
        } while (client.readDelayNs < 20_000_000);
        assertThat(callOnLoop(loop::getReadDelayNs)).isZero();
    }

    @Test
    void keepsEachSocketsOrderInABatchThatExceedsItsMemory() throws Exception {
        List<Client> clients = new ArrayList<>();
        List<Integer> lengths = IntStream.rangeClosed(1, 70).boxed().toList();
        while (clients.size() < 8) {
            clients.add(new Client());
            for (int length : lengths) {
                sendDatagram(clients.getLast(), length);
            }
        }
        readUntil(clients, lengths.size());
        assertThat(clients).allSatisfy(client -> assertThat(client.lengths).isEqualTo(lengths));
    }

    private void sendDatagram(Client client, int length) throws Exception {
        gateway.send(new DatagramPacket(new byte[length], length, client.address));
    }

    private void readUntil(List<Client> clients, int datagramCount) throws Exception {
        boolean complete;
        do {
            complete = callOnLoop(() -> {
                clients.forEach(client -> client.socket.requestRead());
                loop.readRequestedSockets();
                return clients.stream().allMatch(client -> client.lengths.size() >= datagramCount);
            });
        } while (!complete);
    }

    private <T> T callOnLoop(Supplier<T> task) throws Exception {
        return CompletableFuture.supplyAsync(task, runnable -> loop.schedule(loop.nanoTime(), runnable))
                .get();
    }
}
