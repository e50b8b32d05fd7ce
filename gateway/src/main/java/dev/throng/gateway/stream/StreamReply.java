package dev.throng.gateway.stream;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import dev.throng.protocol.node.FrameReference;
import java.util.List;

/** A message from a region's leader to a gateway's mirror. {@code records} are {@link EntityRecord}s. */
public sealed interface StreamReply {
    RecordCodec<StreamReply> CODEC = RecordCodec.of(StreamReply.class);

    /**
     * The next message of a subscription.
     *
     * @param sequence counts from 0 within the subscription, so that the gateway detects a loss
     * @param requestTimeMs that of the latest request
     * @param sendTimeMs the publisher's clock
     * @param frameAgeMs how long ago the region's latest frame was published
     * @param tick whether this is a frame, rather than the answer to a request
     * @param releasedIds entities that left the subscription before {@code records}
     */
    @Tag(1)
    record Update(
            int regionId,
            long subscriptionId,
            long sequence,
            long requestTimeMs,
            long sendTimeMs,
            long frameAgeMs,
            boolean tick,
            List<Long> releasedIds,
            byte[] records)
            implements StreamReply {}

    /**
     * The newest of the requested versions since each entity's arrival in the region, oldest first.
     *
     * @param expiredRanges the requests whose {@code minVersion} is older than the retained frames
     */
    @Tag(2)
    record History(int regionId, byte[] records, List<StreamRequest.VersionRange> expiredRanges)
            implements StreamReply {}

    /**
     * The occupied cells of a region. An avatar in handoff is in no region's cells until its target installs it.
     *
     * @param departures the recent ones
     * @param arrivals for each recent source, its latest frame whose departures this region has installed. Channels are
     *     FIFO, so it has installed the earlier ones too
     */
    @Tag(3)
    record Density(int regionId, List<Cell> cells, List<Departure> departures, List<FrameReference> arrivals)
            implements StreamReply {}

    /** The avatars that left for one region in one frame. */
    record Departure(int targetRegionId, long frameNumber, List<Cell> cells) {}

    /** A square of the world's density grid, whose origin is the world's. */
    record Cell(int column, int row, int avatarCount) {
        public static final int SIZE = 5_000;
    }
}
