package dev.throng.gateway;

import dev.throng.protocol.client.GatewayMessage;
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

    @Tag(5)
    record GroupVoice(long groupId, GatewayMessage.Voice voice) implements PeerMessage {}

    /** The gateways that have sessions of a group. */
    record Placement(long groupId, List<Integer> nodeIds) {}
}
