package dev.throng.gateway.stream;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.node.Rectangle;
import java.util.List;

/** A message from a gateway's mirror to a region's leader. Any may be lost, so the gateway repeats it. */
public sealed interface StreamRequest {
    RecordCodec<StreamRequest> CODEC = RecordCodec.of(StreamRequest.class);
    /** A subscription ends when it has not been renewed for this long. */
    int LEASE_MS = 2_000;

    int regionId();

    /**
     * Opens, renews or changes the gateway's one subscription to the region; a new {@code subscriptionId} replaces it.
     * The answer is a {@link StreamReply.Update}. An entity joins a subscription when it is in {@code area} or named
     * in {@code trackedIds}, and stays until it departs or is named in {@code releasedIds}.
     *
     * @param requestTimeMs the gateway's clock, which the answer echoes
     * @param trackedIds each gets a keyframe if the region owns it; otherwise its retained departure, if any, and its
     *     arrival if that comes within the lease
     */
    @Tag(1)
    record Subscribe(
            int regionId,
            long subscriptionId,
            long requestTimeMs,
            Rectangle area,
            List<Long> trackedIds,
            List<Long> releasedIds)
            implements StreamRequest {}

    @Tag(2)
    record Unsubscribe(int regionId) implements StreamRequest {}

    /** Asks for retained versions. The answer is a {@link StreamReply.History}. */
    @Tag(3)
    record Replay(int regionId, List<VersionRange> ranges) implements StreamRequest {}

    /** Asks for a {@link StreamReply.Density}. */
    @Tag(4)
    record Summarize(int regionId) implements StreamRequest {}

    /** Versions of one entity; both bounds are inclusive. */
    record VersionRange(long entityId, long minVersion, long maxVersion) {}
}
