package dev.throng.replication.raft;

import dev.throng.replication.Replica;
import dev.throng.replication.log.LogEntry;
import dev.throng.replication.log.Membership;
import dev.throng.replication.log.RaftLog;
import dev.throng.replication.log.ReplicaStore;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * One term of leadership: appends entries, streams them to the members, and commits what a quorum has fsynced.
 *
 * <p>The leader applies, and so acknowledges, a committed entry only once voters in three failure domains have fsynced it. The
 * commit itself does not wait for that, so that a shard whose voters span fewer domains can still change its membership.
 */
final class Leader {
    /** A leader whose followers answer but cannot store entries resigns at this size. */
    private static final long MAX_UNCOMMITTED_BYTES = 32 << 20;

    private final RaftReplica replica;
    private final HostContext context;
    private final ReplicaStore store;
    private final long term;
    private final long startNs;
    private final List<FollowerStream> streams = new ArrayList<>();
    private final MembershipPlanner planner;
    private final LeadershipTransfer transfer;
    private final StorageProgress storage;
    /** Entries up to here are fsynced in three failure domains, or precede the one that announces this leader. */
    private long multiDomainIndex;

    private int preferredNodeId;
    private boolean pinned;
    private boolean planRequested;

    Leader(RaftReplica replica) {
        this.replica = replica;
        this.context = replica.context;
        this.store = replica.store;
        this.term = store.getTerm();
        this.startNs = context.getNowNs();
        this.storage = new StorageProgress(replica);
        this.multiDomainIndex = store.getCommitIndex();
        this.planner = new MembershipPlanner(replica, this);
        this.transfer = new LeadershipTransfer(replica, this);
    }

    /** Appends the term's first entry, which restates the membership. Its commit commits all earlier entries. */
    void startTerm(Map<Integer, Long> recoveredNonces) {
        Membership membership = store.getLog().getMembership();
        List<Membership.Member> members = membership.members().stream()
                .map(member -> new Membership.Member(
                        member.nodeId(), recoveredNonces.getOrDefault(member.nodeId(), member.nonce()), member.voter()))
                .toList();
        appendMembership(members, membership.replacedNodeId(), !recoveredNonces.isEmpty());
    }

    boolean proposeEntry(byte[] payload) {
        if (transfer.isActive()) {
            return false;
        }
        appendEntry(new LogEntry(term, false, payload));
        return true;
    }

    void appendMembership(List<Membership.Member> members, int replacedNodeId, boolean recovery) {
        var membership = new Membership(store.getLog().getLastIndex() + 1, term, members, replacedNodeId, recovery);
        streams.removeIf(stream -> membership.findMember(stream.nodeId) == null);
        for (Membership.Member member : members) {
            if (member.nodeId() != context.nodeId && findStream(member.nodeId()) == null) {
                streams.add(new FollowerStream(replica, member.nodeId()));
            }
        }
        appendEntry(new LogEntry(term, true, Membership.CODEC.encode(membership)));
    }

    int getPreferredNodeId() {
        return preferredNodeId;
    }

    /** Returns whether the state machine keeps the leadership here although the node is draining. */
    boolean isPinned() {
        return pinned;
    }

    void setPreferredNodeId(int nodeId) {
        pinned = nodeId == context.nodeId;
        int otherNodeId = pinned ? 0 : nodeId;
        planRequested |= otherNodeId != preferredNodeId;
        preferredNodeId = otherNodeId;
    }

    @Nullable
    FollowerStream findStream(int nodeId) {
        for (FollowerStream stream : streams) {
            if (stream.nodeId == nodeId) {
                return stream;
            }
        }
        return null;
    }

    boolean isHealthy(int nodeId) {
        FollowerStream stream = findStream(nodeId);
        return stream == null
                ? nodeId == context.nodeId && replica.isCounted() && storage.isCaughtUp()
                : stream.isHealthy();
    }

    /** Returns the healthy voters, but only one of each failure domain. */
    List<Integer> listHealthyVoterIds() {
        Set<@Nullable String> domains = new HashSet<>();
        List<Integer> nodeIds = new ArrayList<>();
        for (int nodeId : replica.getMemberNodeIds()) {
            if (isHealthy(nodeId) && domains.add(findReportedDomain(nodeId))) {
                nodeIds.add(nodeId);
            }
        }
        return List.copyOf(nodeIds);
    }

    /** Returns the failure domain of a member's running process, or null before it has responded. */
    @Nullable
    String findReportedDomain(int nodeId) {
        FollowerStream stream = findStream(nodeId);
        return stream == null ? context.failureDomain : stream.getFailureDomain();
    }

    long getStallNs(int nodeId) {
        FollowerStream stream = findStream(nodeId);
        return (stream == null ? storage : stream.storage).getStallNs();
    }

    boolean isSlow(int nodeId) {
        FollowerStream stream = findStream(nodeId);
        return stream == null ? context.isSlow() : stream.isSlow();
    }

    long getApplicableIndex() {
        return Math.min(store.getCommitIndex(), multiDomainIndex);
    }

    /** Returns the index up to which the log may be trimmed without failing a follower's catch-up. */
    long findTrimIndex(long appliedIndex) {
        long trimIndex = appliedIndex;
        for (FollowerStream stream : streams) {
            trimIndex = Math.min(trimIndex, stream.findRetainedIndex());
        }
        return trimIndex;
    }

