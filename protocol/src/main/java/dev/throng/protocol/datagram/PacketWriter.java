package dev.throng.protocol.datagram;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.Prefetchable;

/** Encodes, numbers and encrypts the datagrams of one direction of a connection, into the context's outgoing datagram. */
final class PacketWriter implements Prefetchable {
    /** Bounds the data under one key to 2^35 AES blocks. A dense view reaches it after about two months. */
    private static final long MAX_PACKET_NUMBER = 1L << 28;

    private final DatagramContext context;
    private final int connectionId;
    private final PacketCipher cipher;
    private long packetNumber;

    PacketWriter(DatagramContext context, int connectionId, byte[] key) {
        this.context = context;
        this.connectionId = connectionId;
        cipher = new PacketCipher(key, context.openSsl);
    }

    @Override
    public long prefetchState() {
        return cipher.prefetchState();
    }

    boolean isKeyExhausted() {
        return packetNumber >= MAX_PACKET_NUMBER;
    }

    /** Returns the writer for the packet's fields. */
    @SuppressWarnings("EnumOrdinal") // The ordinal is the wire format.
    ByteWriter startPacket(PacketType type) {
        ByteWriter packet = context.outgoingPacket;
        packet.clear();
        packet.writeByte(type.ordinal());
        return packet;
    }

    /** Returns the length of the datagram. */
    int finishPacket() {
        ByteWriter packet = context.outgoingPacket;
        int length = cipher.encryptPacket(
                connectionId, ++packetNumber, packet.array(), packet.size(), context.outgoingDatagram);
        context.sentCount++;
        context.sentBytes += length;
        return length;
    }
}
