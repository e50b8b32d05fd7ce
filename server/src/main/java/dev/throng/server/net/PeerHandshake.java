package dev.throng.server.net;

import dev.throng.protocol.codec.MalformedMessageException;
import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Limits;
import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.node.NodeDescriptor;
import dev.throng.protocol.node.ShardIds;
import io.netty.buffer.ByteBuf;

/**
 * The first frame in each direction of a peer connection: a 4-byte big-endian payload length, the byte {@link #VERSION} and the
 * payload. The accepting side answers with its own, and {@link PacketFrames} follow both.
 *
 * @param targetId see {@link ComponentIds}
 * @param connectionNumber grows with each handshake that one run of the sender writes to this target
 * @param connectedSinceMs see {@link DuplicateListener#getConnectedSinceMs}
 * @param duplicateBootNonce the boot nonce of another live process with the target's identifier, or 0
 * @param duplicateAdminAddress the admin address of that process
 * @param duplicateConnectedSinceMs the {@code connectedSinceMs} of that process
 */
record PeerHandshake(
        ClusterIdentity identity,
        int targetId,
        NodeDescriptor sender,
        boolean fromGateway,
        long connectionNumber,
        long connectedSinceMs,
        long duplicateBootNonce,
        String duplicateAdminAddress,
        long duplicateConnectedSinceMs) {
    /** The version of the framing and of every message between nodes. */
    static final int VERSION = 9;

    static final int HEADER_BYTES = 5;
    static final int MAX_BYTES = 4096;
    static final RecordCodec<PeerHandshake> CODEC = RecordCodec.of(PeerHandshake.class);

    int getSenderId() {
        return ComponentIds.of(sender.nodeId(), fromGateway);
    }

    /** Returns whether the same run of the sender has written {@code other} later. */
    boolean isOlderThan(PeerHandshake other) {
        return sender.bootNonce() == other.sender.bootNonce() && connectionNumber < other.connectionNumber;
    }

    /** Throws unless the sender may exchange messages with {@code node}, whose identity is {@code own}. */
    void verifyReceiver(NodeDescriptor node, ClusterIdentity own) {
        int targetNodeId = ComponentIds.getNodeId(targetId);
        if (identity.clusterId() != own.clusterId() || targetNodeId != node.nodeId()) {
            throw new MalformedMessageException(
                    "it addressed clusterId=%d nodeId=%d, but this is clusterId=%d nodeId=%d"
                            .formatted(identity.clusterId(), targetNodeId, own.clusterId(), node.nodeId()));
        }
        if (identity.definitionHash() != own.definitionHash()) {
            throw new MalformedMessageException(
                    "nodeId=%d has definitionHash=%016x, but this node has definitionHash=%016x; one definition.json is damaged"
                            .formatted(sender.nodeId(), identity.definitionHash(), own.definitionHash()));
        }
        if (!identity.hasSameRules(own) && node.hasWorld() && sender.hasWorld()) {
            throw new MalformedMessageException(
                    "nodeId=%d has rulesId=%016x, but this node has rulesId=%016x; --rules must be the same jar"
                            .formatted(sender.nodeId(), identity.rulesId(), own.rulesId()));
        }
        Limits.requireRange("sender nodeId", sender.nodeId(), 1, ShardIds.MAX_NODE_ID);
    }

    ByteBuf writeFrame(ByteBuf buffer) {
        byte[] payload = CODEC.encode(this);
        return buffer.writeInt(payload.length).writeByte(VERSION).writeBytes(payload);
    }
}
