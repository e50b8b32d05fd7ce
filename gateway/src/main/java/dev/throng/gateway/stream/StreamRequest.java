package dev.throng.gateway.stream;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;

/** A message from a gateway's mirror to a region's leader. Any may be lost, so the gateway repeats it. */
public sealed interface StreamRequest {
    RecordCodec<StreamRequest> CODEC = RecordCodec.of(StreamRequest.class);

    /** A subscription ends when it has not been renewed for this long. */
    int LEASE_MS = 3_000;

    /** The frames that a replica and a gateway retain of one region. */
    int RETAINED_FRAME_COUNT = 200;

    int regionId();

    /**
     * Opens or renews the gateway's subscription, and sets its filter. The answer is a {@link StreamReply.Subscribed}. Only the
     * first answer to an {@code attemptId} or a {@code filterVersion} carries what the gateway lacks, so a repeat costs a late leader nothing.
     *
     * @param requestTimeNs the gateway's clock, which the answer echoes
     * @param frameNumber the latest frame of {@code layoutId} that the gateway has applied, or -1
     * @param coveredSlots the {@link java.util.BitSet} of the slots that the gateway's latest update covers
     * @param filter an encoded {@link StreamFilter}
     * @param historyRequested whether a view has an earlier version of an entity that this filter adds. If the filter newly covers an
     *     entity by identifier, a {@link StreamReply.History} of the latest frames then precedes the answer.
     */
    @Tag(1)
    record Subscribe(
            int regionId,
            long attemptId,
            long requestTimeNs,
            long layoutId,
            long frameNumber,
            byte[] coveredSlots,
            long filterVersion,
            byte[] filter,
            boolean historyRequested)
            implements StreamRequest {}

    @Tag(2)
    record Unsubscribe(int regionId) implements StreamRequest {}

    /** Asks for the whole retained frames in an inclusive range. The answer is a {@link StreamReply.History}. */
    @Tag(3)
    record Fetch(int regionId, long firstFrameNumber, long lastFrameNumber) implements StreamRequest {
        public Fetch union(Fetch other) {
            return new Fetch(
                    regionId,
                    Math.min(firstFrameNumber, other.firstFrameNumber),
                    Math.max(lastFrameNumber, other.lastFrameNumber));
        }
    }
}
