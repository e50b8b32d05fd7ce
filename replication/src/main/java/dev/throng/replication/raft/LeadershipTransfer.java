package dev.throng.replication.raft;

import dev.throng.replication.log.Membership;
import dev.throng.replication.log.ReplicaStore;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Hands leadership to a healthy voter. The leader refuses proposals, lets the last one commit, and tells the target to
 * campaign. If no new term has begun after the timeout, it resumes and later tries again.
 */
final class LeadershipTransfer {
    private final RaftReplica replica;
    private final HostContext context;
    private final Leader leader;
    private @Nullable FollowerStream target;
    private long startNs;
    private boolean targetNotified;
    private long nextAttemptNs;
    private int attemptCount;

    LeadershipTransfer(RaftReplica replica, Leader leader) {
        this.replica = replica;
        this.context = replica.context;
        this.leader = leader;
    }

    boolean isActive() {
        return target != null;
    }

    /** Starts a transfer if another node is preferred, or this one is draining or leaving the membership. */
    void considerTransfer() {
        if (context.getNowNs() < nextAttemptNs) {
            return;
        }
        int targetNodeId = chooseTarget();
        if (targetNodeId != 0) {
            context.countEvent(Counter.TRANSFERS_STARTED);
            target = leader.findStream(targetNodeId);
            startNs = context.getNowNs();
            targetNotified = false;
            attemptCount++;
        }
    }

    void poll() {
        if (target == null) {
            return;
        }
        if (context.isDue(startNs + Timing.TRANSFER_TIMEOUT_NS)) {
            target = null;
            nextAttemptNs = context.getNowNs() + Timing.TRANSFER_RETRY_NS;
            return;
        }
        ReplicaStore store = replica.store;
        long lastIndex = store.getLog().getLastIndex();
        boolean settled = replica.applier.getAppliedIndex() == lastIndex
                || context.isDue(startNs + Timing.TRANSFER_TIMEOUT_NS / 2);
        if (!targetNotified && settled && target.hasSentWholeLog()) {
            targetNotified = true;
            context.outbox.sendMessage(
                    target.nodeId,
                    new Message.TimeoutNow(store.getShardId(), store.getTerm(), lastIndex, store.getCommitIndex()));
        }
    }

    private int chooseTarget() {
        Membership membership = replica.getLog().getMembership();
        int preferredNodeId = leader.getPreferredNodeId();
        if (preferredNodeId != 0
                && isEligible(membership, preferredNodeId)
                && (!leader.isSlow(preferredNodeId) || context.isSlow())) {
            return preferredNodeId;
        }
        boolean replaced =
                membership.replacedNodeId() == context.nodeId && membership.countVoters() > Membership.VOTER_COUNT;
        if (!replaced
                && membership.isVoter(context.nodeId)
                && (leader.isPinned() || !context.isDraining(context.nodeId))) {
            return 0;
        }
        List<Integer> nodeIds = Election.rankSuccessors(membership, replica.getShardId(), context.nodeId).stream()
                .filter(nodeId -> isEligible(membership, nodeId))
                .toList();
        // The shard has no leader until the target has fsynced its vote and applied the log.
        List<Integer> fastNodeIds =
                nodeIds.stream().filter(nodeId -> !leader.isSlow(nodeId)).toList();
        List<Integer> targetIds = fastNodeIds.isEmpty() ? nodeIds : fastNodeIds;
        return targetIds.isEmpty() ? 0 : targetIds.get(attemptCount % targetIds.size());
    }

    private boolean isEligible(Membership membership, int nodeId) {
        return membership.isVoter(nodeId)
                && nodeId != membership.replacedNodeId()
                && leader.isHealthy(nodeId)
                && !context.isDraining(nodeId);
    }
}
