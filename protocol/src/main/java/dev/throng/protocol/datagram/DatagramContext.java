package dev.throng.protocol.datagram;

import dev.throng.protocol.client.MessageFragments;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.Clock;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The clock, cipher, buffers and counters that the endpoints of one thread share. */
public final class DatagramContext {
    private static final int MAX_POOLED_BUFFER_BYTES = 4 << 10;

    final Clock clock;
    final ByteWriter outgoingPacket = new ByteWriter(MessageFragments.MAX_FRAGMENT_BYTES);
    final byte[] outgoingDatagram = new byte[DatagramFormat.MAX_DATAGRAM_BYTES];
    final byte[] incomingPacket = new byte[DatagramFormat.MAX_DATAGRAM_BYTES];
    final ByteReader incomingReader = new ByteReader(incomingPacket);
    final Acknowledgement incomingAcknowledgement = new Acknowledgement();
    private final Pool<ByteWriter> buffers = new Pool<>(ByteWriter::new, ByteWriter::size);
    final Pool<Transmission> transmissions = new Pool<>(Transmission::new, idle -> idle.bytes.length);
    final @Nullable OpenSslGcm openSsl = OpenSslGcm.tryCreate();

    long sentCount;
    long sentBytes;
    long receivedCount;
    long rejectedCount;
    long acknowledgementCount;
    long parityCount;
    long restoredCount;
    long retransmissionCount;
    long activationCount;
    long fallbackCount;

    public DatagramContext(Clock clock) {
        this.clock = clock;
    }

    /** Returns false if the JDK encrypts the datagrams, which costs about 2 µs more for each session and tick. */
    public boolean usesOpenSsl() {
        return openSsl != null;
    }

    /** Returns an empty buffer. */
    ByteWriter acquireBuffer() {
        ByteWriter buffer = buffers.acquireObject();
        buffer.clear();
        return buffer;
    }

    void releaseBuffer(ByteWriter unused) {
        if (unused.array().length <= MAX_POOLED_BUFFER_BYTES) {
            buffers.releaseObject(unused);
        }
    }

    public void countRejectedDatagram() {
        rejectedCount++;
    }

    /** Returns the totals, in order of name. */
    public Map<String, Long> getCounters() {
        return new TreeMap<>(Map.of(
                "udpDatagramsSent", sentCount,
                "udpBytesSent", sentBytes,
                "udpDatagramsReceived", receivedCount,
                "udpDatagramsRejected", rejectedCount,
                "udpAcknowledgementsSent", acknowledgementCount,
                "udpParitySent", parityCount,
                "udpSegmentsRestored", restoredCount,
                "udpRetransmissions", retransmissionCount,
                "udpActivations", activationCount,
                "udpFallbacks", fallbackCount));
    }
}
