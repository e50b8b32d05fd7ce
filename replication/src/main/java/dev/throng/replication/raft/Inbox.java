package dev.throng.replication.raft;

import dev.throng.protocol.codec.ByteReader;
import dev.throng.protocol.codec.MalformedMessageException;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The received messages that no replica has handled yet. One queue serves both threads, so messages keep their order. */
final class Inbox {
    private static final Logger LOGGER = LoggerFactory.getLogger(Inbox.class);

    /** Further batches are dropped, which the leaders repair like any loss. */
    private static final long MAX_QUEUED_BYTES = 64 << 20;

    record Received(int senderNodeId, String senderDomain, Message message) {}

    private record Batch(int senderNodeId, byte[] bytes) {}

    private final HostContext context;
    private final Queue<Batch> batches = new ConcurrentLinkedQueue<>();
    private final AtomicLong queuedBytes = new AtomicLong();
    private final Queue<Received> messages = new ArrayDeque<>();

    Inbox(HostContext context) {
        this.context = context;
    }

    /** It needs no lock. */
    void addBatch(int senderNodeId, byte[] bytes) {
        if (queuedBytes.get() < MAX_QUEUED_BYTES) {
            queuedBytes.addAndGet(bytes.length);
            batches.add(new Batch(senderNodeId, bytes));
        }
    }

    /** Returns the oldest message without removing it. */
    @Nullable
    Received peekMessage() {
        Batch batch;
        while (messages.isEmpty() && (batch = batches.poll()) != null) {
            queuedBytes.addAndGet(-batch.bytes.length);
            messages.addAll(decodeBatch(batch));
        }
        return messages.peek();
    }

    @Nullable
    Received takeMessage() {
        return peekMessage() == null ? null : messages.remove();
    }

    private List<Received> decodeBatch(Batch batch) {
        try {
            var reader = new ByteReader(batch.bytes);
            int version = reader.readUnsignedByte();
            if (version != Message.VERSION) {
                throw new MalformedMessageException(
                        "version=%d differs from version=%d".formatted(version, Message.VERSION));
            }
            var senderDomain = new String(reader.readBytes(), StandardCharsets.UTF_8);
            List<Received> decoded = new ArrayList<>();
            while (reader.hasRemaining()) {
                decoded.add(new Received(batch.senderNodeId, senderDomain, Message.CODEC.read(reader)));
            }
            return decoded;
        } catch (MalformedMessageException e) {
            context.countEvent(Counter.MALFORMED_BATCHES);
            if (Long.bitCount(context.getCount(Counter.MALFORMED_BATCHES)) == 1) {
                LOGGER.warn("Dropped a replication batch from nodeId={}: {}", batch.senderNodeId, e.getMessage());
            }
            return List.of();
        }
    }
}
