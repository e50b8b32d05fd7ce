package dev.throng.gateway;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.node.Service;
import java.util.List;

/** A message between gateways, sent as {@link Service#SESSION}. */
sealed interface PeerMessage {
    RecordCodec<PeerMessage> CODEC = RecordCodec.of(PeerMessage.class);

    /** Tells a {@link GroupRendezvous} that the sender has sessions of these groups. */
    @Tag(3)
    record Presence(List<Long> groupIds) implements PeerMessage {}

    @Tag(4)
    record Placements(List<Placement> placements) implements PeerMessage {}

    /** Records written by {@link VoiceFrame#write}. */
    @Tag(5)
    record VoiceBatch(byte[] frames) implements PeerMessage {}

    /** The gateways that have sessions of a group. */
    record Placement(long groupId, List<Integer> nodeIds) {}
}