    void onResponse(int senderNodeId, String senderDomain, Message response) {
        FollowerStream stream = findStream(senderNodeId);
        if (stream == null) {
            return;
        }
        switch (response) {
            case Message.Accepted accepted
            when accepted.term() == term -> {
                stream.onAccepted(accepted, senderDomain);
                advanceCommitIndex();
            }
            case Message.Rejected rejected when rejected.term() == term -> stream.onRejected(rejected, senderDomain);
            case Message.SnapshotProgress progress -> stream.onSnapshotProgress(progress);
            case Message.Installing installing
            when installing.term() == term -> stream.onInstalling(installing, senderDomain);
            default -> {}
        }
    }

    void sendHeartbeats() {
        streams.forEach(FollowerStream::sendHeartbeat);
    }

    /** Returns whether a response can have given {@link #poll} something to send. */
    boolean hasUnsentWork() {
        for (FollowerStream stream : streams) {
            if (!stream.hasSentWholeLog()) {
                return true;
            }
        }
        return planRequested || transfer.isActive();
    }

    void poll(boolean heartbeat) {
        RaftLog log = store.getLog();
        if (heartbeat) {
            storage.recordDurableIndex(storage.getDurableIndex());
            advanceCommitIndex();
            if (!hasQuorum()
                    || context.wal.isBacklogged()
                    || log.countBytes(getApplicableIndex(), log.getLastIndex()) > MAX_UNCOMMITTED_BYTES) {
                context.countEvent(Counter.QUORUM_LOSSES);
                replica.resignLeadership();
                return;
            }
            replica.outageTimer.onContact(context.getClockNs());
        }
        if ((heartbeat || planRequested)
                && !transfer.isActive()
                && store.getCommitIndex() >= log.getMembership().index()) {
            planRequested = false;
            transfer.considerTransfer();
            if (!transfer.isActive()) {
                planner.planNextChange();
            }
        }
        for (FollowerStream stream : streams) {
            stream.poll(heartbeat);
        }
        transfer.poll();
    }

    private void appendEntry(LogEntry entry) {
        long index = store.getLog().getLastIndex() + 1;
        store.putEntry(index, entry);
        replica.runWhenDurable(() -> {
            storage.recordDurableIndex(index);
            if (replica.isLeader()) {
                advanceCommitIndex();
            }
        });
    }

    /** It also runs on the I/O thread, so it must not use the directory. */
    private void advanceCommitIndex() {
        RaftLog log = store.getLog();
        if (getApplicableIndex() == log.getLastIndex()) {
            return;
        }
        Membership membership = log.getMembership();
        var indexes = new long[membership.members().size()];
        var domains = new @Nullable String[indexes.length];
        int voterCount = 0;
        for (Membership.Member member : membership.members()) {
            if (member.voter()) {
                domains[voterCount] = findReportedDomain(member.nodeId());
                indexes[voterCount++] = findCountedIndex(member.nodeId());
            }
        }
        long previousApplicableIndex = getApplicableIndex();
        multiDomainIndex = Math.max(multiDomainIndex, findMultiDomainIndex(indexes, domains));
        Arrays.sort(indexes);
        long quorumIndex = indexes[indexes.length - membership.getQuorumSize()];
        if (quorumIndex > store.getCommitIndex() && log.getTerm(quorumIndex) == term) {
            planRequested |= store.getCommitIndex() < membership.index();
            store.raiseCommitIndex(quorumIndex);
            replica.requestPoll();
        } else if (getApplicableIndex() > previousApplicableIndex) {
            replica.requestPoll();
        }
    }

    /** Returns the greatest index that three domains have reached. A voter with a null domain has index 0. */
    private static long findMultiDomainIndex(long[] indexes, @Nullable String[] domains) {
        var domainIndexes = new long[indexes.length];
        for (int voter = 0; voter < indexes.length; voter++) {
            int firstVoter = 0;
            while (!Objects.equals(domains[firstVoter], domains[voter])) {
                firstVoter++;
            }
            domainIndexes[firstVoter] = Math.max(domainIndexes[firstVoter], indexes[voter]);
        }
        Arrays.sort(domainIndexes);
        return domainIndexes[domainIndexes.length - Replica.MIN_DOMAIN_COUNT];
    }

    private long findCountedIndex(int nodeId) {
        FollowerStream stream = findStream(nodeId);
        if (stream == null) {
            return replica.isCounted() ? storage.getDurableIndex() : 0;
        }
        return stream.getCountedIndex();
    }

    /** In a recovery term, the named voters sustain the leader while they catch up to the entry that counts them. */
    private boolean hasQuorum() {
        Membership membership = store.getLog().getMembership();
        int voterCount = 0;
        for (Membership.Member member : membership.members()) {
            FollowerStream stream = findStream(member.nodeId());
            boolean counted = stream == null ? replica.isCounted() : stream.isCounted();
            boolean recovering = membership.recovery()
                    && member.nonce() != Message.NO_NONCE
                    && member.nonce() == (stream == null ? replica.nonce : stream.getNonce());
            if (member.voter() && (counted || recovering) && (stream == null || stream.isResponsive())) {
                voterCount++;
            }
        }
        long graceNs =
                term == 1 && store.getCommitIndex() == 0 ? Timing.CREATION_GRACE_NS : context.timeouts.getQuorumNs();
        return voterCount >= membership.getQuorumSize() || context.getNowNs() < startNs + graceNs;
    }
}
