package dev.throng.replication.channel;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;

/** The leader's half of a shard's {@link Channels}: it sends, resends and acknowledges, and collects the next entry. */
public final class ChannelPump {
    private static final long RESEND_TIMEOUT_NS = TimeUnit.MILLISECONDS.toNanos(200);
    private static final int MAX_BATCH_BYTES = 256 << 10;
    private static final int MAX_INBOX_BYTES = 2 << 20;

    /** The lossy path to other shards' leaders. */
    public interface Link {
        /** Returns the term of the shard's known leader, or 0. A node that is elected again has dropped the batches that it had received. */
        long findLeaderTerm(int shardId);

        void sendBatch(int targetShardId, Channels.Batch batch);

        void sendAcknowledgement(int sourceShardId, Channels.Acknowledgement acknowledgement);
    }

    private static final class Progress {
        long sentSequence;
        long acknowledgedSequence;
        long resendNs;
        long leaderTerm;
    }

    private final int shardId;
    private final Channels channels;
    private final Link link;
    private final Map<Integer, Progress> progressByTarget = new HashMap<>();
    private final Map<Integer, Channels.Acknowledgement> acknowledgements = new TreeMap<>();
    private final List<Channels.Batch> inbox = new ArrayList<>();
    private int inboxBytes;

    public ChannelPump(int shardId, Channels channels, Link link) {
        this.shardId = shardId;
        this.channels = channels;
        this.link = link;
    }

    public void onBatch(Channels.Batch batch) {
        if (batch.firstSequence() + batch.payloads().size() - 1
                <= channels.getReceivedSequence(batch.sourceShardId())) {
            sendAcknowledgement(batch.sourceShardId());
        } else if (inboxBytes < MAX_INBOX_BYTES) {
            inbox.add(batch);
            batch.payloads().forEach(payload -> inboxBytes += payload.length);
        }
    }

    public void onAcknowledgement(Channels.Acknowledgement acknowledgement, long nowNs) {
        Progress progress = progressByTarget.get(acknowledgement.targetShardId());
        Channels.Channel channel = channels.getNonEmptyChannels().get(acknowledgement.targetShardId());
        // A deposed leader can hear of messages that only its successor has created.
        if (progress != null
                && channel != null
                && acknowledgement.sequence() > progress.acknowledgedSequence
                && acknowledgement.sequence() <= channel.acknowledgedSequence + channel.outbox.size()) {
            progress.acknowledgedSequence = acknowledgement.sequence();
            progress.resendNs = nowNs + RESEND_TIMEOUT_NS;
            acknowledgements.put(acknowledgement.targetShardId(), acknowledgement);
        }
    }

    public boolean hasPendingWork() {
        return !inbox.isEmpty() || !acknowledgements.isEmpty();
    }

    /** Removes and returns the received batches, for the next entry. */
    public List<Channels.Batch> takeBatches() {
        List<Channels.Batch> batches = List.copyOf(inbox);
        inbox.clear();
        inboxBytes = 0;
        return batches;
    }

    /** Removes and returns the received acknowledgements, for the next entry. */
    public List<Channels.Acknowledgement> takeAcknowledgements() {
        List<Channels.Acknowledgement> taken = List.copyOf(acknowledgements.values());
        acknowledgements.clear();
        return taken;
    }

    /** Acknowledges the {@code batches} of the committed entry, and sends what it produced. */
    public void onCommitted(List<Channels.Batch> batches, long nowNs) {
        batches.stream()
                .mapToInt(Channels.Batch::sourceShardId)
                .sorted()
                .distinct()
                .forEach(this::sendAcknowledgement);
        flush(nowNs);
    }

    /** Sends new messages, and resends the unacknowledged ones after a timeout or a change of the target's leader. */
    public void flush(long nowNs) {
        channels.getNonEmptyChannels().forEach((targetShardId, channel) -> {
            Progress progress = progressByTarget.computeIfAbsent(targetShardId, _ -> new Progress());
            progress.acknowledgedSequence = Math.max(progress.acknowledgedSequence, channel.acknowledgedSequence);
            long leaderTerm = link.findLeaderTerm(targetShardId);
            long skippedSequence = progress.sentSequence;
            if (progress.sentSequence <= progress.acknowledgedSequence
                    || channel.resendDue
                    || leaderTerm != progress.leaderTerm
                    || nowNs - progress.resendNs >= 0) {
                skippedSequence = progress.acknowledgedSequence;
                channel.resendDue = false;
                progress.leaderTerm = leaderTerm;
                progress.resendNs = nowNs + RESEND_TIMEOUT_NS;
            }
            if (skippedSequence < channel.acknowledgedSequence + channel.outbox.size()) {
                List<byte[]> payloads = listPayloads(channel, skippedSequence);
                progress.sentSequence = skippedSequence + payloads.size();
                link.sendBatch(targetShardId, new Channels.Batch(shardId, skippedSequence + 1, payloads));
            }
        });
    }

    private static List<byte[]> listPayloads(Channels.Channel channel, long skippedSequence) {
        List<byte[]> payloads = new ArrayList<>();
        long sequence = channel.acknowledgedSequence;
        int batchBytes = 0;
        for (byte[] payload : channel.outbox) {
            if (++sequence > skippedSequence) {
                payloads.add(payload);
                batchBytes += payload.length;
                if (batchBytes >= MAX_BATCH_BYTES) {
                    break;
                }
            }
        }
        return payloads;
    }

    private void sendAcknowledgement(int sourceShardId) {
        link.sendAcknowledgement(
                sourceShardId, new Channels.Acknowledgement(shardId, channels.getReceivedSequence(sourceShardId)));
    }
}
