package dev.throng.gateway.stream;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.PublishedEntity;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.IntArrayList;
import org.agrona.collections.Long2ObjectHashMap;

/** The recent frames of one region, from which gateways fill the gaps in their mirrors. */
final class FrameLog {
    private static final long RETENTION_NS = TimeUnit.SECONDS.toNanos(10);
    /** Twice the frames of the retention time, which bounds a follower that catches up faster than real time. */
    private static final int MAX_FRAME_COUNT = 400;

    private static final int EXPORTED_FRAME_COUNT = 130;
    /** A replay stops at the frame that reaches this size; the gateway then asks for the older versions. */
    private static final int MAX_REPLAY_BYTES = 1 << 20;

    /** The range of a record that ends an entity's stay in the region. */
    private record Departure(long entityId, byte[] frame, int offset, int length) {}

    private record Frame(byte[] records, long timeNs, List<Departure> departures) {}

    private final ArrayDeque<Frame> frames = new ArrayDeque<>();
    private final Long2ObjectHashMap<Departure> latestDepartures = new Long2ObjectHashMap<>();
    private final EntityRecord record = new EntityRecord();

    /** Retains a frame. {@code departureOffsets} are the offsets of its records that have a departure. */
    void appendFrame(byte[] records, IntArrayList departureOffsets, long nowNs) {
        List<Departure> departures = new ArrayList<>();
        for (int index = 0; index < departureOffsets.size(); index++) {
            int offset = departureOffsets.getInt(index);
            var reader = new ByteReader(records, offset, records.length - offset);
            record.read(reader, 0);
            var departure = new Departure(record.id, records, offset, reader.position() - offset);
            departures.add(departure);
            latestDepartures.put(record.id, departure);
        }
        frames.add(new Frame(records, nowNs, departures));
        expireFrames(nowNs);
    }

    void expireFrames(long nowNs) {
        while (frames.size() > MAX_FRAME_COUNT
                || (!frames.isEmpty() && nowNs - frames.getFirst().timeNs > RETENTION_NS)) {
            for (Departure departure : frames.remove().departures) {
                latestDepartures.remove(departure.entityId, departure);
            }
        }
    }

    List<byte[]> exportFrames() {
        return frames.stream()
                .skip(Math.max(0, frames.size() - EXPORTED_FRAME_COUNT))
                .map(Frame::records)
                .toList();
    }

    void importFrames(List<byte[]> imported, long nowNs) {
        frames.clear();
        latestDepartures.clear();
        var departureOffsets = new IntArrayList();
        for (byte[] records : imported) {
            departureOffsets.clear();
            for (var reader = new ByteReader(records); reader.hasRemaining(); ) {
                int offset = reader.position();
                record.read(reader, 0);
                if (record.departureShardId != EntityRecord.NO_SHARD) {
                    departureOffsets.addInt(offset);
                }
            }
            appendFrame(records, departureOffsets, nowNs);
        }
    }

    /** Appends the entity's latest departure record, if one is retained. */
    void writeDeparture(long entityId, ByteWriter writer) {
        Departure departure = latestDepartures.get(entityId);
        if (departure != null) {
            writer.writeRaw(departure.frame, departure.offset, departure.length);
        }
    }

    /** Answers {@code request}. The scan ends when no range can match an older frame. */
    StreamReply.History replayVersions(StreamRequest.Replay request, Collection<? extends PublishedEntity> entities) {
        var openRanges = new Long2ObjectHashMap<StreamRequest.VersionRange>();
        request.ranges().forEach(range -> openRanges.put(range.entityId(), range));
        var matchesByFrame = new ArrayDeque<byte[]>();
        var writer = new ByteWriter();
        int replyBytes = 0;
        Iterator<Frame> newestFirst = frames.descendingIterator();
        while (newestFirst.hasNext() && !openRanges.isEmpty() && replyBytes < MAX_REPLAY_BYTES) {
            writer.clear();
            copyMatches(newestFirst.next().records, openRanges, writer);
            matchesByFrame.addFirst(writer.toByteArray());
            replyBytes += writer.size();
        }
        writer.clear();
        matchesByFrame.forEach(matches -> writer.writeRaw(matches, 0, matches.length));
        return new StreamReply.History(
                request.regionId(),
                writer.toByteArray(),
                newestFirst.hasNext() ? List.of() : listExpiredRanges(openRanges, entities));
    }

    /**
     * Returns those of the ranges that no retained frame completes and no later frame will. That includes the ranges of
     * entities that have left: a leader has applied every version that its region has published.
     */
    private static List<StreamRequest.VersionRange> listExpiredRanges(
            Long2ObjectHashMap<StreamRequest.VersionRange> openRanges, Collection<? extends PublishedEntity> entities) {
        if (!openRanges.isEmpty()) {
            for (PublishedEntity entity : entities) {
                StreamRequest.VersionRange range = openRanges.get(entity.id());
                // Only a deposed leader lacks maxVersion.
                if (range != null && entity.version() < range.maxVersion()) {
                    openRanges.remove(entity.id());
                }
            }
        }
        return List.copyOf(openRanges.values());
    }

    private void copyMatches(
            byte[] records, Long2ObjectHashMap<StreamRequest.VersionRange> openRanges, ByteWriter writer) {
        for (var reader = new ByteReader(records); reader.hasRemaining(); ) {
            int offset = reader.position();
            if (!record.readIfListed(reader, openRanges)) {
                continue;
            }
            StreamRequest.VersionRange range = Objects.requireNonNull(openRanges.get(record.id));
            if (record.version > range.maxVersion()) {
                continue;
            }
            if (record.version >= range.minVersion()) {
                writer.writeRaw(records, offset, reader.position() - offset);
            }
            if (record.version <= range.minVersion() || record.arrivalShardId != EntityRecord.NO_SHARD) {
                openRanges.remove(record.id);
            }
        }
    }
}
