package dev.throng.protocol.datagram;

import static org.assertj.core.api.Assertions.assertThat;

import com.sun.management.ThreadMXBean;
import dev.throng.protocol.game.Limits;
import java.lang.management.ManagementFactory;
import java.nio.charset.StandardCharsets;
import org.junit.jupiter.api.Assumptions;
import org.junit.jupiter.api.Test;

/** The simulation module tests delivery and repair. */
class DatagramEndpointTest {
    private static final int TICK_COUNT = 5_000;

    /** One end of a link without delay or loss. It holds a tick's datagrams until {@link #deliverDatagrams}. */
    private final class Peer implements DatagramEndpoint.Owner {
        final DatagramContext context = new DatagramContext(() -> nowNs);
        final byte[][] datagrams = new byte[4][DatagramFormat.MAX_DATAGRAM_BYTES];
        final int[] lengths = new int[datagrams.length];
        final DatagramEndpoint endpoint;
        int datagramCount;
        long receivedBytes;

        Peer(byte[] sendKey, byte[] receiveKey) {
            endpoint = new DatagramEndpoint(context, this, 1, sendKey, receiveKey, DatagramFormat.MAX_MESSAGE_BYTES);
            endpoint.activateUdp();
        }

        @Override
        public void sendDatagram(byte[] datagram, int length) {
            System.arraycopy(datagram, 0, datagrams[datagramCount], 0, length);
            lengths[datagramCount++] = length;
        }

        void deliverDatagrams(Peer receiver) {
            for (int index = 0; index < datagramCount; index++) {
                receiver.endpoint.receiveDatagram(datagrams[index], lengths[index], nowNs);
            }
            datagramCount = 0;
        }

        @Override
        public void deliverMessage(byte[] bytes, int offset, int length) {
            receivedBytes += length;
        }

        @Override
        public void sendWebSocketMessage(byte[] message, int length, boolean flush) {}

        @Override
        public void onPathPacket(PacketType type, long token, int datagramBytes) {}

        @Override
        public void onFallback() {}
    }

    private final byte[] message = new byte[3000];
    private final byte[] clientKey = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);
    private final Peer client = new Peer(clientKey, new byte[DatagramOffer.KEY_BYTES]);
    private final Peer gateway = new Peer(new byte[DatagramOffer.KEY_BYTES], clientKey);
    private long nowNs;

    @Test
    void allocatesNothingPerTickOnALinkWithoutLoss() {
        Assumptions.assumeTrue(gateway.context.usesOpenSsl(), "the JDK's cipher allocates");
        var threads = (ThreadMXBean) ManagementFactory.getThreadMXBean();
        runTicks();
        long startBytes = threads.getCurrentThreadAllocatedBytes();

        runTicks();

        // One object per tick would take at least 16 bytes.
        assertThat(threads.getCurrentThreadAllocatedBytes() - startBytes).isLessThan(8L * TICK_COUNT);
        assertThat(client.receivedBytes).isEqualTo(2L * TICK_COUNT * 1200);
        assertThat(gateway.receivedBytes).isEqualTo(2L * TICK_COUNT * 8);
    }

    @Test
    void givesAllDatagramsOfAWriteButTheLastOneLength() {
        sendMessage(gateway, client, 2564);

        assertThat(gateway.lengths[1]).isEqualTo(gateway.lengths[0]);
        assertThat(gateway.lengths[2]).isEqualTo(gateway.lengths[0] - 2);
        assertThat(client.receivedBytes).isEqualTo(2564);
    }

    private void runTicks() {
        for (int tick = 0; tick < TICK_COUNT; tick++) {
            nowNs += Limits.TICK_NS;
            sendMessage(client, gateway, 8);
            sendMessage(gateway, client, tick % 2 == 0 ? 900 : 1500);
        }
    }

    private void sendMessage(Peer sender, Peer receiver, int length) {
        sender.endpoint.queueMessage(message, 0, length);
        sender.endpoint.flushMessages(nowNs);
        sender.deliverDatagrams(receiver);
    }
}
