package dev.throng.replication.channel;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.ByteWriter;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.Predicate;

/**
 * The replicated half of one shard's channels to other shards: FIFO and exactly once. The outboxes and the high-water
 * marks are state, so a new leader resends the same sequence numbers. Sequence numbers start at 1.
 */
public final class Channels {
    /** Consecutive messages, of which the first has {@code firstSequence}. */
    public record Batch(int sourceShardId, long firstSequence, List<byte[]> payloads) {}

    /** {@code targetShardId} has committed every message up to {@code sequence}. */
    public record Acknowledgement(int targetShardId, long sequence) {}

    /** How far the two channels between this shard and {@code peerShardId} have advanced. */
    public record Sequences(int peerShardId, long sentSequence, long acknowledgedSequence, long receivedSequence) {}

    static final class Channel {
        final ArrayDeque<byte[]> outbox = new ArrayDeque<>(2);
        long acknowledgedSequence;
        long receivedSequence;

        /** Whether the target has rejected what was sent. Not replicated. */
        boolean resendDue;
    }

    /** Replaces a withdrawn message, so that later messages keep their sequence numbers. */
    private static final byte[] TOMBSTONE = {};

    private final Map<Integer, Channel> channels = new TreeMap<>();
    private final Map<Integer, Channel> nonEmptyChannels = new TreeMap<>();

    /** {@code payload} must not be empty. */
    public void send(int targetShardId, byte[] payload) {
        Channel channel = getChannel(targetShardId);
        channel.outbox.add(payload);
        nonEmptyChannels.put(targetShardId, channel);
    }

    /** Passes each message that is next in its channel to {@code receiver}. One for which that returns false remains the next. */
    public void deliver(Batch batch, Predicate<byte[]> receiver) {
        Channel channel = getChannel(batch.sourceShardId);
        long sequence = batch.firstSequence;
        for (byte[] payload : batch.payloads) {
            if (sequence++ == channel.receivedSequence + 1 && (payload.length == 0 || receiver.test(payload))) {
                channel.receivedSequence++;
            }
        }
    }

    /**
     * Removes the unacknowledged messages for {@code targetShardId} that match {@code rejected}, and returns them in order. Copies can
     * still be in transit, so the target must not have accepted any of them, and must reject them for ever.
     */
    public List<byte[]> withdrawMessages(int targetShardId, Predicate<byte[]> rejected) {
        Channel channel = getChannel(targetShardId);
        List<byte[]> withdrawn = new ArrayList<>();
        for (int remaining = channel.outbox.size(); remaining > 0; remaining--) {
            byte[] payload = channel.outbox.remove();
            if (payload.length > 0 && rejected.test(payload)) {
                withdrawn.add(payload);
                payload = TOMBSTONE;
                channel.resendDue = true;
            }
            channel.outbox.add(payload);
        }
        return withdrawn;
    }

    /** Replaces each unacknowledged message by the result of {@code replacer}. An empty result keeps only its sequence number. */
    public void replaceMessages(Function<byte[], Optional<byte[]>> replacer) {
        for (Channel channel : nonEmptyChannels.values()) {
            for (int remaining = channel.outbox.size(); remaining > 0; remaining--) {
                byte[] payload = channel.outbox.remove();
                channel.outbox.add(
                        payload.length == 0 ? payload : replacer.apply(payload).orElse(TOMBSTONE));
            }
        }
    }

    /** Returns the acknowledgements that would empty the outboxes. */
    public List<Acknowledgement> listPendingAcknowledgements() {
        List<Acknowledgement> pending = new ArrayList<>();
        nonEmptyChannels.forEach((targetShardId, channel) ->
                pending.add(new Acknowledgement(targetShardId, channel.acknowledgedSequence + channel.outbox.size())));
        return pending;
    }

    /** Returns the messages that {@code acknowledgement} would remove from its outbox. */
    public List<byte[]> listUnacknowledgedMessages(Acknowledgement acknowledgement) {
        Channel channel = nonEmptyChannels.get(acknowledgement.targetShardId);
        return channel == null
                ? List.of()
                : channel.outbox.stream()
                        .limit(Math.max(0, acknowledgement.sequence - channel.acknowledgedSequence))
                        .filter(payload -> payload.length > 0)
                        .toList();
    }

    public boolean isAcknowledged(Acknowledgement acknowledgement) {
        Channel channel = nonEmptyChannels.get(acknowledgement.targetShardId);
        return channel == null || channel.acknowledgedSequence >= acknowledgement.sequence;
    }

    public void acknowledge(Acknowledgement acknowledgement) {
        Channel channel = getChannel(acknowledgement.targetShardId);
        while (channel.acknowledgedSequence < acknowledgement.sequence) {
            channel.outbox.remove();
            channel.acknowledgedSequence++;
        }
        if (channel.outbox.isEmpty()) {
            nonEmptyChannels.remove(acknowledgement.targetShardId);
        }
    }

    /** Returns the shards with which this one has ever exchanged a message. */
    public Set<Integer> getPeerShardIds() {
        return Collections.unmodifiableSet(channels.keySet());
    }

    public List<Sequences> listSequences() {
        List<Sequences> sequences = new ArrayList<>();
        channels.forEach((peerShardId, channel) -> sequences.add(new Sequences(
                peerShardId,
                channel.acknowledgedSequence + channel.outbox.size(),
                channel.acknowledgedSequence,
                channel.receivedSequence)));
        return sequences;
    }

    public int countOutboxMessages() {
        return nonEmptyChannels.values().stream()
                .mapToInt(channel -> channel.outbox.size())
                .sum();
    }

    public void write(ByteWriter writer) {
        writer.writeVarint(channels.size());
        channels.forEach((shardId, channel) -> {
            writer.writeVarint(shardId);
            writer.writeVarint(channel.acknowledgedSequence);
            writer.writeVarint(channel.receivedSequence);
            writer.writeVarint(channel.outbox.size());
            channel.outbox.forEach(writer::writeBytes);
        });
    }

    /** Replaces the state with what {@link #write} wrote. */
    public void read(ByteReader reader) {
        channels.clear();
        nonEmptyChannels.clear();
        for (int remaining = reader.readLength(); remaining > 0; remaining--) {
            int shardId = (int) reader.readVarint();
            Channel channel = getChannel(shardId);
            channel.acknowledgedSequence = reader.readVarint();
            channel.receivedSequence = reader.readVarint();
            for (int messageCount = reader.readLength(); messageCount > 0; messageCount--) {
                send(shardId, reader.readBytes());
            }
        }
    }

    public long getReceivedSequence(int sourceShardId) {
        Channel channel = channels.get(sourceShardId);
        return channel == null ? 0 : channel.receivedSequence;
    }

    Map<Integer, Channel> getNonEmptyChannels() {
        return nonEmptyChannels;
    }

    private Channel getChannel(int shardId) {
        return channels.computeIfAbsent(shardId, _ -> new Channel());
    }
}
