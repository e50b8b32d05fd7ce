package dev.throng.replication.raft;

import dev.throng.protocol.codec.ByteWriter;
import dev.throng.protocol.node.Service;
import dev.throng.protocol.node.Transport;
import java.nio.charset.StandardCharsets;
import java.util.ArrayDeque;
import java.util.LinkedHashMap;
import java.util.Map;

/** Collects the messages for each node, and sends them as one batch per poll. */
final class Outbox {
    /** With an entry of the maximum size added, a batch stays within the transport's limit. */
    private static final int MAX_BATCH_BYTES = 1 << 20;

    private static final int MAX_IDLE_BUFFER_BYTES = 256 << 10;

    private static final class Batch {
        ByteWriter writer = new ByteWriter();
        boolean urgent;
    }

    private final Transport transport;
    private final byte[] failureDomain;
    private final Map<Integer, Batch> batches = new LinkedHashMap<>();

    /** The batches that were empty at the last heartbeat. The next tick reuses their grown buffers. */
    private final ArrayDeque<Batch> idleBatches = new ArrayDeque<>();

    private boolean urgent;
    private long sentBatchCount;
    private long sentBytes;

    Outbox(Transport transport, String failureDomain) {
        this.failureDomain = failureDomain.getBytes(StandardCharsets.UTF_8);
        this.transport = transport;
    }

    /** Sends {@code message} at the end of this poll. */
    void sendMessage(int nodeId, Message message) {
        appendMessage(nodeId, message).urgent = true;
        urgent = true;
    }

    /** Sends {@code message} with the next batch for the node, at the next heartbeat at the latest. */
    void deferMessage(int nodeId, Message message) {
        appendMessage(nodeId, message);
    }

    void flushBatches(boolean heartbeat) {
        if (heartbeat) {
            idleBatches.clear();
            batches.values().removeIf(batch -> batch.writer.size() == 0 && idleBatches.add(batch));
        } else if (!urgent) {
            return;
        }
        urgent = false;
        batches.forEach((nodeId, batch) -> {
            if (heartbeat || batch.urgent) {
                sendBatch(nodeId, batch);
            }
        });
    }

    long getSentBatchCount() {
        return sentBatchCount;
    }

    long getSentBytes() {
        return sentBytes;
    }

    private Batch appendMessage(int nodeId, Message message) {
        Batch batch = batches.computeIfAbsent(nodeId, _ -> idleBatches.isEmpty() ? new Batch() : idleBatches.remove());
        if (batch.writer.size() >= MAX_BATCH_BYTES) {
            sendBatch(nodeId, batch);
        }
        if (batch.writer.size() == 0) {
            batch.writer.writeByte(Message.VERSION);
            batch.writer.writeBytes(failureDomain);
        }
        Message.CODEC.write(batch.writer, message);
        return batch;
    }

    private void sendBatch(int nodeId, Batch batch) {
        sentBatchCount++;
        sentBytes += batch.writer.size();
        transport.send(nodeId, Service.REPLICATION, batch.writer.toByteArray());
        if (batch.writer.size() > MAX_IDLE_BUFFER_BYTES) {
            batch.writer = new ByteWriter();
        }
        batch.writer.clear();
        batch.urgent = false;
    }
}
