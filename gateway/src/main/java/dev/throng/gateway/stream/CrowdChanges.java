package dev.throng.gateway.stream;

import dev.throng.protocol.codec.RecordCodec;
import dev.throng.protocol.game.Ids;
import dev.throng.protocol.node.ShardIds;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * What a frame changes in a region's crowd. It is encoded once for all gateways, whatever they cover. An attempt's first update has
 * all counts instead, and the recent handoffs.
 *
 * @param counts the encoding of {@link CrowdCounts}
 */
public record CrowdChanges(byte[] counts, List<Handoff> handoffs) {
    public static final RecordCodec<CrowdChanges> CODEC = RecordCodec.of(CrowdChanges.class);

    /** A first update has the departures of this long, and the arrivals of twice as long, which end those of an earlier first update. */
    public static final long REPEATED_NS = TimeUnit.MILLISECONDS.toNanos(500);

    public static final int NO_SQUARE = -1;

    /**
     * One end of an avatar's handoff between two regions.
     *
     * @param departureVersion the version that starts the handoff, which both ends know
     * @param otherRegionId the target of a departure, or the source of an arrival
     * @param square {@link #NO_SQUARE} for a departure of unknown age, which matches its arrival but counts nowhere
     */
    public record Handoff(long avatarId, long departureVersion, boolean arrival, int otherRegionId, int square) {
        Handoff withoutSquare() {
            return new Handoff(avatarId, departureVersion, arrival, otherRegionId, NO_SQUARE);
        }
    }

    static List<Handoff> listHandoffs(RegionFrame frame) {
        List<Handoff> handoffs = new ArrayList<>();
        var record = new VersionRecord();
        for (int index = 0; index < frame.wordCount; index++) {
            if (Step.isRecordOffset(frame.getWord(index))) {
                record.read(frame, SlotTable.NO_SLOT, frame.getWord(index));
                addHandoffs(record, handoffs);
            }
        }
        return handoffs;
    }

    private static void addHandoffs(VersionRecord record, List<Handoff> handoffs) {
        EntityState state = record.state;
        if (state == null || !Ids.isAvatar(state.id())) {
            return;
        }
        int square = CrowdCounts.findSquare(PackedPosition.pack(state.x(), state.y(), 0));
        if (record.source != null && !ShardIds.isHome(record.source.shardId())) {
            handoffs.add(new Handoff(state.id(), state.version() - 1, true, record.source.shardId(), square));
        }
        if (state.targetShardId() != EntityState.NO_TARGET && !ShardIds.isHome(state.targetShardId())) {
            handoffs.add(new Handoff(state.id(), state.version(), false, state.targetShardId(), square));
        }
    }
}
