package dev.throng.protocol.link;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;

/** The payload of a {@link Packet} without a service. {@link PeerIncarnation} explains challenges and responses. */
sealed interface ControlMessage {
    RecordCodec<ControlMessage> CODEC = RecordCodec.of(ControlMessage.class);

    /** Returns the receiver's challenge as the sender knows it, or 0. */
    default long response() {
        return 0;
    }

    /** Carries only the packet's header. */
    @Tag(1)
    record Acknowledgement() implements ControlMessage {}

    /** The probes of one round have the same {@code number}, and take different paths. */
    @Tag(2)
    record Probe(long number, long challenge, long response) implements ControlMessage {}

    /**
     * Returns on the path of the probe {@code number}.
     *
     * @param directNumber the latest probe that has arrived directly, which tests that one direction alone
     */
    @Tag(3)
    record ProbeReply(long number, long directNumber, long challenge, long response) implements ControlMessage {}
}
