package dev.throng.replication.raft;

import dev.throng.replication.log.LogEntry;
import dev.throng.replication.log.RaftLog;
import dev.throng.replication.log.ReplicaStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** What a leader knows of one member, and the pipelined entries or snapshot that it sends there. */
final class FollowerStream {
    private static final int MAX_MESSAGES_IN_FLIGHT = 4;
    /** For a responsive follower that lags, the log grows to this multiple of its ordinary size. */
    private static final int CATCH_UP_RETENTION_FACTOR = 8;

    final int nodeId;
    final StorageProgress storage;
    private final RaftReplica replica;
    private final HostContext context;
    private final ReplicaStore store;
    private long nonce = Message.NO_NONCE;
    private boolean counted;
    private @Nullable String failureDomain;
    private boolean slow;
    private long installProgressBytes = -1;
    private long sentIndex;
    /** The index after which the current stream began. */
    private long rewindIndex;

    private int stream;
    private boolean responded;
    private long lastResponseNs;
    private long earliestHeartbeatNs;
    private boolean snapshotNeeded;
    private @Nullable SnapshotSender snapshotSender;

    FollowerStream(RaftReplica replica, int nodeId) {
        this.replica = replica;
        this.context = replica.context;
        this.store = replica.store;
        this.nodeId = nodeId;
        this.sentIndex = store.getLog().getLastIndex();
        this.rewindIndex = sentIndex;
        this.lastResponseNs = context.getNowNs();
        this.storage = new StorageProgress(replica);
    }

    long getNonce() {
        return nonce;
    }

    boolean isCounted() {
        return counted;
    }

    /** Returns the failure domain that the current incarnation has reported, or null. */
    @Nullable
    String getFailureDomain() {
        return failureDomain;
    }

    boolean isSlow() {
        return slow;
    }

    long getCountedIndex() {
        return counted ? storage.getDurableIndex() : 0;
    }

    private long getSilenceNs() {
        return context.getNowNs() - lastResponseNs;
    }

    boolean isResponsive() {
        return responded && getSilenceNs() < context.timeouts.getQuorumNs();
    }

    boolean isHealthy() {
        return counted && isResponsive() && storage.isCaughtUp();
    }

    boolean hasSentWholeLog() {
        return sentIndex == store.getLog().getLastIndex();
    }

    /** Returns the index after which the follower still needs the log, or the last index if it is too far behind. */
    long findRetainedIndex() {
        RaftLog log = store.getLog();
        long index = snapshotSender == null
                ? Math.max(storage.getDurableIndex(), rewindIndex)
                : snapshotSender.getSnapshotIndex();
        boolean affordable = log.countBytes(index, log.getLastIndex())
                <= (long) CATCH_UP_RETENTION_FACTOR * context.limits.retainedLogBytes();
        return affordable && getSilenceNs() < Timing.SNAPSHOT_TIMEOUT_NS ? index : log.getLastIndex();
    }

    void onAccepted(Message.Accepted accepted, String senderDomain) {
        recordResponse(accepted.nonce(), senderDomain);
        counted = accepted.counted();
        slow = accepted.slow();
        storage.recordDurableIndex(accepted.durableIndex());
        long durableIndex = storage.getDurableIndex();
        sentIndex = Math.max(sentIndex, durableIndex);
        if (snapshotSender != null && durableIndex >= Math.max(1, snapshotSender.getSnapshotIndex())) {
            rewindStream(durableIndex);
        }
    }

    void onRejected(Message.Rejected rejected, String senderDomain) {
        recordResponse(rejected.nonce(), senderDomain);
        boolean current = rejected.stream() == stream && snapshotSender == null;
        if (current || rejected.stream() == Follower.ANY_STREAM) {
            rewindStream(Math.max(
                    storage.getDurableIndex(),
                    Math.min(rejected.retryIndex(), store.getLog().getLastIndex())));
            snapshotNeeded =
                    nonce == Message.NO_NONCE || sentIndex < store.getLog().getBaseIndex();
        }
    }

    void onSnapshotProgress(Message.SnapshotProgress progress) {
        if (snapshotSender != null && snapshotSender.recordProgress(progress)) {
            lastResponseNs = context.getNowNs();
            storage.recordProgress();
        }
    }

    void onInstalling(Message.Installing installing, String senderDomain) {
        recordResponse(installing.nonce(), senderDomain);
        if (installing.progressBytes() != installProgressBytes) {
            installProgressBytes = installing.progressBytes();
            storage.recordProgress();
            if (snapshotSender != null) {
                snapshotSender.extendTimeout();
            }
        }
    }

    void poll(boolean heartbeat) {
        if (snapshotNeeded && snapshotSender == null && context.tryAcquireSnapshotPermit()) {
            snapshotSender = new SnapshotSender(replica, nodeId);
        }
        if (snapshotSender != null && !snapshotSender.poll()) {
            rewindStream(sentIndex);
        }
        RaftLog log = store.getLog();

        while (!snapshotNeeded
                && sentIndex < log.getLastIndex()
                && sentIndex >= log.getBaseIndex()
                && !isWindowFull()) {
            sendAppend(sentIndex, log.readEntries(sentIndex + 1, context.limits.messageBytes()));
            earliestHeartbeatNs = context.getNowNs() + Timing.MIN_HEARTBEAT_GAP_NS;
        }
        if (heartbeat && context.getNowNs() >= earliestHeartbeatNs) {
            sendHeartbeat();
        }
    }

    void sendHeartbeat() {
        sendAppend(Math.max(sentIndex, store.getLog().getBaseIndex()), List.of());
    }

    /** A new incarnation may have lost what the previous one acknowledged. */
    private void recordResponse(long senderNonce, String senderDomain) {
        failureDomain = senderDomain;
        responded = true;
        lastResponseNs = context.getNowNs();
        if (senderNonce != nonce) {
            nonce = senderNonce;
            counted = false;
            storage.resetDurableIndex();
        }
    }

    private void rewindStream(long index) {
        stream = (stream + 1) & Integer.MAX_VALUE;
        sentIndex = index;
        rewindIndex = index;
        snapshotNeeded = false;
        snapshotSender = null;
    }

    private boolean isWindowFull() {
        return store.getLog().countBytes(Math.max(storage.getDurableIndex(), rewindIndex), sentIndex)
                >= (long) MAX_MESSAGES_IN_FLIGHT * context.limits.messageBytes();
    }

    private void sendAppend(long previousIndex, List<LogEntry> entries) {
        context.outbox.sendMessage(
                nodeId,
                new Message.Append(
                        store.getShardId(),
                        store.getTerm(),
                        stream,
                        previousIndex,
                        store.getLog().getTerm(previousIndex),
                        store.getCommitIndex(),
                        entries));
        sentIndex += entries.size();
    }
}
