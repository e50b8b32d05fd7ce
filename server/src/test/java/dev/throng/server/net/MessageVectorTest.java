package dev.throng.server.net;

import static org.assertj.core.api.Assertions.assertThat;

import dev.throng.protocol.datagram.DatagramFormat;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.UnpooledByteBufAllocator;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollDatagramChannel;
import io.netty.channel.epoll.LinuxSocket;
import io.netty.channel.unix.Socket;
import java.io.IOException;
import java.net.DatagramPacket;
import java.net.DatagramSocket;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(60)
class MessageVectorTest {
    private static final InetAddress LOOPBACK = InetAddress.getLoopbackAddress();
    private static final int[] LENGTHS = {29, 700, 700, 700, 699, 1200, 1200};

    private final SplittableRandom random = new SplittableRandom(1);

    @BeforeEach
    void requireLinux() {
        Assumptions.assumeTrue(Epoll.isAvailable());
    }

    @ParameterizedTest
    @CsvSource({"false,false", "false,true", "true,false", "true,true"})
    void deliversEachDatagramWholeAndInOrderToItsDestination(boolean ipv6, boolean segmenting) throws IOException {
        Assumptions.assumeTrue(!segmenting || EpollDatagramChannel.isSegmentedDatagramPacketSupported());
        Socket sender = openSocket(ipv6);
        var vector = new MessageVector(ipv6);
        try (var first = new DatagramSocket(0, LOOPBACK);
                var second = new DatagramSocket(0, LOOPBACK)) {
            for (int round = 0; round < 50; round++) {
                int count = random.nextInt(1, MessageVector.CAPACITY + 1);
                int startIndex = random.nextInt(count);
                List<DatagramSocket> receivers = new ArrayList<>();
                List<byte[]> datagrams = new ArrayList<>();
                for (int index = 0; index < count; index++) {
                    receivers.add(random.nextInt(4) == 0 ? first : second);
                    datagrams.add(generateBytes(LENGTHS[random.nextInt(LENGTHS.length)]));
                    vector.setDatagram(
                            index, getAddress(receivers.getLast()), datagrams.getLast(), datagrams.getLast().length);
                }

                assertThat(vector.sendDatagrams(sender.intValue(), startIndex, count, segmenting))
                        .isEqualTo(count);
                for (int index = startIndex; index < count; index++) {
                    var packet = new DatagramPacket(new byte[9000], 9000);
                    receivers.get(index).setSoTimeout(20_000);
                    receivers.get(index).receive(packet);
                    assertThat(Arrays.copyOf(packet.getData(), packet.getLength()))
                            .isEqualTo(datagrams.get(index));
                }
            }
        } finally {
            sender.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void stopsAtAFailureAndCopiesTheRestForThePipeline(boolean ipv6) throws IOException {
        Socket sender = openSocket(ipv6);
        var vector = new MessageVector(ipv6);
        byte[] datagram = generateBytes(100);
        try (var receiver = new DatagramSocket(0, LOOPBACK)) {
            vector.setDatagram(0, getAddress(receiver), datagram, 100);
            vector.setDatagram(1, UdpAddress.of(new InetSocketAddress(LOOPBACK, 0)), datagram, 100);
            vector.setDatagram(2, getAddress(receiver), datagram, 60);

            assertThat(vector.sendDatagrams(sender.intValue(), 0, 3, false)).isEqualTo(1);
            assertThat(vector.sendDatagrams(sender.intValue(), 1, 3, false)).isEqualTo(1);
            var packet = vector.createPacket(2, UnpooledByteBufAllocator.DEFAULT);
            assertThat(packet.recipient()).isEqualTo(receiver.getLocalSocketAddress());
            assertThat(ByteBufUtil.getBytes(packet.content())).isEqualTo(Arrays.copyOf(datagram, 60));
            packet.release();
        } finally {
            sender.close();
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void truncatesAnOversizedDatagramAndReusesAnExpectedAddress(boolean ipv6) throws IOException {
        Socket receiver = openSocket(ipv6);
        var vector = new MessageVector(ipv6);
        byte[] oversized = generateBytes(5000);
        try (var sender = new DatagramSocket(0, LOOPBACK)) {
            sender.send(new DatagramPacket(
                    oversized,
                    oversized.length,
                    LOOPBACK,
                    receiver.localAddress().getPort()));
            while (vector.receiveDatagrams(receiver.intValue()) == 0) {
                Thread.onSpinWait();
            }
            var received = new byte[DatagramFormat.MAX_DATAGRAM_BYTES];
            UdpAddress source = getAddress(sender);

            assertThat(vector.copyDatagram(0, received)).isEqualTo(received.length);
            assertThat(received).isEqualTo(Arrays.copyOf(oversized, received.length));
            assertThat(vector.getAddress(0, source)).isSameAs(source);
            assertThat(vector.getAddress(0, UdpAddress.of(receiver.localAddress())))
                    .isEqualTo(source);
        } finally {
            receiver.close();
        }
    }

    private static Socket openSocket(boolean ipv6) throws IOException {
        Assumptions.assumeTrue(!ipv6 || Socket.isIPv6Preferred());
        Socket socket = LinuxSocket.newSocketDgram(ipv6);
        socket.bind(new InetSocketAddress(LOOPBACK, 0));
        return socket;
    }

    private static UdpAddress getAddress(DatagramSocket socket) {
        return UdpAddress.of(new InetSocketAddress(LOOPBACK, socket.getLocalPort()));
    }

    private byte[] generateBytes(int length) {
        var bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
