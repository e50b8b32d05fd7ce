package dev.throng.server.net;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.node.NodeDescriptor;
import io.netty.buffer.ByteBuf;

/**
 * The first frame on a peer connection. It is a 4-byte big-endian payload length, the byte {@link #VERSION} and the
 * payload. {@link PacketFrames} follow. The receiver writes nothing but {@link #writeDuplicateNotice}.
 *
 * @param connectionNumber grows with each connection that one run of the sender's thread opens
 * @param connectedSinceMs see {@link DuplicateListener#getConnectedSinceMs}
 */
record PeerHandshake(
        ClusterIdentity identity,
        int targetNodeId,
        NodeDescriptor sender,
        boolean fromGateway,
        long connectionNumber,
        long connectedSinceMs) {
    /** The version of the framing and of every message between nodes. */
    static final int VERSION = 8;

    static final int HEADER_BYTES = 5;
    static final int DUPLICATE_NOTICE_BYTES = 2 * Long.BYTES;
    static final int MAX_BYTES = 4096;
    static final RecordCodec<PeerHandshake> CODEC = RecordCodec.of(PeerHandshake.class);

    /** Tells another process with the sender's identifier of the sender: its boot nonce and {@code connectedSinceMs}, both big-endian. */
    ByteBuf writeDuplicateNotice(ByteBuf buffer) {
        return buffer.writeLong(sender.bootNonce()).writeLong(connectedSinceMs);
    }

    ByteBuf writeFrame(ByteBuf buffer) {
        byte[] payload = CODEC.encode(this);
        return buffer.writeInt(payload.length).writeByte(VERSION).writeBytes(payload);
    }
}
