package dev.throng.client.netty;

import dev.throng.client.DatagramSockets;
import dev.throng.protocol.datagram.DatagramFormat;
import java.nio.ByteBuffer;

/** Holds the current datagram of all UDP sockets of one thread. */
final class DatagramBuffer {
    final byte[] bytes = new byte[DatagramFormat.MAX_DATAGRAM_BYTES];
    final ByteBuffer directBytes = ByteBuffer.allocateDirect(DatagramFormat.MAX_DATAGRAM_BYTES);

    /** Passes the first {@code length} of {@link #bytes} to {@code receiver}. */
    void deliverDatagram(DatagramSockets.Receiver receiver, int length) {
        try {
            receiver.onDatagram(bytes, length);
        } catch (RuntimeException | Error e) {
            NettyClientLoop.reportException(e);
            receiver.onProtocolError("listener threw " + e);
        }
    }
}
