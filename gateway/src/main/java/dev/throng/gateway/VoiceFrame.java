package dev.throng.gateway;

import dev.throng.protocol.client.GatewayMessage;
import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;

/**
 * One voice frame on its way to a group.
 *
 * @param message the {@link GatewayMessage.Voice} as listeners receive it, which only the speaker's session thread encodes
 */
record VoiceFrame(long groupId, long speakerId, byte[] message) {
    static VoiceFrame read(ByteReader reader) {
        return new VoiceFrame(reader.readVarint(), reader.readVarint(), reader.readBytes());
    }

    void write(ByteWriter writer) {
        writer.writeVarint(groupId);
        writer.writeVarint(speakerId);
        writer.writeBytes(message);
    }
}
