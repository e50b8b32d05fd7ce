package dev.throng.world.feed;

import dev.throng.protocol.codec.ByteReader;
import java.util.ArrayList;
import java.util.List;

/**
 * Consecutive events of one shard, still encoded.
 *
 * @param previousSequence the sequence before the first event. It exceeds the requested one if events have expired
 * @param lastSequence the sequence of the last event, or {@code previousSequence} if there is none
 * @param headSequence the newest sequence that the replica has applied
 * @param records for each event its length as a varint, its order as a varint, and the {@link FeedEvent}
 */
public record FeedSlice(int shardId, long previousSequence, long lastSequence, long headSequence, byte[] records) {
    /**
     * An event, which {@code shardId} and {@code sequence} identify.
     *
     * @param order exceeds that of every event that can have caused this one, in any shard
     */
    public record NumberedEvent(int shardId, long sequence, long order, FeedEvent event) {}

    public List<NumberedEvent> decodeEvents() {
        List<NumberedEvent> events = new ArrayList<>();
        var reader = new ByteReader(records);
        for (long sequence = previousSequence + 1; sequence <= lastSequence; sequence++) {
            reader.readLength();
            events.add(new NumberedEvent(shardId, sequence, reader.readVarint(), FeedEvent.CODEC.read(reader)));
        }
        return events;
    }
}
