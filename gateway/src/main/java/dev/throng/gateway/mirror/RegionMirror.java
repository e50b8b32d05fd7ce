package dev.throng.gateway.mirror;

import dev.throng.gateway.stream.StreamFilter;
import java.util.Arrays;
import java.util.BitSet;
import org.agrona.collections.Long2LongHashMap;
import org.jspecify.annotations.Nullable;

/** The mirror's part of one subscribed region. The mirror's thread writes, and any thread may use the public members. */
public final class RegionMirror {
    /**
     * How far the rows follow the region, in {@link Mirror#getNowMs} time.
     *
     * @param tickMs the tick of the latest frame
     * @param freshMs the latest frame was committed at or after this time
     * @param confirmedMs the region's leader had no further frame at or after this time
     * @param filter the rows have every entity of the region that matches it, and the retained departures of its identifiers
     */
    public record Progress(long frameNumber, long tickMs, long freshMs, long confirmedMs, StreamFilter filter) {
        public static final Progress NONE =
                new Progress(-1, Mirror.NEVER_MS, Mirror.NEVER_MS, Mirror.NEVER_MS, StreamFilter.NONE);
    }

    public final int regionId;

    /** The first frame that the region's leader has published as leader. */
    volatile long firstLedFrameNumber = Long.MAX_VALUE;

    /** It is written after the rows that it describes, so read it before them. */
    public volatile Progress progress = Progress.NONE;

    /** The gateway's clock when the latest frame had been applied. */
    public volatile long appliedNs;

    /** It is null until the first keyframe. */
    volatile @Nullable FrameRing ring;

    /** The running time at which a view last asked for each entity at this region. */
    final Long2LongHashMap demandTimesNsById = new Long2LongHashMap(Long.MIN_VALUE);

    /** The slots of the latest update. Frames share it, so it is never mutated. */
    BitSet coveredSlots = new BitSet();

    /** A slot has no handle while it is free or not covered, and once a later version of its entity has come from another region. */
    int[] handlesBySlot = new int[0];

    RegionMirror(int regionId) {
        this.regionId = regionId;
    }

    void reserveSlots(int slotCount) {
        if (handlesBySlot.length < slotCount) {
            handlesBySlot = Arrays.copyOf(handlesBySlot, slotCount + slotCount / 2);
        }
    }
}
