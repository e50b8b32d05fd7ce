package dev.throng.server.net;

import dev.throng.protocol.game.Limits;
import dev.throng.protocol.link.ComponentIds;
import dev.throng.protocol.link.Packet;
import dev.throng.protocol.node.Service;
import io.netty.buffer.ByteBuf;
import java.nio.ByteBuffer;

/**
 * The frames that follow the {@link PeerHandshake}: the payload length, a type byte, the fields of a {@link Packet} in
 * big-endian order, and the payload. The type is the {@link Service} ordinal, or -1 for a control packet.
 */
final class PacketFrames {
    static final int HEADER_BYTES = PeerHandshake.HEADER_BYTES + 3 * Short.BYTES + 4 * Integer.BYTES + 2 * Long.BYTES;

    private static final int CONTROL_TYPE = -1;
    private static final Service[] SERVICES = Service.values();

    private PacketFrames() {}

    @SuppressWarnings("EnumOrdinal") // The ordinal is the documented wire value.
    static void writePacket(ByteBuf buffer, Packet packet) {
        Service service = packet.service();
        buffer.writeInt(packet.payload().length)
                .writeByte(service == null ? CONTROL_TYPE : service.ordinal())
                .writeShort(packet.sourceId())
                .writeShort(packet.targetId())
                .writeInt(packet.sourceIncarnation())
                .writeInt(packet.targetIncarnation())
                .writeLong(packet.sequence())
                .writeLong(packet.acknowledgedSequence())
                .writeInt(packet.sendTimeUs())
                .writeShort(packet.jitterUs())
                .writeInt(packet.minDifferenceUs())
                .writeBytes(packet.payload());
    }

    /** Throws {@link IllegalArgumentException} if a field of {@code header} is out of range. */
    static Packet readPacket(ByteBuffer header, byte[] payload) {
        int type = header.position(Integer.BYTES).get();
        Limits.requireRange("frame type", type, CONTROL_TYPE, SERVICES.length - 1);
        return new Packet(
                readComponentId(header),
                readComponentId(header),
                header.getInt(),
                header.getInt(),
                header.getLong(),
                header.getLong(),
                header.getInt(),
                header.getShort(),
                header.getInt(),
                type == CONTROL_TYPE ? null : SERVICES[type],
                payload);
    }

    private static int readComponentId(ByteBuffer header) {
        int componentId = header.getShort();
        Limits.requireRange("componentId", componentId, ComponentIds.MIN_ID, ComponentIds.MAX_ID);
        return componentId;
    }
}
