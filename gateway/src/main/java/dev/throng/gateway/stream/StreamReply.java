package dev.throng.gateway.stream;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.codec.Tag;
import java.util.List;

/** A message from a region's leader to a gateway's mirror. Frames are {@link RegionFrame}s. */
public sealed interface StreamReply {
    RecordCodec<StreamReply> CODEC = RecordCodec.of(StreamReply.class);

    int regionId();

    /** Names the leader's assignment of slots. Frames of different layouts do not continue each other. */
    long layoutId();

    /** An update with the frame that has just been committed. {@code crowdOnly} is {@link Subscriber#crowdOnly}. */
    @Tag(1)
    record Tick(int regionId, long layoutId, boolean crowdOnly, Update update) implements StreamReply {}

    /** The answer to a {@link StreamRequest.Subscribe}. */
    @Tag(2)
    record Subscribed(int regionId, long layoutId, long requestTimeNs, long sendTimeNs, Update update)
            implements StreamReply {}

    /** The newest of the requested frames, whole. The leader has none before {@code oldestFrameNumber}. */
    @Tag(3)
    record History(int regionId, long layoutId, long oldestFrameNumber, List<TimedFrame> frames)
            implements StreamReply {}

    /**
     * Brings the gateway's copy of the covered slots to {@code frameNumber}.
     *
     * @param sequence grows by 1 with each update of the attempt, so that the gateway notices a loss
     * @param toggledSlots how the slots that the {@link PartialFrames} cover differ from those of the attempt's previous update, if any
     * @param filterVersion the gateway now has every entity that matches this filter; or {@link #NO_FILTER_VERSION}, while states remain to be sent
     * @param states the {@link StateEntries} of the newly covered slots, and of the retained departures of the filter's new identifiers
     * @param crowdChanges the encoded {@link CrowdChanges}, or empty
     */
    record Update(
            long attemptId,
            long sequence,
            Kind kind,
            Timing timing,
            long frameNumber,
            byte[] toggledSlots,
            long filterVersion,
            List<TimedFrame> frames,
            byte[] states,
            byte[] crowdChanges) {
        public static final long NO_FILTER_VERSION = 0;
    }

    /** How an {@link Update} relates to what the gateway has. */
    enum Kind {
        /** The first of an attempt. It replaces what the gateway has, and its frames are whole and only history. */
        KEYFRAME,
        /** The first of an attempt. Its frames are those that the gateway lacks. */
        CATCH_UP,
        /** It follows the previous update of its attempt. */
        NEXT
    }

    /** A retained frame, and the leader's clock when its replica applied it. */
    record TimedFrame(long publishTimeNs, byte[] bytes) {}

    /** The leader's clock at its node's latest tick, and when it published the region's latest frame. It has led since {@code firstLedFrameNumber}. */
    record Timing(long tickTimeNs, long publishTimeNs, long firstLedFrameNumber) {}
}
