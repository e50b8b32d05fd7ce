package dev.throng.world.feed;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.settings.Settings;
import dev.throng.world.shard.StateHash;
import java.util.List;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/**
 * A shard's replicated recent events, numbered from 1, and its Lamport clock. Events are encoded into segments, which are immutable
 * once they are closed. A snapshot therefore shares them, a state hash does not read them again, and they expire whole. See docs/feed.md.
 */
public final class FeedLog {
    private static final int MAX_SEGMENT_BYTES = 32 << 10;

    /** A segment is closed after this part of the retention time, which bounds for how much longer an event is kept. */
    private static final int SEGMENTS_PER_RETENTION = 8;

    /** It holds the events after {@code previousSequence}, and was closed at the shard's time {@code closeTimeMs}. */
    private record Segment(long previousSequence, long closeTimeMs, byte[] records, long hash) {}

    private final TreeMap<Long, Segment> segmentsByPreviousSequence = new TreeMap<>();
    private final ByteWriter openRecords = new ByteWriter();
    private final ByteWriter recordBuffer = new ByteWriter();
    private final StateHash hasher = new StateHash();
    private long openPreviousSequence;
    private long openTimeMs;
    private long headSequence;
    private long order;
    private long nowMs;
    private long closedBytes;
    private long closedHash;

    public void appendEvent(FeedEvent event) {
        if (openRecords.size() == 0) {
            openTimeMs = nowMs;
        }
        headSequence++;
        recordBuffer.clear();
        recordBuffer.writeVarint(++order);
        FeedEvent.CODEC.write(recordBuffer, event);
        openRecords.writeVarint(recordBuffer.size());
        openRecords.writeRaw(recordBuffer.array(), 0, recordBuffer.size());
        if (openRecords.size() >= MAX_SEGMENT_BYTES) {
            closeSegment();
        }
    }

    /** Returns the Lamport clock: at least the order of every event that has affected this shard. */
    public long getOrder() {
        return order;
    }

    /** Call it before applying messages from a shard whose clock had reached {@code sourceOrder}. */
    public void advanceOrder(long sourceOrder) {
        order = Math.max(order, sourceOrder);
    }

    /** Call it once before each entry's events. */
    public void advanceTime(int elapsedMs, Settings settings) {
        nowMs += elapsedMs;
        long retentionMs = TimeUnit.SECONDS.toMillis(settings.feedRetentionSeconds());
        if (openRecords.size() > 0 && nowMs - openTimeMs >= retentionMs / SEGMENTS_PER_RETENTION) {
            closeSegment();
        }
        while (closedBytes > 0) {
            Segment oldest = segmentsByPreviousSequence.firstEntry().getValue();
            if (nowMs - oldest.closeTimeMs < retentionMs
                    && closedBytes - oldest.records.length < settings.feedRetentionBytes()) {
                break;
            }
            segmentsByPreviousSequence.pollFirstEntry();
            closedBytes -= oldest.records.length;
            closedHash -= oldest.hash;
        }
    }

    /**
     * Returns the retained events after {@code afterSequence}, up to the one that reaches {@code maxBytes}. A deposed leader can lag behind
     * {@code afterSequence}, and then returns none.
     */
    public FeedSlice readSlice(int shardId, long afterSequence, int maxBytes) {
        long expiredSequence = closedBytes == 0 ? openPreviousSequence : segmentsByPreviousSequence.firstKey();
        long previousSequence = Math.max(afterSequence, expiredSequence);
        var records = new ByteWriter();
        long sequence = previousSequence;
        while (sequence < headSequence && records.size() < maxBytes) {
            Segment segment = sequence < openPreviousSequence
                    ? segmentsByPreviousSequence.floorEntry(sequence).getValue()
                    : null;
            ByteReader reader = segment == null
                    ? new ByteReader(openRecords.array(), 0, openRecords.size())
                    : new ByteReader(segment.records);
            for (long skipped = segment == null ? openPreviousSequence : segment.previousSequence;
                    skipped < sequence;
                    skipped++) {
                reader.skip(reader.readLength());
            }
            int startOffset = reader.position();
            for (; reader.hasRemaining() && records.size() + reader.position() - startOffset < maxBytes; sequence++) {
                reader.skip(reader.readLength());
            }
            records.writeRaw(reader.array(), startOffset, reader.position() - startOffset);
        }
        return new FeedSlice(shardId, previousSequence, sequence, headSequence, records.toByteArray());
    }

    public long computeHash() {
        return closedHash + hasher.hashEncoding(this::writeOpenSegment);
    }

    /** Returns the chunks that belong to the snapshot. */
    public List<byte[]> write(ByteWriter writer) {
        writeOpenSegment(writer);
        writer.writeVarint(segmentsByPreviousSequence.size());
        for (Segment segment : segmentsByPreviousSequence.values()) {
            writer.writeVarint(segment.previousSequence);
            writer.writeVarint(segment.closeTimeMs);
        }
        return segmentsByPreviousSequence.values().stream()
                .map(Segment::records)
                .toList();
    }

    /** Takes its chunks from the start of {@code chunks}, and returns the others. */
    public List<byte[]> read(ByteReader reader, List<byte[]> chunks) {
        openPreviousSequence = reader.readVarint();
        openTimeMs = reader.readVarint();
        headSequence = reader.readVarint();
        order = reader.readVarint();
        nowMs = reader.readVarint();
        byte[] records = reader.readBytes();
        openRecords.clear();
        openRecords.writeRaw(records, 0, records.length);
        segmentsByPreviousSequence.clear();
        closedBytes = 0;
        closedHash = 0;
        int segmentCount = reader.readBounded(chunks.size());
        chunks.subList(0, segmentCount).forEach(chunk -> addSegment(reader.readVarint(), reader.readVarint(), chunk));
        return chunks.subList(segmentCount, chunks.size());
    }

    private void writeOpenSegment(ByteWriter writer) {
        writer.writeVarint(openPreviousSequence);
        writer.writeVarint(openTimeMs);
        writer.writeVarint(headSequence);
        writer.writeVarint(order);
        writer.writeVarint(nowMs);
        writer.writeVarint(openRecords.size());
        writer.writeRaw(openRecords.array(), 0, openRecords.size());
    }

    private void closeSegment() {
        addSegment(openPreviousSequence, nowMs, openRecords.toByteArray());
        openRecords.clear();
        openPreviousSequence = headSequence;
    }

    private void addSegment(long previousSequence, long closeTimeMs, byte[] records) {
        long hash = previousSequence * 31 + closeTimeMs + hasher.hashBytes(records, 0, records.length);
        segmentsByPreviousSequence.put(previousSequence, new Segment(previousSequence, closeTimeMs, records, hash));
        closedBytes += records.length;
        closedHash += hash;
    }
}
